//! Register-tiled 8-bit matrix products. All instruction sets compute the same integers.
#![allow(unsafe_code)]

use super::QUAD_LENGTH;
use crate::{Cpu, InstructionSet};

/// Columns in a panel: the 32-bit lanes of a 512-bit register.
pub const LANE_COUNT: usize = 16;
/// Rows in a tile. With four panels this takes 24 of the 32 registers as accumulators.
pub const TILE_ROW_COUNT: usize = 6;
/// Most panels in a tile.
pub const MAX_TILE_PANEL_COUNT: usize = 4;
/// Added to each packed code, because VNNI multiplies unsigned by signed bytes.
const COLUMN_OFFSET: i32 = 128;

/// Four consecutive codes of each of 16 columns, plus [`COLUMN_OFFSET`].
#[derive(Clone, Copy, Debug)]
#[repr(C, align(64))]
pub struct Quads([[u8; QUAD_LENGTH]; LANE_COUNT]);

/// The products of the rows of a tile with the columns of one panel.
pub type PanelProducts = [[i32; LANE_COUNT]; TILE_ROW_COUNT];

/// Transposes 16 rows of equal length into a panel at the end of `panels`.
pub fn append_panel(cpu: Cpu, rows: [&[i8]; LANE_COUNT], panels: &mut Vec<Quads>) {
    let rows = rows.map(|row| bytemuck::cast_slice::<i8, u8>(row).as_chunks::<QUAD_LENGTH>().0);
    let first_quad = match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves AVX-512 support.
        InstructionSet::Avx512 => unsafe { x86::append_panel_avx512(&rows, panels) },
        _ => 0,
    };
    let quads = first_quad..rows[0].len();
    panels.extend(quads.map(|quad| Quads(rows.map(|row| row[quad].map(|code| code ^ 0x80)))));
}

/// Returns what [`multiply_tile`] adds to every product of a row whose codes sum to `code_sum`.
#[inline(always)]
pub fn get_product_offset(cpu: Cpu, code_sum: i32) -> i32 {
    if cpu.get_instruction_set() == InstructionSet::Avx2 { 0 } else { COLUMN_OFFSET * code_sum }
}

/// Multiplies `rows` with `products.len()` consecutive panels. Codes must not be -128.
///
/// Panics unless there are 1 to [`MAX_TILE_PANEL_COUNT`] panels, each as long as a row.
pub fn multiply_tile(
    cpu: Cpu,
    panels: &[Quads],
    rows: [&[i8]; TILE_ROW_COUNT],
    products: &mut [PanelProducts],
) {
    let quad_count = rows[0].len() / QUAD_LENGTH;
    assert!(
        (1..=MAX_TILE_PANEL_COUNT).contains(&products.len()),
        "panel count {} is outside 1..={MAX_TILE_PANEL_COUNT}",
        products.len()
    );
    assert_eq!(panels.len(), products.len() * quad_count);
    let rows = rows.map(|row| &row.as_chunks::<QUAD_LENGTH>().0[..quad_count]);
    match cpu.get_instruction_set() {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `cpu` proves AVX-512 support, and the panel count and lengths were checked above.
        InstructionSet::Avx512 => unsafe {
            match products.len() {
                1 => x86::multiply_tile_avx512::<1>(panels, rows, products),
                2 => x86::multiply_tile_avx512::<2>(panels, rows, products),
                3 => x86::multiply_tile_avx512::<3>(panels, rows, products),
                _ => x86::multiply_tile_avx512::<MAX_TILE_PANEL_COUNT>(panels, rows, products),
            }
        },
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx2 => {
            for (panel, products) in panels.chunks(quad_count).zip(products) {
                // SAFETY: `cpu` proves AVX2 support.
                unsafe { x86::multiply_panel_avx2(panel, rows, products) };
            }
        }
        _ => {
            for (panel, products) in panels.chunks(quad_count).zip(products) {
                *products = rows.map(|row| multiply_row_portable(panel, row));
            }
        }
    }
}

fn multiply_row_portable(panel: &[Quads], row: &[[i8; QUAD_LENGTH]]) -> [i32; LANE_COUNT] {
    let mut sums = [[0i32; QUAD_LENGTH]; LANE_COUNT];
    for (quads, codes) in panel.iter().zip(row) {
        for (sums, column_codes) in sums.iter_mut().zip(&quads.0) {
            for index in 0..QUAD_LENGTH {
                sums[index] += i32::from(i16::from(column_codes[index]) * i16::from(codes[index]));
            }
        }
    }
    sums.map(|sums| sums.iter().sum())
}

/// Returns a mask with bit `i` set if `values[i] <= max(limits[i], common_limit)`.
#[inline(always)]
pub fn compare_lanes(values: &[f32; LANE_COUNT], limits: &[f32; LANE_COUNT], common_limit: f32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::*;
        // SAFETY: SSE2 is part of the x86-64 baseline, and each load covers 4 of the 16 lanes.
        unsafe {
            let compare = |lane: usize| {
                let limits = _mm_max_ps(_mm_loadu_ps(limits.as_ptr().add(lane)), _mm_set1_ps(common_limit));
                _mm_castps_si128(_mm_cmple_ps(_mm_loadu_ps(values.as_ptr().add(lane)), limits))
            };
            let (low, high) =
                (_mm_packs_epi32(compare(0), compare(4)), _mm_packs_epi32(compare(8), compare(12)));
            _mm_movemask_epi8(_mm_packs_epi16(low, high)) as u32
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    (0..LANE_COUNT).map(|lane| u32::from(values[lane] <= limits[lane].max(common_limit)) << lane).sum()
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    type TileRows<'a> = [&'a [[i8; QUAD_LENGTH]]; TILE_ROW_COUNT];

    /// Transposes squares of 16 by 16 quads. Returns the number of quads done; a shorter tail is left over.
    #[target_feature(enable = "avx512f")]
    pub fn append_panel_avx512(rows: &[&[[u8; QUAD_LENGTH]]; LANE_COUNT], panels: &mut Vec<Quads>) -> usize {
        let low_indexes: __m512i = cast([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23i32]);
        let high_indexes = _mm512_add_epi32(low_indexes, _mm512_set1_epi32(8));
        let square_count = rows[0].len() / LANE_COUNT;
        for square in 0..square_count {
            let mut registers = [_mm512_set1_epi8(i8::MIN); LANE_COUNT];
            for (register, row) in registers.iter_mut().zip(rows) {
                *register = _mm512_xor_si512(*register, cast(row.as_chunks::<LANE_COUNT>().0[square]));
            }
            // Four perfect shuffles rotate the 8-bit element index by 4 bits, which is a transposition.
            for _ in 0..4 {
                let inputs = registers;
                for index in 0..LANE_COUNT / 2 {
                    let (first, second) = (inputs[index], inputs[index + LANE_COUNT / 2]);
                    registers[2 * index] = _mm512_permutex2var_epi32(first, low_indexes, second);
                    registers[2 * index + 1] = _mm512_permutex2var_epi32(first, high_indexes, second);
                }
            }
            panels.extend(registers.iter().map(|&register| Quads(cast(register))));
        }
        square_count * LANE_COUNT
    }

    /// # Safety
    ///
    /// All rows must have equal length, and `panels` must be `PANEL_COUNT` times as long.
    #[target_feature(enable = "avx512f,avx512vnni")]
    pub unsafe fn multiply_tile_avx512<const PANEL_COUNT: usize>(
        panels: &[Quads],
        rows: TileRows,
        products: &mut [PanelProducts],
    ) {
        let quad_count = rows[0].len();
        let mut sums = [[_mm512_setzero_si512(); TILE_ROW_COUNT]; PANEL_COUNT];
        for quad in 0..quad_count {
            let mut columns = [_mm512_setzero_si512(); PANEL_COUNT];
            for (panel, columns) in columns.iter_mut().enumerate() {
                // SAFETY: `panels` has `PANEL_COUNT * quad_count` elements.
                *columns = cast(unsafe { panels.get_unchecked(panel * quad_count + quad) }.0);
            }
            for (index, row) in rows.iter().enumerate() {
                // SAFETY: every row has `quad_count` elements.
                let codes = _mm512_set1_epi32(cast(unsafe { *row.get_unchecked(quad) }));
                for (sums, &columns) in sums.iter_mut().zip(&columns) {
                    sums[index] = _mm512_dpbusd_epi32(sums[index], columns, codes);
                }
            }
        }
        for (products, sums) in products[..PANEL_COUNT].iter_mut().zip(sums) {
            for (products, sum) in products.iter_mut().zip(sums) {
                *products = cast(sum);
            }
        }
    }

    /// `vpmaddubsw` saturates on offset codes, so this removes the offset and multiplies magnitudes.
    #[target_feature(enable = "avx2")]
    pub fn multiply_panel_avx2(panel: &[Quads], rows: TileRows, products: &mut PanelProducts) {
        let rows = rows.map(|row| &row[..panel.len()]);
        for half in 0..2 {
            let mut sums = [_mm256_setzero_si256(); TILE_ROW_COUNT];
            for (quad, quads) in panel.iter().enumerate() {
                let columns =
                    _mm256_xor_si256(cast::<_, [__m256i; 2]>(quads.0)[half], _mm256_set1_epi8(i8::MIN));
                let magnitudes = _mm256_abs_epi8(columns);
                for (sum, row) in sums.iter_mut().zip(&rows) {
                    let codes = _mm256_sign_epi8(_mm256_set1_epi32(cast(row[quad])), columns);
                    let pairs = _mm256_maddubs_epi16(magnitudes, codes);
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
                }
            }
            for (products, sum) in products.iter_mut().zip(sums) {
                products.as_chunks_mut::<8>().0[half] = cast(sum);
            }
        }
    }
}
