//! Reads full-precision rows in bounded batches, to sample them or to compare them with queries.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_error::Result;
use pagevec_index::{Attributes, ExactQuery, Metric, RowBatch, find_exact_neighbors};
use pagevec_serving::Artifacts;
use pagevec_storage::Environment;
use tokio::sync::OwnedSemaphorePermit;

use crate::building::memory_budget::MemoryBudget;
use crate::building::source::{Size, Source, SourceReader, group_sources};

/// A sample reads at most this many objects, unless they have too few live rows. Each may hold a single topic.
const MAX_SAMPLED_PART_COUNT: usize = 48;
const MAX_BATCH_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct RowScanner {
    pub environment: Environment,
    pub budget: Arc<MemoryBudget>,
    pub reader: SourceReader,
    /// Whether it takes memory and CPU time ahead of background steps.
    pub is_urgent: bool,
}

impl RowScanner {
    /// Returns up to `max_row_count` random rows of `sources`, in random order and without attributes. It reads enough
    /// parts for `row_count` independent rows, and returns none only if `sources` have none.
    pub async fn draw_rows(
        &self,
        artifacts: &Artifacts,
        sources: &[Source],
        dimension: usize,
        row_count: usize,
        max_row_count: usize,
    ) -> Result<RowBatch> {
        let sample = parking_lot::Mutex::new(BTreeMap::new());
        let sample_part = |(part, probability): (Source, f64)| {
            let sample = &sample;
            async move {
                let (rows, _memory) = self.read_batch(artifacts, vec![part], dimension).await?;
                let mut sample = sample.lock();
                for (index, id) in rows.ids.iter().enumerate() {
                    let key = (self.environment.draw_fraction() * probability).to_bits();
                    sample.insert(key, (id.clone(), rows.get_vector(index).to_vec()));
                    if sample.len() > max_row_count {
                        sample.pop_last();
                    }
                }
                Result::<()>::Ok(())
            }
        };
        let mut parts: Vec<_> =
            sources.iter().flat_map(Source::split).filter(|part| part.size.row_count > 0).collect();
        let mut draw_count = row_count.min(MAX_SAMPLED_PART_COUNT);
        let min_row_count = draw_count.min(Size::from_sources(sources).row_count as usize);
        // The row count of a part is an estimate, and deletes may have left it none.
        while sample.lock().len() < min_row_count && !parts.is_empty() {
            let chosen_parts = take_random_parts(&mut parts, draw_count, self.environment.draw_fraction());
            let largest_bytes =
                chosen_parts.iter().map(|(part, _)| part.extents[0].length).max().unwrap_or(0);
            let concurrency = self.budget.get_transfer_concurrency(largest_bytes);
            stream::iter(chosen_parts).map(Ok).try_for_each_concurrent(concurrency, &sample_part).await?;
            draw_count = (2 * draw_count).min(MAX_SAMPLED_PART_COUNT);
        }
        let mut rows = RowBatch::new(dimension);
        sample
            .into_inner()
            .into_values()
            .for_each(|(id, vector)| rows.push(id, &vector, Attributes::default()));
        Ok(rows)
    }

    /// Adds the rows of `sources` that `filter_rows` leaves to the neighbors of `queries`.
    pub async fn scan_sources(
        &self,
        artifacts: &Artifacts,
        metric: Metric,
        dimension: usize,
        sources: Vec<Source>,
        mut queries: Vec<&mut ExactQuery>,
        filter_rows: impl Fn(&mut RowBatch) + Clone + Send + 'static,
    ) -> Result<()> {
        let parts = sources.iter().flat_map(Source::split).collect();
        for batch in group_sources(parts, MAX_BATCH_BYTES.min(self.budget.get_transfer_bytes())) {
            let (mut rows, memory) = self.read_batch(artifacts, batch, dimension).await?;
            let inputs: Arc<[ExactQuery]> = queries.iter().map(|query| ExactQuery::clone(query)).collect();
            let filter_rows = filter_rows.clone();
            let scan = move || {
                let _memory = memory;
                filter_rows(&mut rows);
                find_exact_neighbors(metric, &inputs, &rows)
            };
            let lists = match self.is_urgent {
                true => self.environment.compute(scan).await,
                false => self.environment.compute_background(scan).await,
            };
            queries.iter_mut().zip(&lists).for_each(|(query, list)| query.neighbors.merge_list(list));
        }
        Ok(())
    }

    /// Returns the rows of `sources` and the reservation of their memory.
    async fn read_batch(
        &self,
        artifacts: &Artifacts,
        sources: Vec<Source>,
        dimension: usize,
    ) -> Result<(RowBatch, Vec<OwnedSemaphorePermit>)> {
        self.environment.count_event_if(true, "validation row batch");
        let byte_count = Size::from_sources(&sources).byte_count + self.reader.estimate_read_bytes(&sources);
        let memory = self.budget.reserve_memory(byte_count, self.is_urgent).await;
        Ok((self.reader.read_rows(artifacts, sources, dimension).await?, memory))
    }
}

/// Removes about `draw_count` of `parts` by systematic sampling from `position`, a random fraction. Returns each with its
/// probability, which is proportional to its row count. Weighting its rows with the inverse makes the sample uniform.
fn take_random_parts(parts: &mut Vec<Source>, draw_count: usize, mut position: f64) -> Vec<(Source, f64)> {
    let draws_per_row = draw_count as f64 / Size::from_sources(parts).row_count as f64;
    let mut chosen_parts = Vec::new();
    for part in std::mem::take(parts) {
        let expected_draw_count = draws_per_row * part.size.row_count as f64;
        position += expected_draw_count;
        if position >= 1.0 {
            position = position.fract();
            chosen_parts.push((part, expected_draw_count.min(1.0)));
        } else {
            parts.push(part);
        }
    }
    chosen_parts
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use pagevec_index::Extent;
    use pagevec_storage::{Priority, Store};

    use super::*;
    use crate::building::source::{Encoding, encode_section};

    #[tokio::test(start_paused = true)]
    async fn the_only_live_row_among_many_parts_is_always_drawn() {
        let (environment, budget) = (Environment::simulated(1), Arc::new(MemoryBudget::new(1 << 30)));
        let store = Store::new(Arc::new(InMemory::new()), environment.clone());
        let (artifacts, mut extents) =
            (Artifacts::new(&store, &"name".into(), Priority::Background), Vec::new());
        for part in 0..200 {
            let mut rows = RowBatch::new(1);
            if part == 77 {
                rows.push(7.into(), &[1.0], Attributes::default());
            }
            let bytes = encode_section(&artifacts.format_key(1, part), 0, &rows);
            extents.push(Extent { artifact_id: 1, part, offset: 0, length: bytes.len() as u64 });
            artifacts.put(1, part, bytes).await.unwrap();
        }
        let size = Size { row_count: 1, byte_count: 100 };
        let sources = [Source {
            encoding: Encoding::Batch,
            extents,
            deletes: Default::default(),
            overlay: Default::default(),
            size,
        }];
        let reader = SourceReader { environment: environment.clone(), budget: budget.clone() };
        let scanner = RowScanner { environment, budget, reader, is_urgent: true };
        for _ in 0..10 {
            assert_eq!(scanner.draw_rows(&artifacts, &sources, 1, 2, 2).await.unwrap().ids, [7.into()]);
        }
    }
}
