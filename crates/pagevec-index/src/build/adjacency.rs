//! Lists of values in compressed sparse row form.

use std::sync::atomic::{AtomicU32, Ordering};

use rayon::prelude::*;

/// Fewest values that are worth a task of the thread pool when each costs a few nanoseconds.
const MIN_TASK_VALUE_COUNT: usize = 1 << 14;

/// One list of values for each index in `0..len()`, stored contiguously.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adjacency<T = u32> {
    offsets: Vec<u32>,
    values: Vec<T>,
}

impl<T> Default for Adjacency<T> {
    fn default() -> Self {
        Self { offsets: vec![0], values: Vec::new() }
    }
}

impl<T: Copy + Default + Send + Sync> Adjacency<T> {
    /// Computes `list_count` lists in parallel, `task_length` at a time. `fill_list` receives the scratch
    /// state of its task, an index and an empty list.
    pub(super) fn from_fn<S>(
        list_count: usize,
        task_length: usize,
        create_scratch: impl Fn() -> S + Sync + Send,
        fill_list: impl Fn(&mut S, u32, &mut Vec<T>) + Sync,
    ) -> Self {
        let tasks = (0..list_count.div_ceil(task_length)).into_par_iter();
        let parts = tasks.map_init(create_scratch, |scratch, task| {
            let (mut part, mut list) = (Self::default(), Vec::new());
            for index in task * task_length..list_count.min((task + 1) * task_length) {
                list.clear();
                fill_list(scratch, index as u32, &mut list);
                part.push(&list);
            }
            part.values.shrink_to_fit();
            part
        });
        Self::concatenate(parts.collect())
    }

    /// Joins the lists of `parts` in order.
    pub(super) fn concatenate(mut parts: Vec<Self>) -> Self {
        if parts.len() == 1 {
            return parts.remove(0);
        }
        let mut offsets = Vec::with_capacity(parts.iter().map(Self::len).sum::<usize>() + 1);
        offsets.push(0);
        let mut values = vec![T::default(); parts.iter().map(|part| part.values.len()).sum()];
        let (mut remainder, mut copies) = (&mut values[..], Vec::new());
        for part in parts {
            let first_offset = offsets[offsets.len() - 1];
            offsets.extend(part.offsets[1..].iter().map(|offset| first_offset + offset));
            copies.extend(remainder.split_off_mut(..part.values.len()).map(|target| (target, part.values)));
        }
        copies.into_par_iter().with_min_len(16).for_each(|(target, source)| target.copy_from_slice(&source));
        Self { offsets, values }
    }

    /// Returns the lists at `indexes`, in that order.
    pub(super) fn select_lists(&self, indexes: &[u32]) -> Self {
        let task_length = (MIN_TASK_VALUE_COUNT * self.len() / (self.values.len() + 1)).max(1);
        Self::from_fn(
            indexes.len(),
            task_length,
            || (),
            |(), index, list| {
                list.extend_from_slice(self.get(indexes[index as usize]));
            },
        )
    }

    /// Returns the list at `index`.
    #[inline]
    pub fn get(&self, index: u32) -> &[T] {
        &self.values[self.offsets[index as usize] as usize..self.offsets[index as usize + 1] as usize]
    }

    /// Returns the number of lists.
    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns whether there are no lists.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Iterates over the lists.
    pub fn iter(&self) -> impl Iterator<Item = &[T]> {
        (0..self.len() as u32).map(|index| self.get(index))
    }

    /// Returns the concatenation of all lists.
    pub fn get_values(&self) -> &[T] {
        &self.values
    }

    /// Returns the concatenation of all lists, mutably.
    pub(super) fn get_values_mut(&mut self) -> &mut [T] {
        &mut self.values
    }

    /// Appends a list.
    pub fn push(&mut self, list: &[T]) {
        self.values.extend_from_slice(list);
        self.offsets.push(self.values.len() as u32);
    }

    /// Returns the offsets of the lists, with one entry more than there are lists, and their values.
    pub(super) fn into_parts(self) -> (Vec<u32>, Vec<T>) {
        (self.offsets, self.values)
    }

    /// Borrows every list mutably.
    pub(super) fn split_lists_mut(&mut self) -> Vec<&mut [T]> {
        let mut remainder = &mut self.values[..];
        let lengths = self.offsets.windows(2).map(|pair| (pair[1] - pair[0]) as usize);
        lengths.map(|length| remainder.split_off_mut(..length).unwrap_or_default()).collect()
    }
}

impl Adjacency {
    /// Returns, for each key in `0..key_count`, its values in increasing order.
    ///
    /// `list_pairs` gives the `(key, value)` pairs of each source in `0..source_count`; it is called twice.
    pub(super) fn group_pairs<I: IntoIterator<Item = (u32, u32)>>(
        key_count: usize,
        source_count: usize,
        list_pairs: impl Fn(u32) -> I + Sync,
    ) -> Self {
        let create_counters = |count: usize| -> Vec<AtomicU32> {
            (0..count).into_par_iter().with_min_len(MIN_TASK_VALUE_COUNT).map(|_| AtomicU32::new(0)).collect()
        };
        let sources = (0..source_count as u32).into_par_iter().with_min_len(MIN_TASK_VALUE_COUNT / 8);
        let pairs = sources.flat_map_iter(&list_pairs);
        let mut cursors = create_counters(key_count);
        let advance = |cursor: &AtomicU32| cursor.fetch_add(1, Ordering::Relaxed) as usize;
        pairs.clone().for_each(|(key, _)| _ = advance(&cursors[key as usize]));
        let mut offsets = vec![0; key_count + 1];
        for (key, cursor) in cursors.iter_mut().enumerate() {
            offsets[key + 1] = offsets[key] + std::mem::replace(cursor.get_mut(), offsets[key]);
        }
        let values = create_counters(offsets[key_count] as usize);
        pairs
            .for_each(|(key, value)| values[advance(&cursors[key as usize])].store(value, Ordering::Relaxed));
        let min_task_length = MIN_TASK_VALUE_COUNT * key_count / (values.len() + 1);
        let mut groups = Self { offsets, values: values.into_iter().map(AtomicU32::into_inner).collect() };
        // The order of arrival depends on the threads.
        let lists = groups.split_lists_mut().into_par_iter();
        lists.with_min_len(min_task_length).for_each(|list| list.sort_unstable());
        groups
    }

    /// Renumbers the vertices of a graph: `order` maps new numbers to old ones, and `inverse` back.
    pub(super) fn renumber_vertices(&self, order: &[u32], inverse: &[u32]) -> Self {
        Self::from_fn(
            self.len(),
            MIN_TASK_VALUE_COUNT / 8,
            || (),
            |(), vertex, list| {
                list.extend(self.get(order[vertex as usize]).iter().map(|&target| inverse[target as usize]));
            },
        )
    }

    /// Returns the index of the list that contains each value. The values must be a permutation.
    pub(super) fn label_values(&self) -> Vec<u32> {
        let mut labels = vec![0; self.values.len()];
        for (list, label) in self.iter().zip(0..) {
            list.iter().for_each(|&value| labels[value as usize] = label);
        }
        labels
    }

    /// Returns, for each value in `0..value_count`, the indexes of the lists that contain it.
    pub(super) fn invert(&self, value_count: usize) -> Self {
        Self::group_pairs(value_count, self.len(), |index| {
            self.get(index).iter().map(move |&value| (value, index))
        })
    }
}

/// Returns `0..count`.
pub(super) fn list_indexes(count: usize) -> Vec<u32> {
    (0..count as u32).collect()
}

/// Returns the index of each value in `permutation`.
pub(super) fn invert_permutation(permutation: &[u32]) -> Vec<u32> {
    let mut indexes = vec![0; permutation.len()];
    permutation.iter().zip(0..).for_each(|(&value, index)| indexes[value as usize] = index);
    indexes
}

/// Returns how often each value in `0..label_count` occurs in `labels`.
pub(super) fn count_labels(labels: &[u32], label_count: usize) -> Vec<usize> {
    let mut counts = vec![0; label_count];
    labels.iter().for_each(|&label| counts[label as usize] += 1);
    counts
}
