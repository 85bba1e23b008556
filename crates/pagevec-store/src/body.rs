//! HTTP bodies: buffered requests and XML, JSON and empty responses.

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Body as _, Incoming};
use hyper::header::CONTENT_TYPE;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{ErrorCode, Result};

/// Covers a batch delete of 1,000 keys of 1,024 bytes and a completion of 10,000 parts.
const MAX_DOCUMENT_BYTES: usize = 8 << 20;
/// Received bytes per hand-off to the blocking pool; also the memory bound of an upload without a codec.
const WRITE_BATCH_BYTES: usize = 1 << 20;

pub(crate) type Body = UnsyncBoxBody<Bytes, std::io::Error>;
pub(crate) type Request = hyper::Request<Incoming>;
pub(crate) type Response = hyper::Response<Body>;

pub(crate) fn create_body(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub(crate) fn create_xml_response(document: &impl Serialize) -> Result<Response> {
    let mut text = String::from(r#"<?xml version="1.0" encoding="UTF-8"?>"#);
    quick_xml::se::to_writer(&mut text, document)
        .map_err(|error| ErrorCode::InternalError.with_message(error))?;
    Ok(hyper::Response::builder().header(CONTENT_TYPE, "application/xml").body(create_body(text))?)
}

pub(crate) fn encode_json(document: &impl Serialize) -> Result<Body> {
    serde_json::to_vec(document)
        .map(create_body)
        .map_err(|error| ErrorCode::InternalError.with_message(error))
}

pub(crate) fn create_json_response(document: &impl Serialize) -> Result<Response> {
    Ok(hyper::Response::builder().header(CONTENT_TYPE, "application/json").body(encode_json(document)?)?)
}

async fn read_document(body: &mut Incoming) -> Result<Bytes> {
    let collected = Limited::new(body, MAX_DOCUMENT_BYTES).collect().await;
    Ok(collected.map_err(|error| ErrorCode::IncompleteBody.with_message(error))?.to_bytes())
}

pub(crate) async fn read_xml<T: DeserializeOwned>(body: &mut Incoming) -> Result<T> {
    quick_xml::de::from_reader(&read_document(body).await?[..])
        .map_err(|error| ErrorCode::MalformedXML.with_message(error))
}

pub(crate) async fn read_json<T: DeserializeOwned>(body: &mut Incoming) -> Result<T> {
    serde_json::from_slice(&read_document(body).await?)
        .map_err(|error| ErrorCode::InvalidArgument.with_message(format!("invalid JSON: {error}")))
}

/// Returns the next frames of `body`, and whether it has ended.
pub(crate) async fn receive_batch(body: &mut Incoming) -> Result<(Vec<Bytes>, bool)> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    while batch_bytes < WRITE_BATCH_BYTES {
        let Some(frame) = body.frame().await else { return Ok((batch, true)) };
        if let Ok(bytes) = frame.map_err(|error| ErrorCode::IncompleteBody.with_message(error))?.into_data() {
            batch_bytes += bytes.len();
            batch.push(bytes);
        }
    }
    Ok((batch, body.is_end_stream()))
}

/// Discards the rest of a request body. Closing with unread data would reset the connection before the
/// client has read the error response.
pub(crate) async fn drain_body(body: &mut Incoming) {
    while let Some(Ok(_)) = body.frame().await {}
}
