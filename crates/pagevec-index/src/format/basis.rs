//! The page of a run that holds its [`Basis`].
//!
//! Runs share a basis, but each stores a copy, so a run depends on no other artifact. A node loads one copy.

use bytes::Bytes;
use pagevec_vector::Basis;
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, decode_page};
use super::{Extent, FormatError};

/// A hash of the content of a [`Basis`].
pub type BasisId = u64;

/// Names the basis of a run.
///
/// The order of fields is the stored format: see `docs/internals/format.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BasisInfo {
    pub id: BasisId,
    pub page: Extent,
}

impl BasisInfo {
    /// Verifies and decodes the bytes at [`Self::page`].
    pub fn decode_basis(&self, bytes: Bytes) -> Result<Basis, FormatError> {
        let basis: Basis = decode_page(FrameKind::Basis, &self.page, &bytes)?;
        FormatError::ensure(basis.is_valid(), &self.page, "the basis is malformed")?;
        Ok(basis)
    }
}
