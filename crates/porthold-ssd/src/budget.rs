//! The daily limit on writes, as a token bucket.

use tokio::time::Instant;

const SECONDS_PER_DAY: f64 = 86_400.0;
/// The share of the daily limit that can be written at once. The rest accrues over the day.
const BURST_SHARE: f64 = 1.0 / 8.0;
/// The share of the burst that may be written before the superblock records it.
const UNSAVED_SHARE: f64 = 1.0 / 256.0;

/// What a write is for. As the budget runs out, they stop in this order.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WritePurpose {
    Image,
    Spill,
    Journal,
}

pub(crate) struct WriteBudget {
    burst_bytes: f64,
    bytes_per_second: f64,
    available_bytes: f64,
    refilled_at: Instant,
    /// The writes since [`Self::mark_saved`].
    unsaved_bytes: f64,
}

impl WriteBudget {
    pub fn new(daily_bytes: u64, now: Instant) -> Self {
        let burst_bytes = daily_bytes as f64 * BURST_SHARE;
        let bytes_per_second = (daily_bytes as f64 - burst_bytes) / SECONDS_PER_DAY;
        Self {
            burst_bytes,
            bytes_per_second,
            available_bytes: burst_bytes,
            refilled_at: now,
            unsaved_bytes: 0.0,
        }
    }

    pub fn refill_tokens(&mut self, now: Instant) {
        let accrued_bytes = (now - self.refilled_at).as_secs_f64() * self.bytes_per_second;
        self.available_bytes = self.burst_bytes.min(self.available_bytes + accrued_bytes);
        self.refilled_at = self.refilled_at.max(now);
    }

    pub fn allows_write(&self, purpose: WritePurpose, byte_count: usize) -> bool {
        let reserved_share = match purpose {
            WritePurpose::Image => 0.5,
            WritePurpose::Spill => 0.25,
            WritePurpose::Journal => 0.0,
        };
        self.available_bytes - byte_count as f64 >= self.burst_bytes * reserved_share
    }

    pub fn charge_write(&mut self, byte_count: usize) {
        self.available_bytes -= byte_count as f64;
        self.unsaved_bytes += byte_count as f64;
    }

    /// Returns whether the superblock should be written again for the spent bytes alone.
    pub fn is_save_due(&self) -> bool {
        self.unsaved_bytes > self.burst_bytes * UNSAVED_SHARE
    }

    pub fn mark_saved(&mut self) {
        self.unsaved_bytes = 0.0;
    }

    /// Returns what is missing from a full burst. It is saved, so that a restart grants no new one.
    pub fn get_spent_bytes(&self) -> u64 {
        (self.burst_bytes - self.available_bytes) as u64
    }

    pub fn set_spent_bytes(&mut self, spent_bytes: u64) {
        self.available_bytes = (self.burst_bytes - spent_bytes as f64).max(0.0);
    }
}
