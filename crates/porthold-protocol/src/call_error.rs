//! The error of calls to a node's admin and client ports.

/// A result with a [`CallError`].
pub type CallResult<T, E = CallError> = Result<T, E>;

/// A failed management operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum CallError {
    /// The input is bad, and nothing was changed. Do not retry it.
    #[error("{0}")]
    Invalid(String),
    /// A node is unreachable, loading or overloaded. A retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The node has no protocol version in common with this build, and nothing was changed.
    #[error("{0}")]
    Incompatible(String),
    /// A system call or a node failed.
    #[error("{0}")]
    Failed(String),
}

impl From<porthold_core::Error> for CallError {
    fn from(error: porthold_core::Error) -> Self {
        use porthold_core::Error as Core;
        match error {
            Core::Invalid(text) => Self::Invalid(text),
            Core::Timeout { .. } | Core::Overloaded { .. } | Core::Unavailable(_) => {
                Self::Unavailable(error.to_string())
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}
