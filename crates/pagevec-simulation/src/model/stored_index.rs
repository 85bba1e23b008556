//! Decodes the runs of a manifest from the bucket, without any node, and checks their invariants.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_catalog::{ArtifactId, Layout, format_part_key};
use pagevec_index::{Extent, RunTop, decode_primary_rows};
use pagevec_serving::state::{Head, Manifest, Run};
use pagevec_storage::unseal;
use roaring::RoaringBitmap;

use super::ground_truth::check_ground_truth;
use super::objects::{Objects, read_artifact};
use super::retention::RowIdentity;
use super::stored_layouts::StoredLayouts;
use super::stored_overlay::StoredOverlay;
use crate::table::{Table, check_row, get_integer_id};

/// Panics unless the runs of `manifest` hold exactly the rows of `table`, apart from `logged_ids`.
/// Adds those rows to `artifact_rows`, and returns the events that the runs show.
pub fn check_stored_index(
    objects: &Objects,
    name: &str,
    head: &Head,
    logged_ids: &BTreeSet<u64>,
    manifest: &Manifest,
    table: &Table,
    artifact_rows: &mut BTreeMap<ArtifactId, BTreeSet<RowIdentity>>,
) -> Vec<&'static str> {
    let context = format!("version {} of {name}", head.version);
    let dimension = head.schema.as_ref().expect("a namespace with an index exists").dimension;
    let mut layouts = StoredLayouts::new(&context, head);
    let mut events = Vec::new();
    let mut vectors = BTreeMap::new();
    let read_extent = |extent: &Extent| {
        let key = format_part_key(name, extent.artifact_id, extent.part);
        let object = objects.get(&key).unwrap_or_else(|| panic!("{context} references the missing {key}"));
        object.slice(extent.offset as usize..(extent.offset + extent.length) as usize)
    };
    let nodes = manifest.graph.iter().filter(|(_, layers)| !layers.is_empty());
    assert_eq!(
        BTreeSet::from_iter(nodes.map(|(run_id, _)| *run_id)),
        manifest
            .runs
            .iter()
            .filter(|run| Layout::from_region(&run.region) == Some(Layout::Global))
            .map(|run| run.id)
            .collect(),
        "the graph of {context} differs from its global runs below the root"
    );
    for run in &manifest.runs {
        let deleted = read_deleted_positions(objects, name, run);
        assert_eq!(run.deletes.get_count(), deleted.len(), "{context} has a wrong delete count in {run:?}");
        assert!(deleted.max() < Some(run.row_count), "{context} deletes {deleted:?} from {run:?}");
        let top = RunTop::decode(&run.info.top, read_extent(&run.info.top)).expect("a stored top is valid");
        let overlay = StoredOverlay::read(run, &top, read_extent);
        let (parts, mut row_count) = (top.list_record_parts(), 0);
        for part in &parts {
            let (positions, mut rows) =
                decode_primary_rows(part, &read_extent(part), dimension, &Default::default())
                    .expect("stored records are valid");
            row_count += positions.len() as u32;
            for ((&position, id), attributes) in positions.iter().zip(&rows.ids).zip(&mut rows.attributes) {
                overlay.patch_row(position, get_integer_id(id), attributes, artifact_rows);
            }
            for index in (0..rows.len()).filter(|&index| !deleted.contains(positions[index])) {
                let id = get_integer_id(&rows.ids[index]);
                vectors.insert(rows.ids[index].clone(), rows.get_vector(index).to_vec());
                layouts.insert_row(run, id, rows.get_vector(index), &rows.attributes[index]);
                if !logged_ids.contains(&id) {
                    check_row(
                        table,
                        &rows.ids[index],
                        Some(rows.get_vector(index)),
                        rows.attributes.get(index),
                    );
                    artifact_rows.entry(run.id).or_default().insert((id, table[&id].serial));
                }
            }
        }
        assert_eq!(row_count, run.row_count, "{context} has a wrong row count in {run:?}");
        events.extend((top.get_segments().len() > 1).then_some("run with several segments"));
        events.extend((!run.overlay.is_empty()).then_some("run with an overlay"));
        events.extend((run.overlay.layers.len() > 1).then_some("run with several overlay layers"));
        events.extend((parts.len() > 1).then_some("run with several record parts"));
        events.extend((run.region.len() > 1).then_some("run in a nested region"));
    }
    for id in table.keys() {
        assert!(layouts.contains_id(*id) || logged_ids.contains(id), "{context} has lost row {id}");
    }
    events.extend(layouts.compare_layouts(manifest));
    check_ground_truth(objects, name, head, &vectors);
    events
}

fn read_deleted_positions(objects: &Objects, name: &str, run: &Run) -> RoaringBitmap {
    let stored = run.deletes.get_stored_id().map_or_else(RoaringBitmap::new, |id| {
        let (key, bytes) = read_artifact(objects, name, id);
        unseal(&key, bytes).expect("a stored bitmap is valid")
    });
    stored | &**run.deletes.get_pending()
}
