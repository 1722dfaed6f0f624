//! Client sessions. They run outside the computes, so they survive crashes and retry elsewhere.

use std::sync::Arc;
use std::time::Duration;

use porthold_compute::{Position, Transaction};
use porthold_core::{Error, LogService, Lsn, Result};
use tokio::time::sleep;

use crate::affinity::AffinityClient;
use crate::context::require;
use crate::engine::{Call, ClientTimeout, Endpoint};
use crate::world::World;

const ROUTED_QUERY_PROBABILITY: f64 = 0.15;

pub(crate) struct Session {
    world: Arc<World>,
    session_index: usize,
    transaction_count: u64,
    /// The highest LSN that the session has seen.
    token: Lsn,
    /// Earlier transactions, to send again.
    history: Vec<Transaction>,
    /// Each has its own view of the membership.
    affinity_clients: [AffinityClient; 2],
}

impl Session {
    pub fn new(world: Arc<World>, session_index: usize) -> Self {
        let history = world.checker.lock().list_inherited_transactions();
        let affinity_clients = [AffinityClient::new(&world), AffinityClient::new(&world)];
        Self {
            world,
            session_index,
            transaction_count: 0,
            token: Lsn(0),
            history,
            affinity_clients,
        }
    }

    /// Sends requests until the simulated time `end_time`.
    pub async fn run(mut self, end_time: Duration) {
        let world = self.world.clone();
        let (context, parameters) = (&world.context, &world.parameters);
        while context.now() < end_time && !world.has_ended() {
            if context.draw_bool(parameters.commit_probability) {
                self.send_write().await;
            } else if context.draw_bool(ROUTED_QUERY_PROBABILITY) {
                self.send_routed_query().await;
            } else {
                self.send_query().await;
            }
            sleep(context.draw_millis(1..=parameters.max_think_time_ms)).await;
        }
    }

    /// Draws an LSN that is recent, old, inside a record, near the horizon or in the future.
    fn draw_lsn(&self) -> Lsn {
        let (context, checker) = (&self.world.context, self.world.checker.lock());
        let end_lsn = self.world.log.end_lsn();
        match context.draw(0..=9) {
            0 => Lsn(context.draw(0..=end_lsn.0 + 200)),
            1 => Lsn((checker.get_horizon(end_lsn).0 + context.draw(0..=2)).saturating_sub(1)),
            2 | 3 => Lsn(context.draw(checker.get_horizon(end_lsn).0..=end_lsn.0)),
            4 => self.token,
            _ => checker.get_past_end_lsn(context.draw_millis(0..=60)),
        }
    }

    /// Returns 0 or, in every other session, a token that the last restore has dropped.
    fn choose_old_token(&self) -> Lsn {
        match self.session_index % 2 {
            0 => self.world.log.get_lineage().gaps().get_end_lsn(),
            _ => Lsn(0),
        }
    }

    async fn send_query(&mut self) {
        let World { context, parameters, .. } = &*self.world;
        let Some(endpoint) = self.world.get_endpoint(context.draw_index(parameters.node_count))
        else {
            return;
        };
        let position = match context.draw(0..=9) {
            0..=2 => Position::Latest,
            3..=5 => Position::Min(self.token),
            6 => Position::Min(self.choose_old_token()),
            _ => Position::At(self.draw_lsn()),
        };
        let query = endpoint
            .call(&self.world, self.world.draw_timeout(), move |call| call.run_query(position));
        if let Some(Some(lsn)) = query.await {
            self.token = self.token.max(lsn);
        }
    }

    async fn send_routed_query(&mut self) {
        let context = &self.world.context;
        let [first, second] = &self.affinity_clients;
        if first.get_members() != second.get_members() {
            context.count("affinity.disagreement");
        }
        let client = &mut self.affinity_clients[context.draw_index(2)];
        // A client also serves new sessions, which accept a replica that lags.
        let token = context.choose(&[self.token, self.token, Lsn(0)]);
        let lsns = client.run_query(&self.world, token).await;
        let Some(&lsn) = lsns.first() else { return };
        require!(context, lsn >= token, "P3: a routed query with token={token} read at lsn={lsn}");
        require!(context, lsns.iter().all(|&it| it == lsn), "P1: one query read at lsns={lsns:?}");
        self.token = self.token.max(lsn);
    }

    fn draw_transaction(&mut self) -> Transaction {
        self.transaction_count += 1;
        self.world.draw_transaction(self.session_index, self.transaction_count)
    }

    async fn send_write(&mut self) {
        let world = self.world.clone();
        let context = &world.context;
        match (context.draw(0..=19), world.draw_compute()) {
            (_, None) => {}
            (0, Some(endpoint)) => {
                let lsn = self.draw_lsn();
                endpoint
                    .call(&world, self.world.draw_timeout(), move |call| call.run_pin(lsn))
                    .await;
            }
            (1 | 2, Some(endpoint)) => {
                let batch: Vec<_> =
                    (0..context.draw(2..=6)).map(|_| self.draw_transaction()).collect();
                let timeout = self.world.draw_timeout();
                match context.draw_bool(0.5) {
                    true => endpoint.call(&world, timeout, |call| call.run_pipeline(batch)).await,
                    false => endpoint.call(&world, timeout, |call| call.run_chain(batch)).await,
                };
            }
            (3 | 4, _) if !self.history.is_empty() => {
                let mut transaction = self.history[context.draw_index(self.history.len())].clone();
                if world.checker.lock().has_outcome(&transaction)
                    && context.draw_fault("client.reused_id", 0.3)
                {
                    transaction.operations.push(transaction.operations[0].clone());
                }
                context.count("client.late_resend");
                world.send_commit(&transaction).await;
            }
            (5..=9, _) if world.parameters.has_write_lock => world.send_locked_commit().await,
            _ => self.settle_new_commit().await,
        }
    }

    /// Sends a new transaction, and again while its outcome is open.
    async fn settle_new_commit(&mut self) {
        let transaction = self.draw_transaction();
        let (world, context) = (&self.world, &self.world.context);
        if context.draw_fault("client.late_first_attempt", 0.15) {
            tokio::spawn(world.clone().send_late_attempt(transaction.clone()));
        }
        for _ in 0..4 {
            let result = if context.draw_fault("client.concurrent_resend", 0.1) {
                let attempts = (world.send_commit(&transaction), world.send_commit(&transaction));
                futures::join!(attempts.0, attempts.1).1
            } else {
                world.send_commit(&transaction).await
            };
            match result {
                Some(Ok(lsn)) => {
                    self.token = self.token.max(lsn);
                    break;
                }
                Some(Err(Error::Conflict { .. } | Error::Expired(_))) => break,
                _ => sleep(context.draw_millis(1..=20)).await,
            }
            context.count("client.retry");
        }
        self.history.push(transaction);
    }
}

impl World {
    pub fn draw_timeout(&self) -> ClientTimeout {
        let World { context, parameters, .. } = self;
        match context.draw_fault("client.cancel", parameters.cancel_probability) {
            true => ClientTimeout::Cancel(context.draw_millis(0..=8)),
            false => ClientTimeout::Detach(context.draw_millis(10..=100)),
        }
    }

    /// Returns the writer, or sometimes another compute, which may be a deposed primary.
    pub fn draw_compute(&self) -> Option<Endpoint> {
        let World { context, parameters, .. } = self;
        self.get_endpoint(match context.draw_bool(0.2) {
            true => context.draw_index(parameters.compute_count),
            false => self.find_writer(),
        })
    }

    async fn send_commit(self: &Arc<Self>, transaction: &Transaction) -> Option<Result<Lsn>> {
        let transaction = transaction.clone();
        let serve =
            |call: Call| async move { call.run_commit(&transaction, call.draw_deadline()).await };
        self.draw_compute()?.call(self, self.draw_timeout(), serve).await
    }

    /// Delivers a first attempt that the network has held while its client resends the id.
    async fn send_late_attempt(self: Arc<Self>, transaction: Transaction) {
        let (context, first_epoch) = (&self.context, self.log.get_status().epoch);
        sleep(context.draw_millis(1..=context.choose(&[20, 100, 400]))).await;
        let is_settled = self.checker.lock().has_outcome(&transaction);
        let event = match self.log.get_status().epoch > first_epoch {
            true => "late_attempt.after_failover",
            false => "late_attempt",
        };
        if let Some(result) = self.send_commit(&transaction).await.filter(|_| is_settled) {
            context.count_outcome(event, &result);
        }
    }
}
