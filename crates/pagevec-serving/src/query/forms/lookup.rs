//! The first matching rows in the order of attributes and of the id.

use pagevec_error::Result;
use pagevec_index::{
    AttributeOutput, AttributeSelect, Filter, ID_FIELD, KeyedRow, RowOrder, SelectMatch, SelectMode, ValueKey,
};

use super::{Page, ReadOutput};
use crate::cursor::Continuation;
use crate::namespace::Namespace;
use crate::query::attribute_scan::AttributeScan;
use crate::query::service::collect_statistics;
use crate::query::version_reader::VersionReader;
use crate::query::{QueryService, ReadSet, read_current_rows};
use crate::request::{FoundRow, LookupOutcome, LookupRequest, ReadRequest, ReadResult};
use crate::versions::LoadedVersion;

/// One scan selects up to this many rows beyond its limit, in place of those whose groups the earlier pages have filled.
const MAX_SURPLUS_ROW_COUNT: usize = 2000;

impl VersionReader<'_> {
    pub(super) async fn execute_lookup(self, request: &LookupRequest, page: Page<'_>) -> Result<ReadOutput> {
        let Self { service, namespace, version, state } = self;
        let _guard = state.lookups.lock_stage().await;
        let (outcome, continuation) =
            service.lookup_page(namespace, version, request, &page, &state.lookups).await?;
        Ok(ReadOutput {
            continuation,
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
        let page = Page::new(version, false, &ReadRequest::Lookup(request.clone()), None)?;
        let (outcome, _) = self.lookup_page(namespace, version, request, &page, reads).await?;
        Ok(outcome)
    }

    async fn lookup_page(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        request: &LookupRequest,
        page: &Page<'_>,
        reads: &ReadSet,
    ) -> Result<(LookupOutcome, Option<Continuation>)> {
        let mut filter = request.filter.clone();
        filter.iter_mut().try_for_each(|filter| version.get_schema().conform_filter(filter))?;
        let filter = page.restrict_filter(filter);
        let mut rows = if request.sort_keys.is_empty() && request.group_limit.is_none() {
            let mode = SelectMode::FirstById { limit: request.limit, descending: request.descending };
            let matches = self.select_conformed_rows(namespace, version, filter, mode).await?.matches;
            matches.into_iter().map(|found| (Vec::new(), found)).collect()
        } else {
            self.select_ordered_rows(namespace, version, request, filter, page, reads).await?
        };
        rows.drain(..request.offset.min(rows.len()));
        let keyed_ids = rows.iter().map(|(keys, found)| (&found.id, &keys[..]));
        let continuation = page.continue_lookup(keyed_ids, request.sort_keys.len());
        let column_values = self.fetch_column_values(namespace, version, request, &rows, reads).await?;
        let mut found_rows = Vec::new();
        let mut record_indexes = Vec::new();
        let mut records = Vec::new();
        for ((_, found), attributes) in rows.into_iter().zip(column_values) {
            if attributes.is_none() && (request.include_vector || request.include_attributes) {
                record_indexes.push(found_rows.len());
                records.push(found.clone());
            }
            let attributes = attributes.filter(|_| request.include_attributes);
            found_rows.push(FoundRow { id: found.id, vector: None, attributes });
        }
        let needs_records = !records.is_empty();
        if needs_records {
            let mut batch = read_current_rows(&self.segment_client, version, reads, &records).await?;
            for (index, mut attributes) in std::mem::take(&mut batch.attributes).into_iter().enumerate() {
                if let Some(names) = &request.attribute_names {
                    attributes.retain(|name| names.iter().any(|other| other == name));
                }
                let row = &mut found_rows[record_indexes[index]];
                row.vector = request.include_vector.then(|| batch.get_vector(index).to_vec());
                row.attributes = request.include_attributes.then_some(attributes);
            }
        }
        let statistics = collect_statistics(version, reads, needs_records.into(), 0);
        Ok((LookupOutcome { version: version.head.version, rows: found_rows, statistics }, continuation))
    }

    /// Returns the rows of a `request` that has sort keys or a group limit, each with those values.
    async fn select_ordered_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        request: &LookupRequest,
        filter: Option<Filter>,
        page: &Page<'_>,
        reads: &ReadSet,
    ) -> Result<Vec<(Vec<ValueKey>, SelectMatch)>> {
        let (schema, mut attributes) = (version.get_schema(), Vec::new());
        for key in &request.sort_keys {
            schema.get_column_type("rank_by", &key.attribute, false)?;
            attributes.push(key.attribute.clone());
        }
        if let Some(group_limit) = &request.group_limit {
            group_limit.get_types(schema)?;
            attributes.extend_from_slice(&group_limit.attributes);
        }
        let scan_limit = request.limit + page.count_max_surplus_rows().min(MAX_SURPLUS_ROW_COUNT);
        let create_select = |is_id_descending| {
            let order = RowOrder {
                is_descending: request.sort_keys.iter().map(|key| key.is_descending).collect(),
                is_id_descending,
                limit: scan_limit,
                max_group_row_count: request.group_limit.as_ref().map(|limit| limit.max_row_count),
            };
            AttributeSelect::new(attributes.clone(), AttributeOutput::FirstRows(order))
        };
        let mut scan = AttributeScan::new(self, namespace, version, filter.clone(), reads);
        let mut rows = Vec::new();
        // A scan that leaves the page incomplete has filled a group, which the next one excludes.
        loop {
            if schema.id_type == pagevec_index::IdType::Text && !request.sort_keys.is_empty() {
                // This narrows the filter. Otherwise every segment would load the pages of its own first ids.
                scan.select_entries(create_select(None)).await?;
            }
            let scanned_rows = scan.select_entries(create_select(Some(request.descending))).await?.rows;
            let last_row = scanned_rows.last().filter(|_| scanned_rows.len() == scan_limit).cloned();
            rows.extend(scanned_rows);
            page.retain_admitted_rows(&mut rows, |row| &row.keys[request.sort_keys.len()..]);
            let Some(last_row) = last_row.filter(|_| rows.len() < request.limit) else { break };
            let condition = page.create_remainder_condition(schema, request, &rows, last_row)?;
            scan.replace_filter(Filter::And(filter.iter().cloned().chain([condition]).collect()));
        }
        let create_match = |KeyedRow { keys, id, position, record }| {
            let id = id.unwrap_or_else(|| panic!("an order that includes {ID_FIELD} returns it"));
            (keys, SelectMatch { id, run_id: record.artifact_id, position, record })
        };
        Ok(rows.into_iter().take(request.limit).map(create_match).collect())
    }
}
