//! The first matching rows in the order of attributes and of the id.

use pagevec_error::Result;
use pagevec_index::{
    AttributeOutput, AttributeSelect, ID_FIELD, KeyedRow, RowOrder, SelectMatch, SelectMode,
};

use super::ReadOutput;
use crate::namespace::Namespace;
use crate::query::attribute_scan::AttributeScan;
use crate::query::service::collect_statistics;
use crate::query::version_reader::VersionReader;
use crate::query::{QueryService, ReadSet, read_current_rows};
use crate::request::{FoundRow, LookupOutcome, LookupRequest, ReadResult};
use crate::versions::LoadedVersion;

impl VersionReader<'_> {
    pub(super) async fn execute_lookup(self, request: &LookupRequest) -> Result<ReadOutput> {
        let Self { service, namespace, version, state } = self;
        let _guard = state.lookups.lock_stage().await;
        let outcome = service.lookup_rows(namespace, version, request, &state.lookups).await?;
        Ok(ReadOutput {
            read_rounds: outcome.statistics.read_rounds,
            ..ReadResult::Rows(outcome.rows).into()
        })
    }
}

impl QueryService {
    /// Returns the first matching rows of exactly `version`.
    pub async fn lookup_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        request: &LookupRequest,
        reads: &ReadSet,
    ) -> Result<LookupOutcome> {
        let mut matches = if request.sort_keys.is_empty() && request.group_limit.is_none() {
            let mode = SelectMode::FirstById { limit: request.limit, descending: request.descending };
            self.select_rows(namespace, version, request.filter.clone(), mode).await?.matches
        } else {
            self.select_ordered_rows(namespace, version, request, reads).await?
        };
        matches.drain(..request.offset.min(matches.len()));
        let needs_records = (request.include_vector || request.include_attributes) && !matches.is_empty();
        let rows = if needs_records {
            let mut batch = read_current_rows(&self.segment_client, version, reads, &matches).await?;
            let attributes = std::mem::take(&mut batch.attributes);
            let rows = matches.into_iter().zip(attributes).enumerate().map(|(index, (found, attributes))| {
                FoundRow {
                    id: found.id,
                    vector: request.include_vector.then(|| batch.get_vector(index).to_vec()),
                    attributes: request.include_attributes.then_some(attributes),
                }
            });
            rows.collect()
        } else {
            matches
                .into_iter()
                .map(|found| FoundRow { id: found.id, vector: None, attributes: None })
                .collect()
        };
        let statistics = collect_statistics(version, reads, needs_records.into(), 0);
        Ok(LookupOutcome { version: version.head.version, rows, statistics })
    }

    /// Returns the rows of a `request` that has sort keys or a group limit.
    async fn select_ordered_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        request: &LookupRequest,
        reads: &ReadSet,
    ) -> Result<Vec<SelectMatch>> {
        let (schema, mut attributes) = (version.get_schema(), Vec::new());
        for key in &request.sort_keys {
            schema.get_column_type("rank_by", &key.attribute, false)?;
            attributes.push(key.attribute.clone());
        }
        if let Some(group_limit) = &request.group_limit {
            group_limit.get_types(schema)?;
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
        let mut scan = AttributeScan::new(self, namespace, version, request.filter.clone(), reads)?;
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
}
