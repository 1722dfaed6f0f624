//! The sources of a compute's subscription: its parents, and last the log.
//!
//! One rule detects a relay that is paused, cut off, slow or congested, at any distance: the log's
//! end, as it was [`CHECK_INTERVAL`] ago, has not arrived. So relays send no heartbeats.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_stream::try_stream;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use porthold_core::{Error, LogBatch, Lsn, Result, compute_checksum};
use porthold_routing::{EndpointSet, Failover, ProgressStream, Sources, follow_sources};
use tokio::time::{Instant, sleep};

use crate::shared::Counter;
use crate::shared::{Parent, Shared};
use crate::source::open_relay;
use crate::topology::ROOT_COUNT;

/// A failure is detected after one to two of these, and the hedge delay of one status request.
const CHECK_INTERVAL: Duration = Duration::from_millis(75);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// The lag before the log is tried. Upper levels leave first, which repairs the levels below them.
const LOG_DELAY_PER_LEVEL: Duration = Duration::from_millis(500);
/// A relay that fails this often in a row, which takes over a second, has probably been removed.
const REMOVED_FAILURE_COUNT: u32 = 6;

pub(crate) fn subscribe(
    shared: Arc<Shared>,
    start_lsn: Lsn,
) -> BoxStream<'static, Result<LogBatch>> {
    shared.buffer.reset(Some(start_lsn));
    shared.known_lsn.fetch_max(start_lsn.0, Ordering::SeqCst);
    let names = shared.tree.parents.iter().map(String::as_str).chain(["the log"]);
    let mut endpoints =
        EndpointSet::new(names, compute_checksum(shared.tree.name.as_bytes()).into());
    (0..endpoints.get_count()).for_each(|index| endpoints.set_preference(index, index as u32));
    let sources = Upstream { shared: shared.clone(), group_index: AtomicUsize::new(0) };
    let mut batches = follow_sources(sources, Failover::new(endpoints, 1), start_lsn).boxed();
    Box::pin(try_stream! {
        loop {
            let batch = tokio::select! {
                biased;
                error = shared.divergence.wait_for_error() => Err(error.clone()),
                Some(batch) = batches.next() => batch,
            };
            let (position, LogBatch { start_lsn, bytes }) = shared.divergence.check_result(batch)?;
            let offset = position.0.checked_sub(start_lsn.0).expect("a source has no gaps");
            let batch = LogBatch { start_lsn: position, bytes: bytes.slice(offset as usize..) };
            shared.known_lsn.fetch_max(batch.end_lsn().0, Ordering::SeqCst);
            shared.buffer.append_batch(batch.clone(), shared.count_children() > 0);
            yield batch;
        }
    })
}

/// The index of the log follows those of the parents.
struct Upstream {
    shared: Arc<Shared>,
    /// The group of parents that is tried besides the first.
    group_index: AtomicUsize,
}

impl Sources for Upstream {
    type Batch = LogBatch;
    /// `None` for the log.
    type Handle = Option<Arc<Parent>>;
    const HAS_HEARTBEATS: bool = false;

    async fn open_source(
        &self,
        index: usize,
        position: Lsn,
    ) -> Result<(Option<Arc<Parent>>, ProgressStream<LogBatch>)> {
        if index == self.shared.tree.parents.len() {
            // A relay is never as fresh as a congested log, so no trial would end this subscription.
            let (shared, mut first_batch_at) = (self.shared.clone(), None);
            let batches = self.shared.log.subscribe(position).take_while(move |_| {
                let age = first_batch_at.get_or_insert_with(Instant::now).elapsed();
                let is_kept = shared.tree.parents.is_empty() || age < STATUS_TIMEOUT;
                std::future::ready(is_kept || !shared.log.is_congested())
            });
            return Ok((None, batches.map_ok(|batch| (batch.end_lsn(), Some(batch))).boxed()));
        }
        // A relay's error says nothing about the log.
        let relay = open_relay(self.shared.clone(), index, position).await;
        let (parent, stream) = relay.map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok((Some(parent), stream))
    }

    async fn wait_for_due_lsn(&self) -> Lsn {
        if self.shared.tree.parents.is_empty() {
            return std::future::pending().await;
        }
        // A slow parent must not delay the check that detects it.
        self.shared.read_status(Instant::now() + STATUS_TIMEOUT, Duration::ZERO).await.ok();
        let known_lsn = Lsn(self.shared.known_lsn.load(Ordering::SeqCst));
        sleep(CHECK_INTERVAL).await;
        known_lsn
    }

    fn list_candidates(&self, endpoints: &mut EndpointSet, lag: Duration) -> Vec<usize> {
        let log_index = self.shared.tree.parents.len();
        let list_group = |group: usize| (group * ROOT_COUNT..log_index).take(ROOT_COUNT);
        let has_failed =
            |group, count| list_group(group).all(|index| endpoints.count_failures(index) >= count);
        let mut group_index = self.group_index.load(Ordering::Relaxed);
        if !has_failed(0, REMOVED_FAILURE_COUNT) || group_index * ROOT_COUNT >= log_index {
            group_index = 0;
        } else if has_failed(group_index, 1) {
            group_index += 1;
        }
        self.group_index.store(group_index, Ordering::Relaxed);
        let mut indexes = Vec::from_iter(
            list_group(0).chain(list_group(group_index).filter(|_| group_index > 0)),
        );
        let usable_count =
            indexes.iter().filter(|index| endpoints.count_failures(**index) == 0).count();
        let log_delay = match self.shared.log.is_congested() {
            true => Duration::MAX,
            false => LOG_DELAY_PER_LEVEL * self.shared.tree.level.into(),
        };
        if usable_count <= 1 || lag >= log_delay {
            indexes.push(log_index);
        }
        indexes
    }

    fn select_source(&self, source: Option<&Option<Arc<Parent>>>) {
        let is_switch = source.is_some() && !self.shared.tree.parents.is_empty();
        self.shared.counters.add(Counter::Switches, is_switch.into());
        *self.shared.parent.lock() = source.cloned().flatten();
        self.shared.path_changed.notify_waiters();
    }
}

impl Drop for Upstream {
    fn drop(&mut self) {
        self.shared.buffer.reset(None);
        *self.shared.parent.lock() = None;
    }
}
