//! The queries that one reader process has in flight, which use only `porthold_local`'s public API.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use anyhow::{Context, Result};
use porthold_local::{Error, Lsn, PageId, Position, Reader, RequestId, Session, Slice, Snapshot};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::frames::FrameWriter;
use super::plan::{ProcessPlan, read_monotonic_us};
use super::shared_state::{SharedState, Tokens};
use crate::history::{Failure, LowerBounds};
use crate::load::queries::Query;
use crate::protocol::{classify_error, compute_slice_length};
use crate::scenario::ReadPosition;

/// A query, and the buffers of its current read.
struct ActiveQuery {
    query: Query,
    session: Session,
    snapshot: Option<Snapshot>,
    buffers: Buffers,
}

#[derive(Default)]
struct Buffers {
    output: Vec<u8>,
    page_lsns: Vec<Lsn>,
}

pub struct Sessions<'a> {
    pub reader: Reader,
    pub frames: FrameWriter,
    plan: &'a ProcessPlan,
    state: &'a SharedState,
    /// The queries that wait for the node.
    waiting_queries: FxHashMap<RequestId, Box<ActiveQuery>>,
    free_buffers: Vec<Buffers>,
    slices: Vec<Slice>,
    rng: SmallRng,
    timeout_us: u64,
    /// One bit for each [`Failure`] of which the coordinator has an example.
    reported_failures: u32,
}

impl<'a> Sessions<'a> {
    pub fn new(
        mut reader: Reader,
        frames: FrameWriter,
        plan: &'a ProcessPlan,
        state: &'a SharedState,
    ) -> Self {
        reader.set_batching(true);
        Self {
            reader,
            frames,
            plan,
            state,
            waiting_queries: FxHashMap::default(),
            free_buffers: Vec::new(),
            slices: Vec::new(),
            rng: SmallRng::seed_from_u64(plan.seed ^ plan.process_index as u64),
            timeout_us: plan.workload.timeout.as_micros() as u64,
            reported_failures: 0,
        }
    }

    /// Returns the coordinator's real time.
    pub fn get_real_us(&self) -> u64 {
        read_monotonic_us() - self.plan.origin_us
    }

    pub fn is_idle(&self) -> bool {
        self.waiting_queries.is_empty()
    }

    pub fn has_free_session(&self) -> bool {
        self.waiting_queries.len() < self.plan.connection_count
    }

    /// Returns a request whose query's deadline is before `now_us`.
    pub fn find_overdue_request(&self, now_us: u64) -> Option<RequestId> {
        let mut entries = self.waiting_queries.iter();
        let entry = entries.find(|(_, active)| active.query.origin_us + self.timeout_us < now_us);
        entry.map(|(&request, _)| request)
    }

    pub fn is_in_flight(&self, request: RequestId) -> bool {
        self.waiting_queries.contains_key(&request)
    }

    /// Runs `query` until it ends or waits for the node. Returns the real time after that.
    pub fn start_query(&mut self, mut query: Query, now_us: u64) -> u64 {
        // Otherwise an overload gives every session to a query that is about to time out.
        if now_us > query.origin_us + self.timeout_us / 2 {
            let record = query.into_record(Some(Failure::ClientTimeout), now_us, self.timeout_us);
            self.frames.append_record(&record);
            return now_us;
        }
        let tokens = self.state.get_session(query.session_index).get_tokens();
        let mut bounds = LowerBounds {
            session_lsn: tokens.observed,
            compute_lsn: self.state.get_compute_lsn(self.plan.target_index).load(Acquire),
            acknowledged_lsn: 0,
        };
        let mut position = Position::Min(Lsn(0));
        if self.plan.workload.position == ReadPosition::Latest {
            position = Position::Latest;
            bounds.acknowledged_lsn = self.state.get_acknowledged_lsn().load(Acquire);
        }
        query.record.sent_us = now_us;
        query.record.bounds = bounds;
        let mut active = Box::new(ActiveQuery {
            query,
            session: Session::from_token(Lsn(tokens.library)),
            snapshot: None,
            buffers: self.free_buffers.pop().unwrap_or_default(),
        });
        self.limit_timeout(&active.query, now_us);
        let result = match self.reader.try_snapshot(&active.session, position) {
            Some(snapshot) => {
                self.record_snapshot(&mut active, snapshot);
                self.run_steps(&mut active)
            }
            None => self.reader.start_snapshot(&active.session, position).map(Some),
        };
        self.handle_progress(active, result)
    }

    /// Continues the query of `request`, which has completed. Returns the real time after that.
    pub fn continue_query(&mut self, request: RequestId, now_us: u64) -> Result<u64> {
        let mut active = (self.waiting_queries.remove(&request))
            .with_context(|| format!("{request:?} completed, and is not in flight"))?;
        self.limit_timeout(&active.query, now_us);
        let result = self.finish_request(&mut active, request);
        let result = result.and_then(|()| self.run_steps(&mut active));
        Ok(self.handle_progress(active, result))
    }

    fn limit_timeout(&mut self, query: &Query, now_us: u64) {
        let remaining_us = (query.origin_us + self.timeout_us).saturating_sub(now_us);
        self.reader.set_timeout(Duration::from_micros(remaining_us.max(1_000)));
    }

    fn finish_request(
        &mut self,
        active: &mut ActiveQuery,
        request: RequestId,
    ) -> Result<(), Error> {
        if active.snapshot.is_none() {
            let snapshot = self.reader.finish_snapshot(request, &active.session)?;
            self.record_snapshot(active, snapshot);
            return Ok(());
        }
        let Buffers { output, page_lsns } = &mut active.buffers;
        self.reader.finish_read(request, output, page_lsns)?;
        active.record_answers();
        Ok(())
    }

    fn record_snapshot(&mut self, active: &mut ActiveQuery, snapshot: Snapshot) {
        let lsn = snapshot.lsn().0;
        active.snapshot = Some(snapshot);
        active.query.record.lsn = Some(lsn);
        let tokens = Tokens { observed: lsn, library: active.session.get_token().0 };
        self.state.get_session(active.query.session_index).advance_tokens(tokens);
        // Most snapshots repeat an LSN, and leave its cache line shared.
        if lsn > active.query.record.bounds.compute_lsn {
            self.state.get_compute_lsn(self.plan.target_index).fetch_max(lsn, Release);
        }
    }

    /// Reads one step after another, and returns the request of the first one that misses.
    fn run_steps(&mut self, active: &mut ActiveQuery) -> Result<Option<RequestId>, Error> {
        let snapshot = active.snapshot.expect("the snapshot precedes the steps");
        while !active.query.items.is_empty() {
            active.query.prepare_read(&mut self.rng);
            self.slices.clear();
            for slice in active.query.get_requested_slices() {
                self.slices.push(Slice::new(PageId(slice.page), 0, compute_slice_length(slice)));
            }
            let Buffers { output, page_lsns } = &mut active.buffers;
            output.resize(self.slices.iter().map(|slice| slice.length).sum(), 0);
            page_lsns.resize(self.slices.len(), Lsn(0));
            let request = self.reader.start_read(snapshot, &self.slices, output, page_lsns)?;
            if request.is_some() {
                return Ok(request);
            }
            active.record_answers();
        }
        Ok(None)
    }

    fn handle_progress(
        &mut self,
        mut active: Box<ActiveQuery>,
        result: Result<Option<RequestId>, Error>,
    ) -> u64 {
        let now_us = self.get_real_us();
        let mut failure = None;
        match result {
            Ok(Some(request)) => {
                self.waiting_queries.insert(request, active);
                return now_us;
            }
            Ok(None) => {}
            Err(Error::Corrupt(defect)) => active.query.record.protocol_violation = Some(defect),
            Err(error) => failure = Some(self.record_error(&error)),
        }
        let ActiveQuery { query, buffers, .. } = *active;
        self.free_buffers.push(buffers);
        self.frames.append_record(&query.into_record(failure, now_us, self.timeout_us));
        now_us
    }

    fn record_error(&mut self, error: &Error) -> Failure {
        let message = error.to_string();
        let failure = classify_error(&message);
        let failure_bit = 1 << failure as u32;
        if self.reported_failures & failure_bit == 0 && self.frames.header.error_example.is_none() {
            self.reported_failures |= failure_bit;
            self.frames.header.error_example = Some(message);
        }
        failure
    }
}

impl ActiveQuery {
    fn record_answers(&mut self) {
        let mut output = &self.buffers.output[..];
        let slices = self.query.get_requested_slices().iter_mut();
        for (slice, page_lsn) in slices.zip(&self.buffers.page_lsns) {
            let (bytes, remainder) = output.split_at(compute_slice_length(slice));
            slice.set_answer(page_lsn.0, bytes);
            output = remainder;
        }
        self.query.answered_count = self.query.record.slices.len();
    }
}
