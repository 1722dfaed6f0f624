//! What a compute node tells load balancers: its role, whether it reaches the services, and whether
//! its replay keeps up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use porthold_client::admin::{ProcessStatus, call_admin};
use porthold_client::{LogClient, PageClient};
use porthold_compute::{Compute, ComputeConfig};
use porthold_core::PageService;
use porthold_core::metrics::Registry;
use porthold_net::{IsolationCause, LastContact};
use porthold_protocol::NodeState;
use tokio::time::{Instant, sleep};

use crate::peers::membership::{MemberState, Membership};
use crate::port::PortState;

const PAGE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// One evaluation of a [`HealthMonitor`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Health {
    /// Whether the log has recently confirmed that this compute is the writer.
    pub(crate) is_primary: bool,
    pub(crate) isolation: Option<IsolationCause>,
    /// Whether the node is shutting down. A replica still serves while it hands over its pages.
    pub(crate) is_stopping: bool,
}

impl Health {
    /// Replaces the compute's own `is_primary`, which is what it last heard, however long ago.
    pub(crate) fn collect_metrics(self, registry: &mut Registry) {
        registry.set_gauge("is_primary", "1 on the compute that commits.", self.is_primary);
    }
}

/// The one source of `PING`, `HELLO`, `INFO` and the node's status.
#[derive(Default)]
pub(crate) struct HealthMonitor {
    /// `None` if the compute uses another page service, whose reachability is unknown.
    pages: Option<Arc<PageClient>>,
    /// When every shard last had a serving copy, or was down for the log too.
    page_contact: LastContact,
    is_stopping: AtomicBool,
}

impl HealthMonitor {
    pub(crate) fn new(pages: Arc<PageClient>) -> Self {
        Self { pages: Some(pages), ..Self::default() }
    }

    pub(crate) fn mark_stopping(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::SeqCst)
    }

    /// Makes the compute an owner in `membership` while it is a replica that answers `PING` with `PONG`.
    pub(crate) fn update_membership(&self, compute: &Compute, membership: &Membership) {
        let is_serving = compute.check_ready().is_ok()
            && !compute.get_status().is_primary
            && self.check_health(compute).isolation.is_none();
        membership.update_local_state(|state| match state {
            _ if !is_serving => MemberState::Absent,
            MemberState::Warming | MemberState::Ready if self.is_stopping() => {
                MemberState::Draining
            }
            MemberState::Absent if !self.is_stopping() => MemberState::Warming,
            _ => state,
        });
    }

    /// Keeps the last contact with the page service current between health checks. A shard that is
    /// down for `log` too does not isolate this compute, since no other would do better.
    pub(crate) async fn watch_pages(self: Arc<Self>, log: Arc<LogClient>) {
        let Some(pages) = &self.pages else { return };
        loop {
            sleep(PAGE_CHECK_INTERVAL).await;
            let (checked_at, mut shards) = (Instant::now(), pages.list_unreachable_shards());
            if !shards.is_empty()
                && let Ok(down_shards) = log.fetch_down_shards(checked_at + STATUS_TIMEOUT).await
            {
                shards.retain(|shard| !down_shards.contains(shard));
            }
            if shards.is_empty() {
                self.page_contact.record_contact(checked_at);
            }
        }
    }

    pub(crate) fn check_health(&self, compute: &Compute) -> Health {
        let confirmation = (compute.get_log_confirmation().filter(|_| !compute.is_stopped()))
            .filter(|confirmation| LastContact::is_instant_recent(confirmation.requested_at));
        let isolation = match confirmation {
            None => Some(IsolationCause::LogUnreachable),
            Some(_) if compute.get_status().log.check_import_finished().is_err() => {
                Some(IsolationCause::ImportUnfinished)
            }
            Some(_) if compute.is_replay_behind() => Some(IsolationCause::ReplayBehind),
            Some(_) => (!self.check_pages()).then_some(IsolationCause::ShardUnreachable),
        };
        Health {
            is_primary: confirmation.is_some_and(|last| last.is_writer),
            isolation,
            is_stopping: self.is_stopping(),
        }
    }

    /// Returns whether every shard has recently had a serving copy, or was down for the log too.
    fn check_pages(&self) -> bool {
        let Some(pages) = &self.pages else { return true };
        if pages.get_durable_lsn().is_some() {
            self.page_contact.record_contact(Instant::now());
        }
        self.page_contact.is_recent()
    }
}

/// Keeps the compute's state in `membership` current.
pub(crate) async fn announce_health(
    health: Arc<HealthMonitor>,
    compute: Compute,
    membership: Arc<Membership>,
) {
    loop {
        health.update_membership(&compute, &membership);
        sleep(ANNOUNCE_INTERVAL).await;
    }
}

/// While a shard isolates the compute, lets other candidates go first, and resigns if one is ready.
pub(crate) async fn watch_isolation(port: Arc<PortState>) {
    let PortState { compute, health, .. } = &*port;
    if health.pages.is_none() {
        return;
    }
    let is_cut_off =
        || health.check_health(compute).isolation == Some(IsolationCause::ShardUnreachable);
    loop {
        sleep(PAGE_CHECK_INTERVAL).await;
        compute.set_takeover_deferred(is_cut_off());
        if is_cut_off()
            && compute.get_status().is_primary
            && has_ready_candidate(&port).await
            && is_cut_off()
        {
            tracing::warn!("resigning, since a shard is unreachable and a candidate is ready");
            compute.resign(Instant::now() + STATUS_TIMEOUT).await;
        }
    }
}

async fn has_ready_candidate(port: &PortState) -> bool {
    let (nodes, name) = (port.list_computes(), &port.compute.config().identity.name);
    let candidates = nodes
        .iter()
        .filter(|node| node.name != *name && ComputeConfig::is_node_candidate(node, &nodes));
    let calls = candidates.map(|node| {
        call_admin::<ProcessStatus>(
            port.identity,
            node,
            &port.credentials,
            "/status",
            None,
            STATUS_TIMEOUT,
        )
    });
    join_all(calls).await.into_iter().flatten().any(|status| {
        status.node.state == NodeState::Running
            && status.isolation.is_none()
            // Isolation is reported after 5 s, and may have begun just after this compute's.
            && status.metrics.get("unreachable_shards") == Some(&0.0)
    })
}
