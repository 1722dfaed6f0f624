//! A simulated process: one single-threaded Tokio runtime with a paused clock.
//!
//! Its tasks run only inside [`Process::run_until`], so not calling that is a pause, and dropping
//! the process is a crash.

use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::Instant;

pub(crate) struct Process {
    runtime: Runtime,
    /// The simulated time that the process's clock has reached.
    time: Duration,
}

impl Process {
    pub fn new(start_time: Duration) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        Self {
            runtime: runtime.expect("a runtime without I/O needs no resource"),
            time: start_time,
        }
    }

    pub fn handle(&self) -> &Handle {
        self.runtime.handle()
    }

    /// Runs tasks and timers until the process's clock reaches `time`.
    pub fn run_until(&mut self, time: Duration) {
        let step = time - std::mem::replace(&mut self.time, time);
        self.runtime.block_on(async { tokio::time::sleep_until(Instant::now() + step).await });
    }

    /// Moves the clock to `time` before any task runs, as at the end of a pause.
    pub fn jump_to(&mut self, time: Duration) {
        let gap = time - std::mem::replace(&mut self.time, time);
        self.runtime.block_on(tokio::time::advance(gap));
    }
}
