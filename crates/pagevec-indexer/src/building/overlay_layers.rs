//! Adds patches to the overlays of runs, as one new layer per run. See `journal/column-overlays.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, Overlay, OverlayLayer, OverlayPageLocation};
use pagevec_error::{Error, Result};
use pagevec_index::{AttributeChange, Extent, FormatError, OverlayPage, OverlayWriter, Patch, Schema};
use pagevec_serving::{Artifacts, RunState, list_layer_pages, pack_by_bytes};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::artifact_ids::IdAllocator;
use crate::config::IndexerConfig;

/// Bounds the pages that are in memory at once, and the size of an object, unless one run has more.
const MAX_BATCH_BYTES: u64 = 16 << 20;
const READ_CONCURRENCY: usize = 256;

/// Patches of live rows of one run, with the position of each. The positions are distinct.
pub struct RunPatches {
    pub run: RunState,
    pub patches: Vec<(u32, Arc<Patch>)>,
}

/// The name and the encoded value of each change of a patch.
pub struct EncodedPatch<'a>(Vec<(&'a str, Vec<u8>)>);

impl<'a> EncodedPatch<'a> {
    pub fn new(patch: &'a Patch) -> Self {
        Self(patch.list_changes().map(|(name, value)| (name, AttributeChange::encode_value(value))).collect())
    }

    pub fn list_changes(&self, position: u32) -> impl Iterator<Item = AttributeChange<'_>> {
        self.0.iter().map(move |(name, value_bytes)| AttributeChange { position, name, value_bytes })
    }
}

/// A layer that is to be written.
struct LayerPlan {
    input: RunPatches,
    /// The layers from this index on are merged into the new one.
    kept_layer_count: usize,
    /// The estimated size of the new layer.
    stored_bytes: u64,
}

impl LayerPlan {
    /// The sizes of the layers fall geometrically, so there are few, and a change is copied a few times.
    fn new(input: RunPatches, max_merged_bytes: u64) -> Self {
        let mut row_counts = FxHashMap::<*const Patch, (&Patch, u64)>::default();
        for (_, patch) in &input.patches {
            let (_, row_count) = row_counts.entry(Arc::as_ptr(patch)).or_insert((patch, 0));
            *row_count += 1;
        }
        let estimate_bytes = |(patch, row_count)| -> u64 {
            EncodedPatch::new(patch).list_changes(0).map(|change| change.estimate_page_bytes(row_count)).sum()
        };
        let mut stored_bytes: u64 = row_counts.into_values().map(estimate_bytes).sum();
        // From 2 to 4. With one ratio, runs that are patched at one rate would all have a large merge in one flush.
        let size_ratio = 2.0 + 2.0 * xxh3_64(&input.run.info.id.to_le_bytes()) as f64 / u64::MAX as f64;
        let mut kept_layers = input.run.overlay.layers.as_slice();
        while let [earlier_layers @ .., layer] = kept_layers
            && layer.stored_bytes <= max_merged_bytes.min((size_ratio * stored_bytes as f64) as u64)
        {
            stored_bytes += layer.stored_bytes;
            kept_layers = earlier_layers;
        }
        Self { kept_layer_count: kept_layers.len(), stored_bytes, input }
    }

    fn get_merged_layers(&self) -> &[Arc<OverlayLayer>] {
        &self.input.run.overlay.layers[self.kept_layer_count..]
    }

    fn list_merged_pages(&self) -> impl Iterator<Item = Extent> {
        self.get_merged_layers().iter().flat_map(|layer| list_layer_pages(layer, 0..=u32::MAX))
    }

    /// Whether a merged layer can have positions of the run's stored delete bitmap.
    fn needs_stored_deletes(&self) -> bool {
        let stored_id = self.input.run.deletes.get_stored_id();
        self.get_merged_layers().iter().any(|layer| layer.omitted_deletes_id != stored_id)
    }

    fn estimate_memory_bytes(&self) -> u64 {
        let RunState { deletes, info, .. } = &self.input.run;
        let bitmap_bytes = (2 * deletes.get_count()).min(u64::from(info.row_count / 8));
        self.stored_bytes + if self.needs_stored_deletes() { bitmap_bytes } else { 0 }
    }

    /// Returns at least those deleted positions that the merged layers have.
    async fn read_deletes(&self, artifacts: &Artifacts) -> Result<Arc<RoaringBitmap>> {
        let deletes = &self.input.run.deletes;
        Ok(match self.needs_stored_deletes() {
            true => artifacts.read_deletes(deletes).await?.into(),
            false => deletes.get_pending().clone(),
        })
    }

    /// Appends the layer's `changes`, which are sorted by position. Returns the layer without the offsets and lengths of
    /// its pages, and the index of its first page. The others follow that one.
    fn write_layer<'a>(
        &self,
        writer: &mut OverlayWriter<'a>,
        changes: Vec<AttributeChange<'a>>,
        page_bytes: u64,
    ) -> Result<(OverlayLayer, usize), FormatError> {
        let RunState { top, info, deletes, .. } = &self.input.run;
        let mut layer =
            OverlayLayer { omitted_deletes_id: deletes.get_stored_id(), ..OverlayLayer::default() };
        writer.finish_page_above(page_bytes)?;
        let first_page_index = writer.get_page_index();
        let mut remaining_changes = changes.as_slice();
        for (segment_index, segment) in (0..).zip(top.get_segments()) {
            let end_position = segment.first_position + segment.row_count;
            let count = remaining_changes.partition_point(|change| change.position < end_position);
            let Some(changes @ [first, ..]) = remaining_changes.split_off(..count) else { continue };
            writer.finish_page_above(page_bytes)?;
            let page_index = writer.get_page_index() - first_page_index;
            let new_page = OverlayPageLocation { first_position: first.position, ..Default::default() };
            layer.pages.resize(page_index + 1, new_page);
            for &change in changes {
                layer.pages[page_index].last_position = change.position;
                layer.stored_bytes += writer.append_change(info.id, change);
                let attribute = match layer.attributes.get_mut(change.name) {
                    Some(attribute) => attribute,
                    None => layer.attributes.entry(change.name.to_owned()).or_default(),
                };
                attribute.segment_indexes.insert(segment_index);
                attribute.max_record_bytes = attribute.max_record_bytes.max(change.measure_record_bytes());
            }
        }
        if let Some(change) = remaining_changes.first() {
            return Err(FormatError::new(
                &info.top,
                format!("the run lacks the patched position {}", change.position),
            ));
        }
        Ok((layer, first_page_index))
    }
}

/// The layers of one object, and what they are derived from.
struct LayerBatch {
    artifact_id: ArtifactId,
    /// In the order of their run ids.
    plans: Vec<LayerPlan>,
    /// The result of [`LayerPlan::read_deletes`] for each plan.
    deletes: Vec<Arc<RoaringBitmap>>,
    pages: BTreeMap<Extent, OverlayPage>,
}

impl LayerBatch {
    /// Returns the object, and the new overlay of each run.
    fn encode_layers(
        &self,
        unfilterable_names: &BTreeSet<String>,
        page_bytes: u64,
    ) -> Result<(Vec<u8>, BTreeMap<ArtifactId, Overlay>)> {
        let mut encoded_patches = FxHashMap::default();
        for (_, patch) in self.plans.iter().flat_map(|plan| &plan.input.patches) {
            encoded_patches.entry(Arc::as_ptr(patch)).or_insert_with(|| EncodedPatch::new(patch));
        }
        let mut writer = OverlayWriter::new(self.artifact_id, unfilterable_names);
        let mut layers = Vec::new();
        for (plan, deleted) in self.plans.iter().zip(&self.deletes) {
            let RunPatches { run, patches } = &plan.input;
            let old_changes = plan
                .list_merged_pages()
                .flat_map(|page| self.pages[&page].list_changes(run.info.id, 0..=u32::MAX));
            let new_changes = patches
                .iter()
                .flat_map(|(position, patch)| encoded_patches[&Arc::as_ptr(patch)].list_changes(*position));
            let mut changes: Vec<_> = old_changes.chain(new_changes).collect();
            let input_count = changes.len().max(1);
            // A purge of these rows rewrites this run, but not the others that keep the object referenced.
            changes.retain(|change| !deleted.contains(change.position));
            // The sort is stable, so the newest change of each attribute and row remains.
            changes.reverse();
            changes.sort_by_key(|change| (change.position, change.name));
            changes.dedup_by_key(|change| (change.position, change.name));
            let input_bytes = plan.get_merged_layers().iter().map(|layer| layer.decoded_bytes).sum::<u64>()
                + patches.iter().map(|(_, patch)| patch.values.get_memory_bytes() as u64).sum::<u64>();
            let decoded_bytes = input_bytes.div_ceil(input_count as u64) * changes.len() as u64;
            let (layer, first_page_index) = plan.write_layer(&mut writer, changes, page_bytes)?;
            layers.push((
                OverlayLayer { artifact_id: self.artifact_id, decoded_bytes, ..layer },
                first_page_index,
            ));
        }
        let (object, extents) = writer.finish_object()?;
        let overlays = self.plans.iter().zip(layers).map(|(plan, (mut layer, first_page_index))| {
            for (page, extent) in layer.pages.iter_mut().zip(&extents[first_page_index..]) {
                page.offset = extent.offset;
                page.length = extent.length;
            }
            let run = &plan.input.run;
            (
                run.info.id,
                Overlay { layers: [&run.overlay.layers[..plan.kept_layer_count], &[layer.into()]].concat() },
            )
        });
        Ok((object, overlays.collect()))
    }
}

pub async fn read_overlay_page(artifacts: &Artifacts, extent: Extent) -> Result<OverlayPage> {
    let environment = artifacts.store.get_environment();
    let decode =
        |bytes| environment.compute(move || OverlayPage::decode(&extent, bytes).map_err(Error::from));
    artifacts.read_decoded(extent, decode).await
}

/// Writes the layers of one job.
pub struct LayerStore<'a> {
    pub artifacts: &'a Artifacts,
    pub ids: &'a IdAllocator,
    pub config: &'a IndexerConfig,
}

impl LayerStore<'_> {
    /// Returns the overlay that each run of `inputs` has with its patches. Both maps are by run id.
    pub async fn store_patches(
        &self,
        schema: &Schema,
        inputs: BTreeMap<ArtifactId, RunPatches>,
    ) -> Result<BTreeMap<ArtifactId, Overlay>> {
        let artifacts = self.artifacts;
        let environment = artifacts.store.get_environment();
        let IndexerConfig { max_merged_layer_bytes, overlay_page_bytes, .. } = *self.config;
        let plan_layers = move || {
            let plans = inputs.into_values().map(|input| LayerPlan::new(input, max_merged_layer_bytes));
            pack_by_bytes(plans, MAX_BATCH_BYTES, LayerPlan::estimate_memory_bytes)
        };
        let mut overlays = BTreeMap::new();
        for plans in environment.compute(plan_layers).await {
            let extents = BTreeSet::from_iter(plans.iter().flat_map(LayerPlan::list_merged_pages));
            environment.count_event_if(!extents.is_empty(), "merged overlay layer");
            environment.count_event_if(plans.len() > 1, "overlay object of several runs");
            let read_page = |extent| async move { Ok((extent, read_overlay_page(artifacts, extent).await?)) };
            let delete_reads = Vec::from_iter(plans.iter().map(|plan| plan.read_deletes(artifacts)));
            let (pages, deletes) = futures::try_join!(
                stream::iter(extents).map(read_page).buffered(READ_CONCURRENCY).try_collect(),
                stream::iter(delete_reads).buffered(READ_CONCURRENCY).try_collect(),
            )?;
            let artifact_id = self.ids.allocate_id();
            let batch = LayerBatch { artifact_id, plans, deletes, pages };
            let names = schema.list_unfilterable_names();
            let (object, batch_overlays) =
                environment.compute(move || batch.encode_layers(&names, overlay_page_bytes)).await?;
            artifacts.put(artifact_id, 0, object.into()).await?;
            overlays.extend(batch_overlays);
        }
        Ok(overlays)
    }
}
