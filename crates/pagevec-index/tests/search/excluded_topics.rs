//! Searches whose filter or deletes exclude a large topic around the query.

use pagevec_index::{RowId, SearchOutput};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::hard_queries::draw_gaussians;
use super::*;

/// The rows with smaller ids are the topic of the queries. They fill over 64 groups, whose distances are then the unit of
/// the router's first estimate.
const TOPIC_ROW_COUNT: u64 = 24_000;
const ROW_COUNT: u64 = 60_000;
const DIMENSION: usize = 32;

/// Returns a namespace of 100 topics in `intrinsic_dimension`, and queries in the largest topic.
fn create_model_with_large_topic(seed: u64, intrinsic_dimension: usize) -> (Model, Vec<f32>) {
    let mut random = StdRng::seed_from_u64(seed);
    let centers = Vec::from_iter((0..100).map(|_| draw_gaussians(&mut random, intrinsic_dimension)));
    let axes = Vec::from_iter((0..DIMENSION).map(|_| draw_gaussians(&mut random, intrinsic_dimension)));
    let mut draw_vector = |is_in_large_topic: bool| {
        let center = &centers[if is_in_large_topic { 0 } else { random.random_range(1..centers.len()) }];
        let offsets = draw_gaussians(&mut random, intrinsic_dimension);
        let latent = Vec::from_iter(center.iter().zip(offsets).map(|(value, offset)| value + 0.5 * offset));
        let components = axes.iter().zip(draw_gaussians(&mut random, DIMENSION));
        Vec::from_iter(
            components.map(|(axis, noise)| pagevec_vector::compute_dot_product(axis, &latent) + 0.7 * noise),
        )
    };
    let rows = Vec::from_iter((0..ROW_COUNT).flat_map(|id| draw_vector(id < TOPIC_ROW_COUNT)));
    let queries = Vec::from_iter((0..40).flat_map(|_| draw_vector(true)));
    let mut model = Model::new(Metric::Cosine, DIMENSION);
    (model.layout.group_row_count, model.layout.copy_count) = (256, 0);
    model.add_run(0, &rows);
    (model, queries)
}

/// Returns a filter that excludes the large topic, except for 24 of its rows.
fn exclude_most_of_topic() -> Filter {
    let other_topics = Filter::compare("id", Operator::Gte, RowId::from(TOPIC_ROW_COUNT));
    Filter::Or(vec![other_topics, Filter::compare("residue", Operator::Lt, 1)])
}

#[test]
fn recall_holds_behind_a_large_excluded_or_deleted_topic() {
    for (seed, intrinsic_dimension) in [(1, 12), (2, 24)] {
        let (mut model, queries) = create_model_with_large_topic(seed, intrinsic_dimension);
        let check_recall = |model: &Model, filter: Option<Filter>, top_k: usize| {
            let template = SearchRequest { filter, top_k, ..Default::default() };
            let (recall, _) = model.measure_queries(&queries, &template);
            assert!(
                recall >= 0.95,
                "recall {recall} with intrinsic_dimension {intrinsic_dimension}: {template:?}"
            );
        };
        check_recall(&model, Some(exclude_most_of_topic()), 10);
        check_recall(&model, Some(exclude_most_of_topic()), 50);
        let deleted_ids = Vec::from_iter((0..TOPIC_ROW_COUNT).filter(|id| id % 1_000 > 0));
        model.add_log(0, &[], &deleted_ids);
        check_recall(&model, None, 10);
        model.delete_from_runs(|id| deleted_ids.binary_search(&id).is_ok());
        check_recall(&model, None, 10);
    }
}

#[test]
fn further_stages_depend_on_neither_the_page_nor_the_owners() {
    let (mut model, queries) = create_model_with_large_topic(3, 16);
    let mut max_stage_count = 0;
    for query in queries.chunks(DIMENSION) {
        let mut search_page = |offset: usize, top_k: usize, owner_count: u32| -> SearchOutput {
            model.index.owner_count = owner_count;
            let request =
                SearchRequest { filter: Some(exclude_most_of_topic()), ..create_request(query, top_k) };
            let mut search =
                Search::new(model.index.get_view().clone(), request, DEFAULT_EFFORT).with_offset(offset);
            block_on(search.run(model.index.get_log(), &model.index)).unwrap()
        };
        let answer = search_page(0, 40, 1);
        assert_eq!(search_page(0, 40, 5), answer);
        let page_hits = (0..40).step_by(8).flat_map(|offset| search_page(offset, offset + 8, 1).hits);
        let page_ids = BTreeSet::from_iter(page_hits.map(|hit| hit.id));
        assert_eq!(page_ids, BTreeSet::from_iter(answer.hits.into_iter().map(|hit| hit.id)));
        max_stage_count = max_stage_count.max(answer.scan_stages);
    }
    assert!(max_stage_count > 2, "no query has a further stage");
}

#[test]
fn a_filter_that_most_near_rows_match_adds_no_stage() {
    let (model, queries) = create_model_with_large_topic(4, 24);
    for residue_limit in [None, Some(999), Some(700)] {
        let filter = residue_limit.map(|limit| Filter::compare("residue", Operator::Lt, limit));
        for query in queries.chunks(DIMENSION) {
            let request = SearchRequest { filter: filter.clone(), ..create_request(query, 10) };
            let stage_count = model.index.search(request, DEFAULT_EFFORT).unwrap().scan_stages;
            assert!(stage_count <= 2, "{stage_count} stages at residue_limit {residue_limit:?}");
        }
    }
}

/// The rows that earlier pages have missed accumulate, so a page after them must search more widely than they did.
#[test]
fn later_pages_keep_the_recall_of_the_first() {
    // At this effort the first page misses a few percent, as those of short queries do on a large index.
    const EFFORT: u8 = 3;
    let queries = GENERATOR.generate_queries(3_000..3_060);
    let mut recalls = [0.0; 5];
    for query in queries.chunks(super::DIMENSION) {
        let (mut request, mut seen_ids) = (create_request(query, 10), Vec::new());
        for recall in &mut recalls {
            let hits = SHARED.index.search(request.clone(), EFFORT).unwrap().hits;
            let distances = hits.iter().map(|hit| hit.distance.into());
            *recall += pagevec_dataset::compute_recall(&SHARED.search_exactly(&request), distances) / 60.0;
            seen_ids.extend(hits.into_iter().map(|hit| hit.id));
            request.filter = Some(!Filter::id_in(seen_ids.clone()));
        }
    }
    assert!(
        recalls.iter().all(|&recall| recall >= recalls[0] - 0.01),
        "the pages have the recalls {recalls:.3?}"
    );
}
