//! Requests without a vector: lookup by id, count, paging in id order, and delete by filter.

use std::time::Instant;

use anyhow::{Result, ensure};
use rand::prelude::*;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};

use super::cases::{Condition, Context, select_dates, select_ids, select_matters};
use super::documents::{Document, SCATTERED_MATTERS};
use crate::client::send_request;
use crate::report::compute_percentiles;
use crate::target::Target;

const REPEAT_COUNT: usize = 20;
const PAGE_SIZE: usize = 1000;

/// The latency of one kind of request, sent one at a time.
#[derive(Serialize)]
pub struct LookupFigures {
    pub name: &'static str,
    pub mean_row_count: f64,
    pub median_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Copy)]
enum LookupKind {
    Count,
    List { include_attributes: bool },
}

fn select_page(context: &mut Context) -> Condition {
    let last_id = context.random.random_range(0..context.row_count);
    Condition { filter: json!(["id", "Gt", last_id]), matches: Box::new(move |id, _| id > last_id) }
}

async fn time_request(target: &Target, suffix: &str, body: &Value) -> Result<(Value, f64)> {
    let start = Instant::now();
    let response = send_request(
        target.client.build_request(Method::POST, &target.pick_node().url, 2, suffix).json(body),
    )
    .await?;
    Ok((response, start.elapsed().as_secs_f64() * 1e3))
}

fn summarize_samples(name: &'static str, samples: &[(usize, f64)]) -> LookupFigures {
    let [median_ms, max_ms] = compute_percentiles(samples.iter().map(|sample| sample.1), [0.5, 1.0]);
    let mean_row_count = samples.iter().map(|sample| sample.0 as f64).sum::<f64>() / samples.len() as f64;
    LookupFigures { name, mean_row_count, median_ms, max_ms }
}

/// Times the read-only requests and checks every answer.
pub async fn measure_lookups(target: &Target, documents: &[Document]) -> Result<Vec<LookupFigures>> {
    type LookupCase = (&'static str, LookupKind, fn(&mut Context) -> Condition);
    let [list_ids, list_rows] =
        [false, true].map(|include_attributes| LookupKind::List { include_attributes });
    let cases: [LookupCase; 7] = [
        ("get 1 row by id", list_rows, |context| select_ids(context, 1)),
        ("get 100 rows by id", list_rows, |context| select_ids(context, 100)),
        ("page of ids", list_ids, select_page),
        ("page of whole rows", list_rows, select_page),
        ("count all", LookupKind::Count, |_| Condition {
            filter: Value::Null,
            matches: Box::new(|_, _| true),
        }),
        ("count one matter", LookupKind::Count, |_| select_matters(&[SCATTERED_MATTERS.start])),
        ("count a date range", LookupKind::Count, |context| select_dates(context, 0.5)),
    ];
    let mut context =
        Context { topics: &[], row_count: documents.len() as u64, random: &mut StdRng::seed_from_u64(0) };
    let mut figures = Vec::new();
    for (name, operation, choose_condition) in cases {
        let mut samples = Vec::new();
        for _ in 0..REPEAT_COUNT {
            let condition = choose_condition(&mut context);
            let (filter, expected_ids) = (&condition.filter, condition.iterate_ids(documents));
            samples.push(match operation {
                LookupKind::Count => {
                    let body = json!({"filters": filter, "aggregate_by": {"count": ["Count"]}});
                    let (response, latency_ms) = time_request(target, "/query", &body).await?;
                    let (actual, expected) = (&response["aggregations"]["count"], expected_ids.count());
                    ensure!(*actual == expected, "filter {filter} counts {actual} rows, expected {expected}");
                    (expected, latency_ms)
                }
                LookupKind::List { include_attributes } => {
                    let body = json!({
                        "filters": filter, "rank_by": ["id", "asc"], "limit": PAGE_SIZE,
                        "include_attributes": include_attributes, "vector_encoding": "base64",
                    });
                    let (response, latency_ms) = time_request(target, "/query", &body).await?;
                    let rows = response["rows"].as_array().map_or(&[][..], Vec::as_slice);
                    let is_right =
                        rows.iter().map(|row| row["id"].as_u64()).eq(expected_ids.take(PAGE_SIZE).map(Some));
                    ensure!(is_right, "filter {filter} lists the wrong ids");
                    (rows.len(), latency_ms)
                }
            });
        }
        figures.push(summarize_samples(name, &samples));
    }
    Ok(figures)
}

/// Deletes a small matter and the largest one, and checks the reported counts.
pub async fn measure_deletes(target: &Target, documents: &[Document]) -> Result<Vec<LookupFigures>> {
    let mut figures = Vec::new();
    for (name, matter) in [
        ("delete a small matter", SCATTERED_MATTERS.end - 1),
        ("delete a large matter", SCATTERED_MATTERS.start),
    ] {
        let condition = select_matters(&[matter]);
        let (response, latency_ms) =
            time_request(target, "", &json!({"delete_by_filter": condition.filter})).await?;
        let (actual, expected) = (&response["rows_affected"], condition.iterate_ids(documents).count());
        ensure!(
            *actual == expected,
            "filter {} deleted {actual} rows, expected {expected}",
            condition.filter
        );
        figures.push(summarize_samples(name, &[(expected, latency_ms)]));
    }
    Ok(figures)
}
