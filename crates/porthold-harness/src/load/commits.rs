//! The life of a commit: finding the writer, and resending its id until its outcome is settled.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use porthold_protocol::resp::Reply;
use rand::Rng;
use smallvec::SmallVec;

use super::connections::{ConnectionPool, OperationKey, Purpose};
use super::settling::SettlingQueue;
use super::worker::{Worker, compute_backoff_us, prepare_command};
use crate::history::{CommitOutcome, CommitRecord, Failure, Timing};
use crate::layout::{CommitKind, CommitNumber};
use crate::protocol::{classify_error, decode_lsn, encode_commit};
use crate::request::{Item, Request, RequestKind};

const PROBE_INTERVAL_US: u64 = 5_000;
/// Bounds the burst when a writer becomes available.
const MAX_UNPARKED_PER_TURN: usize = 64;
/// The least `TIMEOUT` of an attempt that only settles an outcome.
const MIN_SETTLE_TIMEOUT_US: u64 = 1_000_000;

pub(super) struct Commit {
    /// Its outcome is `Unsettled` once any attempt may have committed, and `Rejected` before.
    pub record: CommitRecord,
    pub session_index: usize,
    due_us: u64,
    last_failure: Failure,
    retry_count: u32,
    is_reply_lost: bool,
    /// Whether `unsettled` counts it as active.
    is_settling: bool,
}

/// Follows the writer through failover, by the replies to commits alone.
#[derive(Default)]
pub(super) struct WriterRouter {
    /// The compute that last acknowledged a commit.
    writer_index: usize,
    health: WriterHealth,
    /// The compute that the latest `READONLY` reply named.
    redirect_index: Option<usize>,
    probe_index: usize,
    next_probe_us: u64,
    /// Commits that wait for a writer, within their timeout.
    parked: VecDeque<usize>,
    /// Failed commits with an open outcome that wait for a writer. They yield to `parked`.
    unsettled: SettlingQueue,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum WriterHealth {
    #[default]
    Accepting,
    /// It timed out, so it may be deposed without knowing: other computes are probed as well.
    Suspect,
    /// Only probes are sent, so that retries cannot multiply the load.
    Refusing,
}

impl WriterRouter {
    pub fn get_writer_index(&self) -> usize {
        self.writer_index
    }

    fn route_commit(
        &mut self,
        pool: &ConnectionPool,
        compute_count: usize,
        now_us: u64,
    ) -> Option<usize> {
        let is_connected = pool.is_connected(Purpose::Commits, self.writer_index);
        if (self.health != WriterHealth::Accepting || !is_connected) && now_us >= self.next_probe_us
        {
            self.next_probe_us = now_us + PROBE_INTERVAL_US;
            if let Some(index) = self
                .redirect_index
                .take()
                .filter(|&index| pool.is_connected(Purpose::Commits, index))
            {
                return Some(index);
            }
            self.probe_index = (1..=compute_count)
                .map(|step| (self.probe_index + step) % compute_count)
                .find(|&index| pool.is_connected(Purpose::Commits, index))?;
            return Some(self.probe_index);
        }
        (is_connected && self.health != WriterHealth::Refusing).then_some(self.writer_index)
    }
}

impl Worker {
    pub(super) fn start_commit(
        &mut self,
        request: &Request,
        timing: Timing,
        mut due_us: u64,
        now_us: u64,
    ) {
        let state = &self.state;
        let sequence = self.commit_sequence.take_next();
        let is_payment = request.kind == RequestKind::Payment;
        let kind = match request.kind {
            RequestKind::Payment => CommitKind::Payment,
            RequestKind::Rewrite => CommitKind::Image,
            _ => CommitKind::Plain,
        };
        let number = CommitNumber::new(kind, state.run_number, sequence);
        let mut pages = SmallVec::new();
        for item in &request.items {
            if let &Item::Pages { first, count } = item {
                pages.extend(first..first + u64::from(count));
            }
        }
        pages.extend(is_payment.then(|| number.locate_ledger_page(state.page_count)));
        pages.sort_unstable();
        pages.dedup();
        let mut record = CommitRecord {
            timing,
            number,
            outcome: CommitOutcome::Rejected,
            since_lsn: state.acknowledged_lsn.load(Relaxed),
            discarded_lsn: None,
            pages,
        };
        if let Some(takeover) = &mut self.takeover {
            let Some(since_lsn) = takeover.choose_since_lsn(&record) else { return };
            // As a failed commit with an open outcome, it is resent until it gets an LSN.
            (record.since_lsn, record.outcome) = (since_lsn, CommitOutcome::Unsettled);
            record.timing.failure = Some(Failure::Disconnected);
            // Otherwise the whole backlog would be urgent, and reach the writer as one burst.
            due_us = now_us;
        }
        let session_index = request.session_index as usize;
        let key = self.commits.insert(Commit {
            record,
            session_index,
            due_us,
            last_failure: Failure::Disconnected,
            retry_count: 0,
            is_settling: false,
            is_reply_lost: self.rng.random_bool(state.workload.lost_reply_share),
        });
        if self.takeover.is_none() {
            self.sessions[session_index].backlog.push_back(OperationKey::Commit(key));
        }
        if let Some(sessions) = &self.shared_sessions {
            sessions.start_commit(session_index);
        }
        match due_us
            .checked_next_multiple_of(self.state.workload.commit_batch_interval.as_micros() as u64)
        {
            Some(send_us) => self.timers.push(Reverse((send_us, OperationKey::Commit(key)))),
            None => self.send_commit(key, now_us),
        }
    }

    /// Sends the commit, parks it until there is a writer, or fails it if its timeout has passed.
    pub(super) fn send_commit(&mut self, key: usize, now_us: u64) {
        if self.is_commit_expired(key, now_us) {
            return self.fail_commit(key, self.commits[key].last_failure, now_us);
        }
        if self.commits[key].record.timing.failure.is_some() {
            if std::mem::take(&mut self.commits[key].is_settling) {
                self.router.unsettled.finish_attempt();
            }
            return self.router.unsettled.push_commit(key, self.commits[key].due_us);
        }
        if !self.try_send_commit(key, now_us) {
            self.router.parked.push_back(key);
        }
    }

    pub(super) fn send_parked_commits(&mut self, now_us: u64) {
        while let Some(&key) = self.router.parked.front()
            && self.is_commit_expired(key, now_us)
        {
            self.router.parked.pop_front();
            self.fail_commit(key, self.commits[key].last_failure, now_us);
        }
        for _ in 0..MAX_UNPARKED_PER_TURN {
            let WriterRouter { parked, unsettled, .. } = &self.router;
            let Some(key) = parked.front().copied().or(unsettled.peek_next(now_us)) else { break };
            if self.is_commit_expired(key, now_us) || !self.try_send_commit(key, now_us) {
                break;
            }
            if self.router.parked.pop_front().is_none() {
                self.router.unsettled.start_attempt();
                self.commits[key].is_settling = true;
            }
        }
    }

    fn is_commit_expired(&self, key: usize, now_us: u64) -> bool {
        let commit = &self.commits[key];
        commit.record.timing.failure.is_none() && now_us >= commit.due_us + self.timeout_us
    }

    fn try_send_commit(&mut self, key: usize, now_us: u64) -> bool {
        let commit = &self.commits[key];
        let deadline_us = match commit.record.timing.failure {
            None => commit.due_us + self.timeout_us,
            Some(_) => now_us + self.timeout_us.max(MIN_SETTLE_TIMEOUT_US),
        };
        if let Some(library) = self.library.clone() {
            self.spawn_commit(library, key, deadline_us);
            return true;
        }
        let compute_count = self.state.computes.len();
        let Some(compute_index) = self.router.route_commit(&self.pool, compute_count, now_us)
        else {
            return false;
        };
        let (timeout_ms, pending) = prepare_command(OperationKey::Commit(key), now_us, deadline_us);
        let token = self.sessions[commit.session_index].token;
        let state = &self.state;
        self.pool.send_command(Purpose::Commits, compute_index, pending, |output| {
            encode_commit(
                output,
                &commit.record,
                state.start_unix_seconds,
                token,
                state.page_count,
                timeout_ms,
            );
        });
        true
    }

    pub(super) fn handle_commit_reply(
        &mut self,
        key: usize,
        compute_index: usize,
        reply: Reply<'_>,
        now_us: u64,
    ) {
        if let Some(lsn) = decode_lsn(reply) {
            (self.router.writer_index, self.router.health) =
                (compute_index, WriterHealth::Accepting);
            return self.handle_acknowledgement(key, lsn, now_us);
        }
        let message = if let Reply::Error(message) = reply { message } else { "UNKNOWN reply" };
        self.state.error_examples.record_error(message);
        match classify_error(message) {
            Failure::Unknown if message.starts_with("EXPIRED ") => {
                self.handle_expired_id(key, now_us);
            }
            Failure::Unknown => self.handle_open_outcome(key, Failure::Unknown, now_us),
            failure @ (Failure::ReadOnly | Failure::Loading) => {
                if compute_index == self.router.writer_index {
                    self.router.health = WriterHealth::Refusing;
                }
                if let Some(address) = message.strip_prefix("READONLY primary=") {
                    self.router.redirect_index =
                        self.state.computes.iter().position(|compute| compute.address == address);
                }
                self.retry_commit(key, failure, now_us);
            }
            failure => {
                if failure == Failure::Timeout {
                    self.suspect_writer();
                }
                self.fail_commit(key, failure, now_us);
            }
        }
    }

    /// The last attempt did not run, and every later one would get `EXPIRED` too.
    pub(super) fn handle_expired_id(&mut self, key: usize, now_us: u64) {
        self.report_to_session(key, Some(Failure::Unknown), now_us);
        self.record_commit(key, now_us);
    }

    pub(super) fn handle_acknowledgement(&mut self, key: usize, lsn: u64, now_us: u64) {
        let commit = &mut self.commits[key];
        if std::mem::take(&mut commit.is_reply_lost) {
            commit.record.discarded_lsn = Some(lsn);
            commit.record.outcome = CommitOutcome::Unsettled;
            return self.retry_commit(key, Failure::Disconnected, now_us);
        }
        commit.record.outcome = CommitOutcome::Committed { lsn };
        let token = &mut self.sessions[commit.session_index].token;
        *token = lsn.max(*token);
        self.state.acknowledged_lsn.fetch_max(lsn, Relaxed);
        if let Some(sessions) = &self.shared_sessions {
            sessions.record_acknowledgement(commit.session_index, lsn);
        }
        let failure = self.is_commit_expired(key, now_us).then_some(Failure::ClientTimeout);
        self.report_to_session(key, failure, now_us);
        self.record_commit(key, now_us);
    }

    pub(super) fn handle_open_outcome(&mut self, key: usize, failure: Failure, now_us: u64) {
        self.commits[key].record.outcome = CommitOutcome::Unsettled;
        self.suspect_writer();
        self.retry_commit(key, failure, now_us);
    }

    fn suspect_writer(&mut self) {
        if self.router.health == WriterHealth::Accepting {
            self.router.health = WriterHealth::Suspect;
        }
    }

    fn retry_commit(&mut self, key: usize, failure: Failure, now_us: u64) {
        let commit = &mut self.commits[key];
        commit.last_failure = failure;
        commit.retry_count += 1;
        match compute_backoff_us(commit.retry_count) {
            0 => self.send_commit(key, now_us),
            delay_us => self.timers.push(Reverse((now_us + delay_us, OperationKey::Commit(key)))),
        }
    }

    /// Counts the commit as failed. An error rejects only its own attempt, so an outcome that an
    /// earlier attempt left open stays open, and the id is resent until it gets an LSN.
    pub(super) fn fail_commit(&mut self, key: usize, failure: Failure, now_us: u64) {
        self.report_to_session(key, Some(failure), now_us);
        if self.commits[key].record.outcome == CommitOutcome::Unsettled {
            self.commits[key].retry_count += 1;
            self.retry_commit(key, failure, now_us);
        } else {
            self.record_commit(key, now_us);
        }
    }

    /// Fixes the commit's latency and releases the queries behind it, unless it has already failed.
    fn report_to_session(&mut self, key: usize, failure: Option<Failure>, now_us: u64) {
        let Commit { record, session_index, due_us, .. } = &mut self.commits[key];
        if record.timing.failure.is_some() {
            return;
        }
        record.timing = Timing { latency_us: now_us - *due_us, failure, ..record.timing };
        let progress = &self.state.progress;
        failure.map_or(&progress.acknowledged_commits, |_| &progress.failed_commits).increment();
        let session_index = *session_index;
        if let Some(sessions) = &self.shared_sessions {
            sessions.end_commit(session_index);
        }
        let backlog = &mut self.sessions[session_index].backlog;
        let position = backlog.iter().position(|&entry| entry == OperationKey::Commit(key));
        backlog.remove(position.expect("an unfinished commit is in its session's backlog"));
        while let Some(&OperationKey::Query(key)) = self.sessions[session_index].backlog.front() {
            self.sessions[session_index].backlog.pop_front();
            self.release_query(key, now_us);
        }
    }

    fn record_commit(&mut self, key: usize, now_us: u64) {
        let Commit { mut record, is_settling, .. } = self.commits.remove(key);
        if is_settling {
            self.router.unsettled.finish_attempt();
        }
        record.timing.finished_us = now_us;
        self.settle_progress_us = now_us;
        self.commit_recorder.append_record(&record);
    }

    /// Records every remaining commit as unsettled.
    pub(super) fn abandon_commits(&mut self) {
        for Commit { mut record, .. } in self.commits.drain() {
            record.outcome = CommitOutcome::Unsettled;
            record.timing.failure.get_or_insert(Failure::ClientTimeout);
            self.commit_recorder.append_record(&record);
        }
    }
}
