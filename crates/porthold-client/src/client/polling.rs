//! Keeps the client's thread awake while several replicas answer its reads in quick succession.
//!
//! Such replies share no packet, so each would wake the thread. See `journal/design/peer-read-costs.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use porthold_net::IdlePoller;
use tokio::runtime::{Handle, RuntimeFlavor};

use super::ClientOptions;

/// The thread polls while the mean interval between such replies is below this. Their system calls then take
/// about a fifth of its time already.
const MAX_MEAN_INTERVAL: Duration = Duration::from_micros(100);

pub(super) struct ReplyPoller {
    pub poller: IdlePoller,
    last_node_index: AtomicUsize,
}

impl ReplyPoller {
    /// Returns `None` if `options` turn polling off, or if `runtime` has several threads. Another of those
    /// would be woken for each reply anyway.
    pub fn create(options: &ClientOptions, runtime: &Handle) -> Option<Self> {
        let is_enabled = !options.max_batch_delay.is_zero()
            && runtime.runtime_flavor() == RuntimeFlavor::CurrentThread;
        is_enabled
            .then(|| Self { poller: IdlePoller::new(MAX_MEAN_INTERVAL), last_node_index: 0.into() })
    }

    /// Records that node `node_index` has answered reads. Consecutive replies of one node count once: its
    /// link batches them, and has its own rule for polling.
    pub fn record_replies(&self, node_index: usize, now: Instant) {
        if self.last_node_index.swap(node_index, Relaxed) != node_index {
            self.poller.record_message(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn polls_only_on_one_thread_with_a_batch_delay_and_for_several_nodes() {
        let options = ClientOptions::default();
        let runtime = Builder::new_current_thread().build().unwrap();
        for node_count in [1, 2] {
            let replies = ReplyPoller::create(&options, runtime.handle()).unwrap();
            let now = Instant::now();
            (0..1000).for_each(|index| replies.record_replies(index % node_count, now));
            let expected = node_count > 1 && !porthold_core::has_cpu_quota();
            assert_eq!(replies.poller.try_schedule_wakeup(Waker::noop(), now), expected);
        }
        let multi_thread_runtime = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        assert!(ReplyPoller::create(&options, multi_thread_runtime.handle()).is_none());
        let options = ClientOptions { max_batch_delay: Duration::ZERO, ..options };
        assert!(ReplyPoller::create(&options, runtime.handle()).is_none());
    }
}
