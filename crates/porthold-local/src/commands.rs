//! Commits, pins and the client port's other commands.

use std::time::Duration;

use porthold_client::{Commit, CommitCall, Session};
use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::MAX_OPERATIONS;

use crate::channel::Consumer;
use crate::request::{Command, Outcome, PendingCommit};
use crate::{Reader, RequestId, Snapshot, Value};

/// A port closes a connection, with the other requests on it, after a far larger command.
const MAX_CALL_BYTES: usize = 32 << 20;

impl Reader {
    /// Commits, and returns the LSN once it is durable. Later snapshots of `session` see the commit.
    /// A replica passes it to the primary. Until the timeout, it is resent with the same id after a
    /// failover or a lost connection.
    ///
    /// # Errors
    ///
    /// | Error | Outcome |
    /// |---|---|
    /// | [`Error::Conflict`] | A check failed. This id never commits |
    /// | [`Error::Unknown`] | Open. Pass the same `commit` again |
    /// | [`Error::Expired`] | Open, and no resend settles it: the id is too old, or the request is invalid. Read the data |
    /// | [`Error::TooOld`] | Not committed. A restore has lost commits that `session` saw, or an LSN of `commit` |
    /// | Any other | No attempt of this `commit` has committed, or will. It may be passed again |
    pub fn commit(&mut self, session: &Session, commit: &mut Commit) -> Result<Lsn> {
        let request = self.start_commit(session, commit)?;
        self.finish_commit(request, session, commit)
    }

    /// Begins [`Self::commit`]. Until [`Self::finish_commit`], the outcome of `commit` is open.
    ///
    /// # Errors
    ///
    /// As [`Self::commit`].
    pub fn start_commit(&mut self, session: &Session, commit: &mut Commit) -> Result<RequestId> {
        let token = session.get_token();
        if let Err(error) = commit.check_limits() {
            let result = CommitCall::default().finish(commit, session, Err(error));
            return Err(result.expect_err("it was given an error"));
        }
        let result = {
            let pending = PendingCommit {
                commit: commit.clone(),
                call: CommitCall::default(),
                session_token: token,
                caller_attempt_count: commit.count_attempts() + 1,
            };
            self.channel.start_request(
                Command::Commit(pending.into()),
                self.timeout,
                Consumer::Queue,
            )
        };
        match result {
            Ok(request) => {
                // The request has a copy of `commit`, and may be cancelled after any attempt.
                CommitCall::default().start_attempt(commit, token);
                Ok(request)
            }
            Err(error) => {
                Err(commit.resolve_outcome(Err(error)).expect_err("it was given an error"))
            }
        }
    }

    /// Returns the result of [`Self::start_commit`], which was given the same `commit`.
    ///
    /// # Errors
    ///
    /// As [`Self::commit`]. If `request` is not that of `commit`, the outcome stays open.
    pub fn finish_commit(
        &mut self,
        request: RequestId,
        session: &Session,
        commit: &mut Commit,
    ) -> Result<Lsn> {
        let is_expected = |command: &Command| match command {
            Command::Commit(pending) => pending.commit.has_same_request(commit),
            _ => false,
        };
        let (pending, result) = match self.channel.finish_request(request, is_expected) {
            Ok((Command::Commit(pending), result)) => (pending, result),
            Ok(_) => unreachable!("`is_expected` accepts only a commit"),
            Err(error) => return commit.resolve_outcome(Err(error)),
        };
        // This request knows nothing of a later one, which may have committed.
        if commit.count_attempts() == pending.caller_attempt_count {
            *commit = pending.commit;
        }
        let result = result.map(|outcome| match outcome {
            Outcome::Lsn(lsn) => lsn,
            _ => unreachable!("a commit's outcome is an LSN"),
        });
        pending.call.finish(commit, session, result)
    }

    /// Keeps `snapshot` readable for another `retention`, until it has been superseded for the cluster's
    /// `max_snapshot_age`. Either token may call it. Repeat it a few times a second while the read lasts.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] if `snapshot` has expired. Otherwise as [`Self::call`].
    pub fn hold_snapshot(&mut self, snapshot: Snapshot) -> Result<()> {
        let words = ["SNAPSHOT.HOLD", &snapshot.lsn().0.to_string()];
        self.run_call(Command::from_words(&words, true)).map(drop)
    }

    /// Keeps `lsn` readable on every node for at least `ttl`, and returns the pin's id.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] if `lsn` is past retention. Otherwise as [`Self::call`].
    pub fn pin(&mut self, lsn: Lsn, ttl: Duration) -> Result<u64> {
        let words = ["SNAPSHOT.PIN", &lsn.0.to_string(), &format_ttl(ttl)];
        match self.run_call(Command::from_words(&words, false))? {
            Value::Integer(pin) => Ok(pin as u64),
            value => Err(Error::Corrupt(format!("the reply {value:?} is not a pin"))),
        }
    }

    /// Makes `pin` expire `ttl` from now, at the earliest.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the pin has expired. Otherwise as [`Self::call`].
    pub fn renew_pin(&mut self, pin: u64, ttl: Duration) -> Result<()> {
        let words = ["SNAPSHOT.RENEW", &pin.to_string(), &format_ttl(ttl)];
        self.run_call(Command::from_words(&words, true)).map(drop)
    }

    /// Removes `pin`.
    ///
    /// # Errors
    ///
    /// As [`Self::call`].
    pub fn unpin(&mut self, pin: u64) -> Result<()> {
        self.run_call(Command::from_words(&["SNAPSHOT.UNPIN", &pin.to_string()], false)).map(drop)
    }

    /// Executes any command of the client port that may be tagged, except `PAGE.READ`. It is resent
    /// after `LOADING` and `OVERLOADED`, but not after a lost connection. After `READONLY`, the node
    /// passes it to the primary.
    ///
    /// # Errors
    ///
    /// The node's error, such as [`Error::Unauthorized`]. [`Error::Unknown`] if
    /// the command got no reply, and so may have taken effect.
    pub fn call(&mut self, words: &[&[u8]]) -> Result<Value> {
        let request = self.start_call(words)?;
        self.finish_call(request)
    }

    /// Begins [`Self::call`].
    ///
    /// # Errors
    ///
    /// As [`Self::start_snapshot`], and [`Error::Invalid`] unless there are 1 to 65,536 words of at
    /// most 32 MiB.
    pub fn start_call(&mut self, words: &[&[u8]]) -> Result<RequestId> {
        let word_count = words.len();
        let total_length: usize = words.iter().map(|word| word.len()).sum();
        if !(1..=MAX_OPERATIONS).contains(&word_count) || total_length > MAX_CALL_BYTES {
            return Err(Error::Invalid(format!(
                "word_count={word_count} is not in 1 to {MAX_OPERATIONS}, or \
                 total_length={total_length} exceeds {MAX_CALL_BYTES}"
            )));
        }
        if words[0].eq_ignore_ascii_case(b"PAGE.READ") {
            return Err(Error::Invalid("use a snapshot and a read instead of PAGE.READ".into()));
        }
        self.channel.start_request(Command::from_words(words, false), self.timeout, Consumer::Queue)
    }

    /// Returns the result of [`Self::start_call`].
    ///
    /// # Errors
    ///
    /// As [`Self::call`], and [`Error::Invalid`] if `request` is not an unfinished call.
    pub fn finish_call(&mut self, request: RequestId) -> Result<Value> {
        let is_call = |command: &Command| matches!(command, Command::Call { .. });
        let (_, result) = self.channel.finish_request(request, is_call)?;
        let Outcome::Value(value) = result? else { unreachable!("a call's outcome is a value") };
        Ok(value)
    }

    fn run_call(&mut self, command: Command) -> Result<Value> {
        let request = self.channel.start_request(command, self.timeout, Consumer::Caller)?;
        self.finish_call(request)
    }
}

/// Rounds up, so that a pin lasts at least `ttl`.
fn format_ttl(ttl: Duration) -> String {
    u64::try_from(ttl.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX).to_string()
}
