//! Writers that hold the write lock.
//!
//! The checker is given each commit with a `Check` of every counter that its holder has read. So the
//! model finds a conflict if the holder's view was wrong, another commit ran during the hold, or a
//! commit outlived one that it built on.

use std::future::poll_fn;
use std::sync::Arc;

use bytes::Bytes;
use porthold_compute::{
    LockEvent, LockSession, Operation, Position, ReadOptions, RecordCursor, SequencedRecord,
    Transaction,
};
use porthold_core::{
    AfterCommit, Deadline, Error, LockGrant, LockedCommitId, Lsn, PageRange, PageWrites,
    PendingChanges, Result, describe_lost_hold,
};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout_at};

use crate::checker::CommitStart;
use crate::context::trace;
use crate::engine::Call;
use crate::world::World;

/// A commit whose reply is lost, and which may still be on its way to the primary.
type LostCommit = (LockedCommitId, Transaction, CommitStart);

impl World {
    /// Runs one hold of the lock, and settles its commit elsewhere if the reply is lost.
    pub async fn send_locked_commit(self: &Arc<Self>) {
        let Some(endpoint) = self.draw_compute() else { return };
        let (sender, receiver) = oneshot::channel::<LostCommit>();
        let sender = self.context.draw_fault("lock.lost_reply", 0.3).then_some(sender);
        let hold = endpoint.call(self, self.draw_timeout(), async |call: Call| {
            call.world.context.count_outcome("lock.hold", &call.run_hold(sender).await);
        });
        let resolution = async {
            let (id, transaction, start) = tokio::select! {
                biased;
                commit = receiver => commit.ok()?,
                // A crash drops the sender at a moment that the seed does not fix.
                _ = endpoint.crashed.wait() => return None,
            };
            sleep(self.context.draw_millis(0..=self.context.choose(&[3, 150]))).await;
            let resolve = async move |call: Call| call.resolve_commit(id).await;
            let result = self.draw_compute()?.call(self, self.draw_timeout(), resolve).await??;
            self.context.count_outcome("lock.resolved", &result);
            self.checker.lock().check_commit(start, &transaction, &result);
            Some(())
        };
        futures::join!(hold, resolution);
    }
}

async fn wait_for_record(record: &SequencedRecord, deadline: Deadline) -> Option<Lsn> {
    timeout_at(deadline, record.wait_until_durable()).await.ok()?.then(|| record.get_lsn())
}

impl Call {
    /// Returns the final outcome of `id`, if this compute can tell it.
    async fn resolve_commit(&self, id: LockedCommitId) -> Option<Result<Lsn>> {
        let mut session = self.get_compute().open_lock_session().ok()?;
        if session.get_epoch() > id.generation.epoch {
            self.world.context.count("lock.resolved.after_failover");
        }
        match session.resolve_commit(id).ok()? {
            Some(record) => wait_for_record(&record, self.draw_deadline()).await.map(Ok),
            None => Some(Err(describe_lost_hold(id.generation))),
        }
    }

    async fn acquire_lock(
        &self,
        session: &mut LockSession,
        deadline: Deadline,
    ) -> Result<LockGrant> {
        let (context, cache) = (&self.world.context, self.get_compute().cache());
        // This node's cache stands for that of a replica, at an earlier LSN.
        let replica_lsn = context.draw_bool(0.3).then(|| cache.visible_lsn());
        let mut cursor = RecordCursor { replica_lsn, ..RecordCursor::default() };
        let mut changes = Arc::<PendingChanges>::default();
        loop {
            let start = session.try_acquire(&mut cursor)?;
            let has_records = start.is_some() || {
                let event = timeout_at(deadline, poll_fn(|it| session.poll_event(it))).await;
                let event = event.map_err(|_| Error::from_no_reply("write-lock", Lsn(0), None))?;
                event == LockEvent::Near && session.prefetch_records(&mut cursor)
            };
            if has_records {
                Arc::make_mut(&mut changes).add_records(cursor.get_start_lsn(), &cursor.records)?;
            }
            if let Some(start) = start {
                return Ok(LockGrant::new(start, changes.get_start_lsn(), &mut changes));
            }
            context.count("lock.waited");
        }
    }

    /// Increments some counters, and sometimes discards a page.
    async fn build_commit(
        &self,
        grant: &LockGrant,
        deadline: Deadline,
    ) -> Result<(Vec<Operation>, PageWrites)> {
        let World { context, parameters, .. } = &*self.world;
        let position = Position::At(grant.snapshot_lsn);
        let snapshot = self.get_compute().snapshot(position, deadline).await?;
        let (mut operations, mut changes) = (Vec::new(), Vec::new());
        let mut writes = PageWrites::default();
        for _ in 0..context.draw(1..=4) {
            let (page, mut counter) = (parameters.draw_page(context), [0; 8]);
            snapshot.read(page, 0, &mut counter, ReadOptions::new(deadline)).await?;
            let pending_lsn =
                grant.changes.apply_to_slice(grant.snapshot_lsn, page, 0, &mut counter);
            if pending_lsn > Some(grant.durable_lsn) {
                context.count("lock.read_pending_change");
            }
            let bytes = Bytes::copy_from_slice(&counter);
            operations.push(Operation::Check { page, offset: 0, bytes });
            if context.draw_bool(parameters.discard_probability) {
                let range = PageRange { first: page, count: 1 };
                writes.discard_pages(range);
                changes.push(Operation::Discard { range });
            } else {
                let sum = u64::from_le_bytes(counter).wrapping_add(1).to_le_bytes();
                writes.write_bytes(page, 0, &sum);
                let bytes = Bytes::copy_from_slice(&sum);
                changes.push(Operation::Write { page, offset: 0, bytes });
            }
        }
        operations.append(&mut changes);
        Ok((operations, writes))
    }

    /// With `lost_reply`, the commit's outcome is left to its receiver.
    async fn run_hold(&self, lost_reply: Option<oneshot::Sender<LostCommit>>) -> Result<()> {
        let (world, deadline) = (&self.world, self.draw_deadline());
        let mut session = self.get_compute().open_lock_session()?;
        let grant = self.acquire_lock(&mut session, deadline).await?;
        trace!(world.context, "node-{} holds the lock {}", self.node_index, grant.generation);
        let (operations, writes) = self.build_commit(&grant, deadline).await?;
        let id = session.get_next_commit_id().expect("it holds the lock");
        let transaction = Transaction::new(id.format_text(), operations);
        let start = world.checker.lock().start_commit(self.node_index, &transaction);
        let is_reply_lost =
            lost_reply.is_some_and(|sender| sender.send((id, transaction.clone(), start)).is_ok());
        sleep(world.context.draw_millis(0..=3)).await;
        let result = match session.submit(writes.as_bytes(), AfterCommit::Release, true) {
            Ok(record) => (wait_for_record(&record, deadline).await)
                .ok_or_else(|| Error::Unknown("the record was not acknowledged".into())),
            Err(error) => Err(error),
        };
        if !is_reply_lost {
            world.checker.lock().check_commit(start, &transaction, &result);
        }
        result.map(drop)
    }
}
