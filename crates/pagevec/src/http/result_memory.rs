//! Charges queries to `--result-memory`: an estimate before they start, then the bytes of each read round.

use std::sync::Arc;

use pagevec_node::{Error, ErrorCode, QueryPermit, ReadQuota};
use parking_lot::Mutex;

use super::{Api, ApiError, Reservation};

/// Queries within the estimate for this many rows are bounded by the number of permits alone.
const EXEMPT_ROW_COUNT: usize = 100;
/// Covers the records that a search reads per returned row, up to `BASE_DIMENSION`. Beyond it, the estimate
/// grows in proportion to the dimension. See `journal/http-layer.md`.
const BASE_BYTES_PER_RESULT_ROW: usize = 32 << 10;
const BASE_DIMENSION: usize = 768;

/// The permit and the memory of one query.
pub struct QueryResources {
    permit: QueryPermit,
    reservation: Reservation,
    exempt_bytes: usize,
}

struct QuotaState {
    reservation: Reservation,
    /// The largest size to which `reservation` failed to grow.
    refused_bytes: Option<usize>,
}

impl QueryResources {
    /// Reserves the estimate for `row_count` rows. `dimension` is that of the query vector, if there is one.
    pub async fn reserve_rows(
        api: &Api,
        permit: QueryPermit,
        namespace: &str,
        row_count: usize,
        dimension: Option<usize>,
    ) -> Result<Self, ApiError> {
        let dimension = match dimension {
            Some(dimension) => dimension,
            None if row_count <= EXEMPT_ROW_COUNT => BASE_DIMENSION,
            None => api.node.get_dimension(namespace).await?,
        };
        let row_bytes = BASE_BYTES_PER_RESULT_ROW * dimension.max(BASE_DIMENSION) / BASE_DIMENSION;
        Self::reserve_bytes(api, permit, row_count * row_bytes, EXEMPT_ROW_COUNT * row_bytes).await
    }

    /// Releases `permit` while it waits, so that large queries cannot exhaust the permits.
    async fn reserve_bytes(
        api: &Api,
        permit: QueryPermit,
        byte_count: usize,
        exempt_bytes: usize,
    ) -> Result<Self, ApiError> {
        if byte_count <= exempt_bytes {
            return Ok(Self { permit, reservation: api.result_budget.reserve_bytes(0).await?, exempt_bytes });
        }
        drop(permit);
        let reservation = api.result_budget.reserve_bytes(byte_count).await?;
        Ok(Self { permit: api.node.admit_query()?, reservation, exempt_bytes })
    }

    /// Runs `execute` with a quota that grows the reservation before each read round. If `decodes_records`, each byte
    /// counts twice: as a record and as part of a row.
    ///
    /// If the budget refuses, the query frees its memory, waits for twice the refused size and restarts. Thus no holder
    /// waits, and the restarts end at the latest when the reservation has its maximum size.
    pub async fn run_query<T, F: Future<Output = Result<T, ApiError>>>(
        mut self,
        api: &Api,
        decodes_records: bool,
        execute: impl Fn(ReadQuota) -> F,
    ) -> Result<(T, Reservation), ApiError> {
        let copy_count = if decodes_records { 2 } else { 1 };
        loop {
            let Self { permit, reservation, exempt_bytes } = self;
            let state = Arc::new(Mutex::new(QuotaState { reservation, refused_bytes: None }));
            let quota_state = state.clone();
            let quota = ReadQuota::new(move |read_bytes| {
                let byte_count = copy_count * read_bytes as usize;
                if byte_count <= exempt_bytes { Ok(()) } else { quota_state.lock().grow_to(byte_count) }
            });
            let result = execute(quota).await;
            let reservation = state.lock().reservation.split_off(usize::MAX);
            let refused_bytes = state.lock().refused_bytes.filter(|_| result.is_err());
            let Some(refused_bytes) = refused_bytes else { return Ok((result?, reservation)) };
            drop(reservation);
            self = Self::reserve_bytes(api, permit, 2 * refused_bytes, exempt_bytes).await?;
        }
    }
}

impl QuotaState {
    fn grow_to(&mut self, byte_count: usize) -> Result<(), Error> {
        self.reservation.grow_to(byte_count).map_err(|error| {
            self.refused_bytes = self.refused_bytes.max(Some(byte_count));
            Error::new(ErrorCode::Overloaded, error.message)
        })
    }
}
