//! Bounds the time that the read-only token's tasks take from a worker's other tasks.
//!
//! Tokio runs every ready task in turn, so thousands of busy connections would delay each step of a commit.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::ready;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio_util::sync::PollSemaphore;

use crate::MemoryAccount;

/// The time slices that such tasks get, together, before the worker polls its sockets again.
const SLICE_COUNT: usize = 8;
const TIME_SLICE: Duration = Duration::from_micros(100);

thread_local! {
    /// A task needs a permit while it is polled.
    static SLICES: Arc<Semaphore> = Arc::new(Semaphore::new(SLICE_COUNT));
    static USED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs `task`, which serves the connection with `account`. Call it on the worker that polls it.
pub async fn pace_task<T>(account: MemoryAccount, task: impl Future<Output = T>) -> T {
    if !account.is_read_only() {
        return task.await;
    }
    let mut task = pin!(task);
    let mut slices = Some(PollSemaphore::new(SLICES.with(Arc::clone)));
    poll_fn(|context| {
        // An evicted connection frees its memory without a wait.
        slices.take_if(|_| account.poll_closed(context).is_ready());
        let Some(slices) = &mut slices else { return task.as_mut().poll(context) };
        let permit = ready!(slices.poll_acquire(context));
        let start = Instant::now();
        let result = task.as_mut().poll(context);
        record_time(start.elapsed(), permit);
        result
    })
    .await
}

/// Keeps `permit` until the worker has polled its sockets, if `elapsed` ends a time slice.
fn record_time(elapsed: Duration, permit: Option<OwnedSemaphorePermit>) {
    let used_time = USED_TIME.take() + elapsed;
    if used_time < TIME_SLICE {
        return USED_TIME.set(used_time);
    }
    tokio::spawn(async move {
        yield_now().await;
        drop(permit);
    });
}
