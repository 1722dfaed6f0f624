//! What a node runs: a whole compute, or a cache that another engine's replay task drives.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use porthold_cache::{Cache, CacheWriter, Snapshot};
use porthold_compute::{Compute, Position};
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, ImageRequest, LogBatch, LogService, Lsn, Record, Result};
use porthold_routing::Driver;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::{sleep, sleep_until};

use crate::context::{Context, trace};
use crate::remote_log::RemoteLog;
use crate::world::World;

#[derive(Clone)]
pub(crate) enum Engine {
    Compute(Compute),
    /// Driven by [`replay_slowly`].
    Cache(Cache),
}

impl Engine {
    pub fn cache(&self) -> &Cache {
        match self {
            Self::Compute(compute) => compute.cache(),
            Self::Cache(cache) => cache,
        }
    }

    pub fn as_compute(&self) -> Option<&Compute> {
        match self {
            Self::Compute(compute) => Some(compute),
            Self::Cache(_) => None,
        }
    }

    pub fn collect_metrics(&self, registry: &mut Registry) {
        match self {
            Self::Compute(compute) => compute.collect_metrics(registry),
            Self::Cache(cache) => cache.collect_metrics(registry),
        }
    }
}

/// One running process, as its clients see it. Only tasks of that process use `engine`.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub node_index: usize,
    pub runtime: Handle,
    pub engine: Weak<Engine>,
    pub page_drivers: Vec<Weak<Driver<ImageRequest>>>,
    /// Set just before a crash. Tokio drops a runtime's tasks in an order that depends on
    /// process-wide task ids, so the clients must already be woken by then.
    pub crashed: Arc<SetOnce<()>>,
}

/// One request being served by a node.
pub(crate) struct Call {
    pub world: Arc<World>,
    pub node_index: usize,
    pub engine: Arc<Engine>,
}

/// When a client stops waiting for a call, and what then happens to it.
#[derive(Clone, Copy)]
pub(crate) enum ClientTimeout {
    /// The node drops the request's future.
    Cancel(Duration),
    /// The request goes on, and its result is still checked.
    Detach(Duration),
}

impl Endpoint {
    /// Runs `serve` in the node's process. Returns `None` after a crash or `timeout`.
    pub async fn call<F>(
        &self,
        world: &Arc<World>,
        timeout: ClientTimeout,
        serve: impl FnOnce(Call) -> F + Send + 'static,
    ) -> Option<F::Output>
    where
        F: Future<Output: Send + 'static> + Send,
    {
        let (engine, node_index) = (self.engine.upgrade()?, self.node_index);
        let call = Call { world: world.clone(), node_index, engine };
        let mut task = self.runtime.spawn(async move {
            call.world.context.yield_randomly().await;
            serve(call).await
        });
        let (ClientTimeout::Cancel(delay) | ClientTimeout::Detach(delay)) = timeout;
        let result = tokio::select! {
            biased;
            _ = self.crashed.wait() => return None,
            result = tokio::time::timeout(delay, &mut task) => result,
        };
        if matches!(timeout, ClientTimeout::Cancel(_)) {
            task.abort();
        }
        result.ok()?.ok()
    }
}

impl Call {
    /// Runs `request` and reports a violation if it outlasts `deadline` (invariant 11).
    pub async fn enforce_deadline<R>(
        &self,
        name: &str,
        deadline: Deadline,
        request: impl Future<Output = R>,
    ) -> R {
        let watchdog = async {
            // The grace period is a second timer, so that a pause cannot consume it.
            sleep_until(deadline).await;
            sleep(Duration::from_millis(3)).await;
            let node_index = self.node_index;
            (self.world.context)
                .report_violation(format!("P4: {name} on node-{node_index} missed its deadline"));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = request => result,
            result = watchdog => result,
        }
    }

    pub async fn take_snapshot(
        &self,
        position: Position,
        deadline: Deadline,
    ) -> Result<Snapshot<'_>> {
        match (&*self.engine, position) {
            (Engine::Compute(compute), _) => {
                if self.world.context.draw_bool(0.5)
                    && let Some(snapshot) = compute.try_snapshot(position)?
                {
                    return Ok(snapshot);
                }
                compute.snapshot(position, deadline).await
            }
            (Engine::Cache(cache), Position::At(lsn)) => {
                cache.wait_for_lsn(lsn, deadline).await?;
                cache.snapshot_at(lsn)
            }
            (Engine::Cache(cache), Position::Min(lsn)) => {
                cache.wait_for_lsn(lsn, deadline).await?;
                Ok(cache.snapshot())
            }
            (Engine::Cache(cache), Position::Latest) => {
                cache.wait_for_lsn(self.world.log.end_lsn(), deadline).await?;
                Ok(cache.snapshot())
            }
        }
    }
}

/// Replays the log into `writer` and lets readers run between any two calls.
///
/// A compute applies and publishes a batch without yielding, so on one thread its readers would
/// never observe the intermediate states that they do observe on several.
pub(crate) async fn replay_slowly(
    mut writer: CacheWriter,
    remote: RemoteLog,
    skip_probability: f64,
) {
    let context = &remote.link.context;
    loop {
        let mut batches = remote.subscribe(writer.cache().visible_lsn());
        while let Some(Ok(batch)) = batches.next().await
            && let () = writer.set_lineage(remote.get_lineage())
            && replay_batch(context, &mut writer, &batch, skip_probability).await.is_some()
        {
        }
        let status = remote.log.get_status();
        trace!(context, "{} skips to lsn={}", remote.link.node_name, status.end_lsn);
        writer.set_horizon(status.retention.horizon);
        writer.set_lineage(remote.get_lineage());
        writer.skip_to(status.end_lsn);
    }
}

/// Returns `None` to abandon replay in the middle of `batch`.
async fn replay_batch(
    context: &Context,
    writer: &mut CacheWriter,
    batch: &LogBatch,
    skip_probability: f64,
) -> Option<()> {
    let mut last_lsn = Lsn(0);
    for record in batch.records() {
        let (lsn, record) = record.expect("the log validated the record");
        match record {
            Record::Commit(commit) => {
                for change in commit.changes(lsn) {
                    writer.apply(&[change]).expect("the log validated the patch");
                    context.yield_randomly().await;
                    if context.draw_fault("replay.suspended", 0.05) {
                        sleep(context.draw_millis(1..=4)).await;
                    }
                    if context.draw_fault("replay.abandoned", skip_probability) {
                        return None;
                    }
                }
            }
            Record::Retention(retention) => writer.set_horizon(retention.horizon),
            Record::Epoch(_) => {}
        }
        if context.draw_bool(0.5) {
            writer.publish(lsn);
        }
        last_lsn = lsn;
    }
    writer.publish(last_lsn);
    Some(())
}
