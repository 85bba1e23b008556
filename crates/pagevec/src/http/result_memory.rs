//! Charges queries to the memory pool: an estimate before they start, then what they read and decode.

use pagevec_node::{BatchOutcome, MemoryClass, MemoryReservation, QueryPermit, ReadBatch, ReadQuota, Scope};

use super::{Api, ApiError};

/// A filter exists as parsed, as conformed to the schema, and in the calls to the owners. A waiting query has one copy.
pub const FILTER_COPY_COUNT: usize = 3;
/// A query of up to this many rows starts without a reservation.
const EXEMPT_ROW_COUNT: usize = 100;
/// Covers the records that a search reads per returned row, up to `BASE_DIMENSION`. Beyond it, the estimate
/// grows in proportion to the dimension. See `journal/http-layer.md`.
const BASE_BYTES_PER_RESULT_ROW: usize = 32 << 10;
const BASE_DIMENSION: usize = 768;

/// The permit and the memory of one query.
pub struct QueryResources {
    permit: QueryPermit,
    body_reservation: MemoryReservation,
    reservation: MemoryReservation,
}

impl QueryResources {
    pub fn new(permit: QueryPermit, mut body_reservation: MemoryReservation) -> Self {
        Self { permit, reservation: body_reservation.create_sibling(MemoryClass::Result), body_reservation }
    }

    /// Reserves the estimate for `row_count` rows. `dimension` is that of the query vector, if there is one.
    pub async fn reserve_rows(
        self,
        api: &Api,
        scope: &Scope,
        row_count: usize,
        dimension: Option<usize>,
    ) -> Result<Self, ApiError> {
        if row_count <= EXEMPT_ROW_COUNT {
            return Ok(self);
        }
        let dimension = match dimension {
            Some(dimension) => dimension,
            None => api.node.get_dimension(scope).await?,
        };
        self.reserve_bytes(
            api,
            scope,
            row_count * BASE_BYTES_PER_RESULT_ROW * dimension.max(BASE_DIMENSION) / BASE_DIMENSION,
        )
        .await
    }

    /// Releases the permit while it waits, so that large queries cannot exhaust the permits. A query with a large
    /// filter holds memory already, so it waits only with that reservation suspended, and then for both.
    async fn reserve_bytes(mut self, api: &Api, scope: &Scope, byte_count: usize) -> Result<Self, ApiError> {
        let (pool, body_bytes) = (api.node.get_memory_pool(), self.body_reservation.get_byte_count());
        if body_bytes > 0 {
            let max_bytes = pool.get_max_reservation_bytes().saturating_sub(body_bytes);
            let Err(error) = self.reservation.grow_to(byte_count.min(max_bytes)) else { return Ok(self) };
            if !self.body_reservation.try_suspend(body_bytes / FILTER_COPY_COUNT) {
                return Err(error.into());
            }
        }
        drop(self.permit);
        let mut reservation = pool.reserve_bytes(MemoryClass::Result, body_bytes + byte_count).await?;
        let body_reservation = reservation.split_off(body_bytes);
        Ok(Self { permit: api.node.admit_query(scope)?, reservation, body_reservation })
    }

    /// Answers `batch` with a quota that grows the reservation, and returns that quota with the result.
    ///
    /// If the pool refuses, the query frees its memory, waits for twice the refused size and restarts. Thus no holder
    /// waits, and the restarts end at the latest when the reservation has its maximum size.
    pub async fn execute_batch(
        mut self,
        api: &Api,
        scope: &Scope,
        batch: ReadBatch<'_>,
    ) -> Result<(BatchOutcome, ReadQuota), ApiError> {
        loop {
            let quota = ReadQuota::new(self.reservation.split_off(usize::MAX));
            let error = match api.node.execute_batch(scope, batch, &mut self.permit, &quota).await {
                Ok(output) => return Ok((output, quota)),
                Err(error) => error,
            };
            // No wait provides more than the largest reservation leaves beside the body.
            let body_bytes = self.body_reservation.get_byte_count();
            let max_bytes = api.node.get_memory_pool().get_max_reservation_bytes().saturating_sub(body_bytes);
            let can_fit = |&byte_count: &usize| body_bytes == 0 || byte_count <= max_bytes;
            let refused_bytes = quota.get_refused_bytes().filter(can_fit).ok_or(error)?;
            drop(quota.take_reservation(usize::MAX));
            self = self.reserve_bytes(api, scope, 2 * refused_bytes).await?;
        }
    }
}
