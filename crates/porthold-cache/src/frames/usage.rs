//! What reads record in a frame, for eviction.

/// Frequency 0 is a page of a scan, 1 a page read once, and each later tick with a read adds one.
pub(crate) const FREQUENCY_COUNT: usize = 5;

/// A frame's frequency and the low bits of the tick of its last read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Usage {
    pub(crate) frequency: u8,
    pub(crate) tick: u16,
}

impl Usage {
    /// Returns the usage after a read in another `tick` than the last one.
    pub(crate) fn add_read(self, tick: u16) -> Self {
        Self { frequency: self.frequency.saturating_add(1).min(FREQUENCY_COUNT as u8 - 1), tick }
    }
}
