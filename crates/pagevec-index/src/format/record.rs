//! Row records: the bottom layer of the graph, with the full-precision vectors.

use roaring::RoaringBitmap;

use super::frame::{FrameKind, HEADER_BYTES, append_value, begin_frame, read_frame, seal_frame};
use super::{Extent, FormatError};
use crate::{Attributes, RowBatch, RowId};

/// The position as `u32` and the edge count as `u16` start the payload.
const FIXED_BYTES: usize = 6;

/// The content of a record to be written.
pub(super) struct RecordContent<'a> {
    pub rows: &'a RowBatch,
    pub row_index: usize,
    pub position: u32,
    pub edges: &'a [u32],
}

impl RecordContent<'_> {
    /// Returns the length of the record before padding.
    pub fn measure_bytes(&self) -> usize {
        let tail_bytes = postcard::experimental::serialized_size(&self.get_tail());
        let numbers = self.rows.dimension + self.edges.len();
        HEADER_BYTES
            + FIXED_BYTES
            + 4 * numbers
            + tail_bytes.expect("ids and attributes serialize without error")
    }

    /// Appends the record, zero-padded to the length of `extent`, where it will be stored.
    pub fn append(&self, is_primary: bool, extent: &Extent, output: &mut Vec<u8>) {
        let start = output.len();
        let edge_count = u16::try_from(self.edges.len()).expect("the graph degree is below 65,536");
        begin_frame(if is_primary { FrameKind::PrimaryRecord } else { FrameKind::CopyRecord }, output);
        output.extend(self.position.to_le_bytes());
        output.extend(edge_count.to_le_bytes());
        output.extend_from_slice(bytemuck::cast_slice(self.rows.get_vector(self.row_index)));
        output.extend_from_slice(bytemuck::cast_slice(self.edges));
        append_value(&self.get_tail(), output);
        output.resize(start + extent.length as usize, 0);
        seal_frame(extent, &mut output[start..]);
    }

    fn get_tail(&self) -> (&RowId, &Attributes) {
        (&self.rows.ids[self.row_index], &self.rows.attributes[self.row_index])
    }
}

/// A verified record, borrowed from the bytes that were read.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub position: u32,
    is_primary: bool,
    extent: Extent,
    /// The little-endian `f32` values.
    pub vector_bytes: &'a [u8],
    edge_bytes: &'a [u8],
    /// The id, the attributes and the padding.
    tail: &'a [u8],
}

impl<'a> Record<'a> {
    /// Verifies the record that starts `offset` bytes into `bytes`, which were read from `extent`.
    #[inline]
    fn read(extent: &Extent, bytes: &'a [u8], offset: usize, dimension: usize) -> Result<Self, FormatError> {
        let frame = read_frame(extent, bytes, offset)?;
        let is_primary = frame.kind == FrameKind::PrimaryRecord as u8;
        let parse = || {
            let (&[a, b, c, d, e, f], rest) = frame.payload.split_first_chunk::<FIXED_BYTES>()?;
            let (vector_bytes, rest) = rest.split_at_checked(4 * dimension)?;
            let (edge_bytes, tail) = rest.split_at_checked(4 * usize::from(u16::from_le_bytes([e, f])))?;
            let position = u32::from_le_bytes([a, b, c, d]);
            Some(Self { position, is_primary, extent: frame.extent, vector_bytes, edge_bytes, tail })
        };
        parse().filter(|_| is_primary || frame.kind == FrameKind::CopyRecord as u8).ok_or_else(|| {
            let message = format!("a frame of kind {} is not a record of dimension {dimension}", frame.kind);
            FormatError::new(&frame.extent, message)
        })
    }

    /// Returns the positions of the row's neighbors in the graph, nearest first.
    pub fn get_edges(&self) -> impl Iterator<Item = u32> + use<'a> {
        self.edge_bytes.as_chunks::<4>().0.iter().map(|&bytes| u32::from_le_bytes(bytes))
    }

    pub fn decode_vector(&self) -> Vec<f32> {
        bytemuck::pod_collect_to_vec(self.vector_bytes)
    }

    pub fn decode_id(&self) -> Result<RowId, FormatError> {
        postcard::from_bytes(self.tail)
            .map_err(|error| FormatError::new(&self.extent, format!("id: {error}")))
    }

    pub fn decode_id_and_attributes(&self) -> Result<(RowId, Attributes), FormatError> {
        postcard::from_bytes(self.tail)
            .map_err(|error| FormatError::new(&self.extent, format!("attributes: {error}")))
    }
}

/// Verifies every record in `bytes`, which were read from `extent`, and passes it to `visit`.
#[inline]
pub(crate) fn read_records<'a>(
    extent: &Extent,
    bytes: &'a [u8],
    dimension: usize,
    mut visit: impl FnMut(Record<'a>) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    let mut offset = 0;
    while (offset as u64) < extent.length.max(bytes.len() as u64) {
        let record = Record::read(extent, bytes, offset, dimension)?;
        offset += record.extent.length as usize;
        visit(record)?;
    }
    Ok(())
}

/// Verifies every record in a range of whole records, without decoding it.
pub fn verify_records(extent: &Extent, bytes: &[u8], dimension: usize) -> Result<(), FormatError> {
    read_records(extent, bytes, dimension, |_| Ok(()))
}

/// Verifies the checksums in a range of whole records of any dimension.
pub fn verify_checksums(extent: &Extent, bytes: &[u8]) -> Result<(), FormatError> {
    let mut offset = 0;
    while offset < extent.length {
        offset += read_frame(extent, bytes, offset as usize)?.extent.length;
    }
    Ok(())
}

/// Decodes every record in a range of whole records. Returns the position of each row, and the rows.
pub fn decode_rows(
    extent: &Extent,
    bytes: &[u8],
    dimension: usize,
) -> Result<(Vec<u32>, RowBatch), FormatError> {
    decode_selected_rows(extent, bytes, dimension, |_| true)
}

/// Like [`decode_rows`], but skips copies and the positions `deleted`, so that the record parts of a run yield each
/// live row once.
pub fn decode_primary_rows(
    extent: &Extent,
    bytes: &[u8],
    dimension: usize,
    deleted: &RoaringBitmap,
) -> Result<(Vec<u32>, RowBatch), FormatError> {
    decode_selected_rows(extent, bytes, dimension, |record| {
        record.is_primary && !deleted.contains(record.position)
    })
}

fn decode_selected_rows(
    extent: &Extent,
    bytes: &[u8],
    dimension: usize,
    is_selected: impl Fn(&Record) -> bool,
) -> Result<(Vec<u32>, RowBatch), FormatError> {
    let (mut positions, mut rows) = (Vec::new(), RowBatch::new(dimension));
    read_records(extent, bytes, dimension, |record| {
        if is_selected(&record) {
            let (id, attributes) = record.decode_id_and_attributes()?;
            positions.push(record.position);
            rows.push(id, &record.decode_vector(), attributes);
        }
        Ok(())
    })?;
    Ok((positions, rows))
}
