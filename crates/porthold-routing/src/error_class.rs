//! What each kind of error means for the next attempt.

use porthold_core::Error;

/// What an endpoint's error says about repeating the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// Another endpoint may succeed now, and this one later.
    Transient,
    /// As [`Self::Transient`], but a retry adds to the cause.
    Overloaded,
    /// This endpoint would fail again.
    Rejected,
    /// Every endpoint would fail, or the request may have had an effect.
    Final,
}

impl ErrorClass {
    /// Returns whether the same endpoint may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Transient | Self::Overloaded)
    }
}

impl From<&Error> for ErrorClass {
    fn from(error: &Error) -> Self {
        match error {
            Error::Timeout { .. } | Error::Unavailable(_) | Error::Corrupt(_) => Self::Transient,
            Error::Overloaded { .. } => Self::Overloaded,
            Error::Invalid(_)
            | Error::ReadOnly { .. }
            | Error::TooOld { .. }
            | Error::Unauthorized(_)
            | Error::Unsupported(_) => Self::Rejected,
            _ => Self::Final,
        }
    }
}
