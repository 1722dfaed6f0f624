//! The errors of the Rust interface and of the VFS.

use porthold_core::PageId;
use rusqlite::ffi::{SQLITE_FULL, SQLITE_READONLY};

/// A result with this crate's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed call of the Rust interface.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// SQLite or a transaction's own function failed, and nothing was committed.
    #[error(transparent)]
    Sql(#[from] rusqlite::Error),
    /// The cluster failed or refused the request. Only [`porthold_core::Error::Unknown`] leaves
    /// the outcome of a transaction open.
    #[error(transparent)]
    Cluster(#[from] porthold_core::Error),
}

pub(crate) type VfsResult<T> = Result<T, VfsError>;

/// A failed file operation, before it is mapped to a SQLite result code.
#[derive(Debug, thiserror::Error)]
pub(crate) enum VfsError {
    #[error("another connection holds the write lock")]
    Locked,
    #[error("the database changed after this transaction began")]
    StaleSnapshot,
    #[error("page={0} is not cached")]
    Miss(PageId),
    #[error("{0}")]
    TooLarge(String),
    /// A use of SQLite that could give a wrong result.
    #[error("{0}")]
    Refused(String),
    /// Like `Refused`, for a sync that may be a rollback's. It must be reported as an I/O error: after
    /// any other, SQLite keeps the failed rollback's journal and page cache.
    #[error("{0}")]
    RefusedSync(String),
    /// An earlier statement's commit failed with the result code `code`, after its rows were returned.
    #[error("this statement did not run, because the commit of an earlier one failed: {reason}")]
    EarlierCommit { code: std::ffi::c_int, reason: String },
    #[error(
        "this statement did not run, because an earlier sqlite3_serialize returned an incomplete image: {0}"
    )]
    IncompleteImage(String),
    #[error("an earlier error has ended the transaction, so run ROLLBACK: {0}")]
    FailedTransaction(String),
    #[error("the statement may have been compiled with an incomplete schema: {0}")]
    IncompleteSchema(String),
    #[error(
        "this statement did not run, because the connection still has the pages of a failed write; close its cursors and blobs"
    )]
    UncommittedPages,
    /// The transaction builds on a commit that did not become durable.
    #[error("{0}")]
    LostBase(String),
    /// The node accepts the process's token for reads, and refuses it for the write lock.
    #[error("{0}")]
    ReadOnlyToken(String),
    #[error(transparent)]
    Cluster(#[from] porthold_core::Error),
}

impl From<VfsError> for Error {
    fn from(error: VfsError) -> Self {
        let create_sql_error = |code, reason| {
            rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), Some(reason)).into()
        };
        match error {
            VfsError::Cluster(error) => error.into(),
            VfsError::TooLarge(reason) => create_sql_error(SQLITE_FULL, reason),
            VfsError::ReadOnlyToken(reason) => create_sql_error(SQLITE_READONLY, reason),
            other => porthold_core::Error::Invalid(other.to_string()).into(),
        }
    }
}
