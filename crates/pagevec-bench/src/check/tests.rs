//! A correct history passes, and each planted defect gives exactly its violation.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use clap::Parser;

use super::*;
use crate::dataset::QueryVector;
use crate::history::{Change, Hit, Performance, QueryClass, QueryRequest};
use crate::testbed::TestbedOptions;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: TestbedOptions,
}

static OPTIONS: LazyLock<TestbedOptions> =
    LazyLock::new(|| Arguments::parse_from(["test", "--rows=4", "--dimension=16", "--top-k=3"]).options);
static DATASET: LazyLock<Dataset> = LazyLock::new(|| Dataset::open(&OPTIONS.dataset).unwrap());
const VECTOR: QueryVector = QueryVector::HeldOut { index: 0, row_index: 0 };

/// The (id, source row) pairs at version 1, and after the write at version 2.
const OLD_ROWS: [(u64, u64); 4] = [(0, 0), (1, 1), (2, 2), (3, 3)];
const NEW_ROWS: [(u64, u64); 4] = [(0, 0), (1, 4), (3, 3), (4, 5)];

fn create_operation<Request, Response>(
    time: f64,
    request: Request,
    version: u64,
    response: Response,
) -> Operation<Request, Response> {
    let result = Ok((version, response));
    Operation {
        request,
        node_index: 0,
        scheduled_time: time,
        send_time: time,
        finish_time: time + 0.5,
        result,
    }
}

/// Returns a query that is answered with `rows` in distance order.
fn create_query(time: f64, version: u64, rows: &[(u64, u64)]) -> Query {
    let query = DATASET.read_query(VECTOR).unwrap();
    let measure = |source_row| METRIC.compute_distance(&query, &DATASET.read_row(source_row).unwrap()) as f32;
    let mut rows: Vec<_> =
        rows.iter().map(|&(id, source_row)| Hit { id, distance: measure(source_row) }).collect();
    rows.sort_by(|left, right| left.distance.total_cmp(&right.distance));
    let request = QueryRequest { vector: VECTOR, class: QueryClass::HeldOut };
    create_operation(time, request, version, Answer { rows, performance: Performance::default() })
}

fn get_hits(query: &mut Query) -> &mut Vec<Hit> {
    &mut query.result.as_mut().unwrap().1.rows
}

fn add_lookup(history: &mut History, time: f64, version: u64, rows: &[(u64, u64)]) {
    history.lookups.push(create_operation(
        time,
        (0..5).collect(),
        version,
        BTreeMap::from_iter(rows.iter().copied()),
    ));
}

/// Returns a history with one write at time 10: overwrite id 1, delete id 2, insert id 4.
fn create_history() -> History {
    let mut history = History::new(OPTIONS.dataset.clone(), OPTIONS.load.query.clone());
    let changes = [(1, Some(4)), (2, None), (4, Some(5))].map(|(id, source_row)| Change { id, source_row });
    history.writes.push(create_operation(10.0, changes.to_vec(), 2, ()));
    history
}

fn create_history_with_failed_write(status: u16, code: &str) -> History {
    let mut history = create_history();
    history.writes[0].result = Err(Failure { status: Some(status), ..Failure::new(code, "") });
    history
}

fn list_violations(history: History) -> Vec<Violation> {
    check_histories(&[history], &DATASET).unwrap().0.violations.0.into_keys().collect()
}

fn check_queries(queries: impl Into<Vec<Query>>) -> Vec<Violation> {
    list_violations(History { queries: queries.into(), ..create_history() })
}

#[test]
fn accepts_a_correct_history() {
    let mut history = create_history();
    // A query that overlaps the write may report either version.
    history.queries = vec![
        create_query(10.2, 1, &OLD_ROWS[1..]),
        create_query(10.2, 2, &NEW_ROWS[1..]),
        create_query(11.0, 2, &NEW_ROWS[1..]),
    ];
    add_lookup(&mut history, 1.0, 1, &OLD_ROWS);
    add_lookup(&mut history, 12.0, 3, &NEW_ROWS);
    history.counts.push(create_operation(13.0, (), 3, 4));
    assert_eq!(list_violations(history), []);
}

#[test]
fn detects_a_version_that_misses_an_acknowledged_write() {
    assert_eq!(check_queries([create_query(11.0, 1, &OLD_ROWS[1..])]), [Violation::StaleVersion]);
}

#[test]
fn detects_a_version_older_than_an_earlier_answer() {
    let queries = [create_query(11.0, 4, &NEW_ROWS[1..]), create_query(12.0, 3, &NEW_ROWS[1..])];
    assert_eq!(check_queries(queries), [Violation::StaleVersion]);
}

#[test]
fn detects_a_write_into_a_published_version() {
    assert_eq!(check_queries([create_query(1.0, 2, &NEW_ROWS[1..])]), [Violation::ReusedVersion]);
}

#[test]
fn detects_a_deleted_row() {
    assert_eq!(
        check_queries([create_query(11.0, 2, &[(0, 0), (2, 2), (3, 3)])]),
        [Violation::AbsentRowReturned]
    );
}

#[test]
fn detects_a_row_after_the_last_step_of_its_deletion_by_filter() {
    let check_deletion = |query_version, count| {
        let create_step =
            |time, version| create_operation(time, r#"["id", "Lt", 2]"#.to_string(), version, 1);
        let mut history = create_history();
        history.filter_deletes = vec![create_step(20.0, 3), create_step(22.0, 4)];
        history.queries = vec![create_query(21.9, query_version, &NEW_ROWS[1..])];
        history.counts = vec![create_operation(30.0, (), 4, count)];
        list_violations(history)
    };
    assert_eq!(check_deletion(3, 2), []);
    assert_eq!(check_deletion(4, 2), [Violation::AbsentRowReturned]);
    assert_eq!(check_deletion(3, 3), [Violation::WrongCount]);
}

#[test]
fn detects_an_overwritten_vector() {
    assert_eq!(
        check_queries([create_query(11.0, 2, &[(0, 0), (1, 1), (3, 3)])]),
        [Violation::WrongRowContent]
    );
}

#[test]
fn detects_a_row_from_a_later_version() {
    assert_eq!(
        check_queries([create_query(10.2, 1, &[(0, 0), (2, 2), (4, 5)])]),
        [Violation::AbsentRowReturned]
    );
}

#[test]
fn detects_a_truncated_answer() {
    assert_eq!(check_queries([create_query(11.0, 2, &NEW_ROWS[2..])]), [Violation::WrongAnswerLength]);
}

#[test]
fn detects_repeated_and_unordered_rows() {
    assert_eq!(
        check_queries([create_query(11.0, 2, &[(0, 0), (0, 0), (3, 3)])]),
        [Violation::MalformedAnswer]
    );
    let mut query = create_query(11.0, 2, &NEW_ROWS[1..]);
    get_hits(&mut query).reverse();
    assert_eq!(check_queries([query]), [Violation::MalformedAnswer]);
}

#[test]
fn applies_the_filter_to_rows_and_length() {
    for (rows, expected) in [(&NEW_ROWS[..2], &[][..]), (&NEW_ROWS[..3], &[Violation::MalformedAnswer])] {
        let mut history = History { queries: vec![create_query(11.0, 2, rows)], ..create_history() };
        history.query_options.filter = Some(r#"["id", "Lt", 3]"#.into());
        assert_eq!(list_violations(history), expected);
    }
}

#[test]
fn detects_unequal_answers_at_one_version() {
    let queries = [create_query(11.0, 2, &NEW_ROWS[1..]), create_query(11.0, 2, &NEW_ROWS[..3])];
    assert_eq!(check_queries(queries), [Violation::UnequalAnswers]);
}

#[test]
fn detects_a_lost_write() {
    let mut history = create_history();
    add_lookup(&mut history, 11.0, 2, &NEW_ROWS[..3]);
    history.counts.push(create_operation(13.0, (), 2, 3));
    assert_eq!(list_violations(history), [Violation::LostRow, Violation::WrongCount]);
}

#[test]
fn detects_the_effect_of_a_refused_write() {
    let mut history = create_history_with_failed_write(503, "store_unavailable");
    add_lookup(&mut history, 11.0, 2, &NEW_ROWS);
    assert_eq!(
        list_violations(history),
        [Violation::LostRow, Violation::AbsentRowReturned, Violation::WrongRowContent]
    );
}

#[test]
fn accepts_an_unknown_outcome_only_if_it_is_atomic_and_final() {
    let partial_rows = [(0, 0), (1, 4), (2, 2), (3, 3)];
    for (first, second, expected) in [
        (OLD_ROWS, OLD_ROWS, &[][..]),
        (OLD_ROWS, NEW_ROWS, &[]),
        (NEW_ROWS, OLD_ROWS, &[Violation::NonAtomicWrite]),
        (OLD_ROWS, partial_rows, &[Violation::NonAtomicWrite]),
    ] {
        let mut history = create_history_with_failed_write(500, "outcome_unknown");
        add_lookup(&mut history, 11.0, 2, &first);
        add_lookup(&mut history, 12.0, 3, &second);
        assert_eq!(list_violations(history), expected);
    }
}

#[test]
fn filtered_answers_are_checked_and_scored_against_the_matching_rows() {
    let filter = r#"["id", "Gte", 2]"#;
    let create_filtered_history = |old_rows, new_rows| {
        let mut history = create_history();
        history.query_options.filter = Some(filter.into());
        history.queries = vec![create_query(1.0, 1, old_rows), create_query(11.0, 2, new_rows)];
        history
    };
    assert_eq!(list_violations(create_filtered_history(&OLD_ROWS[2..], &NEW_ROWS[2..])), []);
    for (old_range, new_range) in [(2..3, 2..4), (3..4, 2..4), (2..4, 2..3)] {
        let history = create_filtered_history(&OLD_ROWS[old_range], &NEW_ROWS[new_range]);
        assert_eq!(list_violations(history), [Violation::WrongAnswerLength]);
    }

    let directory = tempfile::tempdir().unwrap();
    let histories = [create_filtered_history(&OLD_ROWS[2..], &NEW_ROWS[2..3])];
    let (_, model) = check_histories(&histories, &DATASET).unwrap();
    let measure_with_filter = |filter| {
        let mut options = OPTIONS.recall.clone();
        for rows in [0..1, 1..4] {
            let path = directory.path().join(rows.start.to_string());
            let ground_truth = compute_ground_truth(
                &DATASET,
                rows,
                3,
                &[TruthCase { query_dataset: &DATASET, filter, query_count: 1 }],
            )
            .unwrap();
            crate::history::write_binary_file(&path, &ground_truth).unwrap();
            options.ground_truth.push(path);
        }
        measure_recall(&histories, &DATASET, &model, &options)
    };
    assert_eq!(measure_with_filter(Some(filter)).unwrap().by_class[&QueryClass::HeldOut].mean, 0.75);
    assert!(
        measure_with_filter(None)
            .unwrap_err()
            .to_string()
            .contains("has no ground truth for the filter Some")
    );
}

#[test]
fn scores_recall_against_the_rows_of_the_reported_version() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = OPTIONS.recall.clone();
    let mut history = create_history();
    history.query_options.top_k = 2;
    history.publications.extend([1, 2]);
    history.queries = vec![create_query(1.0, 1, &OLD_ROWS), create_query(11.0, 2, &NEW_ROWS)];
    get_hits(&mut history.queries[0]).truncate(2);
    get_hits(&mut history.queries[1]).drain(1..3);
    let histories = [history];
    let (_, model) = check_histories(&histories, &DATASET).unwrap();
    for is_precomputed in [false, true] {
        if is_precomputed {
            options.ground_truth.push(directory.path().join("truth"));
            let ground_truth = compute_ground_truth(
                &DATASET,
                0..4,
                4,
                &[TruthCase { query_dataset: &DATASET, filter: None, query_count: 1 }],
            )
            .unwrap();
            crate::history::write_binary_file(&options.ground_truth[0], &ground_truth).unwrap();
        }
        let report = measure_recall(&histories, &DATASET, &model, &options).unwrap();
        assert_eq!([report.by_publication[&1].mean, report.by_publication[&2].mean], [1.0, 0.5]);
    }
}
