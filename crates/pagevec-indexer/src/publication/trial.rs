//! A job's edit is loaded and measured on the index of that moment, outside the publisher's lock. If other measured
//! edits are published first, the rebase reuses the settings, the ground truth and the shards, and confirms the recall
//! of stored rows.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{
    ArtifactId, EditInput, IndexPointer, Layout, Publication, PublicationKind, RecallAlarm,
};
use pagevec_error::Result;
use pagevec_index::{DEFAULT_EFFORT, RowId, SelectMatch};
use pagevec_serving::state::Manifest;
use pagevec_serving::{IndexChange, IndexVersion, LoadedIndex};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use crate::placement::rebalancer::summarize_placement;
use crate::publication::base::Base;
use crate::publication::candidate::{CandidateBuilder, CandidateIndex, EditKind, ResolvedEdit};
use crate::publication::delete_resolver::contains_position;
use crate::scheduling::read_failures::ReadFailures;
use crate::validation::recall_check::{CheckScope, RecallCheck, RecallReport, SearchSettings};
use crate::validation::{CandidateSearcher, QueryClass, SetUpdate, ValidationSet};

/// The settings are calibrated again when the row count has changed by this factor.
const CALIBRATION_FACTOR: f64 = 1.25;
/// Derived queries cost several times as much as rows, so they run once one row in this many has changed.
const ROWS_PER_CHANGED_ROW: u64 = 100;

/// An edit that has passed the recall check.
pub struct Trial<'a> {
    builder: &'a CandidateBuilder,
    pub base_manifest_id: Option<ArtifactId>,
    pub is_import: bool,
    base_settings: SearchSettings,
    base_row_count: u64,
    /// Only the first attempt to publish uses it, so that another one has a newer `IndexChange::base_version`.
    candidate: Mutex<Option<CandidateIndex>>,
    index: Arc<LoadedIndex>,
    set_update: SetUpdate,
    /// The rows of the added runs that the ground truth names, unless the edit had deleted them.
    added_rows: Vec<SelectMatch>,
    outcome: CheckOutcome,
    /// Time spent on the prefetch, on the ground truth, and on the recall check.
    pub phase_durations: [Duration; 3],
}

/// What a recall check adds to the head and to the validation set.
struct CheckOutcome {
    report: RecallReport,
    /// The live rows of the measured index.
    row_count: u64,
    /// Whether a part of the check is left to a validation job.
    is_partial: bool,
    /// The amounts by which the check lowers the set's counters of these names.
    changed_row_count: u64,
    partial_check_count: u32,
}

fn get_settings(snapshot: &IndexVersion) -> SearchSettings {
    SearchSettings { effort: snapshot.get_effort(), boost: snapshot.get_boost() }
}

impl<'a> Trial<'a> {
    pub async fn measure_edit(
        builder: &'a CandidateBuilder,
        base: &Base,
        resolved: ResolvedEdit<'_>,
    ) -> Result<Self> {
        let (CandidateBuilder { validator, artifacts, config, .. }, snapshot) = (builder, &*base.snapshot);
        let (start, (manifest, changed_row_count)) = (Instant::now(), resolved.derive_manifest(snapshot)?);
        let preview = resolved.preview.clone();
        let index =
            builder.store_and_prefetch_manifest(snapshot, manifest, preview, config.prefetch_timeout).await?;

        let prefetch_end = Instant::now();
        let first_run_index = index.tops.len() - resolved.edit.added_runs.len();
        let task_ids = resolved.ground_truth.list_row_ids();
        let mut added_rows = match resolved.kind {
            EditKind::Flush { .. } => Vec::new(),
            _ => validator.find_rows(&index, first_run_index, task_ids.clone()).await?,
        };
        let change = SetChange { resolved: &resolved, changed_row_count, added_rows: &added_rows };
        let mut set = change.derive_set(builder, base, &index.manifest, resolved.set_update);
        set.is_rebased = false;
        let (drawn_numbers, ground_truth_end, outcome);
        if let Some((index, mut set)) = omit_unreadable_runs(builder, snapshot, &index, &mut set).await? {
            (drawn_numbers, ground_truth_end) = (RoaringBitmap::new(), Instant::now());
            outcome = check_recall(builder, snapshot, &index, &mut set, resolved.kind, false).await?;
        } else {
            drawn_numbers = validator.refill_set(artifacts, &index, &mut set).await?;
            validator.scan_small_runs(artifacts, &index, &mut set).await?;
            ground_truth_end = Instant::now();
            outcome = check_recall(builder, snapshot, &index, &mut set, resolved.kind, true).await?;
        }
        let phase_durations =
            [prefetch_end - start, ground_truth_end - prefetch_end, ground_truth_end.elapsed()];
        if let EditKind::Import { .. } = resolved.kind {
            // Later writes supersede imported rows, which no publication lists as deleted.
            let (task_ids, mut ids) = (FxHashSet::from_iter(task_ids), set.list_row_ids());
            ids.retain(|id| !task_ids.contains(id));
            added_rows.extend(validator.find_rows(&index, first_run_index, ids).await?);
        }
        let set_update = SetUpdate::new(set.clone(), &index.manifest, drawn_numbers, base.cursor.clone());
        let stored_set = outcome.store_set(builder, set, false).await?;
        let is_import = matches!(resolved.kind, EditKind::Import { .. });
        let candidate = outcome.create_candidate(builder, snapshot, resolved, index.clone(), stored_set);
        Ok(Self {
            is_import,
            builder,
            base_manifest_id: snapshot.index.manifest_id,
            base_settings: get_settings(snapshot),
            base_row_count: snapshot.index.live_row_count,
            candidate: Some(candidate).into(),
            index,
            set_update,
            added_rows,
            outcome,
            phase_durations,
        })
    }

    /// Returns whether the measurement does not apply on `base`: after an import, after a change to other settings, if
    /// it had no rows to measure, or if it chose new settings and the row count has changed much since.
    pub fn is_outdated(&self, base: &Base) -> bool {
        let (report, row_count) = (&self.outcome.report, self.outcome.row_count);
        let row_count_change = base.snapshot.index.live_row_count.abs_diff(self.base_row_count);
        !self.set_update.applies_at(&base.cursor)
            || ![self.base_settings, report.settings].contains(&get_settings(&base.snapshot))
            || (row_count == 0 && base.snapshot.index.manifest_id != self.base_manifest_id)
            || (report.settings != self.base_settings
                && row_count_change as f64 > (CALIBRATION_FACTOR - 1.0) * row_count as f64)
    }

    /// Returns the measured candidate, if it follows `base` and has not been taken.
    pub fn take_candidate(&self, base: &Base) -> Option<CandidateIndex> {
        self.candidate.lock().take().filter(|_| base.snapshot.index.manifest_id == self.base_manifest_id)
    }

    /// Returns `None` if the combined index does not show the required recall, so that it needs a trial of its own.
    pub async fn rebase_edit(
        &self,
        base: &Base,
        resolved: ResolvedEdit<'_>,
    ) -> Result<Option<CandidateIndex>> {
        let (builder, snapshot) = (self.builder, &*base.snapshot);
        builder.validator.environment.count_event_if(
            true,
            match resolved.kind {
                EditKind::Flush { .. } => "rebased flush",
                EditKind::Import { .. } => "rebased import",
                _ => "rebased background job",
            },
        );
        let (manifest, changed_row_count) = resolved.derive_manifest(snapshot)?;
        let change = SetChange { resolved: &resolved, changed_row_count, added_rows: &self.added_rows };
        let mut set = change.derive_set(builder, base, &manifest, Some(&self.set_update));
        set.is_rebased = true;
        // The edits since the trial were measured with other settings.
        let has_new_settings = self.outcome.report.settings != get_settings(snapshot);
        let (load, upload) = builder.encode_rebased_manifest(snapshot, manifest, &self.index).await?;
        let measure_index = async {
            let index = load.await?;
            let readable = omit_unreadable_runs(builder, snapshot, &index, &mut set.clone()).await?;
            let (measured_index, set) = readable.as_ref().map_or((&index, &set), |(index, set)| (index, set));
            let confirmation = self.confirm_recall(snapshot, measured_index, set).await?;
            Ok((confirmation, measured_index.live_row_count, index))
        };
        let store_set = self.outcome.store_set(builder, set.clone(), has_new_settings);
        let ((), stored_set, (confirmation, row_count, index)) =
            futures::try_join!(upload, store_set, measure_index)?;
        if confirmation.is_none() && row_count > 0 {
            builder.validator.environment.count_event_if(true, "unconfirmed rebase");
            return Ok(None);
        }
        let mut candidate = self.outcome.create_candidate(builder, snapshot, resolved, index, stored_set);
        // The publication reports the lower of the two recalls.
        let publication = &mut candidate.change.publication;
        let (recall, query_count) = confirmation.unzip();
        if recall < self.outcome.report.recall {
            publication.recall = recall.map(|recall| recall as f32);
            publication.probe_count = query_count.unwrap_or(0) as u32;
        }
        Ok(Some(candidate))
    }

    /// See [`RecallCheck::confirm_recall`]. Returns `None` also if deletes have removed most queries of `set`.
    async fn confirm_recall(
        &self,
        base: &IndexVersion,
        index: &Arc<LoadedIndex>,
        set: &ValidationSet,
    ) -> Result<Option<(f64, usize)>> {
        let CandidateBuilder { validator, artifacts, rebase_search_limits: limits, .. } = self.builder;
        let row_count = index.live_row_count;
        if set.plan_refill(validator.bind_target_count(row_count)).contains(&QueryClass::Row) {
            return Ok(None);
        }
        let searcher = &CandidateSearcher::new(validator, limits, artifacts, index, base, set);
        let mut queries = set.queries.clone();
        queries.sort_by_cached_key(|query| searcher.count_unsearched_rows(query));
        let check = RecallCheck { searcher, queries: &queries, row_count, deadline: None };
        check.confirm_recall(self.outcome.report.settings.effort).await
    }
}

/// The effect of an edit on the validation set.
struct SetChange<'a> {
    resolved: &'a ResolvedEdit<'a>,
    changed_row_count: u64,
    /// See [`Trial::added_rows`]. A flush needs none, since it deletes none of its own rows.
    added_rows: &'a [SelectMatch],
}

impl SetChange<'_> {
    /// Returns the set of `manifest`, which follows `base`, with what `update` knows. It does no I/O.
    fn derive_set(
        &self,
        builder: &CandidateBuilder,
        base: &Base,
        manifest: &Manifest,
        update: Option<&SetUpdate>,
    ) -> ValidationSet {
        let ResolvedEdit { kind, edit, ground_truth, deleted_rows, .. } = self.resolved;
        let list_added_ids = |is_deleted: bool| {
            let rows = self.added_rows.iter();
            rows.filter(move |row| contains_position(&edit.deleted_positions, row) == is_deleted)
                .map(|row| &row.id)
        };
        let live_ids: FxHashSet<RowId> = match kind {
            EditKind::Flush { .. } => ground_truth.list_row_ids().into_iter().collect(),
            _ => list_added_ids(false).cloned().collect(),
        };
        let mut set = ValidationSet::clone(&base.validation_set);
        let deleted_hashes = deleted_rows.list_id_hashes();
        set.changed_row_count += self.changed_row_count + deleted_hashes.len() as u64;
        set.remove_rows(|id| deleted_hashes.binary_search(&id.compute_hash()).is_ok());
        let run_ids: Vec<_> = Layout::Global.filter_runs(&manifest.runs).map(|run| run.id).collect();
        let added_run_count = Layout::Global.filter_runs(&edit.added_runs).count();
        let old_and_new_ids = run_ids.split_at(run_ids.len() - added_run_count);
        let mut new_numbers: RoaringBitmap =
            set.finish_task((*ground_truth).clone(), old_and_new_ids, &live_ids);
        new_numbers |= set.reset_depleted_queries(&run_ids);
        let get_target_count = builder.validator.bind_target_count(manifest.count_live_rows(&[]));
        if let Some(update) = update.filter(|update| update.applies_at(&base.cursor)) {
            let missing_classes = set.plan_refill(get_target_count);
            new_numbers |= update.merge_into_set(
                &mut set,
                &run_ids,
                &base.cursor,
                list_added_ids(true),
                &live_ids,
                &missing_classes,
            );
        }
        set.evict_queries(&new_numbers, get_target_count, &builder.validator.environment);
        set
    }
}

/// Returns `index` and `set` without the rows of the runs that have a lost or damaged object, if there are such runs. A
/// query that reads one gets an error, so only the others have a recall. This completes `set` for the small ones of those.
async fn omit_unreadable_runs(
    builder: &CandidateBuilder,
    base: &IndexVersion,
    index: &Arc<LoadedIndex>,
    set: &mut ValidationSet,
) -> Result<Option<(Arc<LoadedIndex>, ValidationSet)>> {
    let CandidateBuilder { validator, artifacts, prefetcher, .. } = builder;
    // No unmeasured run is published, so those of the edit itself are never omitted.
    let mut omitted_ids = prefetcher.namespace.get_state::<ReadFailures>().list_omitted_runs(&index.manifest);
    omitted_ids.retain(|&id| base.index.run_set.find_run_index(id).is_some());
    if omitted_ids.is_empty() {
        return Ok(None);
    }
    let mut manifest = index.manifest.clone();
    manifest.runs.retain(|run| !omitted_ids.contains(&run.id));
    // The manifest is never stored, and no artifact has the epoch 0.
    let readable_index = prefetcher.load_manifest(base, 0, manifest, Some(index.clone())).await?;
    validator.scan_small_runs(artifacts, &readable_index, set).await?;
    let rows = validator.find_rows(&readable_index, 0, set.list_row_ids()).await?;
    let readable_ids: FxHashSet<_> = rows.into_iter().map(|row| row.id).collect();
    let mut readable_set = set.clone();
    readable_set.remove_rows(|id| !readable_ids.contains(id));
    let run_ids = Vec::from_iter(readable_index.global_runs.list_runs().map(|run| run.info.id));
    readable_set.reset_depleted_queries(&run_ids);
    validator.refill_set(artifacts, &readable_index, &mut readable_set).await?;
    validator.scan_small_runs(artifacts, &readable_index, &mut readable_set).await?;
    Ok(Some((readable_index, readable_set)))
}

/// Returns the scope that is due for `index`, which has `set` and follows `base`.
fn choose_scope(
    builder: &CandidateBuilder,
    base: &IndexVersion,
    index: &LoadedIndex,
    set: &ValidationSet,
) -> CheckScope {
    let SearchSettings { effort, boost } = get_settings(base);
    let is_raised = effort > DEFAULT_EFFORT || boost.max_extra_effort > 0;
    let growth =
        index.live_row_count as f64 / base.head.index.map_or(0, |index| index.calibrated_row_count) as f64;
    let has_changed = set.changed_row_count * ROWS_PER_CHANGED_ROW >= index.live_row_count;
    if (builder.may_lower_effort && is_raised && has_changed)
        || !(1.0 / CALIBRATION_FACTOR..CALIBRATION_FACTOR).contains(&growth)
    {
        CheckScope::Calibration
    } else if has_changed || (index.has_partitioned_layout() && !base.index.has_partitioned_layout()) {
        CheckScope::AllClasses
    } else {
        CheckScope::Rows
    }
}

/// Without `has_all_runs`, it lowers no setting, and leaves the rest of the check to a validation job.
async fn check_recall(
    builder: &CandidateBuilder,
    base: &IndexVersion,
    index: &Arc<LoadedIndex>,
    set: &mut ValidationSet,
    kind: EditKind,
    has_all_runs: bool,
) -> Result<CheckOutcome> {
    let CandidateBuilder { validator, artifacts, config, search_limits, .. } = builder;
    let due_scope = choose_scope(builder, base, index, set);
    // Concurrent trials find the same scope due. An import changes too much to leave it to another one.
    let guard =
        (due_scope > CheckScope::Rows).then(|| search_limits.extended_check.try_lock().ok()).flatten();
    let is_extended = has_all_runs && (guard.is_some() || matches!(kind, EditKind::Import { .. }));
    let scope = if is_extended { due_scope } else { CheckScope::Rows };
    let searcher = CandidateSearcher::new(validator, search_limits, artifacts, index, base, set);
    let check = RecallCheck {
        searcher: &searcher,
        queries: &set.queries,
        row_count: index.live_row_count,
        deadline: matches!(kind, EditKind::Flush { .. }).then(|| Instant::now() + config.flush_check_timeout),
    };
    let report = check.choose_settings(get_settings(base), scope).await?;
    set.merge_searched_lists(searcher.into_searched_lists());
    let is_partial = report.scope < due_scope || !has_all_runs;
    validator.environment.count_event_if(is_partial, "partial recall check");
    if report.alarm.is_some() {
        tracing::error!(namespace = %artifacts.namespace, ?report, "the recall check raised an alarm");
        metrics::counter!("pagevec_recall_alarms_total").increment(1);
    }
    Ok(CheckOutcome {
        row_count: index.live_row_count,
        is_partial,
        changed_row_count: if report.scope > CheckScope::Rows { set.changed_row_count } else { 0 },
        partial_check_count: set.partial_check_count,
        report,
    })
}

impl CheckOutcome {
    async fn store_set(
        &self,
        builder: &CandidateBuilder,
        mut set: ValidationSet,
        needs_check: bool,
    ) -> Result<(ArtifactId, ValidationSet)> {
        set.changed_row_count = set.changed_row_count.saturating_sub(self.changed_row_count);
        set.partial_check_count = set.partial_check_count.saturating_sub(self.partial_check_count)
            + u32::from(self.is_partial || needs_check);
        let set_id = builder.ids.allocate_id();
        builder.artifacts.put_sealed(set_id, 0, &set).await?;
        Ok((set_id, set))
    }

    fn create_candidate(
        &self,
        builder: &CandidateBuilder,
        base: &IndexVersion,
        resolved: ResolvedEdit<'_>,
        index: Arc<LoadedIndex>,
        (set_id, set): (ArtifactId, ValidationSet),
    ) -> CandidateIndex {
        let (ResolvedEdit { kind, edit, deleted_rows, patches, refused_imports, .. }, head, report) =
            (resolved, &base.head, &self.report);
        let (kind, flushed_version, import_id) = match kind {
            EditKind::Flush { flushed_version } => (PublicationKind::Flush, flushed_version, None),
            EditKind::Compaction => (PublicationKind::Compaction, 0, None),
            EditKind::Placement => (PublicationKind::Placement, 0, None),
            EditKind::Validation => (PublicationKind::Validation, 0, None),
            EditKind::Import { import_id } => (PublicationKind::Import, 0, Some(import_id)),
        };
        let (SearchSettings { effort, boost }, row_count) = (report.settings, index.live_row_count);
        let pointer = IndexPointer {
            manifest_id: index.manifest_id.expect("the manifest of a candidate index is stored"),
            validation_set_id: set_id,
            effort,
            max_extra_effort: boost.max_extra_effort,
            alignment_threshold: boost.alignment_threshold,
            calibrated_row_count: match report.scope {
                CheckScope::Calibration => self.row_count,
                _ => head.index.map_or(0, |index| index.calibrated_row_count),
            },
            placement: Some(summarize_placement(&index)),
        };
        // Only a measurement of the derived classes ends their alarm.
        let lasting_alarm = (head.publications.back().and_then(|publication| publication.alarm))
            .filter(|&alarm| alarm != RecallAlarm::NearExhaustiveEffort && report.scope == CheckScope::Rows);
        let publication = Publication {
            version: 0,
            time_ms: 0,
            kind,
            recall: report.recall.map(|recall| recall as f32),
            probe_count: report.query_count as u32,
            effort,
            run_count: index.tops.len() as u32,
            row_count,
            mean_query_recall: report.mean_query_recall.map(|recall| recall as f32),
            perturbed_query_recall: report.perturbed_query_recall.map(|recall| recall as f32),
            exclusion_query_recall: report.exclusion_query_recall.map(|recall| recall as f32),
            partition_query_recall: report.partition_query_recall.map(|recall| recall as f32),
            max_extra_effort: boost.max_extra_effort,
            alarm: lasting_alarm.or(report.alarm),
        };
        let added_row_count = if let EditInput::NewRows(row_count) = edit.input { row_count } else { 0 };
        let mut flushed_entries = head.log.iter().filter(|entry| entry.version <= flushed_version);
        let written_row_count =
            added_row_count.max(flushed_entries.clone().map(|entry| u64::from(entry.row_count)).sum());
        let change = IndexChange {
            job_id: builder.term_id,
            base_manifest_id: base.index.manifest_id,
            base_version: head.version,
            first_added_run_index: index.tops.len() - edit.added_runs.len(),
            index: pointer,
            flushed_version,
            import_id,
            refused_imports,
            discards_rows: row_count < base.index.live_row_count + written_row_count
                || flushed_entries.any(|entry| entry.patch_bytes > 0),
            adds_overlays: !edit.overlays.is_empty(),
            publication,
        };
        CandidateIndex { change, index, validation_set: set.into(), deleted_rows, patches }
    }
}
