//! Lossless compression of byte strings that contain marked rows, with random access.
//!
//! A row that equals the generated one is replaced by its index. All other bytes are *literals*. The encoding
//! consists of these little-endian fields:
//!
//! - the block count, as `u64`;
//! - for each block and for the end, its offset in the content and among the blocks, as `u64`;
//! - the blocks. Each is a zstd frame with its row and literal counts as `u16`, one *reference* per row, and the literals.
//!   A reference has the number of literals before the row in 2 bytes, and its index in 5. They are transposed.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::{Compressor, Decompressor};

use crate::Generator;
use crate::mark::{INDEX_BYTES, read_mark};

/// A block ends after the row with which its content reaches this length.
const BLOCK_CONTENT_BYTES: usize = 256 << 10;
const MAX_BLOCK_LITERAL_BYTES: usize = 32 << 10;
const GAP_BYTES: usize = 2;
const REFERENCE_BYTES: usize = GAP_BYTES + INDEX_BYTES;
const DIRECTORY_ENTRY_BYTES: u64 = 16;
const COMPRESSION_LEVEL: i32 = 1;
/// Several times the rows that one indexer builds at once.
const HASH_CACHE_LENGTH: usize = 1 << 23;

/// Generates and recognizes the rows of a generator that has `marks_rows`. It takes 64 MiB.
pub struct RowDictionary {
    generator: Generator,
    /// The XXH3 of recently generated rows, direct-mapped by index. A build reads a row once and writes it five
    /// times, and hashing takes a thirtieth of the time of generating.
    row_hashes: Vec<AtomicU64>,
}

impl RowDictionary {
    pub fn new(generator: Generator) -> Self {
        Self { generator, row_hashes: (0..HASH_CACHE_LENGTH).map(|_| AtomicU64::new(0)).collect() }
    }

    fn get_row_bytes(&self) -> usize {
        4 * self.generator.get_dimension()
    }

    fn get_hash_slot(&self, index: u64) -> &AtomicU64 {
        &self.row_hashes[index as usize % HASH_CACHE_LENGTH]
    }

    fn generate_row(&self, index: u64) -> Vec<f32> {
        let row = self.generator.generate_row(index);
        self.get_hash_slot(index).store(xxh3_64(bytemuck::cast_slice(&row)), Ordering::Relaxed);
        row
    }

    fn find_row_index(&self, bytes: &[u8]) -> Option<u64> {
        read_mark(bytes).filter(|&index| {
            self.get_hash_slot(index).load(Ordering::Relaxed) == xxh3_64(bytes)
                || bytemuck::cast_slice::<f32, u8>(&self.generate_row(index)) == bytes
        })
    }

    /// Returns the content for which [`read_slice`] has returned `slice`.
    pub fn decode_slice(&self, slice: &[u8]) -> io::Result<Vec<u8>> {
        let range = parse_integer(&slice[..8]) as usize..parse_integer(&slice[8..16]) as usize;
        let block_count = parse_integer(&slice[16..24]) as usize;
        let max_row_count = BLOCK_CONTENT_BYTES.div_ceil(self.get_row_bytes());
        let max_block_bytes = 4 + max_row_count * REFERENCE_BYTES + MAX_BLOCK_LITERAL_BYTES;
        let blocks = Decompressor::new()?.decompress(&slice[24..], block_count * max_block_bytes)?;
        let mut remaining_bytes = &blocks[..];
        let mut take_bytes = |length| remaining_bytes.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof);
        let mut output = RangeWriter { bytes: Vec::with_capacity(range.len()), range, offset: 0 };
        for _ in 0..block_count {
            let row_count = parse_integer(take_bytes(2)?) as usize;
            let mut literal_count = parse_integer(take_bytes(2)?) as usize;
            let references = take_bytes(row_count * REFERENCE_BYTES)?;
            for row in 0..row_count {
                let reference: [u8; REFERENCE_BYTES] =
                    std::array::from_fn(|byte| references[byte * row_count + row]);
                let gap_length = parse_integer(&reference[..GAP_BYTES]) as usize;
                output.append_bytes(take_bytes(gap_length)?);
                literal_count -= gap_length;
                let overlap = output.advance_offset(self.get_row_bytes());
                if !overlap.is_empty() {
                    let vector = self.generate_row(parse_integer(&reference[GAP_BYTES..]));
                    output.bytes.extend_from_slice(&bytemuck::cast_slice(&vector)[overlap]);
                }
            }
            output.append_bytes(take_bytes(literal_count)?);
        }
        Ok(output.bytes)
    }
}

/// Collects the bytes of a stream that are within `range`.
struct RangeWriter {
    range: Range<usize>,
    offset: usize,
    bytes: Vec<u8>,
}

impl RangeWriter {
    /// Returns those of the next `length` bytes that are within `range`, relative to the first.
    fn advance_offset(&mut self, length: usize) -> Range<usize> {
        let clamp_offset = |offset: usize| offset.saturating_sub(self.offset).min(length);
        let overlap = clamp_offset(self.range.start)..clamp_offset(self.range.end);
        self.offset += length;
        overlap
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        let overlap = self.advance_offset(bytes.len());
        self.bytes.extend_from_slice(&bytes[overlap]);
    }
}

/// Encodes content that arrives in chunks of any length.
pub struct RowEncoder {
    dictionary: Arc<RowDictionary>,
    /// The end of the content, in which an incomplete row may start.
    pending: Vec<u8>,
    writer: BlockWriter,
}

impl RowEncoder {
    pub fn new(dictionary: Arc<RowDictionary>) -> Self {
        let writer = BlockWriter {
            row_bytes: dictionary.get_row_bytes(),
            compressor: Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"),
            directory: vec![BlockOffsets::default()],
            ..BlockWriter::default()
        };
        Self { dictionary, pending: Vec::new(), writer }
    }

    /// Appends `bytes` to the content.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.pending.extend_from_slice(bytes);
        let row_bytes = self.dictionary.get_row_bytes();
        let mut literal_start = 0;
        let mut offset = 0;
        while let Some(candidate) = self.pending.get(offset..offset + row_bytes) {
            let Some(index) = self.dictionary.find_row_index(candidate) else {
                offset += 1;
                continue;
            };
            self.writer.append_literals(&self.pending[literal_start..offset]);
            self.writer.append_row(index);
            offset += row_bytes;
            literal_start = offset;
        }
        self.writer.append_literals(&self.pending[literal_start..offset]);
        self.pending.drain(..offset);
    }

    /// Returns the encoding of the content.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.writer.append_literals(&self.pending);
        self.writer.finish_block();
        let directory = &self.writer.directory;
        let offsets = directory.iter().flat_map(|offsets| [offsets.content, offsets.encoding]);
        let header = std::iter::once(directory.len() as u64 - 1).chain(offsets);
        [header.flat_map(u64::to_le_bytes).collect(), self.writer.frames].concat()
    }
}

#[derive(Clone, Copy, Default)]
struct BlockOffsets {
    content: u64,
    encoding: u64,
}

#[derive(Default)]
struct BlockWriter {
    row_bytes: usize,
    compressor: Compressor<'static>,
    directory: Vec<BlockOffsets>,
    frames: Vec<u8>,
    /// This and the following fields describe the open block.
    references: Vec<u64>,
    literals: Vec<u8>,
    /// The length of `literals` at the last row.
    gap_start: usize,
}

impl BlockWriter {
    fn count_block_bytes(&self) -> usize {
        self.literals.len() + self.references.len() * self.row_bytes
    }

    fn append_literals(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(MAX_BLOCK_LITERAL_BYTES) {
            if self.literals.len() + chunk.len() > MAX_BLOCK_LITERAL_BYTES {
                self.finish_block();
            }
            self.literals.extend_from_slice(chunk);
        }
    }

    fn append_row(&mut self, index: u64) {
        self.references.push(index << (8 * GAP_BYTES) | (self.literals.len() - self.gap_start) as u64);
        self.gap_start = self.literals.len();
        if self.count_block_bytes() >= BLOCK_CONTENT_BYTES {
            self.finish_block();
        }
    }

    fn finish_block(&mut self) {
        let mut block =
            [self.references.len(), self.literals.len()].map(|count| (count as u16).to_le_bytes()).concat();
        for byte in 0..REFERENCE_BYTES {
            block.extend(self.references.iter().map(|reference| reference.to_le_bytes()[byte]));
        }
        block.extend_from_slice(&self.literals);
        self.frames.extend(self.compressor.compress(&block).expect("the output buffer has zstd's bound"));
        let content = self.directory[self.directory.len() - 1].content + self.count_block_bytes() as u64;
        self.directory.push(BlockOffsets { content, encoding: self.frames.len() as u64 });
        self.references.clear();
        self.literals.clear();
        self.gap_start = 0;
    }
}

fn parse_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Returns the part of an encoding from which [`RowDictionary::decode_slice`] restores `range` of the content, which
/// must lie within it: the range relative to its first block and the block count as `u64`, and the blocks.
///
/// `read_at(buffer, offset)` fills `buffer` from the output of a [`RowEncoder`].
pub fn read_slice(
    read_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
    range: Range<u64>,
) -> io::Result<Vec<u8>> {
    let read_bytes = |offset: u64, length: u64| {
        let mut buffer = vec![0; length as usize];
        read_at(&mut buffer, offset).map(|()| buffer)
    };
    let directory_bytes = (parse_integer(&read_bytes(0, 8)?) + 1) * DIRECTORY_ENTRY_BYTES;
    let directory: Vec<_> = read_bytes(8, directory_bytes)?
        .chunks(DIRECTORY_ENTRY_BYTES as usize)
        .map(|entry| BlockOffsets {
            content: parse_integer(&entry[..8]),
            encoding: parse_integer(&entry[8..]),
        })
        .collect();
    let first_block = directory.partition_point(|offsets| offsets.content <= range.start) - 1;
    let end_block = directory.partition_point(|offsets| offsets.content < range.end).max(first_block);
    let start = directory[first_block];
    let frames =
        read_bytes(8 + directory_bytes + start.encoding, directory[end_block].encoding - start.encoding)?;
    let header = [range.start - start.content, range.end - start.content, (end_block - first_block) as u64];
    Ok([header.map(u64::to_le_bytes).as_flattened(), &frames].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GeneratorOptions;

    #[test]
    fn restores_ranges_with_unaligned_modified_and_truncated_rows() {
        let options = GeneratorOptions { dimension: 100, marks_rows: true, ..Default::default() };
        let dictionary = Arc::new(RowDictionary::new(Generator::with_options(options)));
        let (mut content, mut intact_row_count) = (Vec::new(), 0);
        for index in 0..2001 {
            content.extend(std::iter::repeat_n(index as u8, index % 7));
            let mut row: Vec<u8> =
                bytemuck::cast_slice(&dictionary.generator.generate_row((index as u64) << 24)).to_vec();
            match index % 10 {
                0 => row.truncate(index % 399),
                1 => row[index % 400] ^= 1,
                _ => intact_row_count += 1,
            }
            content.extend(row);
        }
        // Literals that span blocks, and a modified copy of a row whose hash is cached.
        content
            .extend((0..20_000).flat_map(|counter| crate::generator::hash_counter(0, counter).to_le_bytes()));
        content.extend(bytemuck::cast_slice::<f32, u8>(&dictionary.generate_row(7)));
        *content.last_mut().unwrap() ^= 1;
        for chunk_length in [1, 399, 70_001, content.len()] {
            let mut encoder = RowEncoder::new(dictionary.clone());
            content.chunks(chunk_length).for_each(|chunk| encoder.append_bytes(chunk));
            let encoding = encoder.into_bytes();
            assert!(encoding.len() < content.len() - intact_row_count * (400 - REFERENCE_BYTES));
            let read_at = |buffer: &mut [u8], offset: u64| {
                buffer.copy_from_slice(&encoding[offset as usize..][..buffer.len()]);
                Ok(())
            };
            let boundary = parse_integer(&encoding[8 + DIRECTORY_ENTRY_BYTES as usize..][..8]) as usize;
            for start in (0..content.len()).step_by(49_999).chain(boundary - 1..boundary + 2) {
                for length in [0, 1, 400, 5003, content.len()] {
                    let end = content.len().min(start + length);
                    let slice = read_slice(read_at, start as u64..end as u64).unwrap();
                    let decoded = dictionary.decode_slice(&slice).unwrap();
                    assert!(decoded == content[start..end], "range {start}..{end} differs");
                }
            }
        }
    }
}
