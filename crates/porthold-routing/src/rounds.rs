//! Lets concurrent callers share one round trip.
//!
//! A caller joins only a round that has not been taken, so its reply always answers a request that
//! was sent after its call began (invariant 9).

use std::sync::Arc;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::ATTEMPT_TIMEOUT;

const MAX_REQUEST_BYTES: usize = 128 << 10;

/// The callers that wait for the next round trip.
pub struct Rounds<Request, Reply> {
    next: Mutex<Option<Round<Request, Reply>>>,
    joined: Notify,
}

/// The callers of one round trip. Dropping it answers them with `None`.
pub struct Round<Request, Reply> {
    /// What each caller asks.
    pub requests: Vec<Request>,
    sender: oneshot::Sender<Arc<Reply>>,
    receiver: Shared<oneshot::Receiver<Arc<Reply>>>,
}

impl<Request, Reply> Default for Rounds<Request, Reply> {
    fn default() -> Self {
        Self { next: Mutex::new(None), joined: Notify::new() }
    }
}

impl<Request: Copy, Reply> Rounds<Request, Reply> {
    /// Adds `request` to the next round at once. The future returns that round's reply, or `None`
    /// if it was dropped or had no space for `request`.
    pub fn join_round(
        &self,
        request: Request,
    ) -> impl Future<Output = Option<Arc<Reply>>> + use<Request, Reply> {
        let mut next = self.next.lock();
        let round = next.get_or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            Round { requests: Vec::new(), sender, receiver: receiver.shared() }
        });
        let (is_first, reply) = (round.requests.is_empty(), round.receiver.clone());
        let has_space = size_of_val(&round.requests[..]) < MAX_REQUEST_BYTES;
        round.requests.extend(has_space.then_some(request));
        drop(next);
        if is_first {
            self.joined.notify_one();
        }
        reply.map(move |reply| reply.ok().filter(|_| has_space))
    }

    /// Joins rounds until one answers `request`. Cancel safe.
    pub async fn fetch_reply(&self, request: Request) -> Arc<Reply> {
        loop {
            if let Some(reply) = self.join_round(request).await {
                return reply;
            }
        }
    }

    /// Closes the next round once it has a caller. Send its request only afterwards. Cancel safe.
    pub async fn wait_for_round(&self) -> Round<Request, Reply> {
        loop {
            if let Some(round) = self.next.lock().take() {
                return round;
            }
            self.joined.notified().await;
        }
    }
}

impl<Request, Reply> Round<Request, Reply> {
    /// Answers every caller with `reply`.
    pub fn send_reply(self, reply: Reply) {
        self.sender.send(Arc::new(reply)).ok();
    }

    /// Answers with the result of `query`, or drops the round after three attempts' time. That
    /// holds with no caller left too, since a new connection can take longer than a caller's timeout.
    pub async fn run_query(self, query: impl Future<Output = Reply>) {
        if let Ok(reply) = timeout(3 * ATTEMPT_TIMEOUT, query).await {
            self.send_reply(reply);
        }
    }
}
