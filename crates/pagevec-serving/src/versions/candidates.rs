//! The indexes that a node has loaded ahead of their publication.

use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::time::Instant;

/// How long a candidate is kept beside newer ones.
const OVERTAKEN_LIFETIME: Duration = Duration::from_secs(1800);

struct CandidateEntry<T, K> {
    index: T,
    /// The runs that neither the published index nor a newer candidate has.
    added_runs: Vec<K>,
    inserted_at: Instant,
}

/// The newest candidate, and the largest one that it has overtaken, as flushes overtake an import. `K` identifies a run.
pub(super) struct Candidates<T, K>(Vec<CandidateEntry<T, K>>);

impl<T, K> Default for Candidates<T, K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone, K: Copy + Eq + Hash> Candidates<T, K> {
    pub fn insert_index(&mut self, index: T, runs: &FxHashSet<K>, published_runs: &FxHashSet<K>) {
        for candidate in &mut self.0 {
            candidate.added_runs.retain(|run| !runs.contains(run) && !published_runs.contains(run));
        }
        self.0.retain(|old| !old.added_runs.is_empty() && old.inserted_at.elapsed() < OVERTAKEN_LIFETIME);
        let overtaken = self.0.drain(..).max_by_key(|old| old.added_runs.len());
        let added_runs = runs.difference(published_runs).copied().collect();
        self.0.extend(overtaken.into_iter().chain([CandidateEntry {
            index,
            added_runs,
            inserted_at: Instant::now(),
        }]));
    }

    pub fn remove_indexes(&mut self, is_removed: impl Fn(&T) -> bool) {
        self.0.retain(|candidate| !is_removed(&candidate.index));
    }

    pub fn list_indexes(&self) -> Vec<T> {
        self.0.iter().map(|candidate| candidate.index.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_import_outlasts_flushes_until_it_is_rebased_or_expires() {
        let mut candidates = Candidates::default();
        let mut insert = |name: &'static str, runs: &[u8], published_runs: &[u8]| {
            let [runs, published_runs] = [runs, published_runs].map(|runs| runs.iter().copied().collect());
            candidates.insert_index(name, &runs, &published_runs);
            candidates.list_indexes()
        };
        assert_eq!(insert("preview", &[1, 7, 8], &[1]), ["preview"]);
        assert_eq!(insert("failed flush", &[1, 2], &[1]), ["preview", "failed flush"]);
        assert_eq!(insert("flush", &[1, 3], &[1]), ["preview", "flush"]);
        assert_eq!(insert("import", &[1, 3, 7, 8], &[1, 3]), ["import"]);
        tokio::time::sleep(OVERTAKEN_LIFETIME).await;
        assert_eq!(insert("late flush", &[1, 3, 4], &[1, 3]), ["late flush"]);
    }
}
