//! The error type.

use std::io;
use std::path::Path;

pub use porthold_protocol::{CallError as Error, CallResult as Result};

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
