//! The requests that a client of a simulated fleet sends.

use pagevec_index::SearchRequest;
use pagevec_node::ReadRequest;

#[derive(Clone, Copy)]
pub struct Client {
    pub key_name: &'static str,
    /// Derives the reads of one request from a default search. Each search must return 10 rows.
    pub create_requests: fn(SearchRequest) -> Vec<ReadRequest>,
    pub snapshot_name: Option<&'static str>,
}

impl Client {
    /// Sends one default search per request.
    pub const DEFAULT: Self = Self::new(|search| vec![search.into()]);

    pub const fn new(create_requests: fn(SearchRequest) -> Vec<ReadRequest>) -> Self {
        Self { key_name: "default", create_requests, snapshot_name: None }
    }
}
