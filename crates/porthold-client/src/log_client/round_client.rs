//! Repeats one small request on framed connections to one log node, for many callers at once.
//!
//! Each worker thread has its own connection, so a round wakes no other thread. A caller joins only a
//! round whose request has not been sent (invariant 9). Replies are matched by their order, and a
//! connection's unanswered rounds end with it, so a late reply never answers another round.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryFutureExt};
use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_net::{
    FramedConnection, FramedServiceId, PollingTrigger, Transport, Workers,
    describe_connection_error,
};
use porthold_protocol::log_end::{IDLE_TIMEOUT, LogEndRequest};
use porthold_routing::{Round, Rounds, run_with_timeout};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

/// For each connection. One costs a tenth of the rate of `LATEST` reads, and four gain nothing.
const MAX_ROUNDS_IN_FLIGHT: usize = 2;
/// The limit for a new connection, and for each reply.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// How often a connection checks [`REPLY_TIMEOUT`] and [`IDLE_TIMEOUT`].
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

type Lane = Rounds<(), Bytes>;

/// A client of one log node's [`FramedServiceId::LogEnd`]. It connects on first use.
pub struct RoundClient {
    lanes: Vec<Arc<Lane>>,
    _tasks: JoinSet<Infallible>,
}

struct Target {
    transport: Transport,
    address: String,
    identity: DatabaseIdentity,
    request: LogEndRequest,
}

impl RoundClient {
    /// Creates a client that sends `request` to `address`, with a connection for each of the first
    /// `max_connection_count` workers of `transport`. Call it inside a Tokio runtime.
    pub fn new(
        transport: &Transport,
        address: &str,
        identity: DatabaseIdentity,
        request: LogEndRequest,
        max_connection_count: usize,
    ) -> Self {
        let target = Arc::new(Target {
            transport: transport.clone(),
            address: address.into(),
            identity,
            request,
        });
        let mut lanes = Vec::new();
        let mut tasks = JoinSet::new();
        for runtime in transport.workers().list_runtimes().iter().take(max_connection_count) {
            let lane = Arc::new(Lane::default());
            tasks.spawn_on(target.clone().serve_lane(lane.clone()), runtime);
            lanes.push(lane);
        }
        Self { lanes, _tasks: tasks }
    }

    /// Joins the next round at once. The future returns the reply to a request that is sent after this
    /// call, or `None` if the node does not answer in time or has not been reachable since a failure.
    pub fn join_round(&self) -> impl Future<Output = Option<Arc<Bytes>>> + use<> {
        self.lanes[Workers::get_current_index() % self.lanes.len()].join_round(())
    }
}

impl Target {
    async fn serve_lane(self: Arc<Self>, lane: Arc<Lane>) -> Infallible {
        let mut has_failed = false;
        loop {
            let round = lane.wait_for_round().await;
            let result = if has_failed {
                drop(round);
                self.reconnect_and_exchange(&lane).await
            } else {
                self.connect_and_exchange(&lane, round).await
            };
            if let Err(error) = &result {
                tracing::debug!(%error, self.address, "a connection for the log's end failed");
            }
            has_failed = result.is_err();
        }
    }

    async fn connect(&self) -> Result<FramedConnection> {
        let connection =
            self.transport.connect_framed(&self.address, self.identity, FramedServiceId::LogEnd);
        let limit = REPLY_TIMEOUT + self.transport.estimate_connect_time(&self.address);
        run_with_timeout(limit, connection).await
    }

    async fn connect_and_exchange(&self, lane: &Lane, round: Round<(), Bytes>) -> Result<()> {
        let connection = self.connect().await?;
        self.exchange_rounds(connection, lane, Some(round)).await
    }

    /// Drops every round until the node has accepted a connection, so that no caller waits for it.
    async fn reconnect_and_exchange(&self, lane: &Lane) -> Result<()> {
        let mut connect = std::pin::pin!(async {
            sleep(RECONNECT_DELAY).await;
            self.connect().await
        });
        let connection = loop {
            tokio::select! {
                biased;
                connection = &mut connect => break connection?,
                round = lane.wait_for_round() => drop(round),
            }
        };
        self.exchange_rounds(connection, lane, None).await
    }

    /// Sends `next_round` and then those of `lane`, until `connection` fails or is idle.
    async fn exchange_rounds(
        &self,
        mut connection: FramedConnection,
        lane: &Lane,
        mut next_round: Option<Round<(), Bytes>>,
    ) -> Result<()> {
        let mut unanswered_rounds = VecDeque::new();
        let mut last_sent_at = Instant::now();
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let request = [self.request as u8];
        let mut polling = PollingTrigger::default();
        loop {
            if let Some(round) = next_round.take() {
                let send = connection.send(&request[..]).map_err(describe_connection_error);
                run_with_timeout(REPLY_TIMEOUT, send).await?;
                last_sent_at = Instant::now();
                polling.record_message(last_sent_at.into_std());
                unanswered_rounds.push_back((round, last_sent_at));
            }
            let has_capacity = unanswered_rounds.len() < MAX_ROUNDS_IN_FLIGHT;
            tokio::select! {
                biased;
                frame = connection.next() => {
                    let describe_end = || Error::Unavailable("the connection has closed".into());
                    let reply = frame.ok_or_else(describe_end)?.map_err(describe_connection_error)?;
                    let Some((round, _)) = unanswered_rounds.pop_front() else {
                        return Err(Error::Corrupt("a reply has no request".into()));
                    };
                    round.send_reply(reply);
                }
                round = lane.wait_for_round(), if has_capacity => next_round = Some(round),
                _ = checks.tick() => match unanswered_rounds.front() {
                    Some((_, sent_at)) if sent_at.elapsed() >= REPLY_TIMEOUT => {
                        return Err(Error::Unavailable(format!("no reply in {REPLY_TIMEOUT:?}")));
                    }
                    // The client closes first, so that no request meets the node's timeout.
                    None if last_sent_at.elapsed() >= IDLE_TIMEOUT / 2 => return Ok(()),
                    _ => {}
                },
            }
        }
    }
}
