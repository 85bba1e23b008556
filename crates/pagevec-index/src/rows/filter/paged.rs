//! The conditions of a filter whose keys a segment may store in pages.

use std::sync::Arc;

use super::{Filter, IdSet, Test, TextCondition};
use crate::rows::columns::{Key, RowMask};
use crate::rows::{ID_FIELD, RowId};

/// A condition on the id, without its negation.
pub enum IdCondition<'a> {
    Member(Arc<IdSet>),
    Below { key: Key<'a>, is_inclusive: bool },
}

/// The result of a condition on the rows whose overlay changes its attribute.
pub struct PatchedMatches {
    pub patched_rows: RowMask,
    /// A subset of `patched_rows`.
    pub matching_rows: RowMask,
}

/// The loaded key pages of one segment. Each method returns `None` if the keys are not stored in pages.
pub trait PagedKeys {
    fn match_ids(&self, condition: &IdCondition<'_>) -> Option<RowMask>;

    /// Evaluates `condition`, which compares `attribute`. Returns `None` if no overlay changes that attribute.
    fn match_patched_rows(&self, attribute: &str, condition: &Filter) -> Option<PatchedMatches>;

    /// Returns the rows that satisfy `condition`, with their overlay applied. It may omit those for which another
    /// condition decides the filter.
    fn match_text(&self, condition: &TextCondition) -> RowMask;

    /// Returns the index of `key` in the dictionary of `attribute`, or as the error the number of smaller keys.
    fn search_dictionary(&self, attribute: &str, key: Key<'_>) -> Option<Result<u64, u64>>;
}

impl Filter {
    /// Returns the leaves.
    pub(crate) fn list_conditions(&self) -> Vec<&Self> {
        match self {
            Self::And(children) | Self::Or(children) => {
                children.iter().flat_map(Self::list_conditions).collect()
            }
            Self::Not(child) => child.list_conditions(),
            Self::Compare { .. } | Self::IdIn(_) | Self::Text(_) => vec![self],
        }
    }

    /// Returns the operands of this node if it compares `field`.
    pub(crate) fn list_operand_keys(&self, field: &str) -> impl Iterator<Item = Key<'_>> + use<'_> {
        let operands = match self {
            Self::Compare { attribute, value: Some(value), .. } if attribute == field => value.get_elements(),
            _ => &[],
        };
        operands.iter().filter_map(Key::from_value)
    }

    /// Returns `None` unless this node compares the id with a value.
    pub(crate) fn to_id_condition(&self) -> Option<IdCondition<'_>> {
        match self {
            Self::IdIn(set) => Some(IdCondition::Member(set.clone())),
            Self::Compare { attribute, operator, value: Some(value) } if attribute == ID_FIELD => {
                Some(match operator.decompose().0 {
                    Test::Member => {
                        let ids = value.get_elements().iter().flat_map(|id| RowId::try_from(id.clone()));
                        IdCondition::Member(Arc::new(IdSet::new(ids.collect())))
                    }
                    test => IdCondition::Below {
                        key: Key::from_value(value)?,
                        is_inclusive: test == Test::LessOrEqual,
                    },
                })
            }
            _ => None,
        }
    }
}
