//! A real primary and replicas under open-loop load, which share the links of the two services.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use porthold_cache::{ReadOptions, Slice};
use porthold_compute::{Compute, ComputeConfig, Operation, Position, StartRole, Transaction};
use porthold_core::{Error, LogBatch, Lsn, PageId, Result, WallClock};
use porthold_memory::{LogOptions, MemoryLog, MemoryPages};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::time::{Instant, interval};

use crate::link::{Link, LinkedPages};

/// Commits a second, and queries a second in the whole fleet.
pub const REQUEST_RATE: u64 = 1000;
pub const REPLICA_COUNT: u64 = 3;
pub const QUERY_PAGE_COUNT: usize = 4;
pub const LOG_READ_BYTES: u64 = 1000;
const PAGE_COUNT: u64 = 1 << 24;
/// The real log reports a subscriber that is 350 ms behind.
const SUBSCRIBER_LAG_TICKS: u64 = REQUEST_RATE * 350 / 1000;
const TIMEOUT: Duration = Duration::from_secs(1);

/// The shares of the requests of one kind that succeeded, and that failed by a timeout.
#[derive(Debug)]
pub struct Outcomes {
    pub success_share: f64,
    pub timeout_share: f64,
}

impl Outcomes {
    fn new(results: &[Result<()>]) -> Self {
        let measure_share = |is_counted: fn(&&Result<()>) -> bool| {
            results.iter().filter(is_counted).count() as f64 / results.len() as f64
        };
        Self {
            success_share: measure_share(|it| it.is_ok()),
            timeout_share: measure_share(|it| {
                !matches!(it, Ok(()) | Err(Error::Overloaded { .. }))
            }),
        }
    }
}

#[derive(Debug)]
pub struct Report {
    pub commits: Outcomes,
    pub queries: Outcomes,
    /// How many commits the slowest replica had not applied when the load ended.
    pub replay_lag_count: u64,
}

pub struct Fleet {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    /// Carries appends, subscriptions and per-page reads.
    pub log_link: Link,
    pub page_link: Link,
    /// Carries the subscriptions and the fetches of the computes that start later, in place of those two.
    pub replica_link: Option<Link>,
    /// The pages from which commits and queries draw theirs.
    pub commit_pages: Range<u64>,
    pub query_pages: Range<u64>,
    /// The pages of a query's first read. Any others are read after it.
    pub first_read_page_count: usize,
    /// The size of each commit's record.
    pub record_bytes: u64,
    /// The primary, and then the replicas.
    computes: Vec<Compute>,
    random: Xoshiro256PlusPlus,
    created_at: Instant,
}

impl Fleet {
    pub async fn start() -> Self {
        let seed = std::env::var("PORTHOLD_SEED").map_or(1, |seed| seed.parse().unwrap());
        // A subscriber has one batch in flight, so its size acts as a flow-control window.
        let log = MemoryLog::new(LogOptions {
            max_batch_records: 128,
            segment_bytes: 1 << 24,
            seed,
            ..LogOptions::default()
        });
        let mut fleet = Self {
            pages: MemoryPages::new(&log, None),
            log,
            log_link: Link::start(),
            page_link: Link::start(),
            replica_link: None,
            commit_pages: 0..PAGE_COUNT,
            query_pages: 0..PAGE_COUNT,
            first_read_page_count: QUERY_PAGE_COUNT,
            record_bytes: 0,
            computes: Vec::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            created_at: Instant::now(),
        };
        fleet.pages.gates().replies.set_delay(Duration::from_millis(3));
        fleet.start_compute(Some(StartRole::PrimaryIfVacant)).await;
        let start_lsn = fleet.log.end_lsn();
        run_commit(fleet.computes[0].clone(), PageId(0)).await.unwrap();
        fleet.record_bytes = fleet.log.end_lsn().0 - start_lsn.0;
        fleet.restart_replicas().await;
        fleet
    }

    /// Replaces every replica by a cold one.
    pub async fn restart_replicas(&mut self) {
        self.computes.truncate(1);
        for _ in 0..REPLICA_COUNT {
            self.start_compute(None).await;
        }
    }

    async fn start_compute(&mut self, start_role: Option<StartRole>) {
        let mut config =
            ComputeConfig::new(&format!("compute-{}", self.computes.len()), PAGE_COUNT);
        let created_at = self.created_at;
        config.wall_clock = WallClock::from_fn(move || created_at.elapsed().as_millis() as u64);
        config.start_role = start_role.unwrap_or(config.start_role);
        config.cache.capacity_bytes = 1 << 20;
        config.cache.log_memory_bytes = 16 << 20;
        let log = self.log.connect();
        let count_bytes = |batch: &LogBatch| batch.bytes.len() as u64;
        self.log_link.attach_gate(log.clone(), |it| &it.gates().append.requests, count_bytes);
        let [stream_link, fetch_link] =
            [&self.log_link, &self.page_link].map(|it| self.replica_link.as_ref().unwrap_or(it));
        stream_link.attach_gate(log.clone(), |it| &it.gates().stream, count_bytes);
        self.log_link.attach_gate(
            log.clone(),
            |it| &it.gates().page_changes.replies,
            |_| LOG_READ_BYTES,
        );
        let pages = LinkedPages { pages: self.pages.clone(), link: fetch_link.clone() };
        let compute = Compute::start(config, Arc::new(log), Arc::new(pages)).unwrap();
        compute.wait_until_ready(Instant::now() + 10 * TIMEOUT).await.unwrap();
        self.computes.push(compute);
    }

    fn find_min_visible_lsn(&self) -> Lsn {
        self.computes.iter().map(|it| it.cache().visible_lsn()).min().unwrap()
    }

    /// Offers the load for `seconds`, and waits for every result.
    pub async fn offer_load(&mut self, seconds: u64) -> Report {
        self.measure_load(0..seconds).await
    }

    /// Offers the load until `seconds.end`, and reports the requests from `seconds.start` on.
    pub async fn measure_load(&mut self, seconds: Range<u64>) -> Report {
        let first_index = (seconds.start * REQUEST_RATE) as usize;
        let mut ticks = interval(Duration::from_secs(1) / REQUEST_RATE as u32);
        let (mut commits, mut queries, mut end_lsns) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..seconds.end * REQUEST_RATE {
            ticks.tick().await;
            end_lsns.push(self.log.end_lsn());
            let old_lsn = end_lsns[index.saturating_sub(SUBSCRIBER_LAG_TICKS) as usize];
            self.log.set_subscriber_behind(self.find_min_visible_lsn() < old_lsn);
            let mut draw_page =
                |pages: &Range<u64>| PageId(self.random.random_range(pages.clone()));
            let commit = run_commit(self.computes[0].clone(), draw_page(&self.commit_pages));
            commits.push(tokio::spawn(commit));
            let replica = self.computes[1 + (index % REPLICA_COUNT) as usize].clone();
            let pages = std::array::from_fn(|_| draw_page(&self.query_pages));
            let query = run_query(replica, pages, self.first_read_page_count, self.log.clone());
            queries.push(tokio::spawn(query));
        }
        let visible_lsn = self.find_min_visible_lsn();
        let report = Report {
            replay_lag_count: (self.log.end_lsn().0 - visible_lsn.0) / self.record_bytes,
            commits: Outcomes::new(&try_join_all(commits).await.unwrap()[first_index..]),
            queries: Outcomes::new(&try_join_all(queries).await.unwrap()[first_index..]),
        };
        println!("{report:.3?}");
        report
    }
}

async fn run_commit(primary: Compute, page: PageId) -> Result<()> {
    let transaction =
        Transaction::without_resend(vec![Operation::Add { page, offset: 0, delta: 1 }]);
    primary.commit(transaction, Instant::now() + TIMEOUT).await.map(drop)
}

/// Reads the counter of each of `pages`, and asserts that it is the number of the page's changes.
async fn run_query(
    replica: Compute,
    pages: [PageId; QUERY_PAGE_COUNT],
    first_read_page_count: usize,
    log: MemoryLog,
) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    let snapshot = replica.snapshot(Position::Min(Lsn(0)), deadline).await?;
    let slices = pages.map(|page| Slice { page, offset: 0, length: 1 });
    let (mut counters, mut page_lsns) = ([0; QUERY_PAGE_COUNT], [Lsn(0); QUERY_PAGE_COUNT]);
    for range in [0..first_read_page_count, first_read_page_count..QUERY_PAGE_COUNT] {
        let (output, page_lsns) = (&mut counters[range.clone()], &mut page_lsns[range.clone()]);
        snapshot.read_batch(&slices[range], output, page_lsns, ReadOptions::new(deadline)).await?;
    }
    let expected = pages.map(|page| log.list_page_changes(page, snapshot.lsn()).len() as u8);
    assert_eq!(counters, expected, "pages={pages:?} lsn={}", snapshot.lsn());
    Ok(())
}
