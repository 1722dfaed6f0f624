//! What the replies to a commit mean for the commit and for its session. It does no I/O.
//!
//! 1. An attempt carries the session's token, which the primary checks against restores (invariant 15).
//! 2. An attempt stays open until a refusal proves that it did not commit.
//! 3. `TooOld` settles only the attempts with its token. Those with another are then resent with theirs.
//! 4. Only an outcome for the session's own token advances the session. So a lost token stays, and the
//!    session's reads fail instead of going backwards.

use porthold_core::{Error, Lsn, Result};

use super::{Commit, Session};

/// The attempts of one call that commits, in the client or in an attached reader.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, Default)]
pub struct CommitCall {
    /// The `SESSION` value of the last attempt, and whether an earlier one with it was still open.
    token: Lsn,
    was_token_open: bool,
    /// Replaces the session's token once that has been refused (rule 3).
    earlier_token: Option<Lsn>,
}

impl CommitCall {
    /// Records that an attempt is about to be sent, and returns its `SESSION` value.
    pub fn start_attempt(&mut self, commit: &mut Commit, session_token: Lsn) -> Lsn {
        self.token = self.earlier_token.unwrap_or(session_token);
        self.was_token_open = commit.open_tokens.contains(&self.token);
        if !self.was_token_open {
            commit.open_tokens.push(self.token);
        }
        commit.attempt_count += 1;
        self.token
    }

    /// Records that a node has answered the last attempt with `error`.
    pub fn record_refusal(&mut self, commit: &mut Commit, error: &Error) {
        // `TooOld` names a lost LSN, which every attempt with the same token has.
        let is_too_old = matches!(error, Error::TooOld { .. });
        if is_too_old || !(self.was_token_open || matches!(error, Error::Unknown(_))) {
            commit.open_tokens.retain(|token| *token != self.token);
        }
        if is_too_old && let Some(&token) = commit.open_tokens.first() {
            self.earlier_token = Some(token);
        }
    }

    /// Returns whether `error`, which is final for the last attempt, leaves an earlier one to settle.
    pub fn must_resend_after(&self, error: &Error) -> bool {
        let has_other_token = self.earlier_token.is_some_and(|token| token != self.token);
        has_other_token && matches!(error, Error::TooOld { .. })
    }

    /// Returns the outcome of `commit`, given the `result` of the last attempt, and advances `session`.
    pub fn finish(self, commit: &Commit, session: &Session, result: Result<Lsn>) -> Result<Lsn> {
        if let Ok(lsn) | Err(Error::Conflict { lsn, .. }) = result
            && self.earlier_token.is_none()
        {
            session.advance_token(lsn);
        }
        match result {
            // The same request would get the same error, so `Unknown` would make its caller resend forever.
            Err(error @ Error::Invalid(_)) if !commit.open_tokens.is_empty() => {
                Err(Error::Expired(format!(
                    "an earlier attempt may have committed, and this request cannot settle it: {error}"
                )))
            }
            result => commit.resolve_outcome(result),
        }
    }
}
