//! Bounds the memory of a reply while it grows. Each entry owns its keys, so one stored value can be copied many times.

use super::{AttributeReply, AttributeSelect, KeyedRow, measure_group};
use crate::ValueKey;

/// Adds entries to a reply, and reduces it whenever it has twice the entries or the bytes that its select permits.
pub(super) struct ReplyBuilder<'a> {
    select: &'a AttributeSelect,
    reply: &'a mut AttributeReply,
    /// [`AttributeReply::get_memory_bytes`] of `reply`.
    byte_count: usize,
}

impl<'a> ReplyBuilder<'a> {
    pub fn new(select: &'a AttributeSelect, reply: &'a mut AttributeReply) -> Self {
        Self { select, byte_count: reply.get_memory_bytes(), reply }
    }

    /// Returns whether further entries are useless.
    pub fn is_oversized(&self) -> bool {
        self.reply.excess.is_some()
    }

    pub fn add_row(&mut self, row: KeyedRow) {
        self.byte_count += row.get_memory_bytes();
        self.reply.rows.push(row);
        self.reduce_large_reply();
    }

    pub fn add_group(&mut self, keys: Vec<ValueKey>, row_count: u64) {
        let group = (keys, row_count);
        self.byte_count += measure_group(&group);
        self.reply.groups.push(group);
        self.reduce_large_reply();
    }

    /// Counts `row_count` rows with `keys`, once for each element of the one key that may be an array. Only
    /// its first `limit` elements can be among the first `limit` groups.
    pub fn add_element_groups(&mut self, mut keys: Vec<ValueKey>, row_count: u64) {
        let array_index = keys.iter().position(|key| matches!(key, ValueKey::Elements(_))).unwrap_or(0);
        let array = std::mem::replace(&mut keys[array_index], ValueKey::Missing);
        for element in array.get_elements().iter().take(self.select.get_limit()) {
            if self.is_oversized() {
                break;
            }
            keys[array_index] = element.clone();
            self.add_group(keys.clone(), row_count);
        }
    }

    fn reduce_large_reply(&mut self) {
        let is_too_large =
            self.select.max_reply_bytes.is_some_and(|max_bytes| self.byte_count / 2 > max_bytes);
        if is_too_large || self.reply.count_entries() / 2 > self.select.get_limit() {
            self.select.reduce_reply(self.reply);
            self.byte_count = self.reply.get_memory_bytes();
        }
    }
}
