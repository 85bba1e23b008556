//! Paging and the effort boost.

use pagevec_index::{EffortBoost, SearchOutput, SearchParameters};

use super::*;

fn search_page(request: &SearchRequest, effort: u8, offset: usize, page_size: usize) -> SearchOutput {
    let index = &SHARED.index;
    let request = SearchRequest { top_k: offset + page_size, ..request.clone() };
    let mut search = Search::new(index.get_view().clone(), request, effort).with_offset(offset);
    block_on(search.run(index.get_log(), index)).unwrap()
}

fn collect_ids(output: SearchOutput) -> BTreeSet<u64> {
    assert!(output.hits.is_sorted_by_key(|hit| hit.distance));
    output.hits.iter().map(|hit| get_integer_id(&hit.id)).collect()
}

#[test]
fn one_more_row_costs_little_more_and_adds_no_round() {
    let queries = GENERATOR.generate_queries(720..750);
    let measure_work = |top_k| {
        let mut sums = [0.0; 4];
        for query in queries.chunks(DIMENSION) {
            let output = search_page(&create_request(query, 0), DEFAULT_EFFORT, 0, top_k);
            let counts =
                [output.read_count, output.scanned_code_count as u32, output.read_rounds, output.scan_stages];
            sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += f64::from(count));
        }
        sums
    };
    let work: Vec<[f64; 4]> =
        (10..=33).chain([40, 41, 50, 51, 64, 65, 80, 81, 100, 101]).map(measure_work).collect();
    for pair in work.windows(2) {
        assert!(pair[1][0] <= 1.3 * pair[0][0] && pair[1][1] <= 1.3 * pair[0][1], "{pair:?}");
        assert!(pair[1][2] <= 1.1 * work[0][2] && pair[1][3] <= 1.1 * work[0][3], "{pair:?}");
    }
}

#[test]
fn followers_lose_three_quarters_of_the_extra_effort_if_they_are_too_many() {
    let queries = GENERATOR.generate_queries(760..800);
    let count_codes = |max_extra_effort, max_boosted_task_count| {
        let search_query = |query| {
            let request = create_request(query, 10);
            let parameters = SearchParameters {
                boost: EffortBoost { alignment_threshold: 2.0, max_extra_effort },
                max_boosted_task_count,
                ..SearchParameters::new(&request, 0)
            };
            let mut search = Search::with_parameters(SHARED.index.get_view().clone(), request, parameters);
            block_on(search.run(SHARED.index.get_log(), &SHARED.index)).unwrap().scanned_code_count
        };
        queries.chunks(DIMENSION).map(search_query).sum::<u64>()
    };
    let counts = [count_codes(3, usize::MAX), count_codes(12, 0), count_codes(12, usize::MAX)];
    assert!(counts[0] <= counts[1] && counts[1] * 10 <= counts[2] * 9, "{counts:?}");
}

#[test]
fn every_answer_contains_the_narrower_ones_with_deletes_duplicates_and_filters() {
    let options = GeneratorOptions {
        dimension: DIMENSION,
        duplicate_fraction: 0.2,
        near_duplicate_fraction: 0.1,
        ..Default::default()
    };
    let generator = Generator::with_options(options);
    let mut model = Model { code_bits: 1, ..Model::new(Metric::Cosine, DIMENSION) };
    for rows in [0..20_000, 20_000..23_000] {
        model.add_run(rows.start, &generator.generate_rows(rows));
    }
    model.delete_from_runs(|id| id % 4 == 0);
    let queries = generator.generate_rows(60_000..60_072);
    for (index, query) in (0..).zip(queries.chunks(DIMENSION)) {
        let nearest = model.search_exactly(&create_request(query, [0, 6, 25, 150][index as usize % 4]));
        let deleted_ids: Vec<u64> = nearest.iter().skip(index as usize % 13).map(|row| row.id).collect();
        let rows = 30_000 + 40 * index..30_040 + 40 * index;
        model.add_log(rows.start, &generator.generate_rows(rows), &deleted_ids);
    }
    let (mut resumed_count, mut extra_stage_count) = (0, 0);
    for (index, query) in queries.chunks(DIMENSION).enumerate() {
        let seen_ids = model
            .search_exactly(&create_request(query, [300, 20, 26, 32][index % 4]))
            .iter()
            .map(|row| row.id.into())
            .collect();
        let filters = [Filter::compare("residue", Operator::Lt, 9), !Filter::id_in(seen_ids)];
        let (filter, effort) = (filters.get(index % 3).cloned(), [3, DEFAULT_EFFORT][index / 36]);
        let mut narrower_ids = BTreeSet::new();
        for top_k in [1, 10, 11, 13, 20, 26, 45, 70, 130, 400] {
            let request = SearchRequest { filter: filter.clone(), ..create_request(query, top_k) };
            let output = model.index.search(request, effort).unwrap();
            resumed_count += usize::from(output.read_rounds > 1);
            extra_stage_count += usize::from(output.scan_stages > 3);
            let ids = collect_ids(output);
            assert!(ids.is_superset(&narrower_ids), "query {index}, top_k {top_k}");
            narrower_ids = ids;
        }
    }
    assert!(resumed_count >= 10 && extra_stage_count >= 10, "{resumed_count}, {extra_stage_count}");
}

#[test]
fn pages_of_any_sizes_are_disjoint_and_add_up_to_the_wider_answer() {
    // At a low effort, searches of different widths disagree often.
    const EFFORT: u8 = 4;
    let (mut disagreement_count, residue_limits) = (0, [None, Some(300), Some(2)]);
    for (query, limit) in
        GENERATOR.generate_queries(700..712).chunks(DIMENSION).zip(residue_limits.iter().cycle())
    {
        let filter = limit.map(|limit| Filter::compare("residue", Operator::Lt, limit));
        let request = SearchRequest { filter, ..create_request(query, 0) };
        let search_once =
            |top_k| SHARED.index.search(SearchRequest { top_k, ..request.clone() }, EFFORT).unwrap();
        disagreement_count += usize::from(search_once(14).hits != search_once(100).hits[..14]);
        for page_sizes in [&[7; 16][..], &[1, 2, 9, 45, 3, 60], &[50, 50]] {
            let (mut ids, mut offset) = (BTreeSet::new(), 0);
            for &page_size in page_sizes {
                let page = collect_ids(search_page(&request, EFFORT, offset, page_size));
                assert!(ids.is_disjoint(&page), "offset {offset}, page size {page_size}");
                ids.extend(page);
                offset += page_size;
            }
            assert_eq!(ids, collect_ids(search_page(&request, EFFORT, 0, offset)));
            assert_eq!(ids.len(), search_once(offset).hits.len());
            assert!(search_once(100).hits[..50].iter().all(|hit| ids.contains(&get_integer_id(&hit.id))));
        }
    }
    assert!(disagreement_count > 0);
}

#[test]
fn the_first_ten_rows_and_exact_pages_take_one_search() {
    for query in GENERATOR.generate_queries(720..730).chunks(DIMENSION) {
        for (strategy, offset) in [(Strategy::LookAhead, 0), (Strategy::Exhaustive, 35)] {
            let request = SearchRequest { strategy, ..create_request(query, offset + 10) };
            let mut expected = SHARED.index.search(request.clone(), DEFAULT_EFFORT).unwrap();
            expected.hits.drain(..offset);
            expected.locations.drain(..offset);
            assert_eq!(search_page(&request, DEFAULT_EFFORT, offset, 10), expected);
        }
    }
}

#[test]
fn the_boost_raises_the_recall_of_means_and_leaves_most_other_queries_unchanged() {
    const EFFORT: u8 = 3;
    let index = &SHARED.index;
    let search = |query: &[f32], boost| {
        let mut search =
            Search::with_boost(index.get_view().clone(), create_request(query, 10), EFFORT, boost);
        block_on(search.run(index.get_log(), index)).unwrap()
    };
    let queries = GENERATOR.generate_queries(800..900);
    let outputs: Vec<_> =
        queries.chunks(DIMENSION).map(|query| search(query, EffortBoost::default())).collect();
    let mut alignments: Vec<f32> = outputs.iter().map(|output| output.alignment.unwrap()).collect();
    alignments.sort_by(f32::total_cmp);
    let boost = EffortBoost { alignment_threshold: alignments[25], max_extra_effort: 12 };
    let pairs = queries.chunks(DIMENSION).zip(&outputs);
    assert!(pairs.filter(|(query, output)| search(query, boost) == **output).count() >= 75);

    let full_boost = EffortBoost { alignment_threshold: 2.0, max_extra_effort: 3 };
    for query in queries.chunks(DIMENSION).take(10) {
        let [initial, wider] =
            [EFFORT, EFFORT + 3].map(|effort| index.search(create_request(query, 10), effort).unwrap());
        let boosted = search(query, full_boost);
        assert!(boosted.scanned_code_count <= wider.scanned_code_count * 11 / 10);
        assert_eq!(boosted.scan_stages, initial.scan_stages);
    }

    let compute_mean = |rows: &[f32]| -> Vec<f32> {
        (0..DIMENSION).map(|index| rows[index..].iter().step_by(DIMENSION).sum()).collect()
    };
    let means: Vec<_> =
        GENERATOR.generate_queries(1_000..2_200).chunks(12 * DIMENSION).map(compute_mean).collect();
    let [plain_count, boosted_count] = [EffortBoost::default(), boost].map(|boost| {
        let count_found = |query: &Vec<f32>| {
            let ids = collect_ids(search(query, boost));
            SHARED
                .search_exactly(&create_request(query, 10))
                .iter()
                .filter(|row| ids.contains(&row.id))
                .count()
        };
        means.iter().map(count_found).sum::<usize>()
    });
    assert!(
        plain_count < 950 && boosted_count >= 950,
        "{plain_count} and {boosted_count} of 1,000 neighbors"
    );
}
