//! Decides when `READONLY` also closes a connection.
//!
//! A load balancer routes only new connections, and a stock client's pool keeps its old ones after
//! an error. Tagged requests do not count: their clients follow redirects. See
//! `journal/design/load-balancers.md`.

use std::time::{Duration, Instant};

/// A client that still gets `READONLY` this long after its first does not follow redirects.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(5);

/// What a connection's untagged commits have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum RedirectState {
    #[default]
    Unused,
    /// The last commit succeeded.
    Committed,
    /// No commit has succeeded, and the first was redirected at this time.
    RedirectedAt(Instant),
    /// The connection closes once it has no request left.
    MustClose,
}

impl RedirectState {
    pub(super) fn record_redirect(&mut self, now: Instant) {
        *self = match *self {
            Self::Unused => Self::RedirectedAt(now),
            Self::RedirectedAt(time) if now < time + REDIRECT_TIMEOUT => Self::RedirectedAt(time),
            _ => Self::MustClose,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_a_connection_that_never_committed_only_after_the_timeout() {
        let (mut state, start) = (RedirectState::default(), Instant::now());
        for elapsed in [Duration::ZERO, REDIRECT_TIMEOUT / 2, REDIRECT_TIMEOUT] {
            state.record_redirect(start + elapsed);
            assert_eq!(state == RedirectState::MustClose, elapsed == REDIRECT_TIMEOUT);
        }
    }
}
