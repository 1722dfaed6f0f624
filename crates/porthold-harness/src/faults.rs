//! Applies faults during a run, and stops the scenario's clock while filler is written.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use porthold_cluster::{Cluster, FaultAction, Filler, FillerProgress};
use serde::Serialize;
use tokio::sync::{Mutex, broadcast};

use crate::clock::{ClockStart, Interval};
use crate::corruption::corrupt_cache;
use crate::filler_history::FillerHistory;
use crate::history::{CommitRecord, Recorder};
use crate::layout::mix_bits;
use crate::load::LoadState;
use crate::metrics::Metrics;
use crate::progress::ProgressLine;
use crate::scenario::{Action, ScheduledFault};

/// Lets every load thread and machine learn of an interval before it starts.
const START_DELAY_US: u64 = 50_000;

/// A fault as it was applied.
#[derive(Clone, Debug, Serialize)]
pub struct FaultEvent {
    pub at_s: f64,
    pub action: Action,
    pub nodes: Vec<String>,
    pub cold: bool,
    pub bytes: Option<u64>,
    /// How long applying it took, in real time.
    pub duration_s: f64,
    pub error: Option<String>,
    #[serde(skip)]
    pub real_us: u64,
    /// The real time at which it had taken effect. Until then, a restarted node's old process may
    /// still answer.
    #[serde(skip)]
    pub applied_us: u64,
}

pub struct FaultInjector<'a> {
    pub cluster: &'a Cluster,
    pub load: &'a LoadState,
    pub metrics: &'a Mutex<Metrics>,
    pub progress: &'a ProgressLine,
    /// Tells the other load machines when the clock runs.
    pub intervals: &'a broadcast::Sender<Interval>,
    pub filler: Mutex<(Filler, Recorder<CommitRecord>)>,
    pub events: parking_lot::Mutex<Vec<FaultEvent>>,
    pub clock_starts: parking_lot::Mutex<Vec<ClockStart>>,
    pub end_us: u64,
    pub seed: u64,
}

impl FaultInjector<'_> {
    /// Runs the scenario's clock from the limit at which it stopped until `limit_us`.
    pub fn run_clock(&self, limit_us: u64) {
        let clock = &self.load.clock;
        let offset_us = clock.get_real_us() + START_DELAY_US - clock.get_interval().limit_us;
        self.set_interval(Interval { offset_us, limit_us });
    }

    pub fn set_interval(&self, interval: Interval) {
        if let Some(start) = self.load.clock.set_interval(interval) {
            self.progress.print_event(start);
            self.clock_starts.lock().push(start);
        }
        // Without other load machines there is no receiver.
        let _ = self.intervals.send(interval);
    }

    /// Runs the clock to the end and applies `faults` at their times.
    pub async fn run_schedule(&self, faults: &[ScheduledFault]) {
        let mut faults =
            Vec::from_iter(faults.iter().filter(|fault| fault.at.as_micros() < self.end_us.into()));
        faults.sort_by_key(|fault| fault.at);
        let mut is_last_segment = false;
        let mut segments = faults.split_inclusive(|fault| fault.is_clock_stopping());
        while !is_last_segment {
            let segment = segments.next().unwrap_or_default();
            let stop = segment.last().filter(|fault| fault.is_clock_stopping());
            is_last_segment = stop.is_none();
            self.run_clock(stop.map_or(self.end_us, |fault| fault.at.as_micros() as u64));
            for fault in segment {
                self.load.clock.sleep_until(fault.at.as_micros() as u64).await;
                self.apply_fault(fault).await;
            }
        }
        self.load.clock.sleep_until(self.end_us).await;
    }

    /// Applies `fault` now and records it. If it stops the clock, that must have reached its limit.
    pub async fn apply_fault(&self, fault: &ScheduledFault) {
        let clock = &self.load.clock;
        let (scenario_us, real_us) = (clock.get_scenario_us(), clock.get_real_us());
        let result = if fault.is_clock_stopping() {
            let mut metrics = self.metrics.lock().await;
            self.load.wait_until_drained().await;
            metrics.sample_nodes(self.cluster, clock, scenario_us).await;
            let result = self.write_filler(fault).await;
            metrics.sample_nodes(self.cluster, clock, scenario_us).await;
            result
        } else {
            self.execute_action(fault).await
        };
        let applied_us = clock.get_real_us();
        let event = FaultEvent {
            at_s: scenario_us as f64 / 1e6,
            action: fault.action,
            nodes: fault.nodes.clone(),
            cold: fault.cold,
            bytes: fault.bytes.map(|bytes| bytes.0),
            duration_s: (applied_us - real_us) as f64 / 1e6,
            error: result.err().map(|error| format!("{error:#}")),
            real_us,
            applied_us,
        };
        self.progress.print_event(&event);
        self.events.lock().push(event);
    }

    async fn execute_action(&self, fault: &ScheduledFault) -> Result<()> {
        if fault.action == Action::CorruptCache {
            let seed = mix_bits(self.seed) ^ self.events.lock().len() as u64;
            return corrupt_cache(self.cluster, &self.cluster.find_compute(&fault.nodes[0])?, seed)
                .await;
        }
        if let (Action::HoldLag, Some(bytes)) = (fault.action, fault.bytes) {
            return Ok(self.cluster.hold_lag(&fault.nodes, bytes.0).await?);
        }
        let Some(cluster_fault) = fault.to_fault() else {
            return Ok(self.cluster.promote(&fault.nodes[0]).await?);
        };
        let mut unused_filler = self.filler.lock().await.0;
        Ok(self.cluster.apply_fault(&cluster_fault, &mut unused_filler, |_| {}).await?)
    }

    async fn write_filler(&self, fault: &ScheduledFault) -> Result<()> {
        let (filler, recorder) = &mut *self.filler.lock().await;
        let mut history = FillerHistory::new(*filler, self.load, recorder);
        let on_progress = |progress: FillerProgress<'_>| {
            history.record_batch(progress.first_index, progress.lsns);
            let [written, target] = [progress.written_bytes, progress.target_bytes].map(ByteSize);
            self.progress
                .show_status(format_args!("clock stopped: {written} of {target} of filler"));
        };
        let fault = fault.to_fault().expect("only lag stops the clock");
        let result = self.cluster.apply_fault(&fault, filler, on_progress).await;
        history.record_unacknowledged(filler.next_index);
        Ok(result?)
    }

    /// Undoes the faults that were applied, so that open commits settle and pages can be read back.
    pub async fn restore_cluster(&self, keeps_lag: bool) -> Vec<String> {
        use FaultAction::{Heal, Isolate, Kill, Lag, Pause, Resume, Start};
        let mut errors = Vec::new();
        for (cause, action) in [(Pause, Resume), (Isolate, Heal), (Kill, Start), (Lag, Lag)] {
            let is_needed = self.events.lock().iter().any(|event| event.action.causes(cause));
            if is_needed && !(keeps_lag && cause == Lag) {
                let bytes = (action == Lag).then_some(ByteSize(0));
                let fault = ScheduledFault {
                    bytes,
                    ..ScheduledFault::new(Duration::ZERO, Action::Fault(action), Vec::new())
                };
                if let Err(error) = self.execute_action(&fault).await {
                    errors.push(format!("{action} after the run failed: {error:#}"));
                }
            }
        }
        errors
    }
}

impl std::fmt::Display for FaultEvent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:.2} s: {}", self.at_s, String::from(self.action))?;
        self.nodes.iter().try_for_each(|node| write!(formatter, " {node}"))?;
        if self.cold {
            write!(formatter, " cold")?;
        }
        if let Some(bytes) = self.bytes {
            write!(formatter, " {}", ByteSize(bytes))?;
        }
        if self.duration_s >= 0.5 {
            write!(formatter, " (took {:.1} s)", self.duration_s)?;
        }
        self.error.iter().try_for_each(|error| write!(formatter, " failed: {error}"))
    }
}
