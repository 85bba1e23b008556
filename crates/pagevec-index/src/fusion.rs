//! Merges ranked lists by reciprocal rank fusion.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::{Hit, RowId};

/// Scores a row with the sum of `weight / (rank_constant + rank)` over the lists that have it. Ranks start at 1.
#[derive(Debug)]
pub struct RankFusion {
    pub rank_constant: u32,
    /// One per list, each finite.
    pub weights: Vec<f64>,
    pub offset: usize,
    pub limit: usize,
}

impl RankFusion {
    /// Returns the rows of `lists` by descending score and then by id. A row has the fields of all its occurrences, and
    /// its score as `distance`.
    pub fn fuse_lists(&self, lists: impl IntoIterator<Item = Vec<Hit>>) -> Vec<Hit> {
        let mut rows_by_id = BTreeMap::<RowId, (f64, Hit)>::new();
        for (list, weight) in lists.into_iter().zip(&self.weights) {
            for (row, rank) in list.into_iter().zip(1u32..) {
                let score = weight / (f64::from(self.rank_constant) + f64::from(rank));
                match rows_by_id.entry(row.id.clone()) {
                    Entry::Vacant(entry) => _ = entry.insert((score, row)),
                    Entry::Occupied(entry) => {
                        let (total_score, merged_row) = entry.into_mut();
                        *total_score += score;
                        merged_row.vector = merged_row.vector.take().or(row.vector);
                        for (name, value) in row.attributes.iter().flat_map(|attributes| attributes.iter()) {
                            merged_row.attributes.get_or_insert_default().insert(name, value.clone());
                        }
                    }
                }
            }
        }
        let set_score = |(score, row): (f64, Hit)| Hit { distance: score as f32, ..row };
        let mut rows = Vec::from_iter(rows_by_id.into_values().map(set_score));
        rows.sort_by(|left, right| right.distance.total_cmp(&left.distance));
        rows.into_iter().skip(self.offset).take(self.limit).collect()
    }
}
