//! Filters on attributes for validation queries. Their ground truth is the known neighbors that match, or an exact search
//! if those are too few, as they are behind a large excluded topic.

use pagevec_error::Result;
use pagevec_index::{ExactQuery, Filter, Operator, RowId, Value};

use super::{RANGE_NEIGHBOR_COUNT, Searcher};
use crate::validation::RECALL_DEPTH;

/// A filter, and the ascending distances of the nearest rows of a query that match it.
pub(super) struct AttributeFilter {
    pub filter: Filter,
    pub exact_distances: Vec<f32>,
}

/// Returns a filter for the query with `query_number` that selects or excludes the value of its nearest row.
/// Returns `None` if no row is known to match either filter.
pub(super) async fn choose_attribute_filter(
    searcher: &impl Searcher,
    query: &ExactQuery,
    query_number: u32,
) -> Result<Option<AttributeFilter>> {
    let names = searcher.list_attribute_names();
    let name = names[query_number as usize / 2 % names.len()];
    let attribute = name.to_owned();
    let same_value = match searcher.read_nearest_attributes(query).await?.get(name) {
        Some(value) => Filter::compare(attribute, Operator::In, Value::Array(value.get_elements().to_vec())),
        None => Filter::Compare { attribute, operator: Operator::Eq, value: None },
    };
    let mut filters = [same_value.clone(), !same_value];
    filters.rotate_left(query_number as usize % 2);
    let mut ids = Vec::from_iter(query.neighbors.get_rows().iter().map(|(id, _)| id.clone()));
    if let Some(RowId::Text(_)) = ids.first() {
        // Each long id may load a page.
        ids.truncate(RANGE_NEIGHBOR_COUNT);
    }
    let known_rows = Filter::id_in(ids);
    for filter in filters {
        let matching_ids = searcher.select_ids(Filter::And(vec![known_rows.clone(), filter.clone()])).await?;
        let matching_rows = query.neighbors.get_rows().iter().filter(|(id, _)| matching_ids.contains(id));
        let mut exact_distances = Vec::from_iter(matching_rows.map(|&(_, distance)| distance));
        if exact_distances.len() < RECALL_DEPTH
            && let Some(rows) = searcher.find_exact_rows(query, query_number, filter.clone()).await?
        {
            exact_distances = rows.iter().map(|&(_, distance)| distance).collect();
        }
        if !exact_distances.is_empty() {
            return Ok(Some(AttributeFilter { filter, exact_distances }));
        }
    }
    Ok(None)
}
