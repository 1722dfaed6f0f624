//! `LATEST` reads on a log that confirms its end without a status (invariant 9).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use porthold_compute::{Compute, ComputeConfig, Position};
use porthold_core::{Deadline, LogBatch, LogFeed, LogService, LogStatus, Lsn, Result};
use porthold_memory::MemoryLog;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

/// The log's end when it was requested, and the sender of the reply.
type EndRequest = (Lsn, oneshot::Sender<Lsn>);

struct Feed {
    log: MemoryLog,
    requests: mpsc::UnboundedSender<EndRequest>,
    signal_count: Arc<AtomicUsize>,
}

impl LogFeed for Feed {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        self.log.read_status(deadline)
    }

    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        let (sender, reply) = oneshot::channel();
        self.requests.send((self.log.end_lsn(), sender)).unwrap();
        Box::pin(async { reply.await.ok() })
    }

    fn signal_demand(&self) {
        self.signal_count.fetch_add(1, Ordering::Relaxed);
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        self.log.subscribe(start_lsn)
    }
}

struct Replica {
    compute: Compute,
    log: MemoryLog,
    requests: mpsc::UnboundedReceiver<EndRequest>,
    signal_count: Arc<AtomicUsize>,
}

impl Replica {
    /// Its records arrive 5 ms after their commit.
    async fn start(cluster: &Cluster) -> Self {
        let mut config = ComputeConfig::new("replica", PAGE_COUNT);
        config.cache.capacity_bytes = 1 << 20;
        config.cache.log_memory_bytes = 1 << 20;
        let log = cluster.log.connect();
        log.gates().stream.set_delay(Duration::from_millis(5));
        let (sender, requests) = mpsc::unbounded_channel();
        let signal_count = Arc::new(AtomicUsize::new(0));
        let feed = Feed { log: log.clone(), requests: sender, signal_count: signal_count.clone() };
        let pages = Arc::new(cluster.pages.connect());
        let compute = Compute::start_with_feed(config, Arc::new(log.clone()), feed, pages).unwrap();
        compute.wait_until_ready(create_deadline()).await.unwrap();
        Self { compute, log, requests, signal_count }
    }

    async fn receive_request(&mut self) -> EndRequest {
        timeout(TIMEOUT, self.requests.recv()).await.unwrap().unwrap()
    }

    fn spawn_snapshot(&self, position: Position) -> JoinHandle<Lsn> {
        let compute = self.compute.clone();
        tokio::spawn(
            async move { compute.snapshot(position, create_deadline()).await.unwrap().lsn() },
        )
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_takes_no_end_that_was_requested_before_it() {
    let cluster = Cluster::new();
    let mut replica = Replica::start(&cluster).await;
    replica.log.gates().status.requests.hold_all();
    let first_read = replica.spawn_snapshot(Position::Latest);
    let (first_end, first_reply) = replica.receive_request().await;

    let lsn = cluster.log.commit_writes(&[(1, 0, &[1])]);
    let later_reads = [(); 10].map(|()| replica.spawn_snapshot(Position::Latest));
    run_until_idle().await;
    first_reply.send(first_end).unwrap();
    assert_eq!(first_read.await.unwrap(), first_end);
    run_until_idle().await;
    assert!(!later_reads.iter().any(JoinHandle::is_finished));

    let (second_end, second_reply) = replica.requests.try_recv().unwrap();
    second_reply.send(second_end).unwrap();
    for read in later_reads {
        assert_eq!(read.await.unwrap(), lsn);
    }
    assert!(replica.requests.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_read_uses_a_status_if_the_end_is_refused_or_late() {
    let cluster = Cluster::new();
    let mut replica = Replica::start(&cluster).await;
    for (is_refused, max_ms) in [(true, 10), (false, 25)] {
        let lsn = cluster.log.commit_writes(&[(1, 0, &[1])]);
        let started_at = Instant::now();
        let read = replica.spawn_snapshot(Position::Latest);
        let _held_request = Some(replica.receive_request().await).filter(|_| !is_refused);
        assert_eq!(read.await.unwrap(), lsn);
        assert!(started_at.elapsed() <= Duration::from_millis(max_ms), "is_refused={is_refused}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_read_that_waits_signals_demand() {
    let cluster = Cluster::new();
    let replica = Replica::start(&cluster).await;
    let visible_lsn = cluster.log.commit_writes(&[(1, 0, &[1])]);
    sleep(Duration::from_secs(1)).await;
    replica.spawn_snapshot(Position::Min(visible_lsn)).await.unwrap();
    assert_eq!(replica.signal_count.load(Ordering::Relaxed), 0);

    let lsn = cluster.log.commit_writes(&[(1, 0, &[2])]);
    replica.spawn_snapshot(Position::Min(lsn)).await.unwrap();
    assert_eq!(replica.signal_count.load(Ordering::Relaxed), 1);
}
