//! Checked requests with several reads, among them orders, group counts, group limits and distance limits.

use std::slice;

use pagevec_index::{Metric, RowId, SearchRequest, Strategy};
use pagevec_node::{
    BatchOutcome, Error, ErrorCode, FoundRow, GroupCountRequest, GroupKey, GroupLimit, LookupRequest,
    QueryOutcome, ReadBatch, ReadQuota, ReadRequest, ReadResult, ReadVersion, Result, Scope, SortKey,
};
use tokio::time::sleep;

use crate::labels::list_label_searches;
use crate::model::Version;
use crate::page_model::PageHistory;
use crate::ranking_model::check_fusion;
use crate::read_model::check_read;
use crate::simulation::GROUP_COUNT;
use crate::table::{Row, Shape, create_group_filter};
use crate::{Query, Simulation};

fn list_rows(version: &Version) -> Vec<FoundRow> {
    let create_row = |(id, row): (&u64, &Row)| FoundRow {
        id: RowId::Integer(*id),
        vector: Some(row.vector.to_vec()),
        attributes: Some(row.create_attributes()),
    };
    version.table.iter().map(create_row).collect()
}

impl Simulation {
    pub(crate) fn draw_reads(&self, shape: Shape) -> Vec<ReadRequest> {
        (0..self.random.draw_integer(1..=4)).map(|_| self.draw_read(shape)).collect()
    }

    fn draw_read(&self, shape: Shape) -> ReadRequest {
        let (random, attribute) = (&self.random, "group".to_owned());
        let group = random.draw_bool(0.2).then(|| random.draw_integer(0..=GROUP_COUNT - 1));
        let (filter, limit) = (create_group_filter(group), random.choose(&[2, 12, 200]));
        let mut text_searches = list_label_searches(&filter, limit);
        if !text_searches.is_empty() && random.draw_bool(0.5) {
            return ReadRequest::TextSearch(
                text_searches.swap_remove(random.draw_index(text_searches.len())),
            );
        }
        let group_limit =
            GroupLimit { attributes: vec![attribute.clone()], max_row_count: random.choose(&[1, 4]) };
        let group_limit = random.draw_bool(0.6).then_some(group_limit);
        match random.draw_index(4) {
            0 => {
                let keys = vec![GroupKey { attribute, is_per_element: false }];
                ReadRequest::GroupCounts(GroupCountRequest { filter, keys, limit })
            }
            1 => ReadRequest::Lookup(LookupRequest {
                filter,
                limit,
                offset: limit / 4,
                sort_keys: vec![SortKey { attribute, is_descending: random.draw_bool(0.5) }],
                group_limit,
                descending: random.draw_bool(0.5),
                include_vector: true,
                include_attributes: true,
                attribute_names: None,
            }),
            _ => {
                let strategy = random.choose(&[Strategy::LookAhead, Strategy::Exhaustive]);
                let query =
                    Query { vector_index: random.draw_index(2), top_k: limit.min(30), group, strategy };
                let max_distance =
                    if shape.metric == Metric::Cosine { 0.8 } else { 30.0 * shape.dimension as f32 };
                let distance_limit = random.draw_bool(0.4).then_some(max_distance);
                let request = SearchRequest { distance_limit, ..query.create_request(shape) };
                ReadRequest::Search { request, offset: random.draw_index(2), group_limit }
            }
        }
    }

    /// Sends one random batch to two nodes, which often answer it at the same version. Other clients send its last
    /// query alone, and must get the same answer.
    pub(crate) async fn run_batch_operation(&self, name: &'static str) -> Result<()> {
        let (shape, query) =
            (self.choose_shape(name), Query { strategy: Strategy::LookAhead, ..Query::exact(3) });
        let mut requests = self.draw_reads(shape);
        requests.push(ReadRequest::Lookup(LookupRequest {
            limit: 200,
            include_attributes: true,
            attribute_names: Some(vec!["group".to_owned()]),
            ..LookupRequest::default()
        }));
        requests.push(ReadRequest::Search {
            request: query.create_request(shape),
            offset: 0,
            group_limit: None,
        });
        let send_batch = async || {
            let sent_requests = requests.clone();
            let read = self.call_node(self.choose_node(), async move |node| {
                node.read_batch(&Scope::anonymous(name), &sent_requests, &ReadQuota::default()).await
            });
            let (outcome, expected) =
                self.check_version(name, Some(shape), read, |outcome| outcome.version).await?;
            self.check_batch(name, &expected, &requests, &outcome);
            let BatchOutcome { version, mut results, statistics, .. } = outcome;
            let Some(ReadResult::Hits(hits)) = results.pop() else {
                unreachable!("check_batch has compared the kinds")
            };
            self.check_answer(name, &expected, &query, &QueryOutcome { version, hits, statistics });
            Result::Ok(())
        };
        let (result, other_result) = futures::join!(send_batch(), send_batch());
        result.and(other_result)
    }

    /// Reads up to four pages of a random query, each from a random node and at the version of its time.
    pub(crate) async fn run_page_operation(&self, name: &'static str) -> Result<()> {
        let shape = self.choose_shape(name);
        let mut request = self.draw_read(shape);
        let (offset, row_count) = match &mut request {
            ReadRequest::Search { request, offset, .. } => (offset, &mut request.top_k),
            ReadRequest::TextSearch(search) => (&mut search.offset, &mut search.top_k),
            ReadRequest::Lookup(lookup) => (&mut lookup.offset, &mut lookup.limit),
            ReadRequest::Count(_) | ReadRequest::GroupCounts(_) => return Ok(()),
        };
        *offset = 0;
        *row_count = self.random.choose(&[1, 3, 12]);
        let mut history = PageHistory::default();
        let first_version = self.with_namespace(name, |namespace| namespace.head.version);
        for page_index in 0..4 {
            let sent_request = request.clone();
            let cursors = [history.cursor.take()];
            let read = self.call_node(self.choose_node(), async move |node| {
                let scope = Scope::anonymous(name);
                let requests = slice::from_ref(&sent_request);
                let batch = ReadBatch { requests, cursors: &cursors, version: ReadVersion::Current };
                node.execute_batch(&scope, batch, &mut node.admit_query(&scope)?, &ReadQuota::default()).await
            });
            let read = async {
                read.await.map_err(|error| {
                    match error.message.contains("cursor belongs to another namespace") {
                        true => {
                            self.check_deletion_since(name, first_version);
                            Error::new(ErrorCode::VersionRetired, error.message)
                        }
                        false => error,
                    }
                })
            };
            let (outcome, expected) =
                self.check_version(name, Some(shape), read, |outcome| outcome.version).await?;
            let shape = expected.shape.expect("a read succeeded on a missing namespace");
            history.add_page(shape, &list_rows(&expected), &request, &outcome);
            if page_index > 0 {
                self.count_event("later page");
            }
            if history.cursor.is_none() {
                break;
            }
            sleep(self.random.draw_duration(0..=500)).await;
        }
        Ok(())
    }

    fn check_deletion_since(&self, name: &str, first_version: u64) {
        let was_deleted = self.with_namespace(name, |namespace| {
            namespace.has_version(first_version, |version| version.shape.is_none())
        });
        assert!(was_deleted, "a cursor was refused, but {name} exists since version {first_version}");
    }

    /// Sends keyword searches for all rows to the node `index`, and checks them.
    pub async fn search_labels(&self, index: usize, name: &'static str) -> Result<()> {
        let requests =
            Vec::from_iter(list_label_searches(&None, 1000).into_iter().map(ReadRequest::TextSearch));
        let sent_requests = requests.clone();
        let read = self.call_node(index, async move |node| {
            node.read_batch(&Scope::anonymous(name), &sent_requests, &ReadQuota::default()).await
        });
        let (outcome, expected) = self.check_version(name, None, read, |outcome| outcome.version).await?;
        self.check_batch(name, &expected, &requests, &outcome);
        Ok(())
    }

    /// Compares `outcome` and the fusion of its lists with the model, and with the earlier answers at that version.
    pub(crate) fn check_batch(
        &self,
        name: &str,
        expected: &Version,
        requests: &[ReadRequest],
        outcome: &BatchOutcome,
    ) {
        let rows = list_rows(expected);
        assert_eq!(outcome.results.len(), requests.len());
        for (request, result) in requests.iter().zip(&outcome.results) {
            check_read(
                expected.shape.expect("a read succeeded on a missing namespace"),
                &rows,
                request,
                result,
            );
            let key = (name.to_owned(), outcome.version, format!("{request:?}"));
            if let ReadResult::Hits(hits) = result
                && let Some(earlier_hits) = self.answers.lock().insert(key, hits.clone())
            {
                assert_eq!(earlier_hits, *hits, "{request:?} has two answers at version {}", outcome.version);
            }
        }
        check_fusion(&rows, &outcome.results, outcome.version as usize);
    }
}
