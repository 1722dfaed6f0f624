//! Pauses the commits of a client that has too few in flight for a window to limit them.
//! See `journal/design/client-overload.md`.
//!
//! A thousand clients with one commit in flight each still overflow a link's queue. The primary's own
//! traffic shares that queue, so they must send less than one commit in a round trip.

use std::ops::Range;

use rand::Rng;
use tokio::time::{Duration, Instant};

/// The first pause, with its jitter, is under half of the default timeout, so it refuses no commit.
const MIN_PAUSE: Duration = Duration::from_millis(250);
/// Bounds how long a client stays paused after an overload has ended.
const MAX_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_JITTER: Range<f64> = 0.5..1.5;
/// The next pause halves with each such time for which the client has run without congestion.
const PAUSE_HALF_LIFE: Duration = Duration::from_millis(250);
/// The backoff ends once the client has run for this long without congestion.
const MAX_RUN_TIME: Duration = Duration::from_secs(2);
/// It also ends this long after the last late commit, since a delay that makes none late is harmless.
/// The range is wide, so that few clients stop pausing at once.
const LIFETIME: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(25);

/// Binary exponential backoff, with a window that restarts at one commit after each pause.
pub(super) struct Backoff {
    pub is_active: bool,
    /// The duration of the last pause before its jitter, and its end.
    pause: Duration,
    pub resumes_at: Instant,
    /// From `resumes_at` to the last heartbeat that did not queue.
    run_time: Duration,
    expires_at: Instant,
    limit: f64,
}

impl Backoff {
    /// Creates an inactive backoff.
    pub fn new(now: Instant) -> Self {
        Self {
            is_active: false,
            pause: Duration::ZERO,
            resumes_at: now,
            run_time: Duration::ZERO,
            expires_at: now,
            limit: 1.0,
        }
    }

    /// Records a commit from `sent_at` that is late because of the link.
    pub fn record_late_commit(&mut self, sent_at: Instant, now: Instant) {
        self.expires_at = now + rand::rng().random_range(LIFETIME);
        self.start_pause(sent_at, now);
    }

    /// Records the reply to a heartbeat from `sent_at`. Only that ends the backoff, so it outlasts a silence.
    pub fn record_heartbeat(&mut self, sent_at: Instant, has_queued: bool, now: Instant) {
        if !self.is_active {
            return;
        }
        if !has_queued {
            self.run_time = sent_at.saturating_duration_since(self.resumes_at);
        }
        if self.run_time >= MAX_RUN_TIME || now >= self.expires_at {
            *self = Self::new(now);
        } else if has_queued {
            self.start_pause(sent_at, now);
        }
    }

    fn start_pause(&mut self, sent_at: Instant, now: Instant) {
        // The last pause was already the response to anything from before its end.
        if sent_at < self.resumes_at {
            return;
        }
        let half_life_count = self.run_time.div_duration_f64(PAUSE_HALF_LIFE);
        self.is_active = true;
        self.pause = (2 * self.pause).div_f64(half_life_count.exp2()).clamp(MIN_PAUSE, MAX_PAUSE);
        self.resumes_at = now + self.pause.mul_f64(rand::rng().random_range(PAUSE_JITTER));
        self.run_time = Duration::ZERO;
        self.limit = 1.0;
    }

    /// Records the reply to a commit from `sent_at`. The window grows by one in each round trip.
    pub fn record_reply(&mut self, sent_at: Instant) {
        if sent_at >= self.resumes_at {
            self.limit += 1.0 / self.limit;
        }
    }

    /// Returns the most commits that may be unanswered.
    pub fn get_limit(&self, now: Instant) -> usize {
        if !self.is_active {
            usize::MAX
        } else if now < self.resumes_at {
            0
        } else {
            self.limit as usize
        }
    }
}
