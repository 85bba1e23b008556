//! The check of a delete filter against the rows of committed imports, which cannot be selected yet.

use std::collections::BTreeSet;

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Filter, Operator, RowBatch};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::{Head, ImportState, find_import, list_committed_imports};

/// Returns [`ImportState::common_attribute_hashes`] once `import` also has `rows`.
pub fn find_common_attributes(import: &ImportState, rows: &RowBatch) -> Option<BTreeSet<u64>> {
    let known_hashes = import.common_attribute_hashes.as_ref();
    let Some(first_row) = rows.attributes.first() else { return known_hashes.cloned() };
    let names = first_row.iter().map(|(name, _)| name);
    let common_names = names.filter(|name| rows.attributes.iter().all(|row| row.get(name).is_some()));
    let hashes = common_names.map(|name| xxh3_64(name.as_bytes()));
    Some(hashes.filter(|hash| known_hashes.is_none_or(|known| known.contains(hash))).collect())
}

/// Fails if the conformed `filter` can match a row of a committed import of `head` only because a missing attribute
/// sorts before every value. For a visible row, that is an invalid request.
pub(super) fn check_pending_range_delete(head: &Head, filter: &Filter) -> Result<()> {
    for (job_id, _) in list_committed_imports(head) {
        let Some(common_hashes) = &find_import(head, job_id)?.common_attribute_hashes else { continue };
        for name in filter.clone().exclude_missing_from_ranges() {
            if !common_hashes.contains(&xxh3_64(name.as_bytes()))
                && evaluate_without_attribute(filter, &name, false) == Evaluation::DependsOnRange
            {
                let message = format!(
                    "delete_by_filter has a range condition on {name:?}, which some rows of import {job_id} lack, so \
                     it cannot be checked until that import is published. To keep such rows, use \
                     [\"And\", [condition, [{name:?}, \"NotEq\", null]]]; to delete them too, use \
                     [\"Or\", [condition, [{name:?}, \"Eq\", null]]]"
                );
                return Err(Error::new(ErrorCode::WriteBacklog, message));
            }
        }
    }
    Ok(())
}

/// The value of a filter for a row of which only the lack of one attribute is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evaluation {
    Constant(bool),
    DependsOnOtherConditions,
    DependsOnRange,
}

/// Evaluates `filter`, or with `is_negated` its negation, for a row without the attribute `name`.
fn evaluate_without_attribute(filter: &Filter, name: &str, is_negated: bool) -> Evaluation {
    match filter {
        Filter::Not(child) => evaluate_without_attribute(child, name, !is_negated),
        Filter::And(children) | Filter::Or(children) => {
            let deciding_value = matches!(filter, Filter::Or(_)) != is_negated;
            let values = children.iter().map(|child| evaluate_without_attribute(child, name, is_negated));
            let value = values.max_by_key(|&value| (value == Evaluation::Constant(deciding_value), value));
            value.unwrap_or(Evaluation::Constant(!deciding_value))
        }
        Filter::Compare { attribute, operator, value } if attribute == name => {
            match (operator, value, is_negated) {
                (Operator::Lt | Operator::Lte, _, false) | (Operator::Gt | Operator::Gte, _, true) => {
                    Evaluation::DependsOnRange
                }
                (Operator::Lt | Operator::Lte | Operator::Gt | Operator::Gte, ..) => {
                    Evaluation::Constant(false)
                }
                (Operator::Eq, None, _) => Evaluation::Constant(!is_negated),
                (Operator::NotEq, None, _) => Evaluation::Constant(is_negated),
                _ => Evaluation::DependsOnOtherConditions,
            }
        }
        _ => Evaluation::DependsOnOtherConditions,
    }
}
