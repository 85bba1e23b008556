//! Queries without a vector: counting, locating and listing the rows that match a filter.
//!
//! They use only the id and attribute columns, so they read no row records.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_error::unwind_if_cancelled;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::format::IdLimit;
use crate::rows::{Key, RowMask, fill_low_bits, iterate_set_bits, retain_set_bits};
use crate::summary::KEY_BLOCK_ROW_COUNT;
use crate::{
    AttributeOutput, AttributeReply, AttributeSelect, Extent, Filter, FormatError, ID_FIELD, IdColumn,
    IdList, IdUnion, PageLister, PageStage, RankingReply, RankingSelect, RequiredKeys, ResolvedFilter, RowId,
    SegmentData,
};

/// With more probes per key block, it is faster to test every row against the filter.
const MAX_PROBES_PER_BLOCK: usize = 8;

/// What to return about the matching rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SelectMode {
    /// Only their number.
    Count,
    /// All of them, ordered by run and position. The caller's filter must bound their number.
    Positions,
    /// The `limit` rows with the smallest ids, or the largest if `descending`, in that order.
    FirstById { limit: usize, descending: bool },
    /// Only the ids of `limit` rows, which take a fraction of the memory of matches. They are the smallest ids, in
    /// ascending order, unless `uses_digests` replaces the long ones.
    Ids { limit: usize, uses_digests: bool },
    /// A result that has values of their attributes.
    Attributes(Arc<AttributeSelect>),
    /// Only their positions. It loads no id, and takes at most one bit per row of a run with a match.
    Bitmaps,
    /// A pass of a keyword search.
    Ranking(Arc<RankingSelect>),
}

/// A query over the live rows of some segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SelectQuery {
    /// `None` matches every row.
    pub filter: Option<Filter>,
    pub mode: SelectMode,
}

impl PageLister for SelectQuery {
    fn list_pages(&self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, FormatError> {
        if !self.has_costly_page_list(stage, data) {
            let mut pages = self.filter.as_ref().list_pages(stage, data)?;
            if let SelectMode::Ranking(select) = &self.mode
                && stage <= PageStage::Postings
            {
                pages.extend(Some(&select.ranking.to_filter()).list_pages(stage, data)?);
            }
            return Ok(pages);
        }
        let mut rows = RowMask::default();
        compute_live_matches(data, self.filter.as_ref(), &[], &mut rows.words)?;
        match &self.mode {
            SelectMode::Attributes(select) => select.list_missing_pages(data, &rows),
            SelectMode::Ranking(select) => select.list_id_pages(data, &rows),
            _ => Ok(data.list_id_pages(&rows, self.get_id_limit())),
        }
    }

    fn get_filter(&self) -> Option<&Filter> {
        self.filter.as_ref()
    }

    /// True for the stages whose pages depend on the live matches of `data`.
    fn has_costly_page_list(&self, stage: PageStage, data: &SegmentData) -> bool {
        if let SelectMode::Attributes(select) = &self.mode {
            return select.may_need_pages(stage, data);
        }
        if let SelectMode::Ranking(select) = &self.mode {
            return select.needs_id_pages(stage, data);
        }
        // The pages that verify a set of ids have all of its matches.
        let is_id_set = matches!(self.filter, Some(Filter::IdIn(_)));
        stage == PageStage::Keys
            && self.get_id_limit().limit > 0
            && !is_id_set
            && data.segment.get_resident_ids().is_none()
    }
}

impl SelectQuery {
    /// Returns the positions in each run or log object, if the query names its rows by them.
    pub fn get_positions(&self) -> Option<&BTreeMap<u128, RoaringBitmap>> {
        let SelectMode::Attributes(select) = &self.mode else { return None };
        match &select.output {
            AttributeOutput::RowsAt(positions) | AttributeOutput::ResidentRowsAt(positions) => {
                Some(positions)
            }
            _ => None,
        }
    }

    fn uses_digests(&self) -> bool {
        matches!(self.mode, SelectMode::Ids { uses_digests: true, .. })
            || matches!(&self.filter, Some(Filter::IdIn(set)) if set.has_digests())
    }

    fn get_id_limit(&self) -> IdLimit {
        match self.mode {
            SelectMode::Count | SelectMode::Attributes(_) | SelectMode::Bitmaps | SelectMode::Ranking(_) => {
                IdLimit { limit: 0, descending: false }
            }
            SelectMode::Positions => IdLimit::UNLIMITED,
            SelectMode::FirstById { limit, descending } => IdLimit { limit, descending },
            SelectMode::Ids { limit, .. } => IdLimit { limit, descending: false },
        }
    }
}

/// An id that a key index reports for one key block of a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IdProbe {
    /// The index of the key block in its segment.
    block: u32,
    fingerprint: u64,
}

impl IdProbe {
    /// Returns `None` if `required` has attribute values, whose entries do not locate rows.
    pub fn new(required: &RequiredKeys<'_>, key_index: usize, block: u32) -> Option<Self> {
        (required.field == ID_FIELD)
            .then(|| Self { block, fingerprint: required.keys[key_index].compute_fingerprint() })
    }
}

/// A matching row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectMatch {
    /// A long id is replaced by its digest if the filter is a set of ids that has any digest.
    pub id: RowId,
    pub run_id: u128,
    pub position: u32,
    /// The row's primary record.
    pub record: Extent,
}

impl SelectMatch {
    pub fn get_location(&self) -> RowLocation {
        RowLocation { run_id: self.run_id, position: self.position }
    }
}

/// A row of a run or of a log object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowLocation {
    pub run_id: u128,
    pub position: u32,
}

/// The answer of one or more segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectReply {
    /// The number of matching rows, in every mode and whatever the limit.
    pub count: u64,
    /// The same by run id, for the runs that have a matching row.
    pub counts_by_run: BTreeMap<u128, u64>,
    #[serde(with = "crate::search::packed")]
    pub matches: Vec<SelectMatch>,
    /// Replaces `matches` in [`SelectMode::Attributes`].
    pub attributes: AttributeReply,
    /// Replaces `matches` in [`SelectMode::Ids`].
    pub ids: IdList,
    /// Replaces `matches` in [`SelectMode::Bitmaps`], by run id.
    pub positions: BTreeMap<u128, RoaringBitmap>,
    /// Replaces `matches` in [`SelectMode::Ranking`].
    pub ranking: RankingReply,
}

impl SelectReply {
    /// Combines the replies of disjoint sets of segments. The result does not depend on their order.
    pub fn merge(replies: impl IntoIterator<Item = Self>, mode: &SelectMode) -> Self {
        let (mut merged, mut id_lists) = (Self::default(), Vec::new());
        for mut reply in replies {
            merged.count += reply.count;
            for (run_id, count) in reply.counts_by_run {
                *merged.counts_by_run.entry(run_id).or_default() += count;
            }
            for (run_id, positions) in reply.positions {
                *merged.positions.entry(run_id).or_default() |= positions;
            }
            if merged.matches.len() < reply.matches.len() {
                std::mem::swap(&mut merged.matches, &mut reply.matches);
            }
            merged.matches.append(&mut reply.matches);
            id_lists.extend((!reply.ids.is_empty()).then(|| reply.ids.into()));
            merged.attributes.append(reply.attributes);
            merged.ranking.append(reply.ranking);
        }
        if let SelectMode::Ids { limit, .. } = *mode {
            let ids = IdUnion::new(id_lists);
            merged.ids = ids.list_indexes().take(limit).map(|index| ids.get_id(index)).collect();
        }
        if let SelectMode::Attributes(select) = mode {
            select.reduce_reply(&mut merged.attributes);
        }
        if let SelectMode::Ranking(select) = mode {
            select.reduce_reply(&mut merged.ranking);
        }
        let get_location = |row: &SelectMatch| (row.run_id, row.position);
        if let SelectMode::FirstById { limit, descending } = *mode {
            // Each reply is in this order already, so the stable sort only merges.
            merged.matches.sort_by(|left, right| {
                let id_order = if descending { right.id.cmp(&left.id) } else { left.id.cmp(&right.id) };
                id_order.then_with(|| get_location(left).cmp(&get_location(right)))
            });
            merged.matches.truncate(limit);
        } else {
            merged.matches.sort_unstable_by_key(get_location);
        }
        merged
    }
}

/// A row as its id, the index of its segment, and its index in that segment.
type Candidate<'a> = (Key<'a>, usize, usize);

/// Runs `query` on `segments`.
pub fn execute_select(query: &SelectQuery, segments: &[SegmentData]) -> Result<SelectReply, FormatError> {
    execute_probed_select(query, segments, &[])
}

/// Like [`execute_select`]. A list in `probes` that is not empty must cover every matching row of the segment with
/// the same index, so that the other rows need no test.
pub fn execute_probed_select(
    query: &SelectQuery,
    segments: &[SegmentData],
    probes: &[Vec<IdProbe>],
) -> Result<SelectReply, FormatError> {
    let (mut counts_by_run, mut mask) = (BTreeMap::new(), RowMask::default());
    let (mut candidates, mut attributes) = (Vec::<Candidate>::new(), AttributeReply::default());
    let mut positions = BTreeMap::<u128, RoaringBitmap>::new();
    let mut ranking = RankingReply::default();
    // Once `limit` candidates are known, no id beyond the last of them can be in the answer.
    let (mut cutoff, IdLimit { limit, descending }) = (None, query.get_id_limit());
    for (segment_index, data) in segments.iter().enumerate() {
        unwind_if_cancelled();
        let probes = probes.get(segment_index).map_or(&[][..], Vec::as_slice);
        compute_live_matches(data, query.filter.as_ref(), probes, &mut mask.words)?;
        if let count @ 1.. = count_set_bits(&mask.words) {
            *counts_by_run.entry(data.segment.get_run_id()).or_default() += count;
            if let SelectMode::Attributes(select) = &query.mode {
                select.add_segment(&mut attributes, data, &mask)?;
            }
            if let SelectMode::Ranking(select) = &query.mode {
                select.add_segment(&mut ranking, data, &mask)?;
            }
            if query.mode == SelectMode::Bitmaps {
                let run_positions = positions.entry(data.segment.get_run_id()).or_default();
                for (&word, word_position) in
                    mask.words.iter().zip((data.segment.get_first_position()..).step_by(64))
                {
                    run_positions.extend(iterate_set_bits(word).map(|offset| word_position + offset as u32));
                }
            }
        }
        if limit == 0 {
            continue;
        }
        let Some(ids) = data.segment.get_resident_ids() else {
            let entries = data.list_paged_ids(&mask, query.get_id_limit())?;
            candidates.extend(entries.into_iter().map(|(key, row)| (key, segment_index, row)));
            continue;
        };
        for (word_index, &word) in mask.words.iter().enumerate().filter(|(_, word)| **word != 0) {
            let rows = word_index * 64..ids.len().min(word_index * 64 + 64);
            let within_cutoff =
                cutoff.map_or(u64::MAX, |cutoff| ids.match_up_to(rows.clone(), cutoff, descending));
            let matching_rows = iterate_set_bits(word & within_cutoff).map(|offset| rows.start + offset);
            candidates.extend(matching_rows.map(|row| (ids.get_key(row), segment_index, row)));
            if candidates.len() / 2 >= limit {
                let order = |left: &Candidate, right: &Candidate| {
                    if descending { right.cmp(left) } else { left.cmp(right) }
                };
                cutoff = Some(candidates.select_nth_unstable_by(limit - 1, order).1.0);
                candidates.truncate(limit);
            }
        }
    }
    let mut reply = SelectReply {
        count: counts_by_run.values().sum(),
        counts_by_run,
        attributes,
        positions,
        ranking,
        ..SelectReply::default()
    };
    for (key, segment_index, row) in candidates {
        let segment = &segments[segment_index].segment;
        let digest = query.uses_digests().then(|| key.to_digest()).flatten();
        let id = digest.unwrap_or_else(|| key.to_id(segment.get_id_type()));
        if let SelectMode::Ids { .. } = query.mode {
            reply.ids.push(&id);
        } else {
            let (run_id, position) = (segment.get_run_id(), segment.get_first_position() + row as u32);
            reply.matches.push(SelectMatch { id, run_id, position, record: segment.get_record(row) });
        }
    }
    Ok(SelectReply::merge([reply], &query.mode))
}

fn count_set_bits(mask: &[u64]) -> u64 {
    mask.iter().map(|word| u64::from(word.count_ones())).sum()
}

/// Replaces `mask` with one bit per row, which is set if one of `probes` finds the row and `filter` matches it.
fn evaluate_probes(filter: &ResolvedFilter<'_>, ids: &IdColumn, probes: &[IdProbe], mask: &mut Vec<u64>) {
    const BLOCK_WORD_COUNT: usize = KEY_BLOCK_ROW_COUNT as usize / 64;
    mask.clear();
    mask.resize(ids.len().div_ceil(64), 0);
    for probe in probes {
        let words = mask.iter_mut().enumerate().skip(probe.block as usize * BLOCK_WORD_COUNT);
        for (word_index, word) in words.take(BLOCK_WORD_COUNT) {
            let first_row = word_index * 64;
            let found = ids.match_fingerprint(first_row..ids.len().min(first_row + 64), probe.fingerprint);
            *word |= retain_set_bits(found, |offset| filter.evaluate_word(first_row + offset, 1) == 1);
        }
    }
}

/// Replaces `mask` with one bit per row, or with nothing if the filter rules out the whole segment.
fn compute_live_matches(
    data: &SegmentData,
    filter: Option<&Filter>,
    probes: &[IdProbe],
    mask: &mut Vec<u64>,
) -> Result<(), FormatError> {
    let (first_position, row_count) = (data.segment.get_first_position(), data.segment.get_row_count());
    let has_no_filter = filter.is_none();
    let all_rows = Filter::And(Vec::new());
    let filter = data.resolve_filter(filter.unwrap_or(&all_rows))?;
    let max_probe_count = MAX_PROBES_PER_BLOCK * row_count.div_ceil(KEY_BLOCK_ROW_COUNT) as usize;
    if let Some(ids) = data.segment.get_resident_ids()
        && (1..=max_probe_count).contains(&probes.len())
    {
        evaluate_probes(&filter, ids, probes, mask);
    } else if has_no_filter {
        *mask = RowMask::from_words(row_count as usize, |rows| fill_low_bits(rows.len())).words;
    } else {
        filter.evaluate(0..if filter.matches_nothing() { 0 } else { row_count as usize }, mask);
    }
    if data.deleted.is_empty() {
        return Ok(());
    }
    // Few matches are looked up in the deleted positions; otherwise those positions are iterated.
    if count_set_bits(mask) <= mask.len() as u64 {
        for (word, word_position) in mask.iter_mut().zip((first_position..).step_by(64)) {
            *word = retain_set_bits(*word, |offset| !data.is_deleted(word_position + offset as u32));
        }
    } else {
        for position in
            data.deleted.iter().flat_map(|bitmap| bitmap.range(first_position..first_position + row_count))
        {
            let row = (position - first_position) as usize;
            mask[row / 64] &= !(1 << (row % 64));
        }
    }
    Ok(())
}
