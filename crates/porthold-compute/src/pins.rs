//! Snapshot pins and the retention horizon, both of which are log records (invariant 10).
//!
//! A pin expires once the primary's wall clock has passed its stated time, and
//! primaries have run for its TTL (invariant 16). Each retention record carries the running time
//! that remains.

use std::time::Duration;

use porthold_core::{Deadline, Error, Lsn, Pin, Result, Retention, RunningClock};
use porthold_routing::ATTEMPT_TIMEOUT;
use tokio::time::sleep;

use crate::sequencer::{Decision, OVERLOADED, Sequencer};
use crate::shared::{RETRY_DELAY, Shared};
use crate::{Compute, PendingCommit};

/// The largest number of live pins. Every retention record lists them all.
pub const MAX_PIN_COUNT: usize = 1024;
/// The most running time that pins lose when a primary fails.
const MAX_UNSAVED_TIME: Duration = Duration::from_secs(10);
/// The `remaining_ms` of a pin whose running time has passed. A pin of format 1 or 2 has 0.
const MIN_REMAINING_MS: u64 = 1;
/// The least running time of a pin of format 1 or 2, if no later commit has recorded a time.
const UNTIMED_PIN_MS: u64 = 24 * 3600 * 1000;
/// How far the time of a stored UUIDv7 may have been ahead of its primary's clock.
const MAX_ID_SKEW_MS: u64 = 10_000;

impl Compute {
    /// Keeps `lsn` readable on every compute for another `retention`, until it has been superseded for
    /// the cluster's `max_snapshot_age`. It works on a replica and with the read-only token. It never
    /// blocks and its request can be lost, so repeat it a few times a second while the read lasts.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] below the horizon or inside a restore's gap.
    pub fn hold_snapshot(&self, lsn: Lsn) -> Result<()> {
        self.shared.check_ready()?;
        // A restarted replica may not have replayed `lsn` yet.
        if lsn <= self.shared.cache.visible_lsn() {
            self.shared.cache.snapshot_at(lsn)?;
        }
        self.shared.log.hold_snapshot(lsn);
        self.shared.feed.hold_snapshot(lsn);
        Ok(())
    }

    /// Keeps `lsn` readable on every compute for at least `ttl`, and returns the pin's id.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] below the horizon or inside a restore's gap; [`Error::Invalid`] above the
    /// log's end, for a `ttl` under 1 ms, or past [`MAX_PIN_COUNT`]; otherwise as for [`Self::commit`].
    pub async fn pin(&self, lsn: Lsn, ttl: Duration, deadline: Deadline) -> Result<u64> {
        let (expires_unix_ms, remaining_ms) = self.compute_expiry(ttl)?;
        self.update_pins(deadline, |Retention { horizon, pins }, end_lsn| {
            self.shared.log.get_lineage().gaps().check_readable(lsn)?;
            if lsn < *horizon {
                return Err(Error::TooOld { lsn, horizon: *horizon });
            } else if lsn > end_lsn {
                return Err(Error::Invalid(format!("lsn={lsn} is past the log's end {end_lsn}")));
            } else if pins.len() >= MAX_PIN_COUNT {
                return Err(Error::Invalid(format!(
                    "the limit of {MAX_PIN_COUNT} pins is reached"
                )));
            }
            // No other durable record starts at this offset, so ids are unique across failover.
            let id = end_lsn.0;
            pins.push(Pin { id, lsn, expires_unix_ms, remaining_ms });
            Ok(id)
        })
        .await
    }

    /// Makes the pin `id` expire `ttl` from now, at the earliest.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the pin is unknown or has expired; otherwise as for [`Self::commit`].
    pub async fn renew_pin(&self, id: u64, ttl: Duration, deadline: Deadline) -> Result<()> {
        let (expires_unix_ms, remaining_ms) = self.compute_expiry(ttl)?;
        self.update_pins(deadline, |Retention { pins, .. }, _| {
            let index = find_pin(pins, id)?;
            pins[index] = Pin { expires_unix_ms, remaining_ms, ..pins[index] };
            Ok(())
        })
        .await
    }

    /// Removes the pin `id`.
    ///
    /// # Errors
    ///
    /// As for [`Self::renew_pin`].
    pub async fn unpin(&self, id: u64, deadline: Deadline) -> Result<()> {
        self.update_pins(deadline, |Retention { pins, .. }, _| {
            pins.remove(find_pin(pins, id)?);
            Ok(())
        })
        .await
    }

    /// Returns the pins that no primary has removed yet, on any compute.
    ///
    /// # Errors
    ///
    /// [`Error::Timeout`] if the log does not answer by the deadline.
    pub async fn list_pins(&self, deadline: Deadline) -> Result<Vec<Pin>> {
        self.shared.confirm_status(deadline, |status| status.retention.pins.clone()).await
    }

    /// Returns the `expires_unix_ms` and the `remaining_ms` of a pin that lasts for `ttl`.
    fn compute_expiry(&self, ttl: Duration) -> Result<(u64, u64)> {
        // The bound keeps the expiry within a RESP integer.
        let now = self.shared.get_unix_ms();
        match i64::try_from(ttl.as_millis() + u128::from(now)) {
            // The timer's current millisecond has partly passed.
            Ok(expiry) if expiry as u64 > now => Ok((expiry as u64, ttl.as_millis() as u64 + 1)),
            _ => Err(Error::Invalid(format!("ttl_ms={} is zero or too large", ttl.as_millis()))),
        }
    }

    /// Appends the result of `update`, which also receives the end of the sequenced records.
    async fn update_pins<T>(
        &self,
        deadline: Deadline,
        update: impl FnOnce(&mut Retention, Lsn) -> Result<T>,
    ) -> Result<T> {
        let (pending, result) = self.shared.run_sequenced(None, |sequencer| {
            // An overloaded log still takes these records: removing a pin is what frees space.
            if !sequencer.has_retention_capacity()
                || !sequencer.estimate_log_wait().can_meet(deadline)
            {
                return Err(OVERLOADED);
            }
            if expire_pins(sequencer, self.shared.get_unix_ms()) {
                save_retention(sequencer);
            }
            let mut retention = sequencer.retention.clone();
            let result = update(&mut retention, sequencer.queue.end_lsn);
            let decision = match &result {
                Ok(_) => {
                    sequencer.retention = retention;
                    save_retention(sequencer)
                }
                Err(error) => sequencer.reject_request(error.clone()),
            };
            Ok((PendingCommit::new(&self.shared, sequencer.epoch, decision, deadline), result))
        })?;
        pending.wait().await.and(result)
    }
}

/// The running time of one primary, which it subtracts from every pin.
pub(crate) struct PinTimer {
    clock: RunningClock,
    /// The time that has been subtracted.
    counted_time: Duration,
    /// The value of `counted_time` at the last retention record.
    saved_time: Duration,
}

impl PinTimer {
    pub fn new(tick_interval: Duration) -> Self {
        let clock = RunningClock::new(tick_interval);
        Self { clock, counted_time: Duration::ZERO, saved_time: Duration::ZERO }
    }

    /// Returns the whole milliseconds that have ended since the last call.
    fn take_elapsed_ms(&mut self) -> u64 {
        let previous = std::mem::replace(&mut self.counted_time, self.clock.advance());
        (self.counted_time.as_millis() - previous.as_millis()) as u64
    }

    /// The intervals double after a promotion, so pins expire even if no primary lasts long.
    fn is_save_due(&self) -> bool {
        let interval = self.saved_time.clamp(Duration::from_millis(1), MAX_UNSAVED_TIME);
        self.counted_time - self.saved_time >= interval
    }
}

/// Returns once the log itself has answered a status request. A relayed status omits the held LSN, so
/// a new primary must not advance the horizon before then.
pub(crate) async fn fetch_holds(shared: &Shared) {
    while shared.log.read_status(Deadline::now() + ATTEMPT_TIMEOUT).await.is_err() {
        sleep(RETRY_DELAY).await;
    }
}

/// Appends a retention record if the horizon can move towards `expired_lsn`, a pin has expired, or
/// the pins' remaining time is due to be saved.
pub(crate) fn advance_horizon(sequencer: &mut Sequencer, expired_lsn: Lsn, now_unix_ms: u64) {
    if !sequencer.has_retention_capacity() {
        return;
    }
    let is_counting =
        sequencer.retention.pins.iter().any(|pin| pin.remaining_ms > MIN_REMAINING_MS);
    let has_changed_pin = expire_pins(sequencer, now_unix_ms);
    let Retention { horizon, pins } = &mut sequencer.retention;
    let limit = pins.iter().map(|pin| pin.lsn).fold(expired_lsn, Lsn::min);
    if limit > *horizon || has_changed_pin || (is_counting && sequencer.pin_timer.is_save_due()) {
        *horizon = limit.max(*horizon);
        save_retention(sequencer);
    }
}

fn save_retention(sequencer: &mut Sequencer) -> Decision {
    sequencer.pin_timer.saved_time = sequencer.pin_timer.counted_time;
    sequencer.append_retention()
}

/// Updates the pins' remaining time. Returns whether it removed a pin, or gave one its first.
fn expire_pins(sequencer: &mut Sequencer, now_unix_ms: u64) -> bool {
    let elapsed_ms = sequencer.pin_timer.take_elapsed_ms();
    let pins = &mut sequencer.retention.pins;
    let previous_count = pins.len();
    pins.retain_mut(|pin| {
        if pin.remaining_ms == 0 {
            return true;
        }
        let remaining_ms = pin.remaining_ms.saturating_sub(elapsed_ms);
        pin.remaining_ms = remaining_ms.max(MIN_REMAINING_MS);
        remaining_ms > 0 || pin.expires_unix_ms >= now_unix_ms
    });
    let has_removed_pin = pins.len() < previous_count;
    let has_untimed_pin = pins.iter().any(|pin| pin.remaining_ms == 0);
    if has_untimed_pin {
        assign_running_times(sequencer, now_unix_ms);
    }
    has_removed_pin || has_untimed_pin
}

/// Gives each pin of format 1 or 2 a running time. Every clock may be ahead now, so the clocks can
/// only lengthen what remained when the old release committed its last UUIDv7.
fn assign_running_times(sequencer: &mut Sequencer, now_unix_ms: u64) {
    let log_unix_ms = sequencer.writer.get_unix_seconds().map(|seconds| seconds * 1000);
    let slower_unix_ms = now_unix_ms.min(log_unix_ms.unwrap_or(u64::MAX));
    let last_entry = sequencer.ids.find_last_timed_entry();
    for pin in sequencer.retention.pins.iter_mut().filter(|pin| pin.remaining_ms == 0) {
        // A pin's id is where its record starts. An earlier commit may be of any age.
        let recorded_unix_ms = last_entry
            .filter(|entry| entry.lsn.0 > pin.id)
            .map(|entry| (u64::from(entry.outcome.age.0) * 1000).saturating_sub(MAX_ID_SKEW_MS));
        let allowed_ms = match recorded_unix_ms {
            Some(unix_ms) => pin.expires_unix_ms.saturating_sub(unix_ms),
            None => UNTIMED_PIN_MS,
        };
        let clock_ms = pin.expires_unix_ms.saturating_sub(slower_unix_ms);
        pin.remaining_ms = allowed_ms.max(clock_ms).max(MIN_REMAINING_MS);
        tracing::warn!(
            pin = pin.id,
            expires_unix_ms = pin.expires_unix_ms,
            recorded_unix_ms,
            remaining_ms = pin.remaining_ms,
            "a pin of release 0.1.0 or 0.2.0 has no TTL, so it is kept for remaining_ms of running \
             time, which is at least 24 hours if no later commit recorded a time; SNAPSHOT.UNPIN \
             removes it sooner"
        );
    }
}

fn find_pin(pins: &[Pin], id: u64) -> Result<usize> {
    pins.iter()
        .position(|pin| pin.id == id)
        .ok_or_else(|| Error::Invalid(format!("pin={id} does not exist or has expired")))
}
