//! What the calls and the tasks of one client share, behind one lock.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_routing::EndpointSet;
use porthold_routing::ownership::{AffinityRouter, StepTrials};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::call::describe_no_reply;
use super::commit_window::CommitWindow;
use super::pacing::BatchSize;
use super::polling::ReplyPoller;
use super::resend_limit::ResendLimit;
use super::{ClientOptions, ClientStatistics, NodeAddress, Pages, link};

/// The permits of each node. An unanswered request holds one, and another for each 16 KiB.
pub(super) const WINDOW_PERMITS: u32 = 4096;

pub(super) struct Shared {
    pub options: ClientOptions,
    pub state: Mutex<State>,
    /// Notifies all waiters when a node's reachability or the primary changes.
    pub route_changes: Notify,
    /// Asks the discovery task to look for the primary.
    pub primary_requests: Notify,
    pub resend_limit: ResendLimit,
    pub reply_poller: Option<Arc<ReplyPoller>>,
    pub shutdown: CancellationToken,
    runtime: Handle,
}

pub(super) struct State {
    /// Has the same indexes as `nodes`.
    pub endpoints: EndpointSet,
    /// Has the same indexes as `nodes`.
    pub affinity: AffinityRouter,
    pub step_trials: StepTrials,
    pub nodes: Vec<Node>,
    /// The only database that is used: the cluster file's, or that of the first node to answer.
    pub database: Option<DatabaseIdentity>,
    pub primary_index: Option<usize>,
    /// The epoch of the last accepted report of the primary.
    primary_epoch: u64,
    /// The latest deadline of a commit that has waited for a primary.
    pub primary_deadline: Instant,
    pub statistics: ClientStatistics,
}

pub(super) struct Node {
    pub identity: NodeAddress,
    /// The other addresses at which it was listed since its last connection.
    pub listed_addresses: Vec<String>,
    /// Whether the client was created with it.
    pub is_initial: bool,
    /// False for a discovered node that is unreachable and no longer listed. It is not connected again.
    pub is_member: bool,
    /// Whether it is connected and not silent.
    pub is_reachable: bool,
    /// Whether it answered the last `PING` with `PONG`.
    pub is_ready: bool,
    pub window: Arc<Semaphore>,
    pub commit_window: CommitWindow,
    /// By tag. No tag is used twice, so a late or duplicate reply cannot match another request.
    pub requests: FxHashMap<u64, Request>,
    /// The encoded requests that no connection has taken yet.
    pub batch: Vec<u8>,
    pub batch_size: BatchSize,
    pub sent_request_count: u64,
    pub sent_batch_count: u64,
    /// No waiting call expires before this time. The link keeps one timer for it.
    pub next_expiry: Option<Instant>,
    /// Set while the node's link waits for `batch` to grow.
    pub link_waker: Option<Waker>,
}

/// A request, until its node has answered and its caller has left.
pub(super) struct Request {
    /// When the node must answer.
    pub deadline: Instant,
    /// When its caller stops waiting.
    pub expires_at: Instant,
    /// Its part of the node's window, or 0 once it is answered or its connection has ended.
    pub permit_count: u32,
    pub kind: RequestKind,
    /// When a commit was sent, while it holds a slot of the node's `commit_window`.
    pub sent_at: Option<Instant>,
    pub caller: Caller,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestKind {
    Read,
    Commit,
    /// `CLUSTER.WAIT`, whose late reply is no reason for a heartbeat.
    Wait,
}

pub(super) enum Caller {
    Waiting(Option<Waker>),
    Ready(Response),
    Gone,
}

/// The result of one attempt.
pub(super) enum Response {
    Pages(Pages),
    Integer(u64),
    /// An error reply.
    Refused(Error),
    /// Any other reply, with its tag.
    Encoded(Box<[u8]>),
    /// No reply came. The node may have executed the request, or may still do so.
    Lost(Error),
}

impl Shared {
    pub fn new(database: Option<DatabaseIdentity>, options: ClientOptions) -> Self {
        let state = State {
            endpoints: EndpointSet::new([""; 0], rand::random()),
            affinity: AffinityRouter::new(rand::random()),
            step_trials: StepTrials::new(rand::random()),
            nodes: Vec::new(),
            database,
            primary_index: None,
            primary_epoch: 0,
            primary_deadline: Instant::now(),
            statistics: ClientStatistics::default(),
        };
        let runtime = Handle::current();
        Self {
            reply_poller: ReplyPoller::create(&options, &runtime).map(Arc::new),
            options,
            state: Mutex::new(state),
            route_changes: Notify::new(),
            primary_requests: Notify::new(),
            resend_limit: ResendLimit::new(Instant::now()),
            shutdown: CancellationToken::new(),
            runtime,
        }
    }

    /// Runs `task` until the client is dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    /// Returns whether the caller is outside the runtime of the client's tasks.
    #[inline]
    pub fn is_called_outside_own_runtime(&self) -> bool {
        !Handle::try_current().is_ok_and(|runtime| runtime.id() == self.runtime.id())
    }

    /// Starts to connect to a new node, and returns its index.
    pub fn add_node(
        self: &Arc<Self>,
        state: &mut State,
        identity: NodeAddress,
        is_initial: bool,
    ) -> usize {
        let index = state.endpoints.add_endpoint(&identity.name);
        state.affinity.add_replica(&identity.name);
        state.nodes.push(Node {
            identity,
            listed_addresses: Vec::new(),
            is_initial,
            is_member: true,
            is_reachable: false,
            is_ready: false,
            window: Arc::new(Semaphore::new(WINDOW_PERMITS as usize)),
            commit_window: CommitWindow::new(Instant::now()),
            requests: FxHashMap::default(),
            batch: Vec::new(),
            batch_size: BatchSize::default(),
            sent_request_count: 0,
            sent_batch_count: 0,
            next_expiry: None,
            link_waker: None,
        });
        self.spawn_task(link::run_links(self.clone(), index));
        index
    }
}

impl State {
    /// Returns the result of waiting for a first connection, or `None` to keep waiting.
    pub fn check_connected(&self, deadline: Instant) -> Option<Result<()>> {
        if self.nodes.iter().any(|node| node.is_reachable) {
            return Some(Ok(()));
        }
        let mut failures = (0..self.nodes.len()).filter_map(|it| self.endpoints.get_failure(it));
        let refusal = failures.find(|error| matches!(error, Error::Unauthorized(_))).cloned();
        let is_expired = Instant::now() >= deadline;
        refusal.or_else(|| is_expired.then(|| self.describe_unreachable("compute"))).map(Err)
    }

    pub fn describe_unreachable(&self, role: &str) -> Error {
        let failures = self.endpoints.describe_failures().map(|text| format!(": {text}"));
        Error::Unavailable(format!("no {role} is reachable{}", failures.unwrap_or_default()))
    }

    pub fn find_reachable_primary(&self) -> Option<usize> {
        self.primary_index.filter(|&index| self.nodes[index].is_reachable)
    }

    /// Takes a node's report that node `index` is the primary in `epoch`. A deposed primary reports
    /// itself, so a ready primary never yields to a lower epoch. Any other can, since a restore
    /// lowers the epoch.
    pub fn record_primary(&mut self, index: usize, epoch: u64) {
        let node = &self.nodes[index];
        let is_accepted = self.find_reachable_primary().is_none_or(|current_index| {
            current_index == index
                || (node.is_reachable && epoch >= self.primary_epoch)
                || (node.is_usable() && !self.nodes[current_index].is_ready)
        });
        if is_accepted {
            (self.primary_index, self.primary_epoch) = (Some(index), epoch);
        }
    }

    /// Ends the request with `tag` on node `index`, and returns the permits that it held.
    #[inline]
    pub fn finish_request(
        &mut self,
        index: usize,
        tag: u64,
        response: Response,
        now: Instant,
        wakers: &mut Vec<Waker>,
    ) -> u32 {
        let (mut permit_count, mut is_delivered) = (0, false);
        let node = &mut self.nodes[index];
        if let Entry::Occupied(mut entry) = node.requests.entry(tag) {
            let request = entry.get_mut();
            if let Some(sent_at) = request.sent_at.take() {
                node.commit_window.record_reply(sent_at, now);
            }
            permit_count = std::mem::take(&mut request.permit_count);
            is_delivered = request.deliver_response(response, wakers);
            if matches!(request.caller, Caller::Gone) {
                entry.remove();
            }
        }
        if permit_count > 0 {
            self.endpoints.finish_attempt(index);
        }
        self.statistics.discarded_reply_count += u64::from(!is_delivered);
        permit_count
    }
}

impl Node {
    #[inline]
    pub fn is_usable(&self) -> bool {
        self.is_reachable && self.is_ready
    }

    /// Ends the wait of the calls that have expired by `now`, and updates `next_expiry`.
    pub fn expire_requests(&mut self, now: Instant, wakers: &mut Vec<Waker>) {
        self.next_expiry = None;
        for request in self.requests.values_mut() {
            if !matches!(request.caller, Caller::Waiting(_)) {
                continue;
            }
            if now >= request.expires_at {
                let response = Response::Lost(describe_no_reply(&self.identity.name));
                request.deliver_response(response, wakers);
            } else if self.next_expiry.is_none_or(|expiry| request.expires_at < expiry) {
                self.next_expiry = Some(request.expires_at);
            }
        }
    }
}

impl Request {
    /// Passes `response` to the caller, and returns whether it was waiting for one.
    #[inline]
    pub fn deliver_response(&mut self, response: Response, wakers: &mut Vec<Waker>) -> bool {
        let Caller::Waiting(waker) = &mut self.caller else { return false };
        wakers.extend(waker.take());
        self.caller = Caller::Ready(response);
        true
    }
}
