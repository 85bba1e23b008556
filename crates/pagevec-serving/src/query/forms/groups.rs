//! The groups of a [`GroupLimit`], which both kinds of search apply.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_error::Result;
use pagevec_index::{AttributeOutput, Filter, Operator, RowLocation, ScalarType, Value, ValueKey};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use crate::query::version_reader::VersionReader;
use crate::request::GroupLimit;

/// The value of each attribute of a [`GroupLimit`].
pub(super) type Group = Vec<ValueKey>;

impl VersionReader<'_> {
    /// Returns the group of each of the live `rows` by its run id and position, without the patches of the log.
    pub(super) async fn fetch_indexed_groups(
        self,
        limit: &GroupLimit,
        rows: Vec<RowLocation>,
    ) -> Result<FxHashMap<(u128, u32), Group>> {
        let mut positions = BTreeMap::<_, RoaringBitmap>::new();
        rows.iter().for_each(|row| _ = positions.entry(row.run_id).or_default().insert(row.position));
        let (attributes, output) = (limit.attributes.clone(), AttributeOutput::RowsAt(positions));
        let reply =
            self.service.select_located_rows(self.namespace, self.version, attributes, output).await?;
        let rows = reply.rows.into_iter();
        Ok(rows.map(|row| ((row.record.artifact_id, row.position), row.keys)).collect())
    }
}

impl GroupLimit {
    /// Returns the filter for the rows of `groups`. `types` is the result of [`Self::get_types`].
    pub(super) fn create_filter(&self, types: &[ScalarType], groups: &BTreeSet<Group>) -> Filter {
        self.create_nested_filter(types, &Vec::from_iter(groups), 0)
    }

    /// Matches the rows of the sorted `groups`, among those with their common first `depth` values.
    fn create_nested_filter(&self, types: &[ScalarType], groups: &[&Group], depth: usize) -> Filter {
        let attribute = &self.attributes[depth];
        let mut alternatives = Vec::new();
        let mut values = Vec::new();
        for groups in groups.chunk_by(|left, right| left[depth] == right[depth]) {
            let is_equal =
                |value| Filter::Compare { attribute: attribute.clone(), operator: Operator::Eq, value };
            match groups[0][depth].to_scalar(types[depth]) {
                value if depth + 1 < types.len() => {
                    alternatives.push(Filter::And(vec![
                        is_equal(value),
                        self.create_nested_filter(types, groups, depth + 1),
                    ]));
                }
                Some(value) => values.push(value),
                None => alternatives.push(is_equal(None)),
            }
        }
        if !values.is_empty() {
            alternatives.push(Filter::compare(attribute, Operator::In, Value::Array(values)));
        }
        if alternatives.len() == 1 { alternatives.swap_remove(0) } else { Filter::Or(alternatives) }
    }
}
