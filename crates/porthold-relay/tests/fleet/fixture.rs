//! A fleet whose members only verify what they receive, and a network that can fail.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use porthold_core::metrics::Registry;
use porthold_core::{Error, LogFeed, Lsn, Result};
use porthold_memory::MemoryLog;
use porthold_protocol::relay::RelayMessage;
use porthold_relay::{Connection, Link, RelayNetwork, RelayedLog, TreePosition};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// One way, as between the machines of one data center.
const LATENCY: Duration = Duration::from_millis(1);
/// The TCP, TLS and authentication handshakes.
const CONNECT_DELAY: Duration = Duration::from_millis(6);
const COMMIT_INTERVAL: Duration = Duration::from_millis(2);

type Filter = Box<dyn Fn(RelayMessage) -> Option<RelayMessage> + Send>;

/// The faults of one member's network interface.
#[derive(Default)]
pub struct Interface {
    pub is_cut_off: AtomicBool,
    pub is_cpu_contended: AtomicBool,
    /// The time that each byte sent occupies the link.
    pub nanoseconds_per_byte: AtomicU64,
    /// Changes or drops the messages that it sends.
    pub filter: Mutex<Option<Filter>>,
    busy_until: Mutex<Option<Instant>>,
}

async fn wait_until_connected(ends: &[Arc<Interface>; 2]) {
    while ends.iter().any(|end| end.is_cut_off.load(Relaxed)) {
        sleep(5 * LATENCY).await;
    }
}

struct Endpoint {
    interface: Arc<Interface>,
    output: mpsc::Sender<(Instant, Bytes)>,
    input: BoxStream<'static, Bytes>,
}

fn describe_closed() -> Error {
    Error::Unavailable("closed".into())
}

impl Connection for Endpoint {
    fn send_frame(&mut self, mut body: Bytes) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let interface = &self.interface;
            if let Some(filter) = &*interface.filter.lock() {
                let Some(message) = filter(RelayMessage::decode(body)?) else { return Ok(()) };
                body = message.encode();
            }
            let duration = body.len() as u64 * interface.nanoseconds_per_byte.load(Relaxed);
            let sent_at = {
                let mut busy_until = interface.busy_until.lock();
                let start = busy_until.map_or(Instant::now(), |until| until.max(Instant::now()));
                *busy_until.insert(start + Duration::from_nanos(duration))
            };
            self.output.send((sent_at + LATENCY, body)).await.map_err(|_| describe_closed())
        })
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        self.input.poll_next_unpin(context).map(|body| body.ok_or_else(describe_closed))
    }
}

fn create_links(ends: [Arc<Interface>; 2]) -> [Link; 2] {
    let [(first_output, second_input), (second_output, first_input)] =
        [(), ()].map(|()| mpsc::channel(16));
    [(0, first_output, first_input), (1, second_output, second_input)].map(
        |(end, output, input)| -> Link {
            let input = stream::unfold((input, ends.clone()), |(mut input, ends)| async move {
                let message: Option<(Instant, Bytes)> = input.recv().await;
                sleep_until(message.as_ref().map_or(Instant::now(), |message| message.0)).await;
                wait_until_connected(&ends).await;
                Some((message?.1, (input, ends)))
            });
            Box::new(Endpoint { interface: ends[end].clone(), output, input: input.fuse().boxed() })
        },
    )
}

/// One process. Dropping it is a kill.
pub struct Member {
    pub log: MemoryLog,
    pub relay: RelayedLog,
    pub interface: Arc<Interface>,
    pub progress: Arc<Mutex<Progress>>,
    /// While it is locked, the member does not poll its subscription.
    pub replay: Arc<tokio::sync::Mutex<()>>,
    tasks: Mutex<JoinSet<()>>,
}

#[derive(Default)]
pub struct Progress {
    pub lsn: Lsn,
    /// The longest time between a commit and its arrival.
    pub max_age: Duration,
    /// The first batch that differed from the log, or the error that ended the subscription.
    pub failure: Option<String>,
}

impl Member {
    pub fn get_metric(&self, name: &str) -> f64 {
        let mut metrics = Registry::new();
        self.relay.collect_metrics(&mut metrics);
        metrics[name]
    }
}

type Members = Mutex<BTreeMap<usize, Arc<Member>>>;

struct Network {
    members: Weak<Members>,
    interface: Arc<Interface>,
}

impl RelayNetwork for Network {
    fn connect_relay<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Link>> {
        let index = name.strip_prefix("replica-").unwrap().parse().unwrap();
        let find_member = move || self.members.upgrade()?.lock().get(&index).cloned();
        Box::pin(async move {
            sleep(CONNECT_DELAY).await;
            let interface = find_member().ok_or_else(describe_closed)?.interface.clone();
            let ends = [self.interface.clone(), interface];
            wait_until_connected(&ends).await;
            let member = find_member().ok_or_else(describe_closed)?;
            let ([own, accepted], relay) = (create_links(ends), member.relay.clone());
            member.tasks.lock().spawn(async move { relay.serve_child(accepted).await });
            Ok(own)
        })
    }

    fn is_cpu_contended(&self) -> bool {
        self.interface.is_cpu_contended.load(Relaxed)
    }
}

pub struct Fleet {
    /// Where new members subscribe. Default: the log's end.
    pub start_lsn: Option<Lsn>,
    pub log: MemoryLog,
    /// New members have the cluster file `first_index..size`.
    pub first_index: usize,
    pub size: usize,
    members: Arc<Members>,
    commit_times: Arc<Mutex<BTreeMap<Lsn, Instant>>>,
}

impl Fleet {
    pub fn new(size: usize) -> Self {
        let log = MemoryLog::default();
        log.commit_writes(&[(0, 0, &[1])]);
        Self {
            start_lsn: None,
            log,
            first_index: 0,
            size,
            members: Arc::default(),
            commit_times: Arc::default(),
        }
    }

    /// Returns a fleet whose members are all on their parents.
    pub async fn start(size: usize) -> Self {
        let fleet = Self::new(size);
        (0..size).for_each(|index| fleet.start_member(index));
        fleet.write_commits(Duration::from_millis(500)).await;
        assert_eq!(fleet.sum_metric("relay_is_on_fallback"), 0.0);
        fleet
    }

    pub fn start_member(&self, index: usize) {
        let names: Vec<_> = (0..self.size).map(|index| format!("replica-{index}")).collect();
        let names: Vec<_> = names.iter().map(String::as_str).collect();
        self.start_member_at(
            index,
            TreePosition::for_member(&names[self.first_index..], names[index]),
        );
    }

    pub fn start_member_at(&self, index: usize, tree: TreePosition) {
        let (log, interface) = (self.log.connect(), Arc::<Interface>::default());
        log.gates().status.requests.set_delay(LATENCY);
        log.gates().status.replies.set_delay(LATENCY);
        let network =
            Network { members: Arc::downgrade(&self.members), interface: interface.clone() };
        let relay = RelayedLog::new(Arc::new(log.clone()), Arc::new(network), tree, usize::MAX);
        let start_lsn = self.start_lsn.unwrap_or(log.end_lsn());
        let progress = Arc::new(Mutex::new(Progress { lsn: start_lsn, ..Progress::default() }));
        let mut batches = relay.subscribe(start_lsn);
        let (own_log, own_progress) = (log.clone(), progress.clone());
        let (commit_times, mut tasks) = (self.commit_times.clone(), JoinSet::new());
        let replay = Arc::<tokio::sync::Mutex<()>>::default();
        let own_replay = replay.clone();
        tasks.spawn(async move {
            while let Some(batch) = batches.next().await {
                drop(own_replay.lock().await);
                let progress = &mut *own_progress.lock();
                let end_lsn = batch.as_ref().map_or(progress.lsn, |batch| batch.end_lsn());
                if end_lsn > own_log.end_lsn()
                    || batch != Ok(own_log.read_records(progress.lsn, end_lsn))
                {
                    progress.failure = Some(format!("{:?}", batch.map(|batch| batch.start_lsn)));
                    return;
                }
                let commit_times = commit_times.lock();
                let oldest = commit_times.range(Lsn(progress.lsn.0 + 1)..).next();
                let age = oldest.map_or(Duration::ZERO, |(_, instant)| instant.elapsed());
                (progress.lsn, progress.max_age) = (end_lsn, progress.max_age.max(age));
            }
        });
        let member = Member { log, relay, interface, progress, replay, tasks: Mutex::new(tasks) };
        self.members.lock().insert(index, Arc::new(member));
    }

    pub fn get_member(&self, index: usize) -> Arc<Member> {
        self.members.lock()[&index].clone()
    }

    pub fn list_members(&self) -> Vec<Arc<Member>> {
        self.members.lock().values().cloned().collect()
    }

    pub fn kill_member(&self, index: usize) {
        self.members.lock().remove(&index);
    }

    pub fn sum_metric(&self, name: &str) -> f64 {
        self.list_members().iter().map(|member| member.get_metric(name)).sum()
    }

    /// Returns how many members read the log itself, or have no source.
    pub fn count_log_subscribers(&self) -> usize {
        self.list_members().iter().filter(|member| member.get_metric("relay_parent") < 0.0).count()
    }

    /// Commits about 100 bytes every [`COMMIT_INTERVAL`].
    pub async fn write_commits(&self, duration: Duration) {
        let end = Instant::now() + duration;
        while Instant::now() < end {
            let lsn = self.log.commit_writes(&[(1, 0, &[7; 48])]);
            self.commit_times.lock().insert(lsn, Instant::now());
            sleep(COMMIT_INTERVAL).await;
        }
    }

    /// Asserts that the members outside `excluded` have received the whole log, and nothing else.
    /// Returns the greatest age of a record on its arrival since the last call.
    pub async fn verify_members(&self, excluded: &[usize]) -> Duration {
        sleep(Duration::from_millis(300)).await;
        let mut max_age = Duration::ZERO;
        for (index, member) in &*self.members.lock() {
            let progress = &mut *member.progress.lock();
            let age = std::mem::take(&mut progress.max_age);
            if !excluded.contains(index) {
                let expected = (self.log.end_lsn(), &None);
                assert_eq!((progress.lsn, &progress.failure), expected, "replica-{index}");
                max_age = max_age.max(age);
            }
        }
        max_age
    }
}
