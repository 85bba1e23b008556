//! The text of `cursor` and `next_cursor`.
//!
//! It is Base64 of a checksum, a hash of the query, and a [`Payload`]. The hashes detect mistakes. They are no
//! signature, since a cursor can only omit rows from an answer.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use pagevec_index::{RowId, ValueKey};
use pagevec_node::{
    Continuation, Cursor, MAX_CURSOR_ENTRY_COUNT, MAX_CURSOR_GROUP_BYTES, OrderPosition, ReadRequest,
};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::rank_by::MAX_KEY_COUNT;
use crate::http::ApiError;

/// The seed of the checksum. Change it with the encoding, so that older cursors are refused.
const FORMAT_VERSION: u64 = 2;
/// No cursor within the limits has a longer text.
const MAX_TEXT_BYTES: usize = 3 << 20;

#[derive(Serialize, Deserialize)]
enum Payload {
    Cursor {
        namespace_created_at_ms: u64,
        snapshot_version: Option<u64>,
        excluded_ids: BoundedList<RowId, MAX_CURSOR_ENTRY_COUNT>,
        group_counts: BoundedList<(KeyList, usize), MAX_CURSOR_ENTRY_COUNT>,
        position: Option<(KeyList, Option<RowId>)>,
    },
    AfterOffset,
    TooLarge,
}

/// A [`ValueKey`] that cannot be nested.
#[derive(Serialize, Deserialize)]
enum ScalarKey {
    Missing,
    Number(u64),
    Bytes(Box<[u8]>),
}

type KeyList = BoundedList<ScalarKey, MAX_KEY_COUNT>;

fn encode_keys(keys: Vec<ValueKey>) -> KeyList {
    let encode_key = |key| match key {
        ValueKey::Number(number) => ScalarKey::Number(number),
        ValueKey::Bytes(bytes) => ScalarKey::Bytes(bytes),
        ValueKey::Missing => ScalarKey::Missing,
        ValueKey::Elements(_) => unreachable!("sort keys and groups are scalars"),
    };
    BoundedList(keys.into_iter().map(encode_key).collect())
}

fn decode_keys(BoundedList(keys): KeyList) -> Vec<ValueKey> {
    let decode_key = |key| match key {
        ScalarKey::Missing => ValueKey::Missing,
        ScalarKey::Number(number) => ValueKey::Number(number),
        ScalarKey::Bytes(bytes) => ValueKey::Bytes(bytes),
    };
    keys.into_iter().map(decode_key).collect()
}

/// A list whose decoding fails beyond `MAX_LENGTH` elements, which bounds the memory of a forged cursor.
#[derive(Serialize)]
struct BoundedList<T, const MAX_LENGTH: usize>(Vec<T>);

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Deserialize<'de> for BoundedList<T, MAX_LENGTH> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ListVisitor<T>(usize, PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
            type Value = Vec<T>;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "at most {} elements", self.0)
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
                let mut elements = Vec::new();
                while let Some(element) = sequence.next_element()? {
                    if elements.len() == self.0 {
                        return Err(de::Error::invalid_length(self.0 + 1, &self));
                    }
                    elements.push(element);
                }
                Ok(elements)
            }
        }

        deserializer.deserialize_seq(ListVisitor(MAX_LENGTH, PhantomData)).map(Self)
    }
}

/// Identifies the namespace, the snapshot and the fields of a query that determine its rows and their order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct QueryHash([u8; 8]);

impl QueryHash {
    pub fn new(namespace: &str, snapshot_name: Option<&str>, request: &ReadRequest) -> Self {
        let mut search_fields = None;
        let mut ranking = None;
        let mut order_fields = None;
        let group_limit = match request {
            ReadRequest::Search { request, group_limit, .. } => {
                search_fields = Some((&request.vector, request.distance_limit));
                group_limit.as_ref()
            }
            ReadRequest::TextSearch(search) => {
                ranking = Some(&search.ranking);
                search.group_limit.as_ref()
            }
            ReadRequest::Lookup(lookup) => {
                let keys = lookup.sort_keys.iter().map(|key| (&key.attribute, key.is_descending));
                order_fields = Some((Vec::from_iter(keys), lookup.descending));
                lookup.group_limit.as_ref()
            }
            ReadRequest::Count(_) | ReadRequest::GroupCounts(_) => None,
        };
        let group_limit = group_limit.map(|limit| (&limit.attributes, limit.max_row_count));
        let fields = (
            namespace,
            snapshot_name,
            request.get_filter(),
            group_limit,
            search_fields,
            ranking,
            order_fields,
        );
        Self(xxh3_64(&postcard::to_stdvec(&fields).expect("a vector accepts all bytes")).to_le_bytes())
    }

    pub fn format_cursor(self, continuation: Continuation) -> String {
        let payload = match continuation {
            Continuation::Cursor(Cursor {
                namespace_created_at_ms,
                snapshot_version,
                excluded_ids,
                group_counts,
                position,
            }) => {
                let group_counts = group_counts.into_iter().map(|(group, count)| (encode_keys(group), count));
                Payload::Cursor {
                    namespace_created_at_ms,
                    snapshot_version,
                    excluded_ids: BoundedList(excluded_ids),
                    group_counts: BoundedList(group_counts.collect()),
                    position: position.map(|OrderPosition { keys, id }| (encode_keys(keys), id)),
                }
            }
            Continuation::AfterOffset => Payload::AfterOffset,
            Continuation::TooLarge => Payload::TooLarge,
        };
        let mut bytes = postcard::to_stdvec(&(self, payload)).expect("a vector accepts all bytes");
        bytes.extend(xxh3_64_with_seed(&bytes, FORMAT_VERSION).to_le_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Fails unless `text` is a result of [`Self::format_cursor`] for this query, and can be continued.
    pub fn parse_cursor(self, text: &str) -> Result<Cursor, ApiError> {
        let decode_text = || {
            let bytes =
                BASE64_URL_SAFE_NO_PAD.decode(Some(text).filter(|_| text.len() <= MAX_TEXT_BYTES)?).ok()?;
            let (content, checksum) = bytes.split_last_chunk()?;
            let is_intact = xxh3_64_with_seed(content, FORMAT_VERSION).to_le_bytes() == *checksum;
            postcard::from_bytes::<(Self, Payload)>(is_intact.then_some(content)?).ok()
        };
        let message = match decode_text() {
            None => "cursor is malformed, or from another release; send the unchanged next_cursor of the previous page".to_owned(),
            Some((query_hash, _)) if query_hash != self => {
                "cursor belongs to another query; the namespace, snapshot, rank_by, filters, limit.per and \
                 max_distance must be those of the first page"
                    .to_owned()
            }
            Some((_, Payload::AfterOffset)) => {
                "cursor cannot continue a page that has an offset; start with a query without offset"
                    .to_owned()
            }
            Some((_, Payload::TooLarge)) => format!(
                "cursor cannot continue: the earlier pages have reached the limit of {MAX_CURSOR_ENTRY_COUNT} rows \
                 or groups, or of {MAX_CURSOR_GROUP_BYTES} bytes in the values of groups; narrow filters, or order \
                 by attributes without limit.per"
            ),
            Some((_, Payload::Cursor { namespace_created_at_ms, snapshot_version, excluded_ids, group_counts, position })) => {
                let (BoundedList(excluded_ids), BoundedList(group_counts)) = (excluded_ids, group_counts);
                let group_counts = group_counts.into_iter().map(|(group, count)| (decode_keys(group), count));
                return Ok(Cursor {
                    namespace_created_at_ms,
snapshot_version,
                    excluded_ids,
                    group_counts: BTreeMap::from_iter(group_counts),
                    position: position.map(|(keys, id)| OrderPosition { keys: decode_keys(keys), id }),
                });
            }
        };
        Err(ApiError::invalid(message))
    }
}
