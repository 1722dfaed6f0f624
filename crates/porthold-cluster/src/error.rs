//! The error type.

use std::io;
use std::path::Path;

/// A result with this crate's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed management operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// The input is bad, and nothing was changed. Do not retry it.
    #[error("{0}")]
    Invalid(String),
    /// A node is unreachable, loading or overloaded. A retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// A system call or a node failed.
    #[error("{0}")]
    Failed(String),
}

impl From<porthold_core::Error> for Error {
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

/// Names the operation and the path in an I/O error.
pub(crate) trait PathContext<T> {
    /// Maps an error to "cannot `operation` `path`: error".
    fn describe(self, operation: &str, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> PathContext<T> for Result<T, E> {
    fn describe(self, operation: &str, path: &Path) -> Result<T> {
        self.map_err(|error| {
            Error::Failed(format!("cannot {operation} {}: {}", path.display(), error.into()))
        })
    }
}
