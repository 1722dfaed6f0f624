//! What attached readers tell eviction. It is the only memory that they can write, so any value is
//! valid, and can change only which pages are cached, and the count of reads (invariant 18).

use std::sync::atomic::{AtomicBool, Ordering};

use super::header::FrameId;
use super::usage::{FREQUENCY_COUNT, Usage};
use crate::memory::{MappedValue, Region, prefetch_line};
use crate::sampling::AttachedReads;
use crate::sync::AtomicU32;

/// A hint holds the tick of the last read, and above it the number of ticks that had one.
const COUNT_SHIFT: u32 = 16;
const MAX_COUNT: u32 = FREQUENCY_COUNT as u32 - 1;

/// The reads of attached readers that the frames' headers do not reflect yet.
pub(crate) struct UsageHints {
    /// One hint for each frame, or 0.
    pub(crate) frames: Region,
    pub(crate) reads: MappedValue<AttachedReads>,
    /// Until a reader attaches, eviction saves the cache miss of loading a hint.
    has_readers: AtomicBool,
}

impl UsageHints {
    pub(crate) fn new(frames: Region, reads: Region) -> Self {
        Self { frames, reads: MappedValue::new(reads), has_readers: AtomicBool::new(false) }
    }

    pub(crate) fn expect_readers(&self) {
        self.has_readers.store(true, Ordering::Relaxed);
    }

    pub(crate) fn has_readers(&self) -> bool {
        self.has_readers.load(Ordering::Relaxed)
    }

    #[inline(always)]
    fn get_hint(&self, frame: FrameId) -> &AtomicU32 {
        &self.frames.as_atomics()[frame.0 as usize]
    }

    /// Records a read of `frame` in `tick`. It writes at most once a tick.
    #[inline(always)]
    pub(super) fn record_read(&self, frame: FrameId, tick: u16) {
        let hint = self.get_hint(frame);
        let value = hint.get();
        if value as u16 != tick || value == 0 {
            let count = (value >> COUNT_SHIFT).min(MAX_COUNT - 1) + 1;
            hint.set(count << COUNT_SHIFT | u32::from(tick));
        }
    }

    pub(super) fn prefetch_hint(&self, frame: FrameId) {
        prefetch_line(self.get_hint(frame));
    }

    /// Returns `usage` with the hinted reads of `frame`. `tick` is the present one.
    pub(super) fn add_hint(&self, frame: FrameId, usage: Usage, tick: u16) -> Usage {
        add_hint(usage, self.get_hint(frame).get(), tick)
    }

    /// As [`Self::add_hint`], and clears the hint. The caller stores the result.
    pub(super) fn take_hint(&self, frame: FrameId, usage: Usage, tick: u16) -> Usage {
        let hint = self.get_hint(frame);
        let value = hint.get();
        if value != 0 {
            hint.set(0);
        }
        add_hint(usage, value, tick)
    }
}

/// A hint can only make a frame newer and more frequent. One from before the last read that `usage`
/// has may be of the frame's previous page, and is ignored.
fn add_hint(usage: Usage, hint: u32, tick: u16) -> Usage {
    let count = (hint >> COUNT_SHIFT).min(MAX_COUNT);
    if count == 0 || tick.wrapping_sub(hint as u16) >= tick.wrapping_sub(usage.tick) {
        return usage;
    }
    (0..count).fold(usage, |usage, _| usage.add_read(hint as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_hint_makes_a_frame_older_or_less_frequent() {
        const TICK: u16 = 3;
        let usage = Usage { frequency: 2, tick: u16::MAX - 1 };
        for count in [0, 1, 2, 0xffff] {
            for hint_tick in 0..=u16::MAX {
                let result = add_hint(usage, count << COUNT_SHIFT | u32::from(hint_tick), TICK);
                let is_used = count > 0 && (hint_tick <= TICK || hint_tick == u16::MAX);
                let frequency = (2 + count).min(MAX_COUNT) as u8;
                let expected = if is_used { Usage { frequency, tick: hint_tick } } else { usage };
                assert!(result == expected, "count={count} hint_tick={hint_tick}");
            }
        }
    }
}
