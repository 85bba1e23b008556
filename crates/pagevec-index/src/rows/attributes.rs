//! The attributes of one row.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use super::Value;

/// A map from attribute name to value, sorted by name. An empty one does not allocate.
///
/// Clones share their entries, because one unindexed patch of 1 MiB can apply to 50,000 rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Attributes(Vec<Arc<Entry>>);

type Entry = (String, Value);

impl Attributes {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, name: &str) -> Option<&Value> {
        self.find_index(name).ok().map(|index| &self.0[index].1)
    }

    /// Sets an attribute, replacing any previous value.
    pub fn insert(&mut self, name: impl Into<String>, value: Value) {
        self.insert_entry(Arc::new((name.into(), value)));
    }

    /// Sets the attributes of `other`, and copies no name or value.
    pub(super) fn insert_shared(&mut self, other: &Self) {
        other.0.iter().for_each(|entry| self.insert_entry(entry.clone()));
    }

    fn insert_entry(&mut self, entry: Arc<Entry>) {
        match self.find_index(&entry.0) {
            Ok(index) => self.0[index] = entry,
            Err(index) => self.0.insert(index, entry),
        }
    }

    /// Keeps the attributes whose name satisfies `keep`.
    pub fn retain(&mut self, mut keep: impl FnMut(&str) -> bool) {
        self.0.retain(|entry| keep(&entry.0));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &Value)> {
        self.0.iter().map(|entry| (entry.0.as_str(), &entry.1))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (&str, &mut Value)> {
        self.0.iter_mut().map(Arc::make_mut).map(|(name, value)| (name.as_str(), value))
    }

    /// The size of the names and values, which limits and billing count.
    pub fn get_logical_bytes(&self) -> usize {
        self.iter().map(|(name, value)| name.len() + value.get_logical_bytes()).sum()
    }

    /// Estimated bytes of memory that the attributes occupy, heap included, as if they shared no entry.
    pub fn get_memory_bytes(&self) -> usize {
        let element_count: usize = self
            .iter()
            .filter(|(_, value)| value.is_array())
            .map(|(_, value)| value.get_elements().len())
            .sum();
        size_of::<Self>()
            + self.0.capacity() * size_of::<Arc<Entry>>()
            + self.len() * size_of::<([usize; 2], Entry)>()
            + element_count * size_of::<Value>()
            + self.get_logical_bytes()
    }

    fn find_index(&self, name: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|entry| entry.0.as_str().cmp(name))
    }
}

/// The last value of a repeated name wins.
impl<Name: Into<String>> FromIterator<(Name, Value)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (Name, Value)>>(entries: I) -> Self {
        let mut entries: Vec<Arc<Entry>> =
            entries.into_iter().map(|(name, value)| Arc::new((name.into(), value))).collect();
        // `collect` can reuse the allocation of a vector of whole entries.
        entries.shrink_to_fit();
        if !entries.is_sorted_by(|left, right| left.0 < right.0) {
            entries.reverse();
            entries.sort_by(|left, right| left.0.cmp(&right.0));
            entries.dedup_by(|left, right| left.0 == right.0);
        }
        Self(entries)
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::<Entry>::deserialize(deserializer)?.into_iter().collect())
    }
}
