//! Passes a caller's interrupt to its script in the queue, unless the script is already committing.

use parking_lot::Mutex;
use rusqlite::ffi::SQLITE_INTERRUPT;

use crate::ffi::connection::{RawConnection, create_sql_error};

#[derive(Default)]
pub(super) struct Cancellation(Mutex<State>);

#[derive(Default)]
struct State {
    is_cancelled: bool,
    /// Whether the script's last run has succeeded.
    may_commit: bool,
    /// The queue's connection, while it runs the script.
    connection: Option<RawConnection>,
}

// SAFETY: another thread only interrupts the connection, which SQLite allows while it is open.
unsafe impl Send for State {}

impl Cancellation {
    /// Runs `script` on the queue's thread. Fails if it is cancelled before it ends.
    pub fn run_script(
        &self,
        connection: RawConnection,
        script: impl FnOnce() -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        let check_state = |state: &State| match state.is_cancelled {
            true => Err(create_sql_error(SQLITE_INTERRUPT, "interrupted")),
            false => Ok(()),
        };
        let mut state = self.0.lock();
        check_state(&state)?;
        (state.connection, state.may_commit) = (Some(connection), false);
        let result = parking_lot::MutexGuard::unlocked(&mut state, script).and(check_state(&state));
        (state.connection, state.may_commit) = (None, result.is_ok());
        result
    }

    /// Returns whether the script has stopped and will never commit. Call it until then, because
    /// SQLite discards an interrupt that arrives between two statements.
    pub fn cancel_script(&self) -> bool {
        let mut state = self.0.lock();
        state.is_cancelled = true;
        if let Some(connection) = state.connection {
            connection.interrupt_statements();
        }
        state.connection.is_none() && !state.may_commit
    }
}
