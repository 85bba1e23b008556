//! Queries that are a rare name, which rows of unrelated topics mention. The sign scan finds those rows.

use pagevec_dataset::compute_recall;
use pagevec_index::build::LayoutOptions;
use pagevec_index::{RowId, SearchOutput, SearchParameters};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::hard_queries::{create_model, draw_direction, draw_gaussians, mix_vectors};
use super::*;

const DIMENSION: usize = 384;
const RUN_COUNT: u64 = 2;
const RUN_ROW_COUNT: u64 = 50_000;
const INDEXED_ROW_COUNT: u64 = RUN_COUNT * RUN_ROW_COUNT;
const TOPIC_COUNT: usize = 400;
const NAME_COUNT: usize = 40;
/// One row in this many mentions a name, so each name has about 10 mentions.
const MENTION_INTERVAL: usize = 251;

pub static CORPUS: LazyLock<Corpus> = LazyLock::new(|| Corpus::generate(1, 2));

pub struct Corpus {
    model: Model,
    pub name_queries: Vec<f32>,
    ordinary_queries: Vec<f32>,
}

/// Means over queries.
#[derive(Debug, Default)]
pub struct Measurement {
    pub recall: f64,
    read_count: f64,
    scanned_code_count: f64,
    sign_scan_row_count: f64,
}

impl Corpus {
    fn generate(seed: u64, code_bits: u8) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let names = Vec::from_iter((0..NAME_COUNT).map(|_| draw_direction(&mut random, DIMENSION)));
        let add_names = |vectors: &mut [f32], interval: usize, weight: f32| {
            for (vector, name) in vectors.chunks_mut(DIMENSION).step_by(interval).zip(names.iter().cycle()) {
                vector.copy_from_slice(&mix_vectors(&[(1.0, vector), (weight, name)]));
            }
        };
        let topics = Vec::from_iter((0..TOPIC_COUNT).map(|_| draw_decaying_direction(&mut random)));
        let mut draw_vector = || {
            let noise = draw_decaying_direction(&mut random);
            mix_vectors(&[(1.0, &topics[random.random_range(0..TOPIC_COUNT)]), (0.6, &noise)])
        };
        let mut rows = Vec::from_iter((0..INDEXED_ROW_COUNT).flat_map(|_| draw_vector()));
        add_names(&mut rows, MENTION_INTERVAL, 0.5);
        let ordinary_queries = Vec::from_iter((0..NAME_COUNT).flat_map(|_| draw_vector()));
        let mut name_queries = ordinary_queries.clone();
        add_names(&mut name_queries, 1, 2.8);
        let mut model = Model { code_bits, ..Model::new(Metric::Cosine, DIMENSION) };
        model.layout.segment_row_count = 25_000;
        model.layout.copy_count = 0;
        for (run_index, vectors) in (0..).zip(rows.chunks(RUN_ROW_COUNT as usize * DIMENSION)) {
            model.add_run(run_index * RUN_ROW_COUNT, vectors);
        }
        Self { model, name_queries, ordinary_queries }
    }

    /// Searches with each of `queries` in `template`. `adjust` may change the default parameters.
    pub fn measure_queries(
        &self,
        queries: &[f32],
        template: &SearchRequest,
        adjust: impl Fn(&mut SearchParameters),
    ) -> Measurement {
        let weight = DIMENSION as f64 / queries.len() as f64;
        let mut means = Measurement::default();
        for query in queries.chunks(DIMENSION) {
            let request = SearchRequest { vector: query.to_vec(), ..template.clone() };
            let expected = self.model.search_exactly(&request);
            let mut parameters = SearchParameters::new(&request, DEFAULT_EFFORT);
            adjust(&mut parameters);
            let output = self.run_search(Search::with_parameters(
                self.model.index.get_view().clone(),
                request,
                parameters,
            ));
            means.recall +=
                weight * compute_recall(&expected, output.hits.iter().map(|hit| hit.distance.into()));
            means.read_count += weight * f64::from(output.read_count);
            means.scanned_code_count += weight * output.scanned_code_count as f64;
            means.sign_scan_row_count += weight * output.sign_scan_row_count as f64;
        }
        means
    }

    /// Asserts that the name queries in `template` reach a recall of 0.96, and miss at most half as many rows as without a
    /// sign scan, for few further codes.
    fn check_name_recall(&self, template: &SearchRequest) {
        let baseline = self.measure_queries(&self.name_queries, template, disable_sign_scan);
        let actual = self.measure_queries(&self.name_queries, template, |_| ());
        let context = format!("{actual:.3?} with a sign scan, {baseline:.3?} without");
        println!("{context}");
        assert!(actual.recall >= 0.96 && 1.0 - actual.recall < (1.0 - baseline.recall) / 2.0, "{context}");
        assert!(actual.scanned_code_count <= 1.05 * baseline.scanned_code_count, "{context}");
        assert!(actual.sign_scan_row_count <= INDEXED_ROW_COUNT as f64, "{context}");
    }

    fn run_search(&self, mut search: Search) -> SearchOutput {
        block_on(search.run(self.model.index.get_log(), &self.model.index)).unwrap()
    }
}

/// Returns a unit vector whose variance falls along the axes, as that of text embeddings does.
fn draw_decaying_direction(random: &mut StdRng) -> Vec<f32> {
    let mut vector = draw_gaussians(random, DIMENSION);
    (6..).zip(&mut vector).for_each(|(rank, value)| *value /= (rank as f32).sqrt());
    mix_vectors(&[(1.0, &vector)])
}

fn disable_sign_scan(parameters: &mut SearchParameters) {
    parameters.max_sign_scan_alignment = 0.0;
}

/// Returns a request whose filter matches `match_count` of every 1,000 rows.
fn create_filtered_request(match_count: i64) -> SearchRequest {
    SearchRequest {
        filter: Some(Filter::compare("residue", Operator::Lt, match_count)),
        ..Default::default()
    }
}

#[test]
fn name_queries_find_mentions_in_other_topics() {
    CORPUS.check_name_recall(&SearchRequest::default());
    CORPUS.check_name_recall(&create_filtered_request(500));
}

#[test]
fn name_queries_work_with_narrow_codes_deletes_and_a_log() {
    let mut corpus = Corpus::generate(2, 1);
    corpus.model.delete_from_runs(|id| id % 7 == 0);
    let mention_ids = (0..INDEXED_ROW_COUNT).step_by(11 * MENTION_INTERVAL);
    let moved_ids = Vec::from_iter(mention_ids.filter(|id| corpus.model.rows.contains_key(id)));
    let vectors = Vec::from_iter(moved_ids.iter().flat_map(|id| corpus.model.rows[id].0.clone()));
    corpus.model.add_log(INDEXED_ROW_COUNT, &vectors, &moved_ids);
    corpus.check_name_recall(&SearchRequest::default());
    for query in corpus.name_queries.chunks(DIMENSION) {
        let request = create_request(query, 10);
        corpus.model.index.owner_count = 1;
        let (expected, _) = corpus.model.check_search(&request);
        corpus.model.index.owner_count = 3;
        assert_eq!(corpus.model.index.search(request, DEFAULT_EFFORT).unwrap(), expected);
    }
}

#[test]
fn ordinary_queries_have_no_sign_scan_at_any_selectivity() {
    for match_count in [1_000, 500, 50, 5, 1] {
        let template = create_filtered_request(match_count);
        let actual = CORPUS.measure_queries(&CORPUS.ordinary_queries, &template, |_| ());
        assert_eq!(actual.sign_scan_row_count, 0.0, "match_count {match_count}");
    }
}

#[test]
fn ordinary_queries_in_few_dimensions_have_no_sign_scan() {
    let mut random = StdRng::seed_from_u64(5);
    let topics = Vec::from_iter((0..160).map(|_| draw_direction(&mut random, 24)));
    let mut draw_vector = |index: usize| {
        mix_vectors(&[(1.0, &topics[index % topics.len()]), (0.4, &draw_direction(&mut random, 24))])
    };
    let mut model = Model::new(Metric::EuclideanSquared, 24);
    model.layout.segment_row_count = 64;
    model.layout.group_row_count = 64;
    model.add_run(0, &Vec::from_iter((0..8_000).flat_map(&mut draw_vector)));
    for index in 0..500 {
        let request = create_request(&draw_vector(index), 10);
        let output = model.index.search(request, DEFAULT_EFFORT).unwrap();
        assert_eq!(output.sign_scan_row_count, 0, "query {index}");
    }
}

/// In a large index, the router chooses few of the segments.
fn disable_followers(parameters: &mut SearchParameters) {
    parameters.min_group_density = 1.0;
}

#[test]
fn a_sign_scan_covers_the_segments_that_the_router_omits() {
    let template = SearchRequest::default();
    let baseline = CORPUS.measure_queries(&CORPUS.name_queries, &template, |parameters| {
        disable_followers(parameters);
        disable_sign_scan(parameters);
    });
    let actual = CORPUS.measure_queries(&CORPUS.name_queries, &template, disable_followers);
    println!("{actual:?} {baseline:?}");
    assert!(
        actual.recall >= 0.95 && baseline.recall < 0.8,
        "{actual:?} with a sign scan, {baseline:?} without"
    );
}

#[test]
fn the_pages_of_a_name_query_partition_its_answer() {
    for (index, query) in CORPUS.name_queries.chunks(DIMENSION).enumerate() {
        let list_ids = |offset: usize, top_k: usize| {
            let request = create_request(query, top_k);
            let mut parameters = SearchParameters::new(&request, DEFAULT_EFFORT);
            if index % 2 == 0 {
                disable_followers(&mut parameters);
            }
            let search = Search::with_parameters(CORPUS.model.index.get_view().clone(), request, parameters);
            CORPUS.run_search(search.with_offset(offset)).hits.into_iter().map(|hit| hit.id)
        };
        let page_ids = (0..40).step_by(8).flat_map(|offset| list_ids(offset, offset + 8));
        assert_eq!(BTreeSet::from_iter(page_ids), BTreeSet::from_iter(list_ids(0, 40)));
    }
}

/// Divides the row limit by 200, so that its default covers one run of the corpus.
pub fn scale_row_limit(parameters: &mut SearchParameters) {
    parameters.max_sign_scan_row_count /= 200;
}

#[test]
fn above_the_row_limit_a_sign_scan_needs_a_recall_target_or_a_filter_that_prunes() {
    // Without followers, only a sign scan covers all rows.
    let count_covered_rows = |template: SearchRequest| {
        let actual = CORPUS.measure_queries(&CORPUS.name_queries, &template, |parameters| {
            disable_followers(parameters);
            scale_row_limit(parameters);
        });
        println!("{actual:?}");
        (actual.sign_scan_row_count + actual.scanned_code_count) as u64
    };
    assert!(count_covered_rows(SearchRequest::default()) < INDEXED_ROW_COUNT * 2 / 3);
    let recall_target = Some(0.99);
    assert!(count_covered_rows(SearchRequest { recall_target, ..Default::default() }) >= INDEXED_ROW_COUNT);
    let filter = Some(Filter::compare("id", Operator::Lt, RowId::Integer(RUN_ROW_COUNT)));
    assert!(count_covered_rows(SearchRequest { filter, ..Default::default() }) >= RUN_ROW_COUNT);
}

/// Each row mixes one of 400 topics with one of 12,001 names. The queries stress a name.
pub static SCATTERED_NEIGHBORS: LazyLock<(Model, Vec<Vec<f32>>)> = LazyLock::new(|| {
    let mut random = StdRng::seed_from_u64(23);
    let [topics, names] =
        [400, 12_001].map(|count| Vec::from_iter((0..count).map(|_| draw_direction(&mut random, 128))));
    let mut draw_vector = |index: usize, topic_weight: f32, name_weight: f32| {
        let noise = draw_direction(&mut random, 128);
        let (topic, name) = (&topics[index % topics.len()], &names[index % names.len()]);
        mix_vectors(&[(topic_weight, topic), (0.5 * topic_weight, &noise), (name_weight, name)])
    };
    let rows = Vec::from_iter((0..120_000).map(|index| draw_vector(index, 1.0, 0.55)));
    let queries = Vec::from_iter((120_000..120_040).map(|index| draw_vector(index, 0.35, 1.0)));
    (create_model(Metric::Cosine, &rows), queries)
});

#[test]
fn neighbors_that_share_only_a_name_are_found_in_a_larger_index() {
    let (model, queries) = &*SCATTERED_NEIGHBORS;
    let (recall, _) = model.measure_queries(&queries.concat(), &Default::default());
    assert!(recall >= 0.95, "scattered neighbors have a recall of {recall}");
}

/// At 128 dimensions no basis orders the components, so the alignment alone decides on a sign scan.
#[test]
fn a_filter_keeps_the_sign_scan_without_a_spectrum() {
    let (model, queries) = &*SCATTERED_NEIGHBORS;
    let count_sign_scans = |template: SearchRequest| {
        let has_sign_scan = |query: &&Vec<f32>| {
            let request = SearchRequest { vector: query.to_vec(), ..template.clone() };
            model.index.search(request, DEFAULT_EFFORT).unwrap().sign_scan_row_count > 0
        };
        queries.iter().filter(has_sign_scan).count()
    };
    let unfiltered_count = count_sign_scans(SearchRequest::default());
    let filtered_count = count_sign_scans(create_filtered_request(990));
    assert!(
        unfiltered_count > 0 && 10 * filtered_count >= 9 * unfiltered_count,
        "{filtered_count} queries have a sign scan with a filter, and {unfiltered_count} without"
    );
}

/// Returns `count` unit vectors of `dimension`, in 200 topics of 24 intrinsic dimensions.
fn draw_low_rank_vectors(random: &mut StdRng, count: usize, dimension: usize) -> Vec<Vec<f32>> {
    const INTRINSIC_DIMENSION: usize = 24;
    let axes = Vec::from_iter((0..INTRINSIC_DIMENSION).map(|_| draw_direction(random, dimension)));
    let topics = Vec::from_iter((0..200).map(|_| draw_direction(random, INTRINSIC_DIMENSION)));
    let draw_vector = |_| {
        let offset = draw_direction(random, INTRINSIC_DIMENSION);
        let latent = mix_vectors(&[(1.0, &topics[random.random_range(0..topics.len())]), (0.6, &offset)]);
        let noise = draw_direction(random, dimension);
        let terms = latent.into_iter().zip(axes.iter().map(Vec::as_slice));
        mix_vectors(&Vec::from_iter(terms.chain([(0.12, &noise[..])])))
    };
    (0..count).map(draw_vector).collect()
}

fn create_model_with_large_segments(rows: &[Vec<f32>]) -> Model {
    let mut model = Model::new(Metric::Cosine, rows[0].len());
    model.layout = LayoutOptions { copy_count: 0, ..Default::default() };
    model.add_run(0, &rows.concat());
    model
}

/// The names give those rows more energy in the trailing components than their blocks have, so their codes underestimate
/// their distances by many standard errors.
#[test]
fn recall_holds_if_half_of_the_matches_mention_a_name() {
    let mut random = StdRng::seed_from_u64(32);
    let mut rows = draw_low_rank_vectors(&mut random, 60_060, DIMENSION);
    let queries = rows.split_off(60_000).concat();
    for id in (0..rows.len()).filter(|id| id % 1_000 < 5) {
        rows[id] = mix_vectors(&[(1.0, &rows[id]), (0.9, &draw_direction(&mut random, DIMENSION))]);
    }
    let model = create_model_with_large_segments(&rows);
    let (recall, _) = model.measure_queries(&queries, &create_filtered_request(10));
    assert!(recall >= 0.97, "the recall is {recall}");
}

#[test]
fn without_a_spectrum_the_sign_scan_does_not_depend_on_the_selectivity() {
    let mut random = StdRng::seed_from_u64(31);
    let mut rows = draw_low_rank_vectors(&mut random, 200_000 + NAME_COUNT, 128);
    let ordinary_queries = rows.split_off(200_000).concat();
    let names = Vec::from_iter((0..NAME_COUNT).map(|_| draw_direction(&mut random, 128)));
    // Each name has 10 mentions, which match all filters.
    let mention_ids = (0..rows.len()).filter(|id| id % 1_000 < 10).step_by(5);
    for (id, name) in mention_ids.zip(names.iter().cycle()) {
        rows[id] = mix_vectors(&[(1.0, &rows[id]), (0.7, name)]);
    }
    let (model, name_queries) = (create_model_with_large_segments(&rows), names.concat());
    for match_count in [1_000, 100, 30, 20, 10] {
        let template = create_filtered_request(match_count);
        let (recall, _) = model.measure_queries(&name_queries, &template);
        assert!(recall >= 0.98, "name queries have a recall of {recall} with match_count {match_count}");
        for query in ordinary_queries.chunks(128) {
            let request = SearchRequest { vector: query.to_vec(), ..template.clone() };
            let output = model.index.search(request, DEFAULT_EFFORT).unwrap();
            assert_eq!(output.sign_scan_row_count, 0, "match_count {match_count}");
        }
    }
}

/// Returns rows of `dimension` in wide topics, and names with 10 mentions each. The standard deviation of the rows falls
/// with the square root of the axis, and that of the names with the power `name_exponent`.
pub fn generate_wide_topics(dimension: usize, name_exponent: f32) -> (Model, Vec<f32>) {
    let draw_vector = |random: &mut StdRng, exponent: f32| {
        let values = (6..)
            .zip(draw_gaussians(random, dimension))
            .map(|(rank, value)| value / (rank as f32).powf(exponent));
        mix_vectors(&[(1.0, &Vec::from_iter(values))])
    };
    let mut random = StdRng::seed_from_u64(33);
    let topics = Vec::from_iter((0..TOPIC_COUNT).map(|_| draw_vector(&mut random, 0.5)));
    let names = Vec::from_iter((0..NAME_COUNT).map(|_| draw_vector(&mut random, name_exponent)));
    let draw_row = |_| {
        let noise = draw_vector(&mut random, 0.5);
        mix_vectors(&[(1.0, &topics[random.random_range(0..TOPIC_COUNT)]), (1.5, &noise)])
    };
    let mut rows = Vec::from_iter((0..INDEXED_ROW_COUNT).map(draw_row));
    for (row, name) in rows.iter_mut().step_by(MENTION_INTERVAL).zip(names.iter().cycle()) {
        *row = mix_vectors(&[(1.0, row), (0.7, name)]);
    }
    (create_model_with_large_segments(&rows), names.concat())
}

/// In 128 dimensions, chance gives these names an alignment that would show a topic in more dimensions.
#[test]
fn names_with_the_alignment_of_chance_get_a_sign_scan() {
    let (model, queries) = generate_wide_topics(128, 0.25);
    let (recall, _) = model.measure_queries(&queries, &Default::default());
    assert!(recall >= 0.97, "name queries have a recall of {recall}");
}

#[test]
fn neighbors_that_a_sign_scan_finds_are_read_like_the_matches_of_a_filter() {
    let (model, queries) = generate_wide_topics(128, 0.4);
    let count_reads = |template: SearchRequest| {
        let requests =
            queries.chunks(128).map(|query| SearchRequest { vector: query.to_vec(), ..template.clone() });
        let outputs = requests.map(|request| model.index.search(request, DEFAULT_EFFORT).unwrap());
        outputs.filter(|output| output.sign_scan_row_count > 0).map(|output| output.read_count).sum::<u32>()
    };
    let [read_count, filtered_read_count] =
        [Default::default(), create_filtered_request(1_000)].map(count_reads);
    println!("{read_count} {filtered_read_count}");
    assert!(
        read_count > 0 && 100 * read_count >= 97 * filtered_read_count,
        "{read_count} reads without a filter, and {filtered_read_count} with one that matches all rows"
    );
}
