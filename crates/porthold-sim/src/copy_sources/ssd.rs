//! The real SSD tier, on a disk in memory that outlives the node's process and misbehaves.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::DatabaseId;
use porthold_ssd::{DiskFaults, MemoryDisk, SsdConfig, SsdTier};

use crate::context::{Context, trace};
use crate::counting_redo::COUNTING_PAGE_SIZE;
use crate::remote_log::RemoteLog;
use crate::world::World;

/// Each node's disk and its size, by the node's index.
pub(crate) type Disks = Mutex<BTreeMap<usize, (MemoryDisk, u64)>>;

/// Starts the tier of a node, whose engine `counts_records` or not. Must be called inside the runtime of its
/// process.
pub(crate) fn start_ssd_tier(
    world: &World,
    node_index: usize,
    log: RemoteLog,
    counts_records: bool,
) -> Arc<SsdTier> {
    let context = &*world.context;
    let create_disk = || {
        (
            MemoryDisk::new(context.draw(0..=u64::MAX)),
            context.choose(&[160 << 10, 400 << 10, 1 << 20]),
        )
    };
    let (disk, size_bytes) =
        world.disks.lock().entry(node_index).or_insert_with(create_disk).clone();
    damage_disk(context, &disk);
    let faults = draw_disk_faults(context);
    disk.set_faults(faults);
    let mut config = SsdConfig::new(PathBuf::new(), DatabaseId(0), size_bytes);
    if counts_records {
        config.page_size = COUNTING_PAGE_SIZE;
    }
    config.folds_patches = !counts_records;
    config.record_memory_bytes = context.choose(&[0, 700, 700, 2000, 2000, 1 << 20]);
    config.daily_write_bytes = context.choose(&[4 << 20, 1 << 40, 1 << 40, 1 << 40]);
    config.max_queued_bytes = context.choose(&[300, 1 << 20, 1 << 20]);
    config.max_replay_bytes = context.choose(&[0, 1 << 30, 1 << 30]);
    config.journal_interval = context.draw_millis(3..=20);
    trace!(context, "node-{node_index} has {config:?} and {faults:?}");
    let tier = SsdTier::start(Arc::new(disk), config, Arc::new(log), context.draw(0..=u64::MAX));
    Arc::new(tier.expect("valid config"))
}

fn damage_disk(context: &Context, disk: &MemoryDisk) {
    let probability = context.choose(&[0.05, 0.3, 1.0]);
    if context.draw_fault("ssd.power_loss", 0.3) {
        disk.lose_power(probability);
    } else if context.draw_fault("ssd.corrupt_blocks", 0.1) {
        disk.corrupt_blocks(probability);
    } else if context.draw_fault("ssd.old_blocks", 0.15) {
        disk.revert_blocks(probability);
    } else if context.draw_bool(0.3) {
        disk.save_blocks();
    }
}

fn draw_disk_faults(context: &Context) -> DiskFaults {
    if !context.draw_fault("ssd.faulty_disk", 0.4) {
        return DiskFaults { max_jitter: context.draw_millis(0..=1), ..DiskFaults::default() };
    }
    let draw_rate = || context.choose(&[0.0, 0.0, 0.05, 0.3]);
    DiskFaults {
        min_delay: Duration::ZERO,
        max_jitter: Duration::from_millis(context.choose(&[0, 2, 2, 40])),
        read_error_rate: draw_rate(),
        bit_flip_rate: draw_rate(),
        write_error_rate: draw_rate(),
        lost_block_rate: draw_rate(),
    }
}
