//! The matter and the date of a generated row.

use serde::{Serialize, Serializer};

use crate::generator::{draw_uniform, draw_zipf, hash_counter};

const MATTER_COUNT: u32 = 5000;
const MATTER_PREFIX: &str = "matter-";
/// The probability that a topic is one of the main topics of a matter.
const MAIN_TOPIC_FRACTION: f64 = 1.0 / 16.0;
/// The weight of a matter in its other topics, relative to that in its main topics.
const OTHER_TOPIC_WEIGHT: f64 = 1.0 / 32.0;
const FIRST_DATE: u64 = 1_400_000_000;
const DATE_COUNT: u64 = 100_000_000;

/// The attributes by which an archive filters most queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct MatterAttributes {
    /// A Zipf-distributed rank below 5,000, serialized like `matter-0042`. About two thirds of a matter's rows
    /// are in ten topics, which it shares with hundreds of other matters.
    #[serde(serialize_with = "serialize_matter")]
    pub matter: u64,
    /// Seconds since the Unix epoch, uniform in `1_400_000_000..1_500_000_000` and independent of the vector.
    pub date: u64,
}

impl MatterAttributes {
    /// Returns the attributes of row `row_index`, whose vector has `topic`.
    pub fn generate(row_index: u64, topic: u16) -> Self {
        let mut key = hash_counter(9 << 56, row_index);
        let date = FIRST_DATE + key % DATE_COUNT;
        let topic_key = hash_counter(10 << 56, topic.into());
        loop {
            let matter = draw_zipf(key, 1, 1, MATTER_COUNT + 1);
            if draw_uniform(topic_key, matter) < MAIN_TOPIC_FRACTION
                || draw_uniform(key, 2) < OTHER_TOPIC_WEIGHT
            {
                return Self { matter, date };
            }
            key = hash_counter(key, 0);
        }
    }
}

fn serialize_matter<S: Serializer>(matter: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{MATTER_PREFIX}{matter:04}"))
}

/// Returns the rank in a serialized [`MatterAttributes::matter`].
pub fn parse_matter(name: &str) -> Option<u64> {
    name.strip_prefix(MATTER_PREFIX).filter(|digits| digits.len() == 4)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matters_have_skewed_sizes_and_overlapping_topics() {
        let mut row_counts = vec![[0; 160]; MATTER_COUNT as usize];
        for row_index in 0..800_000 {
            let topic = row_index % 160;
            row_counts[MatterAttributes::generate(row_index, topic as u16).matter as usize]
                [topic as usize] += 1;
        }
        for ranks in [5..50, 50..500, 500..5000] {
            let row_count: u32 = row_counts[ranks.clone()].as_flattened().iter().sum();
            assert!((180_000..260_000).contains(&row_count), "matters {ranks:?} have {row_count} rows");
        }
        for mut topic_counts in row_counts[10..20].iter().copied() {
            topic_counts.sort_unstable();
            assert!(topic_counts[10] > 0, "over ten topics have no row: {topic_counts:?}");
            assert!(topic_counts[159] > 10 * topic_counts[80], "no topic dominates: {topic_counts:?}");
        }
    }
}
