//! Priorities on a node's outgoing link. See `journal/log-priorities.md`.
//!
//! The queue of a congested link is outside the process, and serves packets in order. So urgent
//! traffic goes first only if bulk traffic keeps that queue short. [`Transport::pace_egress`]
//! measures the queue's delay, and limits the bulk connections to a rate at which it drains.

mod budget;
mod controller;
mod probe;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use self::budget::{EgressBudget, Pacer};
use self::controller::{DelayEstimate, RateController};
pub(crate) use self::probe::ClockService;
use self::probe::run_probes;
use crate::Transport;

const CONTROL_INTERVAL: Duration = Duration::from_millis(50);

/// The priority that a client asks for on a gRPC connection.
///
/// Unless it is `Standard`, the client sends the discriminant before the HTTP/2 preface.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TrafficClass {
    /// Appends and Raft. Never paced, and served by the reserved worker if the node has one.
    Urgent = 1,
    /// Subscriptions, page sets and every other call.
    #[default]
    Standard = 2,
    /// Rebuilds, which get the smallest share of a congested link.
    Background = 3,
}

impl TrafficClass {
    /// Returns the class that the first byte of a connection asks for, if it is a marker.
    pub(crate) fn from_marker(byte: u8) -> Option<Self> {
        [Self::Urgent, Self::Background].into_iter().find(|class| *class as u8 == byte)
    }
}

impl Transport {
    /// Paces the bulk connections of [`Self::serve`] while packets to all of `peer_addresses` are
    /// queued, until the future is dropped.
    ///
    /// `can_saturate_link` tells whether the traffic that is not paced could fill the link by
    /// itself. If not, a delay that pacing does not remove is taken for a longer route.
    pub async fn pace_egress(
        &self,
        peer_addresses: Vec<String>,
        can_saturate_link: impl Fn() -> bool,
    ) -> Infallible {
        let budget = &*self.port.egress;
        let estimates: Vec<Mutex<DelayEstimate>> =
            peer_addresses.iter().map(|_| Mutex::default()).collect();
        let probes = (peer_addresses.iter().zip(&estimates))
            .map(|(address, estimate)| run_probes(self, address, estimate));
        let control_rate = async {
            let mut controller = RateController::new(Instant::now(), budget.count_sent_bytes());
            loop {
                sleep(CONTROL_INTERVAL).await;
                let now = Instant::now();
                // A delay towards only one peer is that peer's.
                let delay = estimates.iter().filter_map(|peer| peer.lock().get_delay(now)).min();
                controller.update(now, budget.count_sent_bytes(), delay);
                if controller.is_ineffective(now) && !can_saturate_link() {
                    estimates.iter().for_each(|peer| *peer.lock() = DelayEstimate::default());
                }
                budget.set_state(controller.get_limit(), controller.is_busy());
            }
        };
        tokio::join!(control_rate, join_all(probes)).0
    }
}
