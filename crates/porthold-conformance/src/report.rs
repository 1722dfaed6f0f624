//! The results of the checks.

use std::fmt;
use std::time::Duration;

use porthold_core::{Deadline, Error};

/// The deadline of a request that is expected to succeed.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds a whole check, in case the service ignores its deadlines.
const CHECK_TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) fn create_deadline() -> Deadline {
    Deadline::now() + REQUEST_TIMEOUT
}

/// The result of one check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The service kept the contract.
    Passed,
    /// The service lacks this optional capability.
    Unsupported,
    /// The service broke the contract, as described.
    Failed(String),
}

impl From<Error> for Outcome {
    fn from(error: Error) -> Self {
        Self::Failed(format!("unexpected error: {error}"))
    }
}

/// Returns [`Outcome::Failed`] with a formatted message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Outcome::Failed(format!($($message)+)));
        }
    };
}
pub(crate) use ensure;

/// The checks that ran, in order. Its `Display` prints one line for each.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The name and result of each check.
    pub checks: Vec<(&'static str, Outcome)>,
}

impl Report {
    /// Returns whether no check failed.
    pub fn is_conforming(&self) -> bool {
        !self.checks.iter().any(|(_, outcome)| matches!(outcome, Outcome::Failed(_)))
    }

    /// Records the result of `check`, and returns its value if it passed.
    pub(crate) async fn run_check<T>(
        &mut self,
        name: &'static str,
        check: impl Future<Output = Result<T, Outcome>>,
    ) -> Option<T> {
        let result = tokio::time::timeout(CHECK_TIMEOUT, check).await.unwrap_or_else(|_| {
            Err(Outcome::Failed(format!("no result within {CHECK_TIMEOUT:?}")))
        });
        self.checks.push((name, result.as_ref().err().cloned().unwrap_or(Outcome::Passed)));
        result.ok()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.checks.iter().try_for_each(|(name, outcome)| match outcome {
            Outcome::Passed => writeln!(formatter, "passed       {name}"),
            Outcome::Unsupported => writeln!(formatter, "unsupported  {name}"),
            Outcome::Failed(reason) => writeln!(formatter, "FAILED       {name}: {reason}"),
        })
    }
}
