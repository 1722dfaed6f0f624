//! The task that ends the waits for copy sources at their deadlines.

use std::sync::{Arc, Weak};

use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::completion::handle_replies;
use crate::inner::CacheInner;
use crate::miss::Reply;

/// Starts the task if `cache` has a copy source. It ends with the cache.
pub(crate) fn spawn_copy_timer(cache: &Arc<CacheInner>) {
    if !cache.context.copy_sources.is_empty() {
        let wakeup = cache.state.lock().loads.copy_deadlines.timer_wakeup.clone();
        tokio::spawn(run_copy_timer(Arc::downgrade(cache), wakeup));
    }
}

async fn run_copy_timer(cache: Weak<CacheInner>, wakeup: Arc<Notify>) {
    while let Some(cache) = cache.upgrade() {
        let now = Instant::now();
        let tags: Vec<_> = cache.state.lock().loads.copy_deadlines.list_expired_tags(now).collect();
        handle_replies(&cache, tags.into_iter().map(|tag| (tag, Reply::CopyTimeout)));
        let deadline = cache.state.lock().loads.copy_deadlines.arm_timer();
        drop(cache);
        match deadline {
            Some(deadline) => _ = timeout_at(deadline, wakeup.notified()).await,
            None => wakeup.notified().await,
        }
    }
}
