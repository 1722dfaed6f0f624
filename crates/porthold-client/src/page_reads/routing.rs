//! Which node of a group gets a request, and when a request is overdue. No I/O and no clock.

use std::time::Duration;

use porthold_core::{Error, Lsn};
use tokio::time::Instant;

use porthold_protocol::page_reads::{HEARTBEAT_INTERVAL, Progress};

/// A late reply adds two strikes and a timely one removes one. A node with this many is slow.
const SLOW_STRIKES: u8 = 6;
const MAX_STRIKES: u8 = 8;
/// A slow node gets one request in this many, to learn whether it has recovered.
const PROBE_PERIOD: u64 = 256;
/// Requests join a node's unsent batch up to this size, since a write costs more than a fetch.
const MAX_SHARED_BATCH: usize = 16;
/// A distant node gets this many requests in a row, so that they and their replies share packets.
const TURN_REQUESTS: u32 = 64;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);

/// A set of a group's nodes, by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct NodeSet(u64);

impl NodeSet {
    pub const MAX_NODES: usize = 64;

    pub fn contains(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn with(self, node: usize) -> Self {
        Self(self.0 | 1 << node)
    }

    pub fn without(self, node: usize) -> Self {
        Self(self.0 & !(1 << node))
    }
}

/// What a client knows of one node.
#[derive(Debug, Default)]
pub(super) struct NodeHealth {
    pub name: String,
    /// `None` while the node is disconnected, silent or refusing reads.
    pub progress: Option<Progress>,
    /// Why its stream last broke, if it has not served since.
    pub disconnect_error: Option<Error>,
    pub last_heard: Option<Instant>,
    /// Requests on the current stream that it has not answered, cancelled ones included.
    pub unanswered_count: usize,
    /// Why the node cannot serve this client, if retrying does not help.
    pub refusal: Option<Error>,
    /// Requests in the outbox, which the stream sends with one system call.
    pub unsent_count: usize,
    /// Whether the node leads the log, and so gets requests only if no follower serves them well.
    pub is_leader: bool,
    /// Whether its round trip is long enough for frames to be delayed.
    pub is_distant: bool,
    strikes: u8,
}

impl NodeHealth {
    /// Reports lag only for a node that is serving, since the progress of any other is unknown.
    pub fn describe_timeout(&self, need_lsn: Lsn) -> Error {
        let Some(Progress { applied_lsn: have_lsn, .. }) = self.progress else {
            let last_refusal = self.disconnect_error.as_ref().map(Error::to_string);
            return Error::from_no_reply(&self.name, need_lsn, last_refusal);
        };
        Error::Timeout { waiting_on: self.name.clone(), need_lsn, have_lsn }
    }

    pub fn record_late(&mut self) {
        self.strikes = (self.strikes + 2).min(MAX_STRIKES);
    }

    pub fn has_applied(&self, lsn: Lsn) -> bool {
        self.progress.is_some_and(|progress| progress.applied_lsn >= lsn)
    }

    fn is_slow(&self) -> bool {
        self.strikes >= SLOW_STRIKES
    }
}

#[derive(Debug)]
pub(super) struct Router {
    pub nodes: Vec<NodeHealth>,
    /// Follows the 98th percentile of the latency of reads that waited for no LSN.
    tail_latency_seconds: f64,
    /// The group's applied LSN long enough ago that every current node has reported it since.
    settled_lsn: Lsn,
    /// The next value of `settled_lsn`, and when it was taken.
    settling: (Lsn, Instant),
    choice_count: u64,
    /// The node that had the last first attempt, and how many in a row.
    turn: (usize, u32),
}

impl Router {
    pub fn new(names: impl Iterator<Item = String>, now: Instant) -> Self {
        Self {
            nodes: names.map(|name| NodeHealth { name, ..NodeHealth::default() }).collect(),
            tail_latency_seconds: 0.005,
            settled_lsn: Lsn(0),
            settling: (Lsn(0), now),
            choice_count: 0,
            turn: (0, TURN_REQUESTS),
        }
    }

    /// Returns the highest applied LSN and the lowest durable LSN of the serving nodes.
    pub fn summarize_progress(&self) -> Option<Progress> {
        self.nodes.iter().filter_map(|node| node.progress).reduce(|left, right| Progress {
            applied_lsn: left.applied_lsn.max(right.applied_lsn),
            durable_lsn: left.durable_lsn.min(right.durable_lsn),
        })
    }

    pub fn record_progress(&mut self, node: usize, progress: Option<Progress>, now: Instant) {
        let health = &mut self.nodes[node];
        health.progress = progress;
        if progress.is_some() {
            health.disconnect_error = None;
        }
        let applied_lsn = self.summarize_progress().unwrap_or_default().applied_lsn;
        if now >= self.settling.1 + 2 * HEARTBEAT_INTERVAL {
            self.settled_lsn = std::mem::replace(&mut self.settling, (applied_lsn, now)).0;
        }
        self.settled_lsn = self.settled_lsn.min(applied_lsn);
    }

    /// Records the latency of a read that waited for no LSN.
    pub fn record_latency(&mut self, node: usize, latency: Duration) {
        if latency <= self.get_hedge_delay() {
            self.nodes[node].strikes = self.nodes[node].strikes.saturating_sub(1);
        }
        // The two steps balance when 2% of the samples are above the estimate.
        let step = if latency.as_secs_f64() > self.tail_latency_seconds { 1.02 } else { 0.9996 };
        self.tail_latency_seconds = (self.tail_latency_seconds * step).clamp(1e-4, 0.1);
    }

    /// Returns how long a read may take before it is overdue.
    pub fn get_hedge_delay(&self) -> Duration {
        Duration::from_secs_f64(self.tail_latency_seconds * 1.1).max(MIN_HEDGE_DELAY)
    }

    /// Returns whether `node` is serving, and is not behind another node that could serve
    /// `need_lsn` sooner. Reports are up to a heartbeat old, so the newest alone proves no lag.
    pub fn is_suitable(&self, node: usize, need_lsn: Lsn) -> bool {
        self.nodes[node].has_applied(need_lsn.min(self.settled_lsn))
    }

    /// Returns the suitable node outside `excluded` that has the fewest unanswered requests, which
    /// spreads load evenly and keeps it off a paused node. A distant node keeps its turn, a
    /// node with a small unsent batch comes next, and slow nodes come last.
    pub fn choose_node(&mut self, need_lsn: Lsn, excluded: NodeSet) -> Option<usize> {
        self.choice_count += 1;
        let is_probe = self.choice_count.is_multiple_of(PROBE_PERIOD);
        let node_count = self.nodes.len();
        let (turn_node, turn_length) = self.turn;
        let choice = (0..node_count)
            .map(|index| (index + self.choice_count as usize) % node_count)
            .filter(|&node| !excluded.contains(node) && self.is_suitable(node, need_lsn))
            .min_by_key(|&node| {
                let health = &self.nodes[node];
                let rank = match health.is_slow() {
                    true if is_probe && health.unanswered_count == 0 => 0,
                    false => 1,
                    true => 2,
                };
                let has_open_batch = (1..MAX_SHARED_BATCH).contains(&health.unsent_count);
                let has_turn =
                    health.is_distant && node == turn_node && turn_length < TURN_REQUESTS;
                (rank, health.is_leader, !has_turn, !has_open_batch, health.unanswered_count)
            })?;
        if excluded.is_empty() {
            self.turn =
                (choice, if choice == turn_node { turn_length % TURN_REQUESTS + 1 } else { 1 });
        }
        Some(choice)
    }
}
