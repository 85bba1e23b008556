//! Limits on rows and filters. Input beyond a limit is refused before anything is written.

/// Components of a vector.
pub const MAX_DIMENSION: usize = pagevec_vector::MAX_DIMENSION;
/// Largest vector norm. Squared distances and their sums stay far from `f32` overflow.
pub const MAX_VECTOR_NORM: f32 = 1e15;
/// Smallest vector norm under the cosine metric. Squared norms stay far from `f32` underflow.
pub const MIN_COSINE_VECTOR_NORM: f32 = 1e-15;
/// Bytes of a string id.
pub const MAX_ID_BYTES: usize = 512;
/// Attributes of a namespace, excluding the id and the vector.
pub const MAX_ATTRIBUTE_COUNT: usize = 128;
/// Bytes of an attribute name.
pub const MAX_ATTRIBUTE_NAME_BYTES: usize = 128;
/// Bytes of one filterable string, whether it is a value or an array element.
pub const MAX_FILTERABLE_STRING_BYTES: usize = 4096;
/// Bytes of all attribute names and values of one row.
pub const MAX_ROW_ATTRIBUTE_BYTES: usize = 1 << 20;
/// Ids in the `deletes` of one write. Every query node holds them until they are indexed.
pub const MAX_DELETE_COUNT: usize = 1 << 20;
/// Nesting depth of `And`, `Or` and `Not`.
pub const MAX_FILTER_DEPTH: usize = 32;
/// Conditions of one filter, and its connectives with fewer than two operands.
pub const MAX_FILTER_NODE_COUNT: usize = 1024;
/// Attribute values in all lists of one filter.
pub const MAX_FILTER_VALUE_COUNT: usize = 65_536;
/// Globs and regular expressions of one filter.
pub const MAX_FILTER_PATTERN_COUNT: usize = 16;
/// Tokens in all operands of one filter. Each can cost two reads per segment.
pub const MAX_FILTER_TOKEN_COUNT: usize = pagevec_text::MAX_QUERY_TOKEN_COUNT;
/// Ids in all lists of one filter.
pub const MAX_FILTER_ID_COUNT: usize = 1 << 20;
/// Rows that one write patches by id.
pub const MAX_PATCH_COUNT: usize = 50_000;
/// Memory of the patches of one write. Every query node holds them until they are indexed.
pub const MAX_PATCH_BYTES: usize = 64 << 20;
