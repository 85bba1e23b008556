//! The `rerank_by` field of a multi-query, which merges its lists of rows by reciprocal rank fusion.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::num::NonZeroU32;

use pagevec_index::RowId;
use serde::Deserialize;
use serde_json::Value as Json;

use super::response::ResultRow;
use crate::http::ApiError;

const DEFAULT_RANK_CONSTANT: u32 = 60;
/// Bounds a weight and its inverse, so that no score overflows or becomes 0.
const MAX_WEIGHT: f64 = 1e9;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct RrfOptions {
    rank_constant: Option<NonZeroU32>,
    weights: Option<Vec<f64>>,
}

/// Scores a row with the sum of `weight / (rank_constant + rank)` over the lists that have it. Ranks start at 1.
#[derive(Debug)]
pub struct RankFusion {
    rank_constant: f64,
    /// One per query.
    weights: Vec<f64>,
    offset: usize,
    limit: usize,
}

impl RankFusion {
    pub(super) fn parse(
        rerank_by: &Json,
        query_count: usize,
        offset: usize,
        limit: usize,
    ) -> Result<Self, ApiError> {
        let options = match rerank_by.as_array().map(Vec::as_slice) {
            Some([name]) if name == "RRF" => RrfOptions::default(),
            Some([name, options @ Json::Object(_)]) if name == "RRF" => {
                serde_path_to_error::deserialize(options)
                    .map_err(|error| ApiError::invalid(format!("rerank_by: {:.400}", error.to_string())))?
            }
            _ => {
                return Err(ApiError::unsupported(
                    r#"this rerank_by is not supported; use ["RRF"], or ["RRF", options] with rank_constant and weights"#,
                ));
            }
        };
        let weights = options.weights.unwrap_or_else(|| vec![1.0; query_count]);
        if weights.len() != query_count {
            let message = format!("rerank_by has {} weights for {query_count} queries", weights.len());
            return Err(ApiError::invalid(message));
        }
        if let Some(weight) = weights.iter().find(|weight| !(1.0 / MAX_WEIGHT..=MAX_WEIGHT).contains(*weight))
        {
            return Err(ApiError::invalid(format!(
                "rerank_by: weights must be between {:e} and {MAX_WEIGHT:e}, got {weight}",
                1.0 / MAX_WEIGHT
            )));
        }
        let rank_constant = options.rank_constant.map_or(DEFAULT_RANK_CONSTANT, NonZeroU32::get).into();
        Ok(Self { rank_constant, weights, offset, limit })
    }

    /// Returns the rows of `lists` by descending score and then by id. A row has the fields of all its occurrences.
    pub(super) fn fuse_lists(&self, lists: impl IntoIterator<Item = Vec<ResultRow>>) -> Vec<ResultRow> {
        let mut rows_by_id = BTreeMap::<RowId, (f64, ResultRow)>::new();
        for (list, weight) in lists.into_iter().zip(&self.weights) {
            for (row, rank) in list.into_iter().zip(1u32..) {
                let score = weight / (self.rank_constant + f64::from(rank));
                match rows_by_id.entry(row.id.clone()) {
                    Entry::Vacant(entry) => _ = entry.insert((score, row)),
                    Entry::Occupied(entry) => {
                        let (total_score, merged_row) = entry.into_mut();
                        *total_score += score;
                        merged_row.vector = merged_row.vector.take().or(row.vector);
                        for (name, value) in row.attributes.iter() {
                            merged_row.attributes.insert(name, value.clone());
                        }
                    }
                }
            }
        }
        let set_score = |(score, row): (f64, ResultRow)| ResultRow { distance: Some(score as f32), ..row };
        let mut rows = Vec::from_iter(rows_by_id.into_values().map(set_score));
        rows.sort_by(|left, right| right.distance.partial_cmp(&left.distance).expect("scores are finite"));
        rows.into_iter().skip(self.offset).take(self.limit).collect()
    }
}
