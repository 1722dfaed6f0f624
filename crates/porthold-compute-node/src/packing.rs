//! Runs the event loops of a lightly loaded replica on its first worker.
//!
//! A thread that sleeps between requests spends more on waking than on them. One that serves every
//! connection sleeps less, and its fetches share packets. See `journal/design/packing.md`.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::balance::{BALANCE_INTERVAL, LoadMeter};
use crate::port::PortState;

/// A loop joins the first worker if their loads add up to less than this.
const MAX_PACKED_LOAD_PERCENT: usize = 70;
/// It returns to its own once the first has been this busy for [`OVERLOAD_WINDOW`].
const OVERLOAD_PERCENT: usize = 95;
const OVERLOAD_WINDOW: Duration = Duration::from_millis(4);
/// It then stays there for this long, so that a recurring burst seldom finds it packed.
const MIN_UNPACKED_TIME: Duration = Duration::from_secs(2);

/// Decides on which worker one event loop runs. The loop moves whole, with its running commands.
pub(crate) struct Packer<'a> {
    port: &'a PortState,
    loop_index: usize,
    started_at: Instant,
    /// When the loop may next be packed.
    pack_at: Instant,
    /// Of the first worker, while the loop runs there.
    overload_meter: Option<LoadMeter>,
}

impl<'a> Packer<'a> {
    pub(crate) fn new(port: &'a PortState, loop_index: usize, now: Instant) -> Self {
        Self {
            port,
            loop_index,
            started_at: now,
            pack_at: now + MIN_UNPACKED_TIME,
            overload_meter: None,
        }
    }

    pub(crate) fn is_packed(&self) -> bool {
        self.port.loops[self.loop_index].is_packed.load(Relaxed)
    }

    /// Runs once in each [`BALANCE_INTERVAL`], after the loop has published its load.
    pub(crate) fn handle_interval(&mut self, now: Instant) {
        let loops = &self.port.loops;
        // A primary's first worker runs the sequencer.
        if self.loop_index == 0 || self.port.compute.get_status().is_primary {
            return self.unpack(now);
        }
        // The loops take turns, so that each sees the load that the last one has added.
        let interval_number =
            (now - self.started_at).div_duration_f32(BALANCE_INTERVAL).round() as usize;
        let has_turn = interval_number / 2 % loops.len() == self.loop_index;
        let load_percent =
            loops[0].load_percent.load(Relaxed) + loops[self.loop_index].load_percent.load(Relaxed);
        if has_turn && now >= self.pack_at && load_percent < MAX_PACKED_LOAD_PERCENT {
            loops[self.loop_index].is_packed.store(true, Relaxed);
        }
    }

    /// Runs before each time slice of a loop that is on the first worker.
    pub(crate) fn check_overload(&mut self, now: Instant) {
        let meter = self.overload_meter.get_or_insert_with(LoadMeter::new);
        if now >= meter.measured_at + OVERLOAD_WINDOW
            && meter.take_load_percent(0.0) >= OVERLOAD_PERCENT
        {
            self.unpack(now);
        }
    }

    fn unpack(&mut self, now: Instant) {
        self.port.loops[self.loop_index].is_packed.store(false, Relaxed);
        self.pack_at = now + MIN_UNPACKED_TIME;
        self.overload_meter = None;
    }
}

/// Runs `event_loop` to its end, on whichever of `runtimes` its [`Packer`] has chosen.
pub(crate) async fn run_on_chosen_worker(
    mut event_loop: BoxFuture<'static, ()>,
    port: Arc<PortState>,
    loop_index: usize,
    runtimes: Vec<Handle>,
) {
    loop {
        let port = port.clone();
        let is_packed = port.loops[loop_index].is_packed.load(Relaxed);
        let run_until_move = async move {
            let poll_loop = poll_fn(|context| match event_loop.poll_unpin(context) {
                Poll::Ready(()) => Poll::Ready(false),
                _ if port.loops[loop_index].is_packed.load(Relaxed) != is_packed => {
                    Poll::Ready(true)
                }
                _ => Poll::Pending,
            });
            // The loop yields after each time slice. Tokio's budget would make the commands that it
            // polls after the first 128 return early and be polled again.
            tokio::task::unconstrained(poll_loop).await.then_some(event_loop)
        };
        let runtime = &runtimes[if is_packed { 0 } else { loop_index }];
        let Ok(Some(moved_loop)) = AbortOnDropHandle::new(runtime.spawn(run_until_move)).await
        else {
            return;
        };
        event_loop = moved_loop;
    }
}
