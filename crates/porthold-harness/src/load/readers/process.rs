//! The event loop of one reader process.

use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use porthold_local::{AttachOptions, Error, Reader, RequestId};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::frames::{FrameWriter, ReaderUsage};
use super::plan::ProcessPlan;
use super::sessions::Sessions;
use super::shared_state::SharedState;
use crate::history::Timing;
use crate::load::queries::Query;
use crate::metrics::measure_cpu_seconds;
use crate::payments::{Accounts, Partition, PaymentsGenerator};
use crate::request::{Request, RequestKind, Target};

/// Bounds how late a process notices that the clock runs again, which it is told 50 ms ahead.
const CLOCK_POLL_INTERVAL_US: u64 = 20_000;
/// Bounds the sleep before a request that the running clock will reach. A stop can only delay that request.
const MAX_SLEEP_US: u64 = 500_000;
/// Up to this timeout, the slack of a poll is the thread's default of 50 us.
const MAX_EXACT_SLEEP_US: u64 = 50_000;
/// Bounds how long starting queries can delay reading replies.
const MAX_STARTS_PER_TURN: usize = 32;
const FRAME_INTERVAL_US: u64 = 50_000;
/// Half of a pipe's default capacity.
const FRAME_BYTES: usize = 32 << 10;
/// How often queries that wait for a commit of their session look for its end.
const COMMIT_POLL_INTERVAL_US: u64 = 250;
/// A request that is past its deadline at two consecutive sweeps has hung.
const SWEEP_INTERVAL_US: u64 = 3_000_000;
const ATTACH_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Runs one reader process of `porthold bench`. `plan` is the argument that the coordinator gave it,
/// and its standard input is the state that they share.
///
/// # Errors
///
/// If it cannot attach, or if a request hangs.
pub fn run_bench_reader(plan: &str) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let plan: ProcessPlan = serde_json::from_str(plan)?;
    if !plan.cpus.is_empty() {
        porthold_core::set_thread_cpus(&plan.cpus)?;
    }
    let file = File::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let state = SharedState::open(file, plan.dimensions)?;
    let reader = attach_reader(&plan, &state)
        .with_context(|| format!("cannot attach to {}", plan.node_name))?;
    let sessions = Sessions::new(reader, FrameWriter::new(rustix::stdio::stdout())?, &plan, &state);
    ReaderProcess::new(sessions, &plan, &state).run_queries()
}

/// Once the clock has started, faults may keep the node down for any time.
fn attach_reader(plan: &ProcessPlan, state: &SharedState) -> Result<Reader, Error> {
    loop {
        match Reader::attach(&plan.cluster_file, &plan.node_name, AttachOptions::default()) {
            Err(Error::Unavailable(_) | Error::Timeout { .. } | Error::Overloaded { .. })
                if state.get_interval().limit_us > 0 =>
            {
                std::thread::sleep(ATTACH_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

/// Linux may end a poll late by a thousandth of its timeout, which would count as latency. So a long
/// sleep ends early, and a short one follows.
fn choose_sleep_us(remaining_us: u64) -> u64 {
    if remaining_us <= MAX_EXACT_SLEEP_US {
        return remaining_us;
    }
    (remaining_us - MAX_EXACT_SLEEP_US / 10).min(MAX_SLEEP_US)
}

/// A query that waits for its session's earlier commits.
struct DeferredQuery {
    query: Query,
    /// The session's number of started commits when the query was due.
    commit_count: u64,
    /// How long after its scheduled time it was deferred.
    delay_us: u64,
}

struct ReaderProcess<'a> {
    sessions: Sessions<'a>,
    plan: &'a ProcessPlan,
    state: &'a SharedState,
    generator: PaymentsGenerator,
    /// A request that this process has taken from the schedule, and that is not due yet.
    next_request: Option<Request>,
    has_schedule_ended: bool,
    /// Since when a session has been free. A wait for one is latency, but not the generator's lateness.
    free_since_us: Option<u64>,
    deferred_queries: Vec<DeferredQuery>,
    /// Deferred queries whose commits have ended.
    released_queries: VecDeque<Query>,
    /// The totals at the last frame.
    reported_usage: ReaderUsage,
    overdue_request: Option<RequestId>,
    next_commit_poll_us: u64,
    next_frame_us: u64,
    next_sweep_us: u64,
}

impl<'a> ReaderProcess<'a> {
    fn new(sessions: Sessions<'a>, plan: &'a ProcessPlan, state: &'a SharedState) -> Self {
        let partition = Partition {
            // The load threads' numbers have no bit 31.
            stream_number: u64::from(plan.run_number) << 32 | 1 << 31 | plan.target_index as u64,
            targets: vec![Target::Compute(plan.compute_index)],
            query_fraction: 1.0,
            commit_fraction: 0.0,
            session_count: (plan.dimensions.session_count / plan.dimensions.target_count) as u32,
        };
        let accounts = Accounts::new(plan.page_count, plan.seed);
        Self {
            sessions,
            plan,
            state,
            generator: PaymentsGenerator::new(&plan.workload, accounts, partition),
            next_request: None,
            has_schedule_ended: false,
            free_since_us: None,
            deferred_queries: Vec::new(),
            released_queries: VecDeque::new(),
            reported_usage: ReaderUsage::default(),
            overdue_request: None,
            next_commit_poll_us: 0,
            next_frame_us: 0,
            next_sweep_us: 0,
        }
    }

    fn run_queries(mut self) -> Result<()> {
        // The first frame says that the process has attached.
        self.send_frame(self.sessions.get_real_us())?;
        loop {
            let mut wake_us = self.start_due_queries();
            let now_us = self.sessions.get_real_us();
            if self.is_finished() {
                self.send_frame(now_us)?;
                return self.sessions.frames.finish();
            }
            let record_bytes = self.sessions.frames.count_record_bytes();
            let max_record_bytes = if self.plan.is_under_chaos { 1 } else { FRAME_BYTES };
            if record_bytes >= max_record_bytes || self.has_output() && now_us >= self.next_frame_us
            {
                self.send_frame(now_us)?;
            }
            if self.has_output() {
                wake_us = wake_us.min(self.next_frame_us);
            }
            if !self.deferred_queries.is_empty() {
                wake_us = wake_us.min(self.next_commit_poll_us);
            }
            self.handle_completions(Duration::from_micros(wake_us.saturating_sub(now_us)))?;
            self.check_for_hang(now_us)?;
        }
    }

    fn has_output(&self) -> bool {
        self.sessions.frames.count_record_bytes() > 0 || self.sessions.frames.has_unsent_frames()
    }

    /// The process stays until the faults are undone, so that they find it attached.
    fn is_finished(&self) -> bool {
        self.has_schedule_ended
            && self.sessions.is_idle()
            && self.deferred_queries.is_empty()
            && self.released_queries.is_empty()
            && self.state.get_interval().limit_us == u64::MAX
    }

    /// Starts what is due while a session is free, and returns when to be called again.
    fn start_due_queries(&mut self) -> u64 {
        let mut now_us = self.sessions.get_real_us();
        self.release_deferred_queries(now_us);
        let interval = self.state.get_interval();
        let idle_wake_us = now_us + CLOCK_POLL_INTERVAL_US;
        for _ in 0..MAX_STARTS_PER_TURN {
            if !self.sessions.has_free_session() {
                self.free_since_us = None;
                return idle_wake_us;
            }
            self.free_since_us.get_or_insert(now_us);
            if let Some(query) = self.released_queries.pop_front() {
                now_us = self.sessions.start_query(query, now_us);
                continue;
            }
            let Some(request) = self.take_request() else { return idle_wake_us };
            if request.scheduled_us >= interval.limit_us {
                self.next_request = Some(request);
                return idle_wake_us;
            }
            let due_us = request.scheduled_us + interval.offset_us;
            if due_us > now_us {
                self.next_request = Some(request);
                return now_us + choose_sleep_us(due_us - now_us);
            }
            now_us = self.start_request(request, due_us, now_us);
        }
        now_us
    }

    /// The processes of one compute take their requests from one schedule, so that a request waits
    /// only while every session is busy.
    fn take_request(&mut self) -> Option<Request> {
        if self.next_request.is_some() || self.has_schedule_ended {
            return self.next_request.take();
        }
        let position = self.state.get_schedule_position(self.plan.target_index);
        let request = self.generator.take_shared_request(position);
        self.has_schedule_ended = request.is_none();
        request
    }

    fn start_request(&mut self, mut request: Request, due_us: u64, now_us: u64) -> u64 {
        let RequestKind::Query { class, target } = request.kind else {
            unreachable!("commit_fraction is 0");
        };
        self.state.get_started_count(self.plan.process_index).fetch_add(1, Relaxed);
        request.session_index *= self.plan.dimensions.target_count as u32;
        request.session_index += self.plan.target_index as u32;
        let timing = Timing {
            scheduled_us: request.scheduled_us,
            lateness_us: now_us - due_us.max(self.free_since_us.unwrap_or(0)),
            ..Timing::default()
        };
        let query = Query::new(request, class, target, timing, due_us);
        let session = self.state.get_session(query.session_index);
        let commit_count = session.count_started_commits();
        if session.count_ended_commits() < commit_count {
            let delay_us = now_us - due_us;
            self.deferred_queries.push(DeferredQuery { query, commit_count, delay_us });
            return now_us;
        }
        self.sessions.start_query(query, now_us)
    }

    /// Releases each query whose session's earlier commits have ended. That wait is not latency.
    fn release_deferred_queries(&mut self, now_us: u64) {
        if now_us < self.next_commit_poll_us {
            return;
        }
        self.next_commit_poll_us = now_us + COMMIT_POLL_INTERVAL_US;
        let is_released = |deferred: &mut DeferredQuery| {
            let session = self.state.get_session(deferred.query.session_index);
            session.count_ended_commits() >= deferred.commit_count
        };
        for mut deferred in self.deferred_queries.extract_if(.., is_released) {
            deferred.query.origin_us = now_us - deferred.delay_us;
            self.released_queries.push_back(deferred.query);
        }
    }

    /// Waits up to `timeout` for a reply, and then continues every query that has one.
    fn handle_completions(&mut self, timeout: Duration) -> Result<()> {
        if timeout.is_zero() && self.sessions.is_idle() {
            return Ok(());
        }
        let mut completed = self.sessions.reader.wait_for_completion(timeout);
        let mut now_us = self.sessions.get_real_us();
        while let Some(request) = completed {
            now_us = self.sessions.continue_query(request, now_us)?;
            if self.sessions.is_idle() {
                break;
            }
            completed = self.sessions.reader.poll_completion();
        }
        Ok(())
    }

    /// Every completion up to `now_us` must have been handled.
    fn check_for_hang(&mut self, now_us: u64) -> Result<()> {
        if now_us < self.next_sweep_us {
            return Ok(());
        }
        self.next_sweep_us = now_us + SWEEP_INTERVAL_US;
        if let Some(request) = self.overdue_request {
            ensure!(
                !self.sessions.is_in_flight(request),
                "{request:?} to {} has not completed {SWEEP_INTERVAL_US} us after its timeout",
                self.plan.node_name
            );
        }
        self.overdue_request = self.sessions.find_overdue_request(now_us);
        Ok(())
    }

    fn send_frame(&mut self, now_us: u64) -> Result<()> {
        self.next_frame_us = now_us + FRAME_INTERVAL_US;
        let statistics = self.sessions.reader.get_statistics();
        let usage = ReaderUsage {
            cpu_seconds: measure_cpu_seconds(),
            hit_count: statistics.hit_count,
            miss_count: statistics.miss_count,
        };
        let interval = self.state.get_interval();
        let scenario_us = now_us.saturating_sub(interval.offset_us);
        let workload = &self.plan.workload;
        let measured_times = workload.warmup..workload.compute_end_time();
        if scenario_us < interval.limit_us
            && measured_times.contains(&Duration::from_micros(scenario_us))
        {
            self.sessions.frames.header.usage = usage.subtract_usage(self.reported_usage);
        }
        self.reported_usage = usage;
        self.sessions.frames.send_frame()
    }
}
