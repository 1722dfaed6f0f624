//! The check that the cluster serves again once every fault has ended.

use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use porthold_cache::Slice;
use porthold_compute::{Operation, Position, Transaction};
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, Error, Result};
use tokio::time::{Instant, sleep};

use crate::engine::{Call, ClientTimeout};
use crate::world::World;

/// How long a commit, and then each node's reads, may take to succeed again.
pub(crate) const RECOVERY_LIMIT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
const CLIENT_TIMEOUT: ClientTimeout = ClientTimeout::Detach(RECOVERY_LIMIT);

/// Gauges that must return to zero when no request is in progress.
const IDLE_GAUGES: [&str; 6] = [
    "cache_fetches_in_flight",
    "cache_loads_in_progress",
    "cache_fetches_waiting",
    "cache_waiting_misses",
    "page_client_in_flight",
    "overlay_pages",
];

/// Commits once, then reads every page on every node. So a lost commit cannot go unnoticed (P2).
pub(crate) async fn check_liveness(world: Arc<World>) {
    let mut attempt_count = 0;
    retry_until_limit(&world, "a commit", || {
        attempt_count += 1;
        commit_once(&world, attempt_count)
    })
    .await;
    for node_index in 0..world.parameters.node_count {
        let endpoint = world.get_endpoint(node_index).expect("healing started every node");
        let name = format!("a read of every page on node-{node_index}");
        retry_until_limit(&world, &name, || endpoint.call(&world, CLIENT_TIMEOUT, read_all_pages))
            .await;
    }
    retry_until_limit(&world, "the check for leaks", || ready(Some(check_leaks(&world)))).await;
    world.context.count("run.recovered");
}

fn check_leaks(world: &World) -> Result<()> {
    for endpoint in world.endpoints.lock().iter().flatten() {
        let mut metrics = Registry::new();
        endpoint.engine.upgrade().expect("the node is running").collect_metrics(&mut metrics);
        let drivers = endpoint.page_drivers.iter().filter_map(Weak::upgrade);
        let request_count: usize = drivers
            .map(|driver| driver.update(|it, _| it.get_counters()))
            .map(|it| it.queued + it.in_flight)
            .sum();
        let mut metrics = metrics.to_values();
        metrics.insert("page_client_in_flight".into(), request_count as f64);
        let is_leaked =
            |(name, value): &(String, f64)| IDLE_GAUGES.contains(&&**name) && *value != 0.0;
        if let Some((name, value)) = metrics.into_iter().find(is_leaked) {
            return Err(Error::Invalid(format!("node-{} has {name}={value}", endpoint.node_index)));
        }
    }
    Ok(())
}

async fn retry_until_limit<F>(world: &World, name: &str, mut attempt: impl FnMut() -> F)
where
    F: Future<Output = Option<Result<()>>>,
{
    let limit = Instant::now() + RECOVERY_LIMIT;
    loop {
        match attempt().await {
            Some(Ok(())) => return,
            result if Instant::now() >= limit => {
                let description = format!("liveness: {name} still gives {result:?} after healing");
                return world.context.report_violation(description);
            }
            _ => sleep(Duration::from_millis(20)).await,
        }
    }
}

async fn commit_once(world: &Arc<World>, attempt_count: u32) -> Option<Result<()>> {
    let has_candidate = world.endpoints.lock().iter().flatten().any(|endpoint| {
        let engine = endpoint.engine.upgrade();
        engine.is_some_and(|engine| {
            engine.as_compute().is_some_and(|compute| compute.config().is_candidate)
        })
    });
    // An operator steps in only if no compute is configured to take over.
    let needs_promotion = !has_candidate && !world.log.get_status().is_writer_active;
    let (page, bytes) = (world.parameters.pages[0], Bytes::from_static(b"healed"));
    let transaction = Transaction {
        id: format!("healed-{attempt_count}").into(),
        since: None,
        operations: vec![Operation::Write { page, offset: 0, bytes }],
    };
    let serve = async move |call: Call| {
        if needs_promotion {
            call.run_promotion(Deadline::now() + REQUEST_TIMEOUT).await;
        }
        call.run_commit(&transaction, Deadline::now() + REQUEST_TIMEOUT).await.map(drop)
    };
    world.get_endpoint(world.find_writer())?.call(world, CLIENT_TIMEOUT, serve).await
}

async fn read_all_pages(call: Call) -> Result<()> {
    let deadline = Deadline::now() + REQUEST_TIMEOUT;
    let snapshot = call.open_snapshot(Position::Latest, deadline).await?;
    let length = call.engine.cache().page_size();
    let pages = call.world.parameters.pages.iter();
    let slices: Vec<_> = pages.map(|&page| Slice { page, offset: 0, length }).collect();
    call.read_slices(snapshot, &slices, deadline).await
}
