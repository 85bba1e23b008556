//! Random writes that combine filters, conditions, patches and upserts on a few hot documents.

use pagevec_index::{
    Attributes, Condition, Filter, FilterPatch, Operator, Patch, RowBatch, RowId, Value, WriteRequest,
};
use pagevec_storage::Environment;

pub const ID_COUNT: u64 = 60;
/// Each attribute with its number of distinct values. Only `score` can be missing, and `tags` is an array.
const ATTRIBUTES: [(&str, u64); 4] = [("document", 8), ("status", 3), ("score", 5), ("tags", 3)];

pub struct Generator {
    pub environment: Environment,
    /// Whether the ids are long enough to have digests.
    pub has_long_ids: bool,
}

impl Generator {
    pub fn draw_below(&self, bound: u64) -> u64 {
        self.environment.draw_u64() % bound
    }

    fn draw_with_percentage<T>(&self, percentage: u64, draw: impl FnOnce() -> T) -> Option<T> {
        (self.draw_below(100) < percentage).then(draw)
    }

    fn create_id(&self, number: u64) -> RowId {
        if self.has_long_ids { format!("{number:080}").as_str().into() } else { number.into() }
    }

    fn draw_value(&self, name: &str, value_count: u64) -> Option<Value> {
        let draw_integer = || Value::Int(self.draw_below(value_count) as i64);
        match name {
            "score" => self.draw_with_percentage(90, draw_integer),
            "tags" => Some(Value::Array(vec![draw_integer(), draw_integer()])),
            _ => Some(draw_integer()),
        }
    }

    pub fn draw_rows(&self, numbers: impl Iterator<Item = u64>) -> RowBatch {
        let mut rows = RowBatch::new(2);
        for number in numbers {
            let values =
                ATTRIBUTES.iter().filter_map(|&(name, count)| Some((name, self.draw_value(name, count)?)));
            rows.push(
                self.create_id(number),
                &[1.0, self.draw_below(1 << 20) as f32],
                Attributes::from_iter(values),
            );
        }
        rows
    }

    fn draw_patch(&self) -> Patch {
        let mut patch = Patch::default();
        for _ in 0..=self.draw_below(2) {
            // Most groups patch no document number, which then bounds the matches of their filters.
            let index = self.draw_with_percentage(95, || 1 + self.draw_below(3)).unwrap_or(0);
            let (name, value_count) = ATTRIBUTES[index as usize];
            patch.set_attribute(name, self.draw_value(name, value_count));
        }
        patch
    }

    fn draw_condition(&self, depth: u32) -> Filter {
        let draw_children = || vec![self.draw_condition(depth - 1), self.draw_condition(depth - 1)];
        match self.draw_below(if depth == 0 { 6 } else { 10 }) {
            0 => Filter::id_in((0..20).map(|_| self.create_id(self.draw_below(ID_COUNT))).collect()),
            6 | 7 => Filter::And(draw_children()),
            8 => Filter::Or(draw_children()),
            9 => !self.draw_condition(depth - 1),
            _ => {
                let (name, value_count) = ATTRIBUTES[self.draw_below(4) as usize];
                let operators: &[Operator] = match name {
                    "tags" => &[Operator::Contains, Operator::NotContains],
                    _ => &[Operator::Eq, Operator::NotEq, Operator::Lt, Operator::Gte],
                };
                let operator = operators[self.draw_below(operators.len() as u64) as usize];
                Filter::compare(name, operator, Value::Int(self.draw_below(value_count) as i64))
            }
        }
    }

    fn draw_filter(&self) -> Filter {
        let (name, value_count) = ATTRIBUTES[0];
        let document = Filter::compare(name, Operator::Eq, Value::Int(self.draw_below(value_count) as i64));
        match self.draw_below(6) {
            0 => self.draw_condition(2),
            1 | 2 => document,
            _ => Filter::And(vec![document, self.draw_condition(2)]),
        }
    }

    pub fn draw_write(&self) -> WriteRequest {
        let first_number = self.draw_below(ID_COUNT);
        let draw_numbers = |offset: u64, percentage, max_count| {
            let count = self.draw_with_percentage(percentage, || 1 + self.draw_below(max_count)).unwrap_or(0);
            (0..count).map(move |index| (first_number + offset + index) % ID_COUNT)
        };
        let draw_filter_patch = || FilterPatch {
            filter: self.draw_filter(),
            patch: self.draw_patch(),
            allows_partial: self.draw_below(2) == 0,
        };
        let mut write = WriteRequest {
            upserts: self.draw_rows(draw_numbers(0, 50, 10)),
            patches: draw_numbers(10, 20, 2)
                .map(|number| (self.create_id(number), self.draw_patch()))
                .collect(),
            deletes: draw_numbers(20, 20, 2).map(|number| self.create_id(number)).collect(),
            delete_filter: self.draw_with_percentage(30, || self.draw_filter()),
            allows_partial_delete: self.draw_below(8) == 0,
            omits_matched_ids: self.draw_below(2) == 0,
            filter_patch: self.draw_with_percentage(55, draw_filter_patch),
            ..WriteRequest::default()
        };
        let conditions = &mut write.conditions;
        for condition in [&mut conditions.upsert, &mut conditions.patch, &mut conditions.delete] {
            *condition = self.draw_with_percentage(15, || Condition::Filter(self.draw_condition(1)));
        }
        write
    }
}
