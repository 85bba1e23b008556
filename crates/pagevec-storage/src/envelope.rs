//! The envelope of every small stored object: magic, format version, checksum and a postcard body.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoreError;

const MAGIC: [u8; 4] = *b"PVEC";
const FORMAT_VERSION: u32 = 1;
const HEADER_LENGTH: usize = 16;

fn compute_checksum(context: &str, body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, xxh3_64(context.as_bytes())).to_le_bytes()
}

/// Encodes `value`. The checksum covers `context`, normally the key, so the bytes are invalid under any other.
pub fn seal<T: Serialize + ?Sized>(context: &str, value: &T) -> Bytes {
    let mut bytes =
        postcard::to_extend(value, vec![0; HEADER_LENGTH]).expect("stored types are postcard-compatible");
    let (header, body) = bytes.split_at_mut(HEADER_LENGTH);
    header[..4].copy_from_slice(&MAGIC);
    header[4..8].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    header[8..].copy_from_slice(&compute_checksum(context, body));
    bytes.into()
}

/// Validates and decodes the output of [`seal`] with the same `context`.
pub fn unseal<T: DeserializeOwned>(context: &str, bytes: &[u8]) -> Result<T, StoreError> {
    let fail = |message: String| Err(StoreError::Corrupt { key: context.to_owned(), message });
    let Some((header, body)) = bytes.split_first_chunk::<HEADER_LENGTH>() else {
        return fail(format!("length {} is less than the header length {HEADER_LENGTH}", bytes.len()));
    };
    if header[..4] != MAGIC {
        return fail(format!("magic is {:02x?}, expected {MAGIC:02x?}", &header[..4]));
    }
    let version = u32::from_le_bytes([header[4], header[5], header[6], header[7]]);
    if version != FORMAT_VERSION {
        return fail(format!("format version is {version}, and this build reads {FORMAT_VERSION}"));
    }
    if header[8..] != compute_checksum(context, body) {
        return fail(format!("checksum mismatch over {} bytes", body.len()));
    }
    postcard::from_bytes(body).or_else(|error| fail(format!("cannot decode the body: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    type Sample = (u64, String);

    #[test]
    fn round_trips_only_under_the_same_context() {
        let bytes = seal("heads/a", &(7u64, "text"));
        assert_eq!(unseal::<Sample>("heads/a", &bytes), Ok((7, "text".to_owned())));
        assert!(unseal::<Sample>("heads/b", &bytes).unwrap_err().is_corrupt());
    }

    #[test]
    fn rejects_every_truncation_and_every_bit_flip() {
        let bytes = seal("key", &(7u64, "text"));
        for index in 0..bytes.len() {
            assert!(unseal::<Sample>("key", &bytes[..index]).unwrap_err().is_corrupt());
            for bit in 0..8 {
                let mut modified = bytes.to_vec();
                modified[index] ^= 1 << bit;
                assert!(unseal::<Sample>("key", &modified).unwrap_err().is_corrupt());
            }
        }
    }
}
