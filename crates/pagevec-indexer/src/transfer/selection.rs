//! Parts of an export with only some rows and attributes, or only those that may differ from a snapshot.
//!
//! Each request names its selection, so the job stores none. See `journal/changes-between-versions.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_catalog::Pin;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    Filter, ID_FIELD, PartId, RowBatch, RowDigest, RowMatcher, Schema, VECTOR_FIELD, VersionSide,
};
use pagevec_serving::state::find_snapshot;
use pagevec_serving::{
    Artifacts, LoadedVersion, MemoryClass, MemoryReservation, Namespace, compile_patterns,
};
use pagevec_storage::Priority;

use super::export_service::{Export, ExportDescription, ExportService};
use super::selection_plan::{PartList, Planner};

/// The patterns of a plan reserve at most this fraction of the pool, which must also hold its version and its parts.
const PATTERN_MEMORY_DIVISOR: usize = 4;

/// What to export of a version.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowSelection {
    /// Applies to both versions, with the schema of the exported one.
    pub filter: Option<Filter>,
    /// May contain `vector`, which only the digests omit.
    pub excluded_attributes: BTreeSet<String>,
    /// With it, the parts of both versions omit the rows that both store in one place with the same patches.
    pub base: Option<BaseSnapshot>,
}

/// The snapshot that an export is compared with.
#[derive(Clone, Debug, PartialEq)]
pub struct BaseSnapshot {
    pub name: String,
    /// If set, a request fails unless the snapshot has this version.
    pub version: Option<u64>,
}

/// The parts of a [`RowSelection`].
#[derive(Clone, Debug)]
pub struct SelectionDescription {
    /// Its schema lacks the excluded attributes.
    pub target: ExportDescription,
    pub base: Option<BaseDescription>,
}

/// The parts of a [`BaseSnapshot`].
#[derive(Clone, Copy, Debug)]
pub struct BaseDescription {
    pub version: u64,
    pub part_count: u32,
}

/// The parts of one version for one selection.
pub(super) struct SelectionPlan {
    /// Without its base, which `versions` identifies.
    selection: RowSelection,
    /// The versions that are compared, the exported one first.
    versions: Vec<u64>,
    schema: Schema,
    matcher: Option<RowMatcher>,
    parts: PartList,
    _memory: MemoryReservation,
    _pattern_memory: MemoryReservation,
}

/// The last plan of a loaded version. Planning holds the lock.
pub(super) type CachedPlan = tokio::sync::Mutex<Option<Arc<SelectionPlan>>>;

/// The jobs that keep the versions of a selection readable, each with its id.
struct SelectionPins {
    target: (u64, Pin),
    base: Option<(u64, Pin)>,
}

fn create_input_error(message: String) -> Error {
    Error::new(ErrorCode::InvalidInput, message)
}

impl RowSelection {
    /// Returns the digest of each of `rows`, which are a part of this selection.
    pub fn compute_digests(&self, rows: &RowBatch) -> Vec<RowDigest> {
        let has_vector = !self.excluded_attributes.contains(VECTOR_FIELD);
        let compute_digest = |index| {
            let vector = if has_vector { rows.get_vector(index) } else { &[] };
            RowDigest::new(&rows.ids[index], vector, &rows.attributes[index])
        };
        (0..rows.len()).map(compute_digest).collect()
    }

    /// Checks the selection against the schemas of its versions, and returns the conformed filter.
    fn conform_to_schemas(&self, target: &Schema, base: Option<&Schema>) -> Result<Option<Filter>> {
        let is_declared =
            |name: &str| [target].into_iter().chain(base).any(|schema| schema.attributes.contains_key(name));
        for name in &self.excluded_attributes {
            if name == ID_FIELD {
                return Err(create_input_error(format!("exclude_attributes must not contain {ID_FIELD:?}")));
            }
            // With a misspelled name, the export would have the attribute.
            if name != VECTOR_FIELD && !is_declared(name) {
                let message = format!("exclude_attributes: attribute {name:?} not found in the schema");
                return Err(create_input_error(message));
            }
        }
        let mut filter = self.filter.clone();
        if let Some(filter) = &mut filter {
            target.conform_filter(filter)?;
        }
        let Some(base) = base else { return Ok(filter) };
        let has_other_type = |name: &&str| {
            let types = [target, base].map(|schema| Some(schema.attributes.get(*name)?.attribute_type));
            matches!(types, [Some(target_type), Some(base_type)] if target_type != base_type)
        };
        let conflicting_name = (filter.iter().flat_map(Filter::list_attribute_names).find(has_other_type))
            .or((target.id_type != base.id_type).then_some(ID_FIELD));
        if let Some(name) = conflicting_name {
            let message =
                format!("since: {name:?} has another type in the snapshot than in the exported version");
            return Err(create_input_error(message));
        }
        Ok(filter)
    }
}

/// Returns the `filter` of `target` with the analyzers of `base`, if any of them differs. An export of `base` has the
/// rows that those match.
fn conform_to_base_analyzers(
    filter: &Filter,
    target: &LoadedVersion,
    base: &LoadedVersion,
) -> Result<Option<Filter>> {
    let has_other_analyzer = filter.list_text_indexes().iter().any(|(name, index)| {
        let base_analyzer =
            base.get_schema().attributes.get(name).and_then(|attribute| attribute.text.full_text_search);
        index.tokens.zip(base_analyzer).is_some_and(|(analyzer, base_analyzer)| analyzer != base_analyzer)
    });
    if !has_other_analyzer {
        return Ok(None);
    }
    let mut base_filter = filter.clone();
    base.get_schema().conform_filter(&mut base_filter).map_err(|error| error.with_context("since"))?;
    // The parts omit the rows of shared runs. With complete indexes, no run that has the attribute is shared.
    target.check_filter_indexes(Some(filter))?;
    base.check_filter_indexes(Some(&base_filter))?;
    Ok(Some(base_filter))
}

impl ExportService {
    /// Describes `selection` of the live export `job_id`.
    pub async fn describe_selection(
        &self,
        name: &str,
        job_id: u64,
        selection: &RowSelection,
    ) -> Result<SelectionDescription> {
        let namespace = self.namespaces.open(name)?;
        let pins = self.find_selection_pins(&namespace, job_id, selection).await?;
        let (_, plan) = self.load_plan(&namespace, &pins, selection, VersionSide::Target).await?;
        let mut description = SelectionDescription {
            target: ExportDescription {
                job_id,
                version: plan.versions[0],
                part_count: plan.parts.count_parts(),
                schema: plan.schema.clone(),
            },
            base: None,
        };
        drop(plan);
        if let Some((_, pin)) = &pins.base {
            let (_, plan) = self.load_plan(&namespace, &pins, selection, VersionSide::Base).await?;
            description.base =
                Some(BaseDescription { version: pin.version, part_count: plan.parts.count_parts() });
        }
        Ok(description)
    }

    /// Returns one part of `selection`. Every node returns the same rows in the same order. The reservation also covers
    /// an encoded copy of them.
    pub async fn get_selection_part(
        &self,
        name: &str,
        job_id: u64,
        selection: &RowSelection,
        part: PartId,
    ) -> Result<(RowBatch, MemoryReservation)> {
        let namespace = self.namespaces.open(name)?;
        let pins = self.find_selection_pins(&namespace, job_id, selection).await?;
        let (export, plan) = self.load_plan(&namespace, &pins, selection, part.side).await?;
        let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
        let (mut rows, memory) =
            plan.parts.read_part(self, &namespace, &artifacts, &export.snapshot, part.index).await?;
        let select_rows = move || {
            if let Some(matcher) = &plan.matcher {
                let rows_with_attributes = rows.ids.iter().zip(&rows.attributes);
                let is_match = Vec::from_iter(rows_with_attributes.map(|(id, row)| matcher.matches(id, row)));
                rows.retain_rows(|index| is_match[index]);
            }
            for attributes in &mut rows.attributes {
                attributes.retain(|name| !plan.selection.excluded_attributes.contains(name));
            }
            (rows, memory)
        };
        Ok(self.reader.environment.compute(select_rows).await)
    }

    async fn find_selection_pins(
        &self,
        namespace: &Arc<Namespace>,
        job_id: u64,
        selection: &RowSelection,
    ) -> Result<SelectionPins> {
        let target = (job_id, self.find_pin(namespace, job_id).await?);
        let Some(BaseSnapshot { name, version }) = &selection.base else {
            return Ok(SelectionPins { target, base: None });
        };
        // This head is at least as new as the one that `find_pin` has confirmed.
        let head = namespace.get_newest_head();
        let (base_job_id, pin) = find_snapshot(&namespace.name, &head, name)?;
        if let Some(version) = version.filter(|&version| version != pin.version) {
            let message = format!(
                "snapshot {name:?} has version {}, not {version}: it was released and created again",
                pin.version
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(SelectionPins { target, base: Some((base_job_id, pin.clone())) })
    }

    /// Returns the version of `side` and its plan. The other version is loaded only to make that plan.
    async fn load_plan(
        &self,
        namespace: &Arc<Namespace>,
        pins: &SelectionPins,
        selection: &RowSelection,
        side: VersionSide,
    ) -> Result<(Arc<Export>, Arc<SelectionPlan>)> {
        let ((job_id, pin), other_pin) = match (side, &pins.base) {
            (VersionSide::Target, base) => (&pins.target, base.as_ref()),
            (VersionSide::Base, Some(base)) => (base, Some(&pins.target)),
            (VersionSide::Base, None) => {
                return Err(create_input_error("the side \"base\" needs since".into()));
            }
        };
        let versions =
            Vec::from_iter([&pins.target].into_iter().chain(&pins.base).map(|(_, pin)| pin.version));
        let export = self.load_pin(namespace, *job_id, pin).await?;
        let mut cached_plan = export.selection_plan.lock().await;
        if let Some(plan) = cached_plan.take().filter(|plan| plan.is_plan_of(selection, &versions)) {
            return Ok((export.clone(), cached_plan.insert(plan).clone()));
        }
        let other = match other_pin {
            Some((job_id, pin)) => Some(self.load_pin(namespace, *job_id, pin).await?),
            None => None,
        };
        let version = &export.snapshot;
        let other_version = other.as_ref().map(|other| &other.snapshot);
        let (target, base) = match (side, other_version) {
            (VersionSide::Base, Some(target)) => (target, Some(version)),
            _ => (version, other_version),
        };
        let mut compiled = selection.clone();
        let _pattern_memory = compile_patterns(
            &self.reader.environment,
            compiled.filter.iter_mut().flat_map(Filter::detach_patterns).collect(),
            self.memory_pool.create_reservation(MemoryClass::Body),
            self.memory_pool.get_max_reservation_bytes() / PATTERN_MEMORY_DIVISOR,
        )
        .await?;
        let mut filter =
            compiled.conform_to_schemas(target.get_schema(), base.map(|base| base.get_schema()))?;
        if let Some((filter, base)) = filter.as_mut().zip(base)
            && let Some(base_filter) = conform_to_base_analyzers(filter, target, base)?
            && side == VersionSide::Base
        {
            *filter = base_filter;
        }
        let mut schema = target.get_schema().clone();
        schema.attributes.retain(|name, _| !selection.excluded_attributes.contains(name));
        let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
        let planner = Planner { service: self, namespace, artifacts, version, filter: filter.as_ref() };
        let parts = planner.plan_parts(other_version).await?;
        drop(other);
        let plan = SelectionPlan {
            selection: RowSelection { base: None, ..selection.clone() },
            versions,
            schema,
            matcher: filter.map(RowMatcher::new),
            _memory: self.memory_pool.reserve_bytes(MemoryClass::Body, parts.get_memory_bytes()).await?,
            _pattern_memory,
            parts,
        };
        Ok((export.clone(), cached_plan.insert(plan.into()).clone()))
    }
}

impl SelectionPlan {
    fn is_plan_of(&self, selection: &RowSelection, versions: &[u64]) -> bool {
        self.versions == versions
            && self.selection.filter == selection.filter
            && self.selection.excluded_attributes == selection.excluded_attributes
    }
}
