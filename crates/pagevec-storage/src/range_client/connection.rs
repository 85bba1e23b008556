//! HTTP/1.1 GET over one stream. The body is received directly into its final buffer.

use std::io;

use bytes::{BufMut, Bytes};
use http::header::{CONNECTION, CONTENT_LENGTH, CONTENT_RANGE, LOCATION, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderValue, Response, StatusCode, Uri, Version};
use httparse::Status;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_HEADER_COUNT: usize = 64;
/// The capacity of the buffer, which limits a response head and a chunked body. Only errors are chunked.
const BUFFER_BYTES: usize = 8 << 10;
/// Rejects a `Content-Length` far beyond any requested range before memory is allocated for it.
const MAX_BODY_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct Connection<S> {
    stream: S,
    /// Holds the request, and then the start of the response.
    buffer: Vec<u8>,
    is_reusable: bool,
}

fn describe_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid HTTP response: {cause}"))
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, buffer: Vec::with_capacity(BUFFER_BYTES), is_reusable: false }
    }

    /// Returns true if the last request received any part of a response.
    pub fn has_received_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Returns true if the last response ended exactly, and the server keeps the connection open.
    pub fn is_reusable(&self) -> bool {
        self.is_reusable
    }

    /// Returns the response with only the headers that a range read needs.
    pub async fn send_get(&mut self, uri: &Uri, headers: &HeaderMap) -> io::Result<Response<Bytes>> {
        self.is_reusable = false;
        self.write_request(uri, headers).await?;
        let (head, head_length) = loop {
            self.fill_buffer().await?;
            if let Some(parsed) = parse_head(&self.buffer)? {
                break parsed;
            }
        };
        let headers = head.headers();
        if headers.contains_key(TRANSFER_ENCODING) {
            let body = self.read_chunked_body(head_length).await?;
            self.is_reusable = allows_reuse(&head);
            return Ok(head.map(|()| body));
        }
        let length = (headers.get(CONTENT_LENGTH))
            .and_then(|length| length.to_str().ok()?.parse().ok())
            .filter(|length| *length <= MAX_BODY_BYTES)
            .ok_or_else(|| {
                describe_error(format!("status {} lacks a usable Content-Length", head.status()))
            })?;
        let body = self.read_body(head_length, length).await?;
        self.is_reusable = allows_reuse(&head);
        Ok(head.map(|()| body))
    }

    async fn write_request(&mut self, uri: &Uri, headers: &HeaderMap) -> io::Result<()> {
        let target = uri.path_and_query().map_or("/", |target| target.as_str());
        // The signature covers the host without its default port.
        let default_port = if uri.scheme_str() == Some("https") { ":443" } else { ":80" };
        let host = uri.authority().map_or("", |authority| authority.as_str().trim_end_matches(default_port));
        self.buffer.clear();
        for text in ["GET ", target, " HTTP/1.1\r\nhost: ", host, "\r\n"] {
            self.buffer.extend_from_slice(text.as_bytes());
        }
        for (name, value) in headers {
            for bytes in [name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"] {
                self.buffer.extend_from_slice(bytes);
            }
        }
        self.buffer.extend_from_slice(b"\r\n");
        let result = self.stream.write_all(&self.buffer).await;
        self.buffer.clear();
        result?;
        self.stream.flush().await
    }

    async fn fill_buffer(&mut self) -> io::Result<()> {
        if self.buffer.len() >= BUFFER_BYTES {
            return Err(describe_error(format!("the head or the chunked body exceeds {BUFFER_BYTES} bytes")));
        }
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    async fn read_body(&mut self, offset: usize, length: usize) -> io::Result<Bytes> {
        if self.buffer.len() > offset + length {
            return Err(describe_error(format!("the body exceeds its Content-Length {length}")));
        }
        // The spare byte makes the last read a short one, so tokio does not retry the socket at the next request.
        let mut body = Vec::with_capacity(length + 1);
        body.extend_from_slice(&self.buffer[offset..]);
        while body.len() < length {
            let limit = length + 1 - body.len();
            if self.stream.read_buf(&mut (&mut body).limit(limit)).await? == 0 {
                return Err(describe_error(format!("the body ended after {} of {length} bytes", body.len())));
            }
        }
        if body.len() > length {
            return Err(describe_error(format!("the body exceeds its Content-Length {length}")));
        }
        Ok(body.into())
    }

    async fn read_chunked_body(&mut self, offset: usize) -> io::Result<Bytes> {
        loop {
            if let Some(body) = parse_chunks(&self.buffer[offset..])? {
                return Ok(body.into());
            }
            self.fill_buffer().await?;
        }
    }
}

/// Returns the head and its length, or `None` if it is incomplete.
fn parse_head(bytes: &[u8]) -> io::Result<Option<(Response<()>, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut parsed = httparse::Response::new(&mut headers);
    let Status::Complete(length) = parsed.parse(bytes).map_err(describe_error)? else { return Ok(None) };
    let mut head = Response::new(());
    *head.status_mut() = StatusCode::from_u16(parsed.code.unwrap_or_default()).map_err(describe_error)?;
    *head.version_mut() = if parsed.version == Some(1) { Version::HTTP_11 } else { Version::HTTP_10 };
    for header in parsed.headers {
        let mut names = [CONTENT_LENGTH, CONTENT_RANGE, TRANSFER_ENCODING, CONNECTION, LOCATION].into_iter();
        if let Some(name) = names.find(|name| header.name.eq_ignore_ascii_case(name.as_str())) {
            head.headers_mut().insert(name, HeaderValue::from_bytes(header.value).map_err(describe_error)?);
        }
    }
    Ok(Some((head, length)))
}

fn allows_reuse(head: &Response<()>) -> bool {
    head.version() == Version::HTTP_11
        && head
            .headers()
            .get(CONNECTION)
            .is_none_or(|value| value.as_bytes().eq_ignore_ascii_case(b"keep-alive"))
}

/// Returns the content of a chunked body without trailers, or `None` if it is incomplete.
fn parse_chunks(mut bytes: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    while let Status::Complete((offset, length)) =
        httparse::parse_chunk_size(bytes).map_err(describe_error)?
        && let Some((chunk, rest)) = bytes[offset..].split_at_checked(length as usize)
        && let Some((terminator, rest)) = rest.split_first_chunk()
    {
        if terminator != b"\r\n" || (length == 0 && !rest.is_empty()) {
            return Err(describe_error(format!("unexpected bytes follow a chunk of {length} bytes")));
        }
        if length == 0 {
            return Ok(Some(body));
        }
        body.extend_from_slice(chunk);
        bytes = rest;
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Delivers `response` in pieces of `piece_length`, and returns the body and whether the connection is reusable.
    async fn exchange(response: &[u8], piece_length: usize) -> io::Result<(Bytes, bool)> {
        let (reader, mut writer) = tokio::io::duplex(piece_length);
        let response = response.to_vec();
        tokio::spawn(async move { writer.write_all(&response).await });
        let mut connection = Connection::new(tokio::io::join(reader, tokio::io::sink()));
        let response =
            connection.send_get(&Uri::from_static("http://127.0.0.1/key"), &HeaderMap::new()).await?;
        Ok((response.into_body(), connection.is_reusable()))
    }

    #[tokio::test]
    async fn parses_any_fragmentation_and_rejects_any_truncation() {
        for (response, is_reusable) in [
            ("HTTP/1.1 206 Partial\r\nContent-Length: 5\r\n\r\nhello", true),
            ("HTTP/1.1 503 Slow\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n", true),
            ("HTTP/1.1 206 Partial\r\nconnection: close\r\ncontent-length: 5\r\n\r\nhello", false),
            ("HTTP/1.0 206 Partial\r\ncontent-length: 5\r\n\r\nhello", false),
        ] {
            for length in 1..=response.len() {
                assert_eq!(
                    exchange(response.as_bytes(), length).await.unwrap(),
                    ("hello".into(), is_reusable)
                );
                assert!(exchange(&response.as_bytes()[..length - 1], 7).await.is_err());
            }
        }
    }

    #[tokio::test]
    async fn rejects_malformed_responses() {
        for response in [
            "not HTTP",
            "HTTP/1.1 206 Partial\r\n\r\nhello",
            "HTTP/1.1 206 Partial\r\ncontent-length: 2\r\n\r\nhello",
            "HTTP/1.1 206 Partial\r\ncontent-length: 99999999999999\r\n\r\nhello",
            "HTTP/1.1 503 Slow\r\ntransfer-encoding: chunked\r\n\r\nffffffffffffffff\r\nhello",
            "HTTP/1.1 503 Slow\r\ntransfer-encoding: chunked\r\n\r\n2\r\nhello\r\n0\r\n\r\n",
            &format!(
                "HTTP/1.1 206 Partial\r\nname: {}\r\ncontent-length: 0\r\n\r\n",
                "a".repeat(BUFFER_BYTES)
            ),
        ] {
            assert!(exchange(response.as_bytes(), 1000).await.is_err(), "{response}");
        }
    }
}
