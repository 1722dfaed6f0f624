//! The state of one history that the clients and the fault injector share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::Lsn;
use porthold_memory::{MemoryLog, MemoryPages};

use crate::checker::Checker;
use crate::context::Context;
use crate::copy_sources::Disks;
use crate::engine::Endpoint;
use crate::parameters::Parameters;
use crate::remote_pages::{COPY_COUNT, SHARD_COUNT};
use crate::remote_peers::PeerPorts;
use crate::remote_relays::RelayPorts;
use crate::shared_memory::SharedMemory;

pub(crate) struct World {
    pub context: Arc<Context>,
    pub parameters: Arc<Parameters>,
    /// The number of restores before this history, and the time of the last.
    pub restore_count: usize,
    pub start_time: Duration,
    pub log: MemoryLog,
    pub page_copies: Vec<MemoryPages>,
    /// Present if caches survive their processes.
    pub shared_memory: Option<Arc<SharedMemory>>,
    /// Shared by every history.
    pub relay_ports: RelayPorts,
    pub peer_ports: PeerPorts,
    pub disks: Arc<Disks>,
    pub checker: Mutex<Checker>,
    /// How clients reach each node, or `None` while its process is down.
    pub endpoints: Mutex<Vec<Option<Endpoint>>>,
}

impl World {
    pub fn new(context: Arc<Context>, parameters: Parameters) -> Self {
        let log = MemoryLog::new(parameters.log_options);
        Self {
            page_copies: create_page_copies(&log, &parameters),
            shared_memory: parameters.has_shared_memory.then(|| Arc::new(SharedMemory::new())),
            relay_ports: RelayPorts::default(),
            peer_ports: PeerPorts::default(),
            disks: Arc::default(),
            checker: Mutex::new(Checker::new(context.clone(), log.clone(), &parameters)),
            endpoints: Mutex::new(vec![None; parameters.node_count]),
            context,
            parameters: Arc::new(parameters),
            restore_count: 0,
            start_time: Duration::ZERO,
            log,
        }
    }

    /// Ends this history, and returns one that continues it from `lsn` with no node running.
    /// A marked restore has an `above_lsn`.
    pub fn restore(&self, lsn: Lsn, above_lsn: Option<Lsn>) -> Self {
        let log = match above_lsn {
            Some(above_lsn) => self.log.restore_above(lsn, above_lsn),
            None => self.log.restore(lsn),
        };
        Self {
            page_copies: create_page_copies(&log, &self.parameters),
            shared_memory: self.shared_memory.clone(),
            relay_ports: self.relay_ports.clone(),
            peer_ports: self.peer_ports.clone(),
            disks: self.disks.clone(),
            checker: Mutex::new(self.checker.lock().restore(log.clone(), lsn)),
            endpoints: Mutex::new(vec![None; self.parameters.node_count]),
            context: self.context.clone(),
            parameters: self.parameters.clone(),
            restore_count: self.restore_count + 1,
            start_time: self.context.now(),
            log,
        }
    }

    /// Returns whether this history was replaced and its last node has exited.
    pub fn has_ended(&self) -> bool {
        self.checker.lock().is_replaced() && self.endpoints.lock().iter().all(Option::is_none)
    }

    pub fn get_endpoint(&self, node_index: usize) -> Option<Endpoint> {
        self.endpoints.lock()[node_index].clone()
    }

    /// Returns the index of the node that opened the current epoch, or 0.
    pub fn find_writer(&self) -> usize {
        let writer = self.log.get_status().writer;
        let is_writer = |index: &usize| {
            writer.as_ref().is_some_and(|writer| writer.name == format_node_name(*index))
        };
        (0..self.parameters.node_count).find(is_writer).unwrap_or(0)
    }
}

fn create_page_copies(log: &MemoryLog, parameters: &Parameters) -> Vec<MemoryPages> {
    (0..SHARD_COUNT * COPY_COUNT).map(|_| MemoryPages::new(log, parameters.fill_seed)).collect()
}

pub(crate) fn format_node_name(node_index: usize) -> String {
    format!("node-{node_index}")
}
