//! Converts the tiles between their stored order, which is word-major, and their order in memory, which is plane-major.
//!
//! The order of fields is the stored format: see `docs/internals/format.md`.

use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::BlockCodes;
use super::kernels::{PlaneWords, TILE_ROW_COUNT, WORDS_PER_PLANE};
use crate::PodVec;

impl BlockCodes {
    /// Converts `tiles` from the stored order. Malformed codes remain as they are.
    pub(super) fn convert_stored_tiles(mut self) -> Self {
        if self.is_valid() {
            let tiles = std::mem::take(&mut self.tiles);
            self.tiles = self.reorder_planes(tiles, |source, target| {
                let row_count = source.len() / WORDS_PER_PLANE;
                let columns: [_; WORDS_PER_PLANE] =
                    std::array::from_fn(|word| &source[word * row_count..][..row_count]);
                for (row, words) in target.as_chunks_mut().0.iter_mut().enumerate().take(row_count) {
                    *words = columns.map(|column| column[row]);
                }
            });
        }
        self
    }

    pub(super) fn create_stored_tiles(&self) -> PodVec<u32> {
        self.reorder_planes(self.tiles.clone(), |source, target| {
            let rows: &[PlaneWords] = source.as_chunks().0;
            for (word, column) in target.chunks_exact_mut(rows.len()).enumerate() {
                column.iter_mut().zip(rows).for_each(|(target, words)| *target = words[word]);
            }
        })
    }

    /// Calls `reorder` with a copy of each plane of each of the `tiles`, and with the plane itself.
    fn reorder_planes(&self, mut tiles: PodVec<u32>, reorder: impl Fn(&[u32], &mut [u32])) -> PodVec<u32> {
        let mut buffer = [0; WORDS_PER_PLANE * TILE_ROW_COUNT];
        for rows in (0..self.blocks.len() as u32).flat_map(|block| self.list_tiles(block)) {
            let planes = tiles[rows.start * self.get_tile_words_per_row()..]
                .chunks_exact_mut(WORDS_PER_PLANE * rows.len());
            for plane in planes.take(self.levels[0].plane_count) {
                let source = &mut buffer[..plane.len()];
                source.copy_from_slice(plane);
                reorder(source, plane);
            }
        }
        tiles
    }
}

impl Serialize for BlockCodes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("BlockCodes", 10)?;
        fields.serialize_field("dimension", &self.dimension)?;
        fields.serialize_field("allocation", &self.allocation)?;
        fields.serialize_field("fallback_allocation", &self.fallback_allocation)?;
        fields.serialize_field("levels", &self.levels)?;
        fields.serialize_field("blocks", &self.blocks)?;
        fields.serialize_field("centroids", &self.centroids)?;
        fields.serialize_field("centroid_band_norms", &self.centroid_band_norms)?;
        fields.serialize_field("corrections", &self.corrections)?;
        fields.serialize_field("tiles", &self.create_stored_tiles())?;
        fields.serialize_field("refinements", &self.refinements)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for BlockCodes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // This is the inherent function that `serde(remote)` derives.
        Self::deserialize(deserializer).map(Self::convert_stored_tiles)
    }
}
