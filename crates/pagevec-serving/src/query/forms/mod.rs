//! One module for each form of [`ReadRequest`]. A form reads exactly one version, and may be dropped and repeated.

mod column_values;
mod counts;
mod group_search;
mod groups;
mod lookup;
mod page;
mod search;
mod text_search;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_error::Result;
use pagevec_index::SearchOutput;

pub(super) use self::group_search::PartialSearch;
use self::page::Page;
pub(super) use self::search::SearchState;
use super::shared_round::RoundTicket;
use super::version_reader::VersionReader;
use crate::cursor::{Continuation, Cursor};
use crate::request::{ReadRequest, ReadResult};

/// The result and the work of one [`ReadRequest`].
pub(super) struct ReadOutput {
    pub result: ReadResult,
    pub continuation: Option<Continuation>,
    pub read_rounds: u32,
    pub scanned_code_count: u64,
}

impl From<ReadResult> for ReadOutput {
    fn from(result: ReadResult) -> Self {
        Self { result, continuation: None, read_rounds: 0, scanned_code_count: 0 }
    }
}

impl From<SearchOutput> for ReadOutput {
    fn from(SearchOutput { hits, read_rounds, scanned_code_count, .. }: SearchOutput) -> Self {
        Self { result: ReadResult::Hits(hits), continuation: None, read_rounds, scanned_code_count }
    }
}

impl<'a> VersionReader<'a> {
    /// Executes the request with `index` in its batch. The first reads of a search join the round of `ticket`.
    pub(super) fn execute_request(
        self,
        index: usize,
        request: &'a ReadRequest,
        cursor: Option<&'a Cursor>,
        ticket: Option<RoundTicket>,
    ) -> Result<BoxFuture<'a, Result<ReadOutput>>> {
        let page = Page::new(self.version, self.state.is_snapshot, request, cursor)?;
        Ok(match request {
            ReadRequest::Search { request, group_limit: None, .. } => {
                self.execute_search(index, request, page, ticket).boxed()
            }
            ReadRequest::Search { request, group_limit: Some(limit), .. } => {
                self.execute_group_search(index, request, page, limit, ticket).boxed()
            }
            ReadRequest::TextSearch(request) => self.execute_text_search(request, page).boxed(),
            ReadRequest::Lookup(request) => self.execute_lookup(request, page).boxed(),
            ReadRequest::Count(filter) => self.count_rows(filter.clone()).boxed(),
            ReadRequest::GroupCounts(request) => self.count_groups(request).boxed(),
        })
    }
}
