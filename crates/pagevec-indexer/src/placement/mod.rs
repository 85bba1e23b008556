//! Decides which query nodes hold each segment, and at which code width.

pub mod code_width;
pub mod fleet_monitor;
pub mod rebalancer;
pub mod shard_assigner;
pub mod traffic_monitor;
