//! Makes the pages that this replica has handed over the first to be evicted.
//!
//! Eviction would notice that they are copies only once they are the oldest pages. In a rolling restart they
//! are newer than the replica's own, which they would displace.

use std::sync::Arc;

use porthold_net::run_blocking;
use tokio::time::sleep;

use super::{Handover, compute_coalescing_delay};
use crate::peers::membership::{Member, MemberState, View};

/// Returns whether `member` is another replica that has finished loading its pages since `old_view`.
fn has_become_ready(old_view: &View, member: &Member) -> bool {
    !member.is_local
        && member.state == MemberState::Ready
        && old_view.get_state(member.index) == MemberState::Warming
}

impl Handover {
    /// Demotes the pages of each replica that becomes ready.
    pub(super) async fn demote_former_pages(&self) {
        let mut changes = self.membership.subscribe();
        let mut old_view = Arc::clone(&self.membership.get_view());
        while changes.changed().await.is_ok() {
            let mut view = Arc::clone(&self.membership.get_view());
            if view.list_members().iter().any(|it| has_become_ready(&old_view, it)) {
                sleep(compute_coalescing_delay(&view)).await;
                view = Arc::clone(&self.membership.get_view());
            }
            let previous_view = std::mem::replace(&mut old_view, view.clone());
            // The primary hands nothing over and reads from no peer, so it needs its pages as before.
            if view.get_local_state() == MemberState::Absent {
                continue;
            }
            if !view.list_members().iter().any(|it| has_become_ready(&previous_view, it)) {
                continue;
            }
            let cache = self.cache.clone();
            let demote_pages = move || {
                let mut pages = cache.list_hot_pages().pages;
                pages.retain(|&page| {
                    view.find_owner(page).is_some_and(|it| has_become_ready(&previous_view, it))
                });
                cache.demote_pages(&pages);
                Ok(())
            };
            if let Err(error) = run_blocking(demote_pages).await {
                tracing::warn!(%error, "cannot demote the pages that were handed over");
            }
        }
    }
}
