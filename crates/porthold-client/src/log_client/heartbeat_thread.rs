//! The thread that keeps a writer active while the writer's own thread or connection is busy.
//!
//! See `journal/design/writer-heartbeats.md`.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use porthold_core::{build_runtime, spawn_thread, unpin_thread};
use tokio::runtime::Builder;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

/// The heartbeats pause once the writer's runtime has run no task for this long, so that a process
/// that hangs is replaced.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// Enough to join an idle blocking thread. One in a name lookup is left running.
const JOIN_TIMEOUT: Duration = Duration::from_millis(50);

/// Stops and joins the thread when it is dropped, so that a later `fork` finds no lock held.
struct ThreadGuard {
    stop: CancellationToken,
    thread: Option<JoinHandle<()>>,
}

impl Drop for ThreadGuard {
    fn drop(&mut self) {
        self.stop.cancel();
        // The thread has reported its own panic.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Runs the result of `send_heartbeats` on a new thread, until this future is dropped. It starts
/// another if that ends, or if the operating system refuses the thread.
pub(super) async fn run_heartbeat_thread<Heartbeats>(
    send_heartbeats: impl Fn() -> Heartbeats,
) -> Infallible
where
    Heartbeats: Future<Output = ()> + Send + 'static,
{
    let progress = Arc::new(Notify::new());
    loop {
        match start_thread(send_heartbeats(), progress.clone()) {
            Ok(guard) => {
                while !guard.thread.as_ref().is_some_and(JoinHandle::is_finished) {
                    sleep(PROGRESS_INTERVAL).await;
                    progress.notify_one();
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot start the thread for the log writer's heartbeats");
                sleep(MAX_STALL_DURATION).await;
            }
        }
    }
}

fn start_thread(
    heartbeats: impl Future<Output = ()> + Send + 'static,
    progress: Arc<Notify>,
) -> io::Result<ThreadGuard> {
    let stop = CancellationToken::new();
    let stopped = stop.clone();
    let thread = spawn_thread("porthold-beat", move || {
        unpin_thread();
        match build_runtime(Builder::new_current_thread().enable_all()) {
            Ok(runtime) => {
                let heartbeats = run_unless_stalled(heartbeats, &progress);
                runtime.block_on(stopped.run_until_cancelled(heartbeats));
                runtime.shutdown_timeout(JOIN_TIMEOUT);
            }
            Err(error) => tracing::warn!(%error, "cannot start the log writer's heartbeats"),
        }
    })?;
    Ok(ThreadGuard { stop, thread: Some(thread) })
}

/// Polls `heartbeats` while `progress` is notified. Dropping it would report the writer as gone.
async fn run_unless_stalled(heartbeats: impl Future<Output = ()>, progress: &Notify) {
    let mut heartbeats = pin!(heartbeats);
    loop {
        let stall =
            async { while timeout(MAX_STALL_DURATION, progress.notified()).await.is_ok() {} };
        tokio::select! {
            () = &mut heartbeats => return,
            () = stall => progress.notified().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn heartbeats_pause_during_a_long_stall_and_resume_after_it() {
        let (progress, count) = (Notify::new(), Cell::new(0));
        let heartbeats = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                count.set(count.get() + 1);
            }
        };
        let check_counts = async {
            sleep(6 * MAX_STALL_DURATION).await;
            assert!((99..=100).contains(&count.take()));
            progress.notify_one();
            sleep(PROGRESS_INTERVAL).await;
            assert!(count.get() >= 10);
        };
        tokio::select! {
            () = run_unless_stalled(heartbeats, &progress) => unreachable!(),
            () = check_counts => {}
        }
    }
}
