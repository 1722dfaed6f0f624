//! Recently read parts of the log, split by shard, so that one parse serves every page node.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use porthold_core::{Lsn, Result, ShardBatch};
use porthold_server::{run_in_time_slices, yield_cpu_at_slice_end};
use tokio::sync::OnceCell;

use crate::shared::Shared;
use crate::storage::{ReadPlan, Storage};

/// The most log in one chunk, unless it is a single entry.
pub(super) const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// This much log takes about 200 us to split, which is done without a hand-over to a thread.
const MAX_INLINE_BYTES: u64 = 256 << 10;
/// Page nodes that are within this distance of each other share chunks.
const CAPACITY_BYTES: u64 = 64 << 20;
/// Charged for each shard of each chunk.
const BATCH_OVERHEAD_BYTES: u64 = 128;

/// Whole committed entries. The first subscriber that needs them reads and splits them.
struct Chunk {
    after_lsn: Lsn,
    through_lsn: Lsn,
    batches: OnceCell<Vec<ShardBatch>>,
}

#[derive(Default)]
struct Chunks {
    /// By `after_lsn`. They do not overlap.
    by_lsn: BTreeMap<Lsn, Arc<Chunk>>,
    /// The key and the size of each chunk, in order of insertion.
    eviction_queue: VecDeque<(Lsn, u64)>,
    size_bytes: u64,
}

/// Lock order: `chunks`, then the entry table.
#[derive(Default)]
pub(crate) struct ShardCache {
    chunks: Mutex<Chunks>,
    /// The bytes of log that were parsed.
    pub split_bytes: AtomicU64,
}

fn split_entries(plan: ReadPlan, shard_count: u32) -> Result<Vec<ShardBatch>> {
    let (after_lsn, log_bytes) = (plan.get_interval().0, plan.payload_bytes as usize);
    let batches = plan.read_batches()?;
    let batches = batches.iter().inspect(|_| yield_cpu_at_slice_end());
    ShardBatch::split_batches(after_lsn, log_bytes, batches, shard_count)
}

impl ShardCache {
    /// Returns a batch of shard `index` that covers the committed byte at `offset`.
    pub async fn read_batch(shared: &Arc<Shared>, offset: Lsn, index: u32) -> Result<ShardBatch> {
        let (storage, shard_count) = (shared.get_storage()?, shared.cluster.shard_count);
        let chunk = shared.shard_cache.find_chunk(storage, offset, shard_count)?;
        let split_chunk = || async {
            let length = chunk.through_lsn.0 - chunk.after_lsn.0;
            let plan = storage.plan_committed_read(chunk.after_lsn, length)?;
            assert_eq!(plan.get_interval(), (chunk.after_lsn, chunk.through_lsn));
            shared.shard_cache.split_bytes.fetch_add(plan.payload_bytes, Ordering::Relaxed);
            let is_inline = plan.is_in_memory() && plan.payload_bytes <= MAX_INLINE_BYTES;
            let split = move || split_entries(plan, shard_count);
            if is_inline {
                shared.check_integrity(split())
            } else {
                shared.run_bulk(|_, _| run_in_time_slices(split)).await
            }
        };
        Ok(chunk.batches.get_or_try_init(split_chunk).await?[index as usize].clone())
    }

    fn find_chunk(&self, storage: &Storage, offset: Lsn, shard_count: u32) -> Result<Arc<Chunk>> {
        let chunks = &mut *self.chunks.lock();
        if let Some((_, chunk)) = chunks.by_lsn.range(..=offset).next_back()
            && offset < chunk.through_lsn
            && storage.table.read().get_checkpoint().end_lsn <= chunk.after_lsn.0
        {
            return Ok(chunk.clone());
        }
        let next_lsn = chunks.by_lsn.range(offset..).next().map_or(u64::MAX, |(lsn, _)| lsn.0);
        let plan = storage.plan_committed_read(offset, MAX_CHUNK_BYTES.min(next_lsn - offset.0))?;
        let (after_lsn, through_lsn) = plan.get_interval();
        let size_bytes = plan.payload_bytes + BATCH_OVERHEAD_BYTES * u64::from(shard_count);
        chunks.size_bytes += size_bytes;
        while chunks.size_bytes > CAPACITY_BYTES
            && let Some((lsn, evicted_bytes)) = chunks.eviction_queue.pop_front()
        {
            chunks.by_lsn.remove(&lsn);
            chunks.size_bytes -= evicted_bytes;
        }
        let chunk = Arc::new(Chunk { after_lsn, through_lsn, batches: OnceCell::new() });
        chunks.eviction_queue.push_back((after_lsn, size_bytes));
        chunks.by_lsn.insert(after_lsn, chunk.clone());
        Ok(chunk)
    }
}
