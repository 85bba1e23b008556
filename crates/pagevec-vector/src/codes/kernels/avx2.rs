//! AVX2 versions of the kernels.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{PLANES_PER_SUM, PlaneTables, Prefetcher, TILE_ROW_COUNT, Tile, WeightedBand};

/// A byte shuffle has one table per 128 bits, so 32 rows are first transposed to one register per byte column.
///
/// # Safety
///
/// `tile.words` must hold `tables.len()` planes per row, and the padding.
#[target_feature(enable = "avx2")]
pub unsafe fn sum_table_entries(
    tile: Tile,
    tables: &[PlaneTables],
    next: &mut Prefetcher,
    sums: &mut [i32; TILE_ROW_COUNT],
) {
    let nibble_mask = _mm256_set1_epi8(15);
    let pass_count = tile.row_count.div_ceil(32);
    sums.fill(0);
    for (pass, sums) in sums.as_chunks_mut::<32>().0.iter_mut().enumerate().take(pass_count) {
        // The padding covers only 16 rows, so the high halves repeat the low ones if they have no row.
        let high_offset = if tile.row_count > 32 * pass + 16 { 16 } else { 0 };
        for (chunk_index, tables) in tables.chunks(PLANES_PER_SUM).enumerate() {
            // `pairs` sums whole 16-bit lanes, so the even rows are what remains after removing the odd ones.
            let (mut pairs, mut odd) = (_mm256_setzero_si256(), _mm256_setzero_si256());
            for (plane, tables) in tables.iter().enumerate() {
                next.prefetch_lines(8);
                let offset = (chunk_index * PLANES_PER_SUM + plane) * tile.row_count + 32 * pass;
                let mut rows = [_mm256_setzero_si256(); 16];
                for (row, words) in rows.iter_mut().enumerate() {
                    // SAFETY: the caller guarantees that the words and their padding cover the loads.
                    *words = unsafe {
                        let low = tile.words.as_ptr().cast::<__m128i>().add(offset + row);
                        _mm256_loadu2_m128i(low.add(high_offset), low)
                    };
                }
                let columns = interleave_bytes(interleave_bytes(interleave_bytes(interleave_bytes(rows))));
                for (columns, table) in columns.as_chunks::<4>().0.iter().zip(tables) {
                    let table: [__m128i; 8] = cast(*table);
                    for (column, &bytes) in columns.iter().enumerate() {
                        let low = _mm256_and_si256(bytes, nibble_mask);
                        let high = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), nibble_mask);
                        let entries = _mm256_add_epi8(
                            _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table[column]), low),
                            _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table[column + 4]), high),
                        );
                        pairs = _mm256_add_epi16(pairs, entries);
                        odd = _mm256_add_epi16(odd, _mm256_srli_epi16::<8>(entries));
                    }
                }
            }
            let totals: [[u16; 16]; 2] = cast([_mm256_sub_epi16(pairs, _mm256_slli_epi16::<8>(odd)), odd]);
            for (row, sum) in sums.iter_mut().enumerate() {
                *sum += i32::from(totals[row % 2][row / 2]);
            }
        }
    }
}

/// Interleaves the first eight registers with the others. Four rounds transpose the 16 by 16 bytes of each half.
#[inline]
#[target_feature(enable = "avx2")]
fn interleave_bytes(inputs: [__m256i; 16]) -> [__m256i; 16] {
    let mut outputs = inputs;
    for (index, pair) in outputs.as_chunks_mut().0.iter_mut().enumerate() {
        let (left, right) = (inputs[index], inputs[index + 8]);
        *pair = [_mm256_unpacklo_epi8(left, right), _mm256_unpackhi_epi8(left, right)];
    }
    outputs
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn compute_nibble_dot(codes: &[[u8; 64]], values: &[[i8; 128]]) -> i32 {
    let nibble_mask = _mm256_set1_epi8(15);
    let mut total = _mm256_setzero_si256();
    for (&codes, &values) in codes.iter().zip(values) {
        let (codes, values): ([__m256i; 2], [__m256i; 4]) = (cast(codes), cast(values));
        let mut products = _mm256_setzero_si256();
        for (half, codes) in codes.into_iter().enumerate() {
            let high_codes = _mm256_and_si256(_mm256_srli_epi16::<4>(codes), nibble_mask);
            let low = _mm256_maddubs_epi16(_mm256_and_si256(codes, nibble_mask), values[half]);
            let high = _mm256_maddubs_epi16(high_codes, values[half + 2]);
            products = _mm256_add_epi16(products, _mm256_add_epi16(low, high));
        }
        total = _mm256_add_epi32(total, _mm256_madd_epi16(products, _mm256_set1_epi16(1)));
    }
    cast::<__m256i, [i32; 8]>(total).iter().sum()
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_selected_values(words: &[[u32; 4]], planes: &[WeightedBand], bands: &[[i8; 128]]) -> i32 {
    let byte_indexes: __m256i = cast([[0u8; 8], [1; 8], [2; 8], [3; 8]]);
    let bit_masks: __m256i = cast([[1u8, 2, 4, 8, 16, 32, 64, 128]; 4]);
    let mut total = _mm256_setzero_si256();
    for (words, plane) in words.iter().zip(planes) {
        let mut sums = _mm256_setzero_si256();
        for (&word, values) in words.iter().zip(cast::<_, [__m256i; 4]>(bands[usize::from(plane.band)])) {
            let bytes = _mm256_shuffle_epi8(_mm256_set1_epi32(word as i32), byte_indexes);
            let bits = _mm256_min_epu8(_mm256_and_si256(bytes, bit_masks), _mm256_set1_epi8(1));
            sums = _mm256_add_epi16(sums, _mm256_maddubs_epi16(bits, values));
        }
        total = _mm256_add_epi32(total, _mm256_madd_epi16(sums, _mm256_set1_epi16(plane.weight.into())));
    }
    cast::<__m256i, [i32; 8]>(total).iter().sum()
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn select_at_most(values: &[f32; TILE_ROW_COUNT], limit: f32) -> u64 {
    let mut mask = 0;
    for (index, &values) in values.as_chunks::<8>().0.iter().enumerate() {
        let selected = _mm256_cmp_ps::<_CMP_NGT_UQ>(cast(values), _mm256_set1_ps(limit));
        mask |= (_mm256_movemask_ps(selected) as u64) << (8 * index);
    }
    mask
}
