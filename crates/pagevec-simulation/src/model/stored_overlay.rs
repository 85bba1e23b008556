//! Decodes the overlay of a run from the bucket, and checks it against its description in the manifest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pagevec_catalog::{ArtifactId, PatchedAttribute};
use pagevec_index::{Attributes, Extent, OverlayPage, RunTop, Value};
use pagevec_serving::state::Run;

use super::retention::RowIdentity;

pub struct StoredOverlay {
    run_id: ArtifactId,
    /// Oldest layer first, each with its artifact.
    pages: Vec<(ArtifactId, OverlayPage)>,
}

impl StoredOverlay {
    /// Panics unless the manifest lists exactly the patched segments of each attribute, and the page of each change.
    pub fn read(run: &Run, top: &RunTop, read_extent: impl Fn(&Extent) -> Bytes) -> Self {
        assert!(
            run.overlay.is_empty() || run.deletes.get_oldest_version().is_some(),
            "{run:?} needs no erasure"
        );
        let mut pages = Vec::new();
        for layer in &run.overlay.layers {
            let mut attributes = BTreeMap::<_, PatchedAttribute>::new();
            for location in &layer.pages {
                let extent = Extent {
                    artifact_id: layer.artifact_id,
                    part: 0,
                    offset: location.offset,
                    length: location.length,
                };
                let page =
                    OverlayPage::decode(&extent, read_extent(&extent)).expect("a stored overlay is valid");
                for change in page.list_changes(run.id, 0..=u32::MAX) {
                    assert_eq!(
                        layer.find_pages(&(change.position..=change.position)),
                        [*location],
                        "{run:?}"
                    );
                    let segment_index = top.find_segment(change.position).expect("the run has the position");
                    let attribute = attributes.entry(change.name.to_owned()).or_default();
                    attribute.segment_indexes.insert(segment_index as u32);
                    attribute.max_record_bytes =
                        attribute.max_record_bytes.max(change.measure_record_bytes());
                }
                pages.push((layer.artifact_id, page));
            }
            assert_eq!(attributes, layer.attributes, "{run:?}");
        }
        Self { run_id: run.id, pages }
    }

    /// Applies the overlay to the `attributes` of the row `id`, even a deleted one, and adds each patched serial to `artifact_rows`.
    pub fn patch_row(
        &self,
        position: u32,
        id: u64,
        attributes: &mut Attributes,
        artifact_rows: &mut BTreeMap<ArtifactId, BTreeSet<RowIdentity>>,
    ) {
        for (artifact_id, page) in &self.pages {
            let mut changes = Attributes::default();
            page.patch_rows(self.run_id, &mut [(position, &mut changes)]).expect("stored values are valid");
            changes.iter().for_each(|(name, value)| attributes.insert(name, value.clone()));
            if let Some(&Value::Int(serial)) = changes.get("serial") {
                artifact_rows.entry(*artifact_id).or_default().insert((id, serial as u64));
            }
        }
    }
}
