//! The coordinator's thread that starts the reader processes, stores their records, and under `chaos`
//! kills and stops them.

use std::cell::{Cell, RefCell};
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::stream::{FuturesUnordered, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use smallvec::SmallVec;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::frames::{FrameHeader, ReaderUsage, read_frame};
use super::plan::ProcessPlan;
use super::shared_state::SharedState;
use crate::history::{Failure, LowerBounds, QueryRecord, Recorder, Timing};
use crate::layout::mix_bits;
use crate::load::LoadState;
use crate::request::QueryClass;
use crate::scenario::Chaos;

const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// Bounds how long a record takes to reach a streaming checker.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// How long after the faults are undone, and the last query's timeout, a process may take to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Under `chaos`, one process is killed or stopped within this time of the previous one.
const MAX_FAULT_GAP: Duration = Duration::from_millis(300);

/// What the reader processes did.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ReaderSummary {
    /// For all computes, as are the other values.
    pub process_count: usize,
    /// 0 if they ran on the shared cores.
    pub reserved_core_count: usize,
    #[serde(flatten)]
    pub usage: ReaderUsage,
    pub kill_count: u64,
    pub stop_count: u64,
}

#[derive(Default)]
struct ProcessStatus {
    /// Set while the process exists, or has not been waited for.
    pid: Cell<Option<Pid>>,
    was_killed: Cell<bool>,
    /// Set while it is stopped.
    resume_time: Cell<Option<Instant>>,
    has_attached: Cell<bool>,
    /// The queries of the process and its predecessors that are in the history.
    recorded_count: Cell<u64>,
}

impl ProcessStatus {
    fn send_signal(&self, signal: Signal) -> Result<()> {
        if let Some(pid) = self.pid.get() {
            kill_process(pid, signal)?;
        }
        Ok(())
    }
}

pub struct Supervisor {
    plans: Vec<ProcessPlan>,
    statuses: Vec<ProcessStatus>,
    state: Arc<SharedState>,
    load: Arc<LoadState>,
    recorder: RefCell<Recorder<QueryRecord>>,
    summary: RefCell<ReaderSummary>,
}

impl Supervisor {
    pub fn new(
        plans: Vec<ProcessPlan>,
        state: Arc<SharedState>,
        load: Arc<LoadState>,
        recorder: Recorder<QueryRecord>,
    ) -> Self {
        Self {
            statuses: plans.iter().map(|_| ProcessStatus::default()).collect(),
            plans,
            state,
            load,
            recorder: recorder.into(),
            summary: RefCell::default(),
        }
    }

    /// Runs the processes until they have exited or the load is aborted. Signals `attached` once
    /// each has attached.
    pub async fn run_processes(
        self,
        chaos: Option<Chaos>,
        attached: oneshot::Sender<()>,
    ) -> Result<ReaderSummary> {
        let processes: FuturesUnordered<_> =
            self.plans.iter().map(|plan| self.supervise_process(plan)).collect();
        tokio::select! {
            result = processes.try_collect::<()>() => result?,
            result = self.exchange_state(attached) => result?,
            Err(error) = self.inject_faults(chaos) => return Err(error),
        }
        Ok(self.summary.into_inner())
    }

    /// Copies the clock to the processes, and their progress from them.
    async fn exchange_state(&self, attached: oneshot::Sender<()>) -> Result<()> {
        let mut attached = Some(attached);
        let mut previous_started_count = 0;
        let mut flush_time = Instant::now();
        let mut running_time = Instant::now();
        while !self.load.is_aborted.load(Relaxed) {
            let interval = self.load.clock.get_interval();
            self.state.set_interval(interval);
            let started_counts = (0..self.plans.len())
                .map(|index| self.state.get_started_count(index).load(Relaxed));
            let started_count: u64 = started_counts.sum();
            let increase = started_count - previous_started_count;
            self.load.progress.started_requests.add_count(increase);
            previous_started_count = started_count;
            let have_all_attached =
                |_: &mut _| self.statuses.iter().all(|it| it.has_attached.get());
            if let Some(sender) = attached.take_if(have_all_attached) {
                // Without a receiver, the load is being aborted.
                let _ = sender.send(());
            }
            if flush_time.elapsed() >= FLUSH_INTERVAL {
                flush_time = Instant::now();
                self.recorder.borrow_mut().flush_block();
            }
            if interval.limit_us != u64::MAX {
                running_time = Instant::now();
            }
            ensure!(
                running_time.elapsed() < self.load.workload.timeout + EXIT_TIMEOUT,
                "a reader process hangs: it has not exited {EXIT_TIMEOUT:?} after the run"
            );
            sleep(TICK_INTERVAL).await;
        }
        Ok(())
    }

    /// Runs the process of `plan`, and replaces it each time that a fault kills it.
    async fn supervise_process(&self, plan: &ProcessPlan) -> Result<()> {
        let status = &self.statuses[plan.process_index];
        let mut buffer = Vec::new();
        loop {
            let mut child = self.spawn_process(plan).context("cannot start a reader process")?;
            status.pid.set(child.id().and_then(|id| Pid::from_raw(id as i32)));
            let mut pipe = BufReader::new(child.stdout.take().expect("stdout is piped"));
            while let Some((header, records)) = read_frame(&mut pipe, &mut buffer).await? {
                self.store_frame(status, header, records);
            }
            let mut message = String::new();
            child.stderr.take().expect("stderr is piped").read_to_string(&mut message).await?;
            status.pid.set(None);
            status.resume_time.set(None);
            let exit_status = child.wait().await?;
            if exit_status.success() {
                return Ok(());
            }
            if !status.was_killed.take() || exit_status.signal() != Some(Signal::KILL.as_raw()) {
                bail!(
                    "a reader of {} ended with {exit_status}: {}",
                    plan.node_name,
                    message.trim()
                );
            }
            self.record_interrupted_queries(plan);
        }
    }

    fn spawn_process(&self, plan: &ProcessPlan) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("bench-reader").arg(serde_json::to_string(plan)?);
        command.stdin(self.state.get_file().try_clone()?);
        Ok(command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?)
    }

    fn store_frame(&self, status: &ProcessStatus, header: FrameHeader, records: &[u8]) {
        status.has_attached.set(true);
        status.recorded_count.update(|count| count + header.answered_count + header.failed_count);
        self.recorder.borrow_mut().append_encoded_records(records);
        self.summary.borrow_mut().usage.add_usage(header.usage);
        self.load.progress.answered_queries.add_count(header.answered_count);
        self.load.progress.failed_queries.add_count(header.failed_count);
        if let Some(message) = header.error_example {
            self.load.error_examples.record_error(&message);
        }
    }

    /// Records each query that a killed process had in flight as one that was scheduled and failed now.
    fn record_interrupted_queries(&self, plan: &ProcessPlan) {
        let started_count = self.state.get_started_count(plan.process_index).load(Relaxed);
        let recorded_count =
            self.statuses[plan.process_index].recorded_count.replace(started_count);
        let last_us = plan.workload.compute_end_time().as_micros() as u64 - 1;
        let record = QueryRecord {
            timing: Timing {
                scheduled_us: self.load.clock.get_scenario_us().min(last_us),
                finished_us: self.load.clock.get_real_us(),
                failure: Some(Failure::Disconnected),
                ..Timing::default()
            },
            class: QueryClass::Regular,
            compute_index: plan.compute_index,
            sent_us: 0,
            bounds: LowerBounds::default(),
            lsn: None,
            protocol_violation: None,
            slices: SmallVec::new(),
        };
        for _ in recorded_count..started_count {
            self.recorder.borrow_mut().append_record(&record);
        }
        self.load.progress.failed_queries.add_count(started_count - recorded_count);
    }

    /// Kills and stops processes during the measured time, whatever the nodes' faults are.
    async fn inject_faults(&self, chaos: Option<Chaos>) -> Result<()> {
        let Some(chaos) = chaos else { return Ok(()) };
        let workload = &self.load.workload;
        let measured_times = workload.warmup..workload.compute_end_time();
        let mut rng = SmallRng::seed_from_u64(mix_bits(self.plans[0].seed));
        loop {
            sleep(MAX_FAULT_GAP.mul_f64(rng.random())).await;
            for status in &self.statuses {
                if status.resume_time.get().is_some_and(|time| time <= Instant::now()) {
                    status.resume_time.set(None);
                    status.send_signal(Signal::CONT)?;
                }
            }
            let scenario_time = Duration::from_micros(self.load.clock.get_scenario_us());
            if scenario_time.is_zero() || !measured_times.contains(&scenario_time) {
                continue;
            }
            let status = &self.statuses[rng.random_range(0..self.statuses.len())];
            if rng.random() {
                status.was_killed.set(true);
                status.send_signal(Signal::KILL)?;
                self.summary.borrow_mut().kill_count += 1;
            } else {
                // The longest stops outlast a restart of the node.
                let duration = 2 * chaos.max_fault_duration.mul_f64(rng.random::<f64>().powi(3));
                status.resume_time.set(Some(Instant::now() + duration));
                status.send_signal(Signal::STOP)?;
                self.summary.borrow_mut().stop_count += 1;
            }
        }
    }
}
