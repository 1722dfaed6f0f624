//! The life of a query: its steps, its session's token, and moving to another replica.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

use porthold_protocol::resp::Reply;
use rand::Rng;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::connections::{OperationKey, Purpose};
use super::worker::{Worker, compute_backoff_us, prepare_command};
use crate::history::{Failure, LowerBounds, QueryRecord, SliceRecord, Timing};
use crate::protocol::{MAX_SLICES_PER_READ, Position, classify_error, decode_read, encode_read};
use crate::request::{Item, QueryClass, Request, Target};
use crate::scenario::ReadPosition;

/// One slice in this many is a whole page.
const WHOLE_PAGE_PERIOD: u32 = 512;

pub(super) struct Query {
    pub record: QueryRecord,
    pub session_index: usize,
    pub target: Target,
    /// Whether the request named the writer, which no routing by page overrides.
    pub is_for_writer: bool,
    /// The items not yet requested, in reverse order.
    pub items: SmallVec<[Item; 8]>,
    /// The slices of `record` from this index on belong to the current read.
    pub answered_count: usize,
    /// Latency and the timeout count from this time. Waits between steps advance it.
    pub origin_us: u64,
    /// The compute that failed the last attempt, and how.
    last_failure: Option<(usize, Failure)>,
    retry_count: u32,
    /// Set while a query of the client library waits between two steps.
    pub wait_end: Option<oneshot::Sender<usize>>,
}

/// What the checker needs to know of one attempt of a query's first step.
#[derive(Clone, Copy)]
pub(super) struct FirstStep {
    pub compute_index: u16,
    sent_us: u64,
    bounds: LowerBounds,
}

impl Query {
    pub fn new(
        mut request: Request,
        class: QueryClass,
        target: Target,
        timing: Timing,
        due_us: u64,
    ) -> Self {
        request.items.reverse();
        let record = QueryRecord {
            timing,
            class,
            compute_index: match target {
                Target::Writer => 0,
                Target::Compute(index) => index,
            },
            sent_us: 0,
            bounds: LowerBounds::default(),
            lsn: None,
            protocol_violation: None,
            slices: SmallVec::new(),
        };
        Self {
            record,
            session_index: request.session_index as usize,
            target,
            is_for_writer: target == Target::Writer,
            items: request.items,
            answered_count: 0,
            origin_us: due_us,
            last_failure: None,
            retry_count: 0,
            wait_end: None,
        }
    }

    /// Returns the compute index of a target other than [`Target::Writer`].
    pub fn get_target_index(&self) -> usize {
        let Target::Compute(index) = self.target else { panic!("the target is the writer") };
        index.into()
    }

    /// Returns the query's key for `affinity`: the first page of its last step. For `payments` that is
    /// the account's first page. It must be called before the first read.
    pub fn find_key(&self) -> Option<u64> {
        let mut key = None;
        for item in self.items.iter().skip_while(|item| matches!(item, Item::EndStep { .. })) {
            let Item::Pages { first, .. } = *item else { break };
            key = Some(first);
        }
        key
    }

    /// Returns the last attempt of the first step that was recorded.
    pub fn get_first_step(&self) -> FirstStep {
        let QueryRecord { compute_index, sent_us, bounds, .. } = self.record;
        FirstStep { compute_index, sent_us, bounds }
    }

    /// Records `attempt` as the one that was answered.
    pub fn set_first_step(&mut self, attempt: FirstStep) {
        self.record.compute_index = attempt.compute_index;
        self.record.sent_us = attempt.sent_us;
        self.record.bounds = attempt.bounds;
    }

    /// Returns the slices of the current read.
    pub fn get_requested_slices(&mut self) -> &mut [SliceRecord] {
        &mut self.record.slices[self.answered_count..]
    }

    /// Adds the slices of the next read to the record, and returns how long to wait before it.
    pub fn prepare_read(&mut self, rng: &mut impl Rng) -> u64 {
        let mut delay_us = 0;
        if let Some(&Item::EndStep { wait_us }) = self.items.last() {
            self.items.pop();
            delay_us = wait_us;
        }
        while let Some(Item::Pages { first, count }) = self.items.last_mut()
            && self.record.slices.len() - self.answered_count < MAX_SLICES_PER_READ
        {
            let is_whole_page = rng.next_u32().is_multiple_of(WHOLE_PAGE_PERIOD);
            self.record.slices.push(SliceRecord::new(*first, is_whole_page));
            (*first, *count) = (*first + 1, *count - 1);
            if *count == 0 {
                self.items.pop();
            }
        }
        self.origin_us += delay_us;
        delay_us
    }

    /// Returns the record of a query that ended at `now_us`.
    pub fn into_record(
        self,
        failure: Option<Failure>,
        now_us: u64,
        timeout_us: u64,
    ) -> QueryRecord {
        let Self { mut record, answered_count, origin_us, .. } = self;
        record.slices.truncate(answered_count);
        let latency_us = now_us.saturating_sub(origin_us);
        let failure = failure.or((latency_us > timeout_us).then_some(Failure::ClientTimeout));
        record.timing = Timing { latency_us, finished_us: now_us, failure, ..record.timing };
        record
    }
}

impl Worker {
    pub(super) fn start_query(&mut self, query: Query, now_us: u64) {
        let backlog = &mut self.sessions[query.session_index].backlog;
        let key = self.queries.insert(query);
        if backlog.is_empty() {
            self.advance_query(key, now_us);
        } else {
            backlog.push_back(OperationKey::Query(key));
        }
    }

    /// Starts a query whose session's earlier commits have ended, and times it from now.
    pub(super) fn release_query(&mut self, key: usize, now_us: u64) {
        self.queries[key].origin_us = now_us;
        self.advance_query(key, now_us);
    }

    fn advance_query(&mut self, key: usize, now_us: u64) {
        if let Some(library) = self.library.clone() {
            return self.request_session(&library, key, now_us);
        }
        match self.queries[key].prepare_read(&mut self.rng) {
            0 => self.send_query(key, now_us),
            delay_us => self.timers.push(Reverse((now_us + delay_us, OperationKey::Query(key)))),
        }
    }

    /// Sends the query's current read.
    pub(super) fn send_query(&mut self, key: usize, now_us: u64) {
        if let Some(library) = self.library.clone() {
            return self.request_session(&library, key, now_us);
        }
        let deadline_us = self.queries[key].origin_us + self.timeout_us;
        if now_us >= deadline_us {
            let last_failure = self.queries[key].last_failure;
            let failure = last_failure.map_or(Failure::ClientTimeout, |(_, failure)| failure);
            return self.finish_query(key, Some(failure), now_us);
        }
        let Some(compute_index) = self.route_query(key) else {
            self.queries[key].retry_count = self.queries[key].retry_count.max(1);
            return self.retry_query(key, usize::MAX, Failure::Disconnected, now_us);
        };
        let position = match self.queries[key].record.lsn {
            Some(lsn) => Position::At(lsn),
            None => self.record_first_step(key, compute_index, now_us),
        };
        let (timeout_ms, pending) = prepare_command(OperationKey::Query(key), now_us, deadline_us);
        self.pool.send_command(Purpose::Queries, compute_index, pending, |output| {
            encode_read(output, position, timeout_ms, self.queries[key].get_requested_slices());
        });
    }

    /// Records what the answer to an attempt of the first step must cover, and returns its position.
    pub(super) fn record_first_step(
        &mut self,
        key: usize,
        compute_index: usize,
        now_us: u64,
    ) -> Position {
        let Query { record, session_index, .. } = &mut self.queries[key];
        let is_latest = self.state.workload.position == ReadPosition::Latest;
        let session_lsn = self.sessions[*session_index].token;
        record.compute_index = compute_index as u16;
        record.sent_us = now_us;
        record.bounds = LowerBounds {
            session_lsn,
            compute_lsn: self.state.compute_lsns[compute_index].load(Relaxed),
            acknowledged_lsn: if is_latest { self.state.get_acknowledged_lsn() } else { 0 },
        };
        if is_latest { Position::Latest(session_lsn) } else { Position::Min(session_lsn) }
    }

    /// Returns the query's target if it is usable, or else moves the query to a random replica.
    fn route_query(&mut self, key: usize) -> Option<usize> {
        let query = &mut self.queries[key];
        let target_index = match query.target {
            Target::Writer => self.router.get_writer_index(),
            Target::Compute(index) => index.into(),
        };
        let is_usable = |index| {
            self.pool.is_connected(Purpose::Queries, index)
                && query.last_failure.is_none_or(|(failed_index, _)| failed_index != index)
        };
        if is_usable(target_index) {
            return Some(target_index);
        }
        let candidates: SmallVec<[usize; 64]> =
            self.state.own_replicas.iter().copied().filter(|&index| is_usable(index)).collect();
        if candidates.is_empty() {
            return self.pool.is_connected(Purpose::Queries, target_index).then_some(target_index);
        }
        let index = candidates[self.rng.random_range(0..candidates.len())];
        query.target = Target::Compute(index as u16);
        Some(index)
    }

    pub(super) fn handle_read_reply(
        &mut self,
        key: usize,
        compute_index: usize,
        reply: Reply<'_>,
        now_us: u64,
    ) {
        if let Reply::Error(message) = reply {
            self.state.error_examples.record_error(message);
            return match classify_error(message) {
                Failure::Loading => self.retry_query(key, compute_index, Failure::Loading, now_us),
                failure => self.finish_query(key, Some(failure), now_us),
            };
        }
        let answer = decode_read(reply, self.queries[key].get_requested_slices())
            .ok_or_else(|| "the reply does not match the requested slices".into());
        if self.record_answer(key, compute_index, answer) && !self.queries[key].items.is_empty() {
            return self.advance_query(key, now_us);
        }
        self.finish_query(key, None, now_us);
    }

    /// Records the LSN of the current read, or the defect of its reply. Returns false after a defect.
    pub(super) fn record_answer(
        &mut self,
        key: usize,
        compute_index: usize,
        answer: Result<u64, String>,
    ) -> bool {
        let query = &mut self.queries[key];
        let record = &mut query.record;
        record.protocol_violation = match (answer, record.lsn) {
            (Ok(lsn), None) => {
                record.lsn = Some(lsn);
                let token = &mut self.sessions[query.session_index].token;
                *token = lsn.max(*token);
                // Most answers repeat an LSN, and a load keeps the cache line shared.
                let compute_lsn = &self.state.compute_lsns[compute_index];
                if lsn > compute_lsn.load(Relaxed) {
                    compute_lsn.fetch_max(lsn, Relaxed);
                }
                None
            }
            (Ok(lsn), Some(requested_lsn)) => {
                (lsn != requested_lsn).then(|| format!("AT {requested_lsn} returned lsn={lsn}"))
            }
            (Err(defect), _) => Some(defect),
        };
        if record.protocol_violation.is_some() {
            return false;
        }
        query.answered_count = record.slices.len();
        (query.last_failure, query.retry_count) = (None, 0);
        true
    }

    /// Sends the current read again, to another replica than `compute_index` if there is one.
    pub(super) fn retry_query(
        &mut self,
        key: usize,
        compute_index: usize,
        failure: Failure,
        now_us: u64,
    ) {
        let query = &mut self.queries[key];
        query.last_failure = Some((compute_index, failure));
        query.retry_count += 1;
        let deadline_us = query.origin_us + self.timeout_us;
        match (now_us + compute_backoff_us(query.retry_count)).min(deadline_us) {
            due_us if due_us <= now_us => self.send_query(key, now_us),
            due_us => self.timers.push(Reverse((due_us, OperationKey::Query(key)))),
        }
    }

    pub(super) fn finish_query(&mut self, key: usize, failure: Option<Failure>, now_us: u64) {
        let record = self.queries.remove(key).into_record(failure, now_us, self.timeout_us);
        let failure = record.timing.failure;
        self.query_recorder.append_record(&record);
        let progress = &self.state.progress;
        failure.map_or(&progress.answered_queries, |_| &progress.failed_queries).increment();
    }
}
