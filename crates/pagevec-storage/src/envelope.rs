//! The envelope of every small stored object: magic, format version, checksum and body.
//!
//! The body is MessagePack with field names, so a stored type can gain a field that has a default.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoreError;

const MAGIC: [u8; 4] = *b"PVEC";
/// The version of the stored format that this build writes.
pub const FORMAT_VERSION: u32 = 7;
const HEADER_LENGTH: usize = 16;

type DecodeResult<T> = Result<T, Box<dyn std::error::Error>>;

fn compute_checksum(context: &str, format_version: u32, body: &[u8]) -> [u8; 8] {
    let seed = xxh3_64(context.as_bytes()) ^ u64::from(format_version ^ 1);
    xxh3_64_with_seed(body, seed).to_le_bytes()
}

/// Encodes `value`. The checksum covers `context`, normally the key, so the bytes are invalid under any other.
pub fn seal<T: Serialize + ?Sized>(context: &str, value: &T) -> Bytes {
    let mut bytes = vec![0; HEADER_LENGTH];
    rmp_serde::encode::write_named(&mut bytes, value).expect("stored types are MessagePack-compatible");
    write_header(context, FORMAT_VERSION, &mut bytes);
    bytes.into()
}

/// Gives any `body` a valid checksum.
#[cfg(feature = "test-support")]
pub fn seal_body(context: &str, format_version: u32, body: &[u8]) -> Vec<u8> {
    let mut bytes = [&[0; HEADER_LENGTH], body].concat();
    write_header(context, format_version, &mut bytes);
    bytes
}

fn write_header(context: &str, format_version: u32, bytes: &mut [u8]) {
    let (header, body) = bytes.split_at_mut(HEADER_LENGTH);
    header[..4].copy_from_slice(&MAGIC);
    header[4..8].copy_from_slice(&format_version.to_le_bytes());
    header[8..].copy_from_slice(&compute_checksum(context, format_version, body));
}

/// Validates and decodes the output of [`seal`] with the same `context`. `T` must have the fields that it had in
/// format 1, or be newer than that format.
pub fn unseal<T: DeserializeOwned>(context: &str, bytes: &[u8]) -> Result<T, StoreError> {
    decode_envelope(context, bytes, |body| Ok(postcard::from_bytes(body)?))
}

/// Like [`unseal`], for a `T` that was `Version1` in format 1. Their fields are matched by name.
pub fn unseal_upgrading<Version1: Serialize + DeserializeOwned, T: DeserializeOwned>(
    context: &str,
    bytes: &[u8],
) -> Result<T, StoreError> {
    decode_envelope(context, bytes, |body| {
        Ok(rmp_serde::from_slice(&rmp_serde::to_vec_named(&postcard::from_bytes::<Version1>(body)?)?)?)
    })
}

/// Returns the format version in the header of `bytes`, without validating it.
pub fn read_format_version(bytes: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?))
}

/// Returns the length of the first output of [`seal`] in `bytes`, without validating it. Format 1 has one per object.
pub fn measure_sealed_length(bytes: &[u8]) -> Option<usize> {
    let (header, mut remainder) = bytes.split_first_chunk::<HEADER_LENGTH>()?;
    if header[4..8] == 1u32.to_le_bytes() {
        return Some(bytes.len());
    }
    rmp_serde::from_read::<_, serde::de::IgnoredAny>(&mut remainder).ok()?;
    Some(bytes.len() - remainder.len())
}

fn decode_envelope<T: DeserializeOwned>(
    context: &str,
    bytes: &[u8],
    decode_version_1: impl FnOnce(&[u8]) -> DecodeResult<T>,
) -> Result<T, StoreError> {
    let fail = |message: String| Err(StoreError::Corrupt { key: context.to_owned(), message });
    let Some((header, body)) = bytes.split_first_chunk::<HEADER_LENGTH>() else {
        return fail(format!("length {} is less than the header length {HEADER_LENGTH}", bytes.len()));
    };
    if header[..4] != MAGIC {
        return fail(format!("magic is {:02x?}, expected {MAGIC:02x?}", &header[..4]));
    }
    let version = u32::from_le_bytes([header[4], header[5], header[6], header[7]]);
    if header[8..] != compute_checksum(context, version, body) {
        return fail(format!("checksum mismatch over {} bytes", body.len()));
    }
    let decoded = match version {
        1 => decode_version_1(body),
        2..=FORMAT_VERSION => rmp_serde::from_slice(body).map_err(Into::into),
        _ => {
            let message = format!(
                "object {context} has format version {version}, and this release reads versions 1 to \
                 {FORMAT_VERSION}: upgrade pagevec"
            );
            return Err(StoreError::UnsupportedFormat { message });
        }
    };
    decoded.or_else(|error| fail(format!("cannot decode the body: {error}")))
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

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Original {
        id: u128,
    }

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Extended {
        #[serde(default)]
        row_count: u32,
        id: u128,
    }

    fn encode_positionally(format_version: u32, value: &Original) -> Vec<u8> {
        let mut bytes = postcard::to_extend(value, vec![0; HEADER_LENGTH]).unwrap();
        write_header("key", format_version, &mut bytes);
        bytes
    }

    #[test]
    fn a_type_can_gain_a_field() {
        let (original, extended) = (Original { id: u128::MAX }, Extended { row_count: 0, id: u128::MAX });
        assert_eq!(unseal("key", &seal("key", &original)).as_ref(), Ok(&extended));
        assert_eq!(unseal("key", &seal("key", &extended)).as_ref(), Ok(&original));
        assert_eq!(unseal_upgrading::<Original, _>("key", &encode_positionally(1, &original)), Ok(extended));
    }

    #[test]
    fn a_newer_format_version_is_not_reported_as_corruption() {
        let error = unseal::<Original>("key", &encode_positionally(8, &Original { id: 1 })).unwrap_err();
        assert!(!error.is_corrupt() && error.to_string().contains("format version 8"), "{error}");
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
