//! Integer kernels over codes. The portable versions here define the results.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use crate::Cpu;
#[cfg(target_arch = "x86_64")]
use crate::InstructionSet;

/// The maximum number of rows in a tile.
pub const TILE_ROW_COUNT: usize = 64;
/// Kernels may load, and then ignore, this many words past the end of a tile.
pub(super) const TILE_PADDING: usize = 64;
/// Eight tables of 16 entries serve the eight nibbles of a code word.
pub(super) const TABLE_BYTES_PER_WORD: usize = 128;
const CACHE_LINE_BYTES: usize = 64;

/// The sign bits of up to [`TILE_ROW_COUNT`] rows.
#[derive(Clone, Copy)]
pub(super) struct Tile<'a> {
    /// Word `w` of row `r` is at `w * row_count + r`. At least [`TILE_PADDING`] words follow.
    pub words: &'a [u32],
    pub row_count: usize,
}

/// Sums, for each row of `tile`, the table entries that its nibbles select. Other sums are unspecified.
///
/// Meanwhile advances `next` by about as many cache lines as the tile has.
#[inline]
pub(super) fn sum_table_entries(
    cpu: Cpu,
    tile: Tile,
    tables: &[[u8; TABLE_BYTES_PER_WORD]],
    next: &mut Prefetcher,
    sums: &mut [i32; TILE_ROW_COUNT],
) {
    assert!(
        tile.row_count <= TILE_ROW_COUNT && tile.words.len() >= tables.len() * tile.row_count + TILE_PADDING
    );
    match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves support for the instruction set, and the tile's padding is asserted above.
        InstructionSet::Avx512 => unsafe { avx512::sum_table_entries(tile, tables, next, sums) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        InstructionSet::Avx2 => unsafe { avx2::sum_table_entries(tile, tables, next, sums) },
        _ => {
            sums.fill(0);
            for (words, table) in tile.words.chunks_exact(tile.row_count).zip(tables) {
                for (sum, word) in sums.iter_mut().zip(words) {
                    for (column, byte) in word.to_le_bytes().map(usize::from).into_iter().enumerate() {
                        *sum += i32::from(table[16 * column + (byte & 15)]);
                        *sum += i32::from(table[64 + 16 * column + (byte >> 4)]);
                    }
                }
            }
        }
    }
}

/// Returns the dot product of 4-bit centroid `codes` and `values`.
#[inline(always)]
pub(super) fn compute_nibble_dot(cpu: Cpu, codes: &[u8], values: &[i8]) -> i32 {
    let (codes, values) = (codes.as_chunks::<64>().0, values.as_chunks::<128>().0);
    match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves support for the instruction set.
        InstructionSet::Avx512 => unsafe { avx512::compute_nibble_dot(codes, values) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        InstructionSet::Avx2 => unsafe { avx2::compute_nibble_dot(codes, values) },
        _ => {
            let mut sum = 0;
            for (codes, values) in codes.iter().zip(values) {
                for (index, code) in codes.iter().enumerate() {
                    let low = i16::from(code & 15) * i16::from(values[index]);
                    sum += i32::from(low + i16::from(code >> 4) * i16::from(values[index + 64]));
                }
            }
            sum
        }
    }
}

/// Returns the sum of the `values` whose bit is set in `words`.
#[inline]
pub(super) fn sum_selected_values(cpu: Cpu, words: &[u32], values: &[i8]) -> i32 {
    #[cfg(target_arch = "x86_64")]
    if cpu.get_instruction_set() == InstructionSet::Avx512 {
        // SAFETY: `cpu` proves support for the instruction set.
        return unsafe { avx512::sum_selected_values(words.as_chunks().0, values.as_chunks().0) };
    }
    cpu.vectorize(
        #[inline(always)]
        || {
            let mut lanes = [0i32; 32];
            for (word, values) in words.iter().zip(values.as_chunks::<32>().0) {
                for bit in 0..32 {
                    lanes[bit] += if word & (1 << bit) != 0 { i32::from(values[bit]) } else { 0 };
                }
            }
            lanes.iter().sum()
        },
    )
}

/// Returns a mask of the `values` that are not above `limit`.
#[inline]
pub(super) fn select_at_most(cpu: Cpu, values: &[f32; TILE_ROW_COUNT], limit: f32) -> u64 {
    match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves support for the instruction set, which includes AVX2.
        InstructionSet::Avx512 | InstructionSet::Avx2 => unsafe { avx2::select_at_most(values, limit) },
        _ => {
            !values.iter().enumerate().fold(0, |mask, (bit, &value)| mask | (u64::from(value > limit) << bit))
        }
    }
}

/// Starts loading `values` into the cache.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    Prefetcher::new(values).finish();
}

/// Loads a range of memory into the cache a few lines at a time, so that loading overlaps computation.
pub(super) struct Prefetcher {
    next_line: *const u8,
    end: *const u8,
}

impl Prefetcher {
    #[inline(always)]
    pub fn new<T>(values: &[T]) -> Self {
        let range = values.as_ptr_range();
        let start = range.start.cast::<u8>();
        Self { next_line: start.wrapping_sub(start.addr() % CACHE_LINE_BYTES), end: range.end.cast() }
    }

    #[inline(always)]
    fn prefetch_lines(&mut self, line_count: usize) {
        if self.next_line < self.end {
            for _ in 0..line_count {
                prefetch_line(self.next_line);
                self.next_line = self.next_line.wrapping_add(CACHE_LINE_BYTES);
            }
        }
    }

    /// Loads the remaining lines.
    #[inline(always)]
    pub fn finish(mut self) {
        while self.next_line < self.end {
            self.prefetch_lines(1);
        }
    }
}

#[inline(always)]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no effect but on the cache.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
