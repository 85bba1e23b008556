//! The indexed text attribute `label`. It is a function of a row's group, so a text filter on it has the result of a
//! filter on the group, which the model evaluates without a tokenizer.

use std::cell::Cell;

use pagevec_index::{AttributeSchema, Filter, Ranking, SchemaUpdate, Value};
use pagevec_node::{GroupLimit, TextSearchRequest};
use serde_json::{Value as Json, json};

const LABEL: &str = "label";

/// Whether the rows have labels. If so, filters and conditions test them instead of the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelMode {
    /// No row has a label.
    Absent,
    /// Writes do not declare the attribute, so it has no text index.
    Unindexed,
    /// Writes declare all text options.
    Indexed,
}

thread_local! {
    /// Each simulation has its own thread.
    static LABEL_MODE: Cell<LabelMode> = const { Cell::new(LabelMode::Absent) };
}

/// Applies to the calling simulation. After its first write, the only valid change is from `Unindexed` to `Indexed`.
pub fn set_label_mode(mode: LabelMode) {
    LABEL_MODE.set(mode);
}

fn has_labels() -> bool {
    LABEL_MODE.get() != LabelMode::Absent
}

pub(crate) fn declare_label() -> Option<(String, AttributeSchema)> {
    let schema = json!({LABEL: {"type": "string", "full_text_search": true, "glob": true, "regex": true}});
    let mut attributes = (LABEL_MODE.get() == LabelMode::Indexed)
        .then(|| SchemaUpdate::from_json(&schema).unwrap())?
        .attributes;
    attributes.pop_first()
}

/// The label of group 2 is `Größe0 Größe1 Größe2 КОНЕЦ: №g2`.
pub(crate) fn create_label(group: u64) -> Option<(&'static str, Value)> {
    has_labels().then(|| {
        let words = String::from_iter((0..=group).map(|number| format!("Größe{number} ")));
        (LABEL, Value::Text(format!("{words}КОНЕЦ: №g{group}")))
    })
}

/// Returns a filter that matches the rows of `group`. Its operator depends on the group.
pub(crate) fn create_label_filter(group: u64) -> Option<Filter> {
    has_labels().then(|| {
        let filters = [
            json!([LABEL, "ContainsTokenSequence", format!("GRÖßE{group} конец")]),
            json!([LABEL, "ContainsAllTokens", format!("G{group} größe0")]),
            json!(["And", [[LABEL, "IGlob", format!("*конец: ?G{group}")], [LABEL, "Regex", r"^\w+0 "]]]),
        ];
        Filter::from_json(&filters[group as usize % filters.len()]).unwrap()
    })
}

/// Returns a filter that matches the rows of `min_group` and of all larger groups.
pub(crate) fn create_min_label_filter(min_group: u64) -> Option<Filter> {
    let create_filter =
        || Filter::from_json(&json!([LABEL, "ContainsAnyToken", format!("absent größe{min_group}")]));
    has_labels().then(|| create_filter().unwrap())
}

fn list_label_rankings() -> [Json; 3] {
    let create_clause = |operand| json!([LABEL, "BM25", operand]);
    [
        create_clause("größe1 G0 absent"),
        json!(["Sum", [["Product", 3, create_clause("g1")], [LABEL, "BM25", "конец größe", {"last_as_prefix": true}]]]),
        json!(["Max", [create_clause("größe2"), create_clause("g0 größe0")]]),
    ]
}

/// Returns keyword searches for the rows of `filter`, or none unless the label is indexed.
pub(crate) fn list_label_searches(filter: &Option<Filter>, top_k: usize) -> Vec<TextSearchRequest> {
    let create_request = |(offset, rank_by)| TextSearchRequest {
        ranking: Ranking::from_json(&rank_by).unwrap(),
        filter: filter.clone(),
        top_k,
        offset,
        group_limit: (offset == 2).then(|| GroupLimit { attributes: vec!["group".into()], max_row_count: 3 }),
        include_vector: true,
        include_attributes: true,
    };
    let rankings = list_label_rankings().into_iter().filter(|_| LABEL_MODE.get() == LabelMode::Indexed);
    rankings.enumerate().map(create_request).collect()
}

/// Returns the `rank_by` of a request of [`list_label_searches`].
pub(crate) fn find_label_ranking(request: &TextSearchRequest) -> Json {
    let is_source = |rank_by: &Json| Ranking::from_json(rank_by).unwrap() == request.ranking;
    list_label_rankings().into_iter().find(is_source).expect("the ranking is on the label")
}
