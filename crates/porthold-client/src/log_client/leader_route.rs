//! Reaches the log's leader directly or, if only that link is cut, through a follower.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{Error, Result};
use porthold_protocol::log_codec::FORWARD_HEADER;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Request;

use super::nodes::{Nodes, SILENCE_TIMEOUT};

/// The time that the leader has to answer before followers are asked. With [`SILENCE_TIMEOUT`], it
/// is well below the second after which the log reports a writer as inactive.
const FORWARD_DELAY: Duration = Duration::from_millis(100);
/// How often a forwarded stream checks whether the leader is reachable again.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// How one attempt addresses its node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    /// Only the leader answers.
    Direct,
    /// Only a follower answers, with the leader's replies.
    Forwarded,
}

impl Route {
    pub fn create_request<T>(self, messages: T) -> Request<T> {
        let mut request = Request::new(messages);
        if self == Self::Forwarded {
            request.metadata_mut().insert(FORWARD_HEADER, 1.into());
        }
        request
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

/// Runs `attempt` on every node until one succeeds, as [`Nodes::race`] does.
pub(super) async fn reach_leader<T, Attempt: Future<Output = Result<T>>>(
    nodes: &Arc<Nodes>,
    attempt: impl Fn(usize, Route) -> Attempt,
) -> Result<(T, RouteMonitor)> {
    let forward = async {
        sleep(FORWARD_DELAY).await;
        match nodes.race(0, Duration::ZERO, |index| attempt(index, Route::Forwarded)).await {
            outcome @ (Ok(_) | Err(Error::Fenced { .. } | Error::Diverged(_))) => outcome,
            // It may be the leader's refusal of a follower, and so not permanent for this client.
            Err(_) => std::future::pending().await,
        }
    };
    tokio::select! {
        biased;
        outcome = nodes.race(0, Duration::ZERO, |index| attempt(index, Route::Direct)) => {
            Ok((outcome?, RouteMonitor(None)))
        }
        outcome = Box::pin(forward) => {
            let connection = outcome?;
            tracing::warn!("reaching the log's leader through a follower");
            let probe = tokio::spawn(wait_for_direct_route(nodes.clone()));
            Ok((connection, RouteMonitor(Some(AbortOnDropHandle::new(probe)))))
        }
    }
}

async fn wait_for_direct_route(nodes: Arc<Nodes>) {
    let read_status = |index| nodes.probe_leader(index);
    loop {
        sleep(PROBE_INTERVAL).await;
        let probe = timeout(SILENCE_TIMEOUT, nodes.race(0, Duration::ZERO, read_status));
        if let Ok(Ok(_)) = probe.await {
            return;
        }
    }
}
