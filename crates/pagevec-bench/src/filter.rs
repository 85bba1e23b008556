//! An evaluator for filters on the benchmark's attributes, independent of the product's.

use anyhow::{Context, Result, bail};
use pagevec_dataset::parse_matter;
use serde_json::Value;

use crate::dataset::RowAttributes;

type Predicate = Box<dyn Fn(u64, &RowAttributes) -> bool + Send + Sync>;

/// A parsed filter on `id`, `source_row`, `topic`, `shard`, `matter` and `date`.
pub struct RowFilter(Predicate);

impl RowFilter {
    /// Parses a filter in the JSON form of the query API.
    pub fn parse(text: &str) -> Result<Self> {
        let filter = serde_json::from_str(text).with_context(|| format!("filter {text} is not JSON"))?;
        Ok(Self(compile_filter(&filter)?))
    }

    /// Returns whether the row with this id and these attributes matches.
    pub fn matches(&self, id: u64, attributes: &RowAttributes) -> bool {
        self.0(id, attributes)
    }
}

fn compile_filter(filter: &Value) -> Result<Predicate> {
    match filter.as_array().map(Vec::as_slice) {
        Some([operator, operand]) if operator == "Not" => {
            let operand = compile_filter(operand)?;
            Ok(Box::new(move |id, attributes| !operand(id, attributes)))
        }
        Some([operator, Value::Array(operands)]) if operator == "And" || operator == "Or" => {
            let operands = operands.iter().map(compile_filter).collect::<Result<Vec<_>>>()?;
            Ok(if operator == "And" {
                Box::new(move |id, attributes| operands.iter().all(|operand| operand(id, attributes)))
            } else {
                Box::new(move |id, attributes| operands.iter().any(|operand| operand(id, attributes)))
            })
        }
        Some([Value::String(name), Value::String(operator), operand]) => {
            compile_comparison(name, operator, operand)
        }
        _ => bail!("unsupported filter {filter}"),
    }
}

fn compile_comparison(name: &str, operator: &str, operand: &Value) -> Result<Predicate> {
    let get_value: fn(u64, &RowAttributes) -> Option<u64> = match name {
        "id" => |id, _| Some(id),
        "source_row" => |_, attributes| Some(attributes.source_row),
        "topic" => |_, attributes| Some(attributes.topic.into()),
        "shard" => |_, attributes| Some(attributes.shard),
        "matter" => |_, attributes| Some(attributes.matter_attributes?.matter),
        "date" => |_, attributes| Some(attributes.matter_attributes?.date),
        _ => bail!("filter attribute {name} is not one of id, source_row, topic, shard, matter and date"),
    };
    let compare: fn(&u64, &u64) -> bool = match operator {
        "Eq" | "In" => u64::eq,
        "NotEq" => u64::ne,
        "Lt" => u64::lt,
        "Lte" => u64::le,
        "Gt" => u64::gt,
        "Gte" => u64::ge,
        _ => bail!("unsupported filter operator {operator}"),
    };
    let operands = operand.as_array().map_or(std::slice::from_ref(operand), Vec::as_slice);
    let parse_operand =
        |operand: &Value| if name == "matter" { parse_matter(operand.as_str()?) } else { operand.as_u64() };
    let operands: Option<Vec<u64>> = operands.iter().map(parse_operand).collect();
    let operands = operands.with_context(|| format!("filter operand {operand} is not a value of {name}"))?;
    Ok(Box::new(move |id, attributes| {
        get_value(id, attributes).is_some_and(|value| operands.iter().any(|operand| compare(&value, operand)))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evaluates_nested_filters() {
        let filter =
            RowFilter::parse(r#"["And", [["topic", "In", [1, 2]], ["Not", ["id", "Gte", 10]]]]"#).unwrap();
        let matches = |id, topic| {
            filter.matches(id, &RowAttributes { source_row: id, topic, shard: 0, matter_attributes: None })
        };
        assert!(matches(9, 2) && !matches(10, 2) && !matches(9, 3));
        assert!(RowFilter::parse(r#"["matter", "Eq", 1]"#).is_err());
    }

    #[test]
    fn matches_serialized_matters_and_dates() {
        let expected = pagevec_dataset::MatterAttributes { matter: 42, date: 7 };
        let fields = serde_json::json!(expected);
        let filter =
            serde_json::json!(["And", [["matter", "Eq", fields["matter"]], ["date", "Lte", fields["date"]]]]);
        let filter = RowFilter::parse(&filter.to_string()).unwrap();
        let matches = |matter, date| {
            let matter_attributes = Some(pagevec_dataset::MatterAttributes { matter, date });
            filter.matches(0, &RowAttributes { source_row: 0, topic: 0, shard: 0, matter_attributes })
        };
        assert!(matches(42, 7) && !matches(42, 8) && !matches(43, 7));
    }
}
