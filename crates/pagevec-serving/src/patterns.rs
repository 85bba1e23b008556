//! Reserves the memory of the patterns of a write or an export before it compiles them. Queries charge their `ReadQuota`.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{TextCondition, WriteRequest};
use pagevec_storage::Environment;

use crate::memory_pool::MemoryReservation;

/// Compiles the detached `patterns`, so that all copies of their filters share the result. Returns `memory`, grown by
/// their size up to a total of `max_bytes`.
pub async fn compile_patterns(
    environment: &Environment,
    patterns: Vec<Arc<TextCondition>>,
    memory: MemoryReservation,
    max_bytes: usize,
) -> Result<MemoryReservation> {
    // Only a compilation tells the size, and the request must hold none while it waits.
    let mut byte_count = memory.get_byte_count();
    for pattern in patterns.clone() {
        byte_count += environment.compute_heavy(move || pattern.measure_pattern()).await;
    }
    let memory = memory.grow_or_wait(byte_count.min(max_bytes)).await?;
    for pattern in patterns {
        environment.compute_heavy(move || pattern.compile_pattern()).await;
    }
    Ok(memory)
}

/// Like [`compile_patterns`], for a copy of `request`. The original can outlive the reservation.
pub async fn compile_write_patterns(
    environment: &Environment,
    request: &WriteRequest,
    memory: MemoryReservation,
) -> Result<(WriteRequest, MemoryReservation)> {
    let (mut request, max_bytes) = (request.clone(), memory.get_max_byte_count());
    let memory = compile_patterns(environment, request.detach_patterns(), memory, max_bytes).await?;
    Ok((request, memory))
}
