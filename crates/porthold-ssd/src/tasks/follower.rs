//! Gives the store the cache's events.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Context;
use super::catch_up::catch_up;
use super::removal::{advance_store, remove_pages, remove_ranges};
use crate::inbox::{Removals, Step};

/// The pause between two batches. The cache's log tail supplies the records that the store lacks meanwhile.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);

pub(super) async fn follow_cache(context: Arc<Context>) {
    let shared = &*context.shared;
    loop {
        let store_position = context.lock_store().get_position();
        match shared.update_inbox(|inbox| inbox.take_step(store_position)) {
            Step::Wait => {
                context.report_change();
                shared.has_events.notified().await;
            }
            Step::Clear => context.lock_store().clear(),
            Step::Remove(Removals { pages, ranges }) => {
                remove_pages(&context, pages.into_iter()).await;
                remove_ranges(&context, &ranges).await;
            }
            Step::CatchUp { position, lineage } => {
                context.lock_store().is_catching_up = true;
                catch_up(&context, position, &lineage).await;
                context.lock_store().is_catching_up = false;
            }
            Step::Advance { candidates, changes, position } => {
                context.lock_store().budget.refill_tokens(Instant::now());
                let list = Vec::from_iter(changes.list_changes());
                advance_store(&context, candidates, &list, position).await;
                drop(list);
                drop(changes);
                context.report_change();
                sleep(BATCH_INTERVAL).await;
            }
        }
    }
}
