//! Parameters and results of the public `Node` operations.

use std::collections::BTreeMap;

use pagevec_catalog::Publication;
use pagevec_error::Error;
use pagevec_index::{
    Attributes, Filter, Hit, IdList, InvalidInput, Ranking, RowId, ScalarType, Schema, SearchRequest, Value,
};
use serde::{Deserialize, Serialize};

use crate::cursor::Continuation;
use crate::retention::PurgeStatus;
use crate::write::WriteTargets;

/// The result of a committed write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteOutcome {
    /// The version that committed the write.
    pub version: u64,
    /// Number of upserted rows.
    pub upserted_count: u64,
    /// Number of rows patched by id, plus those patched by filter.
    pub patched_count: u64,
    /// Number of ids in `deletes`, plus the rows that the delete filter matched. Without a condition, absent ids count.
    pub deleted_count: u64,
    /// Ids that the delete filter matched. `None` if the request omits them, or a lost reply of the committer had any.
    pub matched_ids: Option<IdList>,
    /// The changed ids of a patch or a conditional write. `None` for other writes, or if the committer's reply was lost.
    pub targets: Option<WriteTargets>,
    /// Whether a partial delete or patch has left rows that its filter matched.
    pub has_remaining_rows: bool,
}

/// Work counts of one query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueryStatistics {
    /// Range reads of row records that the query issued.
    pub store_reads: u64,
    /// Bytes of those reads.
    pub store_read_bytes: u64,
    /// Sequential rounds of reads.
    pub read_rounds: u32,
    /// Codes scanned in memory.
    pub scanned_code_count: u64,
    /// Live rows in the unindexed log.
    pub unindexed_row_count: u64,
    /// Rows in the namespace. An unindexed overwrite or delete still counts the old row.
    pub approximate_row_count: u64,
}

/// The result of a nearest-neighbor query.
#[derive(Clone, Debug)]
pub struct QueryOutcome {
    /// The version that the query read.
    pub version: u64,
    /// Nearest first, ties in id order.
    pub hits: Vec<Hit>,
    /// Work counts.
    pub statistics: QueryStatistics,
}

/// One of the reads that a request makes at one version.
#[derive(Clone, Debug)]
pub enum ReadRequest {
    /// The nearest rows, without the first `offset` of the `request.top_k`.
    Search {
        request: SearchRequest,
        offset: usize,
        group_limit: Option<GroupLimit>,
    },
    TextSearch(TextSearchRequest),
    Lookup(LookupRequest),
    Count(Option<Filter>),
    GroupCounts(GroupCountRequest),
}

impl From<SearchRequest> for ReadRequest {
    fn from(request: SearchRequest) -> Self {
        Self::Search { request, offset: 0, group_limit: None }
    }
}

impl ReadRequest {
    pub fn get_filter(&self) -> Option<&Filter> {
        match self {
            Self::Search { request: SearchRequest { filter, .. }, .. }
            | Self::TextSearch(TextSearchRequest { filter, .. })
            | Self::Lookup(LookupRequest { filter, .. })
            | Self::Count(filter)
            | Self::GroupCounts(GroupCountRequest { filter, .. }) => filter.as_ref(),
        }
    }

    pub fn get_filter_mut(&mut self) -> Option<&mut Filter> {
        self.get_filter_field().as_mut()
    }

    /// Returns the request for those of its rows that also match `row_filter`.
    pub(crate) fn restrict_rows(&self, row_filter: &Filter) -> Self {
        let mut request = self.clone();
        let filter = request.get_filter_field();
        *filter = Some(match filter.take() {
            Some(filter) => Filter::And(vec![filter, row_filter.clone()]),
            None => row_filter.clone(),
        });
        request
    }

    fn get_filter_field(&mut self) -> &mut Option<Filter> {
        match self {
            Self::Search { request: SearchRequest { filter, .. }, .. }
            | Self::TextSearch(TextSearchRequest { filter, .. })
            | Self::Lookup(LookupRequest { filter, .. })
            | Self::Count(filter)
            | Self::GroupCounts(GroupCountRequest { filter, .. }) => filter,
        }
    }

    pub(crate) fn is_search(&self) -> bool {
        matches!(self, Self::Search { .. })
    }

    /// Returns whether it reads row records from the store.
    pub(crate) fn needs_records(&self) -> bool {
        match self {
            Self::Search { .. } => true,
            Self::TextSearch(search) => search.include_vector || search.include_attributes,
            Self::Lookup(lookup) => lookup.include_vector || lookup.include_attributes,
            Self::Count(_) | Self::GroupCounts(_) => false,
        }
    }
}

/// The result of a [`ReadRequest`], whose variants are in the same order. Both kinds of search return hits.
#[derive(Clone, Debug, PartialEq)]
pub enum ReadResult {
    Hits(Vec<Hit>),
    Rows(Vec<FoundRow>),
    Count(u64),
    Groups(Vec<GroupCount>),
}

/// The results of several reads.
#[derive(Clone, Debug)]
pub struct BatchOutcome {
    /// The version that all of them read.
    pub version: u64,
    /// In the order of the requests.
    pub results: Vec<ReadResult>,
    /// For each result that is a full page of rows, how its query continues.
    pub continuations: Vec<Option<Continuation>>,
    /// Work counts of all of them together.
    pub statistics: QueryStatistics,
}

/// Admits only the first `max_row_count` of the rows that are equal in all of the scalar `attributes`. Missing values
/// are equal.
#[derive(Clone, Debug)]
pub struct GroupLimit {
    /// At least one.
    pub attributes: Vec<String>,
    /// At least 1.
    pub max_row_count: usize,
}

impl GroupLimit {
    /// Returns the type of each attribute.
    pub(crate) fn get_types(&self, schema: &Schema) -> Result<Vec<ScalarType>, InvalidInput> {
        self.attributes.iter().map(|name| schema.get_column_type("limit.per", name, false)).collect()
    }
}

/// A scalar attribute that orders rows. A missing value is smaller than all others.
#[derive(Clone, Debug)]
pub struct SortKey {
    pub attribute: String,
    pub is_descending: bool,
}

/// An attribute whose values divide rows into groups.
#[derive(Clone, Debug)]
pub struct GroupKey {
    pub attribute: String,
    /// Whether it is an array. A row is then in the group of each distinct element.
    pub is_per_element: bool,
}

/// A query for the number of matching rows in each of the `limit` groups with the smallest values.
#[derive(Clone, Debug)]
pub struct GroupCountRequest {
    pub filter: Option<Filter>,
    pub keys: Vec<GroupKey>,
    pub limit: usize,
}

/// A group that has matching rows.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupCount {
    /// The value of each key.
    pub values: Vec<Option<Value>>,
    pub row_count: u64,
}

/// A query for the rows with the highest positive scores. [`Hit::distance`] is the score, and ties are in id order.
#[derive(Clone, Debug)]
pub struct TextSearchRequest {
    pub ranking: Ranking,
    pub filter: Option<Filter>,
    /// The maximum number of rows, the first `offset` included.
    pub top_k: usize,
    pub offset: usize,
    /// Applies before `top_k`.
    pub group_limit: Option<GroupLimit>,
    pub include_vector: bool,
    pub include_attributes: bool,
}

/// A query for rows in the order of `sort_keys`, and then of the id.
#[derive(Clone, Debug, Default)]
pub struct LookupRequest {
    /// Condition on the rows.
    pub filter: Option<Filter>,
    /// Maximum number of rows, including those that `offset` skips.
    pub limit: usize,
    /// Leading rows to skip. Their records are not read.
    pub offset: usize,
    /// The most significant one first.
    pub sort_keys: Vec<SortKey>,
    /// Applies before `limit`.
    pub group_limit: Option<GroupLimit>,
    /// Whether the largest ids come first.
    pub descending: bool,
    /// Whether to return vectors.
    pub include_vector: bool,
    /// Whether to return attributes.
    pub include_attributes: bool,
    /// Restricts those to these names. Without `include_vector`, they can then come from columns instead of records.
    pub attribute_names: Option<Vec<String>>,
}

/// A row that a lookup found.
#[derive(Clone, Debug, PartialEq)]
pub struct FoundRow {
    /// The id.
    pub id: RowId,
    /// The vector, if requested.
    pub vector: Option<Vec<f32>>,
    /// The attributes, if requested.
    pub attributes: Option<Attributes>,
}

/// The result of a lookup.
#[derive(Clone, Debug)]
pub struct LookupOutcome {
    /// The version that the lookup read.
    pub version: u64,
    /// The rows in the requested order.
    pub rows: Vec<FoundRow>,
    /// Work counts.
    pub statistics: QueryStatistics,
}

/// The result of a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CountOutcome {
    /// The version that the count read.
    pub version: u64,
    /// Exact number of matching rows.
    pub count: u64,
}

/// The state of a namespace at one version.
#[derive(Clone, Debug)]
pub struct NamespaceDescription {
    /// The version described.
    pub version: u64,
    /// The schema.
    pub schema: Schema,
    /// Wall-clock time of the creation.
    pub created_at_ms: u64,
    /// Wall-clock time of the last write or import.
    pub updated_at_ms: u64,
    /// Rows in the namespace. An unindexed overwrite or delete still counts the old row.
    pub approximate_row_count: u64,
    /// Size of their ids, vectors and attributes.
    pub approximate_logical_bytes: u64,
    /// Upserted and patched rows in the unindexed log.
    pub unindexed_row_count: u64,
    /// Size of the unindexed log.
    pub unindexed_bytes: u64,
    /// Number of runs.
    pub run_count: usize,
    /// Live rows in runs that are yet to be converted from an older format, or for a new partition key.
    pub unconverted_row_count: u64,
    /// Bits per dimension of the codes in memory, as a mean over the indexed rows. `None` without any.
    pub code_bits: Option<f64>,
    /// Whether indexing, compaction and garbage collection have nothing to do now.
    pub is_settled: bool,
    /// HTTP address of the node that commits the namespace's writes.
    pub committer_address: String,
    /// Job ids of the imports that are neither published nor cancelled.
    pub open_import_ids: Vec<u64>,
    /// Job ids of the exports that have not been released.
    pub open_export_ids: Vec<u64>,
    /// The progress of purges.
    pub purge: PurgeStatus,
    /// Recent index publications, oldest first.
    pub publications: Vec<Publication>,
}

/// One page of namespace names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NamespacePage {
    /// Names in ascending order.
    pub names: Vec<String>,
    /// The fault of each of `names` whose head is missing or unreadable.
    pub errors: BTreeMap<String, Error>,
    /// The deleted namespaces in the range of this page whose garbage collection fails.
    pub uncollected_names: Vec<String>,
    /// The work of the heads in the range of this page, also of those that `names` lacks.
    pub pending_work: BTreeMap<String, pagevec_catalog::PendingWork>,
    /// The cursor of the next page, if more names may follow.
    pub next_cursor: Option<String>,
}
