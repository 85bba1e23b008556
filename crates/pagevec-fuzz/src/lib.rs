//! Fuzz targets for the parsers. libFuzzer and the seeded property tests run the same checks:
//! see `docs/internals/testing.md`.
#![cfg(feature = "test-support")]

mod artifact;
mod mutator;
mod samples;
mod targets;

pub use artifact::{ARTIFACTS, AlteredArtifact, PRIMARY_RECORD_KIND};
pub use mutator::mutate_payload;
pub use targets::*;

/// One input of a target.
#[derive(Clone)]
pub struct Input {
    /// Tells the target what `payload` is.
    pub selector: u16,
    pub payload: Vec<u8>,
}

impl Input {
    /// Parses a file of a corpus.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (selector, payload) = bytes.split_first_chunk().unwrap_or((&[0; 2], &[]));
        Self { selector: u16::from_le_bytes(*selector), payload: payload.to_vec() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.selector.to_le_bytes(), &self.payload[..]].concat()
    }
}

/// A group of parsers.
pub struct Target {
    pub name: &'static str,
    /// Returns valid inputs.
    pub list_seeds: fn() -> Vec<Input>,
    /// Returns whether the parser accepts the input. Any panic is a bug.
    pub check_input: fn(&Input) -> bool,
}
