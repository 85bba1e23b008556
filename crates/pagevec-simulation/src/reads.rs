//! Checked reads: each answer must equal the model at the version that it reports.

use std::time::Duration;

use pagevec_index::{Hit, Metric, SearchRequest, Strategy};
use pagevec_node::{BatchOutcome, LookupRequest, QueryOutcome, ReadResult, Result, Scope};

use crate::Simulation;
use crate::model::Version;
use crate::table::{Shape, check_row, create_group_filter};

pub(crate) const DISTANCE_TOLERANCE: f64 = 1e-5;

/// A nearest-neighbor query.
#[derive(Clone, Debug)]
pub struct Query {
    /// Selects one of a few query vectors, so that queries repeat.
    pub vector_index: usize,
    /// Number of rows to return.
    pub top_k: usize,
    /// Restricts the query to the rows of this group.
    pub group: Option<u64>,
    /// An exhaustive query must equal exact search.
    pub strategy: Strategy,
}

impl Query {
    /// Returns an exhaustive query without a filter.
    pub fn exact(top_k: usize) -> Self {
        Self { vector_index: 0, top_k, group: None, strategy: Strategy::Exhaustive }
    }

    pub(crate) fn create_request(&self, shape: Shape) -> SearchRequest {
        SearchRequest {
            filter: create_group_filter(self.group),
            strategy: self.strategy,
            include_vector: true,
            include_attributes: true,
            vector: self.create_vector(shape),
            top_k: self.top_k,
            recall_target: None,
            excluded_id: None,
            distance_limit: None,
        }
    }

    /// Returns the query vector.
    pub fn create_vector(&self, shape: Shape) -> Vec<f32> {
        (0..shape.dimension)
            .map(|axis| [1.0, -3.0, 5.0, 2.0, -6.0][(axis + 2 * self.vector_index) % 5])
            .collect()
    }
}

fn check_hits(version: &Version, query: &Query, hits: &[Hit]) {
    let shape = version.shape.expect("a query succeeded on a missing namespace");
    let vector = query.create_vector(shape);
    let candidates = version.table.iter().filter(|(_, row)| row.is_in_group(query.group));
    let mut expected: Vec<_> =
        candidates.map(|(id, row)| (shape.compute_distance(&vector, &row.vector), *id)).collect();
    expected.sort_by(|left, right| left.partial_cmp(right).expect("distances are finite"));
    assert_eq!(hits.len(), query.top_k.min(expected.len()), "{query:?} returned the wrong number of rows");
    assert!(
        hits.is_sorted_by(|left, right| (left.distance, &left.id) < (right.distance, &right.id)),
        "{hits:?}"
    );
    for (hit, (nearest_distance, nearest_id)) in hits.iter().zip(&expected) {
        let id = check_row(&version.table, &hit.id, hit.vector.as_deref(), hit.attributes.as_ref());
        let (distance, _) =
            expected.iter().find(|candidate| candidate.1 == id).expect("a hit fails the filter");
        assert!((distance - f64::from(hit.distance)).abs() < DISTANCE_TOLERANCE, "{hit:?} is at {distance}");
        if query.strategy == Strategy::Exhaustive {
            // Rounding can reorder rows whose cosine distances are equal.
            let is_tied = shape.metric == Metric::Cosine && distance - nearest_distance < DISTANCE_TOLERANCE;
            assert!(id == *nearest_id || is_tied, "{query:?} returned row {id} instead of {nearest_id}");
        }
    }
}

impl Simulation {
    /// Sends `query` to node `index`.
    pub async fn query(&self, index: usize, name: &'static str, query: Query) -> Result<QueryOutcome> {
        let shape = self.choose_shape(name);
        let request = query.create_request(shape);
        let read =
            self.call_node(index, async move |node| node.query(&Scope::anonymous(name), request).await);
        let (outcome, version) =
            self.check_version(name, Some(shape), read, |outcome| outcome.version).await?;
        self.check_answer(name, &version, &query, &outcome);
        Ok(outcome)
    }

    /// Like [`Self::query`], with `eventual` consistency. Returns the version that was read.
    pub async fn query_recent_version(
        &self,
        index: usize,
        name: &'static str,
        query: Query,
        max_staleness: Duration,
    ) -> Result<u64> {
        let shape = self.choose_shape(name);
        let requests = [query.create_request(shape).into()];
        let read = self.call_node(index, async move |node| {
            node.read_recent_version(&Scope::anonymous(name), &requests, max_staleness).await
        });
        let current_version = self.get_head(name).version;
        let first_version = self.with_namespace(name, |namespace| namespace.find_past_version(max_staleness));
        let (BatchOutcome { version, mut results, statistics, .. }, expected) = self
            .check_version_from(name, first_version, Some(shape), read, |outcome| outcome.version)
            .await?;
        let Some(ReadResult::Hits(hits)) = results.pop() else { unreachable!("a search returns hits") };
        self.check_answer(name, &expected, &query, &QueryOutcome { version, hits, statistics });
        if version < current_version {
            self.count_event("stale eventual query");
        }
        Ok(version)
    }

    /// Compares `outcome` with the model, and with the earlier answer to `query` at that version.
    pub(crate) fn check_answer(&self, name: &str, version: &Version, query: &Query, outcome: &QueryOutcome) {
        check_hits(version, query, &outcome.hits);
        if version.log_patch_bytes > 0 && query.group.is_some() {
            self.count_event("filtered search with unindexed patches");
        }
        let key = (name.to_owned(), outcome.version, format!("{query:?}"));
        if let Some(earlier_hits) = self.answers.lock().insert(key, outcome.hits.clone()) {
            assert_eq!(
                earlier_hits, outcome.hits,
                "{query:?} has two answers at version {}",
                outcome.version
            );
            self.count_event("repeated answer");
        }
    }

    /// Looks up the first `limit` rows of `group` in id order through node `index`, and returns their ids.
    pub async fn look_up(
        &self,
        index: usize,
        name: &'static str,
        group: Option<u64>,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let filter = create_group_filter(group);
        let request = LookupRequest {
            filter,
            limit,
            include_vector: true,
            include_attributes: true,
            ..LookupRequest::default()
        };
        let read =
            self.call_node(index, async move |node| node.lookup(&Scope::anonymous(name), request).await);
        let (outcome, Version { table, .. }) =
            self.check_version(name, None, read, |outcome| outcome.version).await?;
        let ids: Vec<_> = outcome
            .rows
            .iter()
            .map(|row| check_row(&table, &row.id, row.vector.as_deref(), row.attributes.as_ref()))
            .collect();
        let expected = table.iter().filter(|(_, row)| row.is_in_group(group)).map(|(id, _)| *id).take(limit);
        assert_eq!(
            ids,
            expected.collect::<Vec<_>>(),
            "wrong lookup at version {} of {name}",
            outcome.version
        );
        Ok(ids)
    }

    /// Counts the rows of `group` through node `index`.
    pub async fn count_rows(&self, index: usize, name: &'static str, group: Option<u64>) -> Result<u64> {
        let read = self.call_node(index, async move |node| {
            node.count(&Scope::anonymous(name), create_group_filter(group)).await
        });
        let (outcome, version) = self.check_version(name, None, read, |outcome| outcome.version).await?;
        let expected = version.table.values().filter(|row| row.is_in_group(group)).count();
        assert_eq!(outcome.count, expected as u64, "wrong count at version {} of {name}", outcome.version);
        Ok(outcome.count)
    }

    /// Checks every read path on every node. No read may fail.
    pub async fn assert_readable(&self, name: &'static str) {
        for index in self.list_nodes() {
            let row_count = self.count_rows(index, name, None).await.unwrap() as usize;
            self.look_up(index, name, None, row_count + 1).await.unwrap();
            self.query(index, name, Query::exact(row_count + 1)).await.unwrap();
            self.query(index, name, Query { strategy: Strategy::LookAhead, ..Query::exact(10) })
                .await
                .unwrap();
        }
    }

    /// Runs `read`, and checks that its version is no older than the head when it began.
    pub(crate) async fn check_version<T>(
        &self,
        name: &str,
        shape: Option<Shape>,
        read: impl Future<Output = Result<T>>,
        get_version: impl FnOnce(&T) -> u64,
    ) -> Result<(T, Version)> {
        let first_version = self.with_namespace(name, |namespace| namespace.head.version);
        self.check_version_from(name, first_version, shape, read, get_version).await
    }

    /// Runs `read`, and checks that its version is at least `first_version`.
    async fn check_version_from<T>(
        &self,
        name: &str,
        first_version: u64,
        shape: Option<Shape>,
        read: impl Future<Output = Result<T>>,
        get_version: impl FnOnce(&T) -> u64,
    ) -> Result<(T, Version)> {
        let outcome = read.await.inspect_err(|error| {
            let awaits_import = error.code == pagevec_node::ErrorCode::NamespaceNotFound
                && error.message.contains("its first import")
                && self.with_namespace(name, |namespace| {
                    namespace.has_version(first_version, |version| {
                        version.awaits_first_import && !version.has_open_copy
                    })
                });
            if !awaits_import {
                self.check_refusal(name, first_version, shape, error);
            }
        })?;
        let version = get_version(&outcome);
        assert!(
            version >= first_version,
            "a read of {name} began at version {first_version} and reported {version}"
        );
        tracing::debug!(name, version, "checking a read");
        self.count_event("answered read");
        let content = self.with_namespace(name, |namespace| namespace.get_version(version));
        assert!(!content.is_being_restored, "{name} was read during its restore, at version {version}");
        Ok((outcome, content))
    }
}
