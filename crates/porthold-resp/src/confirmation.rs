//! One confirmation of the log's end for the `LATEST` reads that a connection received together.

use porthold_compute::Position;
use porthold_core::{Deadline, Lsn, Result};

/// A request for the log's end, started after all the connection's buffered input was received
/// (invariant 9).
pub(crate) struct Confirmation {
    started_at: Deadline,
    /// `None` while it runs, and once its error has been reported.
    result: Option<Result<Lsn>>,
}

impl Confirmation {
    pub(crate) fn new(started_at: Deadline) -> Self {
        Self { started_at, result: None }
    }

    pub(crate) fn set_result(&mut self, result: Result<Lsn>) {
        self.result = Some(result);
    }

    /// Returns the position of the next `LATEST` read, and the start of its timeout if that is not
    /// now. An error goes to the read that started the confirmation. The later ones then confirm
    /// for themselves, in the time that they have left.
    pub(crate) fn resolve_read(&mut self) -> Result<(Position, Option<Deadline>)> {
        match self.result {
            Some(Ok(end_lsn)) => Ok((Position::Min(end_lsn), None)),
            _ => self.result.take().transpose().map(|_| (Position::Latest, Some(self.started_at))),
        }
    }
}
