//! Share 0's side of a run on several load machines.
//!
//! A share that fails after the clock has started is reported as missing, and the run goes on.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use porthold_core::DatabaseId;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::sync::{broadcast, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::distribution::serve_history;
use super::link::{COORDINATOR_TIMEOUT, Link};
use super::{CheckRequest, Message, compute_fingerprint};
use crate::check::{Findings, Statistics};
use crate::clock::{Clock, Interval};
use crate::history::{HistoryFile, HistoryWriter, concatenate_histories};
use crate::load::{Load, LoadContext, LoadPlan, LoadState, Share, Takeover};
use crate::run::Bench;
use crate::scenario::Scenario;

pub const JOIN_TIMEOUT: Duration = Duration::from_secs(300);

/// A share whose queries are neither checked nor counted in the report.
#[derive(Clone, Debug, Serialize)]
pub struct MissingShare {
    pub share: usize,
    /// When the coordinator noticed, on the scenario's clock.
    pub at_s: f64,
    pub error: String,
}

/// The coordinator's view of another share.
pub struct Follower {
    share: Share,
    history_address: SocketAddr,
    thread_count: usize,
    link: Result<Link, MissingShare>,
    /// The first error reply of each kind that the share got.
    pub error_examples: Vec<String>,
}

impl Follower {
    /// Waits for the other `share_count - 1` shares, and returns them in index order.
    pub async fn accept_all(
        listener: &TcpListener,
        share_count: usize,
        scenario: &Scenario,
        own_database: DatabaseId,
    ) -> Result<Vec<Self>> {
        let mut followers: Vec<Self> = Vec::new();
        let accept_all = async {
            while followers.len() + 1 < share_count {
                let (stream, address) = listener.accept().await?;
                let mut link = Link::new(stream, address.to_string(), COORDINATOR_TIMEOUT)?;
                let Message::Join { share, database, fingerprint, history_address } =
                    link.receive_message().await?
                else {
                    bail!("{address} is not a load machine");
                };
                ensure!(
                    (database, fingerprint) == (own_database, compute_fingerprint(scenario)),
                    "{address} has another cluster file, seed or workload"
                );
                ensure!(
                    share.count == share_count
                        && followers.iter().all(|follower| follower.share != share),
                    "{address} has --share {}/{}, expected a distinct index of {share_count}",
                    share.index,
                    share.count
                );
                let (link, error_examples) = (Ok(link), Vec::new());
                followers.push(Self {
                    share,
                    history_address,
                    thread_count: 0,
                    link,
                    error_examples,
                });
            }
            Ok(())
        };
        let result = timeout(JOIN_TIMEOUT, accept_all).await;
        result.with_context(|| {
            let has_joined = |index| followers.iter().any(|other| other.share.index == index);
            let absent = Vec::from_iter((1..share_count).filter(|&index| !has_joined(index)));
            format!("shares {absent:?} of {share_count} did not join")
        })??;
        followers.sort_by_key(|follower| follower.share.index);
        Ok(followers)
    }

    pub fn get_missing_share(&self) -> Option<MissingShare> {
        self.link.as_ref().err().cloned()
    }

    fn get_link(&mut self) -> Result<&mut Link> {
        self.link.as_mut().map_err(|missing| anyhow::anyhow!("{missing}"))
    }

    fn mark_missing(&mut self, bench: &Bench, scenario_us: u64, error: &anyhow::Error) {
        let (at_s, error) = (scenario_us as f64 / 1e6, format!("{error:#}"));
        let missing = MissingShare { share: self.share.index, at_s, error };
        bench.progress.print_event(&missing);
        self.link = Err(missing);
    }

    /// Starts the share's run, and serves clock samples until it has opened its connections.
    pub async fn start_run(&mut self, clock: &Clock, start: super::RunStart) -> Result<()> {
        let share_index = self.share.index;
        let link = self.get_link()?;
        link.send_message(Message::Welcome(start));
        self.thread_count = loop {
            let result = link.receive_message().await;
            match result.with_context(|| format!("share {share_index} did not start"))? {
                Message::GetTime => {
                    link.send_message(Message::Time { real_us: clock.get_real_us() })
                }
                Message::Ready { thread_count } => break thread_count,
                _ => bail!("share {share_index} sent an unexpected message before the run"),
            }
        };
        Ok(())
    }

    /// Forwards `intervals` and stores the share's commit history until its load has ended. If the
    /// share fails, takes over its commits. `own_load` is the coordinator's.
    pub async fn serve_run(
        &mut self,
        bench: &Bench,
        scenario: &Scenario,
        own_load: &LoadState,
        mut intervals: broadcast::Receiver<Interval>,
    ) -> Result<()> {
        let path = bench.history.locate_commits(own_load.run_number, self.share.index);
        let mut file = HistoryFile::create(&path, bench.cluster.config().database)?;
        let link = self.get_link()?;
        let error = loop {
            tokio::select! {
                interval = intervals.recv() => {
                    let acknowledged_lsn = own_load.get_acknowledged_lsn();
                    link.send_message(Message::Run { interval: interval?, acknowledged_lsn });
                }
                message = link.receive_message() => match message {
                    Ok(Message::Commits { block }) => file.append_block(&block)?,
                    Ok(Message::LoadFinished { error_examples }) => {
                        self.error_examples = error_examples;
                        return Ok(());
                    }
                    Ok(_) => break anyhow::anyhow!("it sent an unexpected message"),
                    Err(error) => break error,
                },
            }
        };
        self.mark_missing(bench, own_load.clock.get_scenario_us(), &error);
        self.take_over_commits(bench, scenario, own_load, intervals).await
    }

    /// Sends every commit of the share's schedule that its history lacks, with the same id. Without
    /// their LSNs, the model could not check any other share's queries.
    async fn take_over_commits(
        &self,
        bench: &Bench,
        scenario: &Scenario,
        own_load: &LoadState,
        mut intervals: broadcast::Receiver<Interval>,
    ) -> Result<()> {
        let (config, run_number) = (bench.cluster.config(), own_load.run_number);
        let (path, database) =
            (bench.history.locate_commits(run_number, self.share.index), config.database);
        let (lost_us, start_lsn) = (own_load.clock.get_scenario_us(), own_load.start_lsn);
        let takeover =
            spawn_blocking(move || Takeover::load(path, database, lost_us, start_lsn)).await??;
        let mut scenario = scenario.clone();
        scenario.workload.load_threads = Some(self.thread_count.try_into()?);
        let plan =
            LoadPlan::new(&scenario, bench.trace.as_ref(), &config, self.share, run_number, &[])?;
        ensure!(
            plan.threads.len() == self.thread_count,
            "cannot take over share {}: `ulimit -n` is lower here than on its machine",
            self.share.index
        );
        let path = bench.history.locate_taken_over_commits(run_number, self.share.index);
        let commits = HistoryWriter::create(&path, database)?;
        let context = LoadContext {
            config: &config,
            credentials: bench.cluster.credentials(),
            workload: &scenario.workload,
            clock: own_load.clock.clone(),
            run_number,
            start_lsn: own_load.get_acknowledged_lsn(),
            start_unix_seconds: own_load.start_unix_seconds,
            queries: &HistoryWriter::forward_blocks(|_| Ok(())),
            commits: &commits,
        };
        let load = Load::spawn(plan.into_takeover(Arc::new(takeover)), context)?;
        while own_load.clock.get_interval().limit_us != u64::MAX {
            intervals.recv().await?;
            load.state.record_acknowledged_lsn(own_load.get_acknowledged_lsn());
        }
        load.finish().await?;
        commits.finish()
    }

    pub async fn send_report(self, text: &str, exit_code: u8) {
        if let Ok(link) = self.link {
            link.send_message(Message::Finished { text: text.into(), exit_code });
            link.close().await;
        }
    }

    async fn check_queries(
        &mut self,
        request: CheckRequest,
        statistics: &Arc<Mutex<Statistics>>,
    ) -> Result<Result<Findings>> {
        let link = self.get_link()?;
        link.send_message(Message::Check(request));
        let Message::Checked { findings, statistics: encoded } = link.receive_message().await?
        else {
            bail!("it did not send the result of its check");
        };
        let statistics = statistics.clone();
        let merge = spawn_blocking(move || statistics.lock().merge_queries(&encoded));
        Ok(merge.await?.map(|()| findings))
    }
}

/// Has each of `followers` check its queries, adds them to `statistics`, and returns the findings.
pub async fn check_shares(
    bench: &Bench,
    followers: &mut [Follower],
    statistics: &Arc<Mutex<Statistics>>,
    end_us: u64,
) -> Result<Vec<Findings>> {
    let Some(listener) = &bench.listener else { return Ok(Vec::new()) };
    let (paths, database) = (bench.history.list_commit_files()?, bench.cluster.config().database);
    let file = spawn_blocking(move || concatenate_histories(&paths, database)).await??;
    let history_bytes = file.as_file().metadata()?.len();
    let interval_starts_us =
        Vec::from_iter(statistics.lock().intervals.iter().map(|entry| entry.0));
    let first_start_us = statistics.lock().first_start_us;
    let mut previous_address = None;
    let checks = followers.iter_mut().filter(|follower| follower.link.is_ok()).map(|follower| {
        let source = previous_address.replace(follower.history_address);
        let interval_starts_us = interval_starts_us.clone();
        let request =
            CheckRequest { history_bytes, source, interval_starts_us, first_start_us, end_us };
        async move {
            follower.check_queries(request, statistics).await.unwrap_or_else(|error| {
                follower.mark_missing(bench, end_us, &error);
                Ok(Findings::default())
            })
        }
    });
    let length = watch::Sender::new(history_bytes);
    tokio::select! {
        findings = join_all(checks) => findings.into_iter().collect(),
        error = serve_history(listener, file.path(), length.subscribe()) => Err(error),
    }
}

impl std::fmt::Display for MissingShare {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { share, at_s, error } = self;
        write!(
            formatter,
            "share {share} is MISSING since {at_s:.1} s, so none of its queries is checked or \
             counted: {error}"
        )
    }
}
