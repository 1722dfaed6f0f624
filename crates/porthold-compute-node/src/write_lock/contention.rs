//! Keeps sleeping and waking out of the hand-over while writers queue for the lock.
//!
//! The lock's thread then polls instead of sleeping. Waking another thread costs the waker as much as a
//! hand-over does, so a second thread sends the replies that wake a writer.

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, TrySendError, sync_channel};

use parking_lot::Mutex;
use porthold_core::{Spin, unpin_thread};
use tokio::sync::Notify;

/// With more, the lock's thread runs a wake-up itself.
const MAX_QUEUED_WAKEUP_COUNT: usize = 256;

type Wakeup = Box<dyn FnOnce() + Send>;

pub(super) struct Contention {
    /// Starts anew whenever a waiter comes near the lock.
    spin: Mutex<Option<Spin>>,
    spin_start: Notify,
    wakeups: SyncSender<Wakeup>,
}

impl Contention {
    /// Starts the second thread, which ends with the result.
    pub fn start() -> io::Result<Self> {
        let (wakeups, receiver) = sync_channel(MAX_QUEUED_WAKEUP_COUNT);
        let builder = std::thread::Builder::new().name("lock-wakeups".into());
        builder.spawn(move || run_wakeups(&receiver))?;
        Ok(Self { spin: Mutex::new(None), spin_start: Notify::new(), wakeups })
    }

    /// Records that a hand-over is near. Returns false if the cores are too busy for polling.
    pub fn expect_hand_over(&self) -> bool {
        let spin = Spin::start();
        *self.spin.lock() = spin;
        self.spin_start.notify_one();
        spin.is_some()
    }

    /// Runs `wakeup`, on the second thread if a hand-over is near.
    pub fn run_wakeup(&self, wakeup: impl FnOnce() + Send + 'static) {
        if self.spin.lock().is_none() {
            return wakeup();
        }
        if let Err(TrySendError::Full(wakeup) | TrySendError::Disconnected(wakeup)) =
            self.wakeups.try_send(Box::new(wakeup))
        {
            wakeup();
        }
    }

    /// Makes its runtime poll the sockets instead of sleeping, while a hand-over is near.
    pub async fn poll_sockets(&self) {
        loop {
            tokio::task::yield_now().await;
            let spin = *self.spin.lock();
            if !spin.is_some_and(Spin::yield_core) {
                *self.spin.lock() = None;
                self.spin_start.notified().await;
            }
        }
    }
}

fn run_wakeups(receiver: &Receiver<Wakeup>) {
    unpin_thread();
    let mut spin = None;
    loop {
        let wakeup = match receiver.try_recv() {
            Ok(wakeup) => wakeup,
            Err(TryRecvError::Empty) if spin.is_some_and(Spin::yield_core) => continue,
            Err(_) => match receiver.recv() {
                Ok(wakeup) => wakeup,
                Err(_) => return,
            },
        };
        wakeup();
        spin = Spin::start();
    }
}
