//! Verified searches, which supply the ground truth of the recall check until it has compared a query with every run.

use super::rare_names::SCATTERED_NEIGHBORS;
use super::*;

/// Asserts that the verified search for `request` is exact, and returns the bytes that it has read.
fn check_verified_search(model: &Model, request: SearchRequest) -> u64 {
    let expected = model.search_exactly(&request);
    let mut search = Search::with_verification(
        model.index.get_view().clone(),
        request,
        DEFAULT_EFFORT,
        (0..model.index.get_view().get_runs().len() as u32).collect(),
    );
    let output = block_on(search.run(model.index.get_log(), &model.index)).unwrap();
    let recall =
        pagevec_dataset::compute_recall(&expected, output.hits.iter().map(|hit| hit.distance.into()));
    assert!(recall == 1.0, "the ground truth has a recall of {recall}");
    output.read_bytes
}

#[test]
fn a_verified_search_gives_exact_ground_truth() {
    let (model, queries) = &*SCATTERED_NEIGHBORS;
    for query in queries {
        let request = create_request(query, 10);
        let distance_limit = Some(1.02 * model.search_exactly(&request)[9].distance as f32);
        check_verified_search(model, SearchRequest { distance_limit, ..request.clone() });
        check_verified_search(model, request);
    }
    for (id, top_k) in [(0, 32), (1, 232)] {
        let request =
            SearchRequest { excluded_id: Some(id.into()), ..create_request(&model.rows[&id].0, top_k) };
        check_verified_search(model, request);
    }
}

#[test]
fn a_verified_search_reads_only_some_tied_copies() {
    const COPY_COUNT: usize = 60_000;
    for (metric, noise) in [(Metric::Cosine, 0.0), (Metric::Cosine, 1e-7), (Metric::EuclideanSquared, 0.0)] {
        let (mut vectors, mut model) = (GENERATOR.generate_rows(0..5_000), Model::new(metric, DIMENSION));
        let original = vectors[..DIMENSION].to_vec();
        let offsets = draw_uniform(1, COPY_COUNT, DIMENSION, 0.0, noise);
        vectors.extend(offsets.iter().zip(original.iter().cycle()).map(|(offset, value)| value + offset));
        model.add_run(0, &vectors);
        for (index, row) in vectors.chunks(DIMENSION).take(6).enumerate() {
            let weight = [0.5, 0.9, 3.0][index % 3];
            let query = Vec::from_iter(row.iter().zip(&original).map(|(left, right)| left + weight * right));
            let read_bytes = check_verified_search(&model, create_request(&query, 32)) as usize;
            assert!(read_bytes < COPY_COUNT * DIMENSION * 3, "{metric:?}, noise {noise}: {read_bytes} bytes");
        }
    }
}
