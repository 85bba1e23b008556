//! Feature flags: the additions to the stored format that a namespace uses.
//!
//! A node that does not implement one of them refuses the namespace, instead of misreading or dropping its data.
//! The names of fields and features are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeSet;

use pagevec_storage::StoreError;
use serde::{Deserialize, Serialize};

/// The reader feature of a namespace in which a run has had an [`Overlay`](crate::Overlay).
pub const OVERLAYS_FEATURE: &str = "overlays";
/// The reader feature of a namespace whose schema has had `full_text_search`, `glob` or `regex`.
pub const TEXT_INDEXES_FEATURE: &str = "text_indexes";

/// The reader feature of a namespace that has had a [`JobKind::LogUpload`](crate::JobKind::LogUpload).
pub const LOG_UPLOADS_FEATURE: &str = "log_uploads";

/// The reader feature of a namespace that an indexer with a record mirror has led.
pub const RECORD_MIRROR_FEATURE: &str = "record_mirror";

/// The reader feature of a namespace whose schema has had a partition key.
pub const PARTITION_KEY_FEATURE: &str = "partition_key";

/// The reader feature of a namespace that has had a [`RestoreProgress`](crate::RestoreProgress).
pub const RESTORES_FEATURE: &str = "restores";

/// The writer feature of a namespace whose head has had a [`promotion_number`](crate::Head::promotion_number).
pub const PROMOTIONS_FEATURE: &str = "promotions";

/// The reader feature of a namespace whose schema has had a text index with an analyzer revision above 0.
pub const ANALYZER_REVISIONS_FEATURE: &str = "analyzer_revisions";

/// The writer feature of a namespace whose head has recorded a backup, discarded versions or a lost snapshot.
pub const HISTORY_FEATURE: &str = "history";

/// The names of the features that this build implements. A name is never reused for another meaning.
const SUPPORTED_FEATURES: &[&str] = &[
    ANALYZER_REVISIONS_FEATURE,
    HISTORY_FEATURE,
    LOG_UPLOADS_FEATURE,
    OVERLAYS_FEATURE,
    PARTITION_KEY_FEATURE,
    PROMOTIONS_FEATURE,
    RECORD_MIRROR_FEATURE,
    RESTORES_FEATURE,
    TEXT_INDEXES_FEATURE,
];

/// The features that this version or an earlier one has used. The swap that first stores the data of a feature inserts
/// its name. No later swap removes it, because pins and restores retain that data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features {
    /// A node without one of these would fail to decode the namespace, or return wrong results.
    pub reader: BTreeSet<String>,
    /// A node without one of these reads correctly, but its changes would drop data or violate an invariant.
    pub writer: BTreeSet<String>,
}

impl Features {
    /// Returns whether the namespace uses no feature.
    pub fn is_empty(&self) -> bool {
        self.reader.is_empty() && self.writer.is_empty()
    }

    /// Adds the features of `base`.
    pub(crate) fn inherit_features(&mut self, base: &Self) {
        self.reader.extend(base.reader.iter().cloned());
        self.writer.extend(base.writer.iter().cloned());
    }

    /// Fails unless this build may read `namespace`.
    pub fn check_reader_support(&self, namespace: &str) -> Result<(), StoreError> {
        check_support(namespace, "read", self.reader.iter())
    }

    /// Fails unless this build may change `namespace`: by a write, maintenance, a recovery or garbage collection.
    pub fn check_writer_support(&self, namespace: &str) -> Result<(), StoreError> {
        self.check_reader_support(namespace)?;
        check_support(namespace, "change", self.writer.iter())
    }
}

fn check_support<'a>(
    namespace: &str,
    action: &str,
    names: impl Iterator<Item = &'a String>,
) -> Result<(), StoreError> {
    let unsupported_names = Vec::from_iter(names.filter(|name| !SUPPORTED_FEATURES.contains(&name.as_str())));
    if unsupported_names.is_empty() {
        return Ok(());
    }
    let message = format!(
        "this release cannot {action} namespace {namespace:?}, which uses the features {unsupported_names:?} of a \
         later release: upgrade pagevec"
    );
    Err(StoreError::UnsupportedFormat { message })
}
