//! Typed calls: their serialization, and the table of handlers.

use std::any::Any;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_storage::Environment;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::{decode_message, encode_message};
use pagevec_error::{Error, ErrorCode};

/// Only nodes with the same protocol version form a cluster.
pub const PROTOCOL_VERSION: u16 = 12;
/// The first byte of a reply.
const SUCCESS_TAG: u8 = 0;
const ERROR_TAG: u8 = 1;

/// The request of a remote call.
///
/// Requests and replies are MessagePack with field and variant names. A release that changes a method or a
/// message raises `PROTOCOL_VERSION`.
pub trait Rpc: Serialize + DeserializeOwned + Send + 'static {
    /// Names the call on the wire and in errors. Unique among the calls.
    const METHOD: &'static str;
    /// Whether the request and a successful reply are postcard, which takes less CPU time (see
    /// `journal/task-handoffs.md`).
    const IS_POSITIONAL: bool = false;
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
pub struct HandlerTable {
    call_counter: metrics::Counter,
    registrations: RwLock<FxHashMap<u64, Registration>>,
}

impl HandlerTable {
    pub fn new() -> Self {
        let call_counter = metrics::counter!("pagevec_rpc_calls_total", "direction" => "received");
        Self { call_counter, registrations: RwLock::default() }
    }

    pub fn insert<R: Rpc>(&self, handler: TypedHandler<R>, environment: Environment) {
        let typed = Box::new(handler.clone());
        let encoded: EncodedHandler = Arc::new(move |payload| {
            let (handler, environment) = (handler.clone(), environment.clone());
            async move {
                let reply = handler(decode_message::<R, _>(payload, &environment).await?).await?;
                encode_message::<R, _>(&[SUCCESS_TAG], reply, &environment).await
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
        handler.ok_or_else(|| create_missing_handler_error(R::METHOD))?(request).await
    }

    /// Handles the output of [`encode_request`], and returns the input of [`decode_reply`].
    pub async fn handle_remote(&self, payload: Bytes) -> Bytes {
        self.call_counter.increment(1);
        let method_id = payload.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
        let handler = self.registrations.read().get(&method_id).map(|entry| entry.encoded.clone());
        let reply = match handler {
            Some(handler) => handler(payload.slice(size_of::<u64>()..)).await,
            None => Err(create_missing_handler_error(&format!("{method_id:016x}"))),
        };
        reply.unwrap_or_else(encode_error)
    }
}

fn get_method_id<R: Rpc>() -> u64 {
    xxh3_64(R::METHOD.as_bytes())
}

/// The node is starting or stopping, so the caller should try another.
fn create_missing_handler_error(method: &str) -> Error {
    Error::new(ErrorCode::NodeUnreachable, format!("the node has no handler for the method {method}"))
}

pub async fn encode_request<R: Rpc>(request: R, environment: &Environment) -> Result<Bytes, Error> {
    encode_message::<R, _>(&get_method_id::<R>().to_le_bytes(), request, environment).await
}

/// Encodes a failed reply to any call.
pub fn encode_error(error: Error) -> Bytes {
    let mut payload = vec![ERROR_TAG];
    rmp_serde::encode::write_named(&mut payload, &error).expect("an error is serializable");
    payload.into()
}

pub async fn decode_reply<R: Rpc>(mut payload: Bytes, environment: &Environment) -> Result<R::Reply, Error> {
    match payload.try_get_u8() {
        Ok(SUCCESS_TAG) => decode_message::<R, _>(payload, environment).await,
        _ => Err(rmp_serde::from_slice(&payload).unwrap_or_else(|error| {
            Error::new(
                ErrorCode::Internal,
                format!("cannot decode the error reply to {}: {error}", R::METHOD),
            )
        })),
    }
}
