//! Multipart uploads. An upload that is not complete does not survive a restart.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use hyper::{StatusCode, header};
use serde::{Deserialize, Serialize};

use super::Exchange;
use crate::body::{Body, Response, create_xml_response, read_xml};
use crate::error::{ErrorCode, Result};
use crate::settings::Access;
use crate::uploads::{Part, Parts};

const PART_NUMBERS: RangeInclusive<u32> = 1..=10_000;
/// Applies to every part except the last.
const MIN_PART_BYTES: u64 = 5 << 20;

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct InitiateMultipartUploadResult<'a> {
    bucket: &'a str,
    key: &'a str,
    upload_id: &'a str,
}

#[derive(Deserialize)]
struct CompleteMultipartUpload {
    #[serde(rename = "Part")]
    parts: Vec<CompletedPart>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CompletedPart {
    part_number: u32,
    e_tag: String,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CompleteMultipartUploadResult<'a> {
    bucket: &'a str,
    key: &'a str,
    e_tag: &'a str,
}

impl Exchange<'_> {
    fn get_upload_key(&self) -> (String, String) {
        (self.key.clone(), self.get_parameter("uploadId").to_owned())
    }

    fn access_parts<T>(&self, access: impl FnOnce(&mut Parts) -> T) -> Result<T> {
        let upload_key = self.get_upload_key();
        self.service.uploads.0.lock().get_mut(&upload_key).map(access).ok_or_else(|| {
            ErrorCode::NoSuchUpload
                .with_message(format!("key {} has no upload {}", upload_key.0, upload_key.1))
        })
    }

    pub(super) async fn create_upload(&mut self) -> Result<Response> {
        self.admit_request(Access::Write).await?;
        let upload_id = format!("{:032x}", rand::random::<u128>());
        self.service.uploads.0.lock().insert((self.key.clone(), upload_id.clone()), Parts::new());
        let bucket = &self.service.bucket;
        create_xml_response(&InitiateMultipartUploadResult { bucket, key: &self.key, upload_id: &upload_id })
    }

    pub(super) async fn upload_part(&mut self) -> Result<Response> {
        self.admit_request(Access::Write).await?;
        let text = self.get_parameter("partNumber");
        let part_number =
            text.parse().ok().filter(|number| PART_NUMBERS.contains(number)).ok_or_else(|| {
                ErrorCode::InvalidArgument
                    .with_message(format!("partNumber must be in {PART_NUMBERS:?}, got {text}"))
            })?;
        let file = self.receive_body().await?;
        let (etag, size) = (file.compute_etag(), file.get_size());
        let part = Arc::new(Part { path: file.into_path(), etag: etag.clone(), size });
        self.access_parts(|parts| parts.insert(part_number, part))?;
        Ok(hyper::Response::builder().header(header::ETAG, etag).body(Body::default())?)
    }

    pub(super) async fn complete_upload(&mut self) -> Result<Response> {
        self.admit_request(Access::Write).await?;
        let condition = self.parse_condition()?;
        let completion: CompleteMultipartUpload = read_xml(self.request.body_mut()).await?;
        let parts = self.access_parts(|parts| select_parts(parts, &completion.parts))??;
        let service = self.service.clone();
        let file = tokio::task::spawn_blocking(move || {
            let mut file = service.disk.create_staging_file()?;
            parts.iter().try_for_each(|part| file.append_part(&part.path, &part.etag))?;
            io::Result::Ok(file)
        })
        .await??;
        let etag = self.commit_file(file, condition).await?;
        self.remove_upload();
        let bucket = &self.service.bucket;
        create_xml_response(&CompleteMultipartUploadResult { bucket, key: &self.key, e_tag: &etag })
    }

    pub(super) async fn abort_upload(&mut self) -> Result<Response> {
        self.admit_request(Access::Write).await?;
        self.access_parts(|_| ())?;
        self.remove_upload();
        Ok(hyper::Response::builder().status(StatusCode::NO_CONTENT).body(Body::default())?)
    }

    fn remove_upload(&self) {
        let parts = self.service.uploads.0.lock().remove(&self.get_upload_key());
        // Dropping the parts unlinks their files.
        tokio::task::spawn_blocking(move || drop(parts));
    }
}

fn select_parts(uploaded: &Parts, requested: &[CompletedPart]) -> Result<Vec<Arc<Part>>> {
    if !requested.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(ErrorCode::InvalidPartOrder.with_message("part numbers must ascend"));
    }
    let mut parts = Vec::new();
    for CompletedPart { part_number, e_tag } in requested {
        let part =
            uploaded.get(part_number).filter(|part| part.etag.trim_matches('"') == e_tag.trim_matches('"'));
        let part = part.ok_or_else(|| {
            ErrorCode::InvalidPart
                .with_message(format!("no part {part_number} with ETag {e_tag} was uploaded"))
        })?;
        if part.size < MIN_PART_BYTES && parts.len() + 1 < requested.len() {
            let message =
                format!("part {part_number} has {} bytes, the minimum is {MIN_PART_BYTES}", part.size);
            return Err(ErrorCode::EntityTooSmall.with_message(message));
        }
        parts.push(part.clone());
    }
    Ok(parts)
}
