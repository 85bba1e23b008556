use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::executor::block_on;
use pagevec_index::{Hit, NeighborList, Value};

use super::CheckScope::{AllClasses, Calibration, Rows};
use super::QueryClass::{Mean, Perturbed, Row};
use super::measurement::compute_recall;
use super::*;

const CLASS_QUERY_COUNT: usize = 192;
const DEFAULT_SETTINGS: SearchSettings = create_settings(DEFAULT_EFFORT, 0.0, 0);

const fn create_settings(effort: u8, alignment_threshold: f32, max_extra_effort: u8) -> SearchSettings {
    SearchSettings { effort, boost: EffortBoost { alignment_threshold, max_extra_effort } }
}

/// An index whose mean recall is a function of the class and the effort. Rows have alignments from 0.5 to 0.7.
struct ModelSearcher<F> {
    get_recall: F,
    min_derived_alignment: f32,
    read_count: u32,
    /// The queries of each class with an index that is a multiple of this have no answer.
    failure_period: Option<usize>,
    latency: Option<Duration>,
    search_count: AtomicUsize,
}

fn create_searcher<F: Fn(QueryClass, u8) -> f64>(get_recall: F) -> ModelSearcher<F> {
    ModelSearcher {
        get_recall,
        min_derived_alignment: 0.2,
        read_count: 3,
        failure_period: None,
        latency: None,
        search_count: AtomicUsize::new(0),
    }
}

impl<F: Fn(QueryClass, u8) -> f64 + Sync> Searcher for ModelSearcher<F> {
    fn list_attribute_names(&self) -> Vec<&str> {
        Vec::new()
    }

    async fn read_nearest_attributes(&self, _: &ExactQuery) -> Result<Attributes> {
        unreachable!("the rows have no attributes")
    }

    async fn select_ids(&self, _: Filter) -> Result<Vec<RowId>> {
        unreachable!("the rows have no attributes")
    }

    async fn complete_ground_truth(&self, query: &ValidationQuery) -> Result<Option<ExactQuery>> {
        Ok(Some(query.exact.clone()))
    }

    async fn search(
        &self,
        query: &ExactQuery,
        _: Option<Filter>,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        self.search_count.fetch_add(1, Ordering::Relaxed);
        let (class, index) = (QueryClass::ALL[query.vector[0] as usize], query.vector[1]);
        if let Some(latency) = self.latency {
            tokio::time::sleep(latency).await;
        }
        if self.failure_period.is_some_and(|period| (index as usize).is_multiple_of(period)) {
            return Ok(None);
        }
        let min_alignment = if class == Row { 0.5 } else { self.min_derived_alignment };
        let alignment = min_alignment + 0.2 * (index * 0.618).fract();
        let recall =
            (self.get_recall)(class, settings.effort + settings.boost.compute_extra_effort(alignment));
        let count_hits = |query_count: f32| (recall * 10.0 * f64::from(query_count)).round() as u64;
        let create_hit =
            |rank: u64| Hit { id: rank.into(), distance: rank as f32, vector: None, attributes: None };
        let hits = (0..count_hits(index + 1.0) - count_hits(index)).map(create_hit).collect();
        Ok(Some(SearchOutput {
            hits,
            alignment: Some(alignment),
            read_count: self.read_count,
            ..SearchOutput::default()
        }))
    }
}

fn run_check(searcher: &impl Searcher, previous: SearchSettings, scope: CheckScope) -> Result<RecallReport> {
    let check = RecallCheck { searcher, queries: &create_queries(16), row_count: 50_000, deadline: None };
    block_on(check.choose_settings(previous, scope))
}

fn create_queries(neighbor_count: u64) -> Vec<ValidationQuery> {
    let mut neighbors = NeighborList::new(16);
    (0..neighbor_count).for_each(|rank| neighbors.insert_row(&rank.into(), rank as f32));
    let create_query = |number: usize| {
        let vector = vec![(number % 3) as f32, (number / 3) as f32];
        let exact = ExactQuery { vector, excluded_id: None, neighbors: neighbors.clone() };
        ValidationQuery {
            number: number as u32,
            class: QueryClass::ALL[number % 3],
            source_ids: Vec::new(),
            exact,
        }
    };
    (0..3 * CLASS_QUERY_COUNT).map(create_query).collect()
}

#[test]
fn an_unanswered_query_has_a_recall_of_zero() {
    let check_with_failures = |period| {
        let searcher = ModelSearcher { failure_period: Some(period), ..create_searcher(|_, _| 1.0) };
        run_check(&searcher, DEFAULT_SETTINGS, AllClasses)
    };
    let error = check_with_failures(1).unwrap_err();
    assert!(error.message.contains("is 0.000 at effort 12, where 64 of 64"), "{error}");
    let error = check_with_failures(8).unwrap_err();
    assert!(error.message.contains("is 0.875"), "{error}");
    let report = check_with_failures(32).unwrap();
    assert_eq!((report.recall, report.mean_query_recall), (Some(31.0 / 32.0), Some(31.0 / 32.0)));
    assert_eq!(report.alarm, Some(RecallAlarm::NearExhaustiveEffort));
}

#[test]
fn only_an_index_without_rows_passes_without_queries_or_ground_truth() {
    let measure_recall = |queries: &[ValidationQuery], row_count| {
        let check =
            RecallCheck { searcher: &create_searcher(|_, _| 1.0), queries, row_count, deadline: None };
        block_on(check.choose_settings(DEFAULT_SETTINGS, Calibration)).map(|report| report.recall)
    };
    assert_eq!(measure_recall(&[], 0), Ok(None));
    assert!(measure_recall(&[], 1).unwrap_err().message.contains("none of its 1 rows"));
    for neighbor_count in [0, 9] {
        assert!(measure_recall(&create_queries(neighbor_count), 700).is_err());
    }
    assert_eq!(measure_recall(&create_queries(9), 9), Ok(Some(1.0)));
}

#[test]
fn a_good_index_keeps_its_settings_after_one_batch_per_class() {
    for (scope, class_count) in [(Rows, 1), (AllClasses, 3)] {
        let searcher = create_searcher(|_, _| 0.99);
        let report = run_check(&searcher, create_settings(15, 0.4, 2), scope).unwrap();
        assert_eq!((report.settings, report.alarm), (create_settings(15, 0.4, 2), None));
        assert_eq!(report.mean_query_recall.is_some(), scope == AllClasses);
        assert_eq!(searcher.search_count.into_inner(), class_count * BATCH_QUERY_COUNT);
    }
}

#[test]
fn effort_rises_to_the_target_once_recall_is_below_the_minimum() {
    let searcher = create_searcher(|_, effort| (0.915 + 0.01 * f64::from(effort - DEFAULT_EFFORT)).min(1.0));
    let report = run_check(&searcher, DEFAULT_SETTINGS, Rows).unwrap();
    assert_eq!((report.settings.effort, report.alarm), (18, None));
    assert!((report.recall.unwrap() - 0.975).abs() < 0.001, "{report:?}");
    assert_eq!(run_check(&searcher, create_settings(17, 0.0, 0), Rows).unwrap().settings.effort, 17);
    assert_eq!(run_check(&searcher, create_settings(17, 0.0, 0), Calibration).unwrap().settings.effort, 18);
}

#[test]
fn calibration_lowers_the_settings_but_not_below_the_default() {
    for (required_effort, expected_effort) in [(16, 16), (3, DEFAULT_EFFORT)] {
        let searcher = create_searcher(|_, effort| if effort >= required_effort { 0.98 } else { 0.9 });
        let report = run_check(&searcher, create_settings(35, 0.6, 8), Calibration).unwrap();
        assert_eq!((report.settings, report.alarm), (create_settings(expected_effort, 0.0, 0), None));
    }
}

#[test]
fn an_index_that_no_effort_repairs_is_refused() {
    for scope in [Rows, AllClasses, Calibration] {
        let error = run_check(&create_searcher(|_, _| 0.6), DEFAULT_SETTINGS, scope).unwrap_err();
        assert!(error.message.contains("recall@10 is 0.600"), "{error}");
    }
}

#[test]
fn many_reads_raise_an_alarm_at_the_default_effort() {
    for (read_count, expected_alarm) in [(25, None), (60, Some(RecallAlarm::NearExhaustiveEffort))] {
        for scope in [Rows, AllClasses, Calibration] {
            let searcher = ModelSearcher { read_count, ..create_searcher(|_, _| 0.99) };
            let report = run_check(&searcher, DEFAULT_SETTINGS, scope).unwrap();
            assert_eq!((report.settings, report.alarm), (DEFAULT_SETTINGS, expected_alarm));
        }
    }
}

#[test]
fn a_near_exhaustive_effort_raises_an_alarm_in_every_publication() {
    for required_effort in [NEAR_EXHAUSTIVE_EFFORT, MAX_EFFORT] {
        let searcher = create_searcher(|_, effort| if effort >= required_effort { 1.0 } else { 0.7 });
        let report = run_check(&searcher, DEFAULT_SETTINGS, AllClasses).unwrap();
        assert_eq!(
            (report.settings.effort, report.alarm),
            (required_effort, Some(RecallAlarm::NearExhaustiveEffort))
        );
        assert_eq!(run_check(&searcher, report.settings, Rows).unwrap().alarm, report.alarm);
    }
}

#[test]
fn a_failing_derived_class_gets_a_boost_that_spares_stored_rows() {
    for failing_class in [Mean, Perturbed] {
        let searcher =
            create_searcher(|class, effort| if class == failing_class && effort < 22 { 0.9 } else { 0.99 });
        let report = run_check(&searcher, DEFAULT_SETTINGS, AllClasses).unwrap();
        let SearchSettings { effort, boost } = report.settings;
        assert_eq!((effort, boost.max_extra_effort, report.alarm), (DEFAULT_EFFORT, 10, None));
        assert_eq!(boost.compute_extra_effort(0.52), 0);
        assert!(report.mean_query_recall > Some(0.98) && report.perturbed_query_recall > Some(0.98));
    }
}

#[test]
fn the_threshold_rises_for_a_class_that_overlaps_stored_rows() {
    let mut searcher = create_searcher(|class, effort| if class == Mean && effort < 14 { 0.7 } else { 0.99 });
    searcher.min_derived_alignment = 0.36;
    let report = run_check(&searcher, DEFAULT_SETTINGS, AllClasses).unwrap();
    assert!(
        report.settings.boost.alignment_threshold > 0.54 && report.mean_query_recall > Some(0.965),
        "{report:?}"
    );
}

#[test]
fn the_effort_rises_for_a_class_whose_alignment_exceeds_that_of_stored_rows() {
    let mut searcher =
        create_searcher(|class, effort| if class == Mean && effort < 14 { 0.946 } else { 0.99 });
    searcher.min_derived_alignment = 0.7;
    let report = run_check(&searcher, DEFAULT_SETTINGS, AllClasses).unwrap();
    assert_eq!((report.settings.effort, report.alarm), (14, None));
    assert!(report.mean_query_recall > Some(0.98), "{report:?}");
}

#[test]
fn a_derived_class_that_no_boost_repairs_raises_an_alarm() {
    let searcher = create_searcher(|class, _| if class == Perturbed { 0.8 } else { 0.99 });
    let report = run_check(&searcher, DEFAULT_SETTINGS, AllClasses).unwrap();
    assert_eq!(
        (report.settings.effort, report.alarm),
        (DEFAULT_EFFORT, Some(RecallAlarm::LowOutOfDistributionRecall))
    );
}

#[test]
fn a_tied_row_does_not_replace_a_closer_one() {
    let create_hit = |distance| Hit { id: 0.into(), distance, vector: None, attributes: None };
    let create_output =
        |distances: [f32; 4]| SearchOutput { hits: distances.map(create_hit).into(), ..Default::default() };
    let exact_distances = [0.1, 0.2, 0.5, 0.5];
    assert_eq!(compute_recall(&create_output([0.1, 0.2, 0.5, 0.5]), &exact_distances), 1.0);
    assert_eq!(compute_recall(&create_output([0.1, 0.5, 0.5, 0.5]), &exact_distances), 0.75);
    assert_eq!(compute_recall(&create_output([0.2, 0.5, 0.6, 0.7]), &exact_distances), 0.5);
}

#[tokio::test(start_paused = true)]
async fn after_the_deadline_only_a_passing_sample_ends_the_check() {
    let run_slow_check = async |recall: f64, timeout_seconds| {
        let searcher =
            &ModelSearcher { latency: Some(Duration::from_secs(7)), ..create_searcher(|_, _| recall) };
        let deadline = Some(Instant::now() + Duration::from_secs(timeout_seconds));
        let check = RecallCheck { searcher, queries: &create_queries(16), row_count: 50_000, deadline };
        let report = check.choose_settings(create_settings(15, 0.4, 2), Calibration).await?;
        Result::<_>::Ok((report.query_count, report.scope, report.settings))
    };
    assert_eq!(run_slow_check(0.99, 1).await, Ok((128, Rows, create_settings(15, 0.4, 2))));
    assert_eq!(run_slow_check(1.0, 30).await, Ok((64, Rows, create_settings(15, 0.4, 2))));
    assert_eq!(run_slow_check(1.0, 900).await, Ok((64, Calibration, DEFAULT_SETTINGS)));
    assert!(run_slow_check(0.9, 1).await.is_err());
}

/// Has the rows `0..1000` at the distances of their ids, and looks at the first `visible_count` and the last ten, unless its
/// search is exhaustive.
struct ShallowSearcher {
    visible_count: u64,
    /// Each matter has this many consecutive rows.
    matter_row_count: u64,
}

impl ShallowSearcher {
    fn create_attributes(&self, id: u64) -> Attributes {
        Attributes::from_iter([("matter", Value::Uint(id / self.matter_row_count))])
    }
}

impl Searcher for ShallowSearcher {
    fn list_attribute_names(&self) -> Vec<&str> {
        vec!["matter"]
    }

    async fn read_nearest_attributes(&self, _: &ExactQuery) -> Result<Attributes> {
        Ok(self.create_attributes(0))
    }

    async fn select_ids(&self, filter: Filter) -> Result<Vec<RowId>> {
        Ok((0..1000u64)
            .filter(|&id| filter.matches(&id.into(), &self.create_attributes(id)))
            .map(RowId::from)
            .collect())
    }

    async fn complete_ground_truth(&self, query: &ValidationQuery) -> Result<Option<ExactQuery>> {
        let mut neighbors = NeighborList::new(query.class.get_neighbor_count());
        (0..1000u64).for_each(|id| neighbors.insert_row(&id.into(), id as f32));
        Ok(Some(ExactQuery { neighbors, ..query.exact.clone() }))
    }

    async fn search(
        &self,
        _: &ExactQuery,
        filter: Option<Filter>,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        let visible_count = if settings.effort == MAX_EFFORT { 990 } else { self.visible_count };
        let is_match = |id: &u64| {
            filter.iter().all(|filter| filter.matches(&(*id).into(), &self.create_attributes(*id)))
        };
        let ids = (0..visible_count).chain(990..1000).filter(is_match).take(RECALL_DEPTH);
        let hits = ids.map(|id| Hit { id: id.into(), distance: id as f32, vector: None, attributes: None });
        Ok(Some(SearchOutput { hits: hits.collect(), ..SearchOutput::default() }))
    }
}

#[test]
fn a_search_that_misses_the_rows_behind_excluded_ones_raises_an_alarm() {
    let mut queries = create_queries(0);
    for (query, number) in queries.iter_mut().step_by(4).zip(0..) {
        query.class = QueryClass::Exclusion;
        query.number = number;
    }
    for (visible_count, matter_row_count, recall, alarm) in [
        (210, 100, 1.0, None),
        (205, 100, 0.5, Some(RecallAlarm::LowExclusionRecall)),
        // Only the filter that excludes the nearest row's matter misses rows, and every second query has it.
        (210, 205, 0.75, Some(RecallAlarm::LowExclusionRecall)),
        // That matter has all known neighbors.
        (305, 300, 0.75, Some(RecallAlarm::LowExclusionRecall)),
    ] {
        let searcher = &ShallowSearcher { visible_count, matter_row_count };
        let check = RecallCheck { searcher, queries: &queries, row_count: 1000, deadline: None };
        let report = block_on(check.choose_settings(DEFAULT_SETTINGS, AllClasses)).unwrap();
        assert_eq!(
            (report.recall, report.exclusion_query_recall, report.alarm),
            (Some(1.0), Some(recall), alarm)
        );
    }
}

#[test]
fn a_confirmation_continues_until_its_mean_is_decisive() {
    for (recall, expected_counts) in [(0.98, (Some(64), 64)), (0.955, (Some(192), 192)), (0.94, (None, 192))]
    {
        let searcher = &create_searcher(|_, _| recall);
        let check = RecallCheck { searcher, queries: &create_queries(16), row_count: 50_000, deadline: None };
        let query_count = block_on(check.confirm_recall(DEFAULT_EFFORT)).unwrap().map(|(_, count)| count);
        assert_eq!((query_count, searcher.search_count.load(Ordering::Relaxed)), expected_counts);
    }
}

#[test]
fn distances_that_the_search_treats_as_equal_are_tied() {
    let create_hit = |distance| Hit { id: 0.into(), distance, vector: None, attributes: None };
    let output = SearchOutput {
        hits: [0.504, 0.505].map(create_hit).into(),
        tie_tolerance: 0.01,
        ..Default::default()
    };
    assert_eq!(compute_recall(&output, &[0.501, 0.502]), 1.0);
    assert_eq!(compute_recall(&output, &[0.3, 0.502]), 0.5);
}

#[test]
fn strict_recall_ignores_the_tolerance_of_the_search() {
    let create_hit = |distance| Hit { id: 0.into(), distance, vector: None, attributes: None };
    let output = SearchOutput {
        hits: [200.00002, 210.0].map(create_hit).into(),
        tie_tolerance: 2e3,
        ..Default::default()
    };
    assert_eq!(compute_strict_recall(&output, &[200.0, 200.0], pagevec_index::Metric::EuclideanSquared), 0.5);
}

/// Makes three in four queries copies of a frequent vector, which any effort answers correctly.
struct DuplicateSearcher<S>(S);

impl<S: Searcher> Searcher for DuplicateSearcher<S> {
    fn list_attribute_names(&self) -> Vec<&str> {
        Vec::new()
    }

    async fn read_nearest_attributes(&self, _: &ExactQuery) -> Result<Attributes> {
        unreachable!("the rows have no attributes")
    }

    async fn select_ids(&self, _: Filter) -> Result<Vec<RowId>> {
        unreachable!("the rows have no attributes")
    }

    async fn complete_ground_truth(&self, query: &ValidationQuery) -> Result<Option<ExactQuery>> {
        let mut exact = query.exact.clone();
        if exact.vector[1] % 4.0 != 0.0 {
            exact.neighbors = NeighborList::new(32);
            (0..32u64).for_each(|id| exact.neighbors.insert_row(&id.into(), 0.0));
        }
        Ok(Some(exact))
    }

    async fn search(
        &self,
        query: &ExactQuery,
        filter: Option<Filter>,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        if query.vector[1] % 4.0 == 0.0 {
            return self.0.search(query, filter, settings).await;
        }
        let hits = (0..10u64).map(|id| Hit { id: id.into(), distance: 0.0, vector: None, attributes: None });
        Ok(Some(SearchOutput { hits: hits.collect(), ..Default::default() }))
    }
}

#[test]
fn duplicates_do_not_hide_the_recall_of_other_queries() {
    let searcher = DuplicateSearcher(create_searcher(|_, effort| if effort < 15 { 0.9 } else { 1.0 }));
    assert_eq!(run_check(&searcher, DEFAULT_SETTINGS, Rows).unwrap().settings.effort, 15);
}

/// Is exact, except that below these efforts it misses the query's own row, or half of the rows of an id range.
struct LossySearcher {
    own_row_effort: u8,
    range_extra_effort: u8,
}

impl Searcher for LossySearcher {
    fn list_attribute_names(&self) -> Vec<&str> {
        Vec::new()
    }

    async fn read_nearest_attributes(&self, _: &ExactQuery) -> Result<Attributes> {
        unreachable!("the rows have no attributes")
    }

    async fn select_ids(&self, _: Filter) -> Result<Vec<RowId>> {
        unreachable!("the rows have no attributes")
    }

    async fn complete_ground_truth(&self, query: &ValidationQuery) -> Result<Option<ExactQuery>> {
        let mut neighbors = NeighborList::new(query.class.get_neighbor_count());
        (1..1000u64).for_each(|id| neighbors.insert_row(&id.into(), id as f32));
        Ok(Some(ExactQuery { neighbors, excluded_id: Some(0.into()), ..query.exact.clone() }))
    }

    async fn search(
        &self,
        query: &ExactQuery,
        filter: Option<Filter>,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        let is_lossy = matches!(filter, Some(Filter::Compare { .. }))
            && settings.boost.max_extra_effort < self.range_extra_effort;
        let rows = query.neighbors.get_rows().iter();
        let rows = rows.filter(|(id, _)| filter.iter().all(|filter| filter.matches(id, &Default::default())));
        let hits = rows.map(|(id, distance)| Hit {
            id: id.clone(),
            distance: *distance,
            vector: None,
            attributes: None,
        });
        Ok(Some(SearchOutput {
            hits: hits.take(if is_lossy { 5 } else { RECALL_DEPTH }).collect(),
            alignment: Some(if filter.is_some() { 0.2 } else { 0.5 }),
            has_found_excluded_row: settings.effort >= self.own_row_effort,
            ..Default::default()
        }))
    }
}

#[test]
fn missed_own_rows_and_low_filtered_recall_raise_the_settings() {
    let mut queries = create_queries(0);
    queries.iter_mut().step_by(4).for_each(|query| query.class = QueryClass::Exclusion);
    let searcher = &LossySearcher { own_row_effort: 14, range_extra_effort: 10 };
    let check = RecallCheck { searcher, queries: &queries, row_count: 1000, deadline: None };
    for effort in [DEFAULT_EFFORT, 16] {
        let report = block_on(check.choose_settings(create_settings(effort, 0.0, 0), Calibration)).unwrap();
        assert_eq!((report.settings, report.alarm), (create_settings(14, 0.5, 10), None));
    }
}

#[test]
fn a_class_just_below_its_target_gets_the_smallest_boost() {
    let searcher = create_searcher(|class, _| if class == Mean { 0.972 } else { 0.99 });
    let boost = run_check(&searcher, DEFAULT_SETTINGS, Calibration).unwrap().settings.boost;
    assert_eq!([0.3, 0.52].map(|alignment| boost.compute_extra_effort(alignment)), [8, 0]);
}

#[test]
fn a_class_that_the_largest_boost_misses_raises_the_effort_while_that_helps() {
    for (miss_factor, is_repairable) in [(0.85f64, true), (1.0, false)] {
        let get_recall = |class, effort: u8| match class {
            Mean => 1.0 - 0.08 * miss_factor.powi((effort - DEFAULT_EFFORT).into()),
            _ => 0.99,
        };
        let searcher = ModelSearcher { min_derived_alignment: 0.5, ..create_searcher(get_recall) };
        let RecallReport { settings, mean_query_recall, .. } =
            run_check(&searcher, DEFAULT_SETTINGS, Calibration).unwrap();
        assert_eq!(mean_query_recall >= Some(0.98), is_repairable, "{mean_query_recall:?}");
        assert_eq!(settings.effort > DEFAULT_EFFORT, is_repairable, "{settings:?}");
        for scope in [AllClasses, Calibration] {
            assert_eq!(run_check(&searcher, settings, scope).unwrap().settings.effort, settings.effort);
        }
    }
}

/// Of the queries after the first 16, one in ten has no answer.
#[tokio::test(start_paused = true)]
async fn a_slow_check_refuses_an_index_whose_first_queries_pass() {
    let latency = Some(Duration::from_secs(7));
    let searcher = &ModelSearcher { latency, failure_period: Some(10), ..create_searcher(|_, _| 1.0) };
    let mut queries = create_queries(16);
    queries.retain(|query| ![0.0, 10.0].contains(&query.exact.vector[1]));
    let run_slow_check = async |deadline| {
        let check = RecallCheck { searcher, queries: &queries, row_count: 50_000, deadline };
        check.choose_settings(DEFAULT_SETTINGS, Rows).await
    };
    run_slow_check(None).await.unwrap_err();
    let result = run_slow_check(Some(Instant::now() + Duration::from_secs(1))).await;
    assert!(result.is_err(), "a lucky sample has passed: {result:?}");
    let check = RecallCheck { searcher, queries: &queries, row_count: 50_000, deadline: None };
    assert_eq!(check.confirm_recall(DEFAULT_EFFORT).await, Ok(None));
}

/// Answers the queries of the validation set exactly, with matters of 300 rows. Below these efforts, a search with a group
/// limit returns the second row of the second matter, and one for a deleted row misses half of the neighbors.
struct ExclusionSearcher {
    exact_searcher: ShallowSearcher,
    deleted_rows: Vec<ValidationQuery>,
    min_group_effort: u8,
    min_deleted_row_effort: u8,
}

impl ExclusionSearcher {
    const DELETED_VECTOR: [f32; 1] = [-1.0];

    fn new(min_group_effort: u8, min_deleted_row_effort: u8) -> Self {
        let mut deleted_rows = create_queries(0);
        deleted_rows.iter_mut().for_each(|query| query.exact.vector = Self::DELETED_VECTOR.into());
        let exact_searcher = ShallowSearcher { visible_count: 990, matter_row_count: 300 };
        Self { exact_searcher, deleted_rows, min_group_effort, min_deleted_row_effort }
    }
}

impl Searcher for ExclusionSearcher {
    fn list_attribute_names(&self) -> Vec<&str> {
        self.exact_searcher.list_attribute_names()
    }

    fn list_group_attribute_names(&self) -> Vec<&str> {
        self.list_attribute_names()
    }

    async fn read_nearest_attributes(&self, query: &ExactQuery) -> Result<Attributes> {
        self.exact_searcher.read_nearest_attributes(query).await
    }

    async fn select_ids(&self, filter: Filter) -> Result<Vec<RowId>> {
        self.exact_searcher.select_ids(filter).await
    }

    async fn select_values(&self, name: &str, ids: Vec<RowId>) -> Result<BTreeMap<RowId, Option<Value>>> {
        let get_value = |id: u64| (id.into(), self.exact_searcher.create_attributes(id).get(name).cloned());
        Ok((0..1000).map(get_value).filter(|(id, _)| ids.contains(id)).collect())
    }

    async fn complete_ground_truth(&self, query: &ValidationQuery) -> Result<Option<ExactQuery>> {
        self.exact_searcher.complete_ground_truth(query).await
    }

    async fn search(
        &self,
        query: &ExactQuery,
        filter: Option<Filter>,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        let mut output = self.exact_searcher.search(query, filter, settings).await?;
        if query.vector == Self::DELETED_VECTOR && settings.effort < self.min_deleted_row_effort {
            output.iter_mut().for_each(|output| output.hits.truncate(RECALL_DEPTH / 2));
        }
        Ok(output)
    }

    async fn search_groups(
        &self,
        _: &ExactQuery,
        _: &str,
        top_k: usize,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        assert_eq!(top_k, 2, "the known neighbors have one matter, and the scan behind them adds one");
        let ids = [0, 300 + u64::from(settings.effort < self.min_group_effort)];
        let hits = ids.map(|id| Hit { id: id.into(), distance: id as f32, vector: None, attributes: None });
        Ok(Some(SearchOutput { hits: hits.into(), ..SearchOutput::default() }))
    }

    async fn draw_deleted_rows(&self, count: usize) -> Result<&[ValidationQuery]> {
        Ok(&self.deleted_rows[..count])
    }
}

#[test]
fn misses_behind_a_full_group_or_deleted_rows_raise_the_effort_or_an_alarm() {
    let mut queries = create_queries(0);
    queries.iter_mut().step_by(9).for_each(|query| query.class = QueryClass::Exclusion);
    let alarm = Some(RecallAlarm::LowExclusionRecall);
    for (min_group_effort, min_deleted_row_effort, expected) in [
        (0, 0, (DEFAULT_EFFORT, Some(1.0), None)),
        (14, 0, (14, Some(1.0), None)),
        (0, 14, (14, Some(1.0), None)),
        (MAX_EFFORT, 0, (DEFAULT_EFFORT, Some(0.0), alarm)),
        (0, MAX_EFFORT, (DEFAULT_EFFORT, Some(0.5), alarm)),
    ] {
        let searcher = &ExclusionSearcher::new(min_group_effort, min_deleted_row_effort);
        let check = RecallCheck { searcher, queries: &queries, row_count: 1000, deadline: None };
        let report = block_on(check.choose_settings(DEFAULT_SETTINGS, AllClasses)).unwrap();
        assert_eq!((report.settings.effort, report.exclusion_query_recall, report.alarm), expected);
    }
}
