//! Lists of `u32` values in compressed sparse row form.

/// One list of `u32` values for each index in `0..len()`, stored contiguously.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adjacency {
    offsets: Vec<usize>,
    values: Vec<u32>,
}

impl Default for Adjacency {
    fn default() -> Self {
        Self { offsets: vec![0], values: Vec::new() }
    }
}

impl Adjacency {
    /// Returns the list at `index`.
    pub fn get(&self, index: u32) -> &[u32] {
        &self.values[self.offsets[index as usize]..self.offsets[index as usize + 1]]
    }

    /// Returns the number of lists.
    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns whether there are no lists.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the concatenation of all lists.
    pub fn values(&self) -> &[u32] {
        &self.values
    }

    /// Appends a list.
    pub fn push(&mut self, list: &[u32]) {
        self.values.extend_from_slice(list);
        self.offsets.push(self.values.len());
    }
}
