//! The body of a query, which selects searches, lookups and counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagevec_index::limits::MAX_ATTRIBUTE_COUNT;
use pagevec_index::{
    Filter, ID_FIELD, Metric, RankFusion, Ranking, Schema, SearchRequest, Strategy, VECTOR_FIELD,
    parse_metric,
};
use pagevec_node::{Cursor, GroupCountRequest, GroupLimit, LookupRequest, ReadRequest, TextSearchRequest};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::consistency::{Consistency, parse_max_staleness};
use super::cursor::QueryHash;
use super::fusion::parse_fusion;
use super::grouping::{Labels, parse_aggregation, parse_group_limit};
use super::rank_by::{MAX_KEY_COUNT, RankBy};
use super::vector::VectorEncoding;
use super::{ExactJson, parse_json};
use crate::http::ApiError;

/// The limit on `offset + top_k`.
pub(super) const MAX_TOP_K: usize = 10_000;
const DEFAULT_TOP_K: usize = 10;
const MAX_QUERY_COUNT: usize = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody {
    rank_by: Option<RankBy>,
    top_k: Option<i64>,
    limit: Option<ExactJson>,
    offset: Option<u32>,
    cursor: Option<String>,
    filters: Option<ExactJson>,
    include_attributes: Option<ExactJson>,
    exclude_attributes: Option<BTreeSet<String>>,
    vector_encoding: Option<VectorEncoding>,
    consistency: Option<Consistency>,
    distance_metric: Option<String>,
    aggregate_by: Option<BTreeMap<String, Vec<String>>>,
    strategy: Option<StrategyName>,
    recall_target: Option<f32>,
    max_distance: Option<f32>,
    group_by: Option<ExactJson>,
    snapshot: Option<String>,
    /// Makes this a [`MultiQueryBody`].
    queries: Option<IgnoredAny>,
    rerank_by: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MultiQueryBody {
    queries: Vec<Box<RawValue>>,
    rerank_by: Option<ExactJson>,
    limit: Option<ExactJson>,
    offset: Option<u32>,
    vector_encoding: Option<VectorEncoding>,
    /// [`QueryBody`] has parsed these.
    #[serde(rename = "consistency")]
    _consistency: Option<IgnoredAny>,
    #[serde(rename = "snapshot")]
    _snapshot: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum StrategyName {
    LookAhead,
    Beam,
    Exhaustive,
}

/// The fields of a row that a response includes, besides the id.
#[derive(Clone, Debug, Default)]
pub struct Projection {
    names: BTreeSet<String>,
    /// Whether `names` lists the excluded fields instead of the included ones.
    is_inverted: bool,
    pub vector_encoding: VectorEncoding,
}

impl Projection {
    pub(super) fn include_all(vector_encoding: VectorEncoding) -> Self {
        Self { names: BTreeSet::new(), is_inverted: true, vector_encoding }
    }

    /// Whether the response includes the attribute or vector called `name`.
    pub fn includes_field(&self, name: &str) -> bool {
        self.names.contains(name) != self.is_inverted
    }

    /// Fails if a name is not in `schema`. A misspelled exclusion would return the attribute.
    pub fn check_names(&self, schema: &Schema) -> Result<(), ApiError> {
        let is_known =
            |name: &str| [ID_FIELD, VECTOR_FIELD].contains(&name) || schema.attributes.contains_key(name);
        let Some(name) = self.names.iter().find(|name| !is_known(name)) else { return Ok(()) };
        let field = if self.is_inverted { "exclude_attributes" } else { "include_attributes" };
        Err(ApiError::invalid(format!("{field}: attribute {name:?} not found in the schema")))
    }

    /// Returns `None` if the response has all attributes but some, or none at all. More names than a schema can have are
    /// refused later.
    fn list_attribute_names(&self) -> Option<Vec<String>> {
        let names = self.names.iter().filter(|name| *name != ID_FIELD && *name != VECTOR_FIELD);
        let names = Vec::from_iter(names.take(MAX_ATTRIBUTE_COUNT).cloned());
        Some(names).filter(|names| !self.is_inverted && !names.is_empty())
    }

    fn includes_any_attribute(&self) -> bool {
        self.is_inverted || self.names.iter().any(|name| name != ID_FIELD && name != VECTOR_FIELD)
    }
}

/// How the response presents the result of one read.
#[derive(Debug)]
pub struct ResultFormat {
    pub projection: Projection,
    pub labels: Labels,
    pub(super) query_hash: QueryHash,
}

/// The reads of a request, and the options that shape its response.
#[derive(Debug, Default)]
pub struct ParsedQuery {
    /// The snapshot to read instead of the current version.
    pub snapshot_name: Option<String>,
    /// The age up to which a version check may be reused.
    pub max_staleness: Option<Duration>,
    pub requests: Vec<ReadRequest>,
    /// One per request.
    pub cursors: Vec<Option<Cursor>>,
    /// One per request.
    pub formats: Vec<ResultFormat>,
    /// Whether the response has a list of results.
    pub is_multi_query: bool,
    /// Merges that list into one result.
    pub fusion: Option<RankFusion>,
    /// The metrics that the client expects the namespace to have.
    pub expected_metrics: Vec<Metric>,
}

/// Parses a query or a multi-query to `namespace`. Checks that need its schema are left to the node.
pub fn parse_query(namespace: &str, bytes: &[u8]) -> Result<ParsedQuery, ApiError> {
    let mut body: QueryBody = parse_json(bytes)?;
    let mut query = ParsedQuery {
        snapshot_name: body.snapshot.take(),
        max_staleness: parse_max_staleness(body.consistency.take())?,
        is_multi_query: body.queries.is_some(),
        ..ParsedQuery::default()
    };
    if !query.is_multi_query {
        return query.add_request(namespace, body).map(|()| query);
    }
    let MultiQueryBody { queries, vector_encoding, rerank_by, limit, offset, .. } = parse_json(bytes)?;
    check_row_count("the length of queries", queries.len() as i64, MAX_QUERY_COUNT)?;
    for (index, json) in queries.iter().enumerate() {
        let add_request = |body: QueryBody| {
            query.add_request(
                namespace,
                QueryBody { vector_encoding: body.vector_encoding.or(vector_encoding), ..body },
            )
        };
        parse_json(json.get().as_bytes()).and_then(add_request).map_err(|mut error| {
            error.message = format!("queries[{index}]: {}", error.message);
            error
        })?;
    }
    if rerank_by.is_none() && (limit.is_some() || offset.is_some()) {
        return Err(ApiError::invalid("limit and offset beside queries need rerank_by"));
    }
    query.fusion = rerank_by.map(|json| query.parse_fusion(json, limit, offset)).transpose()?;
    Ok(query)
}

impl ParsedQuery {
    fn parse_fusion(
        &self,
        ExactJson(rerank_by): ExactJson,
        limit: Option<ExactJson>,
        offset: Option<u32>,
    ) -> Result<RankFusion, ApiError> {
        let (limit, group_limit) = parse_limits(None, limit)?;
        let is_aggregation =
            |request| matches!(request, &ReadRequest::Count(_) | &ReadRequest::GroupCounts(_));
        let mut encodings = self.formats.iter().map(|format| format.projection.vector_encoding);
        let message = if group_limit.is_some() {
            "rerank_by excludes limit.per; set it in the queries"
        } else if self.cursors.iter().any(Option::is_some) {
            "rerank_by excludes cursor; use offset beside queries"
        } else if self.requests.iter().any(is_aggregation) {
            "rerank_by excludes aggregate_by"
        } else if encodings.any(|encoding| encoding != self.formats[0].projection.vector_encoding) {
            "rerank_by needs the same vector_encoding in all queries"
        } else {
            let offset = offset.unwrap_or(0) as usize;
            return parse_fusion(&rerank_by, self.requests.len(), offset, limit.unwrap_or(usize::MAX));
        };
        Err(ApiError::invalid(message))
    }

    fn add_request(&mut self, namespace: &str, mut body: QueryBody) -> Result<(), ApiError> {
        let group_by = match body.group_by.take() {
            None => Vec::new(),
            Some(ExactJson(Json::Array(keys))) => keys,
            Some(_) => return Err(ApiError::invalid("group_by must be an array")),
        };
        check_combination(&body, !group_by.is_empty())?;
        let projection = parse_projection(&mut body)?;
        let offset = body.offset.unwrap_or(0) as usize;
        let (row_count, group_limit) = parse_limits(body.top_k, body.limit)?;
        let add_offset =
            |row_count: usize| check_row_count("offset + top_k", (offset + row_count) as i64, MAX_TOP_K);
        let (filter, mut labels) = (parse_filter(body.filters)?, Labels::default());
        let (include_vector, include_attributes) =
            (projection.includes_field(VECTOR_FIELD), projection.includes_any_attribute());
        let request = match (body.aggregate_by, body.rank_by) {
            (Some(_), _) if group_limit.is_some() => {
                return Err(ApiError::invalid("aggregate_by excludes limit.per"));
            }
            (Some(aggregates), _) => {
                let keys;
                (keys, labels) = parse_aggregation(aggregates, group_by)?;
                match keys.is_empty() {
                    true => ReadRequest::Count(filter),
                    // Without a limit, one further group shows that the response would be incomplete.
                    false => ReadRequest::GroupCounts(GroupCountRequest {
                        filter,
                        keys,
                        limit: row_count.unwrap_or(MAX_TOP_K + 1),
                    }),
                }
            }
            (None, Some(RankBy::Vector { vector, is_exact })) => {
                let request = SearchRequest {
                    vector,
                    top_k: add_offset(row_count.unwrap_or(DEFAULT_TOP_K))?,
                    filter,
                    strategy: match (is_exact, body.strategy) {
                        (true, _) | (_, Some(StrategyName::Exhaustive)) => Strategy::Exhaustive,
                        (_, Some(StrategyName::Beam)) => Strategy::Beam,
                        (_, Some(StrategyName::LookAhead) | None) => Strategy::LookAhead,
                    },
                    recall_target: body.recall_target,
                    distance_limit: body.max_distance,
                    include_vector,
                    include_attributes,
                    ..SearchRequest::default()
                };
                ReadRequest::Search { request, offset, group_limit }
            }
            (None, Some(RankBy::Text(json))) => ReadRequest::TextSearch(TextSearchRequest {
                ranking: Ranking::from_json(&json)?,
                filter,
                top_k: add_offset(row_count.unwrap_or(DEFAULT_TOP_K))?,
                offset,
                group_limit,
                include_vector,
                include_attributes,
            }),
            (None, rank_by) => {
                let (sort_keys, descending) = match rank_by {
                    Some(RankBy::Order { sort_keys, is_id_descending }) => (sort_keys, is_id_descending),
                    _ => (Vec::new(), false),
                };
                let limit = add_offset(row_count.ok_or_else(|| {
                    ApiError::invalid("a query needs rank_by with a vector, top_k, limit or aggregate_by")
                })?)?;
                ReadRequest::Lookup(LookupRequest {
                    filter,
                    limit,
                    offset,
                    sort_keys,
                    group_limit,
                    descending,
                    include_vector,
                    include_attributes,
                    attribute_names: projection.list_attribute_names(),
                })
            }
        };
        let query_hash = QueryHash::new(namespace, self.snapshot_name.as_deref(), &request);
        self.requests.push(request);
        self.cursors.push(body.cursor.map(|text| query_hash.parse_cursor(&text)).transpose()?);
        self.formats.push(ResultFormat { projection, labels, query_hash });
        self.expected_metrics.extend(body.distance_metric.as_deref().map(parse_metric).transpose()?);
        Ok(())
    }
}

/// Refuses fields that the selected operation would ignore.
fn check_combination(body: &QueryBody, has_groups: bool) -> Result<(), ApiError> {
    if matches!(body.rank_by, Some(RankBy::Unsupported)) {
        return Err(ApiError::unsupported(format!(
            r#"this rank_by is not supported; use ["vector", "ANN", vector], ["vector", "kNN", vector], [name, "BM25", text], "Sum", "Max" or "Product" of those clauses, [name, "asc"], [name, "desc"], or an array of up to {MAX_KEY_COUNT} such pairs in which only the last name may be "id""#,
        )));
    }
    if body.rerank_by.is_some() {
        return Err(ApiError::unsupported("rerank_by is supported only beside queries"));
    }
    let selects_rows = body.rank_by.is_some()
        || body.offset.is_some()
        || body.include_attributes.is_some()
        || body.exclude_attributes.is_some();
    let has_limit = body.top_k.is_some() || body.limit.is_some();
    let is_approximate = matches!(body.rank_by, Some(RankBy::Vector { is_exact: false, .. }));
    let message = if body.snapshot.is_some() || body.consistency.is_some() || body.queries.is_some() {
        "snapshot, consistency and queries are fields of the whole request".to_owned()
    } else if body.aggregate_by.is_some() && (selects_rows || (has_limit && !has_groups)) {
        "aggregate_by excludes rank_by, offset, include_attributes and exclude_attributes, and without group_by also \
         top_k and limit"
            .to_owned()
    } else if body.cursor.is_some()
        && (body.aggregate_by.is_some() || body.offset.is_some_and(|offset| offset > 0))
    {
        "cursor excludes offset and aggregate_by".to_owned()
    } else if has_groups && body.aggregate_by.is_none() {
        "group_by needs aggregate_by".to_owned()
    } else if !is_approximate && (body.strategy.is_some() || body.recall_target.is_some()) {
        r#"strategy and recall_target need rank_by ["vector", "ANN", vector]"#.to_owned()
    } else if let Some(target) = body.recall_target.filter(|target| !(*target > 0.0 && *target <= 1.0)) {
        format!("recall_target must be above 0 and at most 1, got {target}")
    } else if body.max_distance.is_some() && !matches!(body.rank_by, Some(RankBy::Vector { .. })) {
        "max_distance needs rank_by with a vector".to_owned()
    } else if let Some(distance) = body.max_distance.filter(|distance| !(0.0..=f32::MAX).contains(distance)) {
        format!("max_distance must be finite and at least 0, got {distance}")
    } else {
        return Ok(());
    };
    Err(ApiError::invalid(message))
}

fn parse_projection(body: &mut QueryBody) -> Result<Projection, ApiError> {
    let (names, is_inverted) = match (body.include_attributes.take(), body.exclude_attributes.take()) {
        (Some(_), Some(_)) => {
            return Err(ApiError::invalid("include_attributes and exclude_attributes exclude each other"));
        }
        (Some(ExactJson(Json::Bool(includes_all))), None) => (BTreeSet::new(), includes_all),
        (Some(ExactJson(json)), None) => {
            let names = serde_json::from_value(json).map_err(|_| {
                ApiError::invalid("include_attributes must be a boolean or an array of names")
            })?;
            (names, false)
        }
        (None, Some(names)) => (names, true),
        (None, None) => (BTreeSet::new(), false),
    };
    Ok(Projection { names, is_inverted, vector_encoding: body.vector_encoding.unwrap_or_default() })
}

/// Returns the limit on all rows, and that on the rows of a group.
fn parse_limits(
    top_k: Option<i64>,
    limit: Option<ExactJson>,
) -> Result<(Option<usize>, Option<GroupLimit>), ApiError> {
    match (top_k, limit) {
        (Some(_), Some(_)) => Err(ApiError::invalid("top_k and limit exclude each other")),
        (Some(top_k), None) => Ok((Some(check_row_count("top_k", top_k, MAX_TOP_K)?), None)),
        (None, Some(ExactJson(mut limit))) => {
            let per =
                limit.as_object_mut().and_then(|fields| fields.remove("per")).filter(|per| !per.is_null());
            let total =
                limit.as_object().filter(|fields| fields.len() == 1).and_then(|fields| fields.get("total"));
            let total = total.unwrap_or(&limit).as_i64().ok_or_else(|| {
                ApiError::unsupported(
                    r#"this limit is not supported; use an integer, or {"total": integer} with an optional "per""#,
                )
            })?;
            Ok((Some(check_row_count("limit", total, MAX_TOP_K)?), per.map(parse_group_limit).transpose()?))
        }
        (None, None) => Ok((None, None)),
    }
}

/// Checks that the parameter called `name` is between 1 and `max_count`.
pub fn check_row_count(name: &str, count: i64, max_count: usize) -> Result<usize, ApiError> {
    usize::try_from(count)
        .ok()
        .filter(|count| (1..=max_count).contains(count))
        .ok_or_else(|| ApiError::invalid(format!("{name} must be between 1 and {max_count}, got {count}")))
}

/// Parses an optional filter field.
pub fn parse_filter(json: Option<ExactJson>) -> Result<Option<Filter>, ApiError> {
    Ok(json.map(|json| Filter::from_json(&json.0)).transpose()?)
}
