//! The error type. Each variant tells the caller what to do next.

use crate::{Epoch, Lsn};

/// A result with Porthold's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed operation. The first word of its text is its kind in the client protocol.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The deadline passed. Retry.
    #[error("TIMEOUT waiting_on={waiting_on} {}", describe_wait(*need_lsn, *have_lsn))]
    Timeout {
        /// The node or stage that did not answer, such as `page-1` or `replay`.
        /// [`Error::from_no_reply`] may add ` last_refusal="..."`.
        waiting_on: String,
        /// The LSN that the request required.
        need_lsn: Lsn,
        /// The LSN that `waiting_on` was last known to have reached.
        have_lsn: Lsn,
    },
    /// The request was refused before any work was done. Retry after the delay.
    #[error("OVERLOADED retry_after_ms={retry_after_ms}")]
    Overloaded {
        /// The suggested delay.
        retry_after_ms: u32,
    },
    /// The log has no space for another undated commit id. The attempt did not run.
    #[error(
        "OVERLOADED retry_after_ms=60000 the undated commit ids of the last 24 hours fill \
         commit_id_budget: use ids of the form since-lsn:LSN:SUFFIX, or UUIDv7 ids on \
         synchronized clocks, or raise that setting"
    )]
    IdBudgetFull,
    /// A node is starting, recovering or unreachable. Retry, on another node if there is one.
    #[error("LOADING {0}")]
    Unavailable(String),
    /// The LSN is below the retention horizon or the start of the log. Use a newer one.
    #[error("TOOOLD lsn={lsn} horizon={horizon}")]
    TooOld {
        /// The requested LSN.
        lsn: Lsn,
        /// The lowest LSN that is still available.
        horizon: Lsn,
    },
    /// A check of a commit failed, and nothing was committed. No attempt of the id ever commits.
    #[error("CONFLICT operation={operation} lsn={lsn}")]
    Conflict {
        /// The zero-based index of the operation that failed.
        operation: usize,
        /// The durable LSN at which it failed.
        lsn: Lsn,
    },
    /// This compute is not the writer. Send the commit to the primary.
    #[error("READONLY primary={}", primary.as_deref().unwrap_or("none"))]
    ReadOnly {
        /// The client address of the current writer, if one is known.
        primary: Option<String>,
    },
    /// A newer writer holds the log. Appends not yet acknowledged have an unknown outcome.
    #[error("UNKNOWN fenced by epoch={epoch}")]
    Fenced {
        /// The log's current epoch.
        epoch: Epoch,
    },
    /// The commit may or may not be durable. Resend the same id to settle it.
    #[error("UNKNOWN {0}")]
    Unknown(String),
    /// The commit's id is too old to check, or its resend is invalid. This attempt did not run, an
    /// earlier one may have committed, and resending does not settle it.
    #[error("EXPIRED {0}")]
    Expired(String),
    /// The log is no longer the history that this process has read. Discard everything that was
    /// read from it, and connect again.
    #[error("ERR the log has another history, as after a restore: {0}")]
    Diverged(String),
    /// Credentials are missing, wrong or insufficient.
    #[error("NOAUTH {0}")]
    Unauthorized(String),
    /// The input is malformed or past a limit. Do not retry it.
    #[error("ERR {0}")]
    Invalid(String),
    /// Stored or received data failed validation and was not used.
    #[error("ERR corrupt data: {0}")]
    Corrupt(String),
    /// The service lacks this optional capability.
    #[error("ERR unsupported: {0}")]
    Unsupported(&'static str),
}

impl Error {
    /// Returns the timeout of a request to `waiting_on`, which is not known to be behind `need_lsn`.
    /// `last_refusal` is why its latest attempts failed, if any did.
    pub fn from_no_reply(waiting_on: &str, need_lsn: Lsn, last_refusal: Option<String>) -> Self {
        let waiting_on = match last_refusal {
            Some(text) => format!("{waiting_on} last_refusal={text:?}"),
            None => waiting_on.into(),
        };
        Self::Timeout { waiting_on, need_lsn, have_lsn: need_lsn }
    }
}

/// Names the LSNs only if they are the cause, so that congestion is not taken for lag.
fn describe_wait(need_lsn: Lsn, have_lsn: Lsn) -> String {
    if have_lsn < need_lsn {
        format!("need_lsn={need_lsn} have_lsn={have_lsn}")
    } else {
        "cause=no-reply (congested or unreachable, not behind)".into()
    }
}
