//! Digests that stand for long ids in bulk deletes. See `journal/memory-pool.md`.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Key, RowId};

/// Identifies a string id that is longer than the digest. The bytes are the stored format:
/// see `docs/internals/format.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C)]
pub struct IdDigest {
    /// [`Key::compute_hash`], by which segments find their candidates. Its collisions are easy to construct.
    hash: [u8; 8],
    blake3_prefix: [u8; 16],
}

impl IdDigest {
    fn from_key(key: Key<'_>) -> Option<Self> {
        let Key::Bytes(bytes) = key else { return None };
        (bytes.len() > size_of::<Self>()).then(|| Self {
            hash: key.compute_hash().to_le_bytes(),
            blake3_prefix: blake3::hash(bytes).as_bytes().as_chunks().0[0],
        })
    }

    fn get_hash(&self) -> u64 {
        u64::from_le_bytes(self.hash)
    }
}

impl Serialize for IdDigest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_bytes::serialize(bytemuck::bytes_of(self), serializer)
    }
}

impl<'de> Deserialize<'de> for IdDigest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_bytes::deserialize::<[u8; size_of::<IdDigest>()], _>(deserializer).map(bytemuck::cast)
    }
}

impl Key<'_> {
    /// Returns `None` unless this is a long id.
    pub fn to_digest(self) -> Option<RowId> {
        Some(RowId::Digest(Box::new(IdDigest::from_key(self)?)))
    }
}

impl RowId {
    /// An id and its digest have the same hash. Collisions can be constructed.
    pub fn compute_hash(&self) -> u64 {
        IdReference::from(self).compute_hash()
    }

    /// Returns `None` unless this is a long id.
    pub fn to_digest(&self) -> Option<Self> {
        Key::from_id(self).to_digest()
    }

    /// Replaces a long id by its digest.
    pub fn into_shortest_form(self) -> Self {
        self.to_digest().unwrap_or(self)
    }
}

/// A borrowed id or digest. An id equals its digest.
#[derive(Clone, Copy)]
pub enum IdReference<'a> {
    Key(Key<'a>),
    Digest(&'a IdDigest),
}

impl IdReference<'_> {
    /// See [`Key::compute_hash`].
    #[inline]
    pub fn compute_hash(self) -> u64 {
        match self {
            Self::Key(key) => key.compute_hash(),
            Self::Digest(digest) => digest.get_hash(),
        }
    }

    pub(crate) fn is_byte_string(self) -> bool {
        !matches!(self, Self::Key(Key::Number(_)))
    }

    /// See [`Key::compute_fingerprint`].
    pub fn compute_fingerprint(self) -> u64 {
        match self {
            Self::Key(key) => key.compute_fingerprint(),
            Self::Digest(digest) => digest.get_hash() >> 32,
        }
    }
}

impl<'a> From<&'a RowId> for IdReference<'a> {
    #[inline]
    fn from(id: &'a RowId) -> Self {
        if let RowId::Digest(digest) = id { Self::Digest(digest) } else { Self::Key(Key::from_id(id)) }
    }
}

impl PartialEq for IdReference<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::Key(left), Self::Key(right)) => left == right,
            (Self::Digest(left), Self::Digest(right)) => left == right,
            (Self::Key(key), Self::Digest(digest)) | (Self::Digest(digest), Self::Key(key)) => {
                key.compute_hash() == digest.get_hash() && IdDigest::from_key(key).as_ref() == Some(digest)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_collision_does_not_match_a_digest() {
        let (key, other_key) = (Key::Bytes(&[b'a'; 25]), Key::Bytes(&[b'b'; 25]));
        let digest = IdDigest::from_key(key).unwrap();
        let collision = IdDigest { hash: other_key.compute_hash().to_le_bytes(), ..digest };
        assert!(IdReference::Key(key) == IdReference::Digest(&digest));
        assert!(IdReference::Key(other_key) != IdReference::Digest(&collision));
        assert_eq!(IdDigest::from_key(Key::Bytes(&[b'a'; 24])), None);
    }
}
