//! The body of a query response, serialized without an intermediate JSON tree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::stages::StageMilliseconds;
use pagevec_index::{Attributes, Hit, ID_FIELD, RankFusion, RowId, VECTOR_FIELD, Value};
use pagevec_node::{Continuation, FoundRow, GroupCount, QueryStatistics, ReadResult, get_stage_durations};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use super::grouping::Labels;
use super::query::MAX_TOP_K;
use super::vector::{EncodedVector, VectorEncoding};
use super::{Projection, ResultFormat};
use crate::http::ApiError;

/// A row of a search or of a lookup.
pub struct ResultRow {
    pub(super) id: RowId,
    pub(super) distance: Option<f32>,
    pub(super) vector: Option<Vec<f32>>,
    pub(super) attributes: Attributes,
}

impl From<Hit> for ResultRow {
    fn from(Hit { id, distance, vector, attributes }: Hit) -> Self {
        Self { id, distance: Some(distance), vector, attributes: attributes.unwrap_or_default() }
    }
}

impl From<FoundRow> for ResultRow {
    fn from(FoundRow { id, vector, attributes }: FoundRow) -> Self {
        Self { id, distance: None, vector, attributes: attributes.unwrap_or_default() }
    }
}

/// Rows that serialize as an array of `{id, $dist, vector, attributes...}`.
pub struct WireRows {
    rows: Vec<ResultRow>,
    projection: Arc<Projection>,
}

impl WireRows {
    pub fn new(rows: impl IntoIterator<Item = impl Into<ResultRow>>, projection: Projection) -> Self {
        Self { rows: rows.into_iter().map(Into::into).collect(), projection: Arc::new(projection) }
    }

    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    pub fn summarize_rows(&self) -> ResultSummary<'_> {
        ResultSummary::Ids(self)
    }

    /// Returns the size of the returned ids, vectors and attributes.
    pub fn compute_logical_bytes(&self) -> usize {
        self.sum_field_bytes(|name| self.projection.includes_field(name))
    }

    /// Returns the size of the rows in memory, where they keep the attributes that the projection omits.
    pub fn estimate_memory_bytes(&self) -> usize {
        let attribute_bytes: usize = self.rows.iter().map(|row| row.attributes.get_memory_bytes()).sum();
        size_of_val(self.rows.as_slice()) + self.sum_field_bytes(|_| false) + attribute_bytes
    }

    fn sum_field_bytes(&self, includes_attribute: impl Fn(&str) -> bool) -> usize {
        let compute_row_bytes = |row: &ResultRow| {
            let id_bytes = if let RowId::Text(id) = &row.id {
                id.len()
            } else {
                Value::from(row.id.clone()).get_logical_bytes()
            };
            let attributes = row.attributes.iter().filter(|(name, _)| includes_attribute(name));
            id_bytes
                + row.vector.as_deref().map_or(0, size_of_val)
                + attributes.map(|(name, value)| name.len() + value.get_logical_bytes()).sum::<usize>()
        };
        self.rows.iter().map(compute_row_bytes).sum()
    }
}

impl Serialize for WireRows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.rows.iter().map(|row| ProjectedRow(row, &self.projection)))
    }
}

struct ProjectedRow<'a>(&'a ResultRow, &'a Projection);

impl Serialize for ProjectedRow<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(row, projection) = self;
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry(ID_FIELD, &row.id.to_json())?;
        if let Some(distance) = row.distance {
            map.serialize_entry("$dist", &distance)?;
        }
        if let Some(vector) = &row.vector {
            map.serialize_entry(VECTOR_FIELD, &EncodedVector(vector, projection.vector_encoding))?;
        }
        for (name, value) in row.attributes.iter().filter(|(name, _)| projection.includes_field(name)) {
            map.serialize_entry(name, &value.to_json())?;
        }
        map.end()
    }
}

/// Groups that serialize as an array of objects with their values and counts.
pub struct WireGroups {
    groups: Vec<GroupCount>,
    labels: Labels,
}

impl Serialize for WireGroups {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.groups.iter().map(|group| {
            let values =
                group.values.iter().map(|value| value.as_ref().map(Value::to_json).unwrap_or_default());
            let counts = self.labels.count_labels.iter().map(|label| (label, group.row_count.into()));
            BTreeMap::from_iter(self.labels.key_labels.iter().zip(values).chain(counts))
        }))
    }
}

/// The part of a response that depends on the operation.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryResult {
    Aggregations(BTreeMap<String, u64>),
    AggregationGroups(WireGroups),
    Results(Vec<QueryResult>),
    #[serde(untagged)]
    Rows {
        rows: WireRows,
        #[serde(skip_serializing_if = "Option::is_none")]
        next_cursor: Option<String>,
    },
}

/// A [`QueryResult`] with only the id of each row.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ResultSummary<'a> {
    Ids(#[serde(serialize_with = "serialize_ids")] &'a WireRows),
    Aggregations(&'a BTreeMap<String, u64>),
    /// The values of groups are attributes of rows.
    GroupCount(usize),
    Results(Vec<ResultSummary<'a>>),
}

fn serialize_ids<S: Serializer>(rows: &WireRows, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(rows.rows.iter().map(|row| row.id.to_json()))
}

impl QueryResult {
    pub fn new(
        result: ReadResult,
        continuation: Option<Continuation>,
        ResultFormat { projection, labels, query_hash }: ResultFormat,
    ) -> Result<Self, ApiError> {
        let next_cursor = continuation.map(|continuation| query_hash.format_cursor(continuation));
        Ok(match result {
            ReadResult::Hits(hits) => Self::Rows { rows: WireRows::new(hits, projection), next_cursor },
            ReadResult::Rows(rows) => Self::Rows { rows: WireRows::new(rows, projection), next_cursor },
            ReadResult::Count(count) => {
                Self::Aggregations(labels.count_labels.into_iter().map(|label| (label, count)).collect())
            }
            ReadResult::Groups(groups) if groups.len() > MAX_TOP_K => {
                return Err(ApiError::invalid(format!(
                    "group_by has more than {MAX_TOP_K} groups; set top_k to get the first ones, and add a filter on \
                     the last value to get the next"
                )));
            }
            ReadResult::Groups(groups) => Self::AggregationGroups(WireGroups { groups, labels }),
        })
    }

    /// Merges `results`, which must be rows with the same vector encoding, into one list.
    pub fn fuse_results(results: Vec<Self>, fusion: &RankFusion) -> Self {
        let mut vector_encoding = VectorEncoding::default();
        let project_rows = |result| {
            let Self::Rows { rows: WireRows { rows, projection }, .. } = result else {
                unreachable!("rerank_by excludes aggregate_by")
            };
            vector_encoding = projection.vector_encoding;
            let project_row = |ResultRow { id, vector, mut attributes, .. }| {
                attributes.retain(|name| projection.includes_field(name));
                Hit { id, distance: 0.0, vector, attributes: Some(attributes) }
            };
            rows.into_iter().map(project_row).collect()
        };
        let rows = fusion.fuse_lists(results.into_iter().map(project_rows));
        Self::Rows { rows: WireRows::new(rows, Projection::include_all(vector_encoding)), next_cursor: None }
    }

    /// Returns the number of rows in all lists. Groups are not rows.
    pub fn count_rows(&self) -> usize {
        match self {
            Self::Rows { rows, .. } => rows.count_rows(),
            Self::Aggregations(_) | Self::AggregationGroups(_) => 0,
            Self::Results(results) => results.iter().map(Self::count_rows).sum(),
        }
    }

    pub fn summarize_result(&self) -> ResultSummary<'_> {
        match self {
            Self::Rows { rows, .. } => rows.summarize_rows(),
            Self::Aggregations(counts) => ResultSummary::Aggregations(counts),
            Self::AggregationGroups(groups) => ResultSummary::GroupCount(groups.groups.len()),
            Self::Results(results) => {
                ResultSummary::Results(results.iter().map(Self::summarize_result).collect())
            }
        }
    }

    /// Returns the size of the result, given that of each list of rows.
    pub fn sum_bytes(&self, measure_rows: fn(&WireRows) -> usize) -> usize {
        match self {
            Self::Rows { rows, .. } => measure_rows(rows),
            Self::Aggregations(counts) => counts.len() * size_of::<u64>(),
            Self::AggregationGroups(WireGroups { groups, labels }) => {
                let values = groups.iter().flat_map(|group| &group.values).flatten();
                groups.len() * labels.count_labels.len() * size_of::<u64>()
                    + values.map(Value::get_logical_bytes).sum::<usize>()
            }
            Self::Results(results) => results.iter().map(|result| result.sum_bytes(measure_rows)).sum(),
        }
    }
}

/// The body of a successful query.
#[derive(Serialize)]
pub struct QueryResponse {
    #[serde(flatten)]
    result: QueryResult,
    pub index_version: u64,
    performance: Performance,
    billing: Billing,
}

#[derive(Serialize)]
struct Performance {
    approx_namespace_size: u64,
    cache_hit_ratio: f32,
    cache_temperature: &'static str,
    exhaustive_search_count: u64,
    query_execution_ms: u64,
    server_total_ms: u64,
    stage_ms: StageMilliseconds,
    store_reads: u64,
    store_read_bytes: u64,
    read_rounds: u32,
    scanned_code_count: u64,
}

#[derive(Serialize)]
struct Billing {
    billable_logical_bytes_queried: u64,
    billable_logical_bytes_returned: usize,
}

impl QueryResponse {
    /// Creates a response. `total_time` includes receiving and parsing the request.
    pub fn new(
        result: QueryResult,
        index_version: u64,
        statistics: QueryStatistics,
        execution_time: Duration,
        total_time: Duration,
    ) -> Self {
        let round_up_ms = |duration: Duration| duration.as_millis() as u64 + 1;
        let has_read_store = statistics.store_reads > 0;
        let performance = Performance {
            approx_namespace_size: statistics.approximate_row_count,
            cache_hit_ratio: if has_read_store { 0.0 } else { 1.0 },
            cache_temperature: if has_read_store { "cold" } else { "hot" },
            exhaustive_search_count: statistics.unindexed_row_count,
            query_execution_ms: round_up_ms(execution_time),
            server_total_ms: round_up_ms(total_time),
            stage_ms: StageMilliseconds(get_stage_durations()),
            store_reads: statistics.store_reads,
            store_read_bytes: statistics.store_read_bytes,
            read_rounds: statistics.read_rounds,
            scanned_code_count: statistics.scanned_code_count,
        };
        let billing = Billing {
            billable_logical_bytes_queried: statistics.store_read_bytes,
            billable_logical_bytes_returned: result.sum_bytes(WireRows::compute_logical_bytes),
        };
        Self { result, index_version, performance, billing }
    }

    pub fn get_result(&self) -> &QueryResult {
        &self.result
    }

    /// Sets all times in `performance` to zero.
    pub fn clear_durations(&mut self) {
        self.performance.query_execution_ms = 0;
        self.performance.server_total_ms = 0;
        self.performance.stage_ms = StageMilliseconds(Default::default());
    }

    /// Returns the size of the returned data, a lower bound on the size of the JSON.
    pub fn get_logical_bytes(&self) -> usize {
        self.billing.billable_logical_bytes_returned
    }

    /// Cuts the response into pieces whose rows have about `piece_bytes` of data.
    pub fn into_pieces(mut self, piece_bytes: usize) -> Vec<JsonPiece> {
        let mut pieces = vec![PieceContent::Text("{")];
        append_pieces(
            &mut pieces,
            std::mem::replace(&mut self.result, QueryResult::Results(Vec::new())),
            piece_bytes,
        );
        pieces.push(PieceContent::End(self));
        pieces.into_iter().map(JsonPiece).collect()
    }
}

/// Appends the pieces of the fields that `result` serializes as.
fn append_pieces(pieces: &mut Vec<PieceContent>, result: QueryResult, piece_bytes: usize) {
    match result {
        QueryResult::Rows { rows: all_rows, next_cursor } => {
            let piece_count = all_rows.compute_logical_bytes().div_ceil(piece_bytes).max(1);
            let (piece_row_count, mut rows) =
                (all_rows.rows.len().div_ceil(piece_count), all_rows.rows.into_iter());
            pieces.push(PieceContent::Text(r#""rows":["#));
            while rows.len() > 0 {
                let piece_rows = rows.by_ref().take(piece_row_count).collect();
                pieces.push(PieceContent::Rows(
                    WireRows { rows: piece_rows, projection: all_rows.projection.clone() },
                    rows.len() > 0,
                ));
            }
            pieces.push(PieceContent::Text("]"));
            pieces.extend(next_cursor.map(PieceContent::NextCursor));
        }
        QueryResult::Results(results) => {
            for (index, result) in results.into_iter().enumerate() {
                pieces.push(PieceContent::Text(if index == 0 { r#""results":[{"# } else { ",{" }));
                append_pieces(pieces, result, piece_bytes);
                pieces.push(PieceContent::Text("}"));
            }
            pieces.push(PieceContent::Text("]"));
        }
        other => pieces.push(PieceContent::Field(other)),
    }
}

/// A part of a [`QueryResponse`] that can be encoded alone. The pieces' texts concatenate to the response.
pub struct JsonPiece(PieceContent);

enum PieceContent {
    Text(&'static str),
    /// Elements of an array, and whether further ones follow.
    Rows(WireRows, bool),
    NextCursor(String),
    Field(QueryResult),
    /// A response whose result has been replaced by an empty list.
    End(QueryResponse),
}

impl JsonPiece {
    /// Appends the piece's text to `output`.
    pub fn write_json(self, output: &mut Vec<u8>) -> serde_json::Result<()> {
        match self.0 {
            PieceContent::Text(text) => output.extend(text.as_bytes()),
            PieceContent::Rows(WireRows { rows, projection }, is_continued) => {
                for row in &rows {
                    serde_json::to_writer(&mut *output, &ProjectedRow(row, &projection))?;
                    output.push(b',');
                }
                output.pop_if(|_| !is_continued);
            }
            PieceContent::NextCursor(text) => {
                output.extend(br#","next_cursor":"#);
                serde_json::to_writer(output, &text)?;
            }
            PieceContent::Field(result) => {
                let object = serde_json::to_vec(&result)?;
                output.extend(&object[1..object.len() - 1]);
            }
            PieceContent::End(response) => {
                output.extend(&serde_json::to_vec(&response)?[r#"{"results":[]"#.len()..])
            }
        }
        Ok(())
    }
}
