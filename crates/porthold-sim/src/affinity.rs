//! Clients that route queries by page, with the client library's router.

use std::sync::Arc;

use porthold_compute::Position;
use porthold_core::{Error, Lsn, PageId};
use porthold_routing::ErrorClass;
use porthold_routing::ownership::{AffinityRouter, Answer, EXTENT_PAGE_COUNT, FailureCause};
use tokio::time::Instant;

use crate::context::trace;
use crate::world::{World, format_node_name};

const MAX_ATTEMPT_COUNT: usize = 3;
const MEMBERSHIP_CHANGE_PROBABILITY: f64 = 0.1;

pub(crate) struct AffinityClient {
    router: AffinityRouter,
    /// Whether it takes each node for a ready replica, which is unrelated to the node's state.
    is_member: Vec<bool>,
}

impl AffinityClient {
    pub fn new(world: &World) -> Self {
        let mut router = AffinityRouter::new(world.context.draw(0..=u64::MAX));
        let mut is_member = Vec::new();
        for node_index in 0..world.parameters.node_count {
            router.add_replica(&format_node_name(node_index));
            is_member.push(world.context.draw_bool(0.8));
        }
        Self { router, is_member }
    }

    pub fn get_members(&self) -> &[bool] {
        &self.is_member
    }

    /// Runs a query that has a key or is routed step by step, and returns the LSN of each answered step.
    pub async fn run_query(&mut self, world: &Arc<World>, token: Lsn) -> Vec<Lsn> {
        let World { context, parameters, .. } = &**world;
        if context.draw_bool(MEMBERSHIP_CHANGE_PROBABILITY) {
            self.is_member[context.draw_index(parameters.node_count)] = context.draw_bool(0.8);
        }
        let routes_each_step = context.draw_bool(0.5);
        let mut position = Position::Min(token);
        let mut node_index = None;
        let mut lsns = Vec::new();
        for _ in 0..context.draw(1..=3) {
            let page = parameters.draw_page(context);
            // A run has few pages, which would otherwise share one extent.
            let key = PageId(page.0.wrapping_mul(EXTENT_PAGE_COUNT));
            let mut first_index = node_index;
            if routes_each_step || node_index.is_none() {
                let is_ready = |index: usize| self.is_member[index];
                first_index = self.router.choose_replica(key, node_index, Instant::now(), is_ready);
            }
            let Some(first_index) = first_index else { break };
            let Some((index, lsn)) = self.read_page(world, first_index, position, page, key).await
            else {
                break;
            };
            if node_index.is_some_and(|last_index| last_index != index) {
                context.count("affinity.moved_step");
            }
            node_index = Some(index);
            position = Position::At(lsn);
            lsns.push(lsn);
        }
        lsns
    }

    /// Reads `page` on node `node_index` or its successors for `key`, and returns who answered, and the LSN.
    async fn read_page(
        &mut self,
        world: &Arc<World>,
        mut node_index: usize,
        position: Position,
        page: PageId,
        key: PageId,
    ) -> Option<(usize, Lsn)> {
        let context = &world.context;
        for _ in 0..MAX_ATTEMPT_COUNT {
            trace!(context, "a client routes key={key} to node-{node_index}");
            let sent_at = Instant::now();
            let mut result = None;
            if let Some(endpoint) = world.get_endpoint(node_index) {
                let timeout = world.draw_timeout();
                result = endpoint.call(world, timeout, move |it| it.run_step(position, page)).await;
            }
            let cause = match result {
                Some(Ok(lsn)) => {
                    let is_newest_lsn = !matches!(position, Position::At(_));
                    self.record_answer(world, node_index, Answer { lsn, is_newest_lsn, sent_at });
                    return Some((node_index, lsn));
                }
                None | Some(Err(Error::Timeout { .. })) => FailureCause::Stalled,
                Some(Err(error)) if ErrorClass::from(&error).is_retryable() => {
                    FailureCause::Refused
                }
                Some(Err(_)) => return None,
            };
            self.router.record_failure(node_index, cause, Instant::now());
            let is_eligible = |index: usize| index != node_index && self.is_member[index];
            node_index = self.router.find_successor(key, is_eligible)?;
            context.count("affinity.failover");
        }
        None
    }

    fn record_answer(&mut self, world: &World, node_index: usize, answer: Answer) {
        let was_bypassed = self.router.is_bypassed(node_index);
        self.router.record_answer(node_index, answer, Instant::now());
        if was_bypassed && !self.router.is_bypassed(node_index) {
            world.context.count("affinity.recovery");
        }
    }
}
