//! `pagevec status`: nodes and their memory, namespaces, and warnings.

use std::io::Write;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use pagevec_node::NodeHealth;
use serde::Serialize;

use super::warnings::list_warnings;
use crate::client::{Client, ClientArguments};
use crate::wire::{NodeList, Status};

#[derive(Debug, clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
    /// Also look for lost objects, and exit with 1 if there is a warning, an alarm or an error
    #[arg(long)]
    check: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: Status,
    nodes: Vec<NodeHealth>,
    warnings: Vec<String>,
}

pub async fn run_status(arguments: StatusArguments) -> anyhow::Result<()> {
    let client = Client::new(&arguments.client)?;
    // Releases up to 0.3.0 report no protocol version, and refuse the parameter.
    let checks_objects =
        arguments.check && client.get_json::<Status>("/v1/status?page_size=1").await?.protocol_version > 0;
    let path = if checks_objects { "/v1/status?check_objects=true&cursor=" } else { "/v1/status?cursor=" };
    let mut status: Status = client.get_json(path).await?;
    while let Some(cursor) = status.next_cursor {
        // A cursor is a namespace name, whose characters need no escaping.
        let page: Status = client.get_json(&format!("{path}{cursor}")).await?;
        status.namespaces.extend(page.namespaces);
        status.failed_namespaces.extend(page.failed_namespaces);
        status.next_cursor = page.next_cursor;
    }
    let NodeList { nodes } = client.get_json("/v1/nodes").await?;
    // The answering node knows only its own active namespaces, and an indexer has none.
    status.capacity_used_ratio =
        nodes.iter().map(|node| node.capacity_used_ratio).fold(status.capacity_used_ratio, f64::max);
    let report = Report { warnings: list_warnings(&status, &nodes), status, nodes };
    let text = if arguments.json { serde_json::to_string_pretty(&report)? } else { format_tables(&report) };
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ if arguments.check && !report.warnings.is_empty() => anyhow::bail!("the cluster is degraded"),
        _ => Ok(()),
    }
}

fn format_tables(Report { status, nodes, warnings }: &Report) -> String {
    let members = status.members.iter().map(|member| {
        let node = nodes.iter().find(|node| node.id == member.id);
        let format_bytes = |get_bytes: fn(&NodeHealth) -> u64| {
            node.map_or_else(|| "-".to_owned(), |node| ByteSize(get_bytes(node)).to_string())
        };
        [
            member.id.clone(),
            member.http_address.clone(),
            format!("{:?}", member.role).to_lowercase(),
            format!("{:?}", member.state).to_lowercase(),
            ByteSize(member.memory_bytes).to_string(),
            format_bytes(|node| node.index_memory_bytes),
            format_bytes(|node| node.memory_pool_used_bytes as u64),
            format_bytes(|node| node.process.resident_bytes),
            format_bytes(|node| node.process.memory_limit_bytes),
        ]
    });
    let namespaces = status.namespaces.iter().map(|namespace| {
        [
            namespace.id.clone(),
            namespace.index_version.to_string(),
            namespace.approx_row_count.to_string(),
            namespace.dimension.to_string(),
            namespace.run_count.to_string(),
            namespace.code_bits.map_or_else(|| "-".to_owned(), |bits| bits.to_string()),
            namespace.recall.map_or_else(|| "-".to_owned(), |recall| format!("{recall:.3}")),
            format!("{} rows, {}", namespace.unindexed_rows, ByteSize(namespace.unindexed_bytes)),
        ]
    });
    let members = format_table(
        ["NODE", "ADDRESS", "ROLE", "STATE", "MEMORY", "INDEX", "REQUESTS", "RSS", "LIMIT"],
        members,
    );
    let namespaces = format_table(
        ["NAMESPACE", "VERSION", "ROWS", "DIMENSION", "RUNS", "BITS", "RECALL@10", "BACKLOG"],
        namespaces,
    );
    let conversions = status.namespaces.iter().filter_map(|namespace| {
        format_conversion(&namespace.id, namespace.unconverted_rows, namespace.approx_row_count)
    });
    let notes: String = conversions.chain(warnings.iter().map(|warning| format!("\n{warning}"))).collect();
    format!("{members}\n\n{namespaces}{notes}")
}

fn format_conversion(name: &str, unconverted_count: u64, row_count: u64) -> Option<String> {
    (unconverted_count > 0).then(|| {
        let percentage = 100 * row_count.saturating_sub(unconverted_count) / row_count.max(1);
        format!("\nCONVERTING {name}: {percentage}% done, {unconverted_count} rows are left")
    })
}

fn format_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    Table::new().load_style(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_is_shown_until_its_last_row() {
        assert_eq!(
            format_conversion("docs", 3, 900).unwrap(),
            "\nCONVERTING docs: 99% done, 3 rows are left"
        );
        assert_eq!(format_conversion("docs", 0, 900), None);
    }
}
