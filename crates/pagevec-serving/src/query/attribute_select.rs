//! Orders rows by attributes, and counts them by group, from the columns that the segments' owners hold.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{
    AttributeOutput, AttributeReply, AttributeSelect, Filter, ID_FIELD, InvalidInput, KeyedRow, Operator,
    RowOrder, ScalarType, Schema, SelectMatch, SelectMode, SelectQuery,
};

use super::backend::ReadSet;
use super::service::QueryService;
use crate::namespace::Namespace;
use crate::request::{GroupCount, GroupCountRequest, GroupLimit, LookupRequest};
use crate::versions::LoadedVersion;

/// The replies of one stage take at most this fraction of the largest reservation, unless they are from one run.
const STAGE_MEMORY_DIVISOR: usize = 8;
/// The size of a row or a group in a reply, until replies have shown a larger one.
const INITIAL_ENTRY_BYTES: usize = 256;
/// An entry exists on its owner or in a message, and decoded.
const ENTRY_COPY_COUNT: usize = 2;

/// Returns the type of each attribute of `limit`.
pub(super) fn get_group_types(schema: &Schema, limit: &GroupLimit) -> Result<Vec<ScalarType>, InvalidInput> {
    limit.attributes.iter().map(|name| schema.get_column_type("limit.per", name, false)).collect()
}

impl QueryService {
    /// Returns the rows of a `request` that has sort keys or a group limit.
    pub(super) async fn select_ordered_rows(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        request: &LookupRequest,
        reads: &ReadSet,
    ) -> Result<Vec<SelectMatch>> {
        let (schema, mut attributes) = (snapshot.get_schema(), Vec::new());
        for key in &request.sort_keys {
            schema.get_column_type("rank_by", &key.attribute, false)?;
            attributes.push(key.attribute.clone());
        }
        if let Some(group_limit) = &request.group_limit {
            get_group_types(schema, group_limit)?;
            attributes.extend_from_slice(&group_limit.attributes);
        }
        let create_select = |is_id_descending| AttributeSelect {
            attributes: attributes.clone(),
            output: AttributeOutput::FirstRows(RowOrder {
                is_descending: request.sort_keys.iter().map(|key| key.is_descending).collect(),
                is_id_descending,
                limit: request.limit,
                max_group_row_count: request.group_limit.as_ref().map(|limit| limit.max_row_count),
            }),
        };
        let mut scan = AttributeScan::new(self, namespace, snapshot, request.filter.clone(), reads)?;
        if schema.id_type == pagevec_index::IdType::Text && !request.sort_keys.is_empty() {
            // This narrows the filter. Otherwise every segment would load the pages of its own first ids.
            scan.select_entries(create_select(None)).await?;
        }
        let create_match = |KeyedRow { id, position, record, .. }| SelectMatch {
            id: id.unwrap_or_else(|| panic!("an order that includes {ID_FIELD} returns it")),
            run_id: record.artifact_id,
            position,
            record,
        };
        let reply = scan.select_entries(create_select(Some(request.descending))).await?;
        Ok(reply.rows.into_iter().map(create_match).collect())
    }

    pub(super) async fn count_groups(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        GroupCountRequest { filter, keys, limit }: &GroupCountRequest,
        reads: &ReadSet,
    ) -> Result<Vec<GroupCount>> {
        if keys.is_empty() || keys.iter().filter(|key| key.is_per_element).count() > 1 {
            return Err(InvalidInput::new(
                "group_by needs at least one attribute, and at most one ForEachUnique",
            )
            .into());
        }
        let schema = snapshot.get_schema();
        let types =
            keys.iter().map(|key| schema.get_column_type("group_by", &key.attribute, key.is_per_element));
        let types = types.collect::<Result<Vec<_>, _>>()?;
        let select = AttributeSelect {
            attributes: keys.iter().map(|key| key.attribute.clone()).collect(),
            output: AttributeOutput::GroupCounts { limit: *limit },
        };
        let reply = AttributeScan::new(self, namespace, snapshot, filter.clone(), reads)?
            .select_entries(select)
            .await?;
        let groups = reply.groups.into_iter().map(|(keys, row_count)| GroupCount {
            values: keys.iter().zip(&types).map(|(key, &scalar_type)| key.to_scalar(scalar_type)).collect(),
            row_count,
        });
        Ok(groups.collect())
    }
}

/// The live rows of a version that match a filter.
struct AttributeScan<'a> {
    service: &'a QueryService,
    namespace: &'a Namespace,
    snapshot: &'a LoadedVersion,
    reads: &'a ReadSet,
    charged_bytes: usize,
    filter: Option<Filter>,
    /// A condition that all of the first rows are known to satisfy.
    bound: Option<Filter>,
}

impl<'a> AttributeScan<'a> {
    fn new(
        service: &'a QueryService,
        namespace: &'a Namespace,
        snapshot: &'a LoadedVersion,
        mut filter: Option<Filter>,
        reads: &'a ReadSet,
    ) -> Result<Self> {
        if let Some(filter) = &mut filter {
            snapshot.get_schema().conform_filter(filter)?;
        }
        Ok(Self { service, namespace, snapshot, reads, charged_bytes: 0, filter, bound: None })
    }

    /// Executes `select` on the current attributes. The columns lack the log's patches, so the patched rows are fetched
    /// whole, and the owners evaluate the others.
    async fn select_entries(&mut self, select: AttributeSelect) -> Result<AttributeReply> {
        let Self { service, namespace, snapshot, .. } = *self;
        let select = Arc::new(select);
        let (patches, runs) = (snapshot.log.get_patches(), snapshot.index.run_set.get_runs());
        let is_patched = patches.select_patched_rows(&select.attributes);
        let mut reply = AttributeReply::default();
        if is_patched.is_some() {
            let all_rows =
                AttributeSelect { attributes: select.attributes.clone(), output: AttributeOutput::AllRows };
            let SelectQuery { filter, mode } = self.create_query(all_rows.into(), is_patched.clone());
            let stored = service.select_conformed_rows(namespace, snapshot, filter, mode).await?.attributes;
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
            for run in &runs[run_indexes.end..] {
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
                    .select_in_log_and_runs(namespace, snapshot, run_indexes.clone(), query)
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
            if run_indexes.end == runs.len() {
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
        let scalar_type = self.snapshot.get_schema().attributes[name].attribute_type.scalar;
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
