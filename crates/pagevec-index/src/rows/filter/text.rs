//! Conditions on the tokens of a string attribute, and on its match with a pattern.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use std::sync::{Arc, OnceLock};

use pagevec_text::{
    AnalyzerOptions, InvalidText, MAX_OPERAND_BYTES, Pattern, PatternSyntax, TokenOperator, TokenQuery,
};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::Filter;
use crate::rows::limits::MAX_FILTER_PATTERN_COUNT;
use crate::rows::{InvalidInput, Schema, TextIndexSet, TextIndexes, Value, abbreviate_text, ensure_input};

/// A pattern tests every string of a segment, which costs at least as much as this many comparisons.
const PATTERN_CONDITION_COUNT: usize = 64;

/// A condition that a missing value never satisfies. An array satisfies a pattern or a sequence if one element does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextCondition {
    pub attribute: String,
    operator: TextOperator,
    operand: String,
    /// The index that evaluates the condition. It is empty until the condition is conformed.
    index: TextIndexSet,
    /// Whether a segment without `index` may have values.
    pub(crate) is_backfilled: bool,
    /// Whether a backslash escapes within a class of a glob. It does not in a filter that release 0.3.0 has stored.
    #[serde(default)]
    has_class_escapes: bool,
    #[serde(skip)]
    matcher: OnceLock<Result<Arc<TextMatcher>, InvalidText>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum TextOperator {
    Tokens(TokenOperator),
    Pattern(PatternSyntax),
    /// A clause of a [`Ranking`](crate::Ranking). As a condition, it matches the rows with a positive score.
    Bm25 {
        last_as_prefix: bool,
    },
}

#[derive(Debug)]
pub(crate) enum TextMatcher {
    Tokens(TokenQuery),
    Pattern(Pattern),
}

impl PartialEq for TextCondition {
    fn eq(&self, other: &Self) -> bool {
        self.attribute == other.attribute
            && self.operator == other.operator
            && self.operand == other.operand
            && self.index == other.index
            && self.is_backfilled == other.is_backfilled
            && self.has_class_escapes == other.has_class_escapes
    }
}

/// Returns the only option `name` of an operator, or its default.
fn parse_option<'a, T: Deserialize<'a> + Default>(options: &'a Json, name: &str) -> Result<T, InvalidInput> {
    let has_only_option = options.as_object().is_some_and(|fields| fields.keys().all(|key| key == name));
    ensure_input!(
        options.is_null() || has_only_option,
        "expected the options {{{name:?}: value}}, got {}",
        abbreviate_text(options)
    );
    let value = Option::deserialize(&options[name]).map_err(|_| {
        InvalidInput::new(format!("{name} has the invalid value {}", abbreviate_text(&options[name])))
    })?;
    Ok(value.unwrap_or_default())
}

impl TextCondition {
    pub(crate) const OPERATOR_NAMES: [&str; 8] = [
        "ContainsAllTokens",
        "ContainsAnyToken",
        "ContainsTokenSequence",
        "Glob",
        "NotGlob",
        "IGlob",
        "NotIGlob",
        "Regex",
    ];

    /// Parses `[attribute, operator_name, operand, options]`, for one of [`Self::OPERATOR_NAMES`].
    pub(crate) fn parse_filter(
        attribute: &str,
        operator_name: &str,
        operand: &Json,
        options: &Json,
    ) -> Result<Filter, InvalidInput> {
        let operator = match operator_name {
            "ContainsAllTokens" => TextOperator::Tokens(TokenOperator::All {
                last_as_prefix: parse_option(options, "last_as_prefix")?,
            }),
            "ContainsAnyToken" => TextOperator::Tokens(TokenOperator::Any {
                last_as_prefix: parse_option(options, "last_as_prefix")?,
            }),
            "ContainsTokenSequence" => {
                TextOperator::Tokens(TokenOperator::Sequence { slop: parse_option(options, "slop")? })
            }
            _ if !options.is_null() => return Err(InvalidInput::new("the operator takes no options")),
            "Glob" | "NotGlob" => TextOperator::Pattern(PatternSyntax::Glob),
            "IGlob" | "NotIGlob" => TextOperator::Pattern(PatternSyntax::CaseInsensitiveGlob),
            _ => TextOperator::Pattern(PatternSyntax::Regex),
        };
        let condition = Self::new(attribute, operator, operand)?;
        if let TextOperator::Pattern(syntax) = operator {
            Pattern::check_compile_time(syntax, &condition.operand)?;
        }
        let filter = Filter::Text(condition.into());
        Ok(if operator_name.starts_with("Not") { !filter } else { filter })
    }

    /// Parses `[attribute, "BM25", operand, options]`.
    pub(crate) fn parse_clause(
        attribute: &str,
        operand: &Json,
        options: &Json,
    ) -> Result<Self, InvalidInput> {
        Self::new(
            attribute,
            TextOperator::Bm25 { last_as_prefix: parse_option(options, "last_as_prefix")? },
            operand,
        )
    }

    fn new(attribute: &str, operator: TextOperator, operand: &Json) -> Result<Self, InvalidInput> {
        let Some(operand) = operand.as_str() else {
            return Err(InvalidInput::new(format!("expected a string, got {}", abbreviate_text(operand))));
        };
        ensure_input!(
            operand.len() <= MAX_OPERAND_BYTES,
            "the operand has {} bytes, the limit is {MAX_OPERAND_BYTES}",
            operand.len()
        );
        Ok(Self {
            attribute: attribute.to_owned(),
            operator,
            operand: operand.to_owned(),
            index: TextIndexSet::default(),
            is_backfilled: false,
            has_class_escapes: true,
            matcher: OnceLock::new(),
        })
    }

    /// Checks the attribute and the operand, and binds the condition to the analyzer in `schema`.
    pub(crate) fn conform_to(self: &mut Arc<Self>, schema: &Schema) -> Result<(), InvalidInput> {
        let Some(options) = schema.attributes.get(&self.attribute).map(|declared| declared.text) else {
            return Err(InvalidInput::new("attribute not found in the schema"));
        };
        let (option_name, is_enabled) = match self.operator {
            TextOperator::Tokens(_) | TextOperator::Bm25 { .. } => {
                ("full_text_search", options.full_text_search.is_some())
            }
            TextOperator::Pattern(PatternSyntax::Regex) => ("regex", options.regex),
            TextOperator::Pattern(_) => ("glob", options.glob),
        };
        ensure_input!(
            is_enabled,
            "the operator needs a string attribute with {option_name}: true in the schema"
        );
        let index = TextIndexSet {
            tokens: options.full_text_search.filter(|_| !self.is_pattern()),
            has_strings: self.is_pattern(),
        };
        let is_backfilled = index.subtract(options.backfilled).is_empty();
        if self.index != index || self.is_backfilled != is_backfilled {
            // A pattern does not depend on the schema.
            let matcher = if self.is_pattern() { self.matcher.clone() } else { OnceLock::new() };
            *self = Arc::new(Self { index, is_backfilled, matcher, ..Self::clone(self) });
        }
        match self.get_matcher()? {
            TextMatcher::Tokens(query) => Ok(query.check_exactness()?),
            TextMatcher::Pattern(_) => Ok(()),
        }
    }

    /// Returns the analyzer of the conformed condition, unless it is a pattern.
    pub(crate) fn get_analyzer(&self) -> Option<AnalyzerOptions> {
        self.index.tokens
    }

    pub(super) fn get_operator_name(&self) -> &'static str {
        match self.operator {
            TextOperator::Tokens(TokenOperator::All { .. }) => "ContainsAllTokens",
            TextOperator::Tokens(TokenOperator::Any { .. }) => "ContainsAnyToken",
            TextOperator::Tokens(TokenOperator::Sequence { .. }) => "ContainsTokenSequence",
            TextOperator::Pattern(PatternSyntax::Glob) => "Glob",
            TextOperator::Pattern(PatternSyntax::CaseInsensitiveGlob) => "IGlob",
            TextOperator::Pattern(PatternSyntax::Regex) => "Regex",
            TextOperator::Bm25 { .. } => "BM25",
        }
    }

    pub(crate) fn is_pattern(&self) -> bool {
        matches!(self.operator, TextOperator::Pattern(_))
    }

    /// Compiles the operand at the first call. That cannot fail for a conformed condition.
    pub(crate) fn get_matcher(&self) -> Result<&TextMatcher, InvalidText> {
        self.matcher.get_or_init(|| self.compile_operand()).as_deref().map_err(Clone::clone)
    }

    /// Like [`Self::get_matcher`], but the condition does not retain a matcher that this call compiles.
    pub(crate) fn create_temporary_matcher(&self) -> Result<Arc<TextMatcher>, InvalidText> {
        self.matcher.get().cloned().unwrap_or_else(|| self.compile_operand())
    }

    fn compile_operand(&self) -> Result<Arc<TextMatcher>, InvalidText> {
        let (options, operand) = (self.index.tokens.unwrap_or_default(), &self.operand);
        Ok(Arc::new(match self.operator {
            TextOperator::Tokens(operator) => {
                TextMatcher::Tokens(TokenQuery::new(options, operator, operand)?)
            }
            TextOperator::Bm25 { last_as_prefix } => {
                TextMatcher::Tokens(TokenQuery::for_ranking(options, last_as_prefix, operand)?)
            }
            TextOperator::Pattern(syntax) => {
                TextMatcher::Pattern(Pattern::new(syntax, operand, self.has_class_escapes)?)
            }
        }))
    }

    /// Compiles a pattern, which can take long, and returns its memory. An invalid one fails when it is conformed.
    pub fn compile_pattern(&self) -> usize {
        self.get_matcher().ok();
        self.measure_pattern()
    }

    /// Like [`Self::compile_pattern`], but the condition does not retain a pattern that this call compiles.
    pub fn measure_pattern(&self) -> usize {
        match self.create_temporary_matcher().as_deref() {
            Ok(TextMatcher::Pattern(pattern)) => pattern.get_memory_bytes(),
            _ => 0,
        }
    }

    /// Evaluates the conformed condition on the `value` of its attribute.
    pub(crate) fn matches_value(&self, value: Option<&Value>) -> bool {
        let strings = value.into_iter().flat_map(Value::list_strings);
        match self.get_matcher().expect("the condition is conformed") {
            TextMatcher::Tokens(query) => query.matches(strings),
            TextMatcher::Pattern(pattern) => pattern.matches(strings),
        }
    }

    /// See [`Filter::count_conditions`].
    pub(crate) fn count_conditions(&self) -> usize {
        if self.is_pattern() {
            return PATTERN_CONDITION_COUNT;
        }
        if let Ok(TextMatcher::Tokens(query)) = self.get_matcher() { query.count_tokens() } else { 1 }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.attribute.len() + self.operand.len()
    }
}

impl Filter {
    /// Returns the `patterns` of one filter that conforming compiles before it refuses their number.
    pub(crate) fn limit_patterns(
        patterns: impl Iterator<Item = Arc<TextCondition>>,
    ) -> Vec<Arc<TextCondition>> {
        patterns.take(MAX_FILTER_PATTERN_COUNT + 1).collect()
    }

    pub(crate) fn list_text_conditions(&self) -> Vec<&TextCondition> {
        match self {
            Self::And(children) | Self::Or(children) => {
                children.iter().flat_map(Self::list_text_conditions).collect()
            }
            Self::Not(child) => child.list_text_conditions(),
            Self::Text(condition) => vec![condition],
            Self::Compare { .. } | Self::IdIn(_) => Vec::new(),
        }
    }

    /// Returns a key that sorts filters by the cost per row of their costliest text condition.
    pub(crate) fn get_text_cost_rank(&self) -> Option<u8> {
        let get_rank = |condition: &TextCondition| match condition.operator {
            TextOperator::Pattern(_) => 2,
            TextOperator::Tokens(TokenOperator::Sequence { .. }) => 1,
            _ => 0,
        };
        self.list_text_conditions().into_iter().map(get_rank).max()
    }

    /// Returns whether the evaluation loads strings.
    pub fn has_pattern(&self) -> bool {
        self.list_text_conditions().into_iter().any(TextCondition::is_pattern)
    }

    /// Gives the filter its own copy of each pattern condition, so that the compiled pattern is dropped with it, and
    /// returns those of the copies that conforming would compile. It refuses a filter with more.
    pub fn detach_patterns(&mut self) -> Vec<Arc<TextCondition>> {
        match self {
            Self::And(children) | Self::Or(children) => {
                Self::limit_patterns(children.iter_mut().flat_map(Self::detach_patterns))
            }
            Self::Not(child) => child.detach_patterns(),
            Self::Text(condition) if condition.is_pattern() => {
                *condition = Arc::new(TextCondition::clone(condition));
                vec![condition.clone()]
            }
            Self::Text(_) | Self::Compare { .. } | Self::IdIn(_) => Vec::new(),
        }
    }

    /// Returns whether a glob has a backslash, which release 0.3.0 can read differently.
    pub fn has_glob_escape(&self) -> bool {
        self.list_text_conditions().into_iter().any(|condition| {
            matches!(condition.operator, TextOperator::Pattern(syntax) if syntax != PatternSyntax::Regex)
                && condition.operand.contains('\\')
        })
    }

    /// Returns the indexes that the conformed filter reads.
    pub fn list_text_indexes(&self) -> TextIndexes {
        self.select_text_indexes(|_| true)
    }

    /// Returns those of them that every segment must have.
    pub fn list_backfilled_indexes(&self) -> TextIndexes {
        self.select_text_indexes(|condition| condition.is_backfilled)
    }

    fn select_text_indexes(&self, is_selected: impl Fn(&&TextCondition) -> bool) -> TextIndexes {
        let mut indexes = TextIndexes::new();
        for condition in self.list_text_conditions().into_iter().filter(is_selected) {
            indexes.entry(condition.attribute.clone()).or_default().insert_all(condition.index);
        }
        indexes
    }

    /// Prepares the filter for segments in which each value is known to be indexed.
    pub fn assume_indexed_values(&mut self) {
        match self {
            Self::And(children) | Self::Or(children) => {
                children.iter_mut().for_each(Self::assume_indexed_values)
            }
            Self::Not(child) => child.assume_indexed_values(),
            Self::Text(condition) => Arc::make_mut(condition).is_backfilled = false,
            Self::Compare { .. } | Self::IdIn(_) => {}
        }
    }
}
