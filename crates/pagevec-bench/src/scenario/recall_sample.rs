//! Further queries after the load, so that a slow machine scores as many answers as a fast one.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::dataset::{Dataset, QueryVector};
use crate::history::{History, QueryClass, QueryRequest, get_time};
use crate::load::Recorder;
use crate::report::MIN_SCORED_ANSWER_COUNT;

/// Halves the standard error of the smallest permitted sample.
const TARGET_ANSWER_COUNT: usize = 4 * MIN_SCORED_ANSWER_COUNT;
const MAX_QUERY_COUNT: usize = 5 * TARGET_ANSWER_COUNT;
/// Bounds the search for held-out queries of one class.
const MAX_HELD_OUT_INDEX: u64 = 100_000;
const CONCURRENT_QUERY_COUNT: usize = 16;

/// Sends queries until each class in the history has `TARGET_ANSWER_COUNT` distinct answers, or until
/// `MAX_QUERY_COUNT` of that class have been sent.
pub async fn complete_recall_sample(recorder: &Recorder) {
    let last_requests: BTreeMap<_, _> =
        recorder.history.lock().queries.iter().map(|query| (query.request.class, query.request)).collect();
    for (class, last_request) in last_requests {
        let is_incomplete = || count_answers(&recorder.history.lock(), class) < TARGET_ANSWER_COUNT;
        if !is_incomplete() {
            continue;
        }
        let vectors = list_vectors(&recorder.history.lock(), &recorder.target.dataset, last_request);
        for batch in vectors.chunks(CONCURRENT_QUERY_COUNT).take_while(|_| is_incomplete()) {
            let send = |&vector| recorder.record_query(QueryRequest { vector, class }, get_time());
            futures::future::join_all(batch.iter().map(send)).await;
        }
    }
}

fn count_answers(history: &History, class: QueryClass) -> usize {
    let queries = history.queries.iter().filter(|query| query.request.class == class);
    let answers = queries.filter_map(|query| Some((query.request.vector, query.get_version()?)));
    answers.collect::<FxHashSet<_>>().len()
}

/// Returns query vectors of the same class as `request`.
fn list_vectors(history: &History, dataset: &Dataset, request: QueryRequest) -> Vec<QueryVector> {
    match (request.class, request.vector) {
        (QueryClass::HeldOut | QueryClass::LateTopic, QueryVector::HeldOut { row_index, .. }) => {
            let vectors = (0..MAX_HELD_OUT_INDEX).map(|index| QueryVector::HeldOut { index, row_index });
            let is_late = request.class == QueryClass::LateTopic;
            vectors
                .filter(|&vector| dataset.has_late_topic(vector) == is_late)
                .take(MAX_QUERY_COUNT)
                .collect()
        }
        (QueryClass::WrittenRow, _) => {
            let changes = history.writes.iter().rev().flat_map(|write| &write.request);
            changes
                .filter_map(|change| change.source_row.map(QueryVector::SourceRow))
                .take(MAX_QUERY_COUNT)
                .collect()
        }
        // The script chooses these vectors, so only its failed queries can add answers.
        (class, _) => {
            let failures =
                history.queries.iter().filter(|query| query.request.class == class && query.result.is_err());
            failures.map(|query| query.request.vector).take(MAX_QUERY_COUNT).collect()
        }
    }
}
