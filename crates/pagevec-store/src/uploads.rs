//! The parts of multipart uploads in progress.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::TempPath;

pub(crate) struct Part {
    pub path: TempPath,
    pub etag: String,
    pub size: u64,
}

pub(crate) type Parts = BTreeMap<u32, Arc<Part>>;

/// Uploads in progress, by key and upload id.
#[derive(Default)]
pub(crate) struct MultipartUploads(pub Mutex<HashMap<(String, String), Parts>>);
