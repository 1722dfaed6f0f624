//! The `SNAPSHOT.*`, `CACHE.*` and `CLUSTER.WAIT` commands.

use std::time::Duration;

use bytesize::ByteSize;
use porthold_compute::Compute;
use porthold_config::parse_size;
use porthold_core::{Deadline, Epoch, Lsn, Result};
use porthold_protocol::resp::{Arguments, RespBuffer};

use crate::arguments::{DEFAULT_TIMEOUT, TypedArguments};

/// A validated command that manages pins or the cache, or waits for a failover.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ControlCommand {
    Pin { lsn: Lsn, ttl: Duration },
    Renew { pin: u64, ttl: Duration },
    Unpin { pin: u64 },
    Hold { lsn: Lsn },
    ListPins,
    ClearCache,
    ResizeCache { size: ByteSize },
    WaitForEpoch { epoch: Epoch, timeout: Duration },
}

impl ControlCommand {
    /// Returns `None` if `name`, in upper case, is not a control command.
    pub(crate) fn parse(name: &[u8], mut arguments: Arguments<'_>) -> Result<Option<Self>> {
        let take_ttl =
            |arguments: &mut Arguments<'_>| arguments.take_u64("ttl_ms").map(Duration::from_millis);
        let command = match name {
            b"SNAPSHOT.PIN" => {
                Self::Pin { lsn: arguments.take_lsn()?, ttl: take_ttl(&mut arguments)? }
            }
            b"SNAPSHOT.RENEW" => {
                Self::Renew { pin: arguments.take_u64("pin")?, ttl: take_ttl(&mut arguments)? }
            }
            b"SNAPSHOT.UNPIN" => Self::Unpin { pin: arguments.take_u64("pin")? },
            b"SNAPSHOT.HOLD" => Self::Hold { lsn: arguments.take_lsn()? },
            b"SNAPSHOT.LIST" => Self::ListPins,
            b"CACHE.CLEAR" => Self::ClearCache,
            b"CACHE.RESIZE" => {
                let expected = "a size such as 512MiB or 48GB";
                Self::ResizeCache { size: arguments.take_parsed("size", expected, parse_size)? }
            }
            b"CLUSTER.WAIT" => Self::WaitForEpoch {
                epoch: Epoch(arguments.take_u64("epoch")?),
                timeout: arguments.take_timeout()?,
            },
            _ => return Ok(None),
        };
        arguments.expect_end()?;
        Ok(Some(command))
    }

    /// Returns a bound on the reply's length, or 0 if it is negligible.
    pub(crate) fn get_max_reply_bytes(self) -> usize {
        const MAX_PIN_BYTES: usize = "*3\r\n".len() + 3 * ":18446744073709551615\r\n".len();
        match self {
            Self::ListPins => porthold_compute::MAX_PIN_COUNT * MAX_PIN_BYTES,
            _ => 0,
        }
    }

    pub(crate) fn needs_write_access(self) -> bool {
        !matches!(self, Self::Hold { .. } | Self::ListPins | Self::WaitForEpoch { .. })
    }

    /// Returns the encoded reply. A cancelled command may still take effect.
    pub(crate) async fn execute(self, compute: &Compute) -> Result<Vec<u8>> {
        let deadline = Deadline::now() + DEFAULT_TIMEOUT;
        let mut reply = Vec::new();
        match self {
            Self::Pin { lsn, ttl } => reply.put_integer(compute.pin(lsn, ttl, deadline).await?),
            Self::Renew { pin, ttl } => compute.renew_pin(pin, ttl, deadline).await?,
            Self::Unpin { pin } => compute.unpin(pin, deadline).await?,
            Self::Hold { lsn } => compute.hold_snapshot(lsn)?,
            Self::ListPins => {
                let pins = compute.list_pins(deadline).await?;
                reply.put_array_header(pins.len());
                for pin in pins {
                    reply.put_array_header(3);
                    for value in [pin.id, pin.lsn.0, pin.expires_unix_ms] {
                        reply.put_integer(value);
                    }
                }
            }
            Self::WaitForEpoch { epoch, timeout } => {
                let epoch = compute.wait_for_epoch_above(epoch, Deadline::now() + timeout).await;
                reply.put_integer(epoch.0);
            }
            Self::ClearCache | Self::ResizeCache { .. } => {
                // Both can block for seconds, which would stall every connection of the event loop.
                let cache = compute.cache().clone();
                let task = porthold_net::run_blocking(move || {
                    if let Self::ResizeCache { size } = self {
                        return cache.resize(size.as_u64());
                    }
                    cache.clear();
                    Ok(())
                });
                task.await?;
            }
        }
        if reply.is_empty() {
            reply.put_ok();
        }
        Ok(reply)
    }
}
