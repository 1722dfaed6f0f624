//! The fault that replaces the services with an old copy of their disks (invariants 12 and 15).
//!
//! Each history has its own [`World`]. The nodes that keep running, and their clients, stay in the
//! old one and are checked against it.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::Lsn;

use crate::context::trace;
use crate::faults::Repair;
use crate::liveness::RECOVERY_LIMIT;
use crate::simulation::Simulation;

/// The time that a history has to grow before it is replaced.
pub(crate) const MIN_HISTORY_DURATION: Duration = Duration::from_millis(250);

impl Simulation {
    pub fn restore_services(&mut self) {
        let context = self.world.context.clone();
        let lsn = match context.draw_fault("restore.empty_log", 0.1) {
            true => Lsn(0),
            false => {
                let age = context.draw_millis(0..=context.choose(&[10, 40, 40, 150]));
                self.world.checker.lock().get_past_end_lsn(age)
            }
        };
        let lost_lsn = self.world.log.end_lsn();
        // A short gap need not cover the lost LSNs, and fits within the byte limit of a batch.
        let above_lsn = (context.draw_fault("restore.marked", 0.4))
            .then(|| Lsn(lsn.0 + context.draw(0..=context.choose(&[100, 10_000, 1 << 45]))));
        trace!(context, "services are restored to lsn={lsn} with above_lsn={above_lsn:?}");
        self.world = Arc::new(self.world.restore(lsn, above_lsn));
        self.start_sessions();
        // Until a primary opens an epoch, relays of both histories send the same epoch id.
        let is_primary_late =
            self.world.parameters.has_relays && context.draw_fault("restore.late_primary", 0.5);
        for node_index in 0..self.nodes.len() {
            let Some(node) = &self.nodes[node_index] else { continue };
            if node.engine.as_compute().is_some() && context.draw_bool(0.3) {
                // Until the log is reachable, only relays of the new history can answer it.
                if context.draw_fault("restore.unreachable_log", 0.5) {
                    node.log_link.conditions.lock().drops_requests = true;
                    let repair_time = context.now() + context.draw_millis(0..=400);
                    self.repairs.push((repair_time, Repair::Reconnect { node_index }));
                }
                continue;
            }
            self.stop_node(node_index);
            // Node 0 becomes the primary, unless it is late.
            if is_primary_late && node_index == 0 {
                let restart_time = context.now() + context.draw_millis(100..=400);
                self.repairs.push((restart_time, Repair::Restart { node_index }));
            } else if !is_primary_late && node_index > 0 && context.draw_bool(0.8) {
                let repair = Repair::RestartAtLsn { node_index, lsn: lost_lsn };
                self.repairs.push((context.now() + Duration::from_secs(1), repair));
            } else {
                self.schedule_restart(node_index);
            }
        }
    }

    fn schedule_restart(&mut self, node_index: usize) {
        let context = &self.world.context;
        let delay = context.draw_millis(0..=context.choose(&[5, 5, 5, 200]));
        self.repairs.push((context.now() + delay, Repair::Restart { node_index }));
    }

    fn list_diverged_nodes(&self) -> Vec<usize> {
        let is_diverged = |index: &usize| {
            self.nodes[*index].as_ref().is_some_and(|node| !Arc::ptr_eq(&node.world, &self.world))
        };
        (0..self.nodes.len()).filter(is_diverged).collect()
    }

    /// Replaces, after a delay, the computes of an old history that have stopped by themselves.
    pub fn replace_diverged_nodes(&mut self) {
        for node_index in self.list_diverged_nodes() {
            let node = self.nodes[node_index].as_ref().expect("the node is running");
            let restart = Repair::Restart { node_index };
            if node.engine.as_compute().is_some_and(|compute| compute.is_stopped())
                && self.repairs.iter().all(|(_, repair)| *repair != restart)
            {
                self.world.context.count("restore.compute_stopped");
                self.schedule_restart(node_index);
            }
        }
    }

    /// Runs the healed cluster until every compute of an old history has stopped and been replaced.
    pub fn wait_for_diverged_nodes(&mut self) {
        let context = self.world.context.clone();
        let limit = context.now() + RECOVERY_LIMIT;
        while let Some(node_index) = self.list_diverged_nodes().first() {
            if context.now() >= limit || context.has_violation() {
                let text = format!("invariant 12: node-{node_index} still runs after a restore");
                return context.report_violation(text);
            }
            self.run_step();
            self.replace_diverged_nodes();
            self.apply_repairs(Duration::MAX);
        }
    }
}
