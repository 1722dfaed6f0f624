//! Keeps the fleet's cache warm while replicas join, stop and die. See `journal/design/handover.md`.
//!
//! Each replica keeps sending every other one the hot pages that it owns and the other would take over.
//! A replica loads those pages once it owns them. They take the ordinary miss path, which asks the
//! previous owner if it still runs, so no list can cause a wrong read.
//!
//! | Module | Job |
//! |---|---|
//! | `partition` | Divides a replica's hot pages among the others |
//! | `sender` | Sends the lists, and waits for the next owners at shutdown |
//! | `schedule` | Which received lists are due |
//! | `receiver` | Loads them |
//! | `demotion` | Lets the pages that were handed over be evicted first |

mod demotion;
mod partition;
mod receiver;
mod schedule;
mod sender;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use porthold_cache::Cache;
use porthold_config::ClusterConfig;
use porthold_core::metrics::Registry;
use tokio::sync::watch;

use super::membership::{MemberState, Membership, View};
use crate::prewarm::PacedLoader;

/// Returns the time for which work that follows the end of a warming is delayed. Replicas that have started
/// together then cost each other one scan of the frames, and not one for each of them.
fn compute_coalescing_delay(view: &View) -> Duration {
    const DELAY_PER_WARMING_MEMBER: Duration = Duration::from_millis(10);
    let warming_members = view.list_members().iter().filter(|it| it.state == MemberState::Warming);
    DELAY_PER_WARMING_MEMBER * warming_members.count() as u32
}

pub(crate) struct Handover {
    cache: Cache,
    cluster: Arc<ClusterConfig>,
    membership: Arc<Membership>,
    loader: PacedLoader,
    /// The id of the lists that were computed while this replica was draining.
    final_list_id: watch::Sender<Option<u64>>,
    sent_list_bytes: AtomicU64,
}

impl Handover {
    pub(crate) fn new(
        cache: Cache,
        cluster: Arc<ClusterConfig>,
        membership: Arc<Membership>,
    ) -> Self {
        let handover = Self {
            cache,
            cluster,
            membership,
            loader: PacedLoader::default(),
            final_list_id: watch::Sender::default(),
            sent_list_bytes: AtomicU64::default(),
        };
        handover.update_list_limit();
        handover
    }

    /// Limits each received list to the pages that the cache holds at its current size.
    fn update_list_limit(&self) {
        self.membership.hot_lists.set_max_received_pages(self.cache.get_status().capacity_pages);
    }

    /// Runs until it is cancelled.
    pub(crate) async fn run(self: Arc<Self>) {
        tokio::join!(self.send_lists(), self.load_lists(), self.demote_former_pages());
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        let is_warming = self.membership.get_local_state() == MemberState::Warming;
        let loader = &self.loader;
        registry.add_gauge("handover_is_warming", "1 while taking over pages.", is_warming);
        registry.add_gauge(
            "handover_pending_pages",
            "Pages still to take over.",
            &loader.pending_pages,
        );
        registry.add_counter(
            "handover_backoffs_total",
            "Times that a handover slowed down.",
            &loader.backoffs,
        );
        registry.add_counter(
            "handover_sent_list_bytes_total",
            "Bytes of hot lists sent to new owners.",
            &self.sent_list_bytes,
        );
    }
}
