//! Passes a caller's interrupt or timeout to its script in the queue, unless the script is already
//! committing.

use parking_lot::Mutex;
use porthold_core::Deadline;
use rusqlite::ffi::SQLITE_INTERRUPT;

use crate::ffi::connection::{RawConnection, create_sql_error};

pub(super) struct Cancellation(Mutex<State>);

struct State {
    /// Ends the caller's wait for the script's first run, and then for its reply.
    deadline: Deadline,
    is_cancelled: bool,
    /// Whether the script's last run has succeeded.
    may_commit: bool,
    /// The queue's connection, while it runs the script.
    connection: Option<RawConnection>,
}

// SAFETY: another thread only interrupts the connection, which SQLite allows while it is open.
unsafe impl Send for State {}

impl Cancellation {
    pub fn new(deadline: Deadline) -> Self {
        Self(Mutex::new(State {
            deadline,
            is_cancelled: false,
            may_commit: false,
            connection: None,
        }))
    }

    /// Runs `script` on the queue's thread. Fails if it is cancelled before it ends.
    pub fn run_script(
        &self,
        connection: RawConnection,
        script: impl FnOnce() -> rusqlite::Result<()>,
        create_reply_deadline: impl FnOnce() -> Deadline,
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
        state.deadline = create_reply_deadline();
        result
    }

    /// Cancels a script that has waited past its deadline, and returns whether it may still commit.
    /// A running script does not wait.
    pub fn cancel_if_expired(&self) -> Option<bool> {
        let mut state = self.0.lock();
        let is_expired = state.connection.is_none() && Deadline::now() >= state.deadline;
        state.is_cancelled |= is_expired;
        is_expired.then_some(state.may_commit)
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
