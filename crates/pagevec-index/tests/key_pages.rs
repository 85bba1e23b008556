//! Ids and text that are stored in pages, against the input rows, with hashes that collide rarely and always.

use std::sync::atomic::Ordering;

use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const DIMENSION: usize = 8;
const ROW_COUNT: u64 = 3000;

/// Lengths vary, and some ids are prefixes of others.
fn create_id(number: u64) -> RowId {
    let width = if number % 97 == 5 { limits::MAX_ID_BYTES - 3 } else { 50 };
    RowId::Text(format!(
        "{:0width$x}{}",
        (number / 4).wrapping_mul(0x9E37_79B9_7F4A_7C15),
        "/".repeat(number as usize % 4)
    ))
}

fn create_text(number: u64) -> Value {
    Value::Text(format!("Subject: {:06} {}", number * 7919 % 10_007, "é".repeat(400)))
}

fn create_vector(number: u64) -> Vec<f32> {
    let mut random = StdRng::seed_from_u64(number);
    (0..DIMENSION).map(|_| random.random()).collect()
}

fn create_rows(numbers: impl Iterator<Item = u64>) -> RowBatch {
    let mut rows = RowBatch::new(DIMENSION);
    for number in numbers {
        let text = (number % 11 != 3).then(|| ("text", create_text(number / 2)));
        rows.push(create_id(number), &create_vector(number), Attributes::from_iter(text));
    }
    rows
}

fn build_index(key_pages: KeyPageOptions) -> (MemoryIndex, RunInfo) {
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
    let layout = LayoutOptions { segment_row_count: 1500, group_row_count: 500, ..Default::default() };
    let info = index.add_run(
        &create_rows(0..ROW_COUNT),
        &[],
        &RunOptions { layout, key_pages, ..Default::default() },
    );
    assert!(index.get_view().list_segments().count() > 1);
    (index, info.unwrap())
}

fn build_paged_index(id_hash_bit_count: u8) -> MemoryIndex {
    let (index, _) =
        build_index(KeyPageOptions { page_bytes: 2000, id_hash_bit_count, ..Default::default() });
    assert!(index.load_segment(0, 0, &None).unwrap().segment.get_resident_ids().is_none());
    index
}

/// Returns the number and the bytes of the page reads since the last call.
fn take_page_traffic(index: &MemoryIndex) -> (u64, u64) {
    (
        index.traffic.page_read_count.swap(0, Ordering::Relaxed),
        index.traffic.page_bytes.swap(0, Ordering::Relaxed),
    )
}

fn list_filters() -> Vec<Filter> {
    use Operator::*;
    let mut filters = vec![
        Filter::And(Vec::new()),
        Filter::id_in(Vec::new()),
        Filter::id_in([5, 6, 9000].map(create_id).into()),
        Filter::id_in((5000..5500).map(create_id).collect()),
        !Filter::id_in((2500..3500).map(create_id).collect()),
        Filter::compare(
            "id",
            NotIn,
            Value::Array([1, 2, 7000].map(|number| create_id(number).into()).into()),
        ),
        Filter::compare("text", In, Value::Array((1490..1510).map(create_text).collect())),
        Filter::Compare { attribute: "text".into(), operator: Eq, value: None },
        Filter::Or(vec![Filter::compare("id", Eq, create_id(8)), Filter::compare("id", Gt, create_id(77))]),
        Filter::And(vec![
            Filter::compare("text", Gt, create_text(9)),
            Filter::compare("id", Lt, create_id(41)),
        ]),
    ];
    for operator in [Eq, NotEq, Lt, Lte, Gt, Gte] {
        let numbers = (0..3300).step_by(131);
        let ids = numbers.clone().map(create_id).chain(["".into(), "z".into()]);
        filters.extend(ids.map(|id| Filter::compare("id", operator, id)));
        filters.extend(numbers.map(|number| Filter::compare("text", operator, create_text(number))));
    }
    filters
}

#[test]
fn selects_equal_the_filter_on_the_input_at_every_hash_width() {
    let live_rows = create_rows((0..ROW_COUNT).filter(|number| number % 5 != 1));
    let mut rows: Vec<_> = live_rows.ids.iter().zip(&live_rows.attributes).collect();
    rows.sort_by_key(|row| row.0);
    for id_hash_bit_count in [0, 6, 32] {
        let mut index = build_paged_index(id_hash_bit_count);
        let deleted_ids = IdSet::new((1..ROW_COUNT).step_by(5).map(create_id).collect());
        index.delete_from_runs(|id| deleted_ids.contains(id));
        for filter in list_filters() {
            let expected = rows.iter().filter(|row| filter.matches(row.0, row.1)).map(|row| row.0.clone());
            let expected: Vec<RowId> = expected.collect();
            let select_ids = |mode| {
                let reply = index.select(&SelectQuery { filter: Some(filter.clone()), mode }).unwrap();
                assert_eq!(reply.count, expected.len() as u64, "{filter:?}");
                for row in reply.matches.iter().take(20) {
                    let (positions, stored) =
                        decode_rows(&row.record, &index.get_bytes(&row.record).unwrap(), DIMENSION).unwrap();
                    assert_eq!((positions[0], &stored.ids[0]), (row.position, &row.id));
                }
                reply.matches.into_iter().map(|row| row.id).collect::<Vec<_>>()
            };
            assert_eq!(select_ids(SelectMode::Count), []);
            assert_eq!(IdSet::new(select_ids(SelectMode::Positions)).get_ids(), expected);
            for limit in [1, 70] {
                let ascending = select_ids(SelectMode::FirstById { limit, descending: false });
                assert!(ascending.iter().eq(expected.iter().take(limit)), "{filter:?}");
                let descending = select_ids(SelectMode::FirstById { limit, descending: true });
                assert!(descending.iter().eq(expected.iter().rev().take(limit)), "{filter:?}");
            }
        }
    }
}

#[test]
fn a_digest_selects_the_row_of_its_id() {
    let abbreviate_id = |number| create_id(number).to_digest().unwrap_or_else(|| create_id(number));
    let resident_index =
        build_index(KeyPageOptions { max_id_bytes_per_row: usize::MAX, ..Default::default() }).0;
    for index in [0, 6, 32].map(build_paged_index).into_iter().chain([resident_index]) {
        for step in [3, 97 * 20] {
            let list_ids = |end| (5..end).step_by(step).map(abbreviate_id).collect();
            let (filter, mode) = (Some(Filter::id_in(list_ids(2 * ROW_COUNT))), SelectMode::Positions);
            let matches = index.select(&SelectQuery { filter, mode }).unwrap().matches;
            assert!(matches.iter().any(|row| matches!(row.id, RowId::Digest(_))));
            assert_eq!(
                IdSet::new(matches.into_iter().map(|row| row.id).collect()),
                IdSet::new(list_ids(ROW_COUNT))
            );
        }
    }
}

#[test]
fn a_hash_collision_with_a_logged_or_excluded_id_hides_no_row() {
    compare_searches_with_resident_ids(|number| number % 4 == 0);
}

/// The log masks most candidates, so the segments' replicas apply it.
#[test]
fn a_hash_collision_with_a_bulk_delete_hides_no_row() {
    compare_searches_with_resident_ids(|number| number % 10 != 1);
}

#[test]
fn a_row_whose_hash_collides_with_a_small_write_is_found_by_its_own_vector() {
    // About a tenth of the rows collide, which is too few for the replicas to apply the log.
    let mut index = build_paged_index(9);
    index.add_log(&create_rows(0..0), &(0..150).step_by(3).map(create_id).collect::<Vec<_>>()).unwrap();
    for number in 0..150 {
        let request = SearchRequest { vector: create_vector(number), ..Default::default() };
        let hits = index.search(request, DEFAULT_EFFORT).unwrap().hits;
        assert_eq!((hits.len(), hits.iter().any(|hit| hit.id == create_id(number))), (10, number % 3 != 0));
    }
}

fn compare_searches_with_resident_ids(is_deleted: fn(&u64) -> bool) {
    let (mut resident, _) = build_index(KeyPageOptions { page_bytes: usize::MAX, ..Default::default() });
    let mut paged = [0, 9, 32].map(build_paged_index);
    for index in paged.iter_mut().chain([&mut resident]) {
        let deletes: Vec<RowId> = (0..2 * ROW_COUNT).filter(is_deleted).map(create_id).collect();
        index.add_log(&create_rows((1..ROW_COUNT + 400).step_by(40)), &deletes).unwrap();
    }
    for number in 0..30 {
        for strategy in [Strategy::LookAhead, Strategy::Beam, Strategy::Exhaustive] {
            let request = SearchRequest {
                vector: create_vector(number),
                excluded_id: (number % 2 == 0).then(|| create_id(number)),
                filter: (number % 3 == 0).then(|| Filter::compare("id", Operator::NotEq, create_id(number))),
                strategy,
                ..Default::default()
            };
            let expected = resident.search(request.clone(), DEFAULT_EFFORT).unwrap();
            assert_eq!(expected.hits.len(), 10);
            for index in &paged {
                let actual = index.search(request.clone(), DEFAULT_EFFORT).unwrap();
                assert_eq!((&actual.hits, actual.read_bytes), (&expected.hits, expected.read_bytes));
            }
        }
    }
}

#[test]
fn requests_load_only_the_pages_of_their_keys() {
    let mut index = build_paged_index(32);
    let segment_count = index.get_view().list_segments().count() as u64;
    index.add_log(&create_rows(ROW_COUNT..ROW_COUNT + 500), &[]).unwrap();
    for number in 0..20 {
        index
            .search(SearchRequest { vector: create_vector(number), ..Default::default() }, DEFAULT_EFFORT)
            .unwrap();
    }
    assert_eq!(take_page_traffic(&index).0, 0);

    let measure_select = |filter, mode| {
        index.select(&SelectQuery { filter: Some(filter), mode }).unwrap();
        take_page_traffic(&index)
    };
    assert_eq!(measure_select(Filter::id_in(vec![create_id(17)]), SelectMode::Positions).0, 1);
    assert_eq!(
        measure_select(Filter::id_in((4000..5000).map(create_id).collect()), SelectMode::Positions).0,
        0
    );
    let first_row = SelectMode::FirstById { limit: 1, descending: true };
    assert_eq!(measure_select(Filter::And(Vec::new()), first_row).0, segment_count);
    let (_, bytes) = measure_select(Filter::compare("text", Operator::Eq, create_text(4)), SelectMode::Count);
    assert!(bytes < 8 * ROW_COUNT, "a filter on text loaded {bytes} bytes");
}

#[test]
fn a_long_id_takes_under_six_resident_bytes() {
    let (_, paged) = build_index(KeyPageOptions::default());
    let (_, resident) =
        build_index(KeyPageOptions { max_id_bytes_per_row: usize::MAX, ..Default::default() });
    let column_bytes = IdColumn::build(&create_rows(0..ROW_COUNT).ids).get_memory_bytes() as u64;
    assert!(paged.memory_bytes + column_bytes - resident.memory_bytes < 6 * ROW_COUNT);
}

#[test]
fn a_missing_page_is_an_error() {
    let data = build_paged_index(0).load_segment(0, 0, &None).unwrap();
    for (filter, mode) in
        [(Some(!Filter::id_in(vec![create_id(1)])), SelectMode::Count), (None, SelectMode::Positions)]
    {
        let error = execute_select(&SelectQuery { filter, mode }, std::slice::from_ref(&data)).unwrap_err();
        assert!(error.message.contains("is not loaded"), "{error}");
    }
}
