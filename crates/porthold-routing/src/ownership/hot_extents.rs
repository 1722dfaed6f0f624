//! Finds the extents that get over 1% of one replica's share of a client's reads.

use porthold_core::PageId;

use super::hash_extent;

/// The counts are halved after this many reads for each replica.
const DECAY_READS_PER_REPLICA: usize = 2048;
/// An extent with 1% of a replica's reads has a count of 20 after a halving, and 41 before the next.
const HOT_COUNT: u8 = 31;

/// A count-min sketch with two hash functions, conservative update and exponential decay.
#[derive(Debug, Default)]
pub(super) struct HotExtents {
    /// Its length is 0 or a power of two.
    counts: Vec<u8>,
    reads_since_decay: usize,
}

impl HotExtents {
    /// Counts a read of `page` in a fleet of `replica_count`, and returns whether its extent is hot.
    #[inline]
    pub fn record_read(&mut self, page: PageId, replica_count: usize) -> bool {
        let decay_interval = DECAY_READS_PER_REPLICA * replica_count;
        if self.counts.len() < decay_interval {
            self.counts = vec![0; decay_interval.next_power_of_two()];
        }
        self.reads_since_decay += 1;
        if self.reads_since_decay >= decay_interval {
            self.reads_since_decay = 0;
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        let hash = hash_extent(page);
        let indexes = [hash, hash >> 32].map(|bits| bits as usize & (self.counts.len() - 1));
        let estimate = self.counts[indexes[0]].min(self.counts[indexes[1]]).saturating_add(1);
        for index in indexes {
            self.counts[index] = self.counts[index].max(estimate);
        }
        estimate >= HOT_COUNT
    }
}
