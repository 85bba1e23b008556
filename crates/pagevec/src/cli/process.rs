//! Process-wide concerns: logs, available memory and the signals that stop a command.

use std::io::{IsTerminal, Write};

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::log_output::LogOutput;

/// Starts the line on stdout that tells a parent process the bound address.
pub const LISTENING_PREFIX: &str = "listening on ";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Logs")]
pub struct LogArguments {
    /// Log filter. `info,pagevec::access=debug` adds a line for every request
    #[arg(long, env = "PAGEVEC_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// Format of the log lines on stderr
    #[arg(long, env = "PAGEVEC_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

impl LogArguments {
    /// Installs the process-wide log subscriber.
    pub fn install_subscriber(&self) -> anyhow::Result<()> {
        let filter =
            EnvFilter::try_new(&self.log).with_context(|| format!("--log {:?} is invalid", self.log))?;
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(LogOutput::start_writer()?)
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).with_span_list(false).init(),
        }
        Ok(())
    }
}

/// Prints the URL that this process serves. A closed stdout is not an error.
pub fn announce_url(url: &str) {
    let _ = writeln!(std::io::stdout(), "{LISTENING_PREFIX}{url}");
}

/// Returns a future that completes on SIGTERM or SIGINT. The handlers are installed at once, so a signal
/// before the first poll is not lost.
pub fn listen_for_stop() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Runs `future`, or abandons it at the end of stdin if `exits_with_stdin` is set. A pipe from the parent
/// ends however the parent exits, so the child cannot outlive it.
pub async fn run_while_parent_lives(
    exits_with_stdin: bool,
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let read_stdin = async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await };
    tokio::select! {
        result = future => result,
        _ = read_stdin, if exits_with_stdin => Ok(()),
    }
}
