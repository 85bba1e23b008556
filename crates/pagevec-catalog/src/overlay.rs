//! Where the indexed patches of a run are stored. It has no attribute value, so no manifest needs erasure for one.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize, Serializer};

use crate::ArtifactId;

/// The changes of attributes since a run was built.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Overlay {
    /// Oldest first. The newest layer that changes an attribute of a row has its value.
    pub layers: Vec<Arc<OverlayLayer>>,
}

/// The patches of one run from consecutive flushes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OverlayLayer {
    /// Layers of other runs can share the artifact and its pages. It has one part.
    pub artifact_id: ArtifactId,
    /// In the order of their positions. All changes of one segment are in one page.
    pub pages: Vec<OverlayPageLocation>,
    pub attributes: BTreeMap<String, PatchedAttribute>,
    /// The run's estimated share of the pages, which take as much memory as storage.
    pub stored_bytes: u64,
    /// The estimated memory of the values once each row has its own copy.
    pub decoded_bytes: u64,
    /// The run's [`DeleteSet::get_stored_id`](crate::DeleteSet::get_stored_id) when the layer was written. The layer
    /// has no position of that bitmap. This is not a reference.
    pub omitted_deletes_id: Option<ArtifactId>,
}

/// A page, and the first and the last position that it has of one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct OverlayPageLocation {
    pub first_position: u32,
    pub last_position: u32,
    pub offset: u64,
    pub length: u64,
}

impl Serialize for OverlayPageLocation {
    /// Omits the field names, which would take three times the bytes of the values.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.first_position, self.last_position, self.offset, self.length).serialize(serializer)
    }
}

/// The changes of one attribute in a layer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PatchedAttribute {
    pub segment_indexes: RoaringBitmap,
    /// The most bytes that one of the changes would add to a record.
    pub max_record_bytes: u64,
}

impl OverlayLayer {
    /// Returns the pages that can have any of `positions`.
    pub fn find_pages(&self, positions: &RangeInclusive<u32>) -> &[OverlayPageLocation] {
        let pages = &self.pages[self.pages.partition_point(|page| page.last_position < *positions.start())..];
        &pages[..pages.partition_point(|page| page.first_position <= *positions.end())]
    }
}

impl Overlay {
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    pub fn list_artifact_ids(&self) -> impl Iterator<Item = ArtifactId> {
        self.layers.iter().map(|layer| layer.artifact_id)
    }

    pub fn count_stored_bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.stored_bytes).sum()
    }

    pub fn count_decoded_bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.decoded_bytes).sum()
    }

    /// Returns the most bytes that the changes of one row would add to its record.
    pub fn compute_max_record_bytes(&self) -> u64 {
        self.merge_attributes().values().map(|attribute| attribute.max_record_bytes).sum()
    }

    /// Returns the changes of each attribute in all layers together.
    pub fn merge_attributes(&self) -> BTreeMap<&str, PatchedAttribute> {
        let mut attributes = BTreeMap::<_, PatchedAttribute>::new();
        for (name, attribute) in self.layers.iter().flat_map(|layer| &layer.attributes) {
            let merged = attributes.entry(name.as_str()).or_default();
            merged.segment_indexes |= &attribute.segment_indexes;
            merged.max_record_bytes = merged.max_record_bytes.max(attribute.max_record_bytes);
        }
        attributes
    }
}

/// Turns one overlay into another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OverlayChange {
    kept_layer_count: usize,
    added_layers: Vec<Arc<OverlayLayer>>,
}

impl OverlayChange {
    /// Returns `None` if `base` equals `target`.
    pub fn from_overlays(base: &Overlay, target: &Overlay) -> Option<Self> {
        let pairs = base.layers.iter().zip(&target.layers);
        let kept_layer_count = pairs.take_while(|(old, new)| Arc::ptr_eq(old, new) || old == new).count();
        (kept_layer_count < base.layers.len().max(target.layers.len()))
            .then(|| Self { kept_layer_count, added_layers: target.layers[kept_layer_count..].to_vec() })
    }

    pub fn apply_to_overlay(&self, base: &Overlay) -> Overlay {
        Overlay {
            layers: base
                .layers
                .iter()
                .take(self.kept_layer_count)
                .chain(&self.added_layers)
                .cloned()
                .collect(),
        }
    }
}

/// The overlay that a publication gives a run.
#[derive(Clone, Debug, Default)]
pub struct OverlayEdit {
    /// The edit is refused unless the run has this overlay, because it would lose patches.
    pub expected: Overlay,
    pub replacement: Overlay,
}
