//! One module for each form of [`ReadRequest`]. A form reads exactly one version, and may be dropped and repeated.

mod counts;
mod group_search;
mod groups;
mod lookup;
mod search;
mod text_search;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_error::Result;
use pagevec_index::SearchOutput;

pub(super) use self::group_search::PartialSearch;
pub(super) use self::search::SearchState;
use super::shared_round::RoundTicket;
use super::version_reader::VersionReader;
use crate::request::{ReadRequest, ReadResult};

/// The result and the work of one [`ReadRequest`].
pub(super) struct ReadOutput {
    pub result: ReadResult,
    pub read_rounds: u32,
    pub scanned_code_count: u64,
}

impl From<ReadResult> for ReadOutput {
    fn from(result: ReadResult) -> Self {
        Self { result, read_rounds: 0, scanned_code_count: 0 }
    }
}

impl From<SearchOutput> for ReadOutput {
    fn from(SearchOutput { hits, read_rounds, scanned_code_count, .. }: SearchOutput) -> Self {
        Self { result: ReadResult::Hits(hits), read_rounds, scanned_code_count }
    }
}

impl<'a> VersionReader<'a> {
    /// Executes the request with `index` in its batch. The first reads of a search join the round of `ticket`.
    pub(super) fn execute_request(
        self,
        index: usize,
        request: &'a ReadRequest,
        ticket: Option<RoundTicket>,
    ) -> BoxFuture<'a, Result<ReadOutput>> {
        match request {
            ReadRequest::Search { request, offset, group_limit: None } => {
                self.execute_search(index, request, *offset, ticket).boxed()
            }
            ReadRequest::Search { request, offset, group_limit: Some(limit) } => {
                self.execute_group_search(index, request, *offset, limit, ticket).boxed()
            }
            ReadRequest::TextSearch(request) => self.execute_text_search(request).boxed(),
            ReadRequest::Lookup(request) => self.execute_lookup(request).boxed(),
            ReadRequest::Count(filter) => self.count_rows(filter.clone()).boxed(),
            ReadRequest::GroupCounts(request) => self.count_groups(request).boxed(),
        }
    }
}
