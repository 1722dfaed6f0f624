//! The task that alternates between following the log and writing it.

use std::iter;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use porthold_cache::CacheWriter;
use porthold_core::{Error, LOCK_RESERVATION_TIMEOUT, LogWriter, Result};
use smallvec::SmallVec;
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use crate::append_queue::Batch;
use crate::election::{Condition, Elector, Promotion, RoleChange, RoleRequest};
use crate::metrics::Counter;
use crate::pins::{advance_horizon, fetch_holds};
use crate::replay::Replayer;
use crate::sequencer::Sequencer;
use crate::shared::Shared;

/// The commits that wake the driver while it cannot send. Fewer wait for the next acknowledgement,
/// which costs them nothing. More would delay the append that follows it.
const IDLE_WAKEUP_COMMITS: usize = 64;
/// How long commits wait for that acknowledgement. A stalled log must not delay refusals.
const IDLE_WAKEUP_DELAY: Duration = Duration::from_millis(10);
/// The operations that the driver evaluates before it yields, unless one commit has more. The log
/// writer and a part of the client port share its thread.
const OPERATIONS_PER_YIELD: usize = 1 << 16;

/// Stops the compute when the driver is aborted, panics or ends after `Diverged`.
pub(crate) struct StopGuard(pub Arc<Shared>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        if let Some(error) = self.0.divergence.get_error() {
            tracing::error!(%error, "the compute has stopped, and must be restarted");
        }
        self.0.stop();
        self.0.driver_exit.set(()).expect("a compute has one driver");
    }
}

pub(crate) async fn run_driver(
    guard: StopGuard,
    cache_writer: CacheWriter,
    requests: mpsc::Receiver<RoleRequest>,
) {
    let shared = guard.0.clone();
    let mut replayer = Replayer::new(shared.clone(), cache_writer);
    let mut elector = Elector::new(shared.clone(), requests);
    replayer.skip_to_end().await;
    loop {
        let Promotion { writer, ids, request } = tokio::select! {
            biased;
            promotion = elector.wait_for_promotion() => promotion,
            never = replayer.follow_log() => match never {},
        };
        // Only a newer epoch can have taken replay past the writer's start.
        let retention = replayer.get_retention_at(writer.start_lsn());
        let is_primary = retention.is_some();
        if let Some(retention) = retention {
            replayer.set_commit_lsn(ids.get_last_commit_lsn());
            let gaps = shared.log.get_lineage().gaps().clone();
            let sequencer = Sequencer::new(writer.clone(), ids, retention, gaps, &shared.config);
            shared.open_sequencer(sequencer);
            shared.counters.increment(Counter::Promotions);
        }
        shared.is_promoting.store(false, Ordering::Relaxed);
        // Fails, as intended, every time but the first.
        let _ = shared.ready.set(());
        if let Some(request) = request {
            answer_promotion(&shared, request, is_primary);
        }
        if !is_primary {
            continue;
        }
        tracing::info!(epoch = %writer.epoch(), lsn = %writer.start_lsn(), "became the primary");
        let mut resignation = None;
        let requests = &mut elector.requests;
        let result = write_log(&shared, &*writer, &mut replayer, requests, &mut resignation).await;
        shared.close_sequencer();
        if resignation.is_some() {
            writer.close().await;
        }
        drop(writer);
        if let Err(error) = &result {
            tracing::warn!(%error, "stopped being the primary");
        }
        if let Some(request) = resignation {
            request.answer(Ok(()));
        } else if !matches!(result, Err(Error::Fenced { .. })) {
            sleep(shared.config.status_interval).await;
            elector.retry_condition = Some(Condition::LastWriter);
        }
    }
}

fn answer_promotion(shared: &Shared, request: RoleRequest, is_primary: bool) {
    request.answer(if is_primary { Ok(()) } else { Err(shared.create_read_only_error()) });
}

/// Evaluates commits and sends their batches, until an error or the end of a `resignation`.
///
/// An acknowledged batch is applied, published, removed from the overlay and reported, in that
/// order (invariants 3 and 7).
async fn write_log(
    shared: &Shared,
    writer: &dyn LogWriter,
    replayer: &mut Replayer,
    requests: &mut mpsc::Receiver<RoleRequest>,
    resignation: &mut Option<RoleRequest>,
) -> Result<()> {
    let lock_sequencer = |max_operation_count| {
        shared.lock_sequencer(max_operation_count).ok_or_else(|| shared.create_loading_error())
    };
    let mut appends = FuturesOrdered::new();
    let mut retention_timer = interval(shared.config.retention_interval);
    retention_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut holds_fetch = pin!(fetch_holds(shared));
    let mut has_fetched_holds = false;
    let mut resign_at = None;
    let mut retired_batches: Vec<Batch> = Vec::new();
    let mut is_log_stalled = false;
    loop {
        let (batches, has_free_append, has_backlog, has_runnable_commits) = {
            let Sequencer { queue, backlog, has_runnable_commits, .. } =
                &mut *lock_sequencer(OPERATIONS_PER_YIELD)?;
            let batches: SmallVec<[_; 2]> = iter::from_fn(|| queue.take_unsent_batch()).collect();
            (batches, queue.has_free_append(), backlog.is_some(), *has_runnable_commits)
        };
        for batch in batches {
            shared.counters.increment(Counter::Appends);
            let sent_at = Instant::now();
            appends.push_back(writer.append(batch.clone()).map(move |result| {
                shared.timings.appends.record_duration(sent_at.elapsed());
                result.map(|()| batch)
            }));
        }
        // Replies come after sending, so that the log does not wait for their wakeups.
        retired_batches.drain(..).for_each(Batch::report_durable);

        let epoch = shared.monitor.get_last_epoch();
        if epoch > writer.epoch() {
            return Err(Error::Fenced { epoch });
        }
        if resign_at.is_some() && appends.is_empty() && !shared.inbox.lock().set_wakeup_count(1) {
            return Ok(());
        }
        let defers_commits = !has_free_append && !is_log_stalled;
        let wakeup_count = if defers_commits { IDLE_WAKEUP_COMMITS } else { 1 };
        let has_commits = shared.inbox.lock().set_wakeup_count(wakeup_count);
        tokio::select! {
            biased;
            () = &mut holds_fetch, if !has_fetched_holds => has_fetched_holds = true,
            _ = retention_timer.tick(), if has_fetched_holds && resign_at.is_none() => {
                let expired_lsn = replayer.advance_retention_clock();
                advance_horizon(&mut *lock_sequencer(OPERATIONS_PER_YIELD)?, expired_lsn, shared.get_unix_ms());
            }
            Some(request) = requests.recv(), if resign_at.is_none() => match request.change {
                RoleChange::Promote(_) => {
                    let is_primary = shared.monitor.get_last_epoch() <= writer.epoch();
                    answer_promotion(shared, request, is_primary);
                }
                RoleChange::Resign(deadline) => {
                    shared.inbox.lock().close();
                    (resign_at, *resignation) = (Some(deadline), Some(request));
                }
            },
            () = async { sleep_until(resign_at.unwrap_or_else(Instant::now)).await },
                if resign_at.is_some() => return Ok(()),
            Some(first) = appends.next() => {
                // Taking every acknowledgement keeps a busy driver from falling behind the log.
                let mut next = Some(first);
                while let Some(result) = next {
                    replayer.apply_batch(&shared.divergence.check_result(result)?).await?;
                    retired_batches.push(lock_sequencer(OPERATIONS_PER_YIELD)?.retire_batch());
                    next = appends.next().now_or_never().flatten();
                }
                is_log_stalled = false;
            }
            () = shared.driver_wakeup.notified() => {}
            // The log writer and the client port share this thread, and commits may never pause.
            () = yield_now(), if has_commits || has_runnable_commits => {}
            () = sleep(IDLE_WAKEUP_DELAY), if defers_commits => is_log_stalled = true,
            // Waiting commits may be behind a waiter for the write lock that has left silently.
            () = async { sleep(LOCK_RESERVATION_TIMEOUT).await }, if has_backlog => {}
        }
    }
}
