//! Three log nodes, and subscribers that share their links.

use std::sync::Arc;
use std::time::Duration;

use async_stream::try_stream;
use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use porthold_core::{Error, Lsn, Result};
use porthold_routing::{EndpointSet, Failover, Progress, ProgressStream, Sources, follow_sources};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
/// The log's rate: 4 MB/s.
pub const BYTES_PER_MS: u64 = 4000;
const MAX_CHUNK_BYTES: u64 = 16 * BYTES_PER_MS;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A link or a processor, which serves in order of arrival. Cancelled work still occupies it.
#[derive(Default)]
pub struct Resource(Mutex<Option<Instant>>);

impl Resource {
    pub async fn occupy_for(&self, duration: Duration) {
        let end = {
            let mut busy_until = self.0.lock();
            let start = (*busy_until).max(Some(Instant::now())).unwrap();
            *busy_until.insert(start + duration)
        };
        sleep_until(end).await;
    }
}

#[derive(Clone, Default)]
pub struct Node {
    pub latency_ms: u32,
    /// The time that a byte occupies the link that all of its connections share.
    pub nanoseconds_per_byte: u64,
    /// It sends nothing, and keeps its connections.
    pub is_stalled: bool,
    /// Its open connections never deliver again, even after this ends.
    pub loses_connections: bool,
    /// Ends its open connections, and refuses new ones.
    pub error: Option<Error>,
    /// The extra time before it accepts a subscription, and between that and its first bytes.
    pub handshake_ms: u32,
    pub first_byte_ms: u32,
}

#[derive(Clone, Copy)]
pub struct Scenario {
    pub duration: Duration,
    /// Returns the state of a node, by index, at a time in milliseconds.
    pub get_node: fn(usize, u64) -> Node,
    /// The log has one record of this size whenever its rate allows.
    pub record_bytes: u64,
    /// The log's length at the start.
    pub backlog_bytes: u64,
    /// The time that a byte occupies a subscriber's own link.
    pub ingress_nanoseconds_per_byte: u64,
}

impl Scenario {
    pub fn new(get_node: fn(usize, u64) -> Node) -> Self {
        Self {
            duration: 60 * SECOND,
            get_node,
            record_bytes: BYTES_PER_MS,
            backlog_bytes: 0,
            ingress_nanoseconds_per_byte: 0,
        }
    }

    pub async fn run_subscriber(self) -> Outcome {
        self.run_fleet(1).await.remove(0)
    }

    /// Subscriber `n` prefers node `n % 3`, and then the next. Asserts that no batch is skipped or repeated.
    pub async fn run_fleet(self, size: usize) -> Vec<Outcome> {
        let (started_at, egress) = (Instant::now(), Arc::default());
        let subscribers = (0..size).map(|number| Subscriber {
            scenario: self,
            number,
            started_at,
            egress: Arc::clone(&egress),
            ingress: Arc::default(),
            outcome: Arc::default(),
        });
        join_all(subscribers.map(Subscriber::read_log)).await
    }
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub lsn: Lsn,
    /// Includes what trials and abandoned sources have sent.
    pub received_bytes: u64,
    /// The greatest age of a record on arrival, after the first second.
    pub max_age: Duration,
    pub open_count: u64,
    /// Each source, and when the last was selected.
    pub selected_indexes: Vec<usize>,
    pub selected_after: Duration,
    pub error: Option<Error>,
}

#[derive(Clone)]
struct Subscriber {
    scenario: Scenario,
    number: usize,
    started_at: Instant,
    egress: Arc<[Resource; 3]>,
    ingress: Arc<Resource>,
    outcome: Arc<Mutex<Outcome>>,
}

impl Subscriber {
    fn get_node(&self, index: usize) -> Node {
        (self.scenario.get_node)(index, self.started_at.elapsed().as_millis() as u64)
    }

    fn get_end_lsn(&self) -> u64 {
        let Scenario { backlog_bytes, record_bytes, .. } = self.scenario;
        let bytes = backlog_bytes + self.started_at.elapsed().as_millis() as u64 * BYTES_PER_MS;
        bytes - bytes % record_bytes
    }

    async fn wait_for_node(&self, index: usize) -> Result<Node> {
        loop {
            match self.get_node(index) {
                Node { loses_connections: true, .. } => std::future::pending().await,
                Node { is_stalled: true, .. } => sleep(MILLISECOND).await,
                Node { error: Some(error), .. } => return Err(error),
                node => return Ok(node),
            }
        }
    }

    /// Sends the next chunk after `lsn`, or a heartbeat. Returns it with the time of its arrival.
    async fn send_chunk(&self, index: usize, lsn: &mut u64) -> Result<(Instant, Progress<Lsn>)> {
        let heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
        while self.get_end_lsn() == *lsn && Instant::now() < heartbeat_at {
            sleep(MILLISECOND).await;
        }
        let node = self.wait_for_node(index).await?;
        let bytes = MAX_CHUNK_BYTES.min(self.get_end_lsn() - *lsn);
        let compute_time = |nanoseconds| Duration::from_nanos(bytes * nanoseconds);
        self.egress[index].occupy_for(compute_time(node.nanoseconds_per_byte)).await;
        self.outcome.lock().received_bytes += bytes;
        self.ingress.occupy_for(compute_time(self.scenario.ingress_nanoseconds_per_byte)).await;
        *lsn += bytes;
        let ends_batch = bytes > 0 && lsn.is_multiple_of(self.scenario.record_bytes);
        let progress = (Lsn(*lsn), ends_batch.then_some(Lsn(*lsn)));
        Ok((Instant::now() + node.latency_ms * MILLISECOND, progress))
    }

    async fn read_log(self) -> Outcome {
        let failover = Failover::new(EndpointSet::new(["a", "b", "c"], self.number as u64), 2);
        let read_batches = follow_sources(self.clone(), failover, Lsn(0)).for_each(async |batch| {
            let outcome = &mut *self.outcome.lock();
            let Ok((position, end_lsn)) = batch else { return outcome.error = batch.err() };
            assert!(position == outcome.lsn && end_lsn > position, "({position}, {end_lsn}]");
            outcome.lsn = end_lsn;
            let Scenario { backlog_bytes, record_bytes, .. } = self.scenario;
            let commit_ms =
                (position.0 + record_bytes).saturating_sub(backlog_bytes) / BYTES_PER_MS;
            if self.started_at.elapsed() >= SECOND {
                let age = self.started_at.elapsed() - Duration::from_millis(commit_ms);
                outcome.max_age = outcome.max_age.max(age);
            }
        });
        timeout(self.scenario.duration, read_batches).await.ok();
        let outcome = std::mem::take(&mut *self.outcome.lock());
        println!("{outcome:?}");
        outcome
    }
}

impl Sources for Subscriber {
    type Batch = Lsn;
    type Handle = usize;
    const HAS_HEARTBEATS: bool = true;

    async fn open_source(
        &self,
        index: usize,
        Lsn(mut lsn): Lsn,
    ) -> Result<(usize, ProgressStream<Lsn>)> {
        self.outcome.lock().open_count += 1;
        let node = self.get_node(index);
        sleep(MILLISECOND * (2 + 4 * node.latency_ms + node.handshake_ms)).await;
        self.wait_for_node(index).await?;
        let ((sender, mut receiver), subscriber) = (mpsc::unbounded_channel(), self.clone());
        tokio::spawn(async move {
            sleep(node.first_byte_ms * MILLISECOND).await;
            loop {
                let chunk = tokio::select! {
                    biased;
                    () = sender.closed() => return,
                    chunk = subscriber.send_chunk(index, &mut lsn) => chunk,
                };
                if sender.send(chunk.clone()).is_err() || chunk.is_err() {
                    return;
                }
            }
        });
        let stream = try_stream! {
            while let Some((arrival, progress)) = receiver.recv().await.transpose()? {
                sleep_until(arrival).await;
                yield progress;
            }
        };
        Ok((index, stream.boxed()))
    }

    async fn wait_for_due_lsn(&self) -> Lsn {
        let end_lsn = Lsn(self.get_end_lsn());
        sleep(25 * MILLISECOND).await;
        end_lsn
    }

    fn list_candidates(&self, endpoints: &mut EndpointSet, _lag: Duration) -> Vec<usize> {
        (0..3).for_each(|rank| endpoints.set_preference((self.number + rank) % 3, rank as u32));
        vec![0, 1, 2]
    }

    fn select_source(&self, source: Option<&usize>) {
        let outcome = &mut *self.outcome.lock();
        outcome.selected_indexes.extend(source);
        outcome.selected_after = self.started_at.elapsed();
    }
}
