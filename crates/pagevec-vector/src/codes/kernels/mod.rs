//! Integer kernels over codes. The portable versions here define the results.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod prefetcher;
#[cfg(test)]
mod tests;
mod tile;

pub use self::prefetcher::prefetch;
pub(super) use self::prefetcher::{Prefetcher, prefetch_element, prefetch_strided};
pub use self::tile::TILE_ROW_COUNT;
pub(super) use self::tile::{TABLE_BYTES_PER_WORD, TILE_PADDING, Tile, WORDS_PER_PLANE, WeightedBand};
use crate::{Cpu, InstructionSet};

/// The number of words whose table entries fit in a 16-bit sum.
const WORDS_PER_SUM: usize = 64;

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
        #[cfg(target_arch = "aarch64")]
        // SAFETY: as above.
        InstructionSet::Neon => unsafe { neon::sum_table_entries(tile, tables, next, sums) },
        _ => {
            for (row, sum) in sums[..tile.row_count].iter_mut().enumerate() {
                *sum = sum_row_entries(tile, tables, row);
            }
        }
    }
}

/// Returns the result of [`sum_table_entries`] for one `row`, and reads only its words.
#[inline]
pub(super) fn sum_row_entries(tile: Tile, tables: &[[u8; TABLE_BYTES_PER_WORD]], row: usize) -> i32 {
    let mut sum = 0;
    for (word_index, table) in tables.iter().enumerate() {
        let word = tile.words[word_index * tile.row_count + row];
        for (column, byte) in word.to_le_bytes().map(usize::from).into_iter().enumerate() {
            sum += i32::from(table[16 * column + (byte & 15)])
                + i32::from(table[64 + 16 * column + (byte >> 4)]);
        }
    }
    sum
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
        #[cfg(target_arch = "aarch64")]
        // SAFETY: as above.
        InstructionSet::Neon => unsafe { neon::compute_nibble_dot(codes, values) },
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

/// Returns [`compute_nibble_dot`] for each of the centroids `indexes` of `table`.
#[inline(always)]
pub(super) fn compute_nibble_dots(cpu: Cpu, table: &[u8], indexes: &[usize; 16], values: &[i8]) -> [i32; 16] {
    #[cfg(target_arch = "x86_64")]
    if cpu.get_instruction_set() == InstructionSet::Avx512 {
        // SAFETY: `cpu` proves support for the instruction set.
        return unsafe { avx512::compute_nibble_dots(table.as_chunks().0, indexes, values.as_chunks().0) };
    }
    let (mut sums, length) = ([0; 16], values.len() / 2);
    for (sum, index) in sums.iter_mut().zip(indexes) {
        *sum = compute_nibble_dot(cpu, &table[index * length..][..length], values);
    }
    sums
}

/// Returns the weighted sum, over `planes`, of the `values` of the plane's band whose bit is set in `words`.
#[inline(always)]
pub(super) fn sum_selected_values(cpu: Cpu, words: &[u32], planes: &[WeightedBand], values: &[i8]) -> i32 {
    let (words, bands) = (words.as_chunks::<WORDS_PER_PLANE>().0, values.as_chunks::<128>().0);
    match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves support for the instruction set.
        InstructionSet::Avx512 => unsafe { avx512::sum_selected_values(words, planes, bands) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        InstructionSet::Avx2 => unsafe { avx2::sum_selected_values(words, planes, bands) },
        #[cfg(target_arch = "aarch64")]
        // SAFETY: as above.
        InstructionSet::Neon => unsafe { neon::sum_selected_values(words, planes, bands) },
        _ => {
            let mut total = 0;
            for (words, plane) in words.iter().zip(planes) {
                let mut lanes = [0i32; 32];
                for (word, values) in words.iter().zip(bands[usize::from(plane.band)].as_chunks::<32>().0) {
                    for bit in 0..32 {
                        lanes[bit] += if word & (1 << bit) != 0 { i32::from(values[bit]) } else { 0 };
                    }
                }
                total += i32::from(plane.weight) * lanes.iter().sum::<i32>();
            }
            total
        }
    }
}

/// Returns a mask of the `values` that are not above `limit`.
#[inline]
pub(super) fn select_at_most(cpu: Cpu, values: &[f32; TILE_ROW_COUNT], limit: f32) -> u64 {
    match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves support for the instruction set, which includes AVX2.
        InstructionSet::Avx512 | InstructionSet::Avx2 => unsafe { avx2::select_at_most(values, limit) },
        #[cfg(target_arch = "aarch64")]
        // SAFETY: `cpu` proves support for the instruction set.
        InstructionSet::Neon => unsafe { neon::select_at_most(values, limit) },
        _ => {
            !values.iter().enumerate().fold(0, |mask, (bit, &value)| mask | (u64::from(value > limit) << bit))
        }
    }
}
