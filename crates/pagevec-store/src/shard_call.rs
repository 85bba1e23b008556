//! Calls between the shards of a store.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::service::Service;

/// An operation on one shard, local or remote.
pub(crate) trait ShardCall: Serialize + for<'a> Deserialize<'a> {
    const PATH: &str;
    type Reply: Serialize + for<'a> Deserialize<'a>;

    async fn execute(self, service: &Arc<Service>) -> Result<Self::Reply>;

    async fn send(self, service: &Arc<Service>, shard_index: usize) -> Result<Self::Reply> {
        if service.shards.is_local(shard_index) {
            self.execute(service).await
        } else {
            service.shards.call_shard(shard_index, Self::PATH, &self).await
        }
    }

    /// Returns the replies in shard order.
    async fn broadcast(self, service: &Arc<Service>) -> Vec<Result<Self::Reply>>
    where
        Self: Clone,
    {
        join_all((0..service.shards.get_shard_count()).map(|index| self.clone().send(service, index))).await
    }
}
