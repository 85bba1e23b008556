//! The checksummed frame around every stored page and record.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::upgrade::deserialize_page;

/// The version of the frames that this build writes. It also reads all earlier ones.
pub const FORMAT_VERSION: u8 = 3;
/// The frame's length and its checksum, both `u32`, precede the checksummed bytes.
const PREFIX_BYTES: usize = 8;
/// The prefix, the format version and the kind.
pub(super) const HEADER_BYTES: usize = PREFIX_BYTES + 2;

/// A range of bytes in one part of an artifact.
///
/// The order of fields is the stored format: see `docs/internals/format.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub artifact_id: u128,
    pub part: u32,
    pub offset: u64,
    pub length: u64,
}

impl Extent {
    /// Returns the offset after the last byte.
    pub fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.length)
    }

    /// Returns whether `other` lies within this extent.
    pub fn contains(&self, other: &Extent) -> bool {
        (self.artifact_id, self.part) == (other.artifact_id, other.part)
            && self.offset <= other.offset
            && other.get_end() <= self.get_end()
    }
}

/// Stored bytes are corrupt, cut, misplaced or inconsistent with each other.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("invalid bytes {}..{} of part {} of artifact {:032x}: {message}", extent.offset, extent.get_end(), extent.part, extent.artifact_id)]
pub struct FormatError {
    /// The bytes that were being decoded.
    pub extent: Extent,
    pub message: String,
}

impl From<FormatError> for pagevec_error::Error {
    fn from(error: FormatError) -> Self {
        Self::new(pagevec_error::ErrorCode::CorruptData, error.to_string())
    }
}

impl FormatError {
    pub fn new(extent: &Extent, message: impl Into<String>) -> Self {
        Self { extent: *extent, message: message.into() }
    }

    /// Returns an error with `message` unless `is_valid`.
    pub(crate) fn ensure(is_valid: bool, extent: &Extent, message: &str) -> Result<(), Self> {
        if is_valid { Ok(()) } else { Err(Self::new(extent, message)) }
    }
}

/// What a frame holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    PrimaryRecord = 1,
    CopyRecord = 2,
    Segment = 3,
    Column = 4,
    RunTop = 5,
    LogIndex = 6,
    Basis = 12,
    RunSummary = 16,
    KeySlice = 17,
    SequentialCopy = 18,
    SortedKeys = 20,
    Overlay = 24,
    Terms = 32,
    Postings = 33,
    Strings = 34,
}

/// Appends a header whose length and checksum [`seal_frame`] fills in later.
pub(super) fn begin_frame(kind: FrameKind, output: &mut Vec<u8>) {
    output.extend([0; PREFIX_BYTES]);
    output.extend([FORMAT_VERSION, kind as u8]);
}

/// Returns an unsealed frame that holds `page` as MessagePack with field names. A new field needs `#[serde(default)]`.
pub(super) fn encode_page(kind: FrameKind, page: &impl Serialize, capacity: usize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(capacity);
    begin_frame(kind, &mut frame);
    rmp_serde::encode::write_named(&mut frame, page).expect("stored types serialize without error");
    frame
}

/// Encodes `page` as one sealed frame, for `extent` with the length of the result.
pub(super) fn encode_sealed_page(kind: FrameKind, page: &impl Serialize, extent: Extent) -> Vec<u8> {
    let mut frame = encode_page(kind, page, extent.length as usize);
    seal_frame(&Extent { length: frame.len() as u64, ..extent }, &mut frame);
    frame
}

/// Returns a hash of the values in `page`. Runs store it, so it must not change with [`FORMAT_VERSION`].
pub(super) fn hash_page(kind: FrameKind, page: &impl Serialize) -> u64 {
    const HASH_VERSION: u8 = 2;
    let mut frame = [&[0; PREFIX_BYTES][..], &[HASH_VERSION, kind as u8]].concat();
    rmp_serde::encode::write(&mut frame, page).expect("stored types serialize without error");
    xxh3_64(&frame)
}

/// Appends `value` in the postcard encoding.
pub(super) fn append_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("stored types serialize without error");
}

/// Fills in the length and checksum of `frame`, which will be stored at `extent`.
pub fn seal_frame(extent: &Extent, frame: &mut [u8]) {
    let length = u32::try_from(frame.len()).expect("a frame is shorter than 4 GiB");
    let checksum = compute_checksum(extent, &frame[PREFIX_BYTES..]);
    frame[..4].copy_from_slice(&length.to_le_bytes());
    frame[4..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

/// The checksum covers the location, so valid bytes from another object or offset do not pass.
fn compute_checksum(extent: &Extent, content: &[u8]) -> u32 {
    let id = extent.artifact_id;
    let location = [id as u64, (id >> 64) as u64, extent.part.into(), extent.offset, extent.length];
    crc_fast::crc32_iscsi(content) ^ xxh3_64(bytemuck::cast_slice(&location)) as u32
}

/// A verified frame.
pub(super) struct Frame<'a> {
    pub extent: Extent,
    pub version: u8,
    pub kind: u8,
    pub payload: &'a [u8],
}

/// Verifies the frame that starts `offset` bytes into `bytes`, which were read from `extent`.
pub(super) fn read_frame<'a>(
    extent: &Extent,
    bytes: &'a [u8],
    offset: usize,
) -> Result<Frame<'a>, FormatError> {
    if bytes.len() as u64 != extent.length {
        return Err(FormatError::new(extent, format!("received {} bytes", bytes.len())));
    }
    let fail = |problem: String| FormatError::new(extent, format!("the frame at +{offset} {problem}"));
    let rest = &bytes[offset..];
    let Some(&[a, b, c, d, ref checksum @ .., version, kind]) = rest.first_chunk::<HEADER_BYTES>() else {
        return Err(fail(format!("has only {} bytes", rest.len())));
    };
    let length = u32::from_le_bytes([a, b, c, d]) as usize;
    if !(HEADER_BYTES..=rest.len()).contains(&length) {
        return Err(fail(format!("has length {length}, with {} bytes left", rest.len())));
    }
    let extent =
        Extent { offset: extent.offset.wrapping_add(offset as u64), length: length as u64, ..*extent };
    if u32::from_le_bytes(*checksum) != compute_checksum(&extent, &rest[PREFIX_BYTES..length]) {
        return Err(fail("fails its checksum".to_owned()));
    }
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(fail(format!("has format version {version}, expected 1 to {FORMAT_VERSION}")));
    }
    Ok(Frame { extent, version, kind, payload: &rest[HEADER_BYTES..length] })
}

/// Returns the length of the complete frames at the start of `bytes`. It does not verify them.
pub fn measure_complete_frames(bytes: &[u8]) -> usize {
    let mut rest = bytes;
    while let Some(length) = get_frame_length(rest) {
        rest = &rest[length..];
    }
    bytes.len() - rest.len()
}

/// Returns the length of the frame that starts `bytes`, if it is complete.
pub(super) fn get_frame_length(bytes: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    (HEADER_BYTES..=bytes.len()).contains(&length).then_some(length)
}

/// Verifies the consecutive frames of `bytes`, which were read from `extent`.
pub(super) struct FrameReader<'a> {
    extent: &'a Extent,
    bytes: &'a [u8],
    offset: usize,
}

impl<'a> FrameReader<'a> {
    pub fn new(extent: &'a Extent, bytes: &'a [u8]) -> Self {
        Self { extent, bytes, offset: 0 }
    }

    /// Fails unless the next frame is of `kind`.
    pub fn read_next(&mut self, kind: FrameKind) -> Result<Frame<'a>, FormatError> {
        let frame = read_frame(self.extent, self.bytes, self.offset)?;
        if frame.kind != kind as u8 {
            let message = format!("expected a {kind:?} frame at +{}, found kind {}", self.offset, frame.kind);
            return Err(FormatError::new(self.extent, message));
        }
        self.offset += frame.extent.length as usize;
        Ok(frame)
    }

    /// Like [`Self::read_next`], but also fails if other bytes follow the frame.
    pub fn read_last(mut self, kind: FrameKind) -> Result<Frame<'a>, FormatError> {
        let frame = self.read_next(kind)?;
        if self.offset < self.bytes.len() {
            let message = format!("expected one {kind:?} frame, but it ends at +{}", self.offset);
            return Err(FormatError::new(self.extent, message));
        }
        Ok(frame)
    }
}

/// Verifies and deserializes the single frame of `kind` that fills `extent`.
pub(super) fn decode_page<T: DeserializeOwned>(
    kind: FrameKind,
    extent: &Extent,
    bytes: &[u8],
) -> Result<T, FormatError> {
    deserialize_page(&FrameReader::new(extent, bytes).read_last(kind)?)
}

/// Verifies and deserializes the one or more frames of `kind` that fill `extent`.
pub(crate) fn decode_pages<T: DeserializeOwned>(
    kind: FrameKind,
    extent: &Extent,
    bytes: &[u8],
) -> Result<Vec<T>, FormatError> {
    let mut frames = FrameReader::new(extent, bytes);
    let mut pages = Vec::new();
    while pages.is_empty() || frames.offset < bytes.len() {
        pages.push(deserialize_page(&frames.read_next(kind)?)?);
    }
    Ok(pages)
}
