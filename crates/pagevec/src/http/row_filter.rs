//! The filter of a key. Its ids are converted once, because a key can list a million.

use std::sync::Arc;

use pagevec_index::{Filter, IdType, Schema};
use tokio::sync::OnceCell;

use super::{ApiError, CodecPool};

/// A filter with its size, whose computation visits every id.
#[derive(Debug)]
pub(super) struct SizedFilter {
    pub filter: Arc<Filter>,
    pub memory_bytes: usize,
}

impl From<Filter> for SizedFilter {
    fn from(filter: Filter) -> Self {
        Self { memory_bytes: filter.get_memory_bytes(), filter: filter.into() }
    }
}

/// The rows that a key may read, in each of its namespaces.
#[derive(Debug)]
pub(super) struct RowFilter {
    pub parsed: SizedFilter,
    /// For each [`IdType`]. The copies of such a filter share its sets of ids.
    conformed: [OnceCell<SizedFilter>; 3],
}

impl PartialEq for RowFilter {
    fn eq(&self, other: &Self) -> bool {
        self.parsed.filter == other.parsed.filter
    }
}

impl RowFilter {
    pub fn new(filter: Filter) -> Self {
        Self { parsed: filter.into(), conformed: Default::default() }
    }

    /// Returns the filter after [`Schema::conform_id_conditions`], which depends only on the type of the ids.
    pub async fn conform_ids(&self, schema: &Schema, pool: &CodecPool) -> Result<&SizedFilter, ApiError> {
        let index = match schema.id_type {
            IdType::Integer => 0,
            IdType::Uuid => 1,
            IdType::Text => 2,
        };
        let conform_filter = || {
            let (schema, parsed) = (schema.clone(), self.parsed.filter.clone());
            pool.run_function(move || {
                let mut filter = Filter::clone(&parsed);
                schema.conform_id_conditions(&mut filter)?;
                Ok(filter.into())
            })
        };
        self.conformed[index].get_or_try_init(conform_filter).await
    }
}

#[cfg(test)]
mod tests {
    use pagevec_vector::Metric;
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn ids_are_converted_once_for_each_id_type() {
        let id = "0A000000-0000-0000-0000-000000000000";
        let row_filter = RowFilter::new(Filter::from_json(&json!(["id", "In", [id]])).unwrap());
        let pool = CodecPool::new(1);
        for id_type in [IdType::Uuid, IdType::Text] {
            let schemas = [2, 3].map(|dimension| Schema::new(dimension, Metric::Cosine, id_type));
            let first = &row_filter.conform_ids(&schemas[0], &pool).await.unwrap().filter;
            assert!(Arc::ptr_eq(first, &row_filter.conform_ids(&schemas[1], &pool).await.unwrap().filter));
            assert!(matches!(&**first, Filter::IdIn(set) if set.get_ids()[0].get_id_type() == id_type));
        }
    }
}
