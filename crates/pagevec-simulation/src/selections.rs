//! Checked exports with a filter, without an attribute, or of the changes since a snapshot.

use std::collections::BTreeMap;

use pagevec_index::{ChangeSet, ChangeType, JoinEntry, PartId, RowBatch, VersionSide};
use pagevec_node::{BaseSnapshot, ErrorCode, ExportDescription, Result, RowSelection};

use crate::Simulation;
use crate::table::{Table, create_group_filter, get_integer_id};

const SERIAL: &str = "serial";

/// The options of an export.
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// Selects the rows of this group.
    pub group: Option<u64>,
    /// Whether the attribute `serial` is excluded.
    pub omits_serial: bool,
    /// The name of a snapshot.
    pub since: Option<String>,
}

/// The result of [`Simulation::read_selection`].
#[derive(Debug)]
pub struct SelectionReport {
    /// By id. Without a snapshot, each row is an insert.
    pub changes: BTreeMap<u64, ChangeType>,
    /// The rows in the parts of both versions.
    pub compared_row_count: usize,
}

impl ExportOptions {
    fn select_rows(&self, table: &Table) -> Table {
        let mut table = table.clone();
        table.retain(|_, row| row.is_in_group(self.group));
        table.values_mut().filter(|_| self.omits_serial).for_each(|row| row.serial = 0);
        table
    }
}

fn compare_tables(base: &Table, target: &Table) -> BTreeMap<u64, ChangeType> {
    let compare_row = |id: &u64| match (base.get(id), target.get(id)) {
        (None, _) => Some((*id, ChangeType::Insert)),
        (_, None) => Some((*id, ChangeType::Delete)),
        (old_row, new_row) => (old_row != new_row).then_some((*id, ChangeType::Update)),
    };
    base.keys().chain(target.keys()).filter_map(compare_row).collect()
}

impl Simulation {
    /// Reads `export` with random options that its schema allows.
    pub(crate) async fn read_random_selection(
        &self,
        name: &'static str,
        export: &ExportDescription,
    ) -> Result<()> {
        let random = &self.random;
        let table = self.with_namespace(name, |namespace| namespace.get_version(export.version).table);
        let groups = Vec::from_iter(table.values().map(|row| Some(row.group)).chain([Some(0)]));
        let is_valid = |&group: &u64| {
            create_group_filter(Some(group))
                .is_some_and(|mut filter| export.schema.conform_filter(&mut filter).is_ok())
        };
        let snapshot_names =
            Vec::from_iter(self.get_head(name).list_snapshots().map(|(name, ..)| name.to_owned()));
        let options = ExportOptions {
            group: random.choose(&groups).filter(|group| random.draw_bool(0.6) && is_valid(group)),
            omits_serial: export.schema.attributes.contains_key(SERIAL) && random.draw_bool(0.3),
            since: (!snapshot_names.is_empty()).then(|| random.choose(&snapshot_names)),
        };
        self.read_selection(name, export, &options).await.map(drop)
    }

    /// Reads `export` with `options` through random nodes, as the command does, and compares the result with the model.
    pub async fn read_selection(
        &self,
        name: &'static str,
        export: &ExportDescription,
        options: &ExportOptions,
    ) -> Result<SelectionReport> {
        let job_id = export.job_id;
        let mut selection = RowSelection {
            filter: create_group_filter(options.group),
            excluded_attributes: options.omits_serial.then(|| SERIAL.to_owned()).into_iter().collect(),
            base: options.since.clone().map(|name| BaseSnapshot { name, version: None }),
        };
        let describe = |index| {
            let selection = selection.clone();
            self.call_node(index, async move |node| {
                node.get_export_service().describe_selection(name, job_id, &selection).await
            })
        };
        let description = self.retry_on_random_nodes(describe).await?;
        let base_version = description.base.map(|base| base.version);
        selection.base.iter_mut().for_each(|base| base.version = base_version);
        let get_table = |version| {
            options.select_rows(&self.with_namespace(name, |model| model.get_version(version).table))
        };
        let target = get_table(export.version);
        let base = base_version.map(get_table).unwrap_or_default();

        let mut entries = Vec::new();
        let base_part_count = description.base.map_or(0, |base| base.part_count);
        for (side, part_count) in
            [(VersionSide::Base, base_part_count), (VersionSide::Target, description.target.part_count)]
        {
            for part in (0..part_count).map(|index| PartId { side, index }) {
                let digests = selection
                    .compute_digests(&self.read_selection_part(name, job_id, &selection, part).await?);
                entries.extend(
                    (0..).zip(digests).map(|(row_index, digest)| JoinEntry::new(digest, part, row_index)),
                );
            }
        }
        let mut change_set = ChangeSet::default();
        change_set.join_entries(&mut entries).unwrap();

        let mut changes = BTreeMap::new();
        for (part, part_changes) in change_set.parts {
            let rows = self.read_selection_part(name, job_id, &selection, part).await?;
            for (row_index, change_type) in
                part_changes.row_indexes.iter().zip(part_changes.list_change_types(part.side))
            {
                let row_index = row_index as usize;
                let id = get_integer_id(&rows.ids[row_index]);
                let table = if part.side == VersionSide::Base { &base } else { &target };
                let row = table
                    .get(&id)
                    .unwrap_or_else(|| panic!("{options:?} does not select row {id} of {part:?}"));
                let mut attributes = row.create_attributes();
                attributes.retain(|name| !selection.excluded_attributes.contains(name));
                assert_eq!(
                    (rows.get_vector(row_index), &rows.attributes[row_index]),
                    (&*row.vector, &attributes)
                );
                assert_eq!(changes.insert(id, change_type), None, "row {id} has two changes");
            }
        }
        assert_eq!(changes, compare_tables(&base, &target), "export {job_id} of {name} with {options:?}");
        self.count_event(if base_version.is_some() { "export of changes" } else { "selective export" });
        Ok(SelectionReport { changes, compared_row_count: entries.len() })
    }

    async fn read_selection_part(
        &self,
        name: &'static str,
        job_id: u64,
        selection: &RowSelection,
        part: PartId,
    ) -> Result<RowBatch> {
        let has_pins = || {
            let head = self.get_head(name);
            let has_base = |base: &BaseSnapshot| {
                head.list_snapshots()
                    .any(|(name, _, pin)| name == base.name && Some(pin.version) == base.version)
            };
            head.find_job(job_id).is_some() && selection.base.as_ref().is_none_or(has_base)
        };
        let read_part = |index| async move {
            let selection = selection.clone();
            let read = self.call_node(index, async move |node| {
                Ok(node.get_export_service().get_selection_part(name, job_id, &selection, part).await?.0)
            });
            read.await.inspect_err(|error| {
                use ErrorCode::{Conflict, JobNotFound, SnapshotNotFound, VersionRetired};
                let is_lost =
                    matches!(error.code, VersionRetired | JobNotFound | SnapshotNotFound | Conflict);
                assert!(!is_lost || !has_pins(), "export {job_id}: {error}");
            })
        };
        self.retry_on_random_nodes(read_part).await
    }
}
