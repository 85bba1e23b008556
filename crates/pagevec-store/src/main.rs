//! The `pagevec-store` command.

use clap::Parser;
use pagevec_store::StoreOptions;

/// S3-compatible test store with latency, rate limits and fault injection. It does not authenticate clients.
#[derive(Parser)]
#[command(version)]
struct Command {
    #[command(flatten)]
    options: StoreOptions,
}

fn main() -> anyhow::Result<()> {
    pagevec_store::run(Command::parse().options)
}
