//! Tells whether a replica's connection reaches the primary, and whether it still carries bytes.

use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use porthold_core::{Epoch, Error, Result};
use porthold_net::{FramedConnection, InputCounter};
use porthold_protocol::write_lock::HEARTBEAT_INTERVAL;
use tokio::time::sleep;

/// A peer that has this protocol version sends heartbeats, whichever version the connection has chosen.
const HEARTBEAT_VERSION: u32 = 8;
/// Starts a heartbeat in place of a writer's number. The sender's epoch follows. Release 0.5.0 ignores it.
pub(super) const HEARTBEAT_NUMBER: u64 = u64::MAX;

fn has_heartbeats(connection: &FramedConnection) -> bool {
    connection.get_ref().get_peer_max_version() >= HEARTBEAT_VERSION
}

/// Returns the body of a heartbeat.
pub(super) fn encode_heartbeat(epoch: Epoch) -> Bytes {
    Bytes::copy_from_slice(&epoch.0.to_le_bytes())
}

/// Reads the first heartbeat of a new connection. A name can resolve to another compute, which closes
/// the connection, or to a replaced primary, whose epoch is below `epoch`.
pub(super) async fn check_primary(connection: &mut FramedConnection, epoch: Epoch) -> Result<()> {
    if !has_heartbeats(connection) {
        return Ok(());
    }
    let mut body = connection.next().await.and_then(Result::ok).unwrap_or_default();
    match (body.try_get_u64_le(), body.try_get_u64_le()) {
        (Ok(HEARTBEAT_NUMBER), Ok(peer_epoch)) if Epoch(peer_epoch) >= epoch => Ok(()),
        _ => Err(Error::Unavailable(format!("the node there is not the primary of epoch={epoch}"))),
    }
}

/// Watches the bytes that a connection receives. Its peer's heartbeats can wait behind a large frame.
pub(super) struct SilenceMonitor(Option<InputCounter>);

impl SilenceMonitor {
    pub fn new(connection: &mut FramedConnection) -> Self {
        Self(has_heartbeats(connection).then(|| connection.get_mut().count_input()))
    }

    /// Returns a value that changes whenever a byte arrives.
    pub fn get_byte_count(&self) -> u64 {
        self.0.as_ref().map_or(0, InputCounter::get_byte_count)
    }

    /// Resolves after `duration` without a byte, unless the peer sends no heartbeats. It counts ticks,
    /// so a pause of this process does not count against the peer.
    pub async fn wait_for_silence(&self, duration: Duration) {
        let Some(counter) = &self.0 else { return std::future::pending().await };
        let mut silence = Duration::ZERO;
        while silence < duration {
            let byte_count = counter.get_byte_count();
            sleep(HEARTBEAT_INTERVAL).await;
            let is_silent = counter.get_byte_count() == byte_count;
            silence = if is_silent { silence + HEARTBEAT_INTERVAL } else { Duration::ZERO };
        }
    }
}
