//! A client's requests in flight: sending, hedging, retrying and expiring them. No I/O.

use std::ops::Range;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use porthold_core::{Error, FetchSink, Priority, Result};
use rand::Rng;
use slab::Slab;
use tokio::time::Instant;

use super::routing::{NodeSet, Router};
use super::schedule::Schedule;
use porthold_protocol::page_reads::{Progress, ReadReply, ReadRequest, ReplyMessage};

/// An id is a sequence number followed by this many bits of slab index, so it is never reused.
const INDEX_BITS: u32 = 14;
const MAX_REQUESTS: usize = 1 << INDEX_BITS;
/// Unanswered requests on one stream. Cancelled ones count, so this bounds the outbox.
const MAX_UNANSWERED: usize = 2 * MAX_REQUESTS;
/// The interval between the checks of an overdue request doubles up to this.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_BACKOFF: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(60);
/// Hedging would add load, so it pauses for this long after a node reports overload.
const OVERLOAD_COOLDOWN: Duration = Duration::from_millis(100);

/// Extra attempts, earned as a share of first attempts.
#[derive(Debug)]
struct Budget {
    share: f64,
    tokens: f64,
}

impl Budget {
    /// Covers the requests in flight to a node at the moment that it pauses under peak load.
    const MAX_TOKENS: f64 = 256.0;

    fn new(share: f64) -> Self {
        Self { share, tokens: 16.0 }
    }

    fn deposit(&mut self) {
        self.tokens = (self.tokens + self.share).min(Self::MAX_TOKENS);
    }

    fn withdraw(&mut self, reserve: f64) -> bool {
        let is_available = self.tokens >= reserve + 1.0;
        self.tokens -= f64::from(u8::from(is_available));
        is_available
    }
}

/// Where the result of a request goes.
pub(super) enum Completion {
    /// To [`Dispatcher::poll_outcome`], whose caller this wakes.
    Poll(Option<Waker>),
    /// To [`Dispatcher::deliveries`], with a tag.
    Sink(Arc<dyn FetchSink>, u64),
}

/// A result for a sink.
pub(super) struct Delivery {
    pub sink: Arc<dyn FetchSink>,
    pub tag: u64,
    pub request: ReadRequest,
    pub outcome: Result<ReadReply>,
}

struct Entry {
    id: u64,
    request: ReadRequest,
    /// The nodes that hold an unanswered attempt.
    holders: NodeSet,
    /// The nodes that answered with an error.
    failed: NodeSet,
    /// The node and time of the latest attempt.
    last_node: usize,
    sent_at: Instant,
    /// Whether `last_node` was known to have applied `need_lsn` at `sent_at`.
    is_timed: bool,
    is_overdue: bool,
    /// The tick of the next check. The entry's id in any other tick is obsolete.
    check_tick: u64,
    outcome: Option<Result<ReadReply>>,
    completion: Completion,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counters {
    pub requests: u64,
    pub hedges: u64,
    pub retries: u64,
    pub timeouts: u64,
    pub overloads: u64,
}

/// The requests that wait for one node's connection to take them.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    pub requests: Vec<(u64, ReadRequest)>,
    pub waker: Option<Waker>,
    /// The number of requests that wakes it.
    pub wakeup_count: usize,
}

pub(super) struct Dispatcher {
    pub router: Router,
    pub outboxes: Vec<Outbox>,
    pub counters: Counters,
    /// Tasks to wake once the caller has released its lock.
    pub wakers: Vec<Waker>,
    /// Results to pass on once it has.
    pub deliveries: Vec<Delivery>,
    entries: Slab<Entry>,
    checks: Schedule,
    hedge_budget: Budget,
    retry_budget: Budget,
    hedging_resumes_at: Instant,
}

impl Dispatcher {
    pub fn new(router: Router, now: Instant) -> Self {
        Self {
            outboxes: router.nodes.iter().map(|_| Outbox::default()).collect(),
            router,
            counters: Counters::default(),
            wakers: Vec::new(),
            deliveries: Vec::new(),
            entries: Slab::new(),
            checks: Schedule::new(now),
            hedge_budget: Budget::new(0.045),
            retry_budget: Budget::new(0.1),
            hedging_resumes_at: now,
        }
    }

    pub fn count_requests(&self) -> usize {
        self.entries.len()
    }

    pub fn has_checks(&self) -> bool {
        !self.checks.is_empty()
    }

    /// Adds a request and returns its id. Without a sink, the caller must pass that to
    /// [`Self::poll_outcome`] until it is ready, or else to [`Self::cancel`].
    pub fn submit(
        &mut self,
        request: ReadRequest,
        completion: Completion,
        now: Instant,
    ) -> Result<u64> {
        if self.entries.len() == MAX_REQUESTS {
            self.counters.overloads += 1;
            return Err(Error::Overloaded { retry_after_ms: 20 });
        }
        self.counters.requests += 1;
        self.hedge_budget.deposit();
        self.retry_budget.deposit();
        let index = self.entries.vacant_key();
        let id = self.counters.requests << INDEX_BITS | index as u64;
        self.entries.insert(Entry {
            id,
            request,
            holders: NodeSet::default(),
            failed: NodeSet::default(),
            last_node: 0,
            sent_at: now,
            is_timed: false,
            is_overdue: false,
            check_tick: 0,
            outcome: None,
            completion,
        });
        self.check_entry(index, now);
        Ok(id)
    }

    pub fn poll_outcome(&mut self, id: u64, waker: &Waker) -> Poll<Result<ReadReply>> {
        let entry = &mut self.entries[get_index(id)];
        if let Some(outcome) = entry.outcome.take() {
            self.cancel(id);
            return Poll::Ready(outcome);
        }
        if let Completion::Poll(stored) = &mut entry.completion {
            stored.get_or_insert_with(|| waker.clone()).clone_from(waker);
        }
        Poll::Pending
    }

    pub fn cancel(&mut self, id: u64) {
        self.entries.remove(get_index(id));
    }

    /// Handles a reply whose checksum is valid. A late or duplicate one is ignored.
    pub fn handle_reply(&mut self, node: usize, reply: ReplyMessage, now: Instant) {
        let health = &mut self.router.nodes[node];
        health.unanswered_count = health.unanswered_count.saturating_sub(1);
        let Some(index) = self.find_unfinished(reply.id) else { return };
        let entry = &mut self.entries[index];
        entry.holders = entry.holders.without(node);
        let error = match reply.outcome {
            _ if reply.page != entry.request.page => Error::Corrupt(format!(
                "reply names page {}, expected {}",
                reply.page, entry.request.page
            )),
            Err(error) => error,
            Ok(reply) => {
                if entry.is_timed && entry.last_node == node {
                    self.router.record_latency(node, now - entry.sent_at);
                }
                return self.finish(index, Ok(reply));
            }
        };
        self.handle_error(index, node, error, now);
    }

    /// Records a node's progress, or that it has none, and moves requests off it if it stopped.
    pub fn handle_progress(&mut self, node: usize, progress: Option<Progress>, now: Instant) {
        let was_serving = self.router.nodes[node].progress.is_some();
        self.router.record_progress(node, progress, now);
        if was_serving != progress.is_some() {
            self.check_all_entries(now);
        }
    }

    /// Forgets every attempt on the broken stream to `node`, and sends them elsewhere.
    pub fn handle_disconnect(&mut self, node: usize, error: Error, now: Instant) {
        self.outboxes[node] = Outbox::default();
        self.router.record_progress(node, None, now);
        let health = &mut self.router.nodes[node];
        (health.unanswered_count, health.unsent_count) = (0, 0);
        health.disconnect_error = Some(error.clone());
        health.refusal =
            matches!(error, Error::Invalid(_) | Error::Unauthorized(_)).then_some(error);
        for (_, entry) in &mut self.entries {
            entry.holders = entry.holders.without(node);
        }
        self.check_all_entries(now);
    }

    /// Expires, hedges and resends the requests whose check is due.
    pub fn run_checks(&mut self, now: Instant) {
        while let Some((tick, ids)) = self.checks.pop_due(now) {
            for id in ids {
                if let Some(index) = self.find_unfinished(id)
                    && self.entries[index].check_tick == tick
                {
                    self.check_entry(index, now);
                }
            }
        }
    }

    fn find_unfinished(&self, id: u64) -> Option<usize> {
        let entry = self.entries.get(get_index(id))?;
        (entry.id == id && entry.outcome.is_none()).then_some(get_index(id))
    }

    fn handle_error(&mut self, index: usize, node: usize, error: Error, now: Instant) {
        let entry = &mut self.entries[index];
        let is_repeated = entry.failed.contains(node);
        entry.failed = entry.failed.with(node);
        // Moving to an untried node, or waiting for one that has stopped serving, needs no budget,
        // so that losing a node is never an error.
        let nodes = &self.router.nodes;
        let has_untried_node = (0..nodes.len()).any(|other| !entry.failed.contains(other));
        let is_free = !is_repeated && (has_untried_node || nodes[node].progress.is_none());
        if matches!(error, Error::Overloaded { .. }) {
            self.hedging_resumes_at = now + OVERLOAD_COOLDOWN;
        }
        match error {
            _ if !entry.holders.is_empty() => {}
            Error::Unavailable(_) | Error::Corrupt(_) | Error::Timeout { .. } if is_free => {
                self.counters.retries += 1;
                self.check_entry(index, now);
            }
            Error::Unavailable(_) | Error::Corrupt(_) | Error::Timeout { .. }
                if self.retry_budget.withdraw(0.0) =>
            {
                self.counters.retries += 1;
                let backoff = rand::rng().random_range(RETRY_BACKOFF);
                self.schedule_check(index, now + backoff);
            }
            error => self.finish(index, Err(error)),
        }
    }

    fn check_all_entries(&mut self, now: Instant) {
        let ids: Vec<u64> = self.entries.iter().map(|(_, entry)| entry.id).collect();
        for id in ids {
            if let Some(index) = self.find_unfinished(id) {
                self.check_entry(index, now);
            }
        }
    }

    /// Takes the next step of an unfinished request, and schedules the one after.
    fn check_entry(&mut self, index: usize, now: Instant) {
        let Entry { request, holders, failed, last_node, sent_at, .. } = self.entries[index];
        let (nodes, need_lsn) = (&self.router.nodes, request.need_lsn);
        if now >= request.deadline {
            return self.finish(index, Err(nodes[last_node].describe_timeout(need_lsn)));
        }
        let hedge_delay = self.router.get_hedge_delay();
        let is_held = |node| holders.contains(node) && self.router.is_suitable(node, need_lsn);
        if (0..nodes.len()).any(is_held) {
            if now >= sent_at + hedge_delay {
                self.hedge(index, now);
            }
        } else if nodes.iter().all(|node| node.refusal.is_some()) {
            return self.finish(index, Err(nodes[0].refusal.clone().expect("checked above")));
        } else {
            // No holder is suitable, so neither choice can be one.
            let choice = self.router.choose_node(need_lsn, failed);
            if let Some(node) = choice.or_else(|| self.router.choose_node(need_lsn, holders)) {
                self.counters.retries += u64::from(!holders.is_empty());
                self.send(index, node, now);
            }
        }
        let age = now - self.entries[index].sent_at;
        let interval = hedge_delay.abs_diff(age).min(MAX_CHECK_INTERVAL);
        self.schedule_check(index, now + interval);
    }

    /// Sends an overdue request to another node as well, if the budget allows.
    fn hedge(&mut self, index: usize, now: Instant) {
        let entry = &mut self.entries[index];
        let ReadRequest { need_lsn, priority, .. } = entry.request;
        if priority == Priority::Prefetch {
            return;
        }
        let is_applied = self.router.nodes.iter().any(|node| node.has_applied(need_lsn));
        let holder = &mut self.router.nodes[entry.last_node];
        if is_applied && !std::mem::replace(&mut entry.is_overdue, true) {
            holder.record_late();
        }
        // If no node has reported `need_lsn`, the request may just be waiting for it. Then only a
        // silent holder justifies a hedge, and half of the budget is kept for clearer cases.
        let is_silent = holder.last_heard.is_none_or(|heard| heard < entry.sent_at);
        let reserve = if is_applied { 0.0 } else { Budget::MAX_TOKENS / 2.0 };
        if (is_applied || is_silent)
            && now >= self.hedging_resumes_at
            && let Some(node) = self.router.choose_node(need_lsn, entry.holders)
            && self.hedge_budget.withdraw(reserve)
        {
            self.counters.hedges += 1;
            self.send(index, node, now);
        }
    }

    fn send(&mut self, index: usize, node: usize, now: Instant) {
        let (entry, health) = (&mut self.entries[index], &mut self.router.nodes[node]);
        if health.unanswered_count >= MAX_UNANSWERED {
            return;
        }
        let request = entry.request;
        health.unanswered_count += 1;
        health.unsent_count += 1;
        entry.holders = entry.holders.with(node);
        entry.last_node = node;
        entry.sent_at = now;
        entry.is_timed = health.has_applied(request.need_lsn);
        let outbox = &mut self.outboxes[node];
        outbox.requests.push((entry.id, request));
        self.wakers.extend(outbox.waker.take_if(|_| outbox.requests.len() >= outbox.wakeup_count));
    }

    fn schedule_check(&mut self, index: usize, check_at: Instant) {
        let entry = &mut self.entries[index];
        entry.check_tick = self.checks.insert(entry.id, check_at.min(entry.request.deadline));
    }

    fn finish(&mut self, index: usize, outcome: Result<ReadReply>) {
        self.counters.timeouts += u64::from(matches!(outcome, Err(Error::Timeout { .. })));
        self.counters.overloads += u64::from(matches!(outcome, Err(Error::Overloaded { .. })));
        let entry = &mut self.entries[index];
        if let Completion::Poll(waker) = &mut entry.completion {
            self.wakers.extend(waker.take());
            entry.outcome = Some(outcome);
        } else if let Entry { request, completion: Completion::Sink(sink, tag), .. } =
            self.entries.remove(index)
        {
            self.deliveries.push(Delivery { sink, tag, request, outcome });
        }
    }
}

fn get_index(id: u64) -> usize {
    id as usize % MAX_REQUESTS
}
