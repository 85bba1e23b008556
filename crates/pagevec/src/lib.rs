//! The HTTP API and the command line of pagevec. `docs/api.md` and `docs/cli.md` are the manuals.

pub mod bulk;
pub mod cli;
pub mod client;
pub mod http;
mod log_output;
mod output;
pub mod wire;
