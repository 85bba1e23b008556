//! Validation queries with `limit.per`, which ask for the nearest row of each of the nearest groups.

use pagevec_error::Result;
use pagevec_index::{ExactQuery, Filter, Operator, RowId, Value};

use super::measurement::Sample;
use super::{RANGE_NEIGHBOR_COUNT, SearchSettings, Searcher};
use crate::validation::{RECALL_DEPTH, ValidationQuery};

/// The value of a group, and the distance of its nearest row.
type Group = (Option<Value>, f32);

/// Runs `query` with a limit of one row per value of an attribute. Returns `None` if that shows nothing: if it has no
/// ground truth or only one group, or if it reaches a limit, which the queries without groups then do too.
///
/// The request asks only for the groups that are known, so that its ground truth takes at most one scan of all codes.
pub(super) async fn run_group_query(
    searcher: &impl Searcher,
    query: &ValidationQuery,
    settings: SearchSettings,
) -> Result<Option<Sample>> {
    let names = searcher.list_group_attribute_names();
    let (name, number) = (names[query.number as usize / 2 % names.len()], query.number);
    let Some(query) = searcher.complete_ground_truth(query).await? else { return Ok(None) };
    let groups = find_nearest_groups(searcher, &query, number, name).await?;
    if groups.len() < 2 {
        return Ok(None);
    }
    let Some(mut output) = searcher.search_groups(&query, name, groups.len(), settings).await? else {
        return Ok(None);
    };
    // A row that is not the nearest of its group is wrong, even if it is nearer than the last group.
    // The first group is that of the query's own row, which any search finds.
    let exact_distances = Vec::from_iter(groups[1..].iter().map(|&(_, distance)| distance));
    let tolerance = output.tie_tolerance;
    output.hits.retain(|hit| exact_distances.iter().any(|exact| (hit.distance - exact).abs() <= tolerance));
    Ok(Some(Sample::new(&output, &exact_distances, false)))
}

/// Returns up to [`RECALL_DEPTH`] nearest groups by the attribute `name`: those of the known neighbors of `query`, and
/// if they are too few, those of the nearest rows outside of them.
async fn find_nearest_groups(
    searcher: &impl Searcher,
    query: &ExactQuery,
    query_number: u32,
    name: &str,
) -> Result<Vec<Group>> {
    // A search with groups cannot leave out the query's own row.
    let own_row = query.excluded_id.clone().map(|id| (id, 0.0));
    let mut rows = Vec::from_iter(own_row.into_iter().chain(query.neighbors.get_rows().iter().cloned()));
    if let Some((RowId::Text(_), _)) = rows.first() {
        // Each long id may load a page.
        rows.truncate(RANGE_NEIGHBOR_COUNT);
    }
    let mut groups = Vec::new();
    add_groups(searcher, name, &rows, &mut groups).await?;
    if (1..RECALL_DEPTH).contains(&groups.len()) {
        let filter = !create_group_filter(name, &groups);
        let rows = searcher.find_exact_rows(query, query_number, filter).await?;
        add_groups(searcher, name, &rows.unwrap_or_default(), &mut groups).await?;
    }
    groups.truncate(RECALL_DEPTH);
    Ok(groups)
}

/// Appends the groups of the ascending `rows` that `groups` lacks.
async fn add_groups(
    searcher: &impl Searcher,
    name: &str,
    rows: &[(RowId, f32)],
    groups: &mut Vec<Group>,
) -> Result<()> {
    let values = searcher.select_values(name, rows.iter().map(|(id, _)| id.clone()).collect()).await?;
    for (id, distance) in rows {
        if let Some(value) = values.get(id)
            && groups.iter().all(|(known_value, _)| known_value != value)
        {
            groups.push((value.clone(), *distance));
        }
    }
    Ok(())
}

fn create_group_filter(name: &str, groups: &[Group]) -> Filter {
    let values = Vec::from_iter(groups.iter().filter_map(|(value, _)| value.clone()));
    let has_missing_value = values.len() < groups.len();
    let has_value = Filter::compare(name, Operator::In, Value::Array(values));
    let is_missing = Filter::Compare { attribute: name.to_owned(), operator: Operator::Eq, value: None };
    if has_missing_value { Filter::Or(vec![has_value, is_missing]) } else { has_value }
}
