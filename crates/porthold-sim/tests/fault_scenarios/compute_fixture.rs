//! Computes on in-memory services.

use std::sync::Arc;

use bytes::Bytes;
use porthold_cache::{CacheConfig, ReadOptions};
use porthold_compute::{Compute, ComputeConfig, Operation, Position, StartRole, Transaction};
use porthold_core::{Lsn, PageId, Result, WallClock};
use porthold_memory::{MemoryLog, MemoryPages};
use tokio::time::Instant;

use crate::fixture::{FILL_SEED, list_configs, make_deadline};

pub struct Cluster {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    cache_config: CacheConfig,
    created_at: Instant,
}

/// A compute and its own connection to the log.
#[derive(Clone)]
pub struct Node {
    pub compute: Compute,
    pub log: MemoryLog,
}

/// Runs `scenario` on new services for each of [`list_configs`].
pub async fn run_in_every_mode(scenario: impl AsyncFn(Cluster)) {
    for cache_config in list_configs() {
        println!("{cache_config:?}");
        let log = MemoryLog::default();
        let pages = MemoryPages::new(&log, FILL_SEED);
        scenario(Cluster { pages, log, cache_config, created_at: Instant::now() }).await;
    }
}

impl Cluster {
    /// Starts a compute, none of whose tasks has run yet.
    pub fn spawn_node(&self, name: &str, start_role: StartRole) -> Node {
        let mut config = ComputeConfig::new(name, 1 << 20);
        let created_at = self.created_at;
        config.wall_clock = WallClock::from_fn(move || created_at.elapsed().as_millis() as u64);
        config.cache = self.cache_config.clone();
        config.start_role = start_role;
        let log = self.log.connect();
        let compute = Compute::start(config, Arc::new(log.clone()), Arc::new(self.pages.connect()));
        Node { compute: compute.unwrap(), log }
    }

    pub async fn start_node(&self, name: &str, start_role: StartRole) -> Node {
        let node = self.spawn_node(name, start_role);
        node.compute.wait_until_ready(make_deadline()).await.unwrap();
        node
    }
}

impl Node {
    /// Commits a write at the start of `page`. The bytes are also the commit's id.
    pub async fn write(&self, page: u64, bytes: &'static [u8; 4]) -> Result<Lsn> {
        let bytes = Bytes::from_static(bytes);
        let write = Operation::Write { page: PageId(page), offset: 0, bytes: bytes.clone() };
        let transaction = Transaction { id: bytes, since: None, operations: vec![write] };
        self.compute.commit(transaction, make_deadline()).await
    }

    /// Returns the LSN of the read and the first bytes of `page`.
    pub async fn read(&self, page: u64, position: Position) -> Result<(Lsn, [u8; 4])> {
        let (deadline, mut bytes) = (make_deadline(), [0; 4]);
        let snapshot = self.compute.snapshot(position, deadline).await?;
        snapshot.read(PageId(page), 0, &mut bytes, ReadOptions::new(deadline)).await?;
        Ok((snapshot.lsn(), bytes))
    }
}
