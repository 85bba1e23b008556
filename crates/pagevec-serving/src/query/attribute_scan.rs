//! Orders rows by attributes, and counts them by group, from the columns that the segments' owners hold.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{
    AttributeOutput, AttributeReply, AttributeSelect, Filter, Operator, SelectMode, SelectQuery,
};

use super::backend::ReadSet;
use super::scan_stages::{ScanStage, ScanStages};
use super::service::QueryService;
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

    /// Executes `select` on the current attributes. The columns lack the log's patches, so the patched rows are fetched
    /// whole, and the owners evaluate the others.
    pub async fn select_entries(&mut self, select: AttributeSelect) -> Result<AttributeReply> {
        let Self { service, namespace, version, .. } = *self;
        let select = Arc::new(select);
        let patches = version.log.get_patches();
        let runs = version.select_runs(self.filter.as_ref());
        let is_patched = patches.select_patched_rows(&select.attributes);
        let mut reply = AttributeReply::default();
        if is_patched.is_some() {
            let all_rows =
                AttributeSelect { attributes: select.attributes.clone(), output: AttributeOutput::AllRows };
            let SelectQuery { filter, mode } = self.create_query(all_rows.into(), is_patched.clone());
            let stored = service.select_conformed_rows(namespace, version, filter, mode).await?.attributes;
            self.stages.charge_peak(stored.get_memory_bytes())?;
            service.environment.count_event_if(!stored.rows.is_empty(), "patched sort or group key");
            let (select, patches) = (select.clone(), patches.clone());
            let apply_patches = move || {
                for row in stored.rows {
                    let patch = row.id.as_ref().and_then(|id| patches.find_patch(id));
                    select.add_patched_row(
                        &mut reply,
                        row,
                        patch.expect("the filter matches only patched rows"),
                    );
                }
                reply
            };
            reply = service.environment.compute(apply_patches).await;
        }
        self.stages.begin_scan();
        while let Some(ScanStage { runs, includes_log }) =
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
