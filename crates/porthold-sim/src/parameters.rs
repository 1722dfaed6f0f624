//! The configuration of one run, drawn from its seed.
//!
//! Each run disables a random subset of the faults and features. A run with all of them enabled
//! would spend its time recovering, and seldom reach the states that need a long quiet period.

use std::time::Duration;

use porthold_cache::{CacheConfig, LastWrittenKind};
use porthold_compute::{ComputeConfig, StartRole};
use porthold_core::{PAGE_SIZE, PageId, REMEMBERED_COMMIT_IDS, SEARCHABLE_DATED_IDS};
use porthold_memory::LogOptions;

use crate::context::Context;
use crate::faults::Fault;
use crate::ids::IdKind;
use crate::network::LinkConditions;
use crate::world::format_node_name;

/// This seed and all higher ones have relays, shared memory, SSD tiers and peer reads together. A lower one
/// draws each of them independently.
pub const FIRST_EVERY_TIER_SEED: u64 = 1_000_000_000;

/// The longest step of the scheduler, and so the most by which two processes' clocks differ.
pub(crate) const MAX_STEP: Duration = Duration::from_millis(4);

#[derive(Debug)]
pub(crate) struct Parameters {
    /// How long clients run and faults are injected.
    pub duration: Duration,
    pub max_step_ms: u64,
    /// The pages that the workload uses, `page_stride` apart.
    pub pages: Vec<PageId>,
    pub page_stride: u64,
    pub page_count: u64,
    pub fill_seed: Option<u64>,
    pub has_shared_memory: bool,
    /// Whether the computes relay the log to each other.
    pub has_relays: bool,
    pub has_copy_sources: bool,
    /// Whether each node has an SSD tier, whose disk outlives its processes.
    pub has_ssd: bool,
    /// Whether some writers use the write lock.
    pub has_write_lock: bool,
    /// How far the page copies stay behind the log, besides their faults.
    pub page_lag: Duration,
    pub log_options: LogOptions,
    pub max_staleness: Duration,
    pub retention: Duration,
    /// Nodes below this index are computes, and the others are caches without a compute.
    pub compute_count: usize,
    pub node_count: usize,
    pub session_count: usize,
    pub max_think_time_ms: u64,
    pub commit_probability: f64,
    pub id_kinds: &'static [IdKind],
    pub hot_page_probability: f64,
    pub discard_probability: f64,
    pub large_write_probability: f64,
    pub cancel_probability: f64,
    /// The probability that a cache with no compute skips ahead, for each change that it applies.
    pub skip_probability: f64,
    pub link_conditions: LinkConditions,
    pub faults: Vec<Fault>,
    pub max_fault_interval_ms: u64,
}

impl Parameters {
    pub fn draw(context: &Context) -> Self {
        let page_stride = context.choose(&[1, 1, 1, 3, 1000, 70_001]);
        let first_page = context.choose(&[0, 0, 65_530, 389_000_000]);
        let pages: Vec<_> = (0..context.choose(&[2, 2, 5, 5, 12, 12, 12, 40, 40, 250]))
            .map(|index| PageId(first_page + index * page_stride))
            .collect();
        let draw_tier =
            |probability| context.seed >= FIRST_EVERY_TIER_SEED || context.draw_bool(probability);
        let has_relays = draw_tier(0.25);
        let compute_count = context.draw(if has_relays { 3..=6 } else { 1..=3 }) as usize;
        let has_shared_memory = draw_tier(0.3);
        let has_ssd = draw_tier(0.2);
        let fault_probability = context.choose(&[0.15, 0.5]);
        let mut faults = Fault::ALL.to_vec();
        faults.retain(|_| context.draw_bool(fault_probability));
        faults.extend((has_shared_memory || has_ssd).then_some(Fault::Crash));
        // A saved cache or a relay seldom meets another history unless the run has no other fault.
        let only_restores = (has_shared_memory || has_ssd || has_relays) && context.draw_bool(0.3);
        if only_restores {
            faults = vec![Fault::Restore];
        }
        let draw_probability = |probability| context.choose(&[0.0, 0.0, probability]);
        Self {
            duration: match only_restores {
                true => Duration::from_millis(1500),
                false => context.draw_millis(100..=context.choose(&[400, 800, 2500])),
            },
            max_step_ms: context.choose(&[1, 2, MAX_STEP.as_millis() as u64]),
            page_count: first_page + pages.len() as u64 * page_stride,
            pages,
            page_stride,
            fill_seed: context.draw_bool(0.5).then(|| context.draw(0..=u64::MAX)),
            has_shared_memory,
            has_relays,
            has_ssd,
            has_copy_sources: draw_tier(0.3),
            has_write_lock: context.draw_bool(0.25),
            page_lag: context.draw_millis(0..=context.choose(&[0, 0, 30, 200, 5000])),
            log_options: LogOptions {
                supports_page_changes: context.draw_bool(0.75),
                supports_changed_pages: context.draw_bool(0.75),
                folds_page_changes: context.draw_bool(0.5),
                segment_bytes: context.choose(&[100, 1000, 20_000]),
                max_batch_records: context.choose(&[1, 3, 1024]),
                commit_id_limit: context.choose(&[3, 16, REMEMBERED_COMMIT_IDS]),
                dated_id_limit: context.choose(&[0, 20, SEARCHABLE_DATED_IDS]),
                seed: 0,
            },
            max_staleness: Duration::from_millis(context.choose(&[60, 200, 5000])),
            retention: Duration::from_millis(context.choose(&[20, 100, 60_000])),
            compute_count,
            node_count: compute_count + context.draw(only_restores.into()..=1) as usize,
            session_count: context.draw(2..=12) as usize,
            max_think_time_ms: context.choose(&[2, 10, 30]),
            commit_probability: context.choose(&[0.1, 0.4, 0.7]),
            id_kinds: context.choose(&[
                &[IdKind::Undated, IdKind::Since, IdKind::UuidV7, IdKind::Lsn][..],
                &[IdKind::Undated, IdKind::Since, IdKind::UuidV7, IdKind::Lsn],
                &[IdKind::Undated],
                &[IdKind::Since],
                &[IdKind::UuidV7],
                &[IdKind::Lsn],
            ]),
            hot_page_probability: context.choose(&[0.0, 0.3, 0.7]),
            discard_probability: context.choose(&[0.0, 0.01, 0.1]),
            large_write_probability: draw_probability(0.2),
            cancel_probability: draw_probability(0.2),
            skip_probability: context.choose(&[0.0, 0.005, 0.05]),
            link_conditions: LinkConditions {
                max_delay_ms: context.choose(&[0, 1, 3, 3, 10]),
                stall_probability: draw_probability(0.02),
                loss_probability: draw_probability(0.05),
                duplicate_probability: draw_probability(0.2),
                refusal_probability: draw_probability(0.05),
                mismatch_probability: draw_probability(0.05),
                wrong_hint_probability: draw_probability(0.3),
                ..LinkConditions::default()
            },
            faults,
            max_fault_interval_ms: context.choose(&[15, 80, 300]),
        }
    }

    /// Returns whether the computes read each other's caches. A peer seldom meets another history unless
    /// the run has only restores.
    pub fn has_peers(&self) -> bool {
        self.has_copy_sources || matches!(self.faults[..], [Fault::Restore])
    }

    pub fn draw_page(&self, context: &Context) -> PageId {
        let is_hot = context.draw_bool(self.hot_page_probability);
        context.choose(if is_hot { &self.pages[..2] } else { &self.pages })
    }

    pub fn draw_compute_config(&self, context: &Context, node_index: usize) -> ComputeConfig {
        let mut config = ComputeConfig::new(&format_node_name(node_index), self.page_count);
        config.cache = draw_cache_config(context);
        config.start_role = match node_index {
            0 => StartRole::PrimaryIfVacant,
            _ => context.choose(&[StartRole::Replica, StartRole::PrimaryIfLastWriter]),
        };
        config.is_candidate = context.draw_bool(0.4);
        config.use_log_index = context.draw_bool(0.85);
        config.max_staleness = self.max_staleness;
        config.retention = self.retention;
        config.retention_interval = context.draw_millis(5..=50);
        config.status_interval = context.draw_millis(10..=50);
        config.takeover_delay = context.draw_millis(0..=50);
        config.max_bytes_in_flight = context.choose(&[300, 20_000, 1 << 20]);
        config.max_appends_in_flight = context.choose(&[1, 2, 8]);
        config.max_replay_lag_bytes = context.choose(&[500, 5000, 1 << 30]);
        config.remembered_commit_ids = self.log_options.commit_id_limit;
        config
    }
}

pub(crate) fn draw_capacity_bytes(context: &Context) -> u64 {
    context.choose(&[0, 1, 2, 3, 4, 6, 10, 24, 40, 128, 400]) * PAGE_SIZE as u64
}

pub(crate) fn draw_cache_config(context: &Context) -> CacheConfig {
    // No `..Default::default()`: a new setting must be added here before this compiles.
    CacheConfig {
        preallocate: false,
        capacity_bytes: draw_capacity_bytes(context),
        log_memory_bytes: context.choose(&[0, 500, 4000, 50_000, 1 << 20]),
        page_size: PAGE_SIZE,
        last_written: match context.draw_bool(0.7) {
            true => LastWrittenKind::Window,
            false => LastWrittenKind::GlobalFloor { entry_count: context.choose(&[1, 2, 4, 64]) },
        },
        roll_forward: context.draw_bool(0.75),
        readahead: context.draw_bool(0.75),
        whole_fetches_per_second: context.choose(&[0, 0, 2, 500]),
        // The path is added after the configuration is traced, because it differs between runs.
        shared_memory: None,
        seed: context.draw(0..=u64::MAX),
    }
}
