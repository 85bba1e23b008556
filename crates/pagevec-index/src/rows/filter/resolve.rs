//! Translation of a filter into tests on one segment's columns, and their evaluation as bit masks.

use std::ops::{Range, RangeInclusive};

use super::{Filter, IdSet, PagedKeys, PatchedMatches, Test};
use crate::rows::columns::{
    CodeTest, Key, NumberSet, RowList, RowMask, ScalarColumn, ScalarTest, fill_low_bits, iterate_set_bits,
};
use crate::rows::{AttributeColumn, ID_FIELD, IdColumn, Value};

/// Up to this many values, one vectorized comparison per value is faster than a table lookup per row.
const MAX_COMPARISON_COUNT: usize = 4;
/// A filter that no index narrows is materialized if this many words of 64 rows have at most this many matches.
const SAMPLE_WORD_COUNT: usize = 16;
const MAX_SAMPLE_MATCH_COUNT: u32 = 3;
/// A mask narrows a filter like an index if it has at most this many rows per word.
const MAX_LISTED_ROWS_PER_WORD: usize = 2;

/// A filter bound to the columns of one segment. Row indexes are relative to that segment.
pub struct ResolvedFilter<'a>(Node<'a>);

enum Node<'a> {
    Constant(bool),
    And(Vec<Node<'a>>),
    Or(Vec<Node<'a>>),
    Not(Box<Node<'a>>),
    Scalar(ScalarTest<'a>),
    /// A condition on a column of arrays.
    Attribute(&'a AttributeColumn, CodeTest),
    /// Ids from the first key to the second, inclusive.
    IdRange(&'a IdColumn, Key<'a>, Key<'a>),
    /// One id and its fingerprint.
    Id(&'a IdColumn, Key<'a>, u64),
    IdSet(&'a IdColumn, &'a IdSet),
    /// The result of a condition on paged ids or on an overlay.
    Rows(RowMask),
    /// The result of a whole filter that an index has narrowed.
    List(RowList),
}

impl Filter {
    /// Binds a conformed filter without text conditions to a segment. `get_column` returns `None` for an attribute
    /// that no row has.
    pub fn resolve<'a>(
        &'a self,
        ids: &'a IdColumn,
        get_column: impl Fn(&str) -> Option<&'a AttributeColumn>,
    ) -> ResolvedFilter<'a> {
        self.resolve_paged(Some(ids), &get_column, None)
    }

    /// Like [`Self::resolve`], for a segment that may store keys in `pages`. `ids` is `None` if it stores them there.
    pub(crate) fn resolve_paged<'a>(
        &'a self,
        ids: Option<&'a IdColumn>,
        get_column: &dyn Fn(&str) -> Option<&'a AttributeColumn>,
        pages: Option<&dyn PagedKeys>,
    ) -> ResolvedFilter<'a> {
        let resolve_child = |child: &'a Self| child.resolve_paged(ids, get_column, pages).0;
        let resolve_paged_ids = || {
            let rows = self.to_id_condition().and_then(|condition| pages?.match_ids(&condition));
            rows.map_or(Node::Constant(false), Node::from_rows)
        };
        ResolvedFilter(match self {
            _ if ids.is_some_and(IdColumn::is_empty) => Node::Constant(false),
            Self::And(children) => Node::combine_all(children.iter().map(resolve_child), true),
            Self::Or(children) => Node::combine_all(children.iter().map(resolve_child), false),
            Self::Not(child) => resolve_child(child).negate_if(true),
            Self::IdIn(set) => ids.map_or_else(resolve_paged_ids, |ids| resolve_id_set(ids, set)),
            Self::Text(condition) => {
                Node::from_rows(pages.expect("a text condition needs pages").match_text(condition))
            }
            Self::Compare { attribute, operator, value } => {
                let (test, is_negated) = operator.decompose();
                let node = match (attribute.as_str(), value) {
                    (ID_FIELD, None) => Node::Constant(false),
                    (ID_FIELD, Some(operand)) => {
                        ids.map_or_else(resolve_paged_ids, |ids| resolve_id_test(ids, test, operand))
                    }
                    (_, operand) => match get_column(attribute) {
                        Some(column) => resolve_attribute_test(column, test, operand.as_ref(), pages),
                        None => Node::Constant(test != Test::Member || operand.is_none()),
                    },
                };
                node.negate_if(is_negated)
                    .replace_patched_rows(pages.and_then(|pages| pages.match_patched_rows(attribute, self)))
            }
        })
    }
}

fn resolve_id_set<'a>(column: &'a IdColumn, set: &'a IdSet) -> Node<'a> {
    let (first, last) = column.get_bounds();
    let ids = set.get_ids_between(&column.get(first), &column.get(last));
    if ids.len() > MAX_COMPARISON_COUNT || set.has_digests() {
        return Node::IdSet(column, set);
    }
    Node::combine_all(
        ids.iter().map(Key::from_id).map(|key| Node::Id(column, key, key.compute_fingerprint())),
        false,
    )
}

fn resolve_id_test<'a>(column: &'a IdColumn, test: Test, operand: &'a Value) -> Node<'a> {
    let (first, last) = column.get_bounds();
    let (min, max) = (column.get_key(first), column.get_key(last));
    let create_range = |low: Key<'a>, high: Key<'a>| match (low.max(min), high.min(max)) {
        (low, high) if low > high => Node::Constant(false),
        range if range == (min, max) => Node::Constant(true),
        (Key::Number(low), Key::Number(high)) if let Some(column) = column.get_scalar_column() => {
            // The negation of a range with an open end is a range too.
            let low = if Key::Number(low) == min { 0 } else { low };
            let high = if Key::Number(high) == max { u64::MAX } else { high };
            Node::from_range(column, low..=high)
        }
        (low, high) if low == high => Node::Id(column, low, low.compute_fingerprint()),
        (low, high) => Node::IdRange(column, low, high),
    };
    let nodes = operand.get_elements().iter().filter_map(Key::from_value).map(|key| match test {
        Test::Member => create_range(key, key),
        Test::LessOrEqual => create_range(min, key),
        Test::Less => create_range(key, max).negate_if(true),
    });
    Node::combine_all(nodes, false)
}

fn resolve_attribute_test<'a>(
    column: &'a AttributeColumn,
    test: Test,
    operand: Option<&Value>,
    pages: Option<&dyn PagedKeys>,
) -> Node<'a> {
    let create_range = |low: u64, high: u64| match column.classify_code_range(low, high) {
        Some(outcome) => Node::Constant(outcome),
        None if let Some(column) = column.get_scalar_column() => Node::from_range(column, low..=high),
        None => Node::Attribute(column, CodeTest::Range(low, high)),
    };
    let Some(operand) = operand else {
        return create_range(AttributeColumn::MISSING_CODE, AttributeColumn::MISSING_CODE);
    };
    let keys = Vec::from_iter(operand.get_elements().iter().filter_map(Key::from_value));
    let searches = column.search_codes(&keys, |key| pages?.search_dictionary(column.get_name(), key));
    if test != Test::Member {
        let nodes = searches.map(|search| match search {
            Ok(code) if test == Test::LessOrEqual => create_range(AttributeColumn::MISSING_CODE, code),
            Ok(code) | Err(code) => create_range(AttributeColumn::MISSING_CODE, code - 1),
        });
        return Node::combine_all(nodes, false);
    }
    let codes: Vec<u64> = searches.flatten().collect();
    if codes.len() > MAX_COMPARISON_COUNT {
        return match column.get_scalar_column() {
            Some(column) => Node::Scalar(ScalarTest::from_members(column, &codes)),
            None => Node::Attribute(column, CodeTest::Set(NumberSet::new(&codes))),
        };
    }
    Node::combine_all(codes.into_iter().map(|code| create_range(code, code)), false)
}

impl<'a> Node<'a> {
    fn from_range(column: ScalarColumn<'a>, range: RangeInclusive<u64>) -> Self {
        ScalarTest::from_range(column, range).map_or(Self::Constant(false), Self::Scalar)
    }

    /// Adds this node to the operands of a conjunction, and merges ranges on the same column.
    fn append_conjunct(self, conjuncts: &mut Vec<Self>) {
        match self {
            Self::And(children) => children.into_iter().for_each(|child| child.append_conjunct(conjuncts)),
            Self::Scalar(test) => {
                for conjunct in conjuncts.iter_mut() {
                    if let Self::Scalar(other) = conjunct
                        && let Some(intersection) = test.intersect_range(other)
                    {
                        *other = intersection;
                        return;
                    }
                }
                conjuncts.push(Self::Scalar(test));
            }
            _ => conjuncts.push(self),
        }
    }

    /// Builds a conjunction or a disjunction and folds its constant children.
    fn combine_all(children: impl Iterator<Item = Node<'a>>, is_conjunction: bool) -> Self {
        let mut remaining = Vec::new();
        for child in children {
            match child {
                Self::Constant(outcome) if outcome == is_conjunction => {}
                Self::Constant(_) => return child,
                _ if is_conjunction => child.append_conjunct(&mut remaining),
                _ => remaining.push(child),
            }
        }
        match remaining.len() {
            0 => Self::Constant(is_conjunction),
            1 => remaining.swap_remove(0),
            _ if is_conjunction => Self::And(remaining),
            _ => Self::Or(remaining),
        }
    }

    fn from_rows(rows: RowMask) -> Self {
        if rows.iterate_rows().next().is_some() { Self::Rows(rows) } else { Self::Constant(false) }
    }

    /// Turns a condition on a column into one on the column and its overlay.
    fn replace_patched_rows(self, matches: Option<PatchedMatches>) -> Self {
        let Some(PatchedMatches { patched_rows, matching_rows }) = matches else { return self };
        let unpatched = Self::combine_all([self, Self::Rows(patched_rows).negate_if(true)].into_iter(), true);
        Self::combine_all([unpatched, Self::from_rows(matching_rows)].into_iter(), false)
    }

    fn negate_if(self, is_negated: bool) -> Self {
        match self {
            _ if !is_negated => self,
            Self::Constant(outcome) => Self::Constant(!outcome),
            Self::Not(child) => *child,
            Self::Scalar(ref test) if let Some(negation) = test.negate_range() => Self::Scalar(negation),
            _ => Self::Not(Box::new(self)),
        }
    }

    /// Moves the cheap and selective operands of each conjunction to its front.
    fn sort_conjuncts(&mut self) {
        if let Self::And(children) | Self::Or(children) = self {
            children.iter_mut().for_each(Self::sort_conjuncts);
        }
        if let Self::And(children) = self {
            children.sort_by_cached_key(|child| match child {
                Self::Scalar(test) => test.compute_evaluation_order(),
                _ => (true, usize::MAX),
            });
        }
    }

    /// Returns the ascending matches, if an index or a sparse mask finds them without a scan of a column.
    fn list_indexed_matches(&self, row_count: usize) -> Option<Vec<u32>> {
        match self {
            Self::Scalar(test) => test.list_indexed_matches(),
            Self::Rows(_) => self.list_matches(row_count, MAX_LISTED_ROWS_PER_WORD * row_count.div_ceil(64)),
            Self::And(children) => children.iter().enumerate().find_map(|(index, child)| {
                let mut rows = child.list_indexed_matches(row_count)?;
                let other_children = children[..index].iter().chain(&children[index + 1..]);
                other_children.for_each(|child| child.retain_rows(&mut rows));
                Some(rows)
            }),
            Self::Or(children) => {
                let lists = children.iter().map(|child| child.list_indexed_matches(row_count));
                let mut rows = lists.collect::<Option<Vec<_>>>()?.concat();
                // The stable sort merges the ascending lists.
                rows.sort();
                rows.dedup();
                Some(rows)
            }
            _ => None,
        }
    }

    /// Returns the ascending matches among `row_count` rows, unless there are more than `max_match_count`.
    fn list_matches(&self, row_count: usize, max_match_count: usize) -> Option<Vec<u32>> {
        let mut rows = Vec::new();
        let append_word = |(index, word): (usize, u64)| {
            if word != 0 {
                let word_rows = iterate_set_bits(word).map(|offset| 64 * index + offset);
                rows.extend(word_rows.filter(|&row| row < row_count).map(|row| row as u32));
            }
            rows.len() <= max_match_count
        };
        let evaluate = |first_row: usize| self.evaluate_word(first_row..row_count.min(first_row + 64));
        let is_complete = match self {
            Self::List(list) => {
                return Some(list.get_rows()).filter(|rows| rows.len() <= max_match_count).map(Vec::from);
            }
            Self::Rows(mask) => mask.words.iter().copied().enumerate().all(append_word),
            _ => (0..row_count).step_by(64).map(evaluate).enumerate().all(append_word),
        };
        is_complete.then_some(rows)
    }

    /// Removes the `rows` that do not match.
    fn retain_rows(&self, rows: &mut Vec<u32>) {
        match self {
            Self::Scalar(test) => test.retain_rows(rows),
            _ => rows.retain(|&row| self.evaluate_word(row as usize..row as usize + 1) != 0),
        }
    }

    /// Removes the rows that do not match from `mask`, one column at a time.
    fn retain_matches(&self, mask: &mut RowMask, row_count: usize) {
        match self {
            Self::Scalar(test) => test.retain_matches(mask),
            Self::And(children) => children.iter().for_each(|child| child.retain_matches(mask, row_count)),
            _ => mask.retain_words(row_count, |rows, _| self.evaluate_word(rows)),
        }
    }

    fn prefetch_rows(&self, rows: Range<usize>) {
        match self {
            Self::And(children) | Self::Or(children) => {
                children.iter().for_each(|child| child.prefetch_rows(rows.clone()))
            }
            Self::Not(child) => child.prefetch_rows(rows),
            Self::Scalar(test) => test.prefetch_rows(rows),
            _ => {}
        }
    }

    fn evaluate_word(&self, rows: Range<usize>) -> u64 {
        let all_rows = fill_low_bits(rows.len());
        match self {
            Self::Constant(true) => all_rows,
            Self::Constant(false) => 0,
            Self::And(children) => children.iter().fold(all_rows, |mask, child| {
                if mask == 0 { 0 } else { mask & child.evaluate_word(rows.clone()) }
            }),
            Self::Or(children) => {
                children.iter().fold(0, |mask, child| mask | child.evaluate_word(rows.clone()))
            }
            Self::Not(child) => all_rows & !child.evaluate_word(rows),
            Self::Scalar(test) => test.match_rows(rows),
            Self::Attribute(column, test) => column.match_rows(rows, test),
            Self::IdRange(column, low, high) => column.match_range(rows, *low, *high),
            Self::Id(column, key, fingerprint) => column.match_key(rows, *key, *fingerprint),
            Self::IdSet(column, set) => set.match_rows(column, rows),
            Self::Rows(mask) => mask.get_bits(rows),
            Self::List(list) => list.get_bits(rows),
        }
    }
}

impl ResolvedFilter<'_> {
    /// True if the dictionaries and id bounds alone prove that no row matches.
    pub fn matches_nothing(&self) -> bool {
        matches!(self.0, Node::Constant(false))
    }

    /// True if the dictionaries and id bounds alone prove that every row matches.
    pub fn matches_everything(&self) -> bool {
        matches!(self.0, Node::Constant(true))
    }

    /// Prepares for many evaluations on a segment of `row_count` rows, without changing their results. If few rows
    /// match, it finds them all, since a search would then test most blocks.
    pub fn materialize_if_selective(mut self, row_count: usize) -> Self {
        if matches!(self.0, Node::Constant(_) | Node::Rows(_)) {
            return self;
        }
        self.0.sort_conjuncts();
        if let Some(rows) = self.0.list_indexed_matches(row_count) {
            return Self(Node::List(RowList::new(rows)));
        }
        if !self.is_sample_selective(row_count) {
            return self;
        }
        let mut mask = RowMask { words: vec![u64::MAX; row_count.div_ceil(64)] };
        mask.truncate_rows(row_count);
        self.0.retain_matches(&mut mask, row_count);
        Self(Node::Rows(mask))
    }

    /// Returns whether evaluations read no column.
    pub fn is_materialized(&self) -> bool {
        matches!(self.0, Node::Rows(_) | Node::List(_))
    }

    fn is_sample_selective(&self, row_count: usize) -> bool {
        let stride = row_count / SAMPLE_WORD_COUNT;
        let mut match_count = 0;
        stride >= 64
            && (0..SAMPLE_WORD_COUNT).all(|index| {
                match_count += self.evaluate_word(index * stride, 64).count_ones();
                match_count <= MAX_SAMPLE_MATCH_COUNT
            })
    }

    /// Returns the ascending matches among `row_count` rows, unless there are more than `max_match_count`.
    pub fn list_matches(&self, row_count: usize, max_match_count: usize) -> Option<Vec<u32>> {
        self.0.list_matches(row_count, max_match_count)
    }

    /// Returns the ascending matches among `rows`, if an index has listed them.
    #[inline]
    pub fn find_listed_matches(&self, rows: Range<usize>) -> Option<&[u32]> {
        if let Node::List(list) = &self.0 { Some(list.find_rows(rows)) } else { None }
    }

    /// Returns whether any of `rows` matches.
    #[inline]
    pub fn matches_any_row(&self, rows: Range<usize>) -> bool {
        match &self.0 {
            Node::Rows(mask) => mask.contains_any_row(rows),
            Node::List(list) => !list.find_rows(rows).is_empty(),
            node => rows
                .clone()
                .step_by(64)
                .any(|first_row| node.evaluate_word(first_row..rows.end.min(first_row + 64)) != 0),
        }
    }

    /// Starts loading the scalar columns that an evaluation of `rows` reads.
    pub fn prefetch_rows(&self, rows: Range<usize>) {
        self.0.prefetch_rows(rows);
    }

    /// Evaluates at most 64 rows. Bit `i` of the result is set if row `first_row + i` matches.
    #[inline(always)]
    pub fn evaluate_word(&self, first_row: usize, row_count: usize) -> u64 {
        assert!(row_count <= 64, "row_count {row_count} exceeds the 64 bits of a mask word");
        match &self.0 {
            _ if row_count == 0 => 0,
            Node::Rows(mask) => mask.get_bits(first_row..first_row + row_count),
            Node::List(list) => list.get_bits(first_row..first_row + row_count),
            node => node.evaluate_word(first_row..first_row + row_count),
        }
    }

    /// Replaces `mask` with one word per 64 rows. Bit `i % 64` of word `i / 64` is row `rows.start + i`.
    pub fn evaluate(&self, rows: Range<usize>, mask: &mut Vec<u64>) {
        let end = rows.end;
        mask.clear();
        mask.extend(
            rows.step_by(64).map(|first_row| self.0.evaluate_word(first_row..end.min(first_row + 64))),
        );
    }
}
