//! A node's progress, and the requests that wait for it.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use porthold_core::Lsn;
use tokio::sync::oneshot;

use porthold_protocol::page_reads::Progress;

/// Wakes only the waiters whose LSN was reached, so that progress costs nothing for the others.
#[derive(Debug, Default)]
pub(super) struct LsnGate(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    progress: Option<Progress>,
    /// Dropping a sender wakes its waiter. The second part of a key makes it unique.
    waiters: BTreeMap<(Lsn, u64), oneshot::Sender<()>>,
    wait_count: u64,
}

impl LsnGate {
    pub fn get_progress(&self) -> Option<Progress> {
        self.0.lock().progress
    }

    pub fn set_progress(&self, progress: Option<Progress>) {
        let mut state = self.0.lock();
        state.progress = progress;
        while let Some(waiter) = state.waiters.first_entry()
            && is_settled(progress, waiter.key().0)
        {
            waiter.remove();
        }
    }

    /// Waits until `lsn` is applied or the node stops serving. Cancel safe.
    pub async fn wait_for_lsn(&self, lsn: Lsn) {
        let (sender, receiver) = oneshot::channel();
        let _registration = {
            let mut state = self.0.lock();
            if is_settled(state.progress, lsn) {
                return;
            }
            state.wait_count += 1;
            let key = (lsn, state.wait_count);
            state.waiters.insert(key, sender);
            Registration { gate: self, key }
        };
        receiver.await.ok();
    }
}

fn is_settled(progress: Option<Progress>, lsn: Lsn) -> bool {
    progress.is_none_or(|progress| progress.applied_lsn >= lsn)
}

struct Registration<'a> {
    gate: &'a LsnGate,
    key: (Lsn, u64),
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.gate.0.lock().waiters.remove(&self.key);
    }
}
