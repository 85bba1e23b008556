//! An evaluator for filters on the benchmark's integer attributes, independent of the product's.

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::dataset::RowAttributes;

type Predicate = Box<dyn Fn(u64, &RowAttributes) -> bool + Send + Sync>;

/// A parsed filter on `id`, `source_row`, `topic` and `shard`.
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
    let get_value: fn(u64, &RowAttributes) -> u64 = match name {
        "id" => |id, _| id,
        "source_row" => |_, attributes| attributes.source_row,
        "topic" => |_, attributes| attributes.topic.into(),
        "shard" => |_, attributes| attributes.shard,
        _ => bail!("filter attribute {name} is not one of id, source_row, topic and shard"),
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
    let operands: Option<Vec<u64>> = operands.iter().map(Value::as_u64).collect();
    let operands =
        operands.with_context(|| format!("filter operand {operand} is not an unsigned integer"))?;
    Ok(Box::new(move |id, attributes| {
        operands.iter().any(|operand| compare(&get_value(id, attributes), operand))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evaluates_nested_filters() {
        let filter =
            RowFilter::parse(r#"["And", [["topic", "In", [1, 2]], ["Not", ["id", "Gte", 10]]]]"#).unwrap();
        let matches = |id, topic| filter.matches(id, &RowAttributes { source_row: id, topic, shard: 0 });
        assert!(matches(9, 2) && !matches(10, 2) && !matches(9, 3));
        assert!(RowFilter::parse(r#"["matter", "Eq", 1]"#).is_err());
    }
}
