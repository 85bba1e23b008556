//! `pagevec promote`: makes a standby fleet the one that writes.

use reqwest::Method;

use crate::client::{Client, ClientArguments};
use crate::wire::{PromotionRequest, PromotionResponse};

#[derive(Debug, clap::Args)]
pub struct PromoteArguments {
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_promote(arguments: PromoteArguments) -> anyhow::Result<()> {
    let client = Client::new(&arguments.client)?;
    let mut request = PromotionRequest { cursor: None };
    let mut fenced_count = 0;
    let mut failure_count = 0;
    loop {
        let page: PromotionResponse = client.send_json(Method::POST, "/v1/promote", &request).await?;
        fenced_count += page.fenced_count;
        failure_count += page.failed_namespaces.len();
        for failure in page.failed_namespaces {
            eprintln!("cannot fence namespace {}: {}", failure.id, failure.error);
        }
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            break;
        }
    }
    anyhow::ensure!(
        failure_count == 0,
        "the fleet is active, but {failure_count} of {} namespaces are not fenced: remove the causes, and run \
         this command again",
        failure_count + fenced_count
    );
    println!("The fleet of {} is active. Fenced namespaces: {fenced_count}.", arguments.client.url);
    Ok(())
}
