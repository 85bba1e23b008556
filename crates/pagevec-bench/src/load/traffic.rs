//! Chooses held-out queries. A query repeats only after its topic, or the whole file, is used up.

use anyhow::Result;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

use super::{LoadOptions, Traffic};
use crate::dataset::Dataset;

const HOT_TOPIC_FRACTION: f64 = 0.9;

/// A sequence of held-out query indices.
pub struct QuerySelector {
    traffic: Traffic,
    query_count: u64,
    stride: u64,
    next_index: u64,
    /// Each topic's queries, and the position of the next one.
    topics: Vec<(Vec<u64>, u64)>,
    zipf: Option<WeightedIndex<f64>>,
}

impl QuerySelector {
    /// Creates a selector whose uniform traffic starts after `skipped_query_count` queries.
    pub fn new(dataset: &Dataset, options: &LoadOptions, skipped_query_count: u64) -> Result<Self> {
        let groups = if options.traffic == Traffic::Uniform {
            Vec::new()
        } else {
            dataset.group_queries_by_topic()?
        };
        Ok(Self {
            traffic: options.traffic,
            query_count: dataset.get_query_count(),
            stride: options.client_count,
            next_index: skipped_query_count * options.client_count + options.client_index,
            zipf: WeightedIndex::new((1..=groups.len()).map(|rank| 1.0 / rank as f64)).ok(),
            topics: groups.into_iter().map(|group| (group, options.client_index)).collect(),
        })
    }

    /// Returns the next query. `hot_topic` is a topic's rank by size, for [`Traffic::HotTopic`].
    pub fn select_query(&mut self, random: &mut impl Rng, hot_topic: usize) -> u64 {
        let topic = match (&self.zipf, self.traffic) {
            (Some(_), Traffic::HotTopic) if random.random_bool(HOT_TOPIC_FRACTION) => {
                hot_topic % self.topics.len()
            }
            (Some(_), Traffic::HotTopic) => random.random_range(0..self.topics.len()),
            (Some(zipf), _) => zipf.sample(random),
            (None, _) => {
                self.next_index += self.stride;
                return (self.next_index - self.stride) % self.query_count;
            }
        };
        let (queries, position) = &mut self.topics[topic];
        *position += self.stride;
        queries[(*position - self.stride) as usize % queries.len()]
    }
}
