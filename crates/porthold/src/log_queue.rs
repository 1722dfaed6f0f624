//! Writes log lines on a thread of their own, so that a stalled standard error blocks no request.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static PENDING_COUNT: AtomicUsize = AtomicUsize::new(0);
static DROPPED_COUNT: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<SyncSender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MAX_QUEUED_LINES);
    // Without the thread, every line is dropped.
    let _ = thread::Builder::new().name("stderr".into()).spawn(|| write_lines(receiver));
    sender
});

/// Queues each write as one line, or drops it if the queue is full.
pub struct LogQueue;

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        PENDING_COUNT.fetch_add(1, Ordering::SeqCst);
        if QUEUE.try_send(line.to_vec()).is_err() {
            PENDING_COUNT.fetch_sub(1, Ordering::SeqCst);
            DROPPED_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub fn flush_lines() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while PENDING_COUNT.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
}

fn write_lines(lines: Receiver<Vec<u8>>) {
    for line in lines {
        let _ = io::stderr().write_all(&line);
        if let count @ 1.. = DROPPED_COUNT.swap(0, Ordering::Relaxed) {
            let _ = writeln!(io::stderr(), "dropped {count} log lines: standard error was stalled");
        }
        PENDING_COUNT.fetch_sub(1, Ordering::SeqCst);
    }
}
