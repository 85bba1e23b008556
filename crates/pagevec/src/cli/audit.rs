//! The flags of the audit log, and its reopening on SIGHUP.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};

use crate::http::{AuditLevel, AuditLog};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Audit")]
pub struct AuditArguments {
    /// Records every query, change and denial, and refuses queries and changes while it cannot
    // Off by default, because the records hold search terms and ids that no purge reaches. See
    // `journal/keys-and-audit.md`.
    #[arg(long, env = "PAGEVEC_AUDIT_LEVEL", value_name = "LEVEL")]
    audit_level: Option<AuditLevel>,
    /// File to which the records are appended instead of stderr; SIGHUP reopens it
    #[arg(long, env = "PAGEVEC_AUDIT_LOG", value_name = "FILE", requires = "audit_level")]
    audit_log: Option<PathBuf>,
}

impl AuditArguments {
    pub fn open_audit_log(&self) -> anyhow::Result<Option<Arc<AuditLog>>> {
        let Some(level) = self.audit_level else { return Ok(None) };
        let mut hangup = signal(SignalKind::hangup())?;
        let log = AuditLog::open(level, self.audit_log.clone()).context("--audit-log")?;
        let reopened_log = log.clone();
        tokio::spawn(async move {
            while hangup.recv().await.is_some() {
                reopened_log.request_reopening();
            }
        });
        Ok(Some(log))
    }
}
