//! The documented scores of a keyword search and of a rank fusion, computed from whole rows. Only letters and digits
//! form words.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_index::{Hit, RankFusion, RowId};
use pagevec_node::{FoundRow, ReadResult, TextSearchRequest};
use serde_json::Value as Json;

use crate::read_model::apply_group_limit;

/// The relative error of a score, which the product computes in `f32`.
const SCORE_TOLERANCE: f64 = 1e-5;

fn split_words(text: &str) -> Vec<String> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

/// Keeps the four leading bits of the part above 24.
fn round_length(token_count: usize) -> f64 {
    let Some(excess @ 1..) = token_count.checked_sub(24) else { return token_count as f64 };
    let shift = excess.ilog2().saturating_sub(3);
    (24 + (excess >> shift << shift)) as f64
}

fn score_clause(rows: &[&FoundRow], attribute: &str, operand: &str, last_as_prefix: bool) -> Vec<f64> {
    let list_words = |row: &&FoundRow| {
        let value = row.attributes.as_ref().unwrap().get(attribute);
        let elements = value.into_iter().flat_map(|value| value.get_elements());
        Vec::from_iter(elements.flat_map(|element| split_words(element.to_json().as_str().unwrap())))
    };
    let texts = Vec::from_iter(rows.iter().map(list_words));
    let row_count = texts.iter().filter(|words| !words.is_empty()).count() as f64;
    let mean_length = texts.iter().map(|words| round_length(words.len())).sum::<f64>() / row_count;
    let mut terms = split_words(operand);
    let prefix = terms.pop_if(|_| last_as_prefix);
    let has_prefix = |word: &String| prefix.as_ref().is_some_and(|prefix| word.starts_with(prefix));
    let mut scores = Vec::from_iter(texts.iter().map(|words| f64::from(words.iter().any(has_prefix))));
    for term in BTreeSet::from_iter(terms) {
        let term_row_count = texts.iter().filter(|words| words.contains(&term)).count() as f64;
        let rarity = (1.0 + (row_count - term_row_count + 0.5) / (term_row_count + 0.5)).ln();
        for (score, words) in scores.iter_mut().zip(&texts).filter(|(_, words)| words.contains(&term)) {
            let frequency = words.iter().filter(|word| **word == term).count() as f64;
            let relative_length = round_length(words.len()) / mean_length;
            *score += rarity * frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * relative_length));
        }
    }
    scores
}

/// Returns the value of `rank_by` for each of `rows`, which are also those of the statistics.
fn score_rows(rows: &[&FoundRow], rank_by: &Json) -> Vec<f64> {
    if rank_by[1] == "BM25" {
        let last_as_prefix = rank_by[3]["last_as_prefix"] == true;
        return score_clause(
            rows,
            rank_by[0].as_str().unwrap(),
            rank_by[2].as_str().unwrap(),
            last_as_prefix,
        );
    }
    if let Some(weight) = rank_by[1].as_f64() {
        return score_rows(rows, &rank_by[2]).into_iter().map(|score| weight * score).collect();
    }
    let combine = if rank_by[0] == "Sum" { std::ops::Add::add } else { f64::max };
    let operands = rank_by[1].as_array().unwrap().iter().map(|operand| score_rows(rows, operand));
    operands
        .reduce(|left, right| left.into_iter().zip(right).map(|(left, right)| combine(left, right)).collect())
        .unwrap()
}

/// Panics unless `hits` answer `request`, whose ranking is `rank_by`. `rows` are those of the statistics, with all their
/// fields. The request must include those fields and have a conformed filter.
pub fn check_text_hits(rows: &[&FoundRow], rank_by: &Json, request: &TextSearchRequest, hits: &[Hit]) {
    check_text_hits_after(rows, rank_by, request, hits, &[]);
}

/// Like [`check_text_hits`], but `earlier_rows` count toward the group limit.
pub(crate) fn check_text_hits_after(
    rows: &[&FoundRow],
    rank_by: &Json,
    request: &TextSearchRequest,
    hits: &[Hit],
    earlier_rows: &[FoundRow],
) {
    let context = format!("{rank_by}, {:?}, rows {}..{}", request.filter, request.offset, request.top_k);
    let is_match = |(score, row): &(f64, &&FoundRow)| {
        let attributes = row.attributes.as_ref().unwrap();
        *score > 0.0 && request.filter.as_ref().is_none_or(|filter| filter.matches(&row.id, attributes))
    };
    let mut ranked = Vec::from_iter(score_rows(rows, rank_by).into_iter().zip(rows).filter(is_match));
    ranked.sort_by(|(left_score, left), (right_score, right)| {
        right_score.total_cmp(left_score).then_with(|| left.id.cmp(&right.id))
    });
    let ranks_by_id = BTreeMap::from_iter(ranked.iter().map(|(_, row)| &row.id).zip(0..));
    let mut admitted_rows = Vec::from_iter(ranked.iter().map(|&(_, &row)| row));
    apply_group_limit(&mut admitted_rows, request.group_limit.as_ref(), earlier_rows);
    let expected_ranks =
        admitted_rows.iter().take(request.top_k).skip(request.offset).map(|row| ranks_by_id[&row.id]);
    assert_eq!(hits.len(), expected_ranks.len(), "{context}");
    assert!(
        hits.is_sorted_by(|left, right| (right.distance, &left.id) < (left.distance, &right.id)),
        "{context}"
    );
    for (hit, expected_rank) in hits.iter().zip(expected_ranks) {
        let rank = *ranks_by_id.get(&hit.id).unwrap_or_else(|| panic!("{hit:?} does not match {context}"));
        let (score, row) = ranked[rank];
        let is_close = |other: f64| (other - score).abs() <= SCORE_TOLERANCE * score;
        assert!(is_close(hit.distance.into()), "{hit:?} should score {score} for {context}");
        assert_eq!((&hit.vector, &hit.attributes), (&row.vector, &row.attributes), "{context}");
        // Only rounding can change the order, and only among rows whose exact scores are not all equal.
        let (expected_score, _) = ranked[expected_rank];
        let has_near_tie = || ranked.iter().any(|&(other, _)| other != score && is_close(other));
        assert!(
            rank == expected_rank || (is_close(expected_score) && has_near_tie()),
            "{hit:?} should have rank {rank}, not {expected_rank}, for {context}"
        );
    }
}

/// Fuses the lists of rows among `results`, and panics unless that gives the documented rows. `rows` are the live ones,
/// with all their fields. `variant` selects the options.
pub(crate) fn check_fusion(rows: &[FoundRow], results: &[ReadResult], variant: usize) {
    let create_hit = |FoundRow { id, vector, attributes }| Hit { id, distance: 0.0, vector, attributes };
    let lists = Vec::from_iter(results.iter().filter_map(|result| match result {
        ReadResult::Hits(hits) => Some(hits.clone()),
        ReadResult::Rows(rows) => Some(rows.iter().cloned().map(create_hit).collect()),
        ReadResult::Count(_) | ReadResult::Groups(_) => None,
    }));
    let fusion = RankFusion {
        rank_constant: [60, 1][variant % 2],
        weights: (0..lists.len()).map(|index| 1.0 + (index * (variant % 3)) as f64).collect(),
        offset: variant % 5 / 3,
        limit: [usize::MAX, 10][variant % 7 / 4],
    };
    let compute_score = |id: &RowId| -> f64 {
        let ranks = lists.iter().map(|list| list.iter().position(|hit| hit.id == *id).map(|index| index + 1));
        let terms = ranks.zip(&fusion.weights);
        terms.filter_map(|(rank, weight)| Some(weight / (fusion.rank_constant as usize + rank?) as f64)).sum()
    };
    // A row has the fields that any list includes.
    let score_row = |row: &FoundRow| {
        let occurrences = lists.iter().flatten().filter(|hit| hit.id == row.id);
        let listed_attributes = Vec::from_iter(occurrences.clone().flat_map(|hit| &hit.attributes));
        let mut attributes = row.attributes.clone().filter(|_| !listed_attributes.is_empty());
        if let Some(attributes) = &mut attributes {
            attributes.retain(|name| listed_attributes.iter().any(|listed| listed.get(name).is_some()));
        }
        let vector = row.vector.clone().filter(|_| occurrences.clone().any(|hit| hit.vector.is_some()));
        Hit { id: row.id.clone(), distance: compute_score(&row.id) as f32, vector, attributes }
    };
    let listed_ids = BTreeSet::from_iter(lists.iter().flatten().map(|hit| &hit.id));
    let mut expected = Vec::from_iter(rows.iter().filter(|row| listed_ids.contains(&row.id)).map(score_row));
    expected.sort_by(|left, right| right.distance.total_cmp(&left.distance).then(left.id.cmp(&right.id)));
    let expected = Vec::from_iter(expected.into_iter().skip(fusion.offset).take(fusion.limit));
    assert_eq!(fusion.fuse_lists(lists), expected, "{fusion:?}");
}
