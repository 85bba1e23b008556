//! Masks of up to 64 rows.

/// The indexes of the set bits of `mask`, ascending.
#[inline]
pub fn iterate_set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}

/// Packs up to 64 booleans into a mask. Going through an array of bytes lets the producing loop vectorize.
#[inline(always)]
pub fn collect_mask(outcomes: impl Iterator<Item = bool>) -> u64 {
    let mut bytes = [0u8; 64];
    for (byte, outcome) in bytes.iter_mut().zip(outcomes) {
        *byte = if outcome { u8::MAX } else { 0 };
    }
    let mut mask = 0;
    for (index, &chunk) in bytes.as_chunks().0.iter().enumerate() {
        mask |= pack_high_bits(chunk) << (chunk.len() * index);
    }
    mask
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code)]
fn pack_high_bits(bytes: [u8; 16]) -> u64 {
    // SAFETY: SSE2 is part of x86-64.
    u64::from(unsafe { std::arch::x86_64::_mm_movemask_epi8(bytemuck::cast(bytes)) } as u16)
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn pack_high_bits(bytes: [u8; 8]) -> u64 {
    // The multiplication moves the high bit of each byte into the top byte.
    (u64::from_le_bytes(bytes) & 0x8080_8080_8080_8080).wrapping_mul(0x0002_0408_1020_4081) >> 56
}

#[cfg(test)]
mod tests {
    use super::collect_mask;

    #[test]
    fn packs_every_length_and_bit() {
        for expected in (0..64).flat_map(|bit| [1u64 << bit, u64::MAX >> bit, 0x9E37_79B9_7F4A_7C15 >> bit]) {
            assert_eq!(collect_mask((0..=expected.ilog2()).map(|bit| expected >> bit & 1 == 1)), expected);
        }
    }
}
