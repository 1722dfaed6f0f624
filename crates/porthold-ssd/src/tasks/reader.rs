//! Answers the cache's requests.

use std::sync::Arc;

use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use porthold_cache::PageCopy;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Context;
use crate::metrics::Counter;
use crate::shared::{ReadRequest, SLOW_READ_DURATION};
use crate::store::ReadPlan;

/// The most requests that are started, or completed, at once.
const BATCH_LENGTH: usize = 64;

type Reply = (ReadRequest, Option<PageCopy>);

pub(super) async fn serve_reads(
    context: Arc<Context>,
    mut receiver: mpsc::UnboundedReceiver<ReadRequest>,
) {
    let mut reads = FuturesUnordered::new();
    let mut requests = Vec::new();
    let mut replies = Vec::new();
    loop {
        tokio::select! {
            biased;
            Some(reply) = reads.next() => {
                replies.push(reply);
                while replies.len() < BATCH_LENGTH
                    && let Some(Some(reply)) = reads.next().now_or_never()
                {
                    replies.push(reply);
                }
                send_replies(&context, &mut replies);
            }
            count = receiver.recv_many(&mut requests, BATCH_LENGTH) => {
                if count == 0 {
                    return;
                }
                for request in requests.drain(..) {
                    reads.push(read_page(&context, request));
                }
            }
        }
    }
}

async fn read_page(context: &Context, request: ReadRequest) -> Reply {
    let mut plan = None;
    // The cache may have left the store's history since it called `may_contain`.
    if context.shared.is_current() {
        plan = context.lock_store().plan_read(&request.request);
    }
    match plan {
        Some(plan) => (request, read_copy(context, plan).await),
        None => (request, None),
    }
}

async fn read_copy(context: &Context, plan: ReadPlan) -> Option<PageCopy> {
    let image = context.read_extent(plan.image.clone());
    let chunk = context.read_extent(plan.chunk.clone());
    if let (Ok(image), Ok(chunk)) = join(image, chunk).await
        && let Ok(copy) = plan.build_copy(image, &chunk)
    {
        return copy;
    }
    context.lock_store().handle_failed_read(&plan);
    None
}

fn send_replies(context: &Context, replies: &mut Vec<Reply>) {
    let shared = &*context.shared;
    let now = Instant::now();
    for (request, _) in &*replies {
        let is_slow = now - request.started_at > SLOW_READ_DURATION;
        shared.counters.add(Counter::SlowReads, is_slow.into());
        shared.read_window.finish_read(is_slow, now);
    }
    for run in replies.chunk_by_mut(|left, right| Arc::ptr_eq(&left.0.sink, &right.0.sink)) {
        let sink = run[0].0.sink.clone();
        sink.complete_requests(
            &mut run.iter_mut().map(|(request, copy)| (request.tag, Ok(copy.take()))),
        );
    }
    replies.clear();
}
