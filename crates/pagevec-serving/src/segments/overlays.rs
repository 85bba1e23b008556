//! The overlays of runs in subqueries. Only the owners of a segment hold its overlay pages.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use pagevec_catalog::OverlayLayer;
use pagevec_error::Result;
use pagevec_index::{Extent, Filter, FormatError, PageLister, PageStage, Patch, SegmentData};
use serde::{Deserialize, Serialize};

use super::run_set::{RunSet, SegmentAddress};
use super::subquery::SegmentOperation;

/// Returns the pages of `layer` that can have any of `positions`.
pub fn list_layer_pages(
    layer: &OverlayLayer,
    positions: RangeInclusive<u32>,
) -> impl Iterator<Item = Extent> {
    let pages = layer.find_pages(&positions).iter();
    pages.map(|page| Extent {
        artifact_id: layer.artifact_id,
        part: 0,
        offset: page.offset,
        length: page.length,
    })
}

impl RunSet {
    /// Returns the overlay pages that change an attribute of a segment for which `is_used` is true, oldest first.
    pub(super) fn list_overlay_pages(
        &self,
        address: SegmentAddress,
        is_used: impl Fn(&str) -> bool,
    ) -> Vec<Extent> {
        let mut pages = Vec::new();
        for layer in &self.get_runs()[address.run_index].overlay.layers {
            let mut attributes = layer.attributes.iter();
            if attributes.any(|(name, attribute)| {
                attribute.segment_indexes.contains(address.segment_index as u32) && is_used(name)
            }) {
                let segment = self.get_segment(address);
                let last_position = segment.first_position + segment.row_count.saturating_sub(1);
                pages.extend(list_layer_pages(layer, segment.first_position..=last_position));
            }
        }
        pages
    }
}

/// Returns the indexed patches of some rows, whose records the coordinator has read.
#[derive(Serialize, Deserialize)]
pub struct PatchLookup;

impl PageLister for PatchLookup {
    fn get_filter(&self) -> Option<&Filter> {
        None
    }

    fn list_pages(&self, _: PageStage, _: &SegmentData) -> Result<Vec<Extent>, FormatError> {
        Ok(Vec::new())
    }
}

impl SegmentOperation for PatchLookup {
    const METHOD: &'static str = "segments.patches";
    /// The caller's index and the position of each row.
    type Task = Vec<(usize, u32)>;
    /// The caller's index and the patch of each row.
    type Output = Vec<(usize, Patch)>;

    fn list_used_attributes(&self) -> Option<BTreeSet<&str>> {
        None
    }

    fn is_long(&self) -> bool {
        false
    }

    fn execute(&self, inputs: Vec<(Self::Task, SegmentData)>) -> Result<Self::Output> {
        let mut patches = Vec::new();
        for (rows, data) in inputs {
            for (row_index, position) in rows {
                patches.push((row_index, data.find_overlay_patch(position)?));
            }
        }
        Ok(patches)
    }
}
