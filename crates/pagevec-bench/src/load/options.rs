//! Parameters of the offered load.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::filter::RowFilter;

/// The fields that all vector queries of a run share.
#[derive(Clone, Debug, PartialEq, Eq, Hash, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Queries")]
pub struct QueryOptions {
    /// Rows per answer
    #[arg(long, default_value_t = 10)]
    pub top_k: usize,
    /// A filter on id, source_row, topic, shard, matter or date, such as '["shard","Lt",20]'. Imports omit source_row, topic and shard
    #[arg(long, value_name = "JSON")]
    pub filter: Option<String>,
    /// Search strategy [default: the server's]
    #[arg(long, value_parser = ["look_ahead", "beam", "exhaustive"])]
    pub strategy: Option<String>,
    /// Further fields of the query body, such as '{"include_attributes":true,"recall_target":0.99}'
    #[arg(long, value_name = "JSON", default_value = "{}")]
    pub query_fields: String,
}

impl QueryOptions {
    /// Returns the filter in the form that the checker evaluates.
    pub fn parse_filter(&self) -> Result<Option<RowFilter>> {
        self.filter.as_deref().map(RowFilter::parse).transpose()
    }

    /// Returns the query body without `rank_by`.
    pub fn encode_fields(&self) -> Result<Value> {
        let mut fields = Value::Object(serde_json::from_str(&self.query_fields)?);
        fields["top_k"] = json!(self.top_k);
        self.parse_filter()?;
        if let Some(filter) = &self.filter {
            fields["filters"] = serde_json::from_str(filter)?;
        }
        if let Some(strategy) = &self.strategy {
            fields["strategy"] = json!(strategy);
        }
        Ok(fields)
    }
}

/// The distribution of queries over topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Traffic {
    /// Every held-out query is equally likely
    Uniform,
    /// The topic of rank r has a probability proportional to 1/r
    Zipf,
    /// 90% of the queries have one topic
    HotTopic,
}

/// Rates, durations and the mix of requests.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// Queries per second from this client
    #[arg(long, default_value_t = 2000.0)]
    pub rate: f64,
    /// Measured seconds; in a scenario, the length of a phase
    #[arg(long, default_value_t = 30.0)]
    pub seconds: f64,
    /// Seconds of load before the measurement
    #[arg(long, default_value_t = 5.0)]
    pub warm_up_seconds: f64,
    /// Distribution of the queries
    #[arg(long, value_enum, default_value_t = Traffic::Uniform)]
    pub traffic: Traffic,
    /// Spreads this many first held-out queries, which --ground-truth covers, evenly over --seconds
    #[arg(long, default_value_t = 0)]
    pub scored_query_count: u64,
    /// Fraction of queries that also go to a second node, so that the answers can be compared
    #[arg(long, default_value_t = 0.0)]
    pub repeat_fraction: f64,
    /// Rows inserted, overwritten or deleted per second. At most one client may write
    #[arg(long, default_value_t = 0.0)]
    pub write_rate: f64,
    /// Write requests per second, which share --write-rate
    #[arg(long, default_value_t = 10.0)]
    pub write_request_rate: f64,
    /// Fraction of written rows that overwrite or delete an earlier row, half each
    #[arg(long, default_value_t = 0.2)]
    pub change_fraction: f64,
    /// This client's index among --client-count clients, which use disjoint queries
    #[arg(long, default_value_t = 0)]
    pub client_index: u64,
    /// Number of clients that run at once
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub client_count: u64,
    #[command(flatten)]
    pub query: QueryOptions,
}
