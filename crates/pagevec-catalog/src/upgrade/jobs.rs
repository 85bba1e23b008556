//! The exports of formats 1 and 2, which become pins. Formats 3 to 6 have stored such jobs again unchanged.

use serde::Deserialize;

use crate::{Job, JobKind, Pin, make_artifact_id};

#[derive(Deserialize)]
pub(crate) struct StoredJob<I> {
    id: u64,
    expires_at_ms: Option<u64>,
    kind: StoredJobKind<I>,
}

/// Every variant of [`JobKind`], and those of earlier formats.
#[derive(Deserialize)]
enum StoredJobKind<I> {
    Maintenance { leader_id: u64 },
    Import(I),
    Pin(Pin),
    Export,
    LogUpload { created_at_ms: u64 },
}

impl<I> From<StoredJob<I>> for Job<I> {
    fn from(StoredJob { id, expires_at_ms, kind }: StoredJob<I>) -> Self {
        let kind = match kind {
            StoredJobKind::Maintenance { leader_id } => JobKind::Maintenance { leader_id },
            StoredJobKind::Import(import) => JobKind::Import(import),
            StoredJobKind::Pin(pin) => JobKind::Pin(pin),
            StoredJobKind::LogUpload { created_at_ms } => JobKind::LogUpload { created_at_ms },
            // It pinned the version of the job itself, and stored that head after the swap.
            StoredJobKind::Export => JobKind::Pin(Pin {
                version: id,
                head_id: make_artifact_id(id, 0),
                may_lack_head: true,
                has_undivided_log_parts: true,
                ..Pin::new(0, None, 0)
            }),
        };
        Self { id, expires_at_ms, kind }
    }
}
