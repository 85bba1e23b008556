//! Transfers a head without the log entries and publications that the receiver has. They are most of its bytes, and
//! under steady writes nearly every query of a large fleet receives a new head.
//!
//! Both lists only gain entries at the end and lose them at the start, so an entry determines all that precede it.

use pagevec_catalog::{ArtifactId, LogEntry, Publication};
use serde::{Deserialize, Serialize};

use crate::state::Head;

/// The key of the last entry of a list, and its length.
type ListEnd<Key> = (Option<Key>, usize);

/// The version alone identifies no publication, because it is reused if the copy of the head is lost during its commit.
fn compute_publication_key(publication: &Publication) -> u64 {
    publication.version ^ publication.time_ms.reverse_bits()
}

/// The id alone identifies no log entry, because an uploaded object is committed again after such a loss.
fn compute_log_key(entry: &LogEntry) -> ArtifactId {
    entry.id ^ u128::from(entry.version ^ entry.time_ms.reverse_bits()) << 64
}

/// Describes the head that the receiver of a [`HeadDelta`] has.
#[derive(Serialize, Deserialize)]
pub struct KnownHead {
    pub version: u64,
    swap_id: u64,
    log: ListEnd<ArtifactId>,
    publications: ListEnd<u64>,
}

impl KnownHead {
    pub fn new(head: &Head) -> Self {
        Self {
            version: head.version,
            swap_id: head.swap_id,
            log: (head.log.last().map(compute_log_key), head.log.len()),
            publications: (head.publications.back().map(compute_publication_key), head.publications.len()),
        }
    }

    /// Returns whether `head` has the known version with another content.
    pub fn conflicts_with_head(&self, head: &Head) -> bool {
        self.version == head.version && self.swap_id != head.swap_id
    }
}

/// A head whose lists lack their first entries, which are the last ones of the known head.
#[derive(Serialize, Deserialize)]
pub struct HeadDelta {
    head: Head,
    omitted_log_count: usize,
    omitted_publication_count: usize,
}

/// Returns how many of the first `keys` the known list ends with.
fn count_known_entries<Key: PartialEq>(mut keys: impl Iterator<Item = Key>, known: &ListEnd<Key>) -> usize {
    let (last_key, length) = known;
    let index = keys.position(|key| Some(key) == *last_key);
    index.filter(|index| index < length).map_or(0, |index| index + 1)
}

impl HeadDelta {
    pub fn new(mut head: Head, known: &KnownHead) -> Self {
        let omitted_log_count = count_known_entries(head.log.iter().map(compute_log_key), &known.log);
        let omitted_publication_count =
            count_known_entries(head.publications.iter().map(compute_publication_key), &known.publications);
        head.log.drain(..omitted_log_count);
        head.publications.drain(..omitted_publication_count);
        Self { head, omitted_log_count, omitted_publication_count }
    }

    /// Returns the whole head. `known` must be the head from which the [`KnownHead`] was created.
    pub fn restore_head(self, known: &Head) -> Head {
        let Self { mut head, omitted_log_count, omitted_publication_count } = self;
        head.log.splice(..0, known.log[known.log.len() - omitted_log_count..].iter().copied());
        for publication in known.publications.iter().rev().take(omitted_publication_count) {
            head.publications.push_front(*publication);
        }
        head
    }
}

#[cfg(test)]
mod tests {
    use pagevec_catalog::PublicationKind;

    use super::*;

    #[test]
    fn a_known_publication_of_a_lost_version_is_replaced() {
        let create_head = |entries: &[(u64, u64)]| {
            let publications = entries.iter().map(|&(version, time_ms)| Publication {
                version,
                time_ms,
                kind: PublicationKind::Flush,
                recall: None,
                probe_count: 0,
                effort: 0,
                run_count: 0,
                row_count: 0,
                mean_query_recall: None,
                perturbed_query_recall: None,
                exclusion_query_recall: None,
                partition_query_recall: None,
                max_extra_effort: 0,
                alarm: None,
            });
            Head { publications: publications.collect(), ..Head::default() }
        };
        let head = create_head(&[(3, 1000), (7, 2500), (9, 3000)]);
        for (time_ms, expected_count) in [(2500, 2), (2000, 0)] {
            let known = create_head(&[(3, 1000), (7, time_ms)]);
            let delta = HeadDelta::new(head.clone(), &KnownHead::new(&known));
            assert_eq!(delta.omitted_publication_count, expected_count);
            assert_eq!(delta.restore_head(&known), head);
        }
    }

    #[test]
    fn only_a_prefix_that_the_known_list_contains_is_omitted() {
        let known = (Some(6), 3);
        for (keys, expected_count) in
            [(4..9, 3), (6..9, 1), (4..7, 3), (7..9, 0), (3..9, 0), (4..6, 0), (0..0, 0)]
        {
            assert_eq!(count_known_entries(keys.clone(), &known), expected_count, "{keys:?}");
            assert_eq!(count_known_entries(keys, &(None, 0)), 0);
        }
    }
}
