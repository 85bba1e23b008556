//! The indexed text attribute `label`. It is a function of a row's group, so a text filter on it has the result of a
//! filter on the group, which the model evaluates without a tokenizer.

use std::cell::Cell;

use pagevec_index::{AttributeSchema, Filter, SchemaUpdate, Value};
use serde_json::json;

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
