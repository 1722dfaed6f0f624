//! Sends this replica's hot lists, and at shutdown waits until the next owners have loaded them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use super::partition::partition_pages;
use super::{Handover, compute_coalescing_delay};
use crate::peers::membership::{HotList, Member, MemberState, View};
use crate::prewarm::list::encode_list;
use crate::prewarm::{BACKGROUND_NICENESS, add_jitter, run_with_niceness};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Listing a page takes up to 0.5 us, so refreshing takes at most 1% of a core.
const REFRESH_INTERVAL_PER_PAGE: Duration = Duration::from_micros(50);
const REFRESH_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(100);
/// Replicas that start or stop together share one scan of the frames.
const CHANGE_DELAY: Duration = Duration::from_millis(20);

/// Returns whether the lists that were computed in `old_view` lack pages that move in `view`, or are
/// marked for a warming that has ended. That replica's next process would take them for its own.
fn needs_new_lists(old_view: &View, view: &View) -> bool {
    let is_warming = |view: &View, index| view.get_state(index) == MemberState::Warming;
    let mut owners = old_view.list_other_owners().chain(view.list_other_owners());
    view.get_local_state() != old_view.get_local_state()
        || owners.any(|it| is_warming(old_view, it.index) != is_warming(view, it.index))
}

/// Returns whether pages have begun to move from this replica since `old_view`.
fn has_new_handover(old_view: &View, view: &View) -> bool {
    let has_started_draining = view.get_local_state() == MemberState::Draining
        && old_view.get_local_state() != MemberState::Draining;
    let has_started_warming = |member: &Member| {
        member.state == MemberState::Warming
            && old_view.get_state(member.index) != MemberState::Warming
    };
    has_started_draining || view.list_other_owners().any(has_started_warming)
}

impl Handover {
    /// Sends new lists periodically, and at once when pages start to move from this replica.
    pub(super) async fn send_lists(&self) {
        let mut changes = self.membership.subscribe();
        let mut listed_view = Arc::<View>::default();
        loop {
            let refresh_lists = async {
                sleep(add_jitter(self.compute_refresh_interval(&listed_view))).await;
                if listed_view.get_local_state() == MemberState::Draining {
                    std::future::pending().await
                }
                self.publish_lists(BACKGROUND_NICENESS).await
            };
            let wait_for_change = async {
                let is_changed =
                    |_: &()| needs_new_lists(&listed_view, &self.membership.get_view());
                let _ = changes.wait_for(is_changed).await;
                let delay = add_jitter(compute_coalescing_delay(&self.membership.get_view()));
                let is_urgent =
                    |_: &()| has_new_handover(&listed_view, &self.membership.get_view());
                let _ = tokio::time::timeout(delay, changes.wait_for(is_urgent)).await;
            };
            listed_view = tokio::select! {
                view = refresh_lists => view,
                () = wait_for_change => {
                    sleep(CHANGE_DELAY).await;
                    self.publish_lists(0).await
                }
            };
        }
    }

    fn compute_refresh_interval(&self, view: &View) -> Duration {
        let page_count = self.cache.get_status().resident_pages as u32;
        let member_count = view.list_members().len() as u32;
        MIN_REFRESH_INTERVAL
            .max(REFRESH_INTERVAL_PER_PAGE * page_count)
            .max(REFRESH_INTERVAL_PER_MEMBER * member_count)
    }

    /// Computes and sends the lists of the current view, and returns that view. Cancel safe.
    async fn publish_lists(&self, niceness: i32) -> Arc<View> {
        let view = Arc::clone(&self.membership.get_view());
        // No other replica waits for these lists, and each that joins would cause another scan.
        if view.is_fleet_joining {
            return view;
        }
        let id = rand::random_range(1..=u64::MAX);
        let mut lists = BTreeMap::new();
        if view.get_local_state() != MemberState::Absent
            && view.list_other_owners().next().is_some()
        {
            let cache = self.cache.clone();
            let database = self.cluster.database;
            let view = view.clone();
            let membership = self.membership.clone();
            let compute_lists = move || {
                let lists = partition_pages(&view, &cache.list_hot_pages().pages);
                BTreeMap::from_iter(lists.into_iter().map(|(index, mut pages)| {
                    pages.truncate(membership.hot_lists.get_max_sent_pages(index));
                    let is_for_warming = view.get_state(index) == MemberState::Warming;
                    (
                        index,
                        HotList { id, is_for_warming, bytes: encode_list(database, &pages).into() },
                    )
                }))
            };
            lists = run_with_niceness(niceness, compute_lists).await.unwrap_or_default();
        }
        let byte_count: usize = lists.values().map(|list| list.bytes.len()).sum();
        self.sent_list_bytes.fetch_add(byte_count as u64, Relaxed);
        self.membership.hot_lists.publish_lists(lists);
        if view.get_local_state() == MemberState::Draining {
            self.final_list_id.send_replace(Some(id));
        }
        view
    }

    /// Waits up to `timeout` while this replica is draining, and an owner has not loaded its last list.
    pub(crate) async fn wait_for_next_owners(&self, timeout: Duration) {
        if tokio::time::timeout(timeout, self.wait_for_acknowledgements()).await.is_err() {
            tracing::warn!(
                ?timeout,
                "the next owners will fetch the remaining pages from the page service"
            );
        }
    }

    async fn wait_for_acknowledgements(&self) {
        let mut changes = self.membership.subscribe();
        let mut arrivals = self.membership.hot_lists.subscribe();
        let mut final_list_id = self.final_list_id.subscribe();
        loop {
            let view = Arc::clone(&self.membership.get_view());
            let list_id = *final_list_id.borrow();
            let hot_lists = &self.membership.hot_lists;
            let is_loaded = |index| list_id.is_some_and(|id| hot_lists.is_acknowledged(index, id));
            if view.get_local_state() != MemberState::Draining
                || view.list_other_owners().all(|owner| is_loaded(owner.index))
            {
                return;
            }
            tokio::select! {
                _ = changes.changed() => {}
                _ = arrivals.changed() => {}
                _ = final_list_id.changed() => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use MemberState::{Absent, Draining, Ready, Warming};

    use super::*;
    use crate::peers::membership::create_view;

    #[test]
    fn only_the_start_of_a_handover_needs_lists_at_once() {
        let cases = [
            ([Ready, Absent], [Ready, Warming], true),
            ([Ready, Ready], [Draining, Ready], true),
            ([Ready, Warming], [Ready, Ready], false),
            ([Warming, Warming], [Ready, Warming], false),
        ];
        for (old_states, states, expected) in cases {
            let is_new = has_new_handover(&create_view(&old_states), &create_view(&states));
            assert_eq!(is_new, expected, "{old_states:?} to {states:?}");
        }
    }

    #[test]
    fn lists_are_computed_again_when_a_warming_starts_or_ends() {
        let cases = [
            (Absent, Warming, true),
            (Warming, Ready, true),
            (Warming, Absent, true),
            (Warming, Warming, false),
            (Ready, Draining, false),
        ];
        for (old_state, new_state, expected) in cases {
            let old_view = create_view(&[Ready, old_state, Ready]);
            let view = create_view(&[Ready, new_state, Ready]);
            assert_eq!(
                needs_new_lists(&old_view, &view),
                expected,
                "{old_state:?} to {new_state:?}"
            );
        }
    }
}
