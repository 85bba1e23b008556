//! The stored form of a report of unreachable peers. Like a heartbeat, it is a key, so a listing needs no further read.

use std::collections::BTreeSet;

use crate::NodeId;

/// Some stores allow only 255 bytes between two slashes.
const IDS_PER_KEY: usize = 24;

/// Some of the peers that one node cannot reach.
pub struct Report {
    pub key: String,
    pub reporter_id: NodeId,
    /// See [`shorten_id`].
    pub short_ids: Vec<u32>,
}

pub fn shorten_id(id: NodeId) -> u32 {
    id.0 as u32
}

pub fn format_report_keys(
    directory: &str,
    reporter_id: NodeId,
    ids: impl Iterator<Item = NodeId>,
) -> BTreeSet<String> {
    let names: Vec<_> = ids.map(|id| format!("{:08x}", shorten_id(id))).collect();
    let format_key = |names: &[String]| format!("{directory}/unreachable-{reporter_id}-{}", names.join("-"));
    names.chunks(IDS_PER_KEY).map(format_key).collect()
}

impl Report {
    pub fn parse_key(key: &str) -> Option<Self> {
        let mut fields = key.split_once("/unreachable-")?.1.split('-');
        let reporter_id = NodeId(u64::from_str_radix(fields.next()?, 16).ok()?);
        let short_ids = fields.map(|field| u32::from_str_radix(field, 16).ok()).collect::<Option<_>>()?;
        Some(Self { key: key.to_owned(), reporter_id, short_ids })
    }
}
