//! The documented result of each kind of read, computed from whole rows.

use std::cmp::Ordering;

use pagevec_index::{Hit, SearchRequest, Strategy, Value};
use pagevec_node::{
    FoundRow, GroupCount, GroupCountRequest, GroupLimit, LookupRequest, ReadRequest, ReadResult, SortKey,
};

use crate::labels::find_label_ranking;
use crate::ranking_model::check_text_hits_after;
use crate::reads::DISTANCE_TOLERANCE;
use crate::table::Shape;

/// Panics unless `result` is a permitted answer to `request`. `rows` are the live rows with all their fields, and the
/// request must include those fields, unless it is a lookup with `attribute_names`, and have a conformed filter.
pub fn check_read(shape: Shape, rows: &[FoundRow], request: &ReadRequest, result: &ReadResult) {
    check_read_after(shape, rows, request, result, &[]);
}

/// Like [`check_read`], but `earlier_rows` count toward the group limit.
pub(crate) fn check_read_after(
    shape: Shape,
    rows: &[FoundRow],
    request: &ReadRequest,
    result: &ReadResult,
    earlier_rows: &[FoundRow],
) {
    let is_match = |row: &&FoundRow| {
        request.get_filter().is_none_or(|filter| filter.matches(&row.id, row.attributes.as_ref().unwrap()))
    };
    let all_rows = rows;
    let rows = Vec::from_iter(rows.iter().filter(is_match));
    let expected = match (request, result) {
        (ReadRequest::TextSearch(request), ReadResult::Hits(hits)) => {
            return check_text_hits_after(
                &Vec::from_iter(all_rows),
                &find_label_ranking(request),
                request,
                hits,
                earlier_rows,
            );
        }
        (ReadRequest::Search { request, offset, group_limit }, ReadResult::Hits(hits)) => {
            return check_hits(shape, rows, request, *offset, group_limit.as_ref(), hits, earlier_rows);
        }
        (ReadRequest::Search { .. } | ReadRequest::TextSearch(_), _) => {
            panic!("{request:?} returned {result:?}")
        }
        (ReadRequest::Lookup(request), _) => ReadResult::Rows(look_up_rows(rows, request, earlier_rows)),
        (ReadRequest::Count(_), _) => ReadResult::Count(rows.len() as u64),
        (ReadRequest::GroupCounts(request), _) => ReadResult::Groups(count_groups(&rows, request)),
    };
    assert_eq!(*result, expected, "{request:?}");
}

pub(crate) fn get_value<'a>(row: &'a FoundRow, name: &str) -> Option<&'a Value> {
    row.attributes.as_ref()?.get(name)
}

pub(crate) fn apply_group_limit(
    rows: &mut Vec<&FoundRow>,
    limit: Option<&GroupLimit>,
    earlier_rows: &[FoundRow],
) {
    let Some(GroupLimit { attributes, max_row_count }) = limit else { return };
    let get_group = |row| Vec::from_iter(attributes.iter().map(|name| get_value(row, name)));
    let mut groups = Vec::from_iter(earlier_rows.iter().map(get_group));
    rows.retain(|row| {
        let group = get_group(row);
        let is_admitted = groups.iter().filter(|other| **other == group).count() < *max_row_count;
        groups.extend(is_admitted.then_some(group));
        is_admitted
    });
}

fn orient(order: Ordering, is_descending: bool) -> Ordering {
    if is_descending { order.reverse() } else { order }
}

pub(crate) fn compare_sort_keys(left: &FoundRow, right: &FoundRow, sort_keys: &[SortKey]) -> Ordering {
    let compare_values = |key: &SortKey| {
        let order = get_value(left, &key.attribute).partial_cmp(&get_value(right, &key.attribute));
        orient(order.expect("values are finite"), key.is_descending)
    };
    sort_keys.iter().map(compare_values).fold(Ordering::Equal, Ordering::then)
}

fn look_up_rows(
    mut rows: Vec<&FoundRow>,
    request: &LookupRequest,
    earlier_rows: &[FoundRow],
) -> Vec<FoundRow> {
    rows.sort_by(|left, right| orient(left.id.cmp(&right.id), request.descending));
    rows.sort_by(|left, right| compare_sort_keys(left, right, &request.sort_keys));
    apply_group_limit(&mut rows, request.group_limit.as_ref(), earlier_rows);
    let mut rows = Vec::from_iter(rows.into_iter().take(request.limit).skip(request.offset).cloned());
    for row in &mut rows {
        row.vector.take_if(|_| !request.include_vector);
        if let Some((attributes, names)) = row.attributes.as_mut().zip(request.attribute_names.as_ref()) {
            attributes.retain(|name| names.iter().any(|other| other == name));
        }
    }
    rows
}

fn count_groups(rows: &[&FoundRow], request: &GroupCountRequest) -> Vec<GroupCount> {
    let mut memberships = Vec::new();
    for row in rows {
        let mut groups = vec![Vec::new()];
        for key in &request.keys {
            let values = get_value(row, &key.attribute)
                .map_or(vec![None], |value| value.get_elements().iter().cloned().map(Some).collect());
            let extend_group = |group: &Vec<_>| {
                Vec::from_iter(values.iter().map(|value| group.iter().chain([value]).cloned().collect()))
            };
            groups = groups.iter().flat_map(extend_group).collect();
        }
        groups.sort_by(|left, right| left.partial_cmp(right).expect("values are finite"));
        groups.dedup();
        memberships.extend(groups);
    }
    memberships.sort_by(|left, right| left.partial_cmp(right).expect("values are finite"));
    let groups = memberships.chunk_by(|left, right| left == right).take(request.limit);
    groups.map(|members| GroupCount { values: members[0].clone(), row_count: members.len() as u64 }).collect()
}

/// Returns all `rows` that `group_limit` admits with their distances from `vector`, nearest first.
pub fn rank_rows<'a>(
    shape: Shape,
    rows: impl IntoIterator<Item = &'a FoundRow>,
    vector: &[f32],
    group_limit: Option<&GroupLimit>,
) -> Vec<(f64, &'a FoundRow)> {
    let add_distance =
        |row: &'a FoundRow| (shape.compute_distance(vector, row.vector.as_ref().unwrap()), row);
    let mut ranked = Vec::from_iter(rows.into_iter().map(add_distance));
    ranked.sort_by(|left, right| left.0.total_cmp(&right.0).then_with(|| left.1.id.cmp(&right.1.id)));
    let mut rows = ranked.into_iter().map(|(_, row)| row).collect();
    apply_group_limit(&mut rows, group_limit, &[]);
    rows.into_iter().map(add_distance).collect()
}

fn check_hits(
    shape: Shape,
    rows: Vec<&FoundRow>,
    request: &SearchRequest,
    offset: usize,
    group_limit: Option<&GroupLimit>,
    hits: &[Hit],
    earlier_rows: &[FoundRow],
) {
    let context = format!("{request:?}, offset {offset}, {group_limit:?}");
    let ranked = rank_rows(shape, rows.iter().copied(), &request.vector, None);
    let mut admitted_rows = ranked.into_iter().map(|(_, row)| row).collect();
    apply_group_limit(&mut admitted_rows, group_limit, earlier_rows);
    let expected = rank_rows(shape, admitted_rows, &request.vector, None);
    let (limit, is_exact) =
        (request.distance_limit.unwrap_or(f32::INFINITY), request.strategy == Strategy::Exhaustive);
    let [min_count, max_count] = [-DISTANCE_TOLERANCE, DISTANCE_TOLERANCE].map(|margin| {
        expected
            .iter()
            .take(request.top_k)
            .skip(offset)
            .filter(|row| row.0 <= f64::from(limit) + margin)
            .count()
    });
    assert!(
        (min_count..=max_count).contains(&hits.len()),
        "{} of {max_count} rows for {context}",
        hits.len()
    );
    assert!(
        hits.is_sorted_by(|left, right| (left.distance, &left.id) < (right.distance, &right.id)),
        "{context}"
    );
    let mut hit_rows = Vec::new();
    for (hit, (nearest_distance, _)) in hits.iter().zip(&expected[offset.min(expected.len())..]) {
        let row = *rows.iter().find(|row| row.id == hit.id).expect("a hit is not live, or fails the filter");
        assert_eq!((&hit.vector, &hit.attributes), (&row.vector, &row.attributes), "{context}");
        let distance = shape.compute_distance(&request.vector, row.vector.as_ref().unwrap());
        let tolerance = DISTANCE_TOLERANCE * distance.max(1.0);
        assert!(hit.distance <= limit && (distance - f64::from(hit.distance)).abs() < tolerance, "{hit:?}");
        assert!(!is_exact || (distance - nearest_distance).abs() < tolerance, "{hit:?} for {context}");
        hit_rows.push(row);
    }
    apply_group_limit(&mut hit_rows, group_limit, earlier_rows);
    assert_eq!(hit_rows.len(), hits.len(), "a group exceeds the limit of {context}");
}
