//! Finds the segments that can match a filter, from the summaries in the top layer and from the key index.

use std::collections::{BTreeMap, BTreeSet};

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::{Cluster, Member};
use pagevec_index::{
    Filter, ID_FIELD, IdProbe, IdSet, KeyShard, RequiredKeys, SegmentPruner, SelectMode, SelectQuery,
};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::config::SegmentsConfig;
use super::key_server::{KeyLookup, KeyLookupReply, ShardName};
use super::locator::SegmentLocator;
use super::placement::Placer;
use super::run_selection::RunSelection;
use super::run_set::{RunSet, SegmentAddress};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// A select of ids in cold runs polls the key index at this interval, while that covers a further one within the timeout.
const COVERAGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const COVERAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// A shard reports no more matches for attribute values than this, plus one per value.
const MAX_ATTRIBUTE_MATCH_COUNT: usize = 8192;
/// The runs whose key indexes decide which attribute of a filter is the most selective.
const SAMPLE_RUN_COUNT: usize = 16;
/// An id takes about 4 bytes, so a shard of ids takes at most about 1/64 of a node.
const MEMORY_BYTES_PER_SHARD_ROW: u64 = 256;
const MAX_SHARD_COUNT: u64 = 4096;

type SelectTasks = Vec<(SegmentAddress, Vec<IdProbe>)>;

/// The segments that have a value which a filter requires, and a few others.
pub struct KeyCandidates {
    /// In the runs that are covered.
    probes: BTreeMap<SegmentAddress, Vec<IdProbe>>,
    /// For each run, whether any shard has not loaded it.
    is_uncovered: Vec<bool>,
    /// Each match in those runs, with the index of its value.
    matches: Vec<(SegmentAddress, usize)>,
    /// Whether any shard cannot load its uncovered runs at present.
    is_stalled: bool,
}

impl KeyCandidates {
    pub fn may_match_segment(&self, address: SegmentAddress) -> bool {
        self.is_uncovered[address.run_index] || self.probes.contains_key(&address)
    }
}

/// Returns the filter for the ids of `set` at `indexes`.
fn select_ids(set: &IdSet, mut indexes: Vec<usize>) -> Filter {
    indexes.sort_unstable();
    indexes.dedup();
    Filter::id_in(indexes.into_iter().map(|index| set.get_ids()[index].clone()).collect())
}

pub struct KeyClient {
    pub cluster: Arc<Cluster>,
    pub locator: Arc<SegmentLocator>,
    pub config: SegmentsConfig,
}

impl KeyClient {
    /// Returns the parts of `query`, which together have one task for each segment of `selection` that may have a match. If
    /// the filter is a set of ids, a part omits those that its segments lack. A query for positions names its runs itself.
    pub async fn plan_select(
        &self,
        selection: &RunSelection,
        mut query: SelectQuery,
    ) -> Vec<(SelectQuery, SelectTasks)> {
        let run_set = selection.get_run_set();
        let run_indexes = selection.get_run_indexes().iter().copied();
        let pruner = SegmentPruner::new(query.filter.as_ref(), &run_set.patched_attributes)
            .with_key_hashes(selection.key_hashes.as_ref());
        let runs = run_set.get_runs();
        if let Some(positions) = query.get_positions() {
            let addresses = runs.iter().enumerate().flat_map(|(run_index, run)| {
                let positions = positions.get(&run.info.id).into_iter().flatten();
                let segment_indexes = positions.filter_map(|position| run.top.find_segment(position));
                segment_indexes.map(move |segment_index| SegmentAddress { run_index, segment_index })
            });
            let tasks =
                BTreeSet::from_iter(addresses).into_iter().map(|address| (address, Vec::new())).collect();
            return vec![(query, tasks)];
        }
        let list_tasks = |run_index: usize| {
            let segment_indexes = pruner.list_segments(&runs[run_index].top);
            segment_indexes
                .map(move |segment_index| (SegmentAddress { run_index, segment_index }, Vec::new()))
        };
        let has_many_tasks =
            run_indexes.clone().flat_map(list_tasks).nth(self.config.max_unindexed_task_count).is_some();
        let candidates = match &query.filter {
            Some(filter @ Filter::IdIn(_)) if has_many_tasks => {
                self.wait_for_candidates(selection, filter).await
            }
            Some(filter) if has_many_tasks => self.find_candidates(run_set, filter).await,
            _ => None,
        };
        let Some(KeyCandidates { mut probes, is_uncovered, matches, .. }) = candidates else {
            let tasks = run_indexes.flat_map(list_tasks).collect();
            return vec![(query, tasks)];
        };
        probes.retain(|&SegmentAddress { run_index, segment_index }, _| {
            selection.get_run_indexes().binary_search(&run_index).is_ok()
                && !is_uncovered[run_index]
                && pruner.may_match_segment(&runs[run_index].top, segment_index)
        });
        let mut tasks: Vec<_> =
            run_indexes.filter(|&run_index| is_uncovered[run_index]).flat_map(list_tasks).collect();
        if let Some(Filter::IdIn(set)) = &query.filter {
            // The form of the ids in a reply depends on whether its filter has a digest.
            if query.mode == SelectMode::Positions
                && set.get_ids().len() > self.config.min_select_part_id_count
                && !set.mixes_ids_and_digests()
            {
                let mut parts = self.divide_id_select(run_set, set, probes, matches);
                parts.extend((!tasks.is_empty()).then_some((query, tasks)));
                return parts;
            } else if tasks.is_empty() {
                query.filter = Some(select_ids(set, matches.into_iter().map(|(_, index)| index).collect()));
            }
        }
        tasks.extend(probes);
        vec![(query, tasks)]
    }

    /// Divides a select of positions by the shards of its segments, so that an id is sent to a few nodes instead of all.
    fn divide_id_select(
        &self,
        run_set: &RunSet,
        set: &IdSet,
        probes: BTreeMap<SegmentAddress, Vec<IdProbe>>,
        matches: Vec<(SegmentAddress, usize)>,
    ) -> Vec<(SelectQuery, SelectTasks)> {
        let mut id_indexes_by_segment = BTreeMap::<_, Vec<_>>::new();
        for (address, id_index) in matches {
            id_indexes_by_segment.entry(address).or_default().push(id_index);
        }
        let mut tasks = Vec::from_iter(probes);
        tasks.sort_by_key(|(address, _)| {
            run_set.get_runs()[address.run_index].shards.segments.get(address.segment_index)
        });
        let (mut tasks, mut parts) = (tasks.into_iter().peekable(), Vec::new());
        while tasks.peek().is_some() {
            let (mut part_tasks, mut id_indexes) = (Vec::new(), Vec::new());
            while let Some(task) = tasks.next_if(|_| id_indexes.len() <= self.config.min_select_part_id_count)
            {
                id_indexes.extend(id_indexes_by_segment.remove(&task.0).into_iter().flatten());
                part_tasks.push(task);
            }
            let filter = Some(select_ids(set, id_indexes));
            parts.push((SelectQuery { filter, mode: SelectMode::Positions }, part_tasks));
        }
        parts
    }

    /// Like [`Self::find_candidates`], but waits until the key index covers the runs of `selection` that are not resident.
    /// Otherwise a flush would load all of their segments to find a few ids.
    async fn wait_for_candidates(&self, selection: &RunSelection, filter: &Filter) -> Option<KeyCandidates> {
        let mut min_cold_bytes = u64::MAX;
        let mut progress_time = Instant::now();
        loop {
            let candidates = self.find_candidates(selection.get_run_set(), filter).await?;
            let runs = selection.get_run_indexes().iter().zip(selection.list_runs());
            let cold_runs =
                runs.filter(|&(&run_index, run)| candidates.is_uncovered[run_index] && !run.is_resident());
            let cold_bytes: u64 = cold_runs.map(|(_, run)| run.info.memory_bytes).sum();
            if cold_bytes < min_cold_bytes {
                min_cold_bytes = cold_bytes;
                progress_time = Instant::now();
            }
            if cold_bytes <= self.config.max_inline_bytes
                || candidates.is_stalled
                || progress_time.elapsed() >= COVERAGE_TIMEOUT
            {
                return Some(candidates);
            }
            sleep(COVERAGE_POLL_INTERVAL).await;
        }
    }

    /// Looks up the values that `filter` requires, with one call per shard that has any. Returns `None` if it
    /// requires none, if they are in too many segments, or if a call fails.
    pub async fn find_candidates(&self, run_set: &RunSet, filter: &Filter) -> Option<KeyCandidates> {
        let runs = run_set.get_runs();
        let count_entries = |field: &str| {
            let sample = runs.iter().step_by(runs.len() / SAMPLE_RUN_COUNT + 1);
            let pages =
                sample.filter_map(|run| run.top.get_key_page(field, KeyShard { bit_count: 0, index: 0 }));
            pages.map(|page| page.estimated_entry_count).sum()
        };
        let required = RequiredKeys::from_filter(filter, &count_entries)?;
        // The key indexes lack the values of overlays.
        let mut probes = BTreeMap::new();
        for (&run_id, segment_indexes) in
            run_set.patched_attributes.get(required.field).into_iter().flat_map(|segments| segments.iter())
        {
            let run_index =
                run_set.find_run_index(run_id).filter(|_| probes.len() < MAX_ATTRIBUTE_MATCH_COUNT)?;
            probes.extend(
                segment_indexes
                    .iter()
                    .map(|index| (SegmentAddress { run_index, segment_index: index as usize }, Vec::new())),
            );
        }
        let assignment = &self.locator.get_routes(run_set).serving;
        let shard_nodes =
            assignment.key_shard_nodes.get_or_init(|| self.place_shards(run_set, &assignment.fleet.placer));
        let bit_count = shard_nodes.len().ilog2();
        let (hashes, mut key_indexes_by_shard) = (required.compute_hashes(), BTreeMap::<_, Vec<_>>::new());
        for (key_index, &hash) in hashes.iter().enumerate() {
            key_indexes_by_shard.entry(KeyShard::from_hash(hash, bit_count)).or_default().push(key_index);
        }

        let (owners, namespace) = (&assignment.fleet.owners, &run_set.namespace.name);
        let lookups = key_indexes_by_shard.iter().map(|(&shard, key_indexes)| {
            let name = ShardName { namespace: namespace.clone(), field: required.field.to_owned(), shard };
            let hashes = key_indexes.iter().map(|&key_index| hashes[key_index]).collect();
            self.call_shard(
                run_set,
                &owners[usize::from(shard_nodes[shard.index as usize])].member,
                name,
                hashes,
            )
        });
        let replies = join_all(lookups).await;

        let is_uncovered = vec![false; runs.len()];
        let mut candidates = KeyCandidates { probes, is_uncovered, matches: Vec::new(), is_stalled: false };
        for (reply, key_indexes) in replies.into_iter().zip(key_indexes_by_shard.values()) {
            let KeyLookupReply::Found { matches, uncovered_run_indexes, is_stalled } = reply? else {
                return None;
            };
            candidates.is_stalled |= is_stalled;
            uncovered_run_indexes
                .iter()
                .for_each(|&run_index| candidates.is_uncovered[run_index as usize] = true);
            for found in matches {
                let (run_index, key_index) =
                    (found.run_index as usize, key_indexes[found.hash_index as usize]);
                let (segment_index, block) = runs[run_index].top.locate_key_block(found.block)?;
                let address = SegmentAddress { run_index, segment_index };
                candidates
                    .probes
                    .entry(address)
                    .or_default()
                    .extend(IdProbe::new(&required, key_index, block));
                candidates.matches.push((address, key_index));
            }
        }
        Some(candidates)
    }

    /// Returns the node of each shard. There are enough shards for each to be a small part of any node.
    fn place_shards(&self, run_set: &RunSet, placer: &Placer) -> Vec<u16> {
        let row_count: u64 = run_set.get_runs().iter().map(|run| u64::from(run.info.row_count)).sum();
        let max_shard_row_count = (placer.get_min_memory_bytes() / MEMORY_BYTES_PER_SHARD_ROW).max(1);
        let min_count = 1 << KeyShard::choose_bit_count(row_count, self.config.min_key_shard_row_count);
        let count =
            row_count.div_ceil(max_shard_row_count).clamp(min_count, MAX_SHARD_COUNT).next_power_of_two();
        placer.place_parts(xxh3_64(run_set.namespace.name.as_bytes()), count)
    }

    async fn call_shard(
        &self,
        run_set: &RunSet,
        member: &Member,
        name: ShardName,
        hashes: Vec<u64>,
    ) -> Option<KeyLookupReply> {
        let max_match_count =
            if name.field == ID_FIELD { usize::MAX } else { MAX_ATTRIBUTE_MATCH_COUNT + hashes.len() };
        let send_lookup = |pages| {
            metrics::counter!("pagevec_key_lookups_total").increment(1);
            let (name, hashes) = (name.clone(), hashes.clone());
            let request =
                KeyLookup { name, run_list_hash: run_set.run_list_hash, pages, hashes, max_match_count };
            self.cluster.call_if_responsive(member, request, LOOKUP_TIMEOUT)
        };
        let mut reply = send_lookup(None).await;
        if matches!(reply, Ok(KeyLookupReply::UnknownRunList)) {
            let pages =
                run_set.get_runs().iter().map(|run| run.top.get_key_page(&name.field, name.shard)).collect();
            reply = send_lookup(Some(pages)).await;
        }
        reply.inspect_err(|_| metrics::counter!("pagevec_key_lookup_failures_total").increment(1)).ok()
    }
}
