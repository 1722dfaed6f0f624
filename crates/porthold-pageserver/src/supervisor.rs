//! A node's life cycle: catch up, serve, and recover from a damaged, old or empty disk.
//!
//! Every case takes one path. The node opens the intact prefix of its history and follows the log
//! from there. If the log no longer reaches back that far, it copies another node's runs first.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_client::ReadClient;
use porthold_config::NodeConfig;
use porthold_core::{
    Error, ImageRequest, LogPosition, LogStatus, Lsn, PageId, PageRequest, Priority, Result,
    compute_checksum,
};
use porthold_protocol::NodeState;
use porthold_routing::{EndpointSet, Failover};
use tokio::time::{Instant, sleep};

use crate::follower::{Follower, PendingHorizons};
use crate::maintenance::{maintain_store, wait_for_verified_history};
use crate::rebuild::{CopyError, copy_runs};
use crate::state::{Shared, run_blocking};
use crate::store::{HistoryState, Store};

const CATCH_UP_INTERVAL: Duration = Duration::from_millis(5);
const DAMAGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(50);
const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(500);
const DIVERGENCE_ADVICE: &str = "If the log was restored on purpose, stop this page node, and \
    replace its directory with a copy that is no newer than the log's, or empty it to rebuild it. \
    Otherwise put the current log disks back";

pub(crate) async fn supervise(shared: Arc<Shared>) -> Infallible {
    loop {
        let store = shared.store.get();
        let follow_log = async {
            // Ingest compares only the opened runs with the log, and would replace the later ones.
            if store.detached_end.is_some() {
                wait_for_verified_history(&store).await;
            }
            let follower = Follower::start(shared.clone(), store.clone()).await;
            let log_start_lsn = follower.follow_log().await?;
            // A rebuild replaces the runs, and `TooOld` says nothing of their history.
            verify_history(&shared, &store).await.map(|_| log_start_lsn)
        };
        let log_start_lsn = tokio::select! {
            log_start_lsn = follow_log => log_start_lsn.map(Some),
            error = wait_for_divergence(&shared, &store) => Err(error),
            () = serve_until_damaged(&shared, &store) => Ok(None),
            never = maintain_store(&shared, &store) => match never {},
        };
        drop(store);
        let log_start_lsn = match log_start_lsn {
            Ok(log_start_lsn) => log_start_lsn,
            // The runs may be the only copy of commits that the log has lost, so they are kept.
            Err(error) => {
                let reason = describe_divergence(&shared, &error);
                tracing::error!("{reason}");
                *shared.failure.lock() = Some(reason);
                shared.set_state(NodeState::Failed);
                wait_for_own_history(&shared).await;
                *shared.failure.lock() = None;
                shared.set_state(NodeState::Loading);
                reopen_store(&shared).await;
                continue;
            }
        };
        shared.set_state(NodeState::Loading);
        reopen_store(&shared).await;
        match log_start_lsn {
            Some(log_start_lsn) => rebuild_from_peer(&shared, log_start_lsn).await,
            None => drop(shared.damage_count.fetch_add(1, Relaxed)),
        }
    }
}

fn describe_divergence(shared: &Shared, error: &Error) -> String {
    let expected = shared.cluster.get_incarnation();
    match *shared.stored_incarnation.lock() {
        Some(stored) if stored != expected => format!(
            "{error}. Its directory last followed incarnation={stored}, and the cluster file has \
             incarnation={expected}. {DIVERGENCE_ADVICE}"
        ),
        _ => format!("{error}. {DIVERGENCE_ADVICE}"),
    }
}

/// Compares the intact runs with the log, which an idle log's subscription does not (invariant 12).
async fn verify_history(shared: &Shared, store: &Store) -> Result<LogStatus> {
    let position = store.get_durable_position();
    let position = store.detached_end.filter(|end| end.lsn > position.lsn).unwrap_or(position);
    let outcome = read_status(shared, position.lsn).await.and_then(|status| {
        let lineage = shared.log.get_lineage();
        // The log forgets old epochs, and keeps every gap.
        let is_lost =
            lineage.locate(position.lsn).is_none() && lineage.gaps().may_be_lost(position);
        if status.end_lsn < position.lsn || lineage.contradicts(position) || is_lost {
            return Err(Error::Diverged(format!(
                "this node has other records at or below lsn={}",
                position.lsn
            )));
        }
        Ok(status)
    });
    *store.history_state.lock() =
        if outcome.is_ok() { HistoryState::Verified } else { HistoryState::Diverged };
    outcome
}

/// Returns once the log lacks this node's history. A subscription past the log's end only waits.
///
/// Until then, a store that cannot write takes its horizon from the log's status: the record that
/// lets it free space may be behind more changes than it can ingest. So does a store that has applied
/// the whole log, since a restart does not replay a flushed record whose grace period had not ended.
async fn wait_for_divergence(shared: &Shared, store: &Store) -> Error {
    let max_staleness = shared.cluster.settings.max_staleness;
    let mut pending_horizons = PendingHorizons::default();
    let mut applied_horizons = PendingHorizons::default();
    loop {
        let (log_horizon, end_lsn) = match verify_history(shared, store).await {
            Ok(status) => (status.retention.horizon, status.end_lsn),
            Err(error) => return error,
        };
        shared.adopt_incarnation().await;
        pending_horizons.defer_horizon(log_horizon, max_staleness);
        if store.get_progress().applied_lsn >= end_lsn {
            applied_horizons.defer_horizon(log_horizon, max_staleness);
        }
        let cannot_write = shared.failed_flush_count.load(Relaxed) > 0
            || store.get_flush_delay().is_some()
            || store.is_blocked_by_failed_merge();
        let unapplied_horizon = pending_horizons.take_due_horizon().filter(|_| cannot_write);
        if let Some(horizon) = unapplied_horizon.max(applied_horizons.take_due_horizon()) {
            // A restore can lower the log's horizon.
            store.raise_horizon(horizon.min(log_horizon).min(store.get_progress().applied_lsn));
        }
        sleep(HISTORY_CHECK_INTERVAL).await;
    }
}

/// Waits until the log has this node's history again, as after its current disks are put back.
async fn wait_for_own_history(shared: &Shared) {
    loop {
        sleep(HISTORY_CHECK_INTERVAL).await;
        if verify_history(shared, &shared.store.get()).await.is_ok() {
            return;
        }
    }
}

/// Also extends the lineage back to `lsn`, if the log still has that epoch. Retries every error but
/// `Diverged`.
async fn read_status(shared: &Shared, lsn: Lsn) -> Result<LogStatus> {
    let run_attempt = async || {
        let status = shared.log.read_status(Instant::now() + STATUS_TIMEOUT).await?;
        shared.log.extend_lineage(lsn).await.map(|()| status)
    };
    loop {
        match run_attempt().await {
            outcome @ (Ok(_) | Err(Error::Diverged(_))) => return outcome,
            Err(_) => sleep(STATUS_RETRY_DELAY).await,
        }
    }
}

async fn serve_until_damaged(shared: &Shared, store: &Store) {
    let serve = async {
        wait_until_caught_up(shared, store).await;
        tracing::info!(lsn = %store.get_progress().applied_lsn, "serving");
        shared.set_state(NodeState::Running);
        std::future::pending::<Infallible>().await
    };
    let detect_damage = async {
        while !store.is_damaged() {
            sleep(DAMAGE_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        never = serve => match never {},
        () = detect_damage => tracing::error!("a run is damaged, and will be rebuilt"),
    }
}

/// Waits until the store has reached what the log, or a serving copy, had when first asked,
/// and that source has the store's history.
///
/// A node cannot tell that its disk is old. Its replies would still be exact, but its progress
/// would pull back the durable LSN that computes see.
async fn wait_until_caught_up(shared: &Shared, store: &Store) {
    let wait_for_lsn = async |lsn: Lsn| {
        while store.get_progress().applied_lsn < lsn {
            sleep(CATCH_UP_INTERVAL).await;
        }
    };
    let reach_log = async {
        match verify_history(shared, store).await {
            Ok(status) => wait_for_lsn(status.end_lsn).await,
            // `supervise` fails the node.
            Err(_) => std::future::pending().await,
        }
    };
    let reach_peer = async {
        let own_store = shared.store.get();
        let check_history = Arc::new(move |LogPosition { epoch_id, lsn }| {
            let is_own = own_store.find_epoch_id(lsn)? == epoch_id;
            is_own.then_some(true).ok_or(Error::Diverged(format!("a copy differs at lsn={lsn}")))
        });
        let transport = shared.transport.clone().with_workers(Default::default());
        // The only copy of a shard has no client.
        let Ok(peers) =
            ReadClient::new(&shared.cluster, shared.list_peers().iter(), &transport, check_history)
        else {
            return std::future::pending().await;
        };
        loop {
            if let Some(progress) = peers.get_progress() {
                wait_for_lsn(progress.applied_lsn).await;
                if has_history_of_peer(shared, store, &peers).await {
                    return;
                }
            }
            sleep(STATUS_RETRY_DELAY).await;
        }
    };
    tokio::select! {
        () = reach_log => {}
        () = reach_peer => {}
    }
}

/// Returns whether a serving copy has the store's applied LSN in the same epoch (invariant 12).
async fn has_history_of_peer(
    shared: &Shared,
    store: &Store,
    peers: &ReadClient<ImageRequest>,
) -> bool {
    let mut pages = (0..shared.cluster.page_count).map(PageId);
    // A shard with no page serves nothing of any history.
    let Some(page) = pages.find(|page| shared.cluster.locate_shard(*page) == shared.shard) else {
        return true;
    };
    let (lsn, deadline) = (store.get_progress().applied_lsn, Instant::now() + STATUS_TIMEOUT);
    let priority = Priority::Demand;
    let request =
        PageRequest { page, request_lsn: lsn, not_modified_since: lsn, priority, deadline };
    peers.get_driver().call(ImageRequest { request, range: 0..1 }).await.is_ok()
}

/// Retries until another copy has supplied runs that reach `log_start_lsn`, or a run that was set
/// aside proves intact.
async fn rebuild_from_peer(shared: &Arc<Shared>, log_start_lsn: Lsn) {
    tracing::warn!(%log_start_lsn, "the log starts after this node's data: copying from a peer");
    let seed = compute_checksum(shared.name.as_bytes()).into();
    let create_failover = |nodes: &[NodeConfig]| {
        Failover::new(EndpointSet::new(nodes.iter().map(|it| &it.name), seed), nodes.len())
    };
    let mut nodes = shared.list_peers();
    let mut peers = create_failover(&nodes);
    let (mut last_errors, mut needs_verification) = (None, false);
    let mut corrupt_paths = BTreeSet::new();
    loop {
        let store = shared.store.get();
        let has_restored;
        (has_restored, corrupt_paths) =
            run_blocking(move || (store.restore_runs(&mut corrupt_paths), corrupt_paths)).await;
        if has_restored == Ok(true) {
            return reopen_store(shared).await;
        }
        let current_nodes = shared.list_peers();
        if current_nodes != nodes {
            peers = create_failover(&current_nodes);
            nodes = current_nodes;
        }
        let mut errors = Vec::new();
        let indexes = peers.lock_endpoints().rank_endpoints(Instant::now());
        for index in indexes {
            let address = &nodes[index].address;
            match copy_runs(shared, &peers, index, address, log_start_lsn, needs_verification).await
            {
                Ok(()) => {
                    shared.rebuild_count.fetch_add(1, Relaxed);
                    return reopen_store(shared).await;
                }
                Err(error) => errors.push(error),
            }
            if shared.store.get().has_import() {
                let state = *shared.state.lock();
                reopen_store(shared).await;
                // The copied runs may join the node's own, which the source may have lost.
                if shared.store.get().get_progress().durable_lsn >= log_start_lsn {
                    shared.rebuild_count.fetch_add(1, Relaxed);
                    return;
                }
                shared.set_state(state);
            }
        }
        needs_verification |= errors.contains(&CopyError::Unverified);
        // If no copy has the data, the node refuses service: it never starts a new history.
        let is_lost = errors.iter().all(|error| {
            matches!(error, CopyError::Source(Error::TooOld { .. } | Error::Diverged(_)))
        });
        let is_failed = is_lost || errors.iter().any(|error| matches!(error, CopyError::Disk(_)));
        shared.set_state(if is_failed { NodeState::Failed } else { NodeState::Loading });
        if last_errors.as_ref() != Some(&errors) {
            tracing::error!(?errors, "no other copy can supply this shard");
        }
        last_errors = Some(errors);
        sleep(RECOVERY_RETRY_DELAY).await;
    }
}

async fn reopen_store(shared: &Arc<Shared>) {
    loop {
        let reopening = shared.clone();
        let Err(error) = run_blocking(move || reopening.reopen_store()).await else {
            return shared.set_state(NodeState::Loading);
        };
        tracing::error!(%error, "cannot reopen the store");
        shared.set_state(NodeState::Failed);
        sleep(RECOVERY_RETRY_DELAY).await;
    }
}
