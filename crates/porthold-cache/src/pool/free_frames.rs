//! The set of free frames. No operation takes time in proportion to its size.

use std::collections::BTreeMap;

use crate::frames::FrameId;

/// More than one eviction frees.
const MAX_RECENT_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct FreeFrames {
    /// A stack, which serves eviction. The headers of these frames are likely in a CPU cache.
    recent: Vec<FrameId>,
    /// The non-zero words of a bitmap of the other frames, by index.
    words: BTreeMap<u32, u64>,
}

impl FreeFrames {
    #[inline]
    pub(super) fn push(&mut self, frame: FrameId) {
        if self.recent.len() < MAX_RECENT_COUNT {
            self.recent.push(frame);
        } else {
            *self.words.entry(frame.0 / u64::BITS).or_default() |= 1 << (frame.0 % u64::BITS);
        }
    }

    #[inline]
    pub(super) fn pop(&mut self) -> Option<FrameId> {
        self.recent.pop().or_else(|| self.pop_lowest())
    }

    fn pop_lowest(&mut self) -> Option<FrameId> {
        let mut word = self.words.first_entry()?;
        let frame = FrameId(word.key() * u64::BITS + word.get().trailing_zeros());
        *word.get_mut() &= word.get() - 1;
        if *word.get() == 0 {
            word.remove();
        }
        Some(frame)
    }

    /// Returns some of the frames that [`Self::pop`] returns next.
    pub(super) fn predict_frames(&self) -> impl Iterator<Item = FrameId> {
        self.recent.iter().rev().copied()
    }

    /// Removes the frames at or above `end`.
    pub(super) fn truncate(&mut self, end: u32) {
        self.recent.retain(|frame| frame.0 < end);
        let index = end / u64::BITS;
        let last_word = self.words.split_off(&index).remove(&index).unwrap_or(0);
        let kept_bits = last_word & ((1 << (end % u64::BITS)) - 1);
        if kept_bits != 0 {
            self.words.insert(index, kept_bits);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_each_frame_below_the_truncation_once() {
        for end in [0, 1, 63, 64, 130, 192, 999, 2000] {
            let mut free = FreeFrames::default();
            (0..1000).for_each(|index| free.push(FrameId(index * 7 % 1000)));
            free.truncate(end);
            let mut frames = Vec::from_iter(std::iter::from_fn(|| free.pop()));
            frames.sort_unstable();
            assert_eq!(frames, Vec::from_iter((0..end.min(1000)).map(FrameId)));
        }
    }
}
