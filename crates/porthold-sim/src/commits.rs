//! The write side of the workload.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use porthold_compute::{CommitOrder, Compute, Operation, Transaction};
use porthold_core::{Deadline, Error, Lsn, PAGE_SIZE, PageId, PageRange, Result};
use tokio::time::sleep;

use crate::context::{require, trace};
use crate::engine::Call;
use crate::world::World;

/// The offsets of the counters. They overlap one another and the writes.
const COUNTER_OFFSETS: [usize; 4] = [0, 8, 12, PAGE_SIZE - 8];
/// No history reaches this LSN, even after restores.
const UNISSUED_LSN: Lsn = Lsn(1 << 60);

impl World {
    /// Draws a transaction whose checks pass on a recent state, so that some pass and some fail.
    pub fn draw_transaction(&self, session_index: usize, number: u64) -> Transaction {
        let (context, mut id) = (&self.context, self.draw_id(session_index, number));
        let checker = self.checker.lock();
        let recent_lsn = checker.acknowledged_lsn();
        let draw_operation = |_| {
            let page = self.parameters.draw_page(context);
            let offset = context.choose(&COUNTER_OFFSETS);
            let counter = &checker.model().get_version(page, recent_lsn).1[offset..offset + 8];
            if context.draw_fault("commit.discard", self.parameters.discard_probability) {
                let count = context.draw(1..=4) * self.parameters.page_stride;
                let count = count.min(self.parameters.page_count - page.0);
                return Operation::Discard { range: PageRange { first: page, count } };
            }
            match context.draw(0..=15) {
                0 => Operation::Check { page, offset, bytes: Bytes::copy_from_slice(counter) },
                1 => {
                    let minimum = i64::from_le_bytes(counter.try_into().expect("8 bytes"));
                    Operation::CheckMin { page, offset, minimum }
                }
                2 => Operation::CheckLsn { page, lsn: recent_lsn },
                3 => Operation::Add { page, offset, delta: context.draw(0..=u64::MAX) as i64 },
                4..=9 => Operation::Add { page, offset, delta: context.draw(0..=20) as i64 - 10 },
                _ => {
                    let is_large = context.draw_bool(self.parameters.large_write_probability);
                    let length = context.draw(1..=if is_large { PAGE_SIZE as u64 } else { 48 });
                    let offset = (context.draw(0..=64) as usize).min(PAGE_SIZE - length as usize);
                    let pattern = context.draw(0..=u64::MAX).to_le_bytes();
                    let bytes = pattern.into_iter().cycle().take(length as usize).collect();
                    Operation::Write { page, offset, bytes }
                }
            }
        };
        let mut operations: Vec<_> = (0..context.draw(1..=5)).map(draw_operation).collect();
        if context.draw_fault("commit.bulk", self.parameters.large_write_probability / 4.0) {
            // Enough pages to overflow a bucket of the last-written index.
            let bytes = Bytes::copy_from_slice(&context.draw(0..=u64::MAX).to_le_bytes());
            let pages = self.parameters.pages.iter().filter(|_| context.draw_bool(0.6));
            operations.extend(pages.map(|&page| Operation::Write {
                page,
                offset: 0,
                bytes: bytes.clone(),
            }));
        }
        if context.draw_bool(0.01) {
            match &mut id.since {
                Some(since) => *since = UNISSUED_LSN,
                None => operations.push(Operation::CheckLsn { page: PageId(0), lsn: UNISSUED_LSN }),
            }
        }
        Transaction { operations, ..id }
    }
}

impl Call {
    pub fn get_compute(&self) -> &Compute {
        self.engine.as_compute().expect("clients send writes only to computes")
    }

    /// Runs `request`, which commits `transaction`, and checks its outcome.
    async fn observe_commit(
        &self,
        transaction: &Transaction,
        deadline: Deadline,
        request: impl Future<Output = Result<Lsn>>,
    ) -> Result<Lsn> {
        let (world, node_index) = (&self.world, self.node_index);
        let start = world.checker.lock().start_commit(node_index, transaction);
        trace!(world.context, "node-{node_index} commit {:?}", transaction.id);
        let result = self.enforce_deadline("commit", deadline, request).await;
        trace!(world.context, "node-{node_index} commit {:?} -> {result:?}", transaction.id);
        world.context.count_outcome("commit", &result);
        world.checker.lock().check_commit(start, transaction, &result);
        result
    }

    pub async fn run_commit(&self, transaction: &Transaction, deadline: Deadline) -> Result<Lsn> {
        let request = self.get_compute().commit(transaction.clone(), deadline);
        self.observe_commit(transaction, deadline, request).await
    }

    /// Commits `transactions` as one pipelined connection does, and checks their order.
    pub async fn run_pipeline(self, transactions: Vec<Transaction>) {
        let mut order = CommitOrder::default();
        let commits = transactions.iter().map(|transaction| {
            let deadline = self.draw_deadline();
            let request =
                self.get_compute().commit_after(&mut order, transaction.clone(), deadline);
            self.observe_commit(transaction, deadline, request)
        });
        let lsns: Vec<Lsn> = join_all(commits).await.into_iter().flatten().collect();
        self.world.context.count("commit.pipeline");
        require!(self.world.context, lsns.is_sorted(), "pipelined commits have LSNs {lsns:?}");
    }

    /// Commits `transactions` as one chain, in which each depends on the one before it.
    pub async fn run_chain(self, transactions: Vec<Transaction>) {
        let Ok(chain) = self.get_compute().begin_chain() else { return };
        // The lock is fair, so the transactions are submitted in order.
        let (chain, deadline) = (&tokio::sync::Mutex::new(Some(chain)), self.draw_deadline());
        for pair in transactions.windows(2) {
            self.world.checker.lock().add_dependency(&pair[1], &pair[0]);
        }
        let commits = transactions.iter().map(|transaction| {
            self.observe_commit(transaction, deadline, async move {
                let mut slot = chain.lock().await;
                let mut chain = slot.take().ok_or(Error::Unavailable("the chain ended".into()))?;
                let pending = chain.submit(transaction.clone(), deadline).await?;
                *slot = Some(chain);
                drop(slot);
                pending.wait().await
            })
        });
        join_all(commits).await;
        self.world.context.count("commit.chain");
    }

    /// Pins `lsn`, and later renews the pin, removes it or lets it expire.
    pub async fn run_pin(self, lsn: Lsn) {
        let (context, compute) = (&self.world.context, self.get_compute());
        let ttl = context.draw_millis(20..=600);
        // The primary's clock can be a step behind, and rounds to milliseconds.
        let compute_expiry = || (context.now() + ttl).saturating_sub(Duration::from_millis(15));
        let (expiry, deadline) = (compute_expiry(), self.draw_deadline());
        let result = self.enforce_deadline("pin", deadline, compute.pin(lsn, ttl, deadline)).await;
        trace!(context, "node-{} pin lsn={lsn} ttl={ttl:?} -> {result:?}", self.node_index);
        context.count_outcome("pin", &result);
        let Ok(id) = result else { return };
        self.world.checker.lock().add_pin(id, lsn, expiry);
        sleep(context.draw_millis(0..=100)).await;
        let (expiry, deadline) = (compute_expiry(), self.draw_deadline());
        if context.draw_bool(0.5) {
            let request = compute.renew_pin(id, ttl, deadline);
            let result = self.enforce_deadline("renew_pin", deadline, request).await;
            context.count_outcome("renew_pin", &result);
            if result.is_ok() {
                self.world.checker.lock().add_pin(id, lsn, expiry);
            }
        } else {
            self.world.checker.lock().remove_pin(id);
            let result =
                self.enforce_deadline("unpin", deadline, compute.unpin(id, deadline)).await;
            context.count_outcome("unpin", &result);
        }
    }
}
