//! Ordered listing with delimiters and paging, on one shard and merged over several.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::disk::Metadata;

/// Entries by name: an object, or `None` for a common prefix.
pub(crate) type Listing = BTreeMap<String, Option<Metadata>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ListingQuery {
    pub prefix: String,
    /// Empty disables grouping.
    pub delimiter: String,
    /// Only entries with a greater name are returned.
    pub start_after: String,
    pub limit: usize,
}

impl ListingQuery {
    /// Returns the first `limit` entries. The first `limit` of a union of results are the bucket's result.
    pub(crate) fn scan_index<T>(
        &self,
        index: &BTreeMap<String, T>,
        describe: impl Fn(&T) -> Metadata,
    ) -> Listing {
        let mut listing = Listing::new();
        let start = self.prefix.as_str().max(&self.start_after);
        let objects = index.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        for (key, object) in objects.take_while(|(key, _)| key.starts_with(&self.prefix)) {
            if listing.len() == self.limit {
                break;
            }
            let common_prefix = self.find_common_prefix(key);
            let name = common_prefix.unwrap_or(key);
            if name > self.start_after.as_str() && !listing.contains_key(name) {
                listing.insert(name.to_owned(), common_prefix.is_none().then(|| describe(object)));
            }
        }
        listing
    }

    fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let index = key[self.prefix.len()..].find(&self.delimiter).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + index + self.delimiter.len()])
    }
}
