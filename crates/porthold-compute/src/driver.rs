//! The task that alternates between following the log and writing it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use porthold_core::{Error, LogWriter, Result};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};

use crate::election::{Condition, Elector, Promotion, PromotionRequest};
use crate::pins::advance_horizon;
use crate::replay::Replayer;
use crate::sequencer::Sequencer;
use crate::shared::Shared;

/// Stops the compute when the driver is aborted or panics.
pub(crate) struct StopGuard(pub Arc<Shared>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.stop();
        self.0.driver_exit.set(()).expect("a compute has one driver");
    }
}

pub(crate) async fn run_driver(guard: StopGuard, requests: mpsc::Receiver<PromotionRequest>) {
    let shared = guard.0.clone();
    let mut replayer = Replayer::new(shared.clone());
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
            let max_bytes = shared.config.max_bytes_in_flight;
            *shared.sequencer.lock() =
                Some(Sequencer::new(writer.clone(), ids, retention, max_bytes));
            shared.is_primary.store(true, Ordering::Relaxed);
            shared.counters.promotions.fetch_add(1, Ordering::Relaxed);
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
        let Err(error) = write_log(&shared, &*writer, &mut replayer, &mut elector.requests).await;
        shared.close_sequencer();
        tracing::warn!(%error, epoch = %writer.epoch(), "stopped being the primary");
        if !matches!(error, Error::Fenced { .. }) {
            drop(writer);
            tokio::time::sleep(shared.config.status_interval).await;
            elector.retry_condition = Some(Condition::LastWriter);
        }
    }
}

fn answer_promotion(shared: &Shared, request: PromotionRequest, is_primary: bool) {
    let result = if is_primary { Ok(()) } else { Err(shared.create_read_only_error()) };
    // The caller may have timed out.
    let _ = request.reply.send(result);
}

/// Sends the sequencer's batches. An acknowledged batch is applied, published, removed from the
/// overlay and reported, in that order (invariants 3 and 7).
async fn write_log(
    shared: &Shared,
    writer: &dyn LogWriter,
    replayer: &mut Replayer,
    requests: &mut mpsc::Receiver<PromotionRequest>,
) -> Result<std::convert::Infallible> {
    let lock_sequencer = || {
        parking_lot::MutexGuard::try_map(shared.sequencer.lock(), Option::as_mut)
            .map_err(|_| Error::Unavailable("the compute has stopped".into()))
    };
    let mut appends = FuturesOrdered::new();
    let mut retention_timer = interval(shared.config.retention_interval);
    retention_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut acknowledged = None;
    loop {
        // Sending comes before applying, so that the log does not wait for the cache.
        while appends.len() < shared.config.max_appends_in_flight {
            let Some(batch) = lock_sequencer()?.queue.take_unsent_batch() else { break };
            shared.counters.appends.fetch_add(1, Ordering::Relaxed);
            appends.push_back(writer.append(batch.clone()).map(|result| result.map(|()| batch)));
        }
        if let Some(batch) = acknowledged.take() {
            replayer.apply_batch(&batch).await?;
            let retired = lock_sequencer()?.retire_batch();
            retired.report_durable();
        }
        let epoch = shared.monitor.get_last_epoch();
        if epoch > writer.epoch() {
            return Err(Error::Fenced { epoch });
        }
        tokio::select! {
            biased;
            _ = retention_timer.tick() => {
                let expired_lsn = replayer.advance_retention_clock();
                advance_horizon(&mut *lock_sequencer()?, expired_lsn, shared.get_unix_ms());
            }
            () = shared.driver_wakeup.notified() => {}
            Some(request) = requests.recv() => {
                answer_promotion(shared, request, shared.monitor.get_last_epoch() <= writer.epoch());
            }
            Some(result) = appends.next() => acknowledged = Some(result?),
        }
    }
}
