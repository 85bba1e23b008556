//! The JSON bodies of the HTTP API. Nothing here performs I/O.

mod consistency;
mod copy;
mod cursor;
mod fusion;
mod grouping;
mod json;
mod parsed_size;
mod patches;
mod promotion;
mod query;
mod rank_by;
mod recall;
mod response;
mod stages;
mod status;
#[cfg(test)]
mod tests;
mod upserts;
mod vector;
mod write;
mod write_response;

pub use json::{ExactJson, parse_json};
pub use parsed_size::estimate_parsed_bytes;
pub use promotion::{PromotionRequest, PromotionResponse};
pub use query::{ParsedQuery, Projection, ResultFormat, check_row_count, parse_filter, parse_query};
pub use recall::{ParsedRecall, parse_recall};
pub use response::{JsonPiece, QueryResponse, QueryResult, ResultSummary, WireRows};
pub use stages::convert_to_milliseconds;
pub use status::{BLOCKED_PURGE_MESSAGE, FailedNamespace, MemberStatus, NamespaceStatus, NodeList, Status};
pub use upserts::UpsertRows;
pub use vector::WireVector;
pub use write::{ParsedWrite, parse_schema_update, parse_write};
pub use write_response::WriteSummary;
