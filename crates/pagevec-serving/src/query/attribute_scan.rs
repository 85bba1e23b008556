//! Orders rows by attributes, and counts them by group, from the columns that the segments' owners hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{
    AttributeOutput, AttributeReply, AttributeSelect, Filter, LogPatches, Operator, Patch, SelectMatch,
    SelectMode, SelectQuery, ValueKey,
};

use super::backend::ReadSet;
use super::scan_stages::{ScanStage, ScanStages};
use super::service::QueryService;
use super::stored_keys::pack_key_batches;
use crate::namespace::Namespace;
use crate::versions::LoadedVersion;

/// The live rows of a version that match a filter.
pub(super) struct AttributeScan<'a> {
    service: &'a QueryService,
    namespace: &'a Namespace,
    version: &'a LoadedVersion,
    stages: ScanStages<'a>,
    filter: Option<Filter>,
    /// A condition that all of the first rows are known to satisfy.
    bound: Option<Filter>,
}

fn get_patch<'a>(patches: &'a LogPatches, row: &SelectMatch) -> &'a Patch {
    patches.find_patch(&row.id).expect("the filter matches only patched rows")
}

impl<'a> AttributeScan<'a> {
    /// `filter` must be derived from a conformed one.
    pub fn new(
        service: &'a QueryService,
        namespace: &'a Namespace,
        version: &'a LoadedVersion,
        filter: Option<Filter>,
        reads: &'a ReadSet,
    ) -> Self {
        Self { service, namespace, version, stages: ScanStages::new(service, reads), filter, bound: None }
    }

    /// Starts again with another `filter`, and reuses the charged memory.
    pub fn replace_filter(&mut self, filter: Filter) {
        (self.filter, self.bound) = (Some(filter), None);
    }

    /// Executes `select` on the current attributes. If its keys are long, it is repeated with more memory.
    pub async fn select_entries(&mut self, select: AttributeSelect) -> Result<AttributeReply> {
        let mut charge = self.stages.create_reply_charge();
        loop {
            let max_reply_bytes = Some(self.stages.get_reply_limit_bytes());
            let reply = self.scan_entries(AttributeSelect { max_reply_bytes, ..select.clone() }).await?;
            let Some(size) = reply.excess else { return Ok(reply) };
            self.stages.raise_reply_limit(size, &mut charge).await?;
        }
    }

    /// The columns lack the log's patches, so the patched rows are evaluated here, and the others on the owners. It ends
    /// with the first reply that has an excess.
    async fn scan_entries(&mut self, select: AttributeSelect) -> Result<AttributeReply> {
        let Self { service, namespace, version, .. } = *self;
        let select = Arc::new(select);
        let runs = version.select_runs(self.filter.as_ref());
        let is_patched = version.log.get_patches().select_patched_rows(&select.attributes);
        let mut reply = match &is_patched {
            Some(is_patched) => self.select_patched_entries(&select, is_patched.clone()).await?,
            None => AttributeReply::default(),
        };
        self.stages.begin_scan();
        while reply.excess.is_none()
            && let Some(ScanStage { runs, includes_log }) =
                self.stages.plan_stage(&runs, select.get_limit())?
        {
            let query = self.create_query(select.clone(), is_patched.clone().map(|filter| !filter));
            reply.append(
                service
                    .select_in_log_and_runs(namespace, version, runs, includes_log, query)
                    .await?
                    .attributes,
            );
            self.stages.record_reply(reply.get_memory_bytes(), reply.count_entries())?;
            let reducer = select.clone();
            let reduce_reply = move || {
                reducer.reduce_reply(&mut reply);
                reply
            };
            reply = service.environment.compute(reduce_reply).await;
            self.bound = self.find_bound(&select, &reply).or(self.bound.take());
        }
        Ok(reply)
    }

    /// Executes `select` on the rows that match `is_patched`. It fetches only the values that their patches keep.
    async fn select_patched_entries(
        &mut self,
        select: &Arc<AttributeSelect>,
        is_patched: Filter,
    ) -> Result<AttributeReply> {
        let Self { service, namespace, version, .. } = *self;
        let patches = version.log.get_patches();
        let filter = self.create_query(select.clone(), Some(is_patched)).filter;
        let rows =
            service.select_conformed_rows(namespace, version, filter, SelectMode::Positions).await?.matches;
        let row_bytes: usize = rows.iter().map(|row| size_of_val(row) + row.id.get_memory_bytes()).sum();
        self.stages.charge_peak(row_bytes)?;
        service.environment.count_event_if(!rows.is_empty(), "patched sort or group key");
        let mut rows_by_names = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            rows_by_names.entry(select.list_unpatched_names(get_patch(patches, &row))).or_default().push(row);
        }
        let mut reply = AttributeReply::default();
        for (names, rows) in rows_by_names {
            let names = Vec::from_iter(names.into_iter().cloned());
            for batch in pack_key_batches(version, &names, rows, self.stages.get_max_reply_bytes()) {
                let keys = service.fetch_stored_keys(namespace, version, &names, &batch).await?;
                let key_bytes: usize = keys.iter().flatten().map(ValueKey::get_memory_bytes).sum();
                let (select, patches) = (select.clone(), patches.clone());
                let add_rows = move || {
                    let rows = batch.into_iter().zip(keys).map(|(row, keys)| {
                        let patch = get_patch(&patches, &row);
                        (row, patch, keys)
                    });
                    select.add_patched_rows(&mut reply, rows);
                    reply
                };
                reply = service.environment.compute(add_rows).await;
                if reply.excess.is_some() {
                    return Ok(reply);
                }
                self.stages.charge_peak(row_bytes + key_bytes + reply.get_memory_bytes())?;
            }
        }
        Ok(reply)
    }

    fn create_query(&self, select: Arc<AttributeSelect>, condition: Option<Filter>) -> SelectQuery {
        let conditions =
            Vec::from_iter([self.filter.clone(), self.bound.clone(), condition].into_iter().flatten());
        SelectQuery { filter: Some(Filter::And(conditions)), mode: SelectMode::Attributes(select) }
    }

    /// Returns the condition that a row does not follow a full `reply` in its leading attribute.
    fn find_bound(&self, select: &AttributeSelect, reply: &AttributeReply) -> Option<Filter> {
        let AttributeOutput::FirstRows(order) = &select.output else { return None };
        let (is_descending, name) = (*order.is_descending.first()?, &select.attributes[0]);
        let scalar_type = self.version.get_schema().attributes[name].attribute_type.scalar;
        let value = reply.rows.get(order.limit.checked_sub(1)?)?.keys[0].to_scalar(scalar_type);
        let operator = match (is_descending, &value) {
            (true, Some(_)) => Operator::Gte,
            (true, None) => return None,
            (false, Some(_)) => Operator::Lte,
            (false, None) => Operator::Eq,
        };
        Some(Filter::Compare { attribute: name.clone(), operator, value })
    }
}
