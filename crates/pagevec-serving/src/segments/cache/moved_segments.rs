//! Releases the segments that placement has moved to other nodes, unless those nodes cannot load them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::format_part_key;
use pagevec_storage::Priority;
use tokio::time::sleep;

use super::{NamespaceKey, RELEASE_DELAY, SegmentCache, SegmentPage};

impl SegmentCache {
    /// Returns whether the current manifest of the namespace `name` contains `page`.
    pub(super) fn is_current_segment(&self, name: &str, page: &SegmentPage) -> bool {
        (self.residency.read().namespaces.get(name))
            .is_some_and(|active| active.code_widths.get(&page.extent.artifact_id) == Some(&page.code_width))
    }

    /// Like [`Self::release_pages`], but a current segment stays cached for as long as its object is unreadable.
    pub(super) fn release_moved_segments(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        pages: Vec<SegmentPage>,
    ) {
        let mut pages_by_object = BTreeMap::<_, Vec<_>>::new();
        for page in pages {
            self.demote(&namespace.get_segment_key(page));
            let object_key = format_part_key(&namespace.name, page.extent.artifact_id, page.extent.part);
            pages_by_object.entry(object_key).or_default().push(page);
        }
        for (object_key, pages) in pages_by_object {
            self.cluster.spawn(self.clone().remove_reloadable_pages(namespace.clone(), object_key, pages));
        }
    }

    /// Removes those of `pages` that are outside the page set, [`RELEASE_DELAY`] after a successful read of `object_key`.
    async fn remove_reloadable_pages(
        self: Arc<Self>,
        namespace: NamespaceKey,
        object_key: String,
        pages: Vec<SegmentPage>,
    ) {
        let is_spare_replica = |page: &SegmentPage| {
            let key = namespace.get_segment_key(*page);
            self.loader.cache.contains(&key)
                && self.is_current_segment(&namespace.name, page)
                && self.residency.read().get_retention(&namespace.name, &key).is_none()
        };
        while pages.iter().any(is_spare_replica)
            && self.loader.store.get_range(&object_key, 0..1, Priority::Background).await.is_err()
        {
            sleep(RELEASE_DELAY).await;
        }
        let keys = pages.iter().map(|&page| namespace.get_segment_key(page)).collect();
        self.visit_unowned_later(namespace.name, keys, RELEASE_DELAY, Self::remove_page);
    }
}
