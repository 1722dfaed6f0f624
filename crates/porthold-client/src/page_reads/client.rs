//! The caller's side of a group's reads, and the task that drives their timers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use porthold_config::NodeConfig;
use porthold_core::{
    DatabaseId, Error, FetchSink, Lsn, PAGE_SIZE, PageImage, Result, lock_spinning,
};
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::Instrument;

use super::connection::maintain_connection;
use super::dispatcher::{Completion, Delivery, Dispatcher};
use super::routing::{NodeSet, Router};
use crate::log_client::Observation;
use porthold_net::{Transport, Workers};
use porthold_protocol::page_reads::{Progress, ReadReply, ReadRequest};

const UNKNOWN_LSN: u64 = u64::MAX;

/// Reads from whichever of a group of equivalent nodes can answer soonest.
///
/// Each worker uses one lane: a connection to each node, and their requests. The lanes' tasks run
/// until the client is dropped. Reads may be polled anywhere.
pub struct ReadClient {
    lanes: Vec<Arc<Lane>>,
    _tasks: JoinSet<()>,
}

/// Which workers own the lanes of a client.
#[derive(Clone, Copy)]
pub(crate) struct Placement {
    pub lane_count: usize,
    /// Selects among the workers that share a lane, so that several clients spread over them.
    pub client_index: usize,
}

impl Placement {
    /// One connection to each node. It avoids the first worker, which runs replay.
    pub const SHARED: Self = Self { lane_count: 1, client_index: 1 };
}

/// Aligned so that two workers' lanes share no cache line.
#[repr(align(128))]
pub(super) struct Lane {
    pub database: DatabaseId,
    /// The history that replies must belong to.
    pub observation: Option<Arc<Observation>>,
    dispatcher: Mutex<Dispatcher>,
    has_checks: Notify,
    /// The router's summary, for readers that must not take the lock.
    applied_lsn: AtomicU64,
    durable_lsn: AtomicU64,
}

impl ReadClient {
    /// Starts connecting to `nodes`. Must be called inside a Tokio runtime.
    pub fn new<'a>(
        database: DatabaseId,
        nodes: impl Iterator<Item = &'a NodeConfig>,
        transport: &Transport,
    ) -> Result<Self> {
        Self::with_observation(database, nodes, transport, None, Placement::SHARED)
    }

    /// As [`Self::new`]. With an `observation`, it takes only replies from that history.
    pub(crate) fn with_observation<'a>(
        database: DatabaseId,
        nodes: impl Iterator<Item = &'a NodeConfig>,
        transport: &Transport,
        observation: Option<&Arc<Observation>>,
        Placement { lane_count, client_index }: Placement,
    ) -> Result<Self> {
        let nodes: Vec<_> = nodes.collect();
        if !(1..=NodeSet::MAX_NODES).contains(&nodes.len()) {
            let (node_count, limit) = (nodes.len(), NodeSet::MAX_NODES);
            return Err(Error::Invalid(format!("{node_count} copies, expected 1 to {limit}")));
        }
        // Reports a malformed address now, instead of on every attempt to connect.
        nodes.iter().try_for_each(|node| transport.connect(&node.address).map(drop))?;
        let (mut lanes, mut tasks) = (Vec::new(), JoinSet::new());
        let runtimes = transport.workers().list_runtimes();
        for lane_index in 0..lane_count {
            let runtime = &runtimes[(lane_index
                + client_index % (runtimes.len() / lane_count) * lane_count)
                % runtimes.len()];
            let now = Instant::now();
            let router = Router::new(nodes.iter().map(|node| node.name.clone()), now);
            let lane = Arc::new(Lane {
                database,
                observation: observation.cloned(),
                dispatcher: Mutex::new(Dispatcher::new(router, now)),
                has_checks: Notify::new(),
                applied_lsn: AtomicU64::new(UNKNOWN_LSN),
                durable_lsn: AtomicU64::new(UNKNOWN_LSN),
            });
            for (index, &node) in nodes.iter().enumerate() {
                let task =
                    maintain_connection(lane.clone(), index, node.clone(), transport.clone());
                tasks.spawn_on(task.in_current_span(), runtime);
            }
            tasks.spawn_on(run_checks(lane.clone()), runtime);
            lanes.push(lane);
        }
        Ok(Self { lanes, _tasks: tasks })
    }

    fn get_lane(&self) -> &Lane {
        &self.lanes[Workers::get_current_index() % self.lanes.len()]
    }

    /// Sends `request`, and resolves by its deadline. While no node is serving, it waits for one.
    ///
    /// Dropping the future cancels the request and affects no other.
    pub async fn read(&self, request: ReadRequest) -> Result<ReadReply> {
        let mut registration = Registration { lane: self.get_lane(), id: None };
        std::future::poll_fn(move |context| registration.poll_outcome(request, context.waker()))
            .await
    }

    /// Sends the fetch `request`, and passes its image to `sink` by the deadline.
    pub(crate) fn start_fetch(&self, request: ReadRequest, sink: &Arc<dyn FetchSink>, tag: u64) {
        let (completion, now) = (Completion::Sink(sink.clone(), tag), Instant::now());
        if let Err(error) =
            self.get_lane().update(|dispatcher| dispatcher.submit(request, completion, now))
        {
            sink.complete_fetches(&mut [(tag, Err(error))].into_iter());
        }
    }

    /// Returns the highest applied LSN and the lowest durable LSN of the nodes that are serving,
    /// or `None` if none is. It never blocks.
    pub fn get_progress(&self) -> Option<Progress> {
        let load =
            |lsn: &AtomicU64| Some(Lsn(lsn.load(Relaxed))).filter(|lsn| lsn.0 != UNKNOWN_LSN);
        let Lane { applied_lsn, durable_lsn, .. } = self.get_lane();
        Some(Progress { applied_lsn: load(applied_lsn)?, durable_lsn: load(durable_lsn)? })
    }

    /// Adds the client's measurements to any already present, with names that start with `prefix`.
    pub fn collect_metrics(&self, prefix: &str, metrics: &mut BTreeMap<String, f64>) {
        for (index, lane) in self.lanes.iter().enumerate() {
            let dispatcher = lock_spinning(&lane.dispatcher);
            let nodes = dispatcher.router.nodes.iter();
            let serving_count = nodes.filter(|node| index == 0 && node.progress.is_some()).count();
            let values = [
                ("requests_total", dispatcher.counters.requests),
                ("hedges_total", dispatcher.counters.hedges),
                ("retries_total", dispatcher.counters.retries),
                ("timeouts_total", dispatcher.counters.timeouts),
                ("overloaded_total", dispatcher.counters.overloads),
                ("in_flight", dispatcher.count_requests() as u64),
                ("serving_nodes", serving_count as u64),
            ];
            drop(dispatcher);
            for (name, value) in values {
                *metrics.entry(format!("{prefix}_{name}")).or_default() += value as f64;
            }
        }
    }
}

/// Returns the image in `reply`, if it answers the fetch `request`.
pub(crate) fn convert_reply(request: &ReadRequest, reply: ReadReply) -> Result<PageImage> {
    let ReadRequest { page, low_lsn, high_lsn, length, .. } = *request;
    let ReadReply { low_lsn: page_lsn, high_lsn: through_lsn, bytes, .. } = reply;
    let length = if length == 0 { PAGE_SIZE } else { length.into() };
    if !(low_lsn.max(page_lsn)..=high_lsn).contains(&through_lsn) || bytes.len() != length {
        return Err(Error::Corrupt(format!(
            "page {page} has {} bytes for LSNs {page_lsn}..={through_lsn}, expected \
             {length} bytes through an LSN in {low_lsn}..={high_lsn}",
            bytes.len()
        )));
    }
    Ok(PageImage { page, page_lsn, through_lsn, bytes })
}

/// Passes each run of results for one sink to it in one call.
fn deliver_results(deliveries: Vec<Delivery>) {
    let mut deliveries = deliveries.into_iter().peekable();
    while let Some(sink) = deliveries.peek().map(|first| first.sink.clone()) {
        let run = std::iter::from_fn(|| deliveries.next_if(|next| Arc::ptr_eq(&next.sink, &sink)));
        sink.complete_fetches(&mut run.map(|Delivery { tag, request, outcome, .. }| {
            (tag, outcome.and_then(|reply| convert_reply(&request, reply)))
        }));
    }
}

impl Lane {
    /// Locks the dispatcher, for a change that finishes no request.
    pub fn lock_dispatcher(&self) -> MutexGuard<'_, Dispatcher> {
        lock_spinning(&self.dispatcher)
    }

    /// Runs `change` under the lock, then wakes the tasks and calls the sinks that it made ready.
    pub fn update<T>(&self, change: impl FnOnce(&mut Dispatcher) -> T) -> T {
        let mut dispatcher = lock_spinning(&self.dispatcher);
        let had_checks = dispatcher.has_checks();
        let output = change(&mut dispatcher);
        let has_first_check = !had_checks && dispatcher.has_checks();
        let wakers: SmallVec<[Waker; 16]> = dispatcher.wakers.drain(..).collect();
        let deliveries = std::mem::take(&mut dispatcher.deliveries);
        drop(dispatcher);
        if has_first_check {
            self.has_checks.notify_one();
        }
        wakers.into_iter().for_each(Waker::wake);
        deliver_results(deliveries);
        output
    }

    /// As [`Self::update`], for a change that may alter a node's progress.
    pub fn update_progress(&self, change: impl FnOnce(&mut Dispatcher, Instant)) {
        let now = Instant::now();
        self.update(|dispatcher| {
            change(dispatcher, now);
            let summary = dispatcher.router.summarize_progress();
            self.applied_lsn.store(summary.map_or(UNKNOWN_LSN, |all| all.applied_lsn.0), Relaxed);
            self.durable_lsn.store(summary.map_or(UNKNOWN_LSN, |all| all.durable_lsn.0), Relaxed);
        });
    }
}

async fn run_checks(lane: Arc<Lane>) {
    loop {
        lane.has_checks.notified().await;
        loop {
            // Tokio rounds up to its next millisecond, so this ticks about once a millisecond.
            tokio::time::sleep(Duration::from_micros(500)).await;
            let has_checks = lane.update(|dispatcher| {
                dispatcher.run_checks(Instant::now());
                dispatcher.has_checks()
            });
            if !has_checks {
                break;
            }
        }
    }
}

/// A request's entry in the dispatcher, which dropping removes.
struct Registration<'a> {
    lane: &'a Lane,
    id: Option<u64>,
}

impl Registration<'_> {
    fn poll_outcome(&mut self, request: ReadRequest, waker: &Waker) -> Poll<Result<ReadReply>> {
        let Some(id) = self.id else {
            let (completion, now) = (Completion::Poll(Some(waker.clone())), Instant::now());
            self.id =
                Some(self.lane.update(|dispatcher| dispatcher.submit(request, completion, now))?);
            return Poll::Pending;
        };
        let outcome =
            std::task::ready!(lock_spinning(&self.lane.dispatcher).poll_outcome(id, waker));
        self.id = None;
        Poll::Ready(outcome)
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            lock_spinning(&self.lane.dispatcher).cancel(id);
        }
    }
}
