//! Optional lossless compression of large objects, by a codec that the embedding program supplies.

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::CONTENT_LENGTH;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::Xxh3Default;

use crate::body::{Response, create_body, receive_batch};
use crate::error::Result;

/// Marks a PUT whose body another shard has encoded. The value is a [`ContentDigest`] in JSON.
pub(crate) const ENCODED_HEADER: &str = "x-pagevec-encoded";
/// On a GET, accepts the output of [`Codec::read_slice`] in place of the content. On a response, marks such a body.
pub(crate) const SLICE_HEADER: &str = "x-pagevec-slice";
/// Longer ranges are streamed as content.
pub(crate) const MAX_SLICED_RANGE_BYTES: u64 = 64 << 20;
const MIN_ENCODED_OBJECT_BYTES: u64 = 64 << 10;

/// Lossless compression with random access. Clients see the same bytes, sizes and ETags with it as without.
///
/// All shards of a bucket, and every process that later opens their directories, need the same codec.
pub trait Codec: Debug + Send + Sync {
    /// Returns an encoder for one object.
    fn create_encoder(&self) -> Box<dyn Encoder>;

    /// Returns the part of the encoding at offset 0 of `file` that describes `range` of the content. May block.
    fn read_slice(&self, file: &File, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Returns the content for which [`Self::read_slice`] has returned `slice`. May block.
    fn decode_slice(&self, slice: &[u8]) -> io::Result<Vec<u8>>;
}

/// Encodes the content of one object. Its methods may block.
pub trait Encoder: Send {
    /// Appends `bytes` to the content.
    fn append_bytes(&mut self, bytes: &[u8]);

    /// Returns the encoding of the content.
    fn into_bytes(self: Box<Self>) -> Vec<u8>;
}

/// The size and the hash of an object's content before encoding.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ContentDigest {
    pub size: u64,
    pub hash: u64,
}

/// Replaces a slice in the body of another shard's `response` with the content.
pub(crate) async fn decode_response(codec: Arc<dyn Codec>, mut response: Response) -> Result<Response> {
    if response.headers_mut().remove(SLICE_HEADER).is_some() {
        let slice = response.body_mut().collect().await?.to_bytes();
        let content = spawn_blocking(move || codec.decode_slice(&slice)).await??;
        response.headers_mut().insert(CONTENT_LENGTH, content.len().into());
        *response.body_mut() = create_body(content);
    }
    Ok(response)
}

/// Reads and encodes `body`. Returns `None` and reads nothing if `codec` is `None`, or if the declared
/// length of `body` is below [`MIN_ENCODED_OBJECT_BYTES`].
pub(crate) async fn encode_body(
    codec: Option<&dyn Codec>,
    body: &mut Incoming,
) -> Result<Option<(Vec<u8>, ContentDigest)>> {
    let Some(codec) = codec.filter(|_| body.size_hint().lower() >= MIN_ENCODED_OBJECT_BYTES) else {
        return Ok(None);
    };
    let (mut encoder, mut hasher, mut size) = (codec.create_encoder(), Box::<Xxh3Default>::default(), 0);
    loop {
        let (batch, is_last) = receive_batch(body).await?;
        size += batch.iter().map(|bytes| bytes.len() as u64).sum::<u64>();
        (encoder, hasher) = spawn_blocking(move || {
            for bytes in batch {
                hasher.update(&bytes);
                encoder.append_bytes(&bytes);
            }
            (encoder, hasher)
        })
        .await?;
        if is_last {
            let encoding = spawn_blocking(move || encoder.into_bytes()).await?;
            return Ok(Some((encoding, ContentDigest { size, hash: hasher.digest() })));
        }
    }
}
