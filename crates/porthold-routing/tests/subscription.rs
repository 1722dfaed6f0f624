//! A subscription on three modelled log nodes, in virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use porthold_core::{Error, Lsn, Result};
use porthold_routing::{EndpointSet, Failover, ProgressStream, Sources, follow_sources};
use tokio::time::{Instant, sleep, sleep_until};

/// The log grows by one batch each millisecond: 4 MB/s.
const BATCH_BYTES: u64 = 4000;
const DURATION: Duration = Duration::from_secs(60);
const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default)]
struct Link {
    latency_ms: u32,
    /// The time that one batch occupies the connection.
    batch_ms: u32,
    /// The link stalls for this long at the start of each second.
    stall_ms: u32,
}

#[derive(Clone)]
struct Nodes {
    links: [Link; 3],
    started_at: Instant,
    open_count: Arc<AtomicU64>,
    selected_indexes: Arc<Mutex<Vec<usize>>>,
}

impl Nodes {
    fn get_commit_time(&self, lsn: Lsn) -> Instant {
        self.started_at + Duration::from_millis(lsn.0 / BATCH_BYTES)
    }
}

impl Sources for Nodes {
    type Batch = Lsn;
    type Handle = usize;
    const HAS_HEARTBEATS: bool = true;

    async fn open_source(
        &self,
        index: usize,
        position: Lsn,
    ) -> Result<(usize, ProgressStream<Lsn>)> {
        self.open_count.fetch_add(1, Relaxed);
        let Link { latency_ms, batch_ms, stall_ms } = self.links[index];
        sleep(MILLISECOND * (2 + 4 * latency_ms)).await;
        let stream =
            stream::unfold((self.clone(), position), move |(nodes, position)| async move {
                let lsn = Lsn(position.0 + BATCH_BYTES);
                sleep_until(nodes.get_commit_time(lsn) + MILLISECOND * latency_ms).await;
                let stalled_ms =
                    stall_ms.saturating_sub(nodes.started_at.elapsed().subsec_millis());
                sleep(MILLISECOND * (batch_ms + stalled_ms)).await;
                Some((Ok((lsn, Some(lsn))), (nodes, lsn)))
            });
        Ok((index, stream.boxed()))
    }

    async fn wait_for_due_lsn(&self) -> Lsn {
        let end_lsn = Lsn(self.started_at.elapsed().as_millis() as u64 * BATCH_BYTES);
        sleep(25 * MILLISECOND).await;
        end_lsn
    }

    fn list_candidates(&self, endpoints: &mut EndpointSet, _lag: Duration) -> Vec<usize> {
        (0..3).for_each(|index| endpoints.set_preference(index, index as u32));
        vec![0, 1, 2]
    }

    fn is_final(&self, _index: usize, _error: &Error) -> bool {
        true
    }

    fn select_source(&self, source: Option<&usize>) {
        self.selected_indexes.lock().extend(source);
    }
}

#[derive(Debug)]
struct Outcome {
    /// The greatest age of a batch on arrival, after the first second.
    max_age: Duration,
    open_count: u64,
    selected_indexes: Vec<usize>,
}

/// Also asserts that the batches have no gap and no repeat.
async fn run_subscription(links: [Link; 3]) -> Outcome {
    let started_at = Instant::now();
    let nodes =
        Nodes { links, started_at, open_count: Arc::default(), selected_indexes: Arc::default() };
    let failover = Failover::new(EndpointSet::new(["a", "b", "c"], 0), 2);
    let mut subscription = follow_sources(nodes.clone(), failover, Lsn(0)).boxed();
    let (mut position, mut max_age) = (Lsn(0), Duration::ZERO);
    while started_at.elapsed() < DURATION {
        let expected = (position, Lsn(position.0 + BATCH_BYTES));
        assert_eq!(subscription.next().await, Some(Ok(expected)));
        position = expected.1;
        if started_at.elapsed().as_secs() > 0 {
            max_age = max_age.max(nodes.get_commit_time(position).elapsed());
        }
    }
    let selected_indexes = nodes.selected_indexes.lock().clone();
    let outcome = Outcome { max_age, open_count: nodes.open_count.load(Relaxed), selected_indexes };
    println!("{outcome:?}");
    outcome
}

#[tokio::test(start_paused = true)]
async fn leaves_one_slow_node_and_stays_away() {
    for link in
        [Link { batch_ms: 2, ..Link::default() }, Link { latency_ms: 100, ..Link::default() }]
    {
        let outcome = run_subscription([link, Link::default(), Link::default()]).await;
        assert!(outcome.max_age < 5 * MILLISECOND && outcome.open_count < 20, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalls_of_one_node_delay_no_batch_by_100_ms() {
    let link = Link { stall_ms: 300, ..Link::default() };
    let outcome = run_subscription([link, Link::default(), Link::default()]).await;
    assert!(outcome.max_age < 100 * MILLISECOND, "{outcome:?}");
}

/// Invariant 14.
#[tokio::test(start_paused = true)]
async fn keeps_its_source_and_opens_few_connections_if_every_node_is_slow() {
    for link in [
        Link { batch_ms: 2, ..Link::default() },
        Link { latency_ms: 100, ..Link::default() },
        Link { stall_ms: 300, ..Link::default() },
    ] {
        let outcome = run_subscription([link; 3]).await;
        assert!(outcome.open_count < 40 && outcome.selected_indexes == [0], "{outcome:?}");
    }
}
