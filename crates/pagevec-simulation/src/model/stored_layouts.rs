//! Compares the two layouts of a stored index row by row, including the rows that the log has since changed.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_catalog::{Layout, Split, can_region_hold_key, is_isolated_region};
use pagevec_index::{Attributes, hash_partition_key};
use pagevec_serving::state::{Head, Manifest, Run};

type StoredRows = BTreeMap<u64, (Vec<f32>, Attributes)>;

pub struct StoredLayouts<'a> {
    context: &'a str,
    partition_key: Option<&'a str>,
    global_rows: StoredRows,
    partitioned_rows: StoredRows,
    unconverted_ids: BTreeSet<u64>,
}

impl<'a> StoredLayouts<'a> {
    pub fn new(context: &'a str, head: &'a Head) -> Self {
        let partition_key = head.schema.as_ref().and_then(|schema| schema.get_partition_key());
        assert!(
            partition_key.is_none() || head.features.reader.contains("partition_key"),
            "{context} lacks the feature flag of its partition key"
        );
        Self {
            context,
            partition_key,
            global_rows: StoredRows::new(),
            partitioned_rows: StoredRows::new(),
            unconverted_ids: BTreeSet::new(),
        }
    }

    /// Adds a live row of `run`. Panics if one of its layouts has `id` already, or if its key contradicts the region.
    pub fn insert_row(&mut self, run: &Run, id: u64, vector: &[f32], attributes: &Attributes) {
        let context = self.context;
        for (layout, rows) in
            [(Layout::Global, &mut self.global_rows), (Layout::Partitioned, &mut self.partitioned_rows)]
        {
            if layout.contains_region(&run.region) {
                let previous = rows.insert(id, (vector.to_vec(), attributes.clone()));
                assert!(
                    previous.is_none(),
                    "{context} has row {id} live in two runs of the layout {layout:?}"
                );
            }
        }
        if run.is_unconverted() {
            self.unconverted_ids.insert(id);
        }
        if !Layout::Global.contains_region(&run.region) {
            let name =
                self.partition_key.unwrap_or_else(|| panic!("{context} has a partitioned run but no key"));
            assert!(
                can_region_hold_key(&run.region, hash_partition_key(attributes.get(name))),
                "{context} has row {id} with {attributes:?} in the region {:?}",
                run.region
            );
        }
    }

    pub fn contains_id(&self, id: u64) -> bool {
        self.global_rows.contains_key(&id)
    }

    /// Panics unless both layouts have equal rows, apart from the unconverted ones. Returns the events of `manifest`.
    pub fn compare_layouts(mut self, manifest: &Manifest) -> impl Iterator<Item = &'static str> {
        self.global_rows.retain(|id, _| !self.unconverted_ids.contains(id));
        assert_eq!(self.partitioned_rows, self.global_rows, "the layouts of {} differ", self.context);
        let runs =
            Vec::from_iter(manifest.runs.iter().filter(|run| !Layout::Global.contains_region(&run.region)));
        let is_divided_by_key =
            manifest.regions.values().any(|region| matches!(region.get_split(), Split::KeyHash(_)));
        let events = [
            ("version with a partitioned layout", !runs.is_empty()),
            ("partly converted version", !runs.is_empty() && !self.unconverted_ids.is_empty()),
            ("partitioned run with an overlay", runs.iter().any(|run| !run.overlay.is_empty())),
            ("region divided by key", is_divided_by_key),
            ("isolated key", runs.iter().any(|run| is_isolated_region(&run.region))),
        ];
        events.into_iter().filter_map(|(event, has_happened)| has_happened.then_some(event))
    }
}
