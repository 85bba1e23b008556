//! An S3-compatible object store for tests, with latency, per-prefix rate limits and fault injection.
//!
//! It does not check signatures and knows nothing about vectors. `docs/internals/test-store.md` is the manual.
//!
//! ```
//! use pagevec_store::{StoreOptions, TestStore};
//!
//! let store = TestStore::start(StoreOptions::default())?;
//! store.configure(|settings| settings.error_rate = 0.1);
//! assert!(store.get_endpoint().starts_with("http://127.0.0.1:"));
//! # anyhow::Ok(())
//! ```

mod admin;
mod admission;
mod body;
mod codec;
mod disk;
mod error;
mod health;
mod limits;
mod link;
mod listing;
mod options;
mod partitions;
mod replication;
mod s3;
mod sendfile;
mod server;
mod service;
mod settings;
mod shard_call;
mod shards;
mod stats;
mod uploads;

pub use codec::{Codec, Encoder};
pub use options::{ShardOptions, StoreOptions};
pub use server::{TestStore, reserve_descriptors, run};
pub use settings::{Outage, Profile, Settings};
pub use stats::{Counters, Stats};
