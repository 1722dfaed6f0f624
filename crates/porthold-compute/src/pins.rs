//! Snapshot pins and the retention horizon, both of which are log records (invariant 10).

use std::time::Duration;

use porthold_core::{Deadline, Error, Lsn, Pin, Result, Retention};

use crate::sequencer::{OVERLOADED, Sequencer};
use crate::{Compute, PendingCommit};

/// The largest number of live pins. Every retention record lists them all.
pub const MAX_PIN_COUNT: usize = 1024;

impl Compute {
    /// Keeps `lsn` readable on every compute for at least `ttl`, and returns the pin's id.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] below the horizon or inside a restore's gap; [`Error::Invalid`] above the
    /// log's end, for a `ttl` under 1 ms, or past [`MAX_PIN_COUNT`]; otherwise as for [`Self::commit`].
    pub async fn pin(&self, lsn: Lsn, ttl: Duration, deadline: Deadline) -> Result<u64> {
        let expires_unix_ms = self.compute_expiry(ttl)?;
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
            pins.push(Pin { id, lsn, expires_unix_ms });
            Ok(id)
        })
        .await
    }

    /// Makes the pin `id` expire `ttl` from now.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the pin is unknown or has expired; otherwise as for [`Self::commit`].
    pub async fn renew_pin(&self, id: u64, ttl: Duration, deadline: Deadline) -> Result<()> {
        let expires_unix_ms = self.compute_expiry(ttl)?;
        self.update_pins(deadline, |Retention { pins, .. }, _| {
            find_pin(pins, id).map(|index| pins[index].expires_unix_ms = expires_unix_ms)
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

    /// Returns the live pins, on any compute.
    ///
    /// # Errors
    ///
    /// [`Error::Timeout`] if the log does not answer by the deadline.
    pub async fn list_pins(&self, deadline: Deadline) -> Result<Vec<Pin>> {
        let mut retention =
            self.shared.confirm_status(deadline, |status| status.retention.clone()).await?;
        remove_expired_pins(&mut retention, self.shared.get_unix_ms());
        Ok(retention.pins)
    }

    fn compute_expiry(&self, ttl: Duration) -> Result<u64> {
        // The bound keeps the expiry within a RESP integer.
        let now = self.shared.get_unix_ms();
        match i64::try_from(ttl.as_millis() + u128::from(now)) {
            Ok(expiry) if expiry as u64 > now => Ok(expiry as u64),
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
            if !sequencer.queue.can_admit(Deadline::now(), deadline) {
                return Err(OVERLOADED);
            }
            let mut retention = sequencer.retention.clone();
            remove_expired_pins(&mut retention, self.shared.get_unix_ms());
            let result = update(&mut retention, sequencer.queue.end_lsn);
            let decision = match &result {
                Ok(_) => {
                    sequencer.retention = retention;
                    sequencer.append_retention()
                }
                Err(error) => sequencer.reject_request(error.clone()),
            };
            Ok((PendingCommit::new(&self.shared, sequencer.epoch, decision, deadline), result))
        })?;
        pending.wait().await.and(result)
    }
}

/// Appends a retention record if a pin has expired or the horizon can move towards `expired_lsn`.
pub(crate) fn advance_horizon(sequencer: &mut Sequencer, expired_lsn: Lsn, now_unix_ms: u64) {
    if sequencer.queue.is_full() {
        return;
    }
    let retention = &mut sequencer.retention;
    let previous = (retention.horizon, retention.pins.len());
    remove_expired_pins(retention, now_unix_ms);
    let limit = retention.pins.iter().map(|pin| pin.lsn).fold(expired_lsn, Lsn::min);
    retention.horizon = retention.horizon.max(limit);
    if (retention.horizon, retention.pins.len()) != previous {
        sequencer.append_retention();
    }
}

fn remove_expired_pins(retention: &mut Retention, now_unix_ms: u64) {
    retention.pins.retain(|pin| pin.expires_unix_ms >= now_unix_ms);
}

fn find_pin(pins: &[Pin], id: u64) -> Result<usize> {
    pins.iter()
        .position(|pin| pin.id == id)
        .ok_or_else(|| Error::Invalid(format!("pin={id} does not exist or has expired")))
}
