//! The scheduler of one run.

use std::sync::Arc;
use std::time::Duration;

use crate::context::{Context, Coverage, trace};
use crate::faults::Repair;
use crate::liveness::check_liveness;
use crate::network::LinkConditions;
use crate::node::Node;
use crate::parameters::Parameters;
use crate::process::Process;
use crate::sessions::Session;
use crate::world::World;

/// How long the log waits for a heartbeat before it reports the writer as inactive.
const WRITER_SILENCE: Duration = Duration::from_millis(60);

pub(crate) struct Simulation {
    pub world: Arc<World>,
    /// `None` while a node is down.
    pub nodes: Vec<Option<Node>>,
    pub repairs: Vec<(Duration, Repair)>,
    /// The conditions of a link that has no partition.
    pub link_conditions: LinkConditions,
    pub heartbeats_ignored_until: Duration,
    last_heartbeat: Duration,
    last_epoch: porthold_core::Epoch,
    /// Runs the services, the messages in flight and the client sessions. It never fails.
    services: Process,
    /// The counters of the nodes that have stopped.
    coverage: Coverage,
}

impl Simulation {
    /// Runs the seed of `context` to its end or its first violation, and returns its coverage.
    pub fn run(context: Arc<Context>) -> Coverage {
        let parameters = Parameters::draw(&context);
        trace!(context, "{parameters:?}");
        let mut simulation = Self {
            nodes: (0..parameters.node_count).map(|_| None).collect(),
            repairs: Vec::new(),
            link_conditions: parameters.link_conditions,
            heartbeats_ignored_until: Duration::ZERO,
            last_heartbeat: Duration::ZERO,
            last_epoch: Default::default(),
            services: Process::new(Duration::ZERO),
            coverage: Coverage::new(),
            world: Arc::new(World::new(context.clone(), parameters)),
        };
        (0..simulation.nodes.len()).for_each(|node_index| simulation.start_node(node_index));
        simulation.run_workload();
        simulation.heal();
        simulation.wait_for_diverged_nodes();
        let check = simulation.services.handle().spawn(check_liveness(simulation.world.clone()));
        while !check.is_finished() && !context.has_violation() {
            simulation.run_step();
        }
        (0..simulation.nodes.len()).for_each(|node_index| simulation.stop_node(node_index));
        simulation.coverage.extend(context.get_coverage());
        simulation.coverage
    }

    /// Starts the clients of the current history.
    pub fn start_sessions(&self) {
        let Parameters { session_count, duration, .. } = *self.world.parameters;
        for index in 0..session_count {
            let session_index = self.world.restore_count * session_count + index;
            let session = Session::new(self.world.clone(), session_index);
            self.services.handle().spawn(session.run(duration));
        }
    }

    fn run_workload(&mut self) {
        let world = self.world.clone();
        let World { context, parameters, .. } = &*world;
        self.start_sessions();
        let mut next_fault_time = context.draw_millis(0..=100);
        while context.now() < parameters.duration && !context.has_violation() {
            while next_fault_time <= context.now() && !parameters.faults.is_empty() {
                self.inject_fault(context.choose(&parameters.faults));
                next_fault_time += context.draw_millis(0..=parameters.max_fault_interval_ms);
            }
            self.replace_diverged_nodes();
            self.apply_repairs(context.now());
            self.maintain_page_lag();
            self.run_step();
        }
    }

    /// Advances every process by one step, in a random order.
    pub fn run_step(&mut self) {
        let World { context, parameters, checker, .. } = &*self.world;
        context.advance_time(context.draw_millis(1..=parameters.max_step_ms));
        let running_nodes = self.nodes.iter_mut().flatten().filter(|node| !node.is_paused);
        let mut processes: Vec<_> = running_nodes.map(|node| &mut node.process).collect();
        processes.push(&mut self.services);
        while !processes.is_empty() {
            processes.swap_remove(context.draw_index(processes.len())).run_until(context.now());
        }
        checker.lock().follow_log();
        self.detect_writer_silence();
    }

    fn detect_writer_silence(&mut self) {
        let (now, status) = (self.world.context.now(), self.world.log.get_status());
        let is_heard = (self.nodes.iter().flatten()).any(|node| {
            Arc::ptr_eq(&node.world, &self.world) && node.is_heartbeating(status.epoch)
        });
        if is_heard || status.epoch != std::mem::replace(&mut self.last_epoch, status.epoch) {
            self.last_heartbeat = now;
        }
        let is_active = status.writer.is_some()
            && now < self.last_heartbeat + WRITER_SILENCE
            && now >= self.heartbeats_ignored_until;
        if is_active != status.is_writer_active {
            self.world.log.set_writer_active(is_active);
        }
    }

    pub fn start_node(&mut self, node_index: usize) {
        let node =
            Node::start(&self.world, node_index, self.services.handle(), self.link_conditions);
        self.nodes[node_index] = Some(node);
    }

    pub fn stop_node(&mut self, node_index: usize) {
        let Some(node) = self.nodes[node_index].take() else { return };
        let endpoint = node.world.endpoints.lock()[node_index].take();
        endpoint.expect("a running node has one").crashed.set(()).expect("a process crashes once");
        node.world.checker.lock().forget_node(node_index);
        node.collect_coverage(&mut self.coverage);
        // Dropping a holder of the write lock evaluates commits, unless the driver is dropped first.
        // The seed does not fix that order, so they must draw no refusal.
        node.log_link.conditions.lock().refusal_probability = 0.0;
    }
}
