//! The connection between one compute process and one service.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error, Lsn, Result};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};

use crate::context::Context;

/// How a link treats each message.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkConditions {
    /// Delays are uniform in `0..=max_delay_ms`, so messages overtake each other.
    pub max_delay_ms: u64,
    /// The probability that a message takes up to 50 times longer.
    pub stall_probability: f64,
    pub loss_probability: f64,
    /// The probability that an append is delivered again later.
    pub duplicate_probability: f64,
    /// The probability that a call fails at once with `LOADING` or `OVERLOADED`.
    pub refusal_probability: f64,
    /// The probability that a reply is correct, but for another page or interval than requested.
    pub mismatch_probability: f64,
    /// The probability that the page service's reported progress is missing or arbitrary.
    pub wrong_hint_probability: f64,
    pub drops_requests: bool,
    pub drops_replies: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Request,
    Reply,
}

pub(crate) struct Link {
    pub context: Arc<Context>,
    /// The name of the compute, for the trace.
    pub node_name: String,
    /// The runtime of the services. A message in flight lives there, and so outlives its sender.
    pub services: Handle,
    pub conditions: Mutex<LinkConditions>,
}

impl Link {
    pub fn get_conditions(&self) -> LinkConditions {
        *self.conditions.lock()
    }

    pub fn draw_delay(&self) -> Duration {
        let conditions = self.get_conditions();
        let is_stalled = self.context.draw_fault("network.stall", conditions.stall_probability);
        let factor = if is_stalled { 50 } else { 1 };
        self.context.draw_millis(0..=conditions.max_delay_ms * factor)
    }

    /// Carries one message and returns whether it arrived.
    pub async fn transmit(&self, direction: Direction) -> bool {
        let conditions = self.get_conditions();
        let is_partitioned = match direction {
            Direction::Request => conditions.drops_requests,
            Direction::Reply => conditions.drops_replies,
        };
        if is_partitioned {
            self.context.count("network.partitioned_message");
            return false;
        }
        if self.context.draw_fault("network.loss", conditions.loss_probability) {
            return false;
        }
        let delay = self.draw_delay();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        self.context.yield_randomly().await;
        true
    }

    pub async fn wait_for_retransmission(&self) {
        sleep(self.context.draw_millis(5..=40)).await;
    }

    /// Runs `execute` at the service, again after each lost message, and resolves by `deadline`.
    /// `execute` receives the deadline on the service's clock.
    pub async fn call<R, F>(
        self: &Arc<Self>,
        deadline: Deadline,
        execute: impl Fn(Deadline) -> F + Clone + Send + 'static,
    ) -> Result<R>
    where
        R: Send + 'static,
        F: Future<Output = Result<R>> + Send,
    {
        let attempts = async {
            if self.context.draw_fault("network.refusal", self.get_conditions().refusal_probability)
            {
                return Err(match self.context.draw_bool(0.5) {
                    true => Error::Unavailable("the service is restarting".into()),
                    false => Error::Overloaded { retry_after_ms: 5 },
                });
            }
            loop {
                let remaining = deadline.saturating_duration_since(Instant::now());
                let (link, execute) = (self.clone(), execute.clone());
                let attempt = self.services.spawn(async move {
                    let deadline = Instant::now() + remaining;
                    if !link.transmit(Direction::Request).await {
                        return None;
                    }
                    let reply = execute(deadline).await;
                    link.transmit(Direction::Reply).await.then_some(reply)
                });
                if let Ok(Some(reply)) = attempt.await {
                    self.context.yield_randomly().await;
                    return reply;
                }
                self.wait_for_retransmission().await;
            }
        };
        timeout_at(deadline, attempts).await.unwrap_or_else(|_| {
            Err(Error::Timeout { waiting_on: "network".into(), need_lsn: Lsn(0), have_lsn: Lsn(0) })
        })
    }
}
