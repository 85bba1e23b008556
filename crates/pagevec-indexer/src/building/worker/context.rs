//! What all steps share: their header, and the resources of the worker.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, format_part_key};
use pagevec_error::Result;
use pagevec_index::{Extent, RowId};
use pagevec_serving::Artifacts;
use pagevec_storage::{Priority, Store};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::building::memory_budget::MemoryBudget;
use crate::building::source::{SourceReader, encode_section};

#[derive(Clone, Serialize, Deserialize)]
pub struct StepHeader {
    pub namespace: Arc<str>,
    pub output_id: ArtifactId,
    /// A flush bounds the write backlog, so it neither queues nor yields the CPU behind other steps.
    pub is_urgent: bool,
}

pub struct Worker {
    pub store: Store,
    pub budget: Arc<MemoryBudget>,
    pub reader: SourceReader,
    /// Approximate size of the objects that a partitioning step writes.
    pub partition_object_bytes: u64,
}

impl Worker {
    pub fn open_artifacts(&self, header: &StepHeader) -> Artifacts {
        let priority = if header.is_urgent { Priority::Warming } else { Priority::Background };
        Artifacts::new(&self.store, &header.namespace, priority)
    }

    pub async fn run_computation<T: Send + 'static>(
        &self,
        header: &StepHeader,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match header.is_urgent {
            true => self.store.get_environment().compute(work).await,
            false => self.store.get_environment().compute_background(work).await,
        }
    }

    /// Polls `computation` on the compute threads. It occupies none of them while it is suspended.
    pub async fn drive_computation<T: Send + 'static>(
        &self,
        header: &StepHeader,
        computation: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (mut computation, wakeup) = (computation.boxed(), Arc::new(Wakeup(Notify::new())));
        loop {
            let waker = Waker::from(wakeup.clone());
            let resume = move || (computation.poll_unpin(&mut Context::from_waker(&waker)), computation);
            match self.run_computation(header, resume).await {
                (Poll::Ready(output), _) => return output,
                (Poll::Pending, suspended) => computation = suspended,
            }
            wakeup.0.notified().await;
        }
    }

    /// Stores `parts`, of about `part_bytes` each, as the output of the step.
    pub async fn upload_parts(
        &self,
        header: &StepHeader,
        part_bytes: u64,
        parts: impl Stream<Item = (u32, Vec<u8>)>,
    ) -> Result<()> {
        let artifacts = self.open_artifacts(header);
        let upload_part = |(part, bytes)| artifacts.put(header.output_id, part, Bytes::from(bytes));
        parts
            .map(Ok)
            .try_for_each_concurrent(self.budget.get_transfer_concurrency(part_bytes), upload_part)
            .await
    }

    /// Returns a writer for an output of about `total_bytes`.
    pub fn create_section_writer(&self, header: &StepHeader, total_bytes: u64) -> SectionWriter {
        SectionWriter {
            header: header.clone(),
            part_bytes: self.partition_object_bytes,
            total_bytes,
            parts: Vec::new(),
        }
    }

    pub async fn upload_sections(&self, writer: SectionWriter) -> Result<()> {
        self.upload_parts(&writer.header, writer.part_bytes, stream::iter((0..).zip(writer.parts))).await
    }
}

struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Packs sections, which are read separately, into the parts of a step's output.
pub struct SectionWriter {
    header: StepHeader,
    part_bytes: u64,
    total_bytes: u64,
    parts: Vec<Vec<u8>>,
}

impl SectionWriter {
    pub fn append_section(&mut self, value: &impl Serialize) -> Extent {
        if self.parts.last().is_none_or(|part| part.len() as u64 >= self.part_bytes) {
            // Untouched capacity takes no memory, whereas growing the part would copy it.
            self.parts.push(Vec::with_capacity(self.total_bytes.min(2 * self.part_bytes) as usize));
        }
        let (artifact_id, part) = (self.header.output_id, self.parts.len() - 1);
        let offset = self.parts[part].len() as u64;
        let bytes =
            encode_section(&format_part_key(&self.header.namespace, artifact_id, part as u32), offset, value);
        self.parts[part].extend_from_slice(&bytes);
        Extent { artifact_id, part: part as u32, offset, length: bytes.len() as u64 }
    }
}

/// Returns a hash that is equal on all platforms and versions, since the workers of one import must agree on it.
pub fn hash_id(id: &RowId, seed: u64) -> u64 {
    match id {
        RowId::Integer(value) => xxh3_64_with_seed(&value.to_le_bytes(), seed),
        RowId::Uuid(value) => xxh3_64_with_seed(value.as_bytes(), seed),
        RowId::Text(value) => xxh3_64_with_seed(value.as_bytes(), seed),
        RowId::Digest(_) => unreachable!("no row has a digest as its id"),
    }
}
