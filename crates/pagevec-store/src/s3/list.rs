//! ListObjectsV2.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use chrono::{DateTime, SecondsFormat};
use futures::future::join_all;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

use super::Exchange;
use super::directory_bucket::get_listing_position;
use crate::body::{Response, create_xml_response};
use crate::error::{ErrorCode, Result};
use crate::health::recheck_shard;
use crate::listing::{Listing, ListingQuery};
use crate::service::Service;
use crate::settings::Access;
use crate::shard_call::ShardCall;

const MAX_PAGE_SIZE: usize = 1_000;

#[derive(Default, Serialize)]
#[serde(rename_all = "PascalCase")]
struct ListBucketResult {
    name: String,
    prefix: String,
    key_count: usize,
    max_keys: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    encoding_type: Option<&'static str>,
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    contents: Vec<Contents>,
    common_prefixes: Vec<CommonPrefix>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
    last_modified: String,
    e_tag: String,
    size: u64,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

/// Returns at least the first `query.limit` entries of the bucket. Each round asks every shard for a few times its
/// expected share.
async fn list_all_shards(service: &Arc<Service>, query: ListingQuery) -> Result<Listing> {
    let (limit, mut listing) = (query.limit, Listing::new());
    let mut round =
        ListingQuery { limit: limit.min(4 * limit / service.shards.get_shard_count() + 8), ..query };
    while listing.len() < limit {
        let request_round = async || service.shards.collect_replies(round.clone().broadcast(service).await);
        let replies = match request_round().await {
            Ok(replies) => replies,
            Err(_) => {
                join_all((0..service.shards.get_shard_count()).map(|index| recheck_shard(service, index)))
                    .await;
                request_round().await?
            }
        };
        // A full reply says nothing about the names after its last.
        let full_replies = replies.iter().filter(|reply| reply.len() == round.limit);
        let end = full_replies.filter_map(|reply| reply.keys().next_back()).min().cloned();
        let entries = replies.into_iter().flatten();
        listing.extend(entries.filter(|(name, _)| end.as_ref().is_none_or(|end| name <= end)));
        let Some(end) = end else { break };
        round.start_after = end;
    }
    Ok(listing)
}

impl Exchange<'_> {
    pub(super) async fn list_objects(&mut self) -> Result<Response> {
        let query = self.parse_listing_query()?;
        let service = self.service;
        self.admission.admit_request(&query.prefix, Access::Read).await?;
        self.admission.record_event(&query.prefix, |counters| counters.list_count += 1);

        // One extra entry shows whether the page is the last.
        let mut extended_query = ListingQuery { limit: query.limit + 1, ..query.clone() };
        let is_unordered = self.has_unordered_listings();
        if is_unordered {
            self.check_unordered_listing(&query)?;
            extended_query =
                ListingQuery { limit: u32::MAX as usize, start_after: String::new(), ..extended_query };
        }
        let listing = match service.shards.find_colocated_prefix(&query.prefix) {
            Some(_) => extended_query.execute(service).await?,
            None => list_all_shards(service, extended_query).await?,
        };
        let mut listing = Vec::from_iter(listing);
        if is_unordered {
            let start = (!query.start_after.is_empty()).then(|| get_listing_position(&query.start_after));
            listing.retain(|(name, _)| Some(get_listing_position(name)) > start);
            listing.sort_by(|(left, _), (right, _)| {
                get_listing_position(left).cmp(&get_listing_position(right))
            });
        }

        let encoding_type = (self.get_parameter("encoding-type") == "url").then_some("url");
        let encode_name = |name: &str| match encoding_type {
            Some(_) => utf8_percent_encode(name, NON_ALPHANUMERIC).to_string(),
            None => name.to_owned(),
        };
        let is_truncated = query.limit > 0 && listing.len() > query.limit;
        let last_name = is_truncated.then(|| &listing[query.limit - 1]).map(|(name, _)| name);
        let mut document = ListBucketResult {
            name: service.bucket.clone(),
            prefix: encode_name(&query.prefix),
            key_count: listing.len().min(query.limit),
            max_keys: query.limit,
            encoding_type,
            is_truncated,
            next_continuation_token: last_name.map(|name| BASE64_URL_SAFE_NO_PAD.encode(name)),
            ..ListBucketResult::default()
        };
        for (name, object) in listing.into_iter().take(query.limit) {
            let Some(object) = object else {
                document.common_prefixes.push(CommonPrefix { prefix: encode_name(&name) });
                continue;
            };
            let modified_time = DateTime::from_timestamp_millis(object.modified_unix_ms).unwrap_or_default();
            document.contents.push(Contents {
                key: encode_name(&name),
                last_modified: modified_time.to_rfc3339_opts(SecondsFormat::Millis, true),
                e_tag: object.etag,
                size: object.size,
            });
        }
        create_xml_response(&document)
    }

    fn parse_listing_query(&self) -> Result<ListingQuery> {
        let create_error = |name: &str| {
            ErrorCode::InvalidArgument.with_message(format!("invalid {name}: {}", self.get_parameter(name)))
        };
        let limit = match self.get_parameter("max-keys") {
            "" => MAX_PAGE_SIZE,
            text => text.parse::<usize>().map_err(|_| create_error("max-keys"))?.min(MAX_PAGE_SIZE),
        };
        let start_after = match self.get_parameter("continuation-token") {
            "" => self.get_parameter("start-after").to_owned(),
            token => {
                let decoded = BASE64_URL_SAFE_NO_PAD.decode(token).ok();
                let name = decoded.and_then(|bytes| String::from_utf8(bytes).ok());
                name.ok_or_else(|| create_error("continuation-token"))?
            }
        };
        let prefix = self.get_parameter("prefix").to_owned();
        Ok(ListingQuery { prefix, delimiter: self.get_parameter("delimiter").to_owned(), start_after, limit })
    }
}
