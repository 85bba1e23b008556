//! Filtered queries and their ground truth, which is cached in the study's directory.

use std::fs;
use std::path::Path;

use anyhow::Result;
use pagevec_dataset::{ExactSearch, Metric};
use pagevec_index::{Filter, Operator, RowId, SegmentData, SelectMode, SelectQuery, Value, execute_select};
use rand::prelude::*;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::TOP_K;
use crate::attributes::{
    DATE_RANGE_MS, SUBJECT_COUNT, count_largest_values, draw_uniform, find_zipf_rank, format_custodian,
    is_own_subject,
};
use crate::dataset::{Dataset, DatasetSource, Query};

/// The queries of all classes, for tuning and for reporting, of one kind of filter and one selectivity.
const QUERY_COUNT: usize = 1_200;
/// They are divided among up to this many filters, which together match up to this fraction of the rows.
const MAX_FILTER_COUNT: usize = 10;
const MAX_TOTAL_SELECTIVITY: f64 = 0.1;
const CHUNK_ROW_COUNT: usize = 4_096;
/// The selectivity of the first condition of a conjunction, unless the conjunction's own is higher.
const FIRST_CONDITION_SELECTIVITY: f64 = 0.05;

/// A family of filters, and how its queries relate to them.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum FilterKind {
    /// Independent of the vectors.
    IdRange,
    DateRange,
    Custodian,
    /// A list of the largest custodians.
    Custodians,
    /// One matter, with queries on any subject.
    Matter,
    /// One matter, with queries on its own subjects.
    OwnMatter,
    /// A large matter and a date range.
    MatterAndDate,
    /// Some subjects and a date range, with queries on those subjects.
    Correlated,
    /// The same filter, with queries on other subjects.
    Opposed,
    /// A date range without some subjects, with queries on those subjects.
    ExcludedSubjects,
    /// All rows but the unfiltered neighbors of the queries. It ignores the selectivity.
    ExcludedIds,
}

/// A filter and its queries, whose neighbors match it.
#[derive(Serialize, Deserialize)]
pub struct QuerySet {
    pub filter: Option<Filter>,
    pub match_count: usize,
    pub queries: Vec<Query>,
}

/// The rows of a study, and the unfiltered queries from which filtered ones are chosen.
pub struct Workload<'a> {
    pub directory: &'a Path,
    pub segments: &'a [Vec<SegmentData>],
    pub row_count: u64,
    pub queries: &'a [Query],
}

impl Workload<'_> {
    /// Returns the sets of the filters of `kind`, or without one a set of all queries.
    pub fn list_query_sets(&self, kind: Option<FilterKind>, selectivity: f64) -> Result<Vec<QuerySet>> {
        match kind {
            Some(kind) => self.load_query_sets(kind, selectivity),
            None => Ok(vec![QuerySet {
                filter: None,
                match_count: self.row_count as usize,
                queries: self.queries.to_vec(),
            }]),
        }
    }

    /// Returns the queries for filters of `kind` that match about the fraction `selectivity` of the rows.
    fn load_query_sets(&self, kind: FilterKind, selectivity: f64) -> Result<Vec<QuerySet>> {
        let path = self.directory.join(format!("filter-{kind:?}-{selectivity}"));
        if !path.exists() {
            let dataset = DatasetSource::read(self.directory)?.open_dataset()?;
            let filter_count = ((MAX_TOTAL_SELECTIVITY / selectivity) as usize).clamp(1, MAX_FILTER_COUNT);
            let create_set = |index| {
                let queries =
                    self.choose_queries(kind, selectivity, index as u64, QUERY_COUNT / filter_count);
                let filter = self.create_filter(kind, selectivity, index as u64, &queries);
                self.compute_ground_truth(&dataset, filter, queries)
            };
            let sets: Vec<_> = (0..filter_count).map(create_set).collect::<Result<_>>()?;
            fs::write(&path, rmp_serde::to_vec(&sets)?)?;
        }
        Ok(rmp_serde::from_slice(&fs::read(path)?)?)
    }

    fn choose_queries(&self, kind: FilterKind, selectivity: f64, index: u64, count: usize) -> Vec<Query> {
        let subjects = list_subjects(selectivity, index);
        let is_eligible = |query: &&Query| match kind {
            FilterKind::OwnMatter => is_own_subject(find_zipf_rank(selectivity) + index, query.subject),
            FilterKind::Correlated | FilterKind::ExcludedSubjects => subjects.contains(&query.subject),
            FilterKind::Opposed => !subjects.contains(&query.subject),
            _ => true,
        };
        let (earlier, later) = self.queries.split_at(index as usize * self.queries.len() / MAX_FILTER_COUNT);
        later.iter().chain(earlier).filter(is_eligible).take(count).cloned().collect()
    }

    /// Returns filter number `index` of `kind`.
    fn create_filter(&self, kind: FilterKind, selectivity: f64, index: u64, queries: &[Query]) -> Filter {
        let create_range = |attribute: &str, fraction: f64, create_value: &dyn Fn(f64) -> Value| {
            let start = (1.0 - fraction) * draw_uniform(index, u64::MAX - 1);
            Filter::And(vec![
                Filter::compare(attribute, Operator::Gte, create_value(start)),
                Filter::compare(attribute, Operator::Lt, create_value(start + fraction)),
            ])
        };
        let create_date_range = |fraction: f64| {
            create_range("date", fraction.min(1.0), &|value| Value::Datetime((DATE_RANGE_MS * value) as i64))
        };
        let restrict_dates = |filter, own_selectivity: f64| {
            Filter::And(vec![filter, create_date_range(selectivity / own_selectivity)])
        };
        let rank = find_zipf_rank(selectivity) + index;
        let subjects = list_subjects(selectivity, index);
        let subject_fraction = subjects.len() as f64 / f64::from(SUBJECT_COUNT);
        let subjects = Value::Array(subjects.iter().map(|&subject| Value::Uint(subject.into())).collect());
        match kind {
            FilterKind::IdRange => {
                create_range("id", selectivity, &|value| Value::Uint((self.row_count as f64 * value) as u64))
            }
            FilterKind::DateRange => create_date_range(selectivity),
            FilterKind::Custodian => Filter::compare("custodian", Operator::Eq, format_custodian(rank)),
            FilterKind::Custodians => {
                let custodians = (1..=count_largest_values(selectivity)).map(format_custodian);
                Filter::compare("custodian", Operator::In, Value::Array(custodians.collect()))
            }
            FilterKind::Matter | FilterKind::OwnMatter => {
                Filter::compare("matter", Operator::Eq, Value::Uint(rank))
            }
            FilterKind::MatterAndDate => {
                let matter = Value::Uint(find_zipf_rank(FIRST_CONDITION_SELECTIVITY));
                restrict_dates(Filter::compare("matter", Operator::Eq, matter), FIRST_CONDITION_SELECTIVITY)
            }
            FilterKind::Correlated | FilterKind::Opposed => {
                restrict_dates(Filter::compare("subject", Operator::In, subjects), subject_fraction)
            }
            FilterKind::ExcludedSubjects => {
                restrict_dates(Filter::compare("subject", Operator::NotIn, subjects), 1.0 - subject_fraction)
            }
            FilterKind::ExcludedIds => !Filter::id_in(
                queries.iter().flat_map(|query| &query.neighbor_ids).map(|&id| id.into()).collect(),
            ),
        }
    }

    fn compute_ground_truth(
        &self,
        dataset: &Dataset,
        filter: Filter,
        mut queries: Vec<Query>,
    ) -> Result<QuerySet> {
        let select = SelectQuery { filter: Some(filter), mode: SelectMode::Positions };
        let list_ids = |data: &SegmentData| {
            let reply = execute_select(&select, std::slice::from_ref(data))?;
            Ok(Vec::from_iter(reply.matches.into_iter().map(|row| match row.id {
                RowId::Integer(id) => id,
                id => unreachable!("a study has only integer ids, got {id:?}"),
            })))
        };
        let ids = self.segments.par_iter().flatten().map(list_ids).collect::<Result<Vec<_>>>()?.concat();
        let vectors: Vec<f32> = queries.iter().flat_map(|query| query.vector.clone()).collect();
        let search = ExactSearch::new(&vectors, dataset.get_dimension(), Metric::Cosine, TOP_K);
        ids.par_chunks(CHUNK_ROW_COUNT).enumerate().for_each(|(chunk, ids)| {
            search.add_rows((chunk * CHUNK_ROW_COUNT) as u64, &dataset.gather_rows(ids));
        });
        for (query, neighbors) in queries.iter_mut().zip(search.into_neighbors()) {
            query.neighbor_ids = neighbors.iter().map(|neighbor| ids[neighbor.id as usize]).collect();
        }
        Ok(QuerySet { filter: select.filter, match_count: ids.len(), queries })
    }
}

/// Returns the subjects of filter number `index`. They have at least about the fraction `selectivity` of the rows.
fn list_subjects(selectivity: f64, index: u64) -> Vec<u32> {
    let count = (f64::from(SUBJECT_COUNT) * selectivity.max(FIRST_CONDITION_SELECTIVITY)) as usize;
    (0..SUBJECT_COUNT).sample(&mut StdRng::seed_from_u64(index), count)
}
