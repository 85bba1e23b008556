//! Classifies the failure of one request.

use std::error::Error as _;
use std::fmt::Display;

use object_store::RetryError;

use crate::{StoreError, SwapError};

pub(crate) fn find_status(error: &object_store::Error) -> Option<u16> {
    std::iter::successors(error.source(), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<RetryError>()?.status())
        .map(|status| status.as_u16())
}

/// Returns true if `cause` has one of the S3 error `codes`. `object_store` exposes them only in its message.
fn has_code(cause: &impl Display, codes: &[&str]) -> bool {
    let message = cause.to_string();
    codes.iter().any(|code| {
        message.contains(&format!("<Code>{code}<")) || message.contains(&format!("(code: {code})"))
    })
}

fn is_bucket_missing(cause: &impl Display) -> bool {
    has_code(cause, &["NoSuchBucket", "ContainerNotFound"])
}

/// Returns true for a 404 that lacks the store's code for a missing object. A gateway without a route sends one.
pub(crate) fn is_unconfirmed_absence(error: &object_store::Error) -> bool {
    find_status(error) == Some(404) && !has_code(error, &["NoSuchKey", "BlobNotFound"])
}

/// `object_store` reports every 409 as `AlreadyExists`, although that of S3 says nothing about the object.
pub(crate) fn proves_existence(error: &object_store::Error) -> bool {
    find_status(error) != Some(409) || has_code(error, &["BlobAlreadyExists"])
}

/// Omits the elements after the message of an S3 error, which can repeat the session token.
fn describe_cause(cause: &impl Display) -> String {
    cause.to_string().split_inclusive("</Message>").next().unwrap_or_default().to_owned()
}

pub(crate) fn classify_error(key: &str, error: &object_store::Error) -> StoreError {
    use object_store::Error::{Generic, NotFound, NotImplemented, NotSupported, Precondition};
    /// S3 answers a request to a wrong region with a 301 that has no `Location`. The crate reports no status for it.
    const BARE_REDIRECT_MESSAGE: &str = "redirect without LOCATION";
    const NOT_PARTIAL_MESSAGE: &str = "non-partial response";
    let status = match error {
        // An in-process backend has no HTTP status, and names the class of its error directly.
        Generic { source, .. } if let Some(error) = source.downcast_ref::<StoreError>() => {
            return error.clone();
        }
        // The crate reports the 404 of a conditional update as `Precondition`.
        NotFound { .. } | Precondition { .. } if is_unconfirmed_absence(error) => Some(404),
        NotFound { .. } => return StoreError::NotFound { key: key.to_owned() },
        // The 404 of a credential provider does not show that the object is missing.
        _ if find_status(error) == Some(404) => {
            return StoreError::Configuration { message: format!("{key}: {}", describe_cause(error)) };
        }
        _ if error.to_string().contains(NOT_PARTIAL_MESSAGE) => {
            let message =
                format!("{key}: the store or a proxy ignores the Range header and sends the whole object");
            return StoreError::Configuration { message };
        }
        NotImplemented { .. } | NotSupported { .. } => Some(501),
        _ => find_status(error).or_else(|| error.to_string().contains(BARE_REDIRECT_MESSAGE).then_some(301)),
    };
    classify_response(key, status, error)
}

/// A transient error proves nothing: a gateway can send it after it has forwarded the write, or relay the response
/// to its own repetition of that write.
pub(crate) fn classify_swap_error(key: &str, error: &object_store::Error) -> SwapError {
    let cause = classify_error(key, error);
    let is_refused = matches!(cause, StoreError::Configuration { .. });
    SwapError { cause, may_take_effect: !is_refused }
}

/// `cause` includes the body of the response, if there was one.
fn classify_response(key: &str, status: Option<u16>, cause: &impl Display) -> StoreError {
    const TRANSIENT_CODES: [&str; 5] =
        ["BadDigest", "ExpiredToken", "IncompleteBody", "RequestTimeout", "XAmzContentChecksumMismatch"];
    let message = format!("{key}: {}", describe_cause(cause));
    match status {
        Some(404) if !is_bucket_missing(cause) => StoreError::Unavailable { message },
        Some(429 | 503) => StoreError::Throttled { message },
        // A bulk delete reports errors inside a 200, for one key or for the whole request.
        None | Some(200) if has_code(cause, &["SlowDown"]) => StoreError::Throttled { message },
        None | Some(200) if has_code(cause, &["AccessDenied"]) => StoreError::Configuration { message },
        Some(416) => StoreError::Corrupt { key: key.to_owned(), message: describe_cause(cause) },
        Some(400) if has_code(cause, &["KMS.ThrottlingException"]) => StoreError::Throttled { message },
        Some(400) if has_code(cause, &TRANSIENT_CODES) => StoreError::Unavailable { message },
        Some(301 | 400 | 401 | 403..=405 | 501) => StoreError::Configuration { message },
        _ => StoreError::Unavailable { message },
    }
}
