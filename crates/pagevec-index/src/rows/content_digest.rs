//! The digests by which an import is recognized. Their computation is the stored format:
//! see `docs/internals/format.md`.

use std::fmt;
use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{InvalidInput, RowBatch, RowId, Uuid};

/// The number of zero bits that start a sample.
const SAMPLE_PREFIX_BITS: u32 = 32;

/// The sum of a one-way hash of each row, so it depends neither on the order of the rows nor on their division into
/// batches. It is serialized as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ContentDigest(u128);

impl ContentDigest {
    /// The digest of no rows.
    pub const EMPTY: Self = Self(0);

    /// Hashes the ids and the vectors of `rows`. An id counts as its text, so its declared type does not matter.
    pub fn from_rows(rows: &RowBatch) -> Self {
        Self::hash_each_row(rows).sum()
    }

    /// Returns the terms of [`Self::from_rows`].
    pub fn hash_each_row(rows: &RowBatch) -> impl Iterator<Item = Self> {
        Self::compute_hashes(rows, format_id)
    }

    /// Hashes only the ids of `rows`.
    pub fn from_ids(rows: &RowBatch) -> Self {
        let hash_id = |id| {
            *blake3::hash(format_id(id).as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
        };
        rows.ids.iter().map(|id| Self(u128::from_le_bytes(hash_id(id)))).sum()
    }

    /// Hashes only the vectors of `rows`.
    pub fn from_vectors(rows: &RowBatch) -> Self {
        Self::compute_hashes(rows, |_| String::new()).sum()
    }

    /// Converts the digest of one row to a *sample*, which shows that two imports overlap without being equal.
    pub fn to_sample(self) -> Self {
        Self(self.0 >> SAMPLE_PREFIX_BITS)
    }

    /// Converts a sum of [`Self::from_ids`] to a sample. It is hashed again, because the difference of two sums can be
    /// the hash of a single id.
    pub fn to_id_sample(self) -> Self {
        let hash = blake3::hash(&self.0.to_le_bytes());
        Self(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))).to_sample()
    }

    /// Returns whether this is a result of [`Self::to_sample`].
    pub fn is_sample(&self) -> bool {
        self.0.leading_zeros() >= SAMPLE_PREFIX_BITS
    }

    fn compute_hashes(rows: &RowBatch, format_id: fn(&RowId) -> String) -> impl Iterator<Item = Self> {
        let mut hasher = blake3::Hasher::new();
        rows.ids.iter().enumerate().map(move |(index, id)| {
            let vector_hash = xxh3_128(bytemuck::cast_slice(rows.get_vector(index)));
            hasher.reset().update(&vector_hash.to_le_bytes()).update(format_id(id).as_bytes());
            let mut row_hash = [0; 16];
            hasher.finalize_xof().fill(&mut row_hash);
            Self(u128::from_le_bytes(row_hash))
        })
    }
}

fn format_id(id: &RowId) -> String {
    match id {
        RowId::Text(text) => text.parse::<Uuid>().map_or_else(|_| text.clone(), String::from),
        _ => id.to_string(),
    }
}

impl Sum for ContentDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.fold(0, |sum, digest| sum.wrapping_add(digest.0)))
    }
}

impl AddAssign for ContentDigest {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl fmt::Display for ContentDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<ContentDigest> for String {
    fn from(digest: ContentDigest) -> Self {
        digest.to_string()
    }
}

impl TryFrom<String> for ContentDigest {
    type Error = InvalidInput;

    fn try_from(text: String) -> Result<Self, InvalidInput> {
        let value = u128::from_str_radix(&text, 16).ok().filter(|_| text.len() == 32);
        value.map(Self).ok_or_else(|| InvalidInput::new("a content digest must have 32 hexadecimal digits"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_digest(rows: &[(RowId, f32)]) -> ContentDigest {
        let mut batch = RowBatch::new(1);
        for (id, component) in rows {
            batch.push(id.clone(), &[*component], Default::default());
        }
        ContentDigest::from_rows(&batch)
    }

    #[test]
    fn a_digest_depends_on_which_id_has_which_vector_and_not_on_the_order() {
        let [first, second] = [1, 2].map(RowId::Integer);
        let digest = compute_digest(&[(first.clone(), 1.0), (second.clone(), 2.0)]);
        let mut sum = compute_digest(&[(second.clone(), 2.0)]);
        sum += compute_digest(&[(first.clone(), 1.0)]);
        assert_eq!(sum, digest);
        assert_ne!(compute_digest(&[(first, 2.0), (second, 1.0)]), digest);
        assert_eq!(
            digest.to_string(),
            "5ab43b849d824ab7acab783eb4cc98f9",
            "stored receipts would no longer match"
        );
    }

    #[test]
    fn a_digest_does_not_depend_on_the_type_of_an_id() {
        let uuid = Uuid::from_u128(0xabcdef);
        for id in [RowId::Integer(7), RowId::Uuid(uuid)] {
            let text_id = RowId::Text(id.to_string().to_uppercase());
            assert_eq!(compute_digest(&[(id, 1.0)]), compute_digest(&[(text_id, 1.0)]));
        }
    }
}
