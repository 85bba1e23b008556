//! Adds rows with unindexed patches to a reply. One patch can give a large value to many rows, so the reply is reduced
//! while it grows.

use pagevec_error::unwind_if_cancelled;
use rustc_hash::FxHashMap;

use super::reply_builder::ReplyBuilder;
use super::{AttributeOutput, AttributeReply, AttributeSelect, KeyedRow};
use crate::{Patch, SelectMatch, ValueKey};

impl AttributeSelect {
    /// Returns the attributes whose stored values a row with `patch` still has.
    pub fn list_unpatched_names(&self, patch: &Patch) -> Vec<&String> {
        self.attributes.iter().filter(|name| patch.get_change(name).is_none()).collect()
    }

    /// Adds `rows` to `reply`, and reduces it. Each has its patch, and the keys of [`Self::list_unpatched_names`].
    pub fn add_patched_rows<'a>(
        &self,
        reply: &mut AttributeReply,
        rows: impl Iterator<Item = (SelectMatch, &'a Patch, Vec<ValueKey>)>,
    ) {
        let mut builder = ReplyBuilder::new(self, reply);
        if let AttributeOutput::GroupCounts { .. } = self.output {
            let mut row_counts = FxHashMap::default();
            for (_, patch, stored_keys) in rows {
                // The combined patches of different rows share their values.
                let get_address =
                    |name: &String| patch.get_change(name).map(|value| value.map(std::ptr::from_ref));
                let addresses = Vec::from_iter(self.attributes.iter().map(get_address));
                row_counts.entry((addresses, stored_keys)).or_insert((patch, 0)).1 += 1;
            }
            for ((_, stored_keys), (patch, row_count)) in row_counts {
                unwind_if_cancelled();
                if builder.is_oversized() {
                    break;
                }
                builder.add_element_groups(self.combine_keys(patch, stored_keys), row_count);
            }
        } else {
            for (SelectMatch { id, position, record, .. }, patch, stored_keys) in rows {
                unwind_if_cancelled();
                if builder.is_oversized() {
                    break;
                }
                let keys = self.combine_keys(patch, stored_keys);
                builder.add_row(KeyedRow { keys, id: Some(id), position, record });
            }
        }
        self.reduce_reply(reply);
    }

    fn combine_keys(&self, patch: &Patch, stored_keys: Vec<ValueKey>) -> Vec<ValueKey> {
        let mut stored_keys = stored_keys.into_iter();
        let get_key = |name: &String| match patch.get_change(name) {
            Some(value) => ValueKey::from_value(value),
            None => stored_keys.next().expect("each unpatched attribute has a key"),
        };
        self.attributes.iter().map(get_key).collect()
    }
}
