//! The load generator against real computes and client ports, over in-memory services.

use std::net::TcpListener;
use std::time::Instant;

use parking_lot::Mutex;
use porthold_cluster::FillerCommit;
use porthold_compute::{Compute, ComputeConfig, Operation, Transaction};
use porthold_compute_node::{ClientPort, Limits};
use porthold_core::{REMEMBERED_COMMIT_IDS, WallClock, format_lsn_id};
use porthold_memory::{MemoryLog, MemoryPages};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::*;
use crate::check::{Checker, Statistics};
use crate::clock::Interval;
use crate::filler_history::FillerHistory;
use crate::history::{HistoryFile, Recorder, decode_block, read_history};
use crate::layout::create_filler;
use crate::scenario::Scenario;
use crate::trace::Trace;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    directory: TempDir,
    scenario: Scenario,
    config: ClusterConfig,
    log: MemoryLog,
    computes: Vec<Compute>,
    ports: Vec<ClientPort>,
}

impl Fixture {
    /// Starts a primary and two replicas for the `[workload]` keys in `workload`.
    async fn start(interface: &str, workload: &str, trace_rows: &str) -> Self {
        Self::start_with_id_count(interface, workload, trace_rows, REMEMBERED_COMMIT_IDS).await
    }

    /// As [`Self::start`], with computes that remember only `id_count` commit ids.
    async fn start_with_id_count(
        interface: &str,
        workload: &str,
        trace_rows: &str,
        id_count: usize,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let trace = format!("time_us,session,node,op,pages\n{trace_rows}");
        std::fs::write(directory.path().join("trace.csv"), trace).unwrap();
        let text = format!(
            "[cluster]\nreplicas = 2\npage_count = 100000\ncache_size = '16MiB'\n\
             [workload]\ninterface = '{interface}'\nconnections = 4\ntimeout = '30s'\n{workload}"
        );
        let scenario = Scenario::parse(&text, &directory.path().join("test.toml"), &[]).unwrap();
        let mut config = scenario.preview_config().unwrap();
        let log = MemoryLog::default();
        let pages = MemoryPages::new(&log, config.fill_seed);
        let (mut computes, mut ports) = (Vec::new(), Vec::new());
        for index in 0..3 {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            config.nodes[index].address = listener.local_addr().unwrap().to_string();
            let mut compute_config = ComputeConfig::for_node(&config, &config.nodes[index]);
            compute_config.remembered_commit_ids = id_count;
            let compute =
                Compute::start(compute_config, Arc::new(log.clone()), Arc::new(pages.clone()))
                    .unwrap();
            compute.wait_until_ready(tokio::time::Instant::now() + TEST_TIMEOUT).await.unwrap();
            ports.push(
                ClientPort::start(
                    listener,
                    compute.clone(),
                    &porthold_net::Transport::default(),
                    Limits::default(),
                )
                .unwrap(),
            );
            computes.push(compute);
        }
        Self { directory, scenario, config, log, computes, ports }
    }

    /// Runs the workload, with `disturb` beside it, and asserts that the checker finds nothing.
    async fn run_load(&self, disturb: impl Future<Output = ()>) -> Statistics {
        self.run_load_after_filler(0, disturb).await
    }

    async fn write_filler(
        &self,
        commit_count: u64,
        load: &LoadState,
        mut recorder: Recorder<CommitRecord>,
    ) {
        let filler = create_filler(&self.config);
        let mut history = FillerHistory::new(filler, load, &mut recorder);
        for index in 0..commit_count {
            let FillerCommit { id, writes } = filler.get_commit(index);
            let operations = writes.map(|(page, bytes)| Operation::Write {
                page,
                offset: filler.offset,
                bytes: bytes.to_vec().into(),
            });
            let transaction =
                Transaction::new(format_lsn_id(self.log.end_lsn(), &id), operations.into());
            let lsn = self.computes[0]
                .commit(transaction, tokio::time::Instant::now() + TEST_TIMEOUT)
                .await;
            history.record_batch(index, &[lsn.unwrap()]);
        }
    }

    /// As [`Self::run_load`], after `filler_count` filler commits.
    async fn run_load_after_filler(
        &self,
        filler_count: u64,
        disturb: impl Future<Output = ()>,
    ) -> Statistics {
        let Self { scenario, config, .. } = self;
        let [query_paths, commit_paths] =
            ["queries", "commits"].map(|name| [self.directory.path().join(name)]);
        let trace = (scenario.workload.trace.as_ref()).map(|path| {
            Arc::new(Trace::load(path, &list_computes(config), config.page_count).unwrap())
        });
        let queries = HistoryWriter::create(&query_paths[0], config.database).unwrap();
        let mut commit_file = HistoryFile::create(&commit_paths[0], config.database).unwrap();
        let watermark = Arc::new(AtomicU64::new(0));
        let writer_watermark = watermark.clone();
        let commits = HistoryWriter::forward_blocks(move |block| {
            for record in decode_block::<CommitRecord>(&block)? {
                let lsn = writer_watermark.load(Relaxed);
                ensure!(record.since_lsn >= lsn, "{record:?} follows the watermark {lsn}");
            }
            commit_file.append_block(&block)
        });
        let clock = Arc::new(Clock::new(Instant::now(), 0));
        let context = LoadContext {
            config,
            credentials: &Credentials::default(),
            workload: &scenario.workload,
            clock: clock.clone(),
            run_number: 0,
            start_lsn: 0,
            start_unix_seconds: WallClock::default().get_unix_ms() / 1000,
            queries: &queries,
            commits: &commits,
        };
        let plan = LoadPlan::new(scenario, trace.as_ref(), config, Share::WHOLE, 0, &[]).unwrap();
        let load = Load::start(plan, context).await.unwrap();
        self.write_filler(filler_count, &load.state, commits.create_recorder()).await;
        clock.set_interval(Interval { offset_us: clock.get_real_us(), limit_us: u64::MAX });
        let state = load.state.clone();
        let send_watermarks = async {
            loop {
                let (lsn, watermark) = (state.compute_watermark(), watermark.clone());
                commits.try_queue_callback(move || watermark.store(lsn, Relaxed));
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let finish = tokio::time::timeout(TEST_TIMEOUT, async {
            tokio::select! {
                result = load.finish() => result,
                result = send_watermarks => result,
            }
        });
        tokio::join!(finish, disturb).0.expect("the load did not finish").unwrap();
        queries.finish().unwrap();
        commits.finish().unwrap();

        let end_us = scenario.compute_end_us(trace.as_deref());
        let statistics = Mutex::new(Statistics::new(&scenario.workload, &[], end_us));
        let checker = Checker::load(&commit_paths, config).unwrap();
        checker.check_commits(&commit_paths, &statistics).unwrap();
        checker.check_queries(&query_paths, &statistics).unwrap();
        assert_eq!(checker.into_findings().examples, [""; 0]);
        statistics.into_inner()
    }

    fn read_records<T: DeserializeOwned + Send>(&self, name: &str) -> Vec<T> {
        let records = Mutex::new(Vec::new());
        let paths = [self.directory.path().join(name)];
        read_history(&paths, self.config.database, |block| records.lock().extend(block)).unwrap();
        records.into_inner()
    }
}

async fn lost_replies_are_settled_by_resending_the_id(interface: &str) {
    let workload = "generator = 'payments'\nduration = '1s'\nlost_reply_share = 0.5\nsessions = 20\nload_threads = 2";
    let fixture = Fixture::start(interface, workload, "").await;
    let measured = fixture.run_load(async {}).await.measured;
    assert!(measured.queries.verified > 1500 && measured.commits.verified > 800);
    assert_eq!((measured.queries.failed, measured.commits.failed), (0, 0));
    let commits: Vec<CommitRecord> = fixture.read_records("commits");
    assert!(commits.iter().filter(|commit| commit.discarded_lsn.is_some()).count() > 300);
}

async fn a_query_waits_for_its_own_commit_and_keeps_its_lsn_through_a_wait(interface: &str) {
    let rows = "0,1,primary,commit,5 10-2000\n\
                1,1,replica-1,query,5;+2000;5 10-3000\n\
                500000,2,primary,commit,5\n";
    let fixture = Fixture::start(interface, "trace = 'trace.csv'", rows).await;
    fixture.log.gates().append.replies.set_delay(Duration::from_millis(100));
    assert_eq!(fixture.run_load(async {}).await.measured.queries.verified, 1);
    // The history is in the order of the replies, and the second session's can come first.
    let commits: Vec<CommitRecord> = fixture.read_records("commits");
    let commit = commits.iter().max_by_key(|commit| commit.pages.len()).unwrap();
    let query: QueryRecord = fixture.read_records("queries").remove(0);
    assert_eq!((commit.pages.len(), query.slices.len(), query.compute_index), (1992, 2993, 2));
    assert!(query.bounds.session_lsn > 0 && query.slices[0].page_lsn >= query.bounds.session_lsn);
    let waited_us = query.timing.finished_us - commit.timing.finished_us - query.timing.latency_us;
    assert_eq!(waited_us, 2_000_000);
}

async fn a_batched_commit_is_held_and_the_wait_counts_in_its_latency(interface: &str) {
    let workload = "trace = 'trace.csv'\ncommit_batch_interval = '400ms'";
    let rows: String = (0..4).map(|index| format!("{index}00000,1,primary,commit,5\n")).collect();
    let fixture = Fixture::start(interface, workload, &rows).await;
    assert_eq!(fixture.run_load(async {}).await.measured.commits.verified, 4);
    let commits: Vec<CommitRecord> = fixture.read_records("commits");
    assert!(commits.iter().any(|commit| commit.timing.latency_us >= 300_000));
}

async fn commits_follow_a_promotion_and_queries_leave_a_stopped_replica(interface: &str) {
    let mut fixture =
        Fixture::start(interface, "generator = 'payments'\nduration = '2s'", "").await;
    let (port, start_lsn) = (fixture.ports.remove(1), fixture.log.end_lsn());
    let disturb = async {
        while fixture.log.end_lsn().0 < start_lsn.0 + 50_000 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        drop(port);
        fixture.computes[2].promote(tokio::time::Instant::now() + TEST_TIMEOUT).await.unwrap();
    };
    let statistics = fixture.run_load(disturb).await;
    let measured = statistics.measured;
    assert!(measured.queries.verified > 3500 && measured.commits.verified > 1700);
    assert_eq!(
        (measured.queries.failed, measured.commits.failed, statistics.unsettled_commits),
        (0, 0, 0)
    );
}

async fn a_commit_after_more_filler_than_the_remembered_ids_succeeds(interface: &str) {
    let rows = "0,1,primary,commit,5\n";
    let fixture = Fixture::start_with_id_count(interface, "trace = 'trace.csv'", rows, 3).await;
    let statistics = fixture.run_load_after_filler(10, async {}).await;
    assert_eq!((statistics.filler_commits, statistics.measured.commits.verified), (10, 1));
}

async fn a_full_id_budget_refuses_no_commit(interface: &str) {
    let fixture = Fixture::start(interface, "trace = 'trace.csv'", "0,1,primary,commit,5\n").await;
    fixture.log.set_id_budget_full(true);
    assert_eq!(fixture.run_load(async {}).await.measured.commits.verified, 1);
}

async fn a_commit_whose_since_has_become_too_old_is_not_resent_for_ever(interface: &str) {
    // Both commits are sequenced before either is acknowledged, and the second displaces the first.
    let rows = "0,1,primary,commit,5\n0,2,primary,commit,6\n";
    let workload = "trace = 'trace.csv'\nlost_reply_share = 1.0";
    let fixture = Fixture::start_with_id_count(interface, workload, rows, 1).await;
    // Otherwise the log keeps the displaced id.
    fixture
        .log
        .set_options(porthold_memory::LogOptions { dated_id_limit: 0, ..Default::default() });
    fixture.log.gates().append.replies.set_delay(Duration::from_secs(1));
    let statistics = fixture.run_load(async {}).await;
    assert_eq!((statistics.measured.commits.verified, statistics.unsettled_commits), (1, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_wait_for_one_of_four_sessions_counts_as_latency() {
    let rows: String = (0..9).map(|session| format!("0,{session},replica-0,query,5\n")).collect();
    let fixture = Fixture::start("client", "trace = 'trace.csv'\nposition = 'latest'", &rows).await;
    fixture.log.gates().status.replies.set_delay(Duration::from_millis(200));
    assert_eq!(fixture.run_load(async {}).await.measured.queries.verified, 9);
    let queries: Vec<QueryRecord> = fixture.read_records("queries");
    let count_in_flight = |time_us| {
        queries.iter().filter(|it| (it.sent_us..it.timing.finished_us).contains(&time_us)).count()
    };
    assert_eq!(queries.iter().map(|query| count_in_flight(query.sent_us)).max(), Some(4));
    assert!(queries.iter().any(|query| query.timing.latency_us >= 600_000));
}

macro_rules! test_each_interface {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn resp() {
                super::$test("resp").await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn client() {
                super::$test("client").await;
            }
        }
    )*};
}

test_each_interface!(
    lost_replies_are_settled_by_resending_the_id,
    a_query_waits_for_its_own_commit_and_keeps_its_lsn_through_a_wait,
    a_batched_commit_is_held_and_the_wait_counts_in_its_latency,
    commits_follow_a_promotion_and_queries_leave_a_stopped_replica,
    a_commit_after_more_filler_than_the_remembered_ids_succeeds,
    a_commit_whose_since_has_become_too_old_is_not_resent_for_ever,
    a_full_id_budget_refuses_no_commit,
);
