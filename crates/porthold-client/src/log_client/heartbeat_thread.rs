//! The thread that keeps a writer active while the writer's own thread is busy.
//!
//! See `journal/design/writer-heartbeats.md`.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use porthold_core::{build_runtime, spawn_thread, unpin_thread};
use tokio::runtime::Builder;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// The heartbeats pause once the writer's runtime has run no task for this long, so that a process
/// that hangs is replaced.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);
/// A runtime that has run no task for this long cannot send the heartbeats of the writer's own call.
const MIN_STALL_DURATION: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Enough to join an idle blocking thread. One in a name lookup is left running.
const JOIN_TIMEOUT: Duration = Duration::from_millis(50);

/// What the thread knows of the writer.
#[derive(Default)]
pub(super) struct WriterProgress {
    /// Grows while the writer's runtime runs.
    tick_count: AtomicU64,
    /// Set while the writer's own call is reconnecting, or its oldest append is late. The log must then
    /// judge by that call, so that a writer that cannot deliver its appends is replaced.
    pub is_call_late: AtomicBool,
}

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
    progress: Arc<WriterProgress>,
) -> Infallible
where
    Heartbeats: Future<Output = ()> + Send + 'static,
{
    loop {
        match start_thread(send_heartbeats(), progress.clone()) {
            Ok(guard) => {
                while !guard.thread.as_ref().is_some_and(JoinHandle::is_finished) {
                    sleep(PROGRESS_INTERVAL).await;
                    progress.tick_count.fetch_add(1, Ordering::Relaxed);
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
    progress: Arc<WriterProgress>,
) -> io::Result<ThreadGuard> {
    let stop = CancellationToken::new();
    let stopped = stop.clone();
    let thread = spawn_thread("porthold-beat", move || {
        unpin_thread();
        match build_runtime(Builder::new_current_thread().enable_all()) {
            Ok(runtime) => {
                let heartbeats = run_while_allowed(heartbeats, &progress);
                runtime.block_on(stopped.run_until_cancelled(heartbeats));
                runtime.shutdown_timeout(JOIN_TIMEOUT);
            }
            Err(error) => tracing::warn!(%error, "cannot start the log writer's heartbeats"),
        }
    })?;
    Ok(ThreadGuard { stop, thread: Some(thread) })
}

/// Polls `heartbeats` while `progress` allows them. Dropping it would report the writer as gone.
async fn run_while_allowed(heartbeats: impl Future<Output = ()>, progress: &WriterProgress) {
    let (mut heartbeats, mut stall) = (pin!(heartbeats), Duration::ZERO);
    loop {
        let tick_count = progress.tick_count.load(Ordering::Relaxed);
        let is_allowed = stall < MAX_STALL_DURATION
            && (stall >= MIN_STALL_DURATION || !progress.is_call_late.load(Ordering::Relaxed));
        tokio::select! {
            () = &mut heartbeats, if is_allowed => return,
            () = sleep(PROGRESS_INTERVAL) => {}
        }
        let is_stalled = progress.tick_count.load(Ordering::Relaxed) == tick_count;
        stall = if is_stalled { stall + PROGRESS_INTERVAL } else { Duration::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn heartbeats_pause_during_a_long_stall_and_while_a_running_writer_is_late() {
        let (progress, count) = (WriterProgress::default(), Cell::new(0));
        let heartbeats = async {
            loop {
                sleep(Duration::from_millis(30)).await;
                count.set(count.get() + 1);
            }
        };
        // Returns whether heartbeats are sent in the last of `seconds`.
        let is_sending = async |seconds: u32, is_running: bool, is_call_late| {
            progress.is_call_late.store(is_call_late, Ordering::Relaxed);
            for _ in 0..seconds {
                count.set(0);
                for _ in 0..20 {
                    sleep(PROGRESS_INTERVAL / 2).await;
                    progress.tick_count.fetch_add(is_running.into(), Ordering::Relaxed);
                }
            }
            count.get() > 0
        };
        let check_phases = async {
            assert!(is_sending(20, true, false).await);
            assert!(!is_sending(2, true, true).await);
            assert!(is_sending(9, false, true).await);
            assert!(!is_sending(3, false, false).await);
            assert!(is_sending(1, true, false).await);
        };
        tokio::select! {
            () = run_while_allowed(heartbeats, &progress) => unreachable!(),
            () = check_phases => {}
        }
    }
}
