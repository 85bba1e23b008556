//! Evaluation of a filter on the summaries in the top layer.

use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringBitmap;

use super::key_index::compute_hash;
use super::{FieldSummary, RunSummary, ValueBounds, bloom, compute_prefix};
use crate::format::get_offset_range;
use crate::rows::{Key, Test};
use crate::{Filter, ID_FIELD, RunTop};

/// A segment is accepted without a Bloom filter test if more values than this are within its bounds.
const MAX_BLOOM_TEST_COUNT: usize = 64;

/// Rules out segments in which no row can match a filter. It never rules out a run without a summary.
pub struct SegmentPruner(Condition);

/// By run id, the indexes of the segments in which an overlay changes one attribute. Their summaries and key indexes
/// lack its new values.
pub type PatchedSegments = BTreeMap<u128, RoaringBitmap>;

/// The same for each attribute that any overlay changes, by its name.
pub type PatchedAttributes = BTreeMap<String, Arc<PatchedSegments>>;

/// A filter with its negations moved to the leaves.
enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Field(String, FieldTest),
    IsPatched(Arc<PatchedSegments>),
    /// The partition key has one of these hashes, which are sorted.
    HasKeyHash(Arc<[u64]>),
}

enum FieldTest {
    IsMissing,
    IsPresent,
    /// A value has a prefix from the first number to the second, inclusive.
    PrefixRange(u64, u64),
    /// A value has one of these pairs of a prefix and a hash, which are sorted by prefix.
    Member(Vec<(u64, u64)>),
}

impl SegmentPruner {
    /// `filter` must be conformed to the schema. `None` matches every row.
    pub fn new(filter: Option<&Filter>, patched_attributes: &PatchedAttributes) -> Self {
        Self(filter.map_or(Condition::TRUE, |filter| {
            Condition::from_filter(filter, false).accept_patched_segments(patched_attributes)
        }))
    }

    /// Also rules out the segments of partitioned runs that have none of the sorted `key_hashes`, if there are any.
    pub fn with_key_hashes(self, key_hashes: Option<&Arc<[u64]>>) -> Self {
        let Some(key_hashes) = key_hashes else { return self };
        let Self(condition) = self;
        Self(Condition::All(vec![Condition::HasKeyHash(key_hashes.clone()), condition]))
    }

    /// A constant-time test that accepts every run with a segment that [`Self::may_match_segment`] accepts.
    pub fn may_match_run(&self, run: &RunTop) -> bool {
        run.summary.as_ref().is_none_or(|summary| self.0.may_match(run.get_run_id(), summary, None))
    }

    pub fn may_match_segment(&self, run: &RunTop, segment_index: usize) -> bool {
        run.summary
            .as_ref()
            .is_none_or(|summary| self.0.may_match(run.get_run_id(), summary, Some(segment_index)))
    }

    /// Returns the indexes of the segments of `run` that may have a matching row.
    pub fn list_segments(&self, run: &RunTop) -> impl Iterator<Item = usize> {
        let segment_count = if self.may_match_run(run) { run.get_segments().len() } else { 0 };
        (0..segment_count).filter(|&segment_index| self.may_match_segment(run, segment_index))
    }
}

impl Condition {
    const TRUE: Self = Self::All(Vec::new());

    fn from_filter(filter: &Filter, is_negated: bool) -> Self {
        match filter {
            Filter::And(children) | Filter::Or(children) => {
                let children = children.iter().map(|child| Self::from_filter(child, is_negated)).collect();
                if matches!(filter, Filter::And(_)) != is_negated {
                    Self::All(children)
                } else {
                    Self::Any(children)
                }
            }
            Filter::Not(child) => Self::from_filter(child, !is_negated),
            Filter::Text(_) => Self::TRUE,
            Filter::IdIn(set) if is_negated || set.has_digests() => Self::TRUE,
            Filter::IdIn(set) => Self::from_members(ID_FIELD, set.get_ids().iter().map(Key::from_id)),
            Filter::Compare { attribute, operator, value } => {
                let (test, is_operator_negated) = operator.decompose();
                let mut keys =
                    value.iter().flat_map(|value| value.get_elements()).filter_map(Key::from_value);
                match (test, is_negated != is_operator_negated, value) {
                    (Test::Member, false, None) => Self::Field(attribute.clone(), FieldTest::IsMissing),
                    (Test::Member, true, None) => Self::Field(attribute.clone(), FieldTest::IsPresent),
                    (Test::Member, false, Some(_)) => Self::from_members(attribute, keys),
                    (Test::Member, true, Some(_)) => Self::TRUE,
                    (_, is_lower_bound, _) => keys.next().map_or(Self::TRUE, |key| {
                        Self::from_bound(
                            attribute,
                            key,
                            is_lower_bound,
                            (test == Test::Less) != is_lower_bound,
                        )
                    }),
                }
            }
        }
    }

    fn from_members<'a>(field: &str, keys: impl Iterator<Item = Key<'a>>) -> Self {
        let mut members: Vec<_> = keys.map(|key| (compute_prefix(key), compute_hash(key))).collect();
        members.sort_unstable_by_key(|&(prefix, _)| prefix);
        Self::Field(field.to_owned(), FieldTest::Member(members))
    }

    fn from_bound(field: &str, key: Key<'_>, is_lower_bound: bool, is_strict: bool) -> Self {
        // Different strings can have the same prefix, so only a number can be excluded from the range.
        let (prefix, step) = (compute_prefix(key), u64::from(is_strict && key.as_number().is_some()));
        let tests = if is_lower_bound {
            [prefix.checked_add(step).map(|low| FieldTest::PrefixRange(low, u64::MAX)), None]
        } else {
            // A missing value sorts before all others.
            [prefix.checked_sub(step).map(|high| FieldTest::PrefixRange(0, high)), Some(FieldTest::IsMissing)]
        };
        Self::Any(tests.into_iter().flatten().map(|test| Self::Field(field.to_owned(), test)).collect())
    }

    fn accept_patched_segments(self, attributes: &PatchedAttributes) -> Self {
        let convert_all = |children: Vec<Self>| {
            children.into_iter().map(|child| child.accept_patched_segments(attributes)).collect()
        };
        match self {
            Self::All(children) => Self::All(convert_all(children)),
            Self::Any(children) => Self::Any(convert_all(children)),
            Self::Field(ref name, _) => match attributes.get(name) {
                Some(segments) => Self::Any(vec![self, Self::IsPatched(segments.clone())]),
                None => self,
            },
            Self::IsPatched(_) | Self::HasKeyHash(_) => self,
        }
    }

    /// Tests one segment, or the whole run if `segment_index` is `None`.
    fn may_match(&self, run_id: u128, summary: &RunSummary, segment_index: Option<usize>) -> bool {
        match self {
            Self::All(children) => {
                children.iter().all(|child| child.may_match(run_id, summary, segment_index))
            }
            Self::Any(children) => {
                children.iter().any(|child| child.may_match(run_id, summary, segment_index))
            }
            Self::HasKeyHash(hashes) => {
                let range = summary.get_key_hash_range(segment_index);
                hashes
                    .get(hashes.partition_point(|hash| hash < range.start()))
                    .is_some_and(|hash| hash <= range.end())
            }
            Self::IsPatched(segments) => segments
                .get(&run_id)
                .is_some_and(|indexes| segment_index.is_none_or(|index| indexes.contains(index as u32))),
            Self::Field(name, test) => match (summary.find_field(name), segment_index) {
                (None, _) => test.may_match(&ValueBounds::ALL_MISSING, &[]),
                (Some(field), None) => test.may_match(&field.run_bounds, &[]),
                (Some(FieldSummary { segment_bounds, bloom_offsets, bloom_words, .. }), Some(index)) => test
                    .may_match(&segment_bounds[index], &bloom_words[get_offset_range(bloom_offsets, index)]),
            },
        }
    }
}

impl FieldTest {
    fn may_match(&self, bounds: &ValueBounds, bloom_words: &[u64]) -> bool {
        match self {
            Self::IsMissing => bounds.has_missing,
            Self::IsPresent => bounds.has_present,
            Self::PrefixRange(low, high) => bounds.min.max(*low) <= bounds.max.min(*high),
            Self::Member(members) => {
                let start = members.partition_point(|&(prefix, _)| prefix < bounds.min);
                let within_bounds = members[start..].iter().take_while(|&&(prefix, _)| prefix <= bounds.max);
                within_bounds.enumerate().any(|(index, &(_, hash))| {
                    index == MAX_BLOOM_TEST_COUNT || bloom::may_contain_hash(bloom_words, hash)
                })
            }
        }
    }
}
