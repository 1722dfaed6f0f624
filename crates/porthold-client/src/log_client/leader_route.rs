//! Reaches the log's leader directly or, if only that link is cut, through a follower.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::select_ok;
use porthold_core::{Error, Result};
use porthold_protocol::log_codec::FORWARD_HEADER;
use porthold_routing::ErrorClass;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Request;

use super::nodes::Nodes;

/// The time that the leader has to answer before followers are asked. With the silence timeout, it
/// is well below the second after which the log reports a writer as inactive.
const FORWARD_DELAY: Duration = Duration::from_millis(100);
/// The pause between two checks of whether the leader is reachable again, and the limit of each.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// One of [`Nodes::leader_routes`].
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub index: usize,
    pub node_index: usize,
}

impl Route {
    /// Only a follower answers a forwarded call, with the leader's replies, and only the leader others.
    fn is_forwarded(self) -> bool {
        self.index != self.node_index
    }

    pub fn create_request<T>(self, messages: T) -> Request<T> {
        let mut request = Request::new(messages);
        if self.is_forwarded() {
            request.metadata_mut().insert(FORWARD_HEADER, 1.into());
        }
        request
    }

    pub fn start_monitor(self, nodes: &Arc<Nodes>) -> RouteMonitor {
        RouteMonitor(self.is_forwarded().then(|| {
            tracing::warn!("reaching the log's leader through a follower");
            AbortOnDropHandle::new(tokio::spawn(wait_for_direct_route(nodes.clone())))
        }))
    }
}

/// Watches for a shorter route than a stream's own.
pub(super) struct RouteMonitor(Option<AbortOnDropHandle<()>>);

impl RouteMonitor {
    /// Returns whether the stream is forwarded, and the leader has since answered directly.
    pub fn has_shorter_route(&self) -> bool {
        self.0.as_ref().is_some_and(AbortOnDropHandle::is_finished)
    }
}

/// Runs `attempt` on route `connected_index` and, once that is silent, on every other route too.
/// A node that is not the leader holds a direct call, and answers it as soon as it is elected.
pub(super) async fn reach_leader<T, Attempt: Future<Output = Result<T>>>(
    nodes: &Nodes,
    connected_index: Option<usize>,
    attempt: impl Fn(Route) -> Attempt,
) -> Result<(usize, T)> {
    let (routes, node_count) = (&nodes.leader_routes, nodes.get_count());
    routes.lock_endpoints().forget_old_failures(Instant::now());
    let delay = connected_index
        .map_or(Duration::ZERO, |index| routes.lock_endpoints().get_silence_timeout(index));
    let mut plan = Vec::from_iter(connected_index.map(|index| (index, Duration::ZERO)));
    for index in (0..2 * node_count).filter(|index| Some(*index) != connected_index) {
        plan.push((index, delay + FORWARD_DELAY * u32::from(index >= node_count)));
    }
    let attempt = |index| {
        let route = Route { index, node_index: index % node_count };
        attempt(route).map_err(move |error| match ErrorClass::from(&error) {
            // It may be the leader's rejection of the follower, and not of this client.
            ErrorClass::Rejected if route.is_forwarded() => Error::Unavailable(error.to_string()),
            _ => error,
        })
    };
    routes.race_plan(&plan, attempt).await.map_err(|error| nodes.interpret_error(error))
}

async fn wait_for_direct_route(nodes: Arc<Nodes>) {
    loop {
        sleep(PROBE_INTERVAL).await;
        let probes = (0..nodes.get_count()).map(|index| Box::pin(nodes.probe_leader(index)));
        if let Ok(Ok(_)) = timeout(PROBE_INTERVAL, select_ok(probes)).await {
            return;
        }
    }
}
