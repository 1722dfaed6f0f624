//! Loads the pages that this replica takes over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_cache::CacheStatus;
use porthold_config::ClusterConfig;
use porthold_core::{PageId, Result};
use porthold_net::run_blocking;
use tokio::time::{Instant, sleep};

use super::Handover;
use super::partition::interleave_lists;
use super::schedule::Schedule;
use crate::peers::membership::{HotList, MemberState, View};
use crate::prewarm::LoadOptions;
use crate::prewarm::list::decode_list;

const WARMING_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the pages of each of `lists`, except those that cannot be decoded.
fn decode_valid_lists(cluster: &ClusterConfig, lists: &[(usize, HotList)]) -> Vec<Vec<PageId>> {
    let mut page_lists = Vec::new();
    for (sender_index, list) in lists {
        // A list that was too long for this cache has no bytes.
        let result =
            if list.bytes.is_empty() { Ok(Vec::new()) } else { decode_list(cluster, &list.bytes) };
        match result {
            Ok(pages) => page_lists.push(pages),
            Err(error) => tracing::warn!(sender_index, %error, "ignoring a replica's hot list"),
        }
    }
    page_lists
}

impl Handover {
    /// Loads each list that becomes due, and ends the warming of this replica.
    pub(super) async fn load_lists(&self) {
        let hot_lists = &self.membership.hot_lists;
        let mut changes = self.membership.subscribe();
        let mut arrivals = hot_lists.subscribe();
        let mut schedule = Schedule::default();
        loop {
            self.update_list_limit();
            if self.cache.get_status().is_restored {
                self.membership.record_warm_cache();
            }
            changes.mark_unchanged();
            let view = Arc::clone(&self.membership.get_view());
            schedule.set_view(view.clone(), Instant::now());
            let lists = schedule.select_lists(hot_lists.list_received());
            if !lists.is_empty() {
                // Another view has other owners. What is resident by then is not loaded again.
                let is_changed =
                    |_: &()| view.list_members() != self.membership.get_view().list_members();
                tokio::select! {
                    () = self.load_owned_pages(view.clone(), lists.clone()) => {}
                    _ = changes.wait_for(is_changed) => continue,
                }
                for (index, list) in lists {
                    schedule.record_load(index, list.id);
                    hot_lists.acknowledge_list(index, list.id);
                }
                continue;
            }
            self.loader.pending_pages.store(0, Relaxed);
            for index in schedule.take_expired_senders(Instant::now()) {
                hot_lists.discard_received(index);
            }
            if schedule.is_warming_complete(self.membership.is_cold_start(), Instant::now()) {
                self.membership.finish_warming();
            }
            let is_warming = view.get_local_state() == MemberState::Warming;
            tokio::select! {
                _ = changes.changed() => {}
                _ = arrivals.changed() => {}
                () = sleep(if is_warming { WARMING_CHECK_INTERVAL } else { IDLE_CHECK_INTERVAL }) => {}
            }
        }
    }

    /// Loads the pages of `lists` that this replica owns in `view`. Cancel safe.
    async fn load_owned_pages(&self, view: Arc<View>, lists: Vec<(usize, HotList)>) {
        let is_from_peers = lists.iter().all(|(index, _)| view.find_member(*index).is_some());
        let start = Instant::now();
        let pages = match self.select_pages(view, lists).await {
            Ok(pages) if pages.is_empty() => return,
            Ok(pages) => pages,
            Err(error) => return tracing::warn!(%error, "ignoring the hot lists of other replicas"),
        };
        let options = LoadOptions { may_evict: true, is_from_peers };
        self.loader.load_pages(&self.cache, &pages, options).await;
        let elapsed = start.elapsed();
        tracing::info!(page_count = pages.len(), is_from_peers, ?elapsed, "took over pages");
    }

    /// Returns the pages to load, hottest first. They evict at most half of the cache.
    async fn select_pages(
        &self,
        view: Arc<View>,
        lists: Vec<(usize, HotList)>,
    ) -> Result<Vec<PageId>> {
        let cache = self.cache.clone();
        let cluster = self.cluster.clone();
        run_blocking(move || {
            let is_missing = |page: &PageId| view.is_local_page(*page) && !cache.is_resident(*page);
            let mut pages = interleave_lists(decode_valid_lists(&cluster, &lists), is_missing);
            let CacheStatus { capacity_pages, resident_pages, .. } = cache.get_status();
            pages.truncate(capacity_pages.saturating_sub(resident_pages) + resident_pages / 2);
            Ok(pages)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use porthold_config::ClusterSpec;
    use porthold_core::DatabaseId;

    use super::*;
    use crate::prewarm::list::encode_list;

    #[test]
    fn list_that_was_too_long_is_valid_and_has_no_pages() {
        let cluster = ClusterSpec::default().build_placeholder_config(DatabaseId(7)).unwrap();
        let list = HotList { id: 1, is_for_warming: false, bytes: Vec::new().into() };
        assert_eq!(decode_valid_lists(&cluster, &[(0, list)]), [[]]);
    }

    #[test]
    fn keeps_the_valid_lists_beside_a_malformed_one() {
        let cluster = ClusterSpec::default().build_placeholder_config(DatabaseId(7)).unwrap();
        let encode_page = |number| encode_list(cluster.database, &[PageId(number)]);
        let lists = [encode_page(1), b"malformed".to_vec(), encode_page(2)]
            .map(|bytes| (0, HotList { id: 1, is_for_warming: false, bytes: bytes.into() }));
        assert_eq!(decode_valid_lists(&cluster, &lists), [[PageId(1)], [PageId(2)]]);
    }
}
