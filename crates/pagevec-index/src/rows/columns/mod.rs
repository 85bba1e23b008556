//! Compact in-memory columns of ids and attributes, on which filters run.
//!
//! Every scalar maps to a [`Key`], a number or a byte string that sorts as the value does. Columns store keys,
//! or dictionary codes that sort as the keys do, so every condition becomes a range or set test on integers.
//! Decoding validates a column, so that no later access can panic.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

mod attribute;
mod dictionary;
mod id;
mod id_hash;
mod key;
mod packed;
mod range_index;
mod row_list;
mod row_mask;
mod scalar_test;
mod set;
mod value_key;

pub use attribute::AttributeColumn;
pub(super) use attribute::CodeTest;
pub use id::IdColumn;
pub(crate) use id_hash::{IdHash, IdHashTables};
pub(crate) use key::{Key, KeyArray};
pub(crate) use packed::PackedIntegers;
use pagevec_vector::collect_mask;
pub(crate) use pagevec_vector::iterate_set_bits;
use range_index::RangeIndex;
pub(crate) use row_list::RowList;
pub(crate) use row_mask::RowMask;
pub(super) use scalar_test::{ScalarColumn, ScalarTest};
pub(crate) use set::NumberSet;
pub use value_key::ValueKey;

/// A mask of the lowest `count` bits, for `count` from 1 to 64.
pub(crate) fn fill_low_bits(count: usize) -> u64 {
    u64::MAX >> (64 - count)
}

/// Clears the set bits of `mask` whose index does not satisfy `keep`.
pub(crate) fn retain_set_bits(mask: u64, keep: impl Fn(usize) -> bool) -> u64 {
    iterate_set_bits(mask).fold(0, |kept, index| kept | u64::from(keep(index)) << index)
}
