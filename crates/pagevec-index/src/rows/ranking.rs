//! The expression of a keyword search: BM25 clauses, combined by sums, maxima and weights.

use std::sync::Arc;

use pagevec_text::{Bm25Statistics, Bm25Weights, MAX_QUERY_TOKEN_COUNT, TextProfile, TokenQuery};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::filter::TextEvaluator;
use super::{
    Filter, InvalidInput, Patch, Schema, TextCondition, TextMatcher, Value, abbreviate_text, ensure_input,
};

/// Clauses and operators of one expression.
const MAX_NODE_COUNT: usize = 128;
/// Bounds the product of the weights above any node, and its inverse, so that no score overflows or becomes 0.
const MAX_WEIGHT: f64 = 1e9;

/// A function from the text attributes of a row to a score, which is at least 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ranking {
    clauses: Vec<Arc<TextCondition>>,
    root: Node,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Node {
    /// An index into [`Ranking::clauses`].
    Clause(usize),
    Sum(Vec<Node>),
    Max(Vec<Node>),
    Product(f32, Box<Node>),
}

#[derive(Default)]
struct Parser {
    clauses: Vec<Arc<TextCondition>>,
    node_count: usize,
}

fn parse_number(json: &Json) -> Option<f64> {
    Value::decode_rounded_float(json).map_or(json.as_f64(), |value| value.to_json().as_f64())
}

impl Parser {
    /// `outer_weight` is the product of the weights above `json`.
    fn parse_node(&mut self, json: &Json, outer_weight: f64) -> Result<Node, InvalidInput> {
        self.node_count += 1;
        ensure_input!(
            self.node_count <= MAX_NODE_COUNT,
            "the limit is {MAX_NODE_COUNT} clauses and operators"
        );
        match json.as_array().map_or(&[][..], Vec::as_slice) {
            [Json::String(attribute), name, operand, options @ ..]
                if name == "BM25" && options.len() <= 1 =>
            {
                let options = options.first().unwrap_or(&Json::Null);
                let clause = TextCondition::parse_clause(attribute, operand, options);
                self.clauses.push(clause.map_err(|error| error.with_context("BM25"))?.into());
                Ok(Node::Clause(self.clauses.len() - 1))
            }
            [Json::String(name), Json::Array(operands)] if name == "Sum" || name == "Max" => {
                ensure_input!(!operands.is_empty(), "{name} needs at least one operand");
                let children = operands.iter().map(|operand| self.parse_node(operand, outer_weight));
                children.collect::<Result<_, _>>().map(if name == "Sum" { Node::Sum } else { Node::Max })
            }
            [name, first, second] if name == "Product" => {
                let operands =
                    parse_number(first).zip(Some(second)).or(parse_number(second).zip(Some(first)));
                let (weight, operand) =
                    operands.ok_or_else(|| InvalidInput::new("one operand of Product must be a number"))?;
                let is_valid =
                    |weight: f64| weight == 0.0 || (1.0 / MAX_WEIGHT..=MAX_WEIGHT).contains(&weight);
                let total_weight = if weight == 0.0 { outer_weight } else { outer_weight * weight };
                ensure_input!(
                    is_valid(weight) && is_valid(total_weight),
                    "a weight of Product, and the product of nested ones, must be 0 or between {:e} and \
                     {MAX_WEIGHT:e}, got {weight}",
                    1.0 / MAX_WEIGHT
                );
                Ok(Node::Product(weight as f32, self.parse_node(operand, total_weight)?.into()))
            }
            _ => Err(InvalidInput::new(format!(
                r#"expected [attribute, "BM25", text], ["Sum", operands], ["Max", operands] or ["Product", weight, operand], got {}"#,
                abbreviate_text(json)
            ))),
        }
    }
}

impl Node {
    fn compute_scores<E>(&self, score_clause: &impl Fn(usize) -> Result<Vec<f32>, E>) -> Result<Vec<f32>, E> {
        match self {
            Self::Clause(index) => score_clause(*index),
            Self::Product(weight, child) => {
                Ok(child.compute_scores(score_clause)?.into_iter().map(|score| weight * score).collect())
            }
            Self::Sum(children) | Self::Max(children) => {
                let is_sum = matches!(self, Self::Sum(_));
                let mut scores = children[0].compute_scores(score_clause)?;
                for child in &children[1..] {
                    for (score, other) in scores.iter_mut().zip(child.compute_scores(score_clause)?) {
                        *score = if is_sum { *score + other } else { score.max(other) };
                    }
                }
                Ok(scores)
            }
        }
    }
}

/// One `BM25` of a conformed [`Ranking`].
pub(crate) struct Clause<'a> {
    pub condition: &'a TextCondition,
    pub query: &'a TokenQuery,
}

impl Clause<'_> {
    pub fn analyze_value(&self, value: Option<&Value>) -> TextProfile {
        TextProfile::from_strings(self.query, value.into_iter().flat_map(Value::list_strings))
    }
}

impl Ranking {
    /// Parses the value of `rank_by`.
    pub fn from_json(json: &Json) -> Result<Self, InvalidInput> {
        let mut parser = Parser::default();
        let root = parser.parse_node(json, 1.0).map_err(|error| error.with_context("rank_by"))?;
        Ok(Self { clauses: parser.clauses, root })
    }

    /// Checks the attributes and the size, and binds each clause to the analyzer in `schema`.
    pub fn conform_to(&mut self, schema: &Schema) -> Result<(), InvalidInput> {
        let mut token_count = 0;
        for clause in &mut self.clauses {
            let context = format!("rank_by: BM25 of {:?}", abbreviate_text(&clause.attribute));
            clause.conform_to(schema).map_err(|error| error.with_context(context))?;
            token_count += clause.count_conditions();
            ensure_input!(
                token_count <= MAX_QUERY_TOKEN_COUNT,
                "rank_by has more than {MAX_QUERY_TOKEN_COUNT} tokens"
            );
        }
        Ok(())
    }

    /// Returns a filter that needs the same indexes, pages and overlays as the ranking.
    pub fn to_filter(&self) -> Filter {
        Filter::Or(self.clauses.iter().cloned().map(Filter::Text).collect())
    }

    /// The ranking must be conformed.
    pub fn count_tokens(&self) -> usize {
        self.clauses.iter().map(|clause| clause.count_conditions()).sum()
    }

    pub fn list_attribute_names(&self) -> impl Iterator<Item = &str> {
        self.clauses.iter().map(|clause| clause.attribute.as_str())
    }

    /// Returns the memory of the profiles of one row.
    pub fn measure_profile_bytes(&self) -> usize {
        self.list_clauses().map(|clause| clause.analyze_value(None).get_memory_bytes()).sum()
    }

    pub(crate) fn get_clause(&self, index: usize) -> Clause<'_> {
        let condition = &*self.clauses[index];
        let Ok(TextMatcher::Tokens(query)) = condition.get_matcher() else {
            panic!("the clause on {:?} is not conformed", condition.attribute)
        };
        Clause { condition, query }
    }

    pub(crate) fn list_clauses(&self) -> impl Iterator<Item = Clause<'_>> {
        (0..self.clauses.len()).map(|index| self.get_clause(index))
    }

    /// Returns the scores of some rows, given a function from the index of a clause to its scores of those rows.
    pub(crate) fn compute_scores<E>(
        &self,
        score_clause: impl Fn(usize) -> Result<Vec<f32>, E>,
    ) -> Result<Vec<f32>, E> {
        self.root.compute_scores(&score_clause)
    }

    /// Returns for each clause the profile of the value that `patch` sets, if it changes that attribute.
    pub(crate) fn analyze_patch<'a>(
        &'a self,
        patch: &Patch,
        evaluator: &mut TextEvaluator<'a>,
    ) -> Vec<Option<TextProfile>> {
        evaluator.begin_row();
        let analyze_change = |Clause { condition, query }: Clause<'a>| {
            let value = patch.get_change(&condition.attribute)?;
            Some(TextProfile::from_text(query, evaluator.analyze_value(&condition.attribute, query, value)))
        };
        self.list_clauses().map(analyze_change).collect()
    }

    /// Returns the evaluator for [`Self::analyze_patch`].
    pub(crate) fn create_evaluator(&self) -> TextEvaluator<'_> {
        TextEvaluator::new(self.clauses.iter().map(|clause| &**clause).collect())
    }

    /// Returns the weights of each clause. `statistics` is empty if no row has contributed to it.
    pub fn compute_weights(&self, statistics: &[Bm25Statistics]) -> Vec<Bm25Weights> {
        let get_statistics = |index: usize| statistics.get(index).cloned().unwrap_or_default();
        (0..self.clauses.len()).map(|index| get_statistics(index).compute_weights()).collect()
    }
}
