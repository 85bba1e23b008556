//! Searches with a group limit that one read plan answers.

use pagevec_simulation::PageHistory;

use super::*;

const CHUNK_COUNT: u64 = 12;

/// The chunks of a document differ by far more than the errors of their codes.
fn create_chunks(random: &Random, document: u64) -> Vec<FoundRow> {
    let center = draw_vector(random, &[0.0; SHAPE.dimension], 1.0);
    let create_chunk = |index| FoundRow {
        id: RowId::Text(format!("{:/>60}", document * CHUNK_COUNT + index)),
        vector: Some(draw_vector(random, &center, 0.3)),
        attributes: Some(Attributes::from_iter([
            ("document", Value::Uint(document)),
            ("score", Value::Int((document % 5) as i64)),
            ("title", Value::Text("x".repeat(700))),
        ])),
    };
    (0..CHUNK_COUNT).map(create_chunk).collect()
}

#[derive(Debug, Default)]
struct Totals {
    found_count: usize,
    expected_count: usize,
    read_rounds: u32,
    read_bytes: u64,
}

/// Searches for the rows from `offset` on of `request` with each of `vectors`, one per document, and checks the recall.
async fn search_documents(
    archive: &Archive,
    vectors: &[Vec<f32>],
    request: &SearchRequest,
    offset: usize,
) -> Totals {
    let mut totals = Totals::default();
    for vector in vectors {
        let group_limit = limit_per_document(1);
        let is_match = |row: &&FoundRow| {
            request
                .filter
                .as_ref()
                .is_none_or(|filter| filter.matches(&row.id, row.attributes.as_ref().unwrap()))
        };
        let mut expected =
            rank_rows(SHAPE, archive.rows.values().filter(is_match), vector, group_limit.as_ref());
        expected.truncate(request.top_k);
        let request = SearchRequest { vector: vector.clone(), ..request.clone() };
        let (hits, statistics) =
            archive.search_checked(ReadRequest::Search { request, offset, group_limit }).await;
        totals.found_count +=
            hits.iter().filter(|hit| expected.iter().any(|(_, row)| row.id == hit.id)).count();
        totals.expected_count += expected.len() - offset;
        totals.read_rounds += statistics.read_rounds;
        totals.read_bytes += statistics.store_read_bytes;
    }
    println!("top_k {}, offset {offset}, {:?}: {totals:?}", request.top_k, request.recall_target);
    assert!(totals.found_count as f64 >= 0.95 * totals.expected_count as f64);
    totals
}

async fn start_with_documents(random: &Random) -> Archive {
    let rows = (0..1500).flat_map(|document| create_chunks(random, document)).collect();
    Archive::start(rows, |config| config.indexer.max_run_row_count = 6000).await
}

/// Returns the bytes that each of five pages of 50 documents reads, by cursor.
async fn measure_page_bytes(archive: &Archive, vector: &[f32]) -> Vec<u64> {
    let request = create_search(vector, 50);
    let request = ReadRequest::Search { request, offset: 0, group_limit: limit_per_document(1) };
    let mut history = PageHistory::default();
    let mut page_bytes = Vec::new();
    for page_index in 0..5 {
        page_bytes.push(archive.add_page(&mut history, &request, page_index).await.store_read_bytes);
    }
    page_bytes
}

/// A known issue. The next test limits the same query to three times those bytes.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the fifth page reads over 2 times the bytes of the first")]
async fn fifth_page_of_one_plan_reads_at_most_twice_the_bytes_of_the_first() {
    let random = &Random::new(21);
    let archive = start_with_documents(random).await;
    let bytes = measure_page_bytes(&archive, &draw_vector(random, &[0.0; SHAPE.dimension], 1.0)).await;
    assert!(bytes[4] <= 2 * bytes[0], "the fifth page reads over 2 times the bytes of the first: {bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn one_plan_reads_few_bytes_and_follows_unindexed_writes() {
    let random = &Random::new(21);
    let mut archive = start_with_documents(random).await;
    let vectors = Vec::from_iter((0..8).map(|_| draw_vector(random, &[0.0; SHAPE.dimension], 1.0)));
    let first_page = search_documents(&archive, &vectors, &create_search(&[], 50), 0).await;
    let fifth_page = search_documents(&archive, &vectors, &create_search(&[], 250), 200).await;
    assert_eq!([first_page.read_rounds, fifth_page.read_rounds], [vectors.len() as u32; 2]);
    assert!(fifth_page.read_bytes <= 5 * first_page.read_bytes);
    // A `recall_target` selects the separate searches.
    let request = SearchRequest { recall_target: Some(0.95), ..create_search(&[], 50) };
    let separate_searches = search_documents(&archive, &vectors, &request, 0).await;
    assert!(3 * first_page.read_bytes <= 2 * separate_searches.read_bytes);

    let page_bytes = measure_page_bytes(&archive, &vectors[0]).await;
    // The rows of a later page are farther apart, and harder to tell from the next ones.
    assert!(page_bytes[4] <= 3 * page_bytes[0], "{page_bytes:?}");

    // Each write changes the best chunk of the nearest documents. The last one moves it to a new document.
    for name in ["score", "title", "document"] {
        let group_limit = limit_per_document(1);
        let rankings = vectors
            .iter()
            .map(|vector| rank_rows(SHAPE, archive.rows.values(), vector, group_limit.as_ref()));
        let best_ids = BTreeSet::from_iter(
            rankings.flat_map(|rows| rows.into_iter().take(9)).map(|(_, row)| row.id.clone()),
        );
        let mut upserts = create_chunks(random, 2000);
        let mut patches = Vec::new();
        let mut deletes = Vec::new();
        for (index, id) in (0..).zip(best_ids) {
            let mut patch = Patch::default();
            let value = if name == "document" { Some(Value::Uint(3000 + index)) } else { None };
            patch.set_attribute(name, value);
            match index % 3 {
                0 => upserts.push(FoundRow { id, ..create_chunks(random, 4000 + index).swap_remove(0) }),
                1 => patches.push((id, patch)),
                _ => deletes.push(id),
            }
        }
        archive.write_rows(upserts, patches, deletes).await;
        let few_documents = Filter::compare("document", Operator::Lt, Value::Uint(7));
        for filter in [None, Some(Filter::compare("score", Operator::Gte, 3)), Some(few_documents)] {
            search_documents(&archive, &vectors[..4], &SearchRequest { filter, ..create_search(&[], 20) }, 0)
                .await;
        }
    }
}
