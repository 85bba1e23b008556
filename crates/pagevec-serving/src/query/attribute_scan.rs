//! Orders rows by attributes, and counts them by group, from the columns that the segments' owners hold.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{
    AttributeOutput, AttributeReply, AttributeSelect, Filter, Operator, SelectMode, SelectQuery,
};

use super::backend::ReadSet;
use super::service::QueryService;
use crate::namespace::Namespace;
use crate::versions::LoadedVersion;

/// The replies of one stage take at most this fraction of the largest reservation, unless they are from one run.
const STAGE_MEMORY_DIVISOR: usize = 8;
/// The size of a row or a group in a reply, until replies have shown a larger one.
const INITIAL_ENTRY_BYTES: usize = 256;
/// An entry exists on its owner or in a message, and decoded.
const ENTRY_COPY_COUNT: usize = 2;

/// The live rows of a version that match a filter.
pub(super) struct AttributeScan<'a> {
    service: &'a QueryService,
    namespace: &'a Namespace,
    version: &'a LoadedVersion,
    reads: &'a ReadSet,
    charged_bytes: usize,
    filter: Option<Filter>,
    /// A condition that all of the first rows are known to satisfy.
    bound: Option<Filter>,
}

impl<'a> AttributeScan<'a> {
    pub fn new(
        service: &'a QueryService,
        namespace: &'a Namespace,
        version: &'a LoadedVersion,
        mut filter: Option<Filter>,
        reads: &'a ReadSet,
    ) -> Result<Self> {
        if let Some(filter) = &mut filter {
            version.get_schema().conform_filter(filter)?;
        }
        Ok(Self { service, namespace, version, reads, charged_bytes: 0, filter, bound: None })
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
            self.charge_peak(stored.get_memory_bytes())?;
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
        // Every segment can return a full reply, so many runs take several stages.
        let (mut run_indexes, mut entry_bytes) = (0..0, INITIAL_ENTRY_BYTES);
        // The stages of all queries of a request leave at least half of the reservation for the results.
        let divisor = STAGE_MEMORY_DIVISOR.max(2 * self.reads.query_count);
        let max_stage_bytes = service.memory_pool.get_max_reservation_bytes() / divisor;
        loop {
            let mut stage_bytes = 0;
            for run in runs.list_runs().skip(run_indexes.end) {
                let counts =
                    run.top.get_segments().iter().map(|info| select.get_limit().min(info.row_count as usize));
                let run_bytes = ENTRY_COPY_COUNT * entry_bytes * counts.sum::<usize>();
                if stage_bytes > 0 && stage_bytes + run_bytes > max_stage_bytes {
                    break;
                }
                stage_bytes += run_bytes;
                run_indexes.end += 1;
            }
            self.charge_peak(stage_bytes.min(max_stage_bytes))?;
            let query = self.create_query(select.clone(), is_patched.clone().map(|filter| !filter));
            reply.append(
                service
                    .select_in_log_and_runs(
                        namespace,
                        version,
                        runs.slice_runs(run_indexes.clone()),
                        run_indexes.start == 0,
                        query,
                    )
                    .await?
                    .attributes,
            );
            let reply_bytes = reply.get_memory_bytes();
            self.charge_peak(ENTRY_COPY_COUNT * reply_bytes)?;
            entry_bytes = entry_bytes.max(reply_bytes / reply.count_entries().max(1));
            let reducer = select.clone();
            let reduce_reply = move || {
                reducer.reduce_reply(&mut reply);
                reply
            };
            reply = service.environment.compute(reduce_reply).await;
            self.bound = self.find_bound(&select, &reply).or(self.bound.take());
            if run_indexes.end == runs.count_runs() {
                return Ok(reply);
            }
            run_indexes.start = run_indexes.end;
        }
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

    /// Raises the charge for this scan to `byte_count`. Later stages reuse the memory of earlier ones.
    fn charge_peak(&mut self, byte_count: usize) -> Result<()> {
        let added_bytes = byte_count.saturating_sub(self.charged_bytes);
        self.charged_bytes += added_bytes;
        self.reads.quota.charge_bytes(added_bytes)
    }
}
