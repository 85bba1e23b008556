//! Loads the pages of an operation for a few segments at a time, since those of all can exceed the memory of its host.

use std::any::Any;
use std::sync::Arc;

use super::{Extent, FormatError, PageStage, SectionPage, SegmentData};

/// A host's reservation for some pages. It is released when the last [`SegmentData`] with those pages is dropped.
pub type PageMemory = Arc<dyn Any + Send + Sync>;

/// The pages of some extents, in the same order.
pub struct LoadedPages {
    pub pages: Vec<Arc<SectionPage>>,
    pub memory: Option<PageMemory>,
}

/// The I/O and the threads that [`PageBatches`] needs for one operation.
pub trait PageHost: Send {
    type Error: From<FormatError>;

    /// See [`PageLister::list_pages`](super::PageLister::list_pages).
    fn list_pages(
        &mut self,
        stage: PageStage,
        data: &SegmentData,
    ) -> impl Future<Output = Result<Vec<Extent>, Self::Error>> + Send;

    /// Loads `extents`, which are not empty. The caller holds the [`PageMemory`] only of earlier stages.
    fn load_pages(
        &mut self,
        stage: PageStage,
        extents: Vec<Extent>,
    ) -> impl Future<Output = Result<LoadedPages, Self::Error>> + Send;

    /// Returns `segments` with the results of the operation's [`PatternScan`](super::PatternScan), if it has one.
    fn scan_patterns(
        &mut self,
        segments: Vec<SegmentData>,
    ) -> impl Future<Output = Result<Vec<SegmentData>, Self::Error>> + Send;
}

/// Divides segments into consecutive batches. In each stage, a batch ends with the segment that reaches `max_bytes` of pages.
pub struct PageBatches {
    /// The remaining segments, the next ones last. Each group has the pages of the stages before its own.
    pending_groups: Vec<(PageStage, Vec<SegmentData>)>,
    max_bytes: u64,
}

impl PageBatches {
    pub fn new(segments: Vec<SegmentData>, max_bytes: u64) -> Self {
        let group = (!segments.is_empty()).then_some((PageStage::ALL[0], segments));
        Self { pending_groups: Vec::from_iter(group), max_bytes }
    }

    pub fn is_finished(&self) -> bool {
        self.pending_groups.is_empty()
    }

    /// Returns the next segments with all their pages, or none at the end. The previous batch must have been dropped,
    /// because `host` may wait for its memory.
    pub async fn load_next_batch<H: PageHost>(&mut self, host: &mut H) -> Result<Vec<SegmentData>, H::Error> {
        let Some((first_stage, mut segments)) = self.pending_groups.pop() else { return Ok(Vec::new()) };
        for stage in PageStage::ALL.into_iter().filter(|&stage| stage >= first_stage) {
            let (mut extents, mut page_counts, mut byte_count) = (Vec::new(), Vec::new(), 0);
            for index in 0..segments.len() {
                let segment_extents = host.list_pages(stage, &segments[index]).await?;
                if segment_extents.is_empty() {
                    continue;
                }
                byte_count += segment_extents.iter().map(|extent| extent.length).sum::<u64>();
                page_counts.push((index, segment_extents.len()));
                extents.extend(segment_extents);
                if byte_count >= self.max_bytes && index + 1 < segments.len() {
                    self.pending_groups.push((stage, segments.split_off(index + 1)));
                    break;
                }
            }
            if !extents.is_empty() {
                let LoadedPages { pages, memory } = host.load_pages(stage, extents).await?;
                let mut pages = pages.into_iter();
                for (index, page_count) in page_counts {
                    segments[index].pages.extend(pages.by_ref().take(page_count));
                    segments[index].page_memory.extend(memory.clone());
                }
            }
            if stage == PageStage::Strings {
                segments = host.scan_patterns(segments).await?;
            }
        }
        Ok(segments)
    }
}
