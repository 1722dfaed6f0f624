//! Requests to a service that need no future.

use std::sync::Arc;
use std::time::Duration;

use crate::{Deadline, Priority, Result};

/// A queue of requests. It owns their window and their retries.
pub trait Source<Request, Reply>: Send + Sync {
    /// Passes the result of `request` and `tag` to `sink` exactly once, by the deadline, unless the
    /// source is dropped first. The sink may run before this returns.
    fn start_request(&self, request: Request, sink: Arc<dyn Sink<Reply>>, tag: u64);

    /// As [`Self::start_request`] for each of `requests` with its tag. A source overrides it to take
    /// its lock and read its clock once, so `requests` must not call the source.
    fn start_requests(
        &self,
        requests: &mut dyn Iterator<Item = (u64, Request)>,
        sink: &Arc<dyn Sink<Reply>>,
    ) {
        for (tag, request) in requests {
            self.start_request(request, sink.clone(), tag);
        }
    }

    /// Returns how long a request that starts now is expected to queue before it is sent: zero while
    /// nothing queues. The cache refuses a read that would queue for too long. It never blocks. A
    /// wrong value costs time, not correctness.
    fn estimate_wait(&self, _priority: Priority) -> Duration {
        Duration::ZERO
    }

    /// As [`Self::estimate_wait`], for a request with `deadline`. A source overrides it if such a
    /// request overtakes those with later deadlines.
    fn estimate_wait_with_deadline(&self, priority: Priority, _deadline: Deadline) -> Duration {
        self.estimate_wait(priority)
    }
}

/// Receives the results of a [`Source`].
pub trait Sink<Reply>: Send + Sync {
    /// Takes results that arrived together, each with its tag. It may run on any thread, must not
    /// block, and may start more requests.
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<Reply>)>);

    /// Returns whether a request should fail with `Timeout` before its deadline if every serving
    /// node is behind it, because the caller can then request an older version. Default: false.
    fn accepts_early_timeout(&self) -> bool {
        false
    }
}
