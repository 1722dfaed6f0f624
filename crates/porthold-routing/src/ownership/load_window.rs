//! Each replica's share of a client's latest reads.
//!
//! Requests in flight would be no measure: there are so few that their random variation would send
//! many keys away from their owners. See `journal/design/affinity.md`.

use std::collections::VecDeque;

const READS_PER_REPLICA: usize = 256;
/// The mean plus four standard deviations of a uniform load, which therefore stays with its owners.
const MAX_LOAD: usize = READS_PER_REPLICA * 5 / 4;

#[derive(Debug, Default)]
pub(super) struct LoadWindow {
    /// The replica of each read, oldest first.
    replica_indexes: VecDeque<usize>,
    /// How often each replica occurs in `replica_indexes`.
    loads: Vec<usize>,
}

impl LoadWindow {
    pub fn add_replica(&mut self) {
        self.loads.push(0);
    }

    #[inline]
    pub fn get_load(&self, index: usize) -> usize {
        self.loads[index]
    }

    #[inline]
    pub fn has_capacity(&self, index: usize) -> bool {
        self.loads[index] < MAX_LOAD
    }

    /// Drops the oldest reads. Of any `replica_count` replicas, at least one then has capacity.
    #[inline]
    pub fn trim_reads(&mut self, replica_count: usize) {
        while self.replica_indexes.len() > READS_PER_REPLICA * replica_count
            && let Some(index) = self.replica_indexes.pop_front()
        {
            self.loads[index] -= 1;
        }
    }

    #[inline]
    pub fn record_read(&mut self, index: usize) {
        self.replica_indexes.push_back(index);
        self.loads[index] += 1;
    }
}
