//! Typed calls: their serialization, and the table of handlers.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_storage::Environment;
use parking_lot::RwLock;
use postcard::ser_flavors::Flavor;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::frames::MAX_MESSAGE_BYTES;
use pagevec_error::{Error, ErrorCode};

/// Larger messages are encoded and decoded on the compute pool, away from query tasks.
const MAX_INLINE_BYTES: usize = 1 << 20;

/// The request of a remote call.
pub trait Rpc: Serialize + DeserializeOwned + Send + 'static {
    /// Names the call on the wire and in errors. Unique among the calls.
    const METHOD: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

type TypedHandler<R> = Arc<dyn Fn(R) -> BoxFuture<'static, Result<<R as Rpc>::Reply, Error>> + Send + Sync>;
type EncodedHandler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Result<Bytes, Error>> + Send + Sync>;

struct Registration {
    /// A `TypedHandler`, for calls to the local node.
    typed: Box<dyn Any + Send + Sync>,
    encoded: EncodedHandler,
}

/// The handlers of one node, by method id.
#[derive(Default)]
pub struct HandlerTable {
    registrations: RwLock<FxHashMap<u64, Registration>>,
}

impl HandlerTable {
    pub fn insert<R: Rpc>(&self, handler: TypedHandler<R>, environment: Environment) {
        let typed = Box::new(handler.clone());
        let encoded: EncodedHandler = Arc::new(move |payload| {
            let (handler, environment) = (handler.clone(), environment.clone());
            async move {
                let reply = handler(decode_message(payload, &environment).await?).await?;
                encode_message(&[], Ok::<_, Error>(reply), &environment).await
            }
            .boxed()
        });
        let previous =
            self.registrations.write().insert(get_method_id::<R>(), Registration { typed, encoded });
        assert!(previous.is_none(), "the method {} is registered twice", R::METHOD);
    }

    /// Drops the handlers, and with them the reference cycles between the node's components.
    pub fn clear(&self) {
        let registrations = std::mem::take(&mut *self.registrations.write());
        drop(registrations);
    }

    /// Handles a call from the local node, without serialization.
    pub async fn handle_local<R: Rpc>(&self, request: R) -> Result<R::Reply, Error> {
        let handler = (self.registrations.read().get(&get_method_id::<R>()))
            .and_then(|registration| registration.typed.downcast_ref::<TypedHandler<R>>().cloned());
        handler.ok_or_else(|| report_missing_handler(R::METHOD))?(request).await
    }

    /// Handles the output of [`encode_request`], and returns the input of [`decode_reply`].
    pub async fn handle_remote(&self, payload: Bytes) -> Bytes {
        let method_id = payload.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
        let handler = self.registrations.read().get(&method_id).map(|entry| entry.encoded.clone());
        let reply = match handler {
            Some(handler) => handler(payload.slice(size_of::<u64>()..)).await,
            None => Err(report_missing_handler(&format!("{method_id:016x}"))),
        };
        reply.unwrap_or_else(encode_error)
    }
}

fn get_method_id<R: Rpc>() -> u64 {
    xxh3_64(R::METHOD.as_bytes())
}

/// The node is starting or stopping, so the caller should try another.
fn report_missing_handler(method: &str) -> Error {
    Error::new(ErrorCode::NodeUnreachable, format!("the node has no handler for the method {method}"))
}

/// Encodes a failed reply to any call.
pub fn encode_error(error: Error) -> Bytes {
    postcard::to_allocvec(&Err::<(), _>(error)).expect("an error is serializable").into()
}

pub async fn encode_request<R: Rpc>(request: R, environment: &Environment) -> Result<Bytes, Error> {
    encode_message(&get_method_id::<R>().to_le_bytes(), request, environment).await
}

pub async fn decode_reply<R: Rpc>(payload: Bytes, environment: &Environment) -> Result<R::Reply, Error> {
    decode_message::<Result<R::Reply, Error>>(payload, environment).await?
}

async fn encode_message<T>(prefix: &[u8], value: T, environment: &Environment) -> Result<Bytes, Error>
where
    T: Serialize + Send + 'static,
{
    let output = BoundedOutput::new(prefix, MAX_INLINE_BYTES);
    if let Ok(payload) = postcard::serialize_with_flavor(&value, output) {
        return Ok(payload);
    }
    let output = BoundedOutput::new(prefix, MAX_MESSAGE_BYTES);
    environment.compute(move || postcard::serialize_with_flavor(&value, output)).await.map_err(|error| {
        let message = format!("cannot encode a message in at most {MAX_MESSAGE_BYTES} bytes: {error}");
        Error::new(ErrorCode::Internal, message)
    })
}

async fn decode_message<T>(payload: Bytes, environment: &Environment) -> Result<T, Error>
where
    T: DeserializeOwned + Send + 'static,
{
    let length = payload.len();
    let decode = move || postcard::from_bytes(&payload);
    let result = if length > MAX_INLINE_BYTES { environment.compute(decode).await } else { decode() };
    result.map_err(|error| {
        let type_name = std::any::type_name::<T>();
        Error::new(ErrorCode::Internal, format!("cannot decode {length} bytes as {type_name}: {error}"))
    })
}

/// Collects serialized bytes, and fails as soon as they exceed `limit_bytes`.
struct BoundedOutput {
    bytes: Vec<u8>,
    limit_bytes: usize,
}

impl BoundedOutput {
    fn new(prefix: &[u8], limit_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(4096);
        bytes.extend_from_slice(prefix);
        Self { bytes, limit_bytes }
    }
}

impl Flavor for BoundedOutput {
    type Output = Bytes;

    #[inline]
    fn try_extend(&mut self, data: &[u8]) -> postcard::Result<()> {
        if self.bytes.len() + data.len() > self.limit_bytes {
            return Err(postcard::Error::SerializeBufferFull);
        }
        self.bytes.extend_from_slice(data);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Bytes> {
        Ok(self.bytes.into())
    }
}
