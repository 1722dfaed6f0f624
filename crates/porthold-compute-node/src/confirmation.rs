//! One confirmation of the log's end for the `LATEST` reads that a connection received together.

use porthold_compute::Position;
use porthold_core::{Deadline, Lsn, Result};

/// A request for the log's end, started after all the connection's buffered input was received
/// (invariant 9).
pub(crate) struct Confirmation {
    started_at: Deadline,
    /// `None` while it runs, and once its error has been reported.
    result: Option<Result<Lsn>>,
    /// Whether the read that started the confirmation has been resolved.
    has_resolved_read: bool,
}

impl Confirmation {
    pub(crate) fn new(started_at: Deadline) -> Self {
        Self { started_at, result: None, has_resolved_read: false }
    }

    pub(crate) fn set_result(&mut self, result: Result<Lsn>) {
        self.result = Some(result);
    }

    /// Returns whether its error has been reported.
    pub(crate) fn has_failed(&self) -> bool {
        self.has_resolved_read && self.result.is_none()
    }

    /// Returns the position of the next `LATEST` read, and the start of its timeout if that is not
    /// now. The read that started the confirmation is charged for its time, and gets its error. The
    /// later ones then confirm for themselves, in the time that they have left.
    pub(crate) fn resolve_read(&mut self) -> Result<(Position, Option<Deadline>)> {
        let is_first = !std::mem::replace(&mut self.has_resolved_read, true);
        match self.result {
            Some(Ok(end_lsn)) => Ok((Position::Min(end_lsn), is_first.then_some(self.started_at))),
            _ => self.result.take().transpose().map(|_| (Position::Latest, Some(self.started_at))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_timeout_of_the_first_read_from_the_start_of_the_confirmation() {
        let started_at = Deadline::now();
        let mut confirmation = Confirmation::new(started_at);
        confirmation.set_result(Ok(Lsn(7)));
        assert_eq!(confirmation.resolve_read(), Ok((Position::Min(Lsn(7)), Some(started_at))));
        assert_eq!(confirmation.resolve_read(), Ok((Position::Min(Lsn(7)), None)));
    }
}
