//! Replicas whose owners are fixed by page number, and connections that can be delayed, stalled or cut.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use porthold_compute::{Compute, ComputeConfig, Position, ReadOptions};
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, Error, Lsn, PAGE_SIZE, PageId, Result};
use porthold_memory::{LogOptions, MemoryLog, MemoryPages};
use porthold_peers::{PeerClient, PeerConnection, PeerNetwork, PeerServer, WorkerSet};
use porthold_protocol::frame::FrameCodec;
use porthold_protocol::peer_reads::MAX_FRAME_BYTES;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::codec::Decoder;

/// The cache's first estimate of a fetch.
pub const FETCH_DELAY: Duration = Duration::from_millis(3);
/// Tokio rounds a timer up to this.
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
pub const FRAME_COUNT: u64 = 4096;
const TIMEOUT: Duration = Duration::from_secs(1);

/// How the frames that a replica's server sends travel.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay: Duration,
    pub is_stalled: bool,
}

struct Port {
    server: PeerServer,
    conditions: watch::Sender<Conditions>,
    sessions: Mutex<JoinSet<()>>,
}

type Ports = Arc<Mutex<BTreeMap<usize, Weak<Port>>>>;

/// One replica's view. By default it owns every page.
#[derive(Default)]
pub struct View {
    ports: Ports,
    /// With this `(replica_count, own_index)`, page `n` belongs to replica `n % replica_count`.
    pub partition: Mutex<Option<(usize, usize)>>,
    /// Otherwise every page belongs to this replica.
    pub owner: Mutex<Option<usize>>,
    pub previous_owner: Mutex<Option<usize>>,
    /// Whether the replica knows that it cannot reach the page service.
    pub is_cut_off: Mutex<bool>,
    pub is_backlogged: Mutex<bool>,
    pub prefers_fetches: Mutex<bool>,
}

impl PeerNetwork for View {
    fn find_owner(&self, page: PageId) -> Option<usize> {
        match *self.partition.lock() {
            Some((count, own_index)) => Some(page.0 as usize % count).filter(|&it| it != own_index),
            None => *self.owner.lock(),
        }
    }

    fn find_previous_owner(&self, _page: PageId) -> Option<usize> {
        *self.previous_owner.lock()
    }

    fn can_fetch_page(&self, _page: PageId) -> bool {
        !*self.is_cut_off.lock()
    }

    fn prefers_fetches(&self) -> bool {
        *self.prefers_fetches.lock()
    }

    fn is_worker_backlogged(&self) -> bool {
        *self.is_backlogged.lock()
    }

    fn connect_peer(&self, peer_index: usize) -> BoxFuture<'_, Result<Box<dyn PeerConnection>>> {
        Box::pin(async move {
            let port = self.ports.lock().get(&peer_index).and_then(Weak::upgrade);
            let port = port.ok_or_else(describe_closed)?;
            let (client_output, server_input) = open_channel(watch::Sender::default().subscribe());
            let (server_output, client_input) = open_channel(port.conditions.subscribe());
            let connection = Box::new(Socket::new(server_output, server_input));
            let served_port = port.clone();
            port.sessions.lock().spawn(async move {
                served_port.server.serve_connection(connection, 0).await.ok();
            });
            Ok(Box::new(Socket::new(client_output, client_input)) as _)
        })
    }
}

type Sender = mpsc::UnboundedSender<(Instant, Bytes)>;
type Receiver = mpsc::UnboundedReceiver<Bytes>;

fn open_channel(mut conditions: watch::Receiver<Conditions>) -> (Sender, Receiver) {
    let (input, mut sent) = mpsc::unbounded_channel::<(Instant, Bytes)>();
    let (delivered, output) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some((sent_at, body)) = sent.recv().await {
            let delay = conditions.borrow().delay;
            if !delay.is_zero() {
                sleep_until(sent_at + delay).await;
            }
            conditions.wait_for(|conditions| !conditions.is_stalled).await.ok();
            delivered.send(body).ok();
        }
    });
    (input, output)
}

fn describe_closed() -> Error {
    Error::Unavailable("closed".into())
}

struct Socket {
    buffer: BytesMut,
    output: Sender,
    input: Receiver,
}

impl Socket {
    fn new(output: Sender, input: Receiver) -> Self {
        Self { buffer: BytesMut::new(), output, input }
    }
}

impl PeerConnection for Socket {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        self.input.poll_recv(context).map(|body| body.ok_or_else(describe_closed))
    }

    fn get_output(&mut self) -> &mut BytesMut {
        &mut self.buffer
    }

    fn poll_flush(&mut self, _context: &mut Context<'_>) -> Poll<Result<()>> {
        let mut codec = FrameCodec { max_body_bytes: MAX_FRAME_BYTES };
        while let Some(body) = codec.decode(&mut self.buffer).unwrap() {
            self.output.send((Instant::now(), body)).map_err(|_| describe_closed())?;
        }
        Poll::Ready(Ok(()))
    }
}

/// One history of the database, and the replicas of every history.
pub struct Fleet {
    pub log: MemoryLog,
    pub has_readahead: bool,
    pages: MemoryPages,
    ports: Ports,
}

impl Fleet {
    pub fn new() -> Self {
        let log = MemoryLog::default();
        log.commit_writes(&[(0, 0, b"first")]);
        Self {
            pages: MemoryPages::new(&log, Some(1)),
            log,
            has_readahead: false,
            ports: Ports::default(),
        }
    }

    /// Returns a history with the same LSNs but other epoch ids, whose replicas can reach this one's.
    pub fn create_other_history(&self) -> Self {
        let log = MemoryLog::new(LogOptions { seed: 1, ..LogOptions::default() });
        log.commit_writes(&[(0, 0, b"first")]);
        Self {
            pages: MemoryPages::new(&log, Some(1)),
            log,
            has_readahead: false,
            ports: self.ports.clone(),
        }
    }

    /// Starts the replica of `index`, which owns every page.
    pub async fn start_owner(&self, index: usize) -> Replica {
        let log = Arc::new(self.log.connect());
        let pages = self.pages.connect();
        pages.gates().requests.set_delay(FETCH_DELAY);
        let view = Arc::new(View { ports: self.ports.clone(), ..View::default() });
        let client = PeerClient::new(view.clone(), log.clone(), WorkerSet::from_current_runtime());
        let mut config = ComputeConfig::new(&format!("replica-{index}"), u64::MAX >> 16);
        config.cache.capacity_bytes = FRAME_COUNT * PAGE_SIZE as u64;
        config.cache.log_memory_bytes = 1 << 20;
        config.cache.readahead = self.has_readahead;
        config.copy_sources = client.create_sources().into();
        let compute = Compute::start(config, log, Arc::new(pages.clone())).unwrap();
        let port = Arc::new(Port {
            server: PeerServer::new(compute.clone(), client, 1),
            conditions: watch::Sender::default(),
            sessions: Mutex::default(),
        });
        self.ports.lock().insert(index, Arc::downgrade(&port));
        compute.wait_until_ready(Deadline::now() + TIMEOUT).await.unwrap();
        Replica { compute, pages, view, port }
    }

    /// Starts the replica of `index`, which asks replica 0 for every page.
    pub async fn start_reader(&self, index: usize) -> Replica {
        let replica = self.start_owner(index).await;
        *replica.view.owner.lock() = Some(0);
        replica
    }

    /// Starts `count` replicas that share the pages evenly.
    pub async fn start_replicas(&self, count: usize) -> Vec<Replica> {
        let mut replicas = Vec::new();
        for index in 0..count {
            replicas.push(self.start_owner(index).await);
            *replicas[index].view.partition.lock() = Some((count, index));
        }
        replicas
    }
}

/// Dropping it is a kill.
pub struct Replica {
    pub compute: Compute,
    pub pages: MemoryPages,
    pub view: Arc<View>,
    port: Arc<Port>,
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.port.sessions.lock().abort_all();
    }
}

impl Replica {
    pub fn set_conditions(&self, conditions: Conditions) {
        self.port.conditions.send_replace(conditions);
    }

    /// Reads `page` at `position`, checks it against the page service, and returns the time that it took.
    pub async fn check_read_at(&self, page: u64, position: Position) -> Duration {
        let deadline = Deadline::now() + TIMEOUT;
        let snapshot = self.compute.snapshot(position, deadline).await.unwrap();
        let started_at = Instant::now();
        let mut bytes = vec![0; PAGE_SIZE];
        let read = snapshot.read(PageId(page), 0, &mut bytes, ReadOptions::new(deadline));
        let page_lsn = read.await.unwrap();
        let expected = self.pages.compute_image(PageId(page), snapshot.lsn());
        assert_eq!(page_lsn, expected.page_lsn, "page={page}");
        assert!(bytes == expected.bytes, "page={page} has wrong bytes");
        started_at.elapsed()
    }

    pub async fn check_read(&self, page: u64) -> Duration {
        self.check_read_at(page, Position::Min(Lsn(0))).await
    }

    /// Reads `pages` in turn, and returns how many took longer than a fetch.
    pub async fn count_slow_reads(&self, pages: impl Iterator<Item = u64>) -> usize {
        let mut slow_count = 0;
        for page in pages {
            slow_count += usize::from(self.check_read(page).await > FETCH_DELAY);
        }
        slow_count
    }

    pub async fn wait_for_lsn(&self, lsn: Lsn) {
        self.compute.cache().wait_for_lsn(lsn, Deadline::now() + TIMEOUT).await.unwrap();
    }

    pub async fn pause_replay(&self) {
        self.compute.set_replay_paused(true);
        sleep(TIMER_RESOLUTION).await;
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        let mut metrics = Registry::new();
        self.compute.collect_metrics(&mut metrics);
        self.port.server.collect_metrics(&mut metrics);
        metrics[name] as u64
    }

    pub fn count_fetches(&self) -> u64 {
        self.get_metric("cache_fetches_total")
    }

    /// Returns the number of reads from owners that had `outcome`.
    pub fn count_outcome(&self, outcome: &str) -> u64 {
        self.get_metric(&format!(r#"cache_copy_reads_total{{source="peer",outcome="{outcome}"}}"#))
    }
}
