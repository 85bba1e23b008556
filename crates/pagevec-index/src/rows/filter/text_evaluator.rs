//! Evaluates text conditions on rows that have no index. It tokenizes each value once for all conditions.

use pagevec_text::{AnalyzedText, AnalyzerOptions, TokenQuery, ValueAnalyzer};

use super::text::{TextCondition, TextMatcher};
use crate::rows::Value;

/// The state for the token conditions on one attribute.
struct AttributeAnalyzer<'a> {
    key: (&'a str, AnalyzerOptions),
    analyzer: ValueAnalyzer<'a>,
    /// The value of the current row, once a condition has needed it.
    text: Option<AnalyzedText>,
}

pub(crate) struct TextEvaluator<'a> {
    /// They must be conformed.
    conditions: Vec<&'a TextCondition>,
    attributes: Vec<AttributeAnalyzer<'a>>,
}

impl<'a> TextEvaluator<'a> {
    pub fn new(conditions: Vec<&'a TextCondition>) -> Self {
        Self { conditions, attributes: Vec::new() }
    }

    /// Discards the values of the previous row.
    pub fn begin_row(&mut self) {
        self.attributes.iter_mut().for_each(|attribute| attribute.text = None);
    }

    /// Evaluates one of the conditions on the `value` that the current row has for its attribute.
    pub fn matches_value(&mut self, condition: &'a TextCondition, value: Option<&Value>) -> bool {
        match find_token_query(condition) {
            Some(query) => query.matches_text(self.analyze_value(&condition.attribute, query, value)),
            None => condition.matches_value(value),
        }
    }

    /// Returns the `value` of the current row's attribute `name`, for the `query` of one of the conditions.
    pub fn analyze_value(
        &mut self,
        name: &'a str,
        query: &TokenQuery,
        value: Option<&Value>,
    ) -> &AnalyzedText {
        let key = (name, query.get_options());
        let index = self.attributes.iter().position(|attribute| attribute.key == key).unwrap_or_else(|| {
            let conditions = self.conditions.iter().filter(|condition| condition.attribute == name);
            let queries = conditions.filter_map(|condition| find_token_query(condition));
            self.attributes.push(AttributeAnalyzer {
                key,
                analyzer: ValueAnalyzer::new(key.1, queries),
                text: None,
            });
            self.attributes.len() - 1
        });
        let AttributeAnalyzer { analyzer, text, .. } = &mut self.attributes[index];
        text.get_or_insert_with(|| analyzer.analyze_value(value.into_iter().flat_map(Value::list_strings)))
    }
}

fn find_token_query(condition: &TextCondition) -> Option<&TokenQuery> {
    if condition.is_pattern() {
        return None;
    }
    match condition.get_matcher().expect("the condition is conformed") {
        TextMatcher::Tokens(query) => Some(query),
        TextMatcher::Pattern(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::rows::{Filter, SchemaUpdate, WriteRequest};

    #[test]
    fn conditions_on_one_attribute_share_its_tokens_until_the_next_row() {
        let entry = json!({"type": "string", "full_text_search": true});
        let schema =
            SchemaUpdate::from_json(&json!({"id": "uint", "vector": "[2]f32", "a": entry, "b": entry}));
        let schema =
            WriteRequest { schema: schema.unwrap(), ..WriteRequest::default() }.conform(None).unwrap();
        let mut filter = Filter::from_json(&json!(["Or", [
            ["a", "ContainsAllTokens", "lien"],
            ["a", "ContainsAllTokens", "leas", {"last_as_prefix": true}],
            ["b", "ContainsAllTokens", "lien"],
        ]]))
        .unwrap();
        schema.conform_filter(&mut filter).unwrap();
        let conditions = filter.list_text_conditions();
        let mut evaluator = TextEvaluator::new(conditions.clone());
        assert!(evaluator.matches_value(conditions[0], Some(&"lien lease".into())));
        // Without the value, only its earlier tokens can match.
        assert!(evaluator.matches_value(conditions[1], None));
        assert!(!evaluator.matches_value(conditions[2], None));
        evaluator.begin_row();
        assert!(!evaluator.matches_value(conditions[1], None));
    }
}
