//! The state of one run that the clients and the fault injector share.

use std::sync::Arc;

use parking_lot::Mutex;
use porthold_memory::{MemoryLog, MemoryPages};

use crate::checker::Checker;
use crate::context::Context;
use crate::engine::Endpoint;
use crate::parameters::Parameters;
use crate::remote_pages::{COPY_COUNT, SHARD_COUNT};
use crate::shared_memory::SharedMemory;

pub(crate) struct World {
    pub context: Arc<Context>,
    pub parameters: Parameters,
    pub log: MemoryLog,
    pub page_copies: Vec<MemoryPages>,
    /// Present if caches survive their processes.
    pub shared_memory: Option<SharedMemory>,
    pub checker: Mutex<Checker>,
    /// How clients reach each node, or `None` while its process is down.
    pub endpoints: Mutex<Vec<Option<Endpoint>>>,
}

impl World {
    pub fn new(context: Arc<Context>, parameters: Parameters) -> Self {
        let log = MemoryLog::new(parameters.log_options);
        let create_copy = |_| MemoryPages::new(&log, parameters.fill_seed);
        Self {
            page_copies: (0..SHARD_COUNT * COPY_COUNT).map(create_copy).collect(),
            shared_memory: parameters.has_shared_memory.then(SharedMemory::new),
            checker: Mutex::new(Checker::new(context.clone(), log.clone(), &parameters)),
            endpoints: Mutex::new(vec![None; parameters.node_count]),
            context,
            parameters,
            log,
        }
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

pub(crate) fn format_node_name(node_index: usize) -> String {
    format!("node-{node_index}")
}
