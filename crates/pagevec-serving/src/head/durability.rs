//! Telling whether a version has reached the head object.
//!
//! Until then, the loss of the copy removes the version, and another commit reuses its number. Maintenance turns
//! version numbers into deletions of log entries and objects, so it uses only such *durable* versions. So does each
//! acknowledgement.

use std::sync::Arc;
use std::time::Duration;

use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::reader::HeadReader;
use crate::namespace::Namespace;
use crate::state::Head;

/// With these, the reads outlast the repair of a head that is behind its copy.
const MAX_READ_COUNT: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The `version` and the `swap_id` of the newest head that is known to be durable.
#[derive(Default)]
struct DurableSwap(Mutex<(u64, u64)>);

pub fn record_durable_head(namespace: &Namespace, head: &Head) {
    let mut newest = namespace.get_state::<DurableSwap>().0.lock();
    if head.version >= newest.0 {
        *newest = (head.version, head.swap_id);
    }
}

/// Returns whether this node knows that the committed `head` is durable.
pub fn is_durable_head(namespace: &Namespace, head: &Head) -> bool {
    // A commit starts only from a durable version, and no other version adds the same log object.
    let newest = namespace.get_newest_head();
    let own_entry = head.find_own_log_entry();
    !head.commits_in_copy
        || *namespace.get_state::<DurableSwap>().0.lock() == (head.version, head.swap_id)
        || newest.is_successor_of(head)
        || (newest.version > head.version && own_entry.is_some_and(|entry| newest.log.contains(entry)))
}

impl HeadReader {
    /// Like [`Self::confirm_head`], but returns a durable version.
    pub async fn confirm_durable_head(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        loop {
            let head = self.confirm_head(namespace).await?;
            if self.wait_for_durability(namespace, &head).await? {
                return Ok(head);
            }
        }
    }

    /// Waits until `head` is durable. Returns false if this node finds a later version, and cannot tell whether that
    /// descends from `head`.
    pub async fn wait_for_durability(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        head: &Head,
    ) -> Result<bool> {
        let mut read_count = 0;
        while !is_durable_head(namespace, head) {
            if namespace.get_newest_head().version > head.version {
                return Ok(false);
            }
            if read_count == MAX_READ_COUNT {
                let message = format!(
                    "version {} of namespace {:?} is not stored in both the head and its copy",
                    head.version, namespace.name
                );
                return Err(Error::new(ErrorCode::StoreUnavailable, message));
            }
            sleep(RETRY_DELAY * read_count).await;
            self.confirm_head(namespace).await?;
            read_count += 1;
        }
        Ok(true)
    }
}
