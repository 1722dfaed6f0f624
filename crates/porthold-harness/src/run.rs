//! One run of a scenario on a serving cluster: load, faults, read-back and checking.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use porthold_cluster::{Cluster, FaultAction};
use porthold_config::Role;
use tokio::sync::{Mutex, broadcast};
use tokio::task::spawn_blocking;

use crate::chaos::run_chaos;
use crate::check::{Checker, Statistics};
use crate::clock::{Clock, Interval};
use crate::faults::{FaultEvent, FaultInjector};
use crate::history::{CommitRecord, HistoryWriter, QueryRecord};
use crate::history_directory::HistoryDirectory;
use crate::layout::create_filler;
use crate::load::{Load, LoadContext, LoadPlan, LoadState, Share, list_computes};
use crate::metrics::Metrics;
use crate::peers::{Message, Peer};
use crate::progress::ProgressLine;
use crate::read_back::{read_back_pages, select_pages};
use crate::recovery::choose_sample_period_us;
use crate::report::{Report, RunResults};
use crate::scenario::{Action, Scenario};
use crate::trace::Trace;

/// A serving cluster and what every run on it needs.
pub struct Bench {
    pub cluster: Cluster,
    pub trace: Option<Arc<Trace>>,
    pub history: HistoryDirectory,
    pub share: Share,
    /// On the coordinator, the other load machines. On those, the coordinator.
    pub peers: Vec<Peer>,
    pub progress: Arc<ProgressLine>,
    /// Conditions that every report mentions.
    pub notes: Vec<String>,
    /// The core of each load thread, if they have their own.
    pub load_cpus: Vec<usize>,
}

/// Whether more runs follow on the same cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunKind {
    /// Keeps a lag in place, and leaves the read-back to the final run.
    Trial,
    Final,
}

struct ActiveLoad {
    load: Load,
    thread_count: usize,
    queries: HistoryWriter<QueryRecord>,
    commits: HistoryWriter<CommitRecord>,
}

impl ActiveLoad {
    async fn finish(self) -> Result<()> {
        self.load.finish().await?;
        self.queries.finish()?;
        self.commits.finish()
    }
}

/// What the coordinator observed while the load ran.
pub struct Observations {
    pub end_us: u64,
    pub metrics: Metrics,
    pub events: Vec<FaultEvent>,
    /// Why `chaos` ended early.
    pub resume_error: Option<String>,
    pub error_examples: Vec<String>,
    pub load_thread_count: usize,
    pub load_cpu_seconds: f64,
    pub notes: Vec<String>,
}

impl Bench {
    pub async fn run_scenario(&mut self, scenario: &Scenario, kind: RunKind) -> Result<Report> {
        let run_number = self.history.count_runs();
        let observations = self.drive_load(scenario, run_number, kind).await?;
        let locate_files = |locate: fn(&HistoryDirectory, u32, usize) -> PathBuf| {
            Vec::from_iter(
                (0..self.share.count).map(|index| locate(&self.history, run_number, index)),
            )
        };
        let commit_paths = locate_files(HistoryDirectory::locate_commits);
        let query_paths = locate_files(HistoryDirectory::locate_queries);
        let check_start = Instant::now();

        self.progress.show_stage("building the model");
        let (config, all_commit_paths) = (self.cluster.config(), self.history.list_commit_files()?);
        let (checker, pages) = spawn_blocking(move || {
            let pages = (kind == RunKind::Final).then(|| select_pages(&all_commit_paths, &config));
            anyhow::Ok((Checker::load(&all_commit_paths, &config)?, pages.transpose()?))
        })
        .await??;
        let mut read_back = None;
        if let Some(pages) = pages.filter(|_| observations.resume_error.is_none()) {
            self.progress.show_stage(format_args!("reading back {} pages", pages.len()));
            read_back = Some(read_back_pages(&self.cluster, &checker, &pages).await);
        }

        self.progress.show_stage("checking every answer");
        let statistics = parking_lot::Mutex::new(self.create_statistics(scenario, &observations)?);
        let (findings, statistics) = spawn_blocking(move || {
            checker.check_commits(&commit_paths, &statistics)?;
            checker.check_queries(&query_paths, &statistics)?;
            query_paths.iter().try_for_each(std::fs::remove_file)?;
            anyhow::Ok((checker.into_findings(), statistics.into_inner()))
        })
        .await??;
        self.progress.clear_line();
        let check_seconds = check_start.elapsed().as_secs_f64();
        let results = RunResults { observations, findings, statistics, read_back, check_seconds };
        Ok(Report::new(scenario, &self.cluster.config(), results))
    }

    /// Drives this machine's share of the coordinator's run. Returns its report and exit code.
    pub async fn follow_coordinator(&mut self, scenario: &Scenario) -> Result<(String, u8)> {
        let mut coordinator = self.peers.remove(0);
        let Message::Welcome { run_number, start_lsn } = coordinator.receive_message().await?
        else {
            bail!("the coordinator did not start a run");
        };
        let clock = Arc::new(coordinator.synchronize_clock().await?);
        let active = self.start_load(scenario, clock.clone(), run_number, start_lsn).await?;
        coordinator.send_message(&Message::Ready).await?;
        self.progress.show_stage("running");
        while clock.get_interval().limit_us != u64::MAX {
            let Message::Run { interval, acknowledged_lsn } = coordinator.receive_message().await?
            else {
                bail!("the coordinator ended the run early");
            };
            active.load.state.record_acknowledged_lsn(acknowledged_lsn);
            clock.set_interval(interval);
        }
        active.finish().await?;
        coordinator.send_file(&self.history.locate_commits(run_number, self.share.index)).await?;
        coordinator.send_file(&self.history.locate_queries(run_number, self.share.index)).await?;
        self.progress.show_stage("waiting for the coordinator's check");
        match coordinator.receive_message().await? {
            Message::Finished { text, exit_code } => Ok((text, exit_code)),
            message => bail!("expected the coordinator's report, got {message:?}"),
        }
    }

    async fn start_load(
        &self,
        scenario: &Scenario,
        clock: Arc<Clock>,
        run_number: u32,
        start_lsn: u64,
    ) -> Result<ActiveLoad> {
        self.progress.show_stage("connecting");
        let config = &self.cluster.config();
        let (trace, share) = (self.trace.as_ref(), self.share);
        let plan = LoadPlan::new(scenario, trace, config, share, run_number, &self.load_cpus)?;
        let (history, index) = (&self.history, self.share.index);
        let queries =
            HistoryWriter::create(&history.locate_queries(run_number, index), config.database)?;
        let commits =
            HistoryWriter::create(&history.locate_commits(run_number, index), config.database)?;
        let context = LoadContext {
            config,
            credentials: self.cluster.credentials(),
            workload: &scenario.workload,
            clock,
            run_number,
            start_lsn,
            queries: &queries,
            commits: &commits,
        };
        let thread_count = plan.threads.len();
        Ok(ActiveLoad { load: Load::start(plan, context).await?, thread_count, queries, commits })
    }

    /// Runs the load and the faults, and leaves every machine's history in the history directory.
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

    async fn drive_load(
        &mut self,
        scenario: &Scenario,
        run_number: u32,
        kind: RunKind,
    ) -> Result<Observations> {
        self.wait_until_memory_committed().await;
        let clock = Arc::new(Clock::new(Instant::now(), 0));
        let start_lsn = read_end_lsn(&self.cluster).await?;
        let mut peers = std::mem::take(&mut self.peers);
        let prepare_peers = try_join_all(peers.iter_mut().map(|peer| async {
            peer.send_message(&Message::Welcome { run_number, start_lsn }).await?;
            peer.wait_until_ready(&clock).await
        }));
        let (active, _) = tokio::try_join!(
            self.start_load(scenario, clock.clone(), run_number, start_lsn),
            prepare_peers
        )?;

        let intervals = broadcast::Sender::<Interval>::new(16);
        let serve_peers = try_join_all(Vec::from_iter(peers.iter_mut().map(|peer| {
            let (mut receiver, history) = (intervals.subscribe(), &self.history);
            let state = active.load.state.clone();
            async move {
                let mut limit_us = 0;
                while limit_us != u64::MAX {
                    let interval = receiver.recv().await?;
                    let acknowledged_lsn = state.get_acknowledged_lsn();
                    peer.send_message(&Message::Run { interval, acknowledged_lsn }).await?;
                    limit_us = interval.limit_us;
                }
                peer.receive_file(&history.locate_commits(run_number, peer.share_index)).await?;
                peer.receive_file(&history.locate_queries(run_number, peer.share_index)).await
            }
        })));
        let run_load = async {
            let mut observations =
                self.run_clock(scenario, &active, &intervals, run_number, kind).await;
            let state = active.load.state.clone();
            self.progress.show_stage("settling open commits");
            active.finish().await?;
            observations.error_examples = state.error_examples.list_messages();
            Ok(observations)
        };
        let (observations, _) = tokio::try_join!(run_load, serve_peers)?;
        self.peers = peers;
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
        let mut events = injector.events.into_inner();
        events.sort_by_key(|event| event.real_us);
        Observations {
            end_us,
            metrics: metrics.into_inner(),
            events,
            resume_error,
            error_examples: Vec::new(),
            load_thread_count: active.thread_count,
            load_cpu_seconds,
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

    fn create_statistics(
        &self,
        scenario: &Scenario,
        observations: &Observations,
    ) -> Result<Statistics> {
        let config = self.cluster.config();
        let interval_starts_us = scenario.list_interval_starts(observations.end_us);
        let mut statistics =
            Statistics::new(&scenario.workload, &interval_starts_us, observations.end_us);
        let computes = list_computes(&config);
        for event in &observations.events {
            if let Action::Fault(FaultAction::Start | FaultAction::Restart) = event.action
                && !event.nodes.is_empty()
            {
                let nodes = config.match_nodes(&event.nodes)?;
                for (index, compute) in computes.iter().enumerate() {
                    if compute.role == Role::Replica && nodes.contains(compute) {
                        statistics.first_fresh_us.insert((index as u16, event.applied_us), None);
                    }
                }
            }
        }
        Ok(statistics)
    }
}

/// Returns the writer's visible LSN.
pub async fn read_end_lsn(cluster: &Cluster) -> Result<u64> {
    let writer = cluster.find_primary().await?;
    Ok(cluster.get_node_status(&writer).await.lsn.unwrap_or_default().0)
}

/// Returns the CPU time of this process.
fn measure_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
