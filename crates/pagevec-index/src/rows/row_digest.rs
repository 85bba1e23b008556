//! The digest by which two versions of a row are compared. Its computation is a stored format.

use xxhash_rust::xxh3::xxh3_128;

use super::{Attributes, RowId};

/// One-way hashes of a row. They do not depend on where or how the row is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct RowDigest {
    pub id_hash: u128,
    /// Covers the id, the vector and the attributes.
    pub content_hash: u128,
}

impl RowDigest {
    pub fn new(id: &RowId, vector: &[f32], attributes: &Attributes) -> Self {
        let vector_hash = xxh3_128(bytemuck::cast_slice(vector));
        Self { id_hash: hash_value(id), content_hash: hash_value(&(id, vector_hash, attributes)) }
    }
}

fn hash_value(value: &impl serde::Serialize) -> u128 {
    let bytes = postcard::to_allocvec(value).expect("ids and attributes serialize without error");
    let mut hash = [0; 16];
    blake3::Hasher::new().update(&bytes).finalize_xof().fill(&mut hash);
    u128::from_le_bytes(hash)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Value;

    #[test]
    fn the_content_hash_covers_each_part_of_a_row_and_the_id_hash_only_the_id() {
        let id = RowId::Integer(1);
        let attributes = Attributes::from_iter([("tag", Value::Int(1))]);
        let digest = RowDigest::new(&id, &[1.0], &attributes);
        for other in [
            RowDigest::new(&id, &[2.0], &attributes),
            RowDigest::new(&id, &[1.0], &Attributes::default()),
            RowDigest::new(&id, &[1.0], &Attributes::from_iter([("tag", Value::Int(2))])),
        ] {
            assert_eq!(other.id_hash, digest.id_hash);
            assert_ne!(other.content_hash, digest.content_hash);
        }
        let other = RowDigest::new(&RowId::Integer(2), &[1.0], &attributes);
        assert!(other.id_hash != digest.id_hash && other.content_hash != digest.content_hash);
        assert_eq!(
            digest.content_hash, 0x2828cfda5493a1454a481d8108928194,
            "stored digests would no longer match"
        );
    }
}
