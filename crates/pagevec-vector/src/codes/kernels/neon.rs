//! NEON versions of the kernels.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::{PLANES_PER_SUM, PlaneTables, Prefetcher, TILE_ROW_COUNT, Tile, WeightedBand};
use crate::neon::{add_dot_products, pack_comparisons};

/// # Safety
///
/// `tile.words` must hold `tables.len()` planes per row, and the padding.
#[target_feature(enable = "neon")]
pub unsafe fn sum_table_entries(
    tile: Tile,
    tables: &[PlaneTables],
    next: &mut Prefetcher,
    sums: &mut [i32; TILE_ROW_COUNT],
) {
    // SAFETY: the vectors cover at most 15 rows more than the tile has, which the padding allows.
    unsafe {
        match tile.row_count.div_ceil(16) {
            0 | 1 => sum_vectors::<1>(tile, tables, next, sums),
            2 => sum_vectors::<2>(tile, tables, next, sums),
            3 => sum_vectors::<3>(tile, tables, next, sums),
            _ => sum_vectors::<4>(tile, tables, next, sums),
        }
    }
}

/// A table lookup has one table per register, so 16 rows are first transposed to one register per byte column.
#[target_feature(enable = "neon")]
unsafe fn sum_vectors<const VECTOR_COUNT: usize>(
    tile: Tile,
    tables: &[PlaneTables],
    next: &mut Prefetcher,
    sums: &mut [i32; TILE_ROW_COUNT],
) {
    sums.fill(0);
    for (chunk_index, tables) in tables.chunks(PLANES_PER_SUM).enumerate() {
        let mut totals = [[vdupq_n_u16(0); 2]; VECTOR_COUNT];
        for (plane, tables) in tables.iter().enumerate() {
            for (vector_index, [low_total, high_total]) in totals.iter_mut().enumerate() {
                next.prefetch_lines(4);
                let offset =
                    4 * ((chunk_index * PLANES_PER_SUM + plane) * tile.row_count + 16 * vector_index);
                // SAFETY: the caller guarantees that the words and their padding cover the load.
                let rows =
                    unsafe { tile.words.as_ptr().add(offset).cast::<[uint8x16_t; 16]>().read_unaligned() };
                let columns = interleave_bytes(interleave_bytes(interleave_bytes(interleave_bytes(rows))));
                for (columns, table) in columns.as_chunks::<4>().0.iter().zip(tables) {
                    let table: [uint8x16_t; 8] = cast(*table);
                    for (column, &bytes) in columns.iter().enumerate() {
                        let entries = vaddq_u8(
                            vqtbl1q_u8(table[column], vandq_u8(bytes, vdupq_n_u8(15))),
                            vqtbl1q_u8(table[column + 4], vshrq_n_u8::<4>(bytes)),
                        );
                        *low_total = vaddw_u8(*low_total, vget_low_u8(entries));
                        *high_total = vaddw_high_u8(*high_total, entries);
                    }
                }
            }
        }
        for (sum, &total) in sums.iter_mut().zip(bytemuck::cast_slice::<_, u16>(&totals)) {
            *sum += i32::from(total);
        }
    }
}

/// Interleaves the first eight registers with the others. Four rounds transpose the 16 by 16 bytes.
#[inline]
#[target_feature(enable = "neon")]
fn interleave_bytes(inputs: [uint8x16_t; 16]) -> [uint8x16_t; 16] {
    let mut outputs = inputs;
    for (index, pair) in outputs.as_chunks_mut().0.iter_mut().enumerate() {
        let (left, right) = (inputs[index], inputs[index + 8]);
        *pair = [vzip1q_u8(left, right), vzip2q_u8(left, right)];
    }
    outputs
}

#[inline]
#[target_feature(enable = "dotprod")]
pub fn compute_nibble_dot(codes: &[[u8; 64]], values: &[[i8; 128]]) -> i32 {
    let mut totals = [vdupq_n_s32(0); 4];
    for (&codes, &values) in codes.iter().zip(values) {
        let (codes, values): ([uint8x16_t; 4], [int8x16_t; 8]) = (cast(codes), cast(values));
        for (index, total) in totals.iter_mut().enumerate() {
            *total = add_dot_products(*total, cast(vandq_u8(codes[index], vdupq_n_u8(15))), values[index]);
            *total = add_dot_products(*total, cast(vshrq_n_u8::<4>(codes[index])), values[index + 4]);
        }
    }
    vaddvq_s32(vaddq_s32(vaddq_s32(totals[0], totals[1]), vaddq_s32(totals[2], totals[3])))
}

#[inline]
#[target_feature(enable = "dotprod")]
pub fn sum_selected_values(words: &[[u32; 4]], planes: &[WeightedBand], bands: &[[i8; 128]]) -> i32 {
    let bit_masks: uint8x16_t = cast([[1u8, 2, 4, 8, 16, 32, 64, 128]; 2]);
    let mut total = vdupq_n_s32(0);
    for (&words, plane) in words.iter().zip(planes) {
        let values: [int8x16_t; 8] = cast(bands[usize::from(plane.band)]);
        // The test of a set bit gives -1.
        let mut negated_sums = vdupq_n_s32(0);
        for (index, values) in (0u8..8).zip(values) {
            let bytes = vqtbl1q_u8(cast(words), cast([[2 * index; 8], [2 * index + 1; 8]]));
            negated_sums = add_dot_products(negated_sums, cast(vtstq_u8(bytes, bit_masks)), values);
        }
        total = vmlsq_n_s32(total, negated_sums, plane.weight.into());
    }
    vaddvq_s32(total)
}

#[inline]
#[target_feature(enable = "neon")]
pub fn select_at_most(values: &[f32; TILE_ROW_COUNT], limit: f32) -> u64 {
    let mut above_mask = 0;
    for (index, &values) in values.as_chunks::<16>().0.iter().enumerate() {
        let results = cast::<_, [float32x4_t; 4]>(values).map(|values| vcgtq_f32(values, vdupq_n_f32(limit)));
        above_mask |= u64::from(pack_comparisons(results)) << (16 * index);
    }
    !above_mask
}
