//! The faults that the simulation injects between steps.

use std::time::Duration;

use futures::FutureExt;
use porthold_core::{Deadline, Lsn};
use porthold_memory::MemoryPages;

use crate::context::trace;
use crate::engine::Call;
use crate::network::LinkConditions;
use crate::parameters::draw_capacity_bytes;
use crate::restore::MIN_HISTORY_DURATION;
use crate::simulation::Simulation;

const HOUR_MS: i64 = 3_600_000;
/// The last offset puts the ids that are dated in the future into the node's past.
const CLOCK_OFFSETS_MS: [i64; 6] = [0, -100, 100, -25 * HOUR_MS, 25 * HOUR_MS, 1_000_000 * HOUR_MS];

macro_rules! define_faults {
    ($($(#[$doc:meta])* $variant:ident => $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Fault {
            $($(#[$doc])* $variant,)*
        }

        impl Fault {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_faults! {
    Crash => "fault.crash",
    /// A graceful stop, after which the process is replaced.
    Shutdown => "fault.shutdown",
    Pause => "fault.pause",
    /// Cuts one or both directions of some of a node's links.
    Partition => "fault.partition",
    Promote => "fault.promote",
    Resign => "fault.resign",
    /// The log reports a live writer as silent, so that candidates take over from it.
    MissedHeartbeats => "fault.missed_heartbeats",
    ReplayPause => "fault.replay_pause",
    /// Some page copies stop, or restart from an earlier LSN.
    PageLag => "fault.page_lag",
    LogTruncation => "fault.log_truncation",
    CacheWipe => "fault.cache_wipe",
    CacheResize => "fault.cache_resize",
    Prefetch => "fault.prefetch",
    /// Loads the hot pages of another node.
    Prewarm => "fault.prewarm",
    /// The log and the page copies go back to an earlier LSN. Shared memory survives.
    Restore => "fault.restore",
    IdBudgetFull => "fault.id_budget_full",
    /// Sets a node's wall clock ahead of, behind or to the true time. Healing leaves it wrong.
    ClockStep => "fault.clock_step",
}

/// The end of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Repair {
    Restart {
        node_index: usize,
    },
    /// Is due early once the log reaches `lsn`, and so the position of the node's saved cache.
    RestartAtLsn {
        node_index: usize,
        lsn: Lsn,
    },
    Resume {
        node_index: usize,
    },
    Reconnect {
        node_index: usize,
    },
    ResumeReplay {
        node_index: usize,
    },
    CatchUp {
        copy_index: usize,
    },
    FreeIdBudget,
}

impl Simulation {
    pub fn inject_fault(&mut self, fault: Fault) {
        let world = self.world.clone();
        let (context, parameters) = (&world.context, &world.parameters);
        if fault == Fault::Restore && context.now() < world.start_time + MIN_HISTORY_DURATION {
            return;
        }
        let node_index = match context.draw_bool(0.3) {
            true => world.find_writer(),
            false => context.draw_index(parameters.node_count),
        };
        let Some(node) = self.nodes[node_index].as_mut().filter(|node| !node.is_paused) else {
            return;
        };
        trace!(context, "{fault:?} node-{node_index}");
        context.count(fault.name());
        let runtime_guard = node.process.handle().enter();
        let repair_time = context.now() + context.draw_millis(0..=context.choose(&[20, 100, 400]));
        let mut schedule = |repair| self.repairs.push((repair_time, repair));
        match fault {
            Fault::Crash => {
                schedule(Repair::Restart { node_index });
                drop(runtime_guard);
                self.stop_node(node_index);
            }
            Fault::Shutdown => {
                if let Some(compute) = node.engine.as_compute().cloned() {
                    let deadline = Deadline::now() + context.draw_millis(0..=50);
                    tokio::spawn(async move { compute.shut_down(deadline).await });
                    schedule(Repair::Restart { node_index });
                }
            }
            Fault::Pause => {
                node.is_paused = true;
                schedule(Repair::Resume { node_index });
            }
            Fault::Partition => {
                for link in [&node.log_link, &node.page_link, &node.relay_link] {
                    let mut conditions = link.conditions.lock();
                    conditions.drops_requests = context.draw_bool(0.5);
                    conditions.drops_replies = context.draw_bool(0.5);
                }
                schedule(Repair::Reconnect { node_index });
            }
            Fault::Promote => {
                let call =
                    Call { world: node.world.clone(), node_index, engine: node.engine.clone() };
                tokio::spawn(async move { call.run_promotion(call.draw_deadline()).await });
            }
            Fault::Resign => {
                let call =
                    Call { world: node.world.clone(), node_index, engine: node.engine.clone() };
                tokio::spawn(async move { call.run_resignation(call.draw_deadline()).await });
            }
            Fault::MissedHeartbeats => self.heartbeats_ignored_until = repair_time,
            Fault::ReplayPause => {
                if let Some(compute) = node.engine.as_compute() {
                    compute.set_replay_paused(true);
                    schedule(Repair::ResumeReplay { node_index });
                }
            }
            Fault::PageLag => {
                let probability = context.choose(&[0.3, 1.0, 1.0]);
                let rewind_bytes = context.choose(&[0, 0, 300, 10_000]);
                for (copy_index, copy) in world.page_copies.iter().enumerate() {
                    if context.draw_bool(probability) {
                        let lsn =
                            copy.applied_lsn().0.saturating_sub(context.draw(0..=rewind_bytes));
                        trace!(context, "page copy {copy_index} stops at lsn={lsn}");
                        copy.set_applied_limit(Lsn(lsn));
                        schedule(Repair::CatchUp { copy_index });
                    }
                }
            }
            Fault::LogTruncation => {
                let lsn = world.checker.lock().get_past_end_lsn(context.draw_millis(0..=100));
                trace!(context, "log is truncated through lsn={lsn}");
                world.log.truncate(lsn);
            }
            Fault::CacheWipe => node.engine.cache().clear(),
            Fault::CacheResize => {
                node.engine.cache().resize(draw_capacity_bytes(context)).expect("a small size");
            }
            Fault::Prewarm => {
                let cache = node.engine.cache().clone();
                if let Some(source) = &self.nodes[context.draw_index(parameters.node_count)] {
                    let pages = source.engine.cache().list_hot_pages().pages.into_iter().take(64);
                    let concurrency = context.choose(&[1, 8]);
                    tokio::spawn(async move { cache.prewarm(pages, concurrency).await });
                }
            }
            Fault::Restore => {
                drop(runtime_guard);
                self.restore_services();
            }
            Fault::IdBudgetFull => {
                world.checker.lock().set_id_budget_full(true);
                schedule(Repair::FreeIdBudget);
            }
            Fault::ClockStep => {
                let offset_ms = context.choose(&CLOCK_OFFSETS_MS);
                trace!(context, "node-{node_index} has clock offset_ms={offset_ms}");
                context.set_clock_offset(node_index, offset_ms);
            }
            Fault::Prefetch => {
                let pages = (0..context.draw(1..=8)).map(|_| parameters.draw_page(context));
                node.engine.cache().prefetch(pages.collect::<Vec<_>>());
            }
        }
    }

    /// Applies the repairs that are due at `time`.
    pub fn apply_repairs(&mut self, time: Duration) {
        let end_lsn = self.world.log.end_lsn();
        let is_due = |(due_time, repair): &mut (Duration, Repair)| {
            *due_time <= time
                || matches!(*repair, Repair::RestartAtLsn { lsn, .. } if lsn <= end_lsn)
        };
        let due: Vec<_> = self.repairs.extract_if(.., is_due).collect();
        for (_, repair) in due {
            trace!(self.world.context, "{repair:?}");
            match repair {
                Repair::Restart { node_index } | Repair::RestartAtLsn { node_index, .. } => {
                    self.stop_node(node_index);
                    self.start_node(node_index);
                }
                Repair::Resume { node_index } => {
                    if let Some(node) =
                        self.nodes[node_index].as_mut().filter(|node| node.is_paused)
                    {
                        node.is_paused = false;
                        node.process.jump_to(self.world.context.now());
                    }
                }
                Repair::Reconnect { node_index } => self.reset_links(node_index),
                Repair::ResumeReplay { node_index } => {
                    if let Some(node) = &self.nodes[node_index]
                        && let Some(compute) = node.engine.as_compute()
                    {
                        compute.set_replay_paused(false);
                    }
                }
                Repair::FreeIdBudget => self.world.checker.lock().set_id_budget_full(false),
                Repair::CatchUp { copy_index } => {
                    self.world.page_copies[copy_index].clear_applied_limit();
                }
            }
        }
    }

    /// Holds the page copies that have no other fault `page_lag` behind the log.
    pub fn maintain_page_lag(&self) {
        let world = &self.world;
        if world.parameters.page_lag.is_zero() {
            return;
        }
        let lsn = world.checker.lock().get_past_end_lsn(world.parameters.page_lag);
        for (copy_index, copy) in world.page_copies.iter().enumerate() {
            if self.repairs.iter().all(|(_, repair)| *repair != Repair::CatchUp { copy_index }) {
                copy.set_applied_limit(lsn);
            }
        }
    }

    fn reset_links(&self, node_index: usize) {
        if let Some(node) = &self.nodes[node_index] {
            *node.log_link.conditions.lock() = self.link_conditions;
            *node.page_link.conditions.lock() = self.link_conditions;
            *node.relay_link.conditions.lock() = self.link_conditions;
        }
    }

    /// Ends every fault. Only delay remains.
    pub fn heal(&mut self) {
        trace!(self.world.context, "healing");
        let max_delay_ms = self.link_conditions.max_delay_ms;
        self.link_conditions = LinkConditions { max_delay_ms, ..LinkConditions::default() };
        self.heartbeats_ignored_until = Duration::ZERO;
        self.apply_repairs(Duration::MAX);
        self.world.page_copies.iter().for_each(MemoryPages::clear_applied_limit);
        (0..self.nodes.len()).for_each(|node_index| self.reset_links(node_index));
    }
}

impl Call {
    async fn run_resignation(&self, deadline: Deadline) {
        if let Some(compute) = self.engine.as_compute() {
            self.enforce_deadline("resign", deadline, compute.resign(deadline)).await;
        }
    }

    pub async fn run_promotion(&self, deadline: Deadline) {
        let Some(compute) = self.engine.as_compute() else { return };
        let request = match self.world.context.draw_bool(0.8) {
            true => compute.promote(deadline).left_future(),
            false => compute.promote_if_vacant(deadline).right_future(),
        };
        let result = self.enforce_deadline("promote", deadline, request).await;
        trace!(self.world.context, "node-{} promote -> {result:?}", self.node_index);
        self.world.context.count_outcome("promote", &result);
    }
}
