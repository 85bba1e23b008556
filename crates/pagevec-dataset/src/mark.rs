//! A row's mark: a signature and the row's index in the lowest bytes of its first coordinates.

const SIGNATURE: [u8; 3] = [0xB7, 0x5C, 0xE9];
pub(crate) const INDEX_BYTES: usize = 5;
/// The number of coordinates that a mark changes, each by less than 2^-15 of its value.
pub const MARK_DIMENSION: usize = SIGNATURE.len() + INDEX_BYTES;

pub(crate) fn write_mark(row: &mut [f32], index: u64) {
    for (value, byte) in
        row[..MARK_DIMENSION].iter_mut().zip(SIGNATURE.into_iter().chain(index.to_le_bytes()))
    {
        *value = f32::from_bits(value.to_bits() & !0xFF | u32::from(byte));
    }
}

/// Returns the index in the mark at the start of `bytes`, which are little-endian coordinates.
#[inline]
pub(crate) fn read_mark(bytes: &[u8]) -> Option<u64> {
    let bytes = bytes.first_chunk::<{ 4 * MARK_DIMENSION }>()?;
    (0..SIGNATURE.len()).all(|coordinate| bytes[4 * coordinate] == SIGNATURE[coordinate]).then(|| {
        let coordinates = (SIGNATURE.len()..MARK_DIMENSION).rev();
        coordinates.fold(0, |index, coordinate| index << 8 | u64::from(bytes[4 * coordinate]))
    })
}
