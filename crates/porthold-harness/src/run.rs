//! One run of a scenario on a serving cluster: load, faults, read-back and checking.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use porthold_cluster::Cluster;
use porthold_config::Role;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, broadcast};
use tokio::task::spawn_blocking;

use crate::chaos::run_chaos;
use crate::check::{Checker, Findings, Statistics, StreamingCheck, StreamingOptions, Watermark};
use crate::clock::{Clock, ClockStart, Interval};
use crate::faults::{FaultEvent, FaultInjector};
use crate::history::{CommitRecord, HistoryFile, HistoryWriter, QueryRecord};
use crate::history_directory::HistoryDirectory;
use crate::layout::create_filler;
use crate::load::{
    Load, LoadContext, LoadPlan, LoadState, ReaderContext, ReaderPlan, ReaderSummary, Readers,
    Share, find_leaks, list_computes,
};
use crate::metrics::{Metrics, measure_cpu_seconds};
use crate::progress::ProgressLine;
use crate::protocol::classify_error;
use crate::read_back::{ReadBack, read_back_pages, select_pages};
use crate::recovery::choose_sample_period_us;
use crate::report::{Report, RunResults};
use crate::scenario::{Interface, Scenario};
use crate::shares::RunStart;
use crate::shares::{Follower, check_shares};
use crate::trace::Trace;

/// By default, a longer run is checked while it is in progress.
const MAX_STORED_RUN_US: u64 = 300_000_000;
/// Covers the time from the end of a query until its block reaches a streaming checker.
const RECORDING_DELAY: Duration = Duration::from_secs(4);

/// A serving cluster and what every run on it needs.
pub struct Bench {
    pub cluster: Cluster,
    pub trace: Option<Arc<Trace>>,
    pub history: HistoryDirectory,
    pub share: Share,
    /// On the coordinator, its port and the other shares.
    pub listener: Option<TcpListener>,
    pub followers: Vec<Follower>,
    pub progress: Arc<ProgressLine>,
    /// Conditions that every report mentions.
    pub notes: Vec<String>,
    /// The core of each load thread, if they have their own.
    pub load_cpus: Vec<usize>,
    /// The cores of the reader processes, if they have their own.
    pub reader_cpus: Vec<usize>,
}

/// Whether more runs follow on the same cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunKind {
    /// Keeps a lag in place, and leaves the read-back to the final run.
    Trial,
    Final,
}

pub struct ActiveLoad {
    pub load: Load,
    pub thread_count: usize,
    readers: Option<Readers>,
    queries: HistoryWriter<QueryRecord>,
    commits: HistoryWriter<CommitRecord>,
}

impl ActiveLoad {
    /// Waits until every request has ended, and returns the first error reply of each kind.
    pub async fn finish(self) -> Result<Vec<String>> {
        let state = self.load.state.clone();
        self.load.finish().await?;
        self.queries.finish()?;
        self.commits.finish()?;
        Ok(state.error_examples.list_messages())
    }
}

/// What the coordinator observed while the load ran.
pub struct Observations {
    pub end_us: u64,
    pub metrics: Metrics,
    pub events: Vec<FaultEvent>,
    pub clock_starts: Vec<ClockStart>,
    /// Why `chaos` ended early.
    pub resume_error: Option<String>,
    pub error_examples: Vec<String>,
    pub load_thread_count: usize,
    pub load_cpu_seconds: f64,
    pub requests_per_write: Option<f64>,
    pub readers: Option<ReaderSummary>,
    pub leaks: Vec<String>,
    pub share_count: usize,
    pub notes: Vec<String>,
}

impl Bench {
    pub async fn run_scenario(&mut self, scenario: &Scenario, kind: RunKind) -> Result<Report> {
        let run_number = self.history.count_runs();
        let stream = self.start_streaming_check(scenario, run_number).await?;
        let observations = self.drive_load(scenario, run_number, kind, stream.as_ref()).await?;
        let check_start = Instant::now();
        let (streamed_checker, mut statistics, streaming_check) = match stream {
            Some(stream) => {
                self.progress.show_stage("checking the last answers");
                let (checker, mut statistics, summary) =
                    stream.finish(self.history.list_commit_files()?).await?;
                statistics.truncate_at(observations.end_us);
                (Some(checker), statistics, Some(summary))
            }
            None => (None, create_statistics(scenario, observations.end_us), None),
        };
        statistics.add_replica_starts(self.list_replica_starts(&observations.events));
        let statistics = Arc::new(parking_lot::Mutex::new(statistics));
        let has_read_back = kind == RunKind::Final && observations.resume_error.is_none();
        let mut followers = std::mem::take(&mut self.followers);
        let ((mut findings, read_back), other_findings) = tokio::try_join!(
            self.check_histories(run_number, has_read_back, streamed_checker, statistics.clone()),
            check_shares(self, &mut followers, &statistics, observations.end_us),
        )?;
        other_findings.into_iter().for_each(|other| findings.merge(other));
        self.progress.clear_line();
        let results = RunResults {
            observations,
            findings,
            statistics: Arc::into_inner(statistics).expect("the checks have ended").into_inner(),
            read_back,
            missing_shares: followers.iter().filter_map(Follower::get_missing_share).collect(),
            check_seconds: check_start.elapsed().as_secs_f64(),
            streaming_check,
        };
        self.followers = followers;
        Ok(Report::new(scenario, &self.cluster.config(), results))
    }

    /// Starts a checker that runs beside the load, unless the run is checked after it.
    async fn start_streaming_check(
        &self,
        scenario: &Scenario,
        run_number: u32,
    ) -> Result<Option<StreamingCheck>> {
        let (workload, end_us) =
            (&scenario.workload, scenario.compute_end_us(self.trace.as_deref()));
        // A share gets the other shares' commits only after the run.
        if self.listener.is_some()
            || !workload.streaming_check.unwrap_or(end_us > MAX_STORED_RUN_US)
        {
            return Ok(None);
        }
        let (config, paths) = (self.cluster.config(), self.history.list_commit_files()?);
        // A compute may answer at an LSN that is `max_staleness` old.
        let delay = workload.timeout + config.settings.max_staleness + RECORDING_DELAY;
        let database = config.database;
        let checker = spawn_blocking(move || Checker::load(&paths, &config)).await??;
        let file = HistoryFile::create(&self.history.locate_queries(run_number, 0), database)?;
        let options = StreamingOptions::with_delay(delay.as_micros() as u64);
        StreamingCheck::start(checker, create_statistics(scenario, end_us), file, options).map(Some)
    }

    /// Checks every share's commits and this share's queries, or what a streaming check has left of
    /// them, and meanwhile reads pages back.
    async fn check_histories(
        &self,
        run_number: u32,
        has_read_back: bool,
        streamed_checker: Option<Checker>,
        statistics: Arc<parking_lot::Mutex<Statistics>>,
    ) -> Result<(Findings, Option<ReadBack>)> {
        self.progress.show_stage("building the model");
        let has_checked_commits = streamed_checker.is_some();
        let (config, all_commit_paths) = (self.cluster.config(), self.history.list_commit_files()?);
        let (checker, pages) = spawn_blocking(move || {
            let (checker, pages) = rayon::join(
                || streamed_checker.map_or_else(|| Checker::load(&all_commit_paths, &config), Ok),
                || has_read_back.then(|| select_pages(&all_commit_paths, &config)),
            );
            anyhow::Ok((Arc::new(checker?), pages.transpose()?))
        })
        .await??;

        self.progress.show_stage("checking every answer");
        let (history, share_indexes) = (self.history.clone(), 0..self.share.count);
        let own_checker = checker.clone();
        let check = spawn_blocking(move || {
            let (commit_paths, mut taken_over_paths): (Vec<_>, Vec<_>) = share_indexes
                .map(|index| {
                    let path = history.locate_commits(run_number, index);
                    (path, history.locate_taken_over_commits(run_number, index))
                })
                .unzip();
            taken_over_paths.retain(|path| path.exists());
            if !has_checked_commits {
                own_checker.check_commits(&commit_paths, &statistics)?;
            }
            own_checker.check_taken_over_commits(&taken_over_paths, &statistics)?;
            let query_paths = [history.locate_queries(run_number, 0)];
            own_checker.check_queries(&query_paths, &statistics)?;
            anyhow::Ok(std::fs::remove_file(&query_paths[0])?)
        });
        let mut read_back = None;
        if let Some(pages) = pages {
            self.progress.show_stage(format_args!("reading back {} pages", pages.len()));
            read_back = Some(read_back_pages(&self.cluster, &checker, &pages).await);
        }
        check.await??;
        Ok((Arc::into_inner(checker).expect("the check has ended").into_findings(), read_back))
    }

    /// Opens this share's connections. Its commits are recorded in `commits`, and its queries go to
    /// `stream`, or else to their history file.
    pub async fn start_load(
        &self,
        scenario: &Scenario,
        clock: Arc<Clock>,
        start: RunStart,
        commits: HistoryWriter<CommitRecord>,
        stream: Option<&StreamingCheck>,
    ) -> Result<ActiveLoad> {
        self.progress.show_stage("connecting");
        let RunStart { run_number, start_lsn, start_unix_seconds } = start;
        let config = &self.cluster.config();
        let (trace, share) = (self.trace.as_ref(), self.share);
        let mut plan = LoadPlan::new(scenario, trace, config, share, run_number, &self.load_cpus)?;
        let mut reader_plan = None;
        if scenario.workload.interface == Interface::SharedMemory {
            let context = ReaderContext {
                config,
                cluster_file: self.cluster.cluster_file(),
                clock: &clock,
                run_number,
                cpus: &self.reader_cpus,
            };
            reader_plan = Some(ReaderPlan::new(scenario, &context, &mut plan)?);
        }
        let path = self.history.locate_queries(run_number, share.index);
        let queries = match stream {
            Some(stream) => stream.create_query_writer(),
            None => HistoryWriter::create(&path, config.database)?,
        };
        let context = LoadContext {
            config,
            credentials: self.cluster.credentials(),
            workload: &scenario.workload,
            clock,
            run_number,
            start_lsn,
            start_unix_seconds,
            queries: &queries,
            commits: &commits,
        };
        let thread_count = plan.threads.len();
        let load = Load::start(plan, context).await?;
        let mut readers = None;
        if let Some(plan) = reader_plan {
            readers =
                Some(plan.start_processes(load.state.clone(), queries.create_recorder()).await?);
        }
        Ok(ActiveLoad { load, thread_count, readers, queries, commits })
    }

    /// Waits while the computes make progress in committing their caches' memory, which is part
    /// of starting them.
    async fn wait_until_memory_committed(&self) {
        let mut last_bytes = f64::INFINITY;
        loop {
            let nodes = self.cluster.get_status().await;
            let sizes = nodes.iter().filter_map(|node| node.metrics.get("cache_uncommitted_bytes"));
            let pending_bytes: f64 = sizes.sum();
            if pending_bytes == 0.0 || pending_bytes >= last_bytes {
                return;
            }
            last_bytes = pending_bytes;
            self.progress.show_stage("committing cache memory");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    /// Runs the load and the faults, and leaves every share's commits in the history directory.
    async fn drive_load(
        &mut self,
        scenario: &Scenario,
        run_number: u32,
        kind: RunKind,
        stream: Option<&StreamingCheck>,
    ) -> Result<Observations> {
        self.wait_until_memory_committed().await;
        let clock = Arc::new(Clock::new(Instant::now(), 0));
        let start_lsn = read_end_lsn(&self.cluster).await?;
        let start_unix_seconds = porthold_core::WallClock::default().get_unix_ms() / 1000;
        let start = RunStart { run_number, start_lsn, start_unix_seconds };
        let mut followers = std::mem::take(&mut self.followers);
        let path = self.history.locate_commits(run_number, 0);
        let database = self.cluster.config().database;
        let commits = match stream {
            Some(stream) => stream.create_commit_writer(HistoryFile::create(&path, database)?),
            None => HistoryWriter::create(&path, database)?,
        };
        let starts = followers.iter_mut().map(|other| other.start_run(&clock, start));
        let (mut active, _) = tokio::try_join!(
            self.start_load(scenario, clock.clone(), start, commits, stream),
            try_join_all(starts)
        )?;

        let (intervals, state) =
            (broadcast::Sender::<Interval>::new(16), active.load.state.clone());
        let serve_followers = try_join_all(Vec::from_iter(
            (followers.iter_mut())
                .map(|other| other.serve_run(self, scenario, &state, intervals.subscribe())),
        ));
        let run_load = async {
            let mut observations =
                self.run_clock(scenario, &active, &intervals, run_number, kind, stream).await;
            self.progress.show_stage("settling open commits");
            if let Some(readers) = active.readers.take() {
                observations.readers = Some(readers.finish().await?);
            }
            observations.error_examples = active.finish().await?;
            observations.requests_per_write = state.compute_requests_per_write();
            let has_resumed = scenario.chaos.is_some() && observations.resume_error.is_none();
            if has_resumed && observations.readers.is_some() {
                self.progress.show_stage("checking for leaks");
                observations.leaks = find_leaks(&self.cluster).await?;
            }
            Ok(observations)
        };
        let (mut observations, _) = tokio::try_join!(run_load, serve_followers)?;
        let examples = &mut observations.error_examples;
        examples.extend(followers.iter_mut().flat_map(|other| other.error_examples.drain(..)));
        examples.sort_by_key(|message| classify_error(message));
        examples.dedup_by_key(|message| classify_error(message));
        self.followers = followers;
        Ok(observations)
    }

    /// Runs the scenario's clock to its end, undoes the faults and lets the load threads finish.
    async fn run_clock(
        &self,
        scenario: &Scenario,
        active: &ActiveLoad,
        intervals: &broadcast::Sender<Interval>,
        run_number: u32,
        kind: RunKind,
        stream: Option<&StreamingCheck>,
    ) -> Observations {
        let (load, warmup) = (&*active.load.state, scenario.workload.warmup);
        let end_us = scenario.compute_end_us(self.trace.as_deref());
        let metrics =
            Mutex::new(Metrics { warmup_us: warmup.as_micros() as u64, ..Metrics::default() });
        metrics.lock().await.sample_nodes(&self.cluster, &load.clock, 0).await;
        let mut filler = create_filler(&self.cluster.config());
        filler.next_index = u64::from(run_number) << 40;
        let injector = FaultInjector {
            cluster: &self.cluster,
            load,
            metrics: &metrics,
            progress: &self.progress,
            intervals,
            filler: Mutex::new((filler, active.commits.create_recorder())),
            events: parking_lot::Mutex::default(),
            clock_starts: parking_lot::Mutex::default(),
            end_us,
            seed: scenario.seed,
        };
        let start_cpu_seconds = measure_cpu_seconds();
        let apply_faults = async {
            match &scenario.chaos {
                Some(chaos) => run_chaos(&injector, chaos, scenario.seed, warmup).await.err(),
                None => {
                    injector.run_schedule(&scenario.faults).await;
                    None
                }
            }
        };
        let resume_error = tokio::select! {
            error = apply_faults => error.map(|error| format!("{error:#}")),
            never = self.monitor_run(scenario, load, &metrics, end_us) => match never {},
            never = self.send_watermarks(stream, active, &injector) => match never {},
        };
        let end_us = if resume_error.is_some() { load.clock.get_scenario_us() } else { end_us };
        injector.set_interval(Interval { limit_us: end_us, ..load.clock.get_interval() });
        let load_cpu_seconds = measure_cpu_seconds() - start_cpu_seconds;
        metrics.lock().await.sample_nodes(&self.cluster, &load.clock, end_us).await;
        load.wait_until_drained().await;
        let mut notes = self.notes.clone();
        if resume_error.is_some() {
            active.load.abort();
        } else {
            notes.extend(injector.restore_cluster(kind == RunKind::Trial).await);
            injector.set_interval(Interval { limit_us: u64::MAX, ..load.clock.get_interval() });
        }
        let clock_starts = injector.clock_starts.into_inner();
        let mut events = injector.events.into_inner();
        events.sort_by_key(|event| event.real_us);
        Observations {
            end_us,
            metrics: metrics.into_inner(),
            events,
            clock_starts,
            resume_error,
            error_examples: Vec::new(),
            load_thread_count: active.thread_count,
            load_cpu_seconds,
            requests_per_write: None,
            readers: None,
            leaks: Vec::new(),
            share_count: self.share.count,
            notes,
        }
    }

    /// Samples the nodes and updates the progress line periodically and at the warm-up's end.
    async fn monitor_run(
        &self,
        scenario: &Scenario,
        load: &LoadState,
        metrics: &Mutex<Metrics>,
        end_us: u64,
    ) -> std::convert::Infallible {
        let (mut previous_counts, mut previous_us) = ([0; 4], 0);
        loop {
            tokio::time::sleep(Duration::from_millis(5)).await;
            let mut metrics = metrics.lock().await;
            let (now_us, warmup_us) = (load.clock.get_scenario_us(), metrics.warmup_us);
            let period_us = choose_sample_period_us(scenario, now_us);
            let sample_us =
                (now_us - now_us % period_us).max(if now_us >= warmup_us { warmup_us } else { 0 });
            if sample_us <= metrics.sampled_us || sample_us >= end_us {
                continue;
            }
            let counts = load.progress.get_counts();
            let seconds = (now_us - previous_us) as f64 / 1e6;
            let compute_rate =
                |index: usize| (counts[index] - previous_counts[index]) as f64 / seconds;
            self.progress.show_status(format_args!(
                "{} {}/{} s: {:.0} queries/s, {:.0} commits/s; failed: {} queries, {} commits",
                if now_us < warmup_us { "warming up" } else { "running" },
                now_us / 1_000_000,
                end_us.div_ceil(1_000_000),
                compute_rate(0),
                compute_rate(2),
                counts[1],
                counts[3],
            ));
            (previous_counts, previous_us) = (counts, now_us);
            metrics.sample_nodes(&self.cluster, &load.clock, sample_us).await;
        }
    }

    /// Tells `stream` every second how much of the commit history is complete.
    async fn send_watermarks(
        &self,
        stream: Option<&StreamingCheck>,
        active: &ActiveLoad,
        injector: &FaultInjector<'_>,
    ) -> std::convert::Infallible {
        let Some(stream) = stream else { return std::future::pending().await };
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let watermark = Watermark {
                lsn: injector.load.compute_watermark(),
                real_us: injector.load.clock.get_real_us(),
                replica_starts: self.list_replica_starts(&injector.events.lock()),
            };
            stream.send_watermark(&active.commits, watermark);
        }
    }

    /// Returns the compute index and the real time of each start of a replica among `events`.
    fn list_replica_starts(&self, events: &[FaultEvent]) -> Vec<(u16, u64)> {
        let config = self.cluster.config();
        let (computes, mut starts) = (list_computes(&config), Vec::new());
        for event in events {
            if event.action.starts_nodes()
                && !event.nodes.is_empty()
                && let Ok(nodes) = config.match_nodes(&event.nodes)
            {
                for (index, compute) in computes.iter().enumerate() {
                    if compute.role == Role::Replica && nodes.contains(compute) {
                        starts.push((index as u16, event.applied_us));
                    }
                }
            }
        }
        starts
    }
}

fn create_statistics(scenario: &Scenario, end_us: u64) -> Statistics {
    Statistics::new(&scenario.workload, &scenario.list_interval_starts(end_us), end_us)
        .with_first_start(scenario.find_first_start_us())
}

/// Returns the writer's visible LSN.
pub async fn read_end_lsn(cluster: &Cluster) -> Result<u64> {
    let writer = cluster.find_primary().await?;
    Ok(cluster.get_node_status(&writer).await.lsn.unwrap_or_default().0)
}
