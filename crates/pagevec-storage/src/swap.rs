//! The outcomes of a conditional write.

use crate::{ObjectVersion, StoreError};

/// The result of a conditional write.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SwapOutcome {
    /// The object now has the new content and this version.
    Applied(ObjectVersion),
    /// The object did not have the expected version, so the write is not applied later. A gateway may have repeated
    /// an applied request, so only a read tells whose write replaced that version.
    Conflict,
    /// The store refuses this request, and any repetition of it, until its settings or permissions change.
    Refused(StoreError),
    /// The write may have been applied, or may be applied at any later time while the version still matches.
    Unknown(StoreError),
}

impl SwapOutcome {
    /// Returns the new version, or `None` after a conflict.
    pub fn into_result(self) -> Result<Option<ObjectVersion>, SwapError> {
        match self {
            Self::Applied(version) => Ok(Some(version)),
            Self::Conflict => Ok(None),
            Self::Refused(cause) => Err(SwapError::without_effect(cause)),
            Self::Unknown(cause) => Err(SwapError { cause, may_take_effect: true }),
        }
    }
}

/// The failure of a conditional write.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SwapError {
    /// The error of the store.
    pub cause: StoreError,
    /// Whether the outcome is [`SwapOutcome::Unknown`].
    pub may_take_effect: bool,
}

impl SwapError {
    /// Describes a write that was refused or never sent.
    pub fn without_effect(cause: StoreError) -> Self {
        Self { cause, may_take_effect: false }
    }
}

impl From<SwapError> for StoreError {
    fn from(error: SwapError) -> Self {
        error.cause
    }
}
