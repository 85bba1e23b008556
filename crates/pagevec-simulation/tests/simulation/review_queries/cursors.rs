//! Pages that continue a cursor.

use std::sync::LazyLock;

use pagevec_index::ValueKey;
use pagevec_simulation::PageHistory;

use super::*;

async fn read_page(node: &Node, request: &ReadRequest, cursor: Option<Cursor>) -> Result<BatchOutcome> {
    let requests = std::slice::from_ref(request);
    let batch = ReadBatch { requests, cursors: &[cursor], version: ReadVersion::Current };
    node.execute_batch(&SCOPE, batch, &mut node.admit_query(&SCOPE)?, &ReadQuota::default()).await
}

impl Archive {
    /// Reads the next page from another node than the last one, and checks it.
    pub(super) async fn add_page(
        &self,
        history: &mut PageHistory,
        request: &ReadRequest,
        page_index: usize,
    ) -> QueryStatistics {
        let outcome = read_page(&self.nodes[page_index % 2], request, history.cursor.take()).await.unwrap();
        history.add_page(SHAPE, &Vec::from_iter(self.rows.values().cloned()), request, &outcome);
        outcome.statistics
    }
}

fn draw_paged_read(random: &Random) -> ReadRequest {
    loop {
        match draw_read(random) {
            ReadRequest::Lookup(lookup) => {
                return ReadRequest::Lookup(LookupRequest {
                    offset: 0,
                    limit: lookup.limit.min(90),
                    ..lookup
                });
            }
            ReadRequest::Search { request, group_limit, .. } => {
                let group_limit = group_limit.filter(|_| random.draw_bool(0.5));
                return ReadRequest::Search { request, offset: 0, group_limit };
            }
            _ => {}
        }
    }
}

async fn check_pages_under_writes(seed: u64, create_id: fn(u64) -> RowId) {
    let random = &Random::new(seed);
    let draw_row = |number| FoundRow {
        id: create_id(number),
        vector: Some(draw_vector(random, &[0.0; SHAPE.dimension], 1.0)),
        attributes: Some(draw_attributes(random)),
    };
    let rows = (0..900).map(draw_row).collect();
    let mut archive = Archive::start(rows, |config| config.indexer.max_run_row_count = 400).await;
    let mut queries = Vec::from_iter((0..40).map(|_| (draw_paged_read(random), PageHistory::default())));
    for page_index in 0..6 {
        for (request, history) in &mut queries {
            archive.add_page(history, request, page_index).await;
        }
        queries.retain(|(_, history)| history.cursor.is_some());
        let draw_patch = |number| {
            let name = random.choose(&SCALAR_NAMES);
            let mut patch = Patch::default();
            patch.set_attribute(name, draw_attributes(random).get(name).cloned());
            (create_id(number), patch)
        };
        let list_numbers =
            |remainder| (0..950).filter(move |number| number % (9 + page_index as u64) == remainder);
        let rows = list_numbers(0).map(draw_row).collect();
        let patches = list_numbers(1).map(draw_patch).collect();
        archive.write_rows(rows, patches, list_numbers(2).map(create_id).collect()).await;
    }
    assert!(queries.len() >= 10, "only {} queries have a further page", queries.len());
}

#[tokio::test(start_paused = true)]
async fn pages_with_integer_ids_equal_the_model_under_writes() {
    check_pages_under_writes(11, RowId::Integer).await;
}

#[tokio::test(start_paused = true)]
async fn pages_with_ids_in_pages_equal_the_model_under_writes() {
    check_pages_under_writes(12, |number| RowId::Text(format!("{:/>400}", number * 7919 % 1601))).await;
}

#[tokio::test(start_paused = true)]
async fn pages_return_each_copy_of_a_vector_once() {
    let mut rows = create_scored_rows(700);
    let vector = rows[0].vector.clone().unwrap();
    rows[..450].iter_mut().for_each(|row| row.vector = Some(vector.clone()));
    let archive = Archive::start(rows, |config| config.indexer.max_run_row_count = 400).await;
    let request = ReadRequest::from(create_search(&vector, 60));
    let mut history = PageHistory::default();
    for page_index in 0..12 {
        archive.add_page(&mut history, &request, page_index).await;
    }
    assert_eq!((history.rows.len(), history.cursor), (700, None));
    assert!(history.rows[..450].iter().all(|row| row.vector.as_ref() == Some(&vector)));
}

/// The totals of the first `query_count` queries of one kind.
#[derive(Clone, Copy, Debug)]
struct PageTotals {
    top_k: usize,
    query_count: usize,
    /// The rows of the exact fifth pages that were returned.
    found_count: usize,
    read_bytes: [u64; 5],
}

/// For three kinds of query, the totals after four and after eight queries.
static PAGE_TOTALS: LazyLock<Vec<PageTotals>> = LazyLock::new(read_five_pages);

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn read_five_pages() -> Vec<PageTotals> {
    let random = &Random::new(13);
    let archive = &start_with_chunked_documents(random).await;
    let mut all_totals = Vec::new();
    for (top_k, group_limit) in [(10, limit_per_document(1)), (20, limit_per_document(3)), (100, None)] {
        let mut read_bytes = [0; 5];
        let mut found_count = 0;
        for query_count in 1..=8 {
            let vector = draw_vector(random, &[0.0; SHAPE.dimension], 1.0);
            let request = create_search(&vector, top_k);
            let request = ReadRequest::Search { request, offset: 0, group_limit: group_limit.clone() };
            let mut history = PageHistory::default();
            for (page_index, bytes) in read_bytes.iter_mut().enumerate() {
                *bytes += archive.add_page(&mut history, &request, page_index).await.store_read_bytes;
            }
            let expected = rank_rows(SHAPE, archive.rows.values(), &vector, group_limit.as_ref());
            let fifth_page = expected[4 * top_k..5 * top_k].iter();
            found_count += fifth_page.filter(|(_, row)| history.rows.contains(row)).count();
            if query_count % 4 == 0 {
                all_totals.push(PageTotals { top_k, query_count, found_count, read_bytes });
            }
        }
    }
    all_totals
}

fn assert_fifth_page_recall(query_count: usize) {
    for totals in PAGE_TOTALS.iter().filter(|totals| totals.query_count == query_count) {
        let recall = totals.found_count as f64 / (query_count * totals.top_k) as f64;
        assert!(recall >= 0.95, "the recall of the fifth page is below 0.95: {totals:?}");
    }
}

fn assert_fifth_page_cost(max_ratio: u64) {
    for totals @ PageTotals { read_bytes, .. } in PAGE_TOTALS.iter().filter(|totals| totals.query_count == 8)
    {
        assert!(
            read_bytes[4] <= max_ratio * read_bytes[0],
            "the fifth page reads over {max_ratio} times the bytes of the first: {totals:?}"
        );
    }
}

#[test]
fn fifth_page_keeps_its_recall() {
    assert_fifth_page_recall(8);
}

#[test]
fn fifth_page_keeps_its_recall_on_four_queries() {
    assert_fifth_page_recall(4);
}

/// A known issue: the rows of a later page are farther apart, and harder to tell from the next ones.
#[test]
#[should_panic(expected = "the fifth page reads over 2 times the bytes of the first")]
fn fifth_page_reads_at_most_twice_the_bytes_of_the_first() {
    assert_fifth_page_cost(4);
    assert_fifth_page_cost(2);
}

#[tokio::test(start_paused = true)]
async fn cursor_that_cannot_be_from_its_query_is_refused() {
    let archive = Archive::start(create_scored_rows(100), |_| {}).await;
    let node = &archive.nodes[0];
    let request = ReadRequest::Lookup(LookupRequest {
        sort_keys: vec![SortKey { attribute: "score".to_owned(), is_descending: false }],
        group_limit: Some(GroupLimit { attributes: vec!["score".to_owned()], max_row_count: 3 }),
        limit: 4,
        ..LookupRequest::default()
    });
    let Some(Continuation::Cursor(cursor)) =
        read_page(node, &request, None).await.unwrap().continuations.remove(0)
    else {
        panic!("a full page has a cursor")
    };
    let changes: [fn(&mut Cursor); 7] = [
        |cursor| cursor.excluded_ids.push(RowId::Integer(1)),
        |cursor| cursor.excluded_ids.resize(MAX_CURSOR_ENTRY_COUNT, RowId::Text("a".to_owned())),
        |cursor| _ = cursor.group_counts.insert(Vec::new(), 3),
        |cursor| _ = cursor.group_counts.insert(vec![ValueKey::Number(1)], 4),
        |cursor| _ = cursor.group_counts.insert(vec![ValueKey::Bytes([0xff].into())], 3),
        |cursor| cursor.position = Some(OrderPosition { keys: Vec::new(), id: None }),
        |cursor| cursor.position.as_mut().unwrap().id = Some(RowId::Integer(1)),
    ];
    for change in changes {
        let mut forged = cursor.clone();
        change(&mut forged);
        let error = read_page(node, &request, Some(forged)).await.unwrap_err();
        assert!(error.code == ErrorCode::InvalidInput && error.message.contains("does not match"), "{error}");
    }
    let older = Cursor { namespace_created_at_ms: cursor.namespace_created_at_ms - 1, ..cursor.clone() };
    assert!(read_page(node, &request, Some(older)).await.unwrap_err().message.contains("another namespace"));
    read_page(node, &request, Some(cursor)).await.unwrap();
}
