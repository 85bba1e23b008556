//! The filters of the sweep, each with an evaluator that is independent of the product's.

use rand::prelude::*;
use serde_json::{Value, json};

use super::documents::{
    CUSTODIAN_COUNT, DATE_RANGE, Document, SCATTERED_MATTERS, format_custodian, format_matter,
};

type Predicate = Box<dyn Fn(u64, &Document) -> bool + Send + Sync>;

/// A filter in the JSON of the query API, and as a function of a row's id and attributes.
pub struct Condition {
    pub filter: Value,
    pub matches: Predicate,
}

/// What a case may use to choose the filter of one query.
pub struct Context<'a> {
    /// All topics, from the nearest to the query to the farthest.
    pub topics: &'a [u16],
    pub row_count: u64,
    pub random: &'a mut StdRng,
}

/// A name, and the function that chooses the filter of one query.
pub type Case = (&'static str, fn(&mut Context) -> Condition);

pub const CASES: [Case; 20] = [
    ("unfiltered", |_| Condition { filter: Value::Null, matches: Box::new(|_, _| true) }),
    ("date-50%", |context| select_dates(context, 0.5)),
    ("date-10%", |context| select_dates(context, 0.1)),
    ("date-2%", |context| select_dates(context, 0.02)),
    ("date-0.5%", |context| select_dates(context, 0.005)),
    ("date-0.1%", |context| select_dates(context, 0.001)),
    ("date-0.01%", |context| select_dates(context, 0.0001)),
    ("matter-correlated", |context| select_matters(&context.topics[..1])),
    ("matter-any-topic", |context| {
        select_matters(&[*context.topics.choose(context.random).expect("topics exist")])
    }),
    ("matter-opposed", |context| select_matters(&context.topics[context.topics.len() - 1..])),
    ("matter-scattered-large", |_| select_matters(&[SCATTERED_MATTERS.start])),
    ("matter-scattered", |context| select_matters(&[context.random.random_range(SCATTERED_MATTERS)])),
    ("matters-correlated", |context| select_matters(&context.topics[..16])),
    ("matters-opposed-few", |context| select_matters(&context.topics[context.topics.len() - 8..])),
    ("matters-opposed-many", |context| select_matters(&context.topics[16..])),
    ("custodian", |context| select_custodians(context, 1)),
    ("custodians", |context| select_custodians(context, 30)),
    ("matter-and-date", |context| {
        intersect_conditions(select_matters(&[SCATTERED_MATTERS.start]), select_dates(context, 0.1))
    }),
    ("matter-and-custodian", |context| {
        intersect_conditions(select_matters(&context.topics[..1]), select_custodians(context, 1))
    }),
    ("one-row", |context| select_ids(context, 1)),
];

pub fn select_dates(context: &mut Context, selectivity: f64) -> Condition {
    let length = (DATE_RANGE.len() as f64 * selectivity) as u32;
    let start = context.random.random_range(DATE_RANGE.start..DATE_RANGE.end - length);
    let [start_ms, end_ms] = [start, start + length].map(|seconds| u64::from(seconds) * 1000);
    Condition {
        filter: json!(["And", [["date", "Gte", start_ms], ["date", "Lt", end_ms]]]),
        matches: Box::new(move |_, document| (start..start + length).contains(&document.date)),
    }
}

pub fn select_matters(matters: &[u16]) -> Condition {
    let filter = match matters {
        &[matter] => json!(["matter", "Eq", format_matter(matter)]),
        _ => json!(["matter", "In", matters.iter().copied().map(format_matter).collect::<Value>()]),
    };
    let is_selected: Vec<bool> = (0..SCATTERED_MATTERS.end).map(|matter| matters.contains(&matter)).collect();
    Condition { filter, matches: Box::new(move |_, document| is_selected[usize::from(document.matter)]) }
}

fn select_custodians(context: &mut Context, count: u16) -> Condition {
    let first = context.random.random_range(0..CUSTODIAN_COUNT - count);
    let selected = first..first + count;
    Condition {
        filter: json!([
            "custodians",
            "ContainsAny",
            selected.clone().map(format_custodian).collect::<Value>()
        ]),
        matches: Box::new(move |_, document| {
            document.custodians.iter().any(|custodian| selected.contains(custodian))
        }),
    }
}

pub fn select_ids(context: &mut Context, count: usize) -> Condition {
    let mut ids: Vec<u64> = (0..count).map(|_| context.random.random_range(0..context.row_count)).collect();
    ids.sort_unstable();
    Condition {
        filter: json!(["id", "In", ids]),
        matches: Box::new(move |id, _| ids.binary_search(&id).is_ok()),
    }
}

fn intersect_conditions(left: Condition, right: Condition) -> Condition {
    Condition {
        filter: json!(["And", [left.filter, right.filter]]),
        matches: Box::new(move |id, document| (left.matches)(id, document) && (right.matches)(id, document)),
    }
}

impl Condition {
    /// The ids of the matching rows, ascending.
    pub fn iterate_ids(&self, documents: &[Document]) -> impl Iterator<Item = u64> {
        (0..).zip(documents).filter(|(id, document)| (self.matches)(*id, document)).map(|(id, _)| id)
    }
}
