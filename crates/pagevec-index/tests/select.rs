//! Counting and listing rows across runs and segments, against a filter over the input rows.

use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const RUN_ROW_COUNT: u64 = 3000;

fn check_select(create_id: impl Fn(u64) -> RowId) {
    let mut random = StdRng::seed_from_u64(1);
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, 2);
    let options = RunOptions {
        layout: LayoutOptions { segment_row_count: 1000, group_row_count: 500, ..Default::default() },
        ..Default::default()
    };
    let mut rows = Vec::new();
    for run in 0..2 {
        let mut batch = RowBatch::new(2);
        for number in (0..RUN_ROW_COUNT).map(|row| row * 2 + run) {
            let attributes = Attributes::from_iter([("matter", Value::Int(number as i64 % 100))]);
            batch.push(create_id(number), &[random.random(), random.random()], attributes.clone());
            rows.push((create_id(number), attributes));
        }
        index.add_run(&batch, &[], &options).unwrap();
    }
    let deleted = IdSet::new((0..2 * RUN_ROW_COUNT).step_by(3).map(&create_id).collect());
    index.delete_from_runs(|id| deleted.contains(id));
    rows.retain(|row| !deleted.contains(&row.0));
    rows.sort_by(|left, right| left.0.cmp(&right.0));

    for filter in [
        Filter::And(Vec::new()),
        Filter::compare("matter", Operator::Eq, 7),
        Filter::compare("matter", Operator::Eq, 100),
        Filter::compare("id", Operator::Gt, create_id(4000)),
        Filter::id_in([3, 4, 9999].map(&create_id).into()),
        !Filter::id_in((500..2500).map(&create_id).collect()),
    ] {
        let mut segments = Vec::new();
        for (run, run_index) in index.get_view().get_runs().iter().zip(0..) {
            let load_segment =
                |segment_index| index.load_segment(run_index, segment_index, &Some(&filter)).unwrap();
            segments.extend((0..run.get_segments().len() as u32).map(load_segment));
        }
        assert!(segments.len() > 2);
        let expected: Vec<_> =
            rows.iter().filter(|row| filter.matches(&row.0, &row.1)).map(|row| &row.0).collect();
        let select_ids = |mode: SelectMode| {
            let query = SelectQuery { filter: Some(filter.clone()), mode: mode.clone() };
            let reply = execute_select(&query, &segments).unwrap();
            let partial_replies = segments.rchunks(2).map(|chunk| execute_select(&query, chunk).unwrap());
            assert_eq!(SelectReply::merge(partial_replies, &mode), reply);
            assert_eq!(reply.count, expected.len() as u64);
            for row in &reply.matches {
                let (positions, stored) =
                    decode_rows(&row.record, &index.get_bytes(&row.record).unwrap(), 2).unwrap();
                assert_eq!((positions, stored.ids), (vec![row.position], vec![row.id.clone()]));
            }
            reply.matches.into_iter().map(|row| row.id).collect::<Vec<_>>()
        };
        assert_eq!(select_ids(SelectMode::Count), []);
        assert_eq!(select_ids(SelectMode::Positions).len(), expected.len());
        for limit in [0, 1, 50, usize::MAX] {
            let ascending = select_ids(SelectMode::FirstById { limit, descending: false });
            assert!(ascending.iter().eq(expected.iter().copied().take(limit)));
            let descending = select_ids(SelectMode::FirstById { limit, descending: true });
            assert!(descending.iter().eq(expected.iter().copied().rev().take(limit)));
        }
    }
}

#[test]
fn selects_by_integer_id() {
    check_select(RowId::Integer);
}

#[test]
fn selects_by_string_id() {
    check_select(|number| RowId::Text(format!("document-{number}")));
}
