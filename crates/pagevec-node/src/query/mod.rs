//! The coordinator: answers each read from one confirmed version.

mod admission;
mod backend;
mod recall;
mod search;
mod select;

use pagevec_storage::retry_on_corruption;

pub use self::admission::{Admission, QueryPermit};
pub use self::backend::{Backend, ReadSet};
pub use self::recall::compute_recall;
pub use self::select::read_matches;
use crate::error::{Error, ErrorCode, Result};
use crate::namespace::Snapshot;
use crate::{Node, QueryStatistics};

/// The times that a query starts again because an object of its version was collected.
const MAX_RESTART_COUNT: usize = 3;

impl Node {
    /// Admits one query, or refuses it because the node or the store is overloaded.
    pub fn admit_query(&self) -> Result<QueryPermit> {
        self.store.check_admission()?;
        self.admission.admit(&self.cluster)
    }

    /// Runs a read within the query timeout. It starts again on the current version if it meets corrupt
    /// bytes or a collected object, so it never combines two versions.
    pub(crate) async fn run_read<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let read = async {
            let mut restart_count = 0;
            loop {
                match retry_on_corruption(Error::is_corrupt, &attempt).await {
                    Err(error)
                        if error.code == ErrorCode::VersionRetired && restart_count < MAX_RESTART_COUNT =>
                    {
                        metrics::counter!("pagevec_query_restarts_total").increment(1);
                        restart_count += 1;
                    }
                    result => return result,
                }
            }
        };
        let timeout = self.limits.query_timeout;
        tokio::time::timeout(timeout, read).await.unwrap_or_else(|_| {
            Err(Error::new(
                ErrorCode::DeadlineExceeded,
                format!("the query did not finish within {timeout:?}"),
            ))
        })
    }
}

fn collect_statistics(
    snapshot: &Snapshot,
    reads: &ReadSet,
    read_rounds: u32,
    scanned_code_count: u64,
) -> QueryStatistics {
    let (store_reads, store_read_bytes) = reads.count_reads();
    QueryStatistics {
        store_reads,
        store_read_bytes,
        read_rounds,
        scanned_code_count,
        unindexed_row_count: snapshot.log.get_live_row_count(),
        approximate_row_count: snapshot.get_approximate_row_count(),
    }
}
