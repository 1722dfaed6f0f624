//! The one way to call the log: a stream of requests and replies on a connection of its own. So it
//! never queues behind bulk data, or inherits the TCP backoff of a partition that has healed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use porthold_core::{Error, Lsn, Result};
use porthold_net::TrafficClass;
use porthold_protocol::log_codec::{FORWARD_HEADER, Packet, PacketReader, split_call_packets};
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_protocol::wire::{LogMethod, LogRequest, LogStatusReply, decode_status};
use porthold_routing::{ATTEMPT_TIMEOUT, ErrorClass};
use prost::Message;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::nodes::Nodes;

/// A commit waits for a search, and only a primary searches.
const SEARCH_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// Any other call is costly for its node, and a whole fleet may make it at once.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The time that the leader has to answer before followers are asked. With the silence timeout, it
/// is well below the second after which the log reports a writer as inactive.
const FORWARD_DELAY: Duration = Duration::from_millis(100);
/// The pause between two rounds of [`Nodes::wait_for_leader`].
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// An open call. An attempt owns it, so a cancelled attempt closes it, and no late reply is read.
pub(super) struct Call<Reply> {
    /// The index of its node, plus the number of nodes if that node forwards it to the leader.
    pub route: usize,
    pub requests: mpsc::Sender<Packet<LogRequest>>,
    pub replies: PacketReader<Reply>,
    /// Of the last request, without the wait for an election, which says nothing about the link.
    latency: Duration,
    /// Runs while the call is forwarded, until the leader answers directly.
    leader_probe: Option<AbortOnDropHandle<()>>,
}

/// A call, and the first reply to its last request.
type Answer<Reply> = (Call<Reply>, Packet<Reply>);

/// Returns a request for `(after_lsn, through_lsn]`, with no payload.
pub(super) fn create_request(
    method: LogMethod,
    Lsn(after_lsn): Lsn,
    Lsn(through_lsn): Lsn,
) -> Packet<LogRequest> {
    let method = method.into();
    (LogRequest { method, after_lsn, through_lsn, ..LogRequest::default() }, Bytes::new())
}

/// Makes the error of an established stream transient. A node judges a client when a call starts.
pub(super) fn describe_lost_stream(error: Error) -> Error {
    match error {
        Error::Invalid(_) => error,
        _ => Error::Unavailable(format!("the stream ended: {error}")),
    }
}

impl<Reply> Call<Reply> {
    pub fn has_shorter_route(&self) -> bool {
        self.leader_probe.as_ref().is_some_and(AbortOnDropHandle::is_finished)
    }
}

impl Nodes {
    /// Sends `request` on `open_call`, if there is one, and hedges and retries it on new calls.
    /// It ends as [`Failover::race_plan`](porthold_routing::Failover::race_plan) does.
    pub async fn call_log<Reply: Message + Default>(
        self: &Arc<Self>,
        open_call: Option<Call<Reply>>,
        request: Packet<LogRequest>,
    ) -> Result<Answer<Reply>> {
        let open_call = open_call.filter(|call| !call.has_shorter_route());
        let (first, open_call) = (open_call.as_ref().map(|call| call.route), Mutex::new(open_call));
        let attempt = |route| {
            let open_call = open_call.lock().take_if(|call| call.route == route);
            self.send_request(route, open_call, request.clone()).map_err(move |error| {
                // A forwarded rejection may be of the follower, and not of this client.
                let is_rejected = ErrorClass::from(&error) == ErrorClass::Rejected;
                let is_doubtful = is_rejected && self.is_forwarded(route);
                if is_doubtful { Error::Unavailable(error.to_string()) } else { error }
            })
        };
        let hedge_delay = match request.0.method() {
            LogMethod::ReadStatus | LogMethod::Write => {
                let answer = self.leader_routes.race_plan(&self.plan_routes(first), attempt).await;
                let (mut call, reply) = answer.map_err(|error| self.interpret_error(error))?;
                let now = Instant::now();
                self.leader_routes.lock_endpoints().record_latency(call.route, call.latency, now);
                if self.is_forwarded(call.route) && call.leader_probe.is_none() {
                    tracing::warn!("reaching the log's leader through a follower");
                    let probe = tokio::spawn(self.clone().wait_for_leader(PROBE_INTERVAL));
                    call.leader_probe = Some(AbortOnDropHandle::new(probe));
                }
                return Ok((call, reply));
            }
            LogMethod::FindCommitIds => SEARCH_HEDGE_DELAY,
            _ => BULK_HEDGE_DELAY,
        };
        self.set_preferences(&mut self.readers.lock_endpoints());
        let answer = self.readers.race_endpoints(first, hedge_delay, attempt).await;
        answer.map_err(|error| self.interpret_error(error))
    }

    fn is_forwarded(&self, route: usize) -> bool {
        route >= self.addresses.len()
    }

    /// Plans the route `first` and, once that is silent, every other. A node that is not the leader
    /// holds a direct call until it is elected, and only a follower answers a forwarded one.
    fn plan_routes(&self, first: Option<usize>) -> Vec<(usize, Duration)> {
        let routes = self.leader_routes.lock_endpoints();
        let delay = first.map_or(Duration::ZERO, |route| routes.get_silence_timeout(route));
        let mut plan = Vec::from_iter(first.map(|route| (route, Duration::ZERO)));
        for route in (0..routes.get_count()).filter(|route| Some(*route) != first) {
            plan.push((route, delay + FORWARD_DELAY * u32::from(self.is_forwarded(route))));
        }
        plan
    }

    /// Makes one attempt, on `open_call` or else on a new call by `route`. The caller bounds it.
    pub async fn send_request<Reply: Message + Default>(
        self: &Arc<Self>,
        route: usize,
        open_call: Option<Call<Reply>>,
        mut request: Packet<LogRequest>,
    ) -> Result<Answer<Reply>> {
        if let Some(mut call) = open_call {
            let sent_at = Instant::now();
            request.0.observation = Some(self.observation.encode());
            // If the stream has closed, the read reports why.
            call.requests.try_send(request).ok();
            let reply = call.replies.wait_for_packet().await.map_err(describe_lost_stream)?;
            return Ok((Call { latency: sent_at.elapsed(), ..call }, reply));
        }
        self.start_call(route, request).await
    }

    /// Sends `request` on a new call by `route`.
    async fn start_call<Reply: Message + Default>(
        &self,
        route: usize,
        mut request: Packet<LogRequest>,
    ) -> Result<Answer<Reply>> {
        let (sent_at, is_write) = (Instant::now(), request.0.method() == LogMethod::Write);
        let class = match request.0.method() {
            // Invariant 14: a relay needs a status before it can take subscribers off the log.
            LogMethod::Write | LogMethod::ReadStatus => TrafficClass::Urgent,
            LogMethod::ReadChangedPages => TrafficClass::Background,
            _ => TrafficClass::Standard,
        };
        request.0.observation = Some(self.observation.encode());
        request.0.parameters = Some(self.cluster.format_parameters());
        request.0.incarnation = Some(self.cluster.get_incarnation().0);
        let (requests, receiver) = mpsc::channel(4);
        requests.try_send(request).expect("the channel is new");
        let mut fragments =
            tonic::Request::new(split_call_packets(self.cluster.database, receiver, is_write));
        if self.is_forwarded(route) {
            fragments.metadata_mut().insert(FORWARD_HEADER, u16::from(is_write).into());
        }
        // The leader takes the progress of an append as a sign that its writer is running.
        let write_transport = is_write.then(|| self.transport.clone_with_short_packets());
        let transport = write_transport.as_ref().unwrap_or(&self.transport);
        let channel = transport.connect_as(class, &self.addresses[route % self.addresses.len()])?;
        let response = Box::pin(Stub::new(channel).call(fragments)).await;
        let (latency, response) = (sent_at.elapsed(), response.map_err(decode_status)?);
        let mut replies = PacketReader::new(self.cluster.database, response.into_inner());
        let reply = replies.wait_for_packet().await?;
        Ok((Call { route, requests, replies, latency, leader_probe: None }, reply))
    }

    /// After `delay`, presents the observation to every node directly, until the leader accepts it.
    pub async fn wait_for_leader(self: Arc<Self>, delay: Duration) {
        sleep(delay).await;
        while !run_probes((0..self.addresses.len()).map(|index| self.probe_leader(index))).await {
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Resolves once a node other than that of `route` answers as the leader. It never resolves
    /// for a forwarded `route`, whose follower ends the call when the leader changes.
    pub async fn wait_for_other_leader(self: Arc<Self>, route: usize) {
        let indexes = (0..self.addresses.len()).filter(|index| *index != route);
        let wait_for_node = async |index| {
            while !self.probe_leader(index).await {
                sleep(PROBE_INTERVAL).await;
            }
        };
        if self.is_forwarded(route)
            || FuturesUnordered::from_iter(indexes.map(wait_for_node)).next().await.is_none()
        {
            std::future::pending().await
        }
    }

    /// Returns whether node `index` answers as the leader within [`ATTEMPT_TIMEOUT`].
    async fn probe_leader(self: &Arc<Self>, index: usize) -> bool {
        let request = create_request(LogMethod::ReadStatus, Lsn(0), Lsn(0));
        let answer = self.send_request::<LogStatusReply>(index, None, request);
        matches!(timeout(ATTEMPT_TIMEOUT, answer).await, Ok(Ok(_)))
    }
}

/// Returns whether one of `probes` succeeds. A follower holds its probe until the timeout.
async fn run_probes(probes: impl IntoIterator<Item = impl Future<Output = bool>>) -> bool {
    let (started_at, mut probes) = (Instant::now(), FuturesUnordered::from_iter(probes));
    while let Some(has_succeeded) = probes.next().await {
        if has_succeeded {
            // Invariant 14: a slower leader can lose to a follower again, so it is tried rarely.
            if started_at.elapsed() > FORWARD_DELAY {
                probes.count().await;
            }
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn probes_wait_for_the_followers_only_if_the_leader_is_slow_or_refuses() {
        let probe = |(ms, result)| sleep(Duration::from_millis(ms)).map(move |()| result);
        for (leader, expected_ms) in [((5, true), 5), ((150, true), 2000), ((5, false), 2000)] {
            let started_at = Instant::now();
            let result = run_probes([(2000, false), leader, (2000, false)].map(probe)).await;
            assert_eq!((result, started_at.elapsed().as_millis()), (leader.1, expected_ms));
        }
    }
}
