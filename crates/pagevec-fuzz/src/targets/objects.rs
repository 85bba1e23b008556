//! The bodies of sealed objects, with a valid checksum. The selector is the format version.

use pagevec_catalog::upgrade::{decode_head_content, decode_manifest};
use pagevec_catalog::{IdempotencyRecord, ManifestDelta};
use pagevec_index::build::Splitter;
use pagevec_index::{RowBatch, RunInfo};
use pagevec_serving::state::{HeadContent, Manifest};
use pagevec_storage::{seal, seal_body, unseal};
use roaring::RoaringBitmap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::samples::read_bucket;
use crate::{Input, Target};

pub const OBJECTS: Target = Target { name: "objects", list_seeds, check_input };
const KEY: &str = "key";
const HEADER_BYTES: usize = 16;

fn list_seeds() -> Vec<Input> {
    let objects = (1..=3).flat_map(read_bucket).filter(|(_, bytes)| bytes.starts_with(b"PVEC"));
    let inputs = objects.map(|(_, bytes)| parse_object(&bytes));
    inputs.flat_map(|input| Some([parse_object(&upgrade_object(&input).pop()?), input])).flatten().collect()
}

fn parse_object(bytes: &[u8]) -> Input {
    Input { selector: bytes[4].into(), payload: bytes[HEADER_BYTES..].to_vec() }
}

fn check_input(input: &Input) -> bool {
    !upgrade_object(input).is_empty()
}

/// Returns the object in the current format, once for each type as which it decodes.
fn upgrade_object(input: &Input) -> Vec<Vec<u8>> {
    let bytes = &seal_body(KEY, input.selector.into(), &input.payload);
    let objects = [
        decode_head_content("namespace", KEY, bytes, 0).map(seal_again::<HeadContent>),
        decode_manifest::<Manifest>(KEY, bytes).map(seal_again),
        unseal::<ManifestDelta<RunInfo>>(KEY, bytes).map(seal_again),
        unseal::<RoaringBitmap>(KEY, bytes).map(seal_again),
        unseal::<Vec<IdempotencyRecord>>(KEY, bytes).map(seal_again),
        unseal::<Splitter>(KEY, bytes).map(seal_again),
        unseal::<RowBatch>(KEY, bytes).map(seal_again),
    ];
    objects.into_iter().flatten().collect()
}

/// A node writes back what it has read, and every other node must then be able to read that.
fn seal_again<T: Serialize + DeserializeOwned>(value: T) -> Vec<u8> {
    let bytes = seal(KEY, &value);
    assert!(seal(KEY, &unseal::<T>(KEY, &bytes).expect("an encoded object decodes")) == bytes);
    bytes.into()
}
