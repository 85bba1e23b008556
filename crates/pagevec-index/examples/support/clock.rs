//! The CPU time of a thread.

use rustix::time::{ClockId, clock_gettime};

pub fn read_cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
