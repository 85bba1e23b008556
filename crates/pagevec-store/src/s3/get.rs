//! GetObject and HeadObject.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{self, HeaderName};
use hyper::{Method, StatusCode};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::{Exchange, wait_until};
use crate::body::{Body, Response, create_body};
use crate::codec::{MAX_SLICED_RANGE_BYTES, SLICE_HEADER};
use crate::error::{ErrorCode, Result};
use crate::link::Link;
use crate::replication::fetch_missing_object;
use crate::sendfile::{CHUNK_BYTES, FileQueue, load_range, read_chunk};
use crate::settings::Access;
use crate::{Codec, Profile};

/// The length of one read from the disk. The first read overlaps the simulated latency.
const LOAD_BYTES: u64 = 8 * CHUNK_BYTES as u64;

impl Exchange<'_> {
    pub(super) async fn get_object(&mut self) -> Result<Response> {
        self.admit_request(Access::Read).await?;
        fetch_missing_object(self.service, &self.key).await?;
        let (file, object) = self.service.disk.open_object(&self.key).await?;
        let metadata = &object.metadata;
        let modified_time =
            SystemTime::UNIX_EPOCH + Duration::from_secs(metadata.modified_unix_ms as u64 / 1_000);
        let is_modified_since =
            |name: HeaderName| Some(modified_time > httpdate::parse_http_date(self.get_header(name)?).ok()?);
        if let Some(etags) = self.get_header(header::IF_MATCH) {
            metadata.check_if_match(etags)?;
        } else if is_modified_since(header::IF_UNMODIFIED_SINCE) == Some(true) {
            return Err(ErrorCode::PreconditionFailed.with_message("modified after If-Unmodified-Since"));
        }
        let mut response = hyper::Response::builder()
            .header(header::ETAG, &metadata.etag)
            .header(header::LAST_MODIFIED, httpdate::fmt_http_date(modified_time));
        let is_unchanged = match self.get_header(header::IF_NONE_MATCH) {
            Some(etags) => metadata.matches_etags(etags),
            None => is_modified_since(header::IF_MODIFIED_SINCE) == Some(false),
        };
        if is_unchanged {
            return Ok(response.status(StatusCode::NOT_MODIFIED).body(Body::default())?);
        }

        let mut range = 0..metadata.size;
        if let Some(requested) =
            self.get_header(header::RANGE).and_then(|text| parse_range(text, metadata.size))
        {
            if requested.is_empty() {
                let message =
                    format!("the range starts at {}, the size is {}", requested.start, metadata.size);
                return Err(ErrorCode::InvalidRange.with_message(message));
            }
            range = requested;
            let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, metadata.size);
            response =
                response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, content_range);
        }
        let length = range.end - range.start;
        response = response.header(header::CONTENT_LENGTH, length);
        if self.request.method() == Method::HEAD || length == 0 {
            return Ok(response.body(Body::default())?);
        }

        let codec = self.service.codec.clone().filter(|_| metadata.is_encoded);
        if metadata.is_encoded && codec.is_none() {
            let message = format!("key {} is encoded, but this store has no codec", self.key);
            return Err(ErrorCode::InternalError.with_message(message));
        }
        self.admission.record_event(&self.key, |counters| counters.read_bytes += length);
        let draw_offset = |rate| self.inject_fault(rate).then(|| rand::random_range(range.clone()));
        let mut transfer = Transfer {
            file,
            codec,
            decoded_chunk: None,
            file_queue: self.file_queue.clone(),
            cut_offset: draw_offset(self.admission.settings.cut_body_rate),
            corrupt_offset: draw_offset(self.admission.settings.corrupt_rate),
            loaded_end: if self.service.disk.is_in_memory() { range.end } else { range.start },
            remaining: range,
            profile: self.admission.settings.profile,
            link: self.service.links.open_link(&self.admission.settings, &self.admission.client),
            send_time: self.response_time,
        };
        let is_faultless =
            transfer.cut_offset.or(transfer.corrupt_offset).is_none() && transfer.link.is_none();
        let sends_slice =
            self.get_header(SLICE_HEADER).is_some() && is_faultless && length <= MAX_SLICED_RANGE_BYTES;
        if let Some(codec) = transfer.codec.clone().filter(|_| sends_slice) {
            let slice =
                spawn_blocking(move || codec.read_slice(&transfer.file, transfer.remaining)).await??;
            let slice_length = slice.len();
            let mut response = response.header(SLICE_HEADER, "1").body(create_body(slice))?;
            response.headers_mut().insert(header::CONTENT_LENGTH, slice_length.into());
            return Ok(response);
        }
        transfer.load_next_chunk().await?;
        // The headers wait for the first chunk, so that a small response is one timer and one packet.
        self.response_time +=
            self.admission.settings.profile.compute_transfer_time(length.min(CHUNK_BYTES as u64));
        let frames = futures::stream::try_unfold(transfer, Transfer::produce_frame);
        Ok(response.body(StreamBody::new(frames).boxed_unsync())?)
    }
}

/// A response body that is paced at the profile's transfer rate.
struct Transfer {
    file: Arc<File>,
    /// Set if `file` is encoded.
    codec: Option<Arc<dyn Codec>>,
    /// The first chunk of `remaining`, once `codec` has decoded it.
    decoded_chunk: Option<Vec<u8>>,
    file_queue: FileQueue,
    remaining: Range<u64>,
    /// The bytes of `remaining` before this offset are in the page cache.
    loaded_end: u64,
    profile: Profile,
    link: Option<Link>,
    /// When the bytes before `remaining` were due.
    send_time: Instant,
    cut_offset: Option<u64>,
    corrupt_offset: Option<u64>,
}

impl Transfer {
    fn compute_chunk_end(&self) -> u64 {
        self.cut_offset.unwrap_or(self.remaining.end).min(self.remaining.start + CHUNK_BYTES as u64)
    }

    async fn load_next_chunk(&mut self) -> io::Result<()> {
        if let Some(codec) = self.codec.clone() {
            if self.decoded_chunk.is_none() {
                let (file, range) = (self.file.clone(), self.remaining.start..self.compute_chunk_end());
                let decode =
                    move || codec.read_slice(&file, range).and_then(|slice| codec.decode_slice(&slice));
                self.decoded_chunk = Some(spawn_blocking(decode).await??);
            }
        } else if self.loaded_end <= self.remaining.start {
            self.loaded_end = self.remaining.end.min(self.remaining.start + LOAD_BYTES);
            load_range(self.file.clone(), self.remaining.start..self.loaded_end).await?;
        }
        Ok(())
    }

    async fn produce_frame(mut self) -> io::Result<Option<(Frame<Bytes>, Self)>> {
        let start = self.remaining.start;
        if self.cut_offset == Some(start) {
            // hyper discards buffered output on a body error; yielding lets it flush the earlier bytes.
            tokio::task::yield_now().await;
            return Err(io::Error::other("injected by cut_body_rate"));
        }
        if self.remaining.is_empty() {
            return Ok(None);
        }
        self.load_next_chunk().await?;
        let end = self.compute_chunk_end();
        self.remaining.start = end;
        self.send_time += self.profile.compute_transfer_time(end - start);
        if let Some(link) = &self.link {
            self.send_time = self.send_time.max(link.enqueue_bytes(end - start, Instant::now()));
        }
        wait_until(self.send_time).await;
        let length = (end - start) as usize;
        let corrupt_offset = self.corrupt_offset.filter(|offset| (start..end).contains(offset));
        let chunk = match (corrupt_offset, self.decoded_chunk.take()) {
            (Some(offset), decoded_chunk) => {
                let mut bytes = match decoded_chunk {
                    Some(bytes) => bytes,
                    None => read_chunk(self.file.clone(), start, length).await?,
                };
                bytes[(offset - start) as usize] ^= 1 << rand::random_range(0..8);
                bytes.into()
            }
            (None, Some(bytes)) => bytes.into(),
            (None, None) => self.file_queue.create_chunk(&self.file, start, length).await?,
        };
        Ok(Some((Frame::data(chunk), self)))
    }
}

/// Resolves a `Range` header against `size`. An empty result is unsatisfiable. `None` means a malformed
/// header or several ranges, for which S3 returns the whole object.
fn parse_range(text: &str, size: u64) -> Option<Range<u64>> {
    match text.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix_length) => Some(size.saturating_sub(suffix_length.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(size))
        }
    }
}
