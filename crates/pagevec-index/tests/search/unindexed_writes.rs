//! The work of queries near rows that the log deletes, overwrites or duplicates.

use pagevec_index::SearchOutput;

use super::*;

/// Returns the mean recall and the outputs of `template` with each of the row-major `queries`.
fn run_queries(model: &Model, queries: &[f32], template: &SearchRequest) -> (f64, Vec<SearchOutput>) {
    let search =
        |query: &[f32]| model.check_search(&SearchRequest { vector: query.to_vec(), ..template.clone() });
    let (outputs, recalls): (Vec<_>, Vec<_>) = queries.chunks(DIMENSION).map(search).unzip();
    (recalls.iter().sum::<f64>() / recalls.len() as f64, outputs)
}

fn compute_mean(outputs: &[SearchOutput], get_count: fn(&SearchOutput) -> u32) -> f64 {
    f64::from(outputs.iter().map(get_count).sum::<u32>()) / outputs.len() as f64
}

/// Returns a run whose log deletes some topics, with queries on those topics.
pub fn create_model_with_deleted_topics() -> (Model, Vec<f32>) {
    let mut model = Model::new(Metric::Cosine, DIMENSION);
    model.add_run(0, &GENERATOR.generate_rows(0..ROW_COUNT));
    let topic_ids: Vec<u64> = (0..ROW_COUNT).filter(|&id| GENERATOR.get_row_topic(id) < 16).collect();
    let queries: Vec<f32> = topic_ids[..50].iter().flat_map(|&id| GENERATOR.generate_row(id)).collect();
    topic_ids.chunks(700).for_each(|ids| model.add_log(0, &[], ids));
    (model, queries)
}

#[test]
fn unindexed_deletes_and_overwrites_cost_few_further_stages() {
    let (mut model, queries) = create_model_with_deleted_topics();
    let (recall, outputs) = run_queries(&model, &queries, &Default::default());
    let stage_count = compute_mean(&outputs, |output| output.scan_stages);
    let read_count = compute_mean(&outputs, |output| output.read_count);
    assert!(
        recall >= 0.95 && stage_count <= 4.5 && read_count <= 8.8,
        "{recall}, {stage_count}, {read_count}"
    );

    let mut search = Search::new(
        model.index.get_view().clone(),
        create_request(&queries[..DIMENSION], 10),
        DEFAULT_EFFORT,
    );
    block_on(search.run(model.index.get_log(), &model.index)).unwrap();
    let opposite: Vec<f32> = queries[..DIMENSION].iter().map(|value| -value).collect();
    model.add_log(80_000, &opposite, &[90_000]);
    let call_count = model.index.traffic.call_count.load(Ordering::Relaxed);
    let output = block_on(search.run(model.index.get_log(), &model.index)).unwrap();
    assert_eq!(model.index.traffic.call_count.load(Ordering::Relaxed), call_count);
    assert_eq!(output, model.check_search(&create_request(&queries[..DIMENSION], 10)).0);

    // The rows that match the filter are overwritten or deleted in writes too small to count as bulk deletes.
    for first_id in (0..12_000).step_by(200) {
        model.add_log(first_id, &opposite.repeat(40), &Vec::from_iter(first_id + 40..first_id + 200));
    }
    let filter = Some(Filter::compare("text", Operator::Lt, format!("{:040}", 12_004).as_str()));
    for (strategy, min_recall, max_stage_count) in
        [(Strategy::LookAhead, 0.95, 7.0), (Strategy::Exhaustive, 1.0, 3.0)]
    {
        let template = SearchRequest { strategy, filter: filter.clone(), ..Default::default() };
        let (recall, outputs) = run_queries(&model, &queries[..10 * DIMENSION], &template);
        let stage_count = compute_mean(&outputs, |output| output.scan_stages);
        assert!(
            recall >= min_recall && stage_count <= max_stage_count,
            "{strategy:?}: {recall}, {stage_count}"
        );
    }
}

#[test]
fn a_bulk_delete_costs_the_same_before_and_after_the_flush() {
    let mut vectors = GENERATOR.generate_rows(0..9_000);
    vectors.extend(vectors[..DIMENSION].repeat(3_000));
    let is_deleted = |id: u64| id >= 9_000 || GENERATOR.get_row_topic(id) < 16;
    let ids: Vec<u64> = (0..12_000).filter(|&id| is_deleted(id)).collect();
    let queries: Vec<f32> = ids
        .iter()
        .step_by(150)
        .flat_map(|&id| &vectors[id as usize * DIMENSION..][..DIMENSION])
        .copied()
        .collect();
    let [unflushed, flushed] = [false, true].map(|is_flushed| {
        let mut model = Model::new(Metric::Cosine, DIMENSION);
        model.add_run(0, &vectors);
        match is_flushed {
            true => model.delete_from_runs(is_deleted),
            false => model.add_log(0, &[], &ids),
        }
        run_queries(&model, &queries, &Default::default())
    });
    assert!(unflushed.0 >= 0.95, "recall {}", unflushed.0);
    for (unflushed, flushed) in unflushed.1.into_iter().zip(flushed.1) {
        // After the flush, only the owners can tell which incidental rows are deleted.
        assert!(unflushed.scan_stages <= flushed.scan_stages);
        assert_eq!(SearchOutput { scan_stages: flushed.scan_stages, ..unflushed }, flushed);
    }
}

#[test]
fn duplicates_in_many_small_writes_cost_few_reads() {
    for (duplicate_fraction, near_duplicate_fraction) in [(0.4, 0.0), (0.0, 0.4), (0.15, 0.25)] {
        let options = GeneratorOptions {
            dimension: DIMENSION,
            duplicate_fraction,
            near_duplicate_fraction,
            ..Default::default()
        };
        let generator = Generator::with_options(options);
        let mut model = Model::new(Metric::Cosine, DIMENSION);
        model.add_run(0, &generator.generate_rows(0..ROW_COUNT));
        for first_id in (ROW_COUNT..ROW_COUNT + 3_000).step_by(30) {
            model.add_log(first_id, &generator.generate_rows(first_id..first_id + 30), &[]);
        }
        let (_, baseline) = run_queries(&model, &generator.generate_queries(0..60), &Default::default());
        let source = generator.generate_row(0);
        let rows = (50_000..).map(|index| generator.generate_row(index));
        let queries = rows.filter(|row| Metric::Cosine.compute_distance(row, &source) < 0.05).take(60);
        let (recall, outputs) =
            run_queries(&model, &queries.flatten().collect::<Vec<_>>(), &Default::default());
        let [baseline_count, read_count] =
            [&baseline, &outputs].map(|outputs| compute_mean(outputs, |output| output.read_count));
        let round_count = compute_mean(&outputs, |output| output.read_rounds);
        let summary = format!(
            "recall {recall:.3}, {read_count:.1} reads against {baseline_count:.1}, {round_count:.2} rounds"
        );
        println!("{summary}");
        assert!(recall >= 0.95 && read_count <= 2.0 * baseline_count && round_count <= 1.05, "{summary}");
    }
}

/// No recall check measures the versions between two publications.
#[test]
fn recall_holds_while_the_log_deletes_most_rows() {
    let (vectors, queries) = (GENERATOR.generate_rows(0..ROW_COUNT), GENERATOR.generate_queries(0..50));
    let predicates: [fn(u64) -> bool; 5] = [
        |id| id % 2 > 0,
        |id| id % 10 > 0,
        |id| id % 100 > 0,
        |id| !GENERATOR.get_row_topic(id).is_multiple_of(10),
        |id| GENERATOR.get_row_topic(id) < 144 && id % 100 > 0,
    ];
    for (index, is_deleted) in predicates.into_iter().enumerate() {
        let ids: Vec<u64> = (0..ROW_COUNT).filter(|&id| is_deleted(id)).collect();
        // The smaller writes do not count as bulk deletes.
        for write_id_count in [100, ids.len()] {
            let mut model = Model::new(Metric::Cosine, DIMENSION);
            model.add_run(0, &vectors);
            ids.chunks(write_id_count).for_each(|ids| model.add_log(0, &[], ids));
            let (recall, _) = run_queries(&model, &queries, &Default::default());
            assert!(recall >= 0.95, "predicate {index} in writes of {write_id_count} ids: recall {recall}");
        }
    }
}
