//! A merge sort of fixed-size records in temporary files, with sequential I/O and bounded memory. Its functions block.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::sync::Once;

use bytemuck::Pod;
use tempfile::SpooledTempFile;

use crate::output::eprint_line;

/// This many files of one size are merged, so the number of open files is logarithmic in the number of records.
const MERGE_FILE_COUNT: usize = 32;
const FILE_BUFFER_BYTES: usize = 64 << 10;

type SortedRun<T> = Box<dyn Iterator<Item = io::Result<T>> + Send>;

pub struct ExternalSorter<T> {
    buffer: Vec<T>,
    max_buffered_count: usize,
    /// The sorted files, by the number of merges that their records have had.
    levels: Vec<Vec<SortedRun<T>>>,
}

impl<T: Pod + Ord + Send> ExternalSorter<T> {
    /// Records beyond `memory_bytes` go to temporary files.
    pub fn new(memory_bytes: usize) -> Self {
        Self { buffer: Vec::new(), max_buffered_count: memory_bytes / size_of::<T>(), levels: Vec::new() }
    }

    pub fn add_record(&mut self, record: T) -> io::Result<()> {
        self.buffer.push(record);
        if self.buffer.len() < self.max_buffered_count {
            return Ok(());
        }
        self.buffer.sort_unstable();
        let mut run = write_run(self.buffer.drain(..).map(Ok))?;
        for runs in &mut self.levels {
            runs.push(run);
            if runs.len() < MERGE_FILE_COUNT {
                return Ok(());
            }
            run = write_run(SortedRecords::merge_runs(std::mem::take(runs))?)?;
        }
        self.levels.push(vec![run]);
        Ok(())
    }

    pub fn sort_records(mut self) -> io::Result<SortedRecords<T>> {
        self.buffer.sort_unstable();
        let mut runs = Vec::from_iter(self.levels.into_iter().flatten());
        runs.push(Box::new(self.buffer.into_iter().map(Ok)));
        SortedRecords::merge_runs(runs)
    }
}

/// Stores `records` in an unnamed file, or in memory if the temporary directory is not writable.
fn write_run<T: Pod>(records: impl Iterator<Item = io::Result<T>>) -> io::Result<SortedRun<T>> {
    let mut file = SpooledTempFile::new(usize::MAX);
    if let Err(error) = file.roll() {
        static WARNING: Once = Once::new();
        let directory = std::env::temp_dir();
        WARNING.call_once(|| {
            eprint_line!(
                "warning: comparing rows in memory, because TMPDIR, {}, is not writable: {error}",
                directory.display()
            )
        });
    }
    let mut writer = BufWriter::with_capacity(FILE_BUFFER_BYTES, file);
    for record in records {
        writer.write_all(bytemuck::bytes_of(&record?))?;
    }
    let mut reader = BufReader::with_capacity(FILE_BUFFER_BYTES, writer.into_inner()?);
    reader.rewind()?;
    Ok(Box::new(std::iter::from_fn(move || read_record(&mut reader).transpose())))
}

fn read_record<T: Pod>(reader: &mut BufReader<SpooledTempFile>) -> io::Result<Option<T>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut record = T::zeroed();
    reader.read_exact(bytemuck::bytes_of_mut(&mut record))?;
    Ok(Some(record))
}

/// The records of several sorted runs, in ascending order.
pub struct SortedRecords<T> {
    runs: Vec<SortedRun<T>>,
    /// The next record of each run that has one, with the index of the run.
    next_records: BinaryHeap<Reverse<(T, usize)>>,
}

impl<T: Ord> SortedRecords<T> {
    fn merge_runs(runs: Vec<SortedRun<T>>) -> io::Result<Self> {
        let mut records = Self { runs, next_records: BinaryHeap::new() };
        (0..records.runs.len()).try_for_each(|run_index| records.advance_run(run_index))?;
        Ok(records)
    }

    fn advance_run(&mut self, run_index: usize) -> io::Result<()> {
        let record = self.runs[run_index].next().transpose()?;
        self.next_records.extend(record.map(|record| Reverse((record, run_index))));
        Ok(())
    }

    pub fn peek_record(&self) -> Option<&T> {
        self.next_records.peek().map(|Reverse((record, _))| record)
    }
}

impl<T: Ord> Iterator for SortedRecords<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        let Reverse((record, run_index)) = self.next_records.pop()?;
        Some(self.advance_run(run_index).map(|()| record))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_sorted_with_a_bounded_buffer_and_few_files() {
        const BUFFERED_COUNT: usize = 4;
        for (record_count, expected_level_count) in [(0, 0), (3, 0), (4, 1), (127, 1), (128, 2), (4500, 3)] {
            let mut records = Vec::from_iter((0..record_count).map(|index: u64| index * index % 1009));
            let mut sorter = ExternalSorter::new(BUFFERED_COUNT * size_of::<u64>());
            for &record in &records {
                sorter.add_record(record).unwrap();
                assert!(sorter.buffer.len() < BUFFERED_COUNT);
                assert!(sorter.levels.iter().all(|runs| runs.len() < MERGE_FILE_COUNT));
            }
            assert_eq!(sorter.levels.len(), expected_level_count);
            records.sort_unstable();
            assert_eq!(sorter.sort_records().unwrap().collect::<io::Result<Vec<_>>>().unwrap(), records);
        }
    }
}
