//! Finds the values to which a filter confines a scalar attribute.

use super::{Filter, Operator};
use crate::rows::Value;

impl Filter {
    /// Returns values one of which the scalar `attribute` has in every matching row, if the filter requires that.
    /// `None` in the list stands for a missing attribute. The list can have duplicates.
    pub fn find_required_values(&self, attribute: &str) -> Option<Vec<Option<&Value>>> {
        match self {
            Self::And(children) => {
                children.iter().filter_map(|child| child.find_required_values(attribute)).min_by_key(Vec::len)
            }
            Self::Or(children) => {
                let lists = children.iter().map(|child| child.find_required_values(attribute));
                Some(lists.collect::<Option<Vec<_>>>()?.concat())
            }
            Self::Compare { attribute: name, operator: Operator::Eq | Operator::In, value }
                if name == attribute =>
            {
                Some(
                    value
                        .as_ref()
                        .map_or(vec![None], |value| value.get_elements().iter().map(Some).collect()),
                )
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equality_and_membership_confine_an_attribute() {
        let is_one = Filter::compare("key", Operator::Eq, Value::Int(1));
        let is_listed =
            Filter::compare("key", Operator::In, Value::Array(vec![Value::Int(2), Value::Int(3)]));
        let is_missing = Filter::Compare { attribute: "key".into(), operator: Operator::Eq, value: None };
        let other = Filter::compare("other", Operator::Eq, Value::Int(1));
        for (filter, expected) in [
            (Filter::And(vec![other.clone(), is_listed.clone(), is_one.clone()]), Some(vec![Some(1)])),
            (Filter::Or(vec![is_listed, is_missing]), Some(vec![Some(2), Some(3), None])),
            (Filter::Or(Vec::new()), Some(Vec::new())),
            (Filter::Or(vec![is_one.clone(), other]), None),
            (Filter::And(Vec::new()), None),
            (!is_one, None),
            (Filter::compare("key", Operator::Lte, Value::Int(1)), None),
        ] {
            let expected =
                expected.map(|numbers| Vec::from_iter(numbers.iter().map(|number| number.map(Value::Int))));
            let expected = expected.as_ref().map(|values| Vec::from_iter(values.iter().map(Option::as_ref)));
            assert_eq!(filter.find_required_values("key"), expected, "{filter:?}");
        }
    }
}
