//! Relays the log from replica to replica, so that the log's egress does not grow with the fleet.
//!
//! [`RelayedLog`] wraps a compute's [`LogService`]. It uses only that trait, a [`RelayNetwork`] and
//! Tokio's clock, so the simulation runs it unchanged. `docs/internals/relays.md` describes the behavior.
//!
//! | Module | Job |
//! |---|---|
//! | `topology` | Computes each compute's parents from the membership |
//! | `subscription` | Offers the parents and the log to `porthold-routing`, which chooses among them |
//! | `source` | Verifies what a relay sends |
//! | `status` | Asks for the log's end through the tree |
//! | `buffer`, `server` | Keep the newest records, and send them to the children |

mod buffer;
mod link;
mod server;
mod shared;
mod source;
mod status;
mod subscription;
mod topology;

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, LogBatch, LogFeed, LogService, LogStatus, Lsn, Result};
use porthold_routing::EndpointSet;
use tokio::sync::Semaphore;

pub use crate::link::{Connection, Link, RelayNetwork};
use crate::shared::Shared;
pub use crate::topology::TreePosition;

/// The most children of a relay: its own, and those of two lost relays.
const MAX_CHILD_COUNT: usize = 3 * topology::FAN_OUT;

/// A [`LogFeed`] whose subscription comes from a parent, and is passed on to children.
///
/// It has one subscription at a time, which advances only while it is polled.
#[derive(Clone)]
pub struct RelayedLog(Arc<Shared>);

impl RelayedLog {
    /// Wraps `log` for the compute at `tree`, whose children may use `connection_limit` connections.
    pub fn new(
        log: Arc<dyn LogService>,
        network: Arc<dyn RelayNetwork>,
        tree: TreePosition,
        connection_limit: usize,
    ) -> Self {
        let max_child_count = MAX_CHILD_COUNT.min(connection_limit);
        Self(Arc::new(Shared {
            log,
            network,
            status_endpoints: EndpointSet::new(&tree.parents, 0).into(),
            tree,
            max_child_count,
            child_slots: Semaphore::new(max_child_count),
            buffer: Default::default(),
            divergence: Default::default(),
            parent: Default::default(),
            path_changed: Default::default(),
            known_lsn: Default::default(),
            demand_limiter: Default::default(),
            counters: Default::default(),
        }))
    }

    /// Serves a connection from another compute, until either side ends it.
    pub async fn serve_child(&self, link: Link) {
        server::serve_child(&self.0, link).await;
    }

    /// Adds the `relay_` metrics.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.0.collect_metrics(registry);
    }
}

impl LogFeed for RelayedLog {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        Box::pin(self.0.read_status(deadline, status::MAX_HEDGE_DELAY))
    }

    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        Box::pin(self.0.try_read_end())
    }

    fn signal_demand(&self) {
        self.0.signal_demand();
    }

    fn hold_snapshot(&self, lsn: Lsn) {
        self.0.hold_snapshot(lsn);
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        subscription::subscribe(self.0.clone(), start_lsn)
    }
}
