//! Row ranges of two-dimensional little-endian float32 `.npy` files.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// An open `.npy` file. Any number of threads may read from it at once.
pub struct NpyFile {
    file: File,
    data_offset: u64,
    row_count: u64,
    dimension: usize,
}

impl NpyFile {
    /// Opens `path` and validates its header. Errors name the path.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        Self::read_header(path)
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    fn read_header(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let header = npyz::NpyHeader::from_reader(&mut reader)?;
        let (element_type, order) = (header.dtype().descr(), header.order());
        let (&[row_count, dimension @ 1..=u64::MAX], "'<f4'", npyz::Order::C) =
            (header.shape(), &*element_type, order)
        else {
            return Err(io::Error::other(format!(
                "expected a row-major float32 matrix, found type {element_type}, shape {:?}, order {order:?}",
                header.shape()
            )));
        };
        let data_offset = reader.stream_position()?;
        let file = reader.into_inner();
        let stored_row_count = (file.metadata()?.len() - data_offset) / 4 / dimension;
        if stored_row_count < row_count {
            return Err(io::Error::other(format!("truncated after {stored_row_count} of {row_count} rows")));
        }
        Ok(Self { file, data_offset, row_count, dimension: dimension as usize })
    }

    /// Number of rows.
    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// Number of columns.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// Returns the rows in `indices`, row-major.
    pub fn read_rows(&self, indices: Range<u64>) -> io::Result<Vec<f32>> {
        if indices.start > indices.end || indices.end > self.row_count {
            return Err(io::Error::other(format!("rows {indices:?} are not within 0..{}", self.row_count)));
        }
        let mut vectors = vec![0.0; (indices.end - indices.start) as usize * self.dimension];
        let offset = self.data_offset + indices.start * 4 * self.dimension as u64;
        self.file.read_exact_at(bytemuck::cast_slice_mut(&mut vectors), offset)?;
        Ok(vectors)
    }
}

/// Returns the header of a file of `row_count` rows. The caller appends the rows, at any pace.
pub fn encode_header(row_count: u64, dimension: usize) -> Vec<u8> {
    // The 10-byte preamble and the padded dictionary add up to the required multiple of 64 bytes.
    const DICTIONARY_LENGTH: u16 = 118;
    let dictionary =
        format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({row_count}, {dimension}), }}");
    let padded = format!("{dictionary:<width$}\n", width = usize::from(DICTIONARY_LENGTH) - 1);
    [b"\x93NUMPY\x01\x00".as_slice(), &DICTIONARY_LENGTH.to_le_bytes(), padded.as_bytes()].concat()
}

/// Returns a whole file that holds the row-major `vectors`.
pub fn encode_rows(vectors: &[f32], dimension: usize) -> Vec<u8> {
    let mut bytes = encode_header((vectors.len() / dimension) as u64, dimension);
    bytes.extend_from_slice(bytemuck::cast_slice(vectors));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_written_rows_and_rejects_a_truncated_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows.npy");
        let bytes = encode_rows(&[1.0, 2.0, 3.0, 4.0, 5.0, 6.0], 2);
        std::fs::write(&path, &bytes).unwrap();
        let file = NpyFile::open(&path).unwrap();
        assert_eq!((file.get_row_count(), file.get_dimension()), (3, 2));
        assert_eq!(file.read_rows(1..3).unwrap(), [3.0, 4.0, 5.0, 6.0]);
        assert!(file.read_rows(2..4).is_err());

        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let message = NpyFile::open(&path).err().unwrap().to_string();
        assert!(message.ends_with("rows.npy: truncated after 2 of 3 rows"), "{message}");
    }
}
