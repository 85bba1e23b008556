//! Tests that run the `pagevec` executable and talk to it over loopback.

mod access;
mod access_limits;
mod audit;
mod audit_faults;
mod audit_records;
mod bulk;
mod commands;
mod deployment;
mod erasure;
mod filtered_keys;
mod gateways;
mod guards;
mod head_recovery;
mod health;
mod invalid_input;
mod lifecycle;
mod limits;
#[cfg(target_os = "linux")]
mod memory;
mod openapi;
mod operation_access;
mod recall;
mod slow_queries;
mod snapshots;
mod standby;
mod store_access;
mod support;
mod unknown_outcomes;
