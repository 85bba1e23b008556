//! Fencing a head against the fleets before the active one.
//!
//! A node commits only from a head with its own promotion number. It first stores that number in a version without
//! another change, which fails every swap that another fleet has prepared. A node that then finds the larger number
//! reads the promotion record, and becomes a standby.

use std::sync::Arc;

use pagevec_catalog::find_proven_version;
use pagevec_error::Result;

use super::reader::HeadReader;
use crate::namespace::Namespace;
use crate::state::{Head, HeadPair};

impl HeadReader {
    /// Returns whether this fleet is active, and `head` has its promotion number.
    pub(super) fn is_fenced(&self, head: &Head) -> bool {
        self.cluster.get_promotion_number() == Ok(head.promotion_number)
    }

    /// Reads the head and its copy for a swap, and returns them with the promotion number of this fleet. Fails on a
    /// standby. `has_listed` tells whether an earlier call for the same swap has listed the artifacts.
    pub(super) async fn read_pair_for_swap(
        &self,
        namespace: &Arc<Namespace>,
        has_listed: &mut bool,
    ) -> Result<(HeadPair, u64)> {
        loop {
            let mut promotion_number = self.cluster.get_promotion_number()?;
            let pair = self.read_head_pair(namespace).await?;
            let head = pair.get_newest_head();
            if head.promotion_number > promotion_number {
                // If this succeeds, the fleet has been promoted again, or the record has been lost.
                promotion_number = self.cluster.confirm_promotion_number().await?;
            }
            if head.version == 0 || head.promotion_number == promotion_number || *has_listed {
                return Ok((pair, promotion_number));
            }
            // The version of the fence must not conceal a rollback. Further attempts omit the listing, because a
            // busy committer of the other fleet would replace the head during each.
            let proven_version = find_proven_version(&self.store, &namespace.name, head.version).await?;
            namespace.observe_published_version(proven_version);
            *has_listed = true;
        }
    }
}
