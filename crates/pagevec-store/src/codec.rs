//! Optional lossless compression of large objects, by a codec that the embedding program supplies.

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::ops::Range;

use hyper::body::{Body as _, Incoming};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::Xxh3Default;

use crate::body::receive_batch;
use crate::error::Result;

/// Marks a PUT whose body another shard has encoded. The value is a [`ContentDigest`] in JSON.
pub(crate) const ENCODED_HEADER: &str = "x-pagevec-encoded";
const MIN_ENCODED_OBJECT_BYTES: u64 = 64 << 10;

/// Lossless compression with random access. Clients see the same bytes, sizes and ETags with it as without.
///
/// All shards of a bucket, and every process that later opens their directories, need the same codec.
pub trait Codec: Debug + Send + Sync {
    /// Returns an encoder for one object.
    fn create_encoder(&self) -> Box<dyn Encoder>;

    /// Returns `range` of the content whose encoding starts at offset 0 of `file`. May block.
    fn decode_range(&self, file: &File, range: Range<u64>) -> io::Result<Vec<u8>>;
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
