//! The `rank_by` field of a query.

use std::fmt;

use pagevec_index::{ID_FIELD, VECTOR_FIELD};
use pagevec_node::SortKey;
use serde::de::{self, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;

use super::{ExactJson, WireVector};

/// The most attributes in `rank_by`, in `group_by` and in `limit.per`.
pub(super) const MAX_KEY_COUNT: usize = 8;

pub(super) enum RankBy {
    Vector {
        vector: Vec<f32>,
        is_exact: bool,
    },
    Order {
        sort_keys: Vec<SortKey>,
        is_id_descending: bool,
    },
    /// The input of [`Ranking::from_json`](pagevec_index::Ranking::from_json).
    Text(Json),
    Unsupported,
}

impl RankBy {
    /// Each of `pairs` must be a name and a direction. Ids are distinct, so only the last name can be the id.
    fn from_pairs(pairs: &[Json]) -> Option<Self> {
        let parse_pair = |pair: &Json| match pair.as_array()?.as_slice() {
            [Json::String(name), direction]
                if name != VECTOR_FIELD && (direction == "asc" || direction == "desc") =>
            {
                Some(SortKey { attribute: name.clone(), is_descending: direction == "desc" })
            }
            _ => None,
        };
        let mut sort_keys = pairs.iter().map(parse_pair).collect::<Option<Vec<_>>>()?;
        let is_id_descending =
            sort_keys.pop_if(|key| key.attribute == ID_FIELD).is_some_and(|key| key.is_descending);
        sort_keys
            .iter()
            .all(|key| key.attribute != ID_FIELD)
            .then_some(Self::Order { sort_keys, is_id_descending })
    }
}

impl<'de> Deserialize<'de> for RankBy {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RankByVisitor)
    }
}

struct RankByVisitor;

impl<'de> Visitor<'de> for RankByVisitor {
    type Value = RankBy;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(r#"an array such as ["vector", "ANN", vector]"#)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<RankBy, A::Error> {
        let mut read_element = || Ok(sequence.next_element::<ExactJson>()?.map(|json| json.0));
        let first = read_element()?.unwrap_or_default();
        let mut rank_by = if first.is_array() {
            let mut pairs = vec![first];
            while pairs.len() < MAX_KEY_COUNT
                && let Some(pair) = read_element()?
            {
                pairs.push(pair);
            }
            RankBy::from_pairs(&pairs)
        } else {
            let function = read_element()?.unwrap_or_default();
            if first == VECTOR_FIELD && (function == "ANN" || function == "kNN") {
                let vector: Option<WireVector> = sequence.next_element()?;
                let vector = vector.ok_or_else(|| de::Error::custom("the query vector is missing"))?.0;
                Some(RankBy::Vector { vector, is_exact: function == "kNN" })
            } else if function == "BM25"
                || (!function.is_string() && ["Sum", "Max", "Product"].iter().any(|name| first == *name))
            {
                let mut elements = vec![first, function];
                // A clause has at most these two further elements.
                elements.extend(read_element()?);
                elements.extend(read_element()?);
                Some(RankBy::Text(Json::Array(elements)))
            } else {
                RankBy::from_pairs(&[Json::Array(vec![first, function])])
            }
        };
        while sequence.next_element::<IgnoredAny>()?.is_some() {
            rank_by = None;
        }
        Ok(rank_by.unwrap_or(RankBy::Unsupported))
    }
}
