//! The running queries of a node, by client.

use std::hash::Hash;

use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct RunningCounts<K>(FxHashMap<K, usize>);

impl<K: Copy + Eq + Hash> RunningCounts<K> {
    pub fn add_queries(&mut self, client_id: K, query_count: usize) {
        *self.0.entry(client_id).or_default() += query_count;
    }

    pub fn remove_queries(&mut self, client_id: K, query_count: usize) {
        let running_count = self.0.entry(client_id).or_default();
        *running_count -= query_count;
        if *running_count == 0 {
            self.0.remove(&client_id);
        }
    }

    /// Returns the queries of the busiest client beyond half of `limit`, or 0 if `client_id` is as busy.
    pub fn count_excess_of_other(&self, client_id: K, limit: usize) -> usize {
        let max_count = self.0.values().max();
        let other_count = max_count.filter(|_| max_count > self.0.get(&client_id));
        other_count.map_or(0, |count| count.saturating_sub(limit.div_ceil(2)))
    }
}
