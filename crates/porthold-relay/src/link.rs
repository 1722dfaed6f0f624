//! What relays require of a network. A node supplies TCP, and the simulation its own.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use porthold_core::{Error, Result};
use porthold_protocol::relay::RelayMessage;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// An ordered, authenticated connection that carries whole messages.
pub trait Connection: Send + 'static {
    /// Sends `body`, and waits while the connection is congested.
    fn send_frame(&mut self, body: Bytes) -> BoxFuture<'_, Result<()>>;

    /// Returns the next message, or an error once the connection has closed.
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>>;
}

/// Opens connections to other computes, each of which passes its end to
/// [`RelayedLog::serve_child`](crate::RelayedLog::serve_child).
pub trait RelayNetwork: Send + Sync + 'static {
    /// Connects to the compute `name`. The caller bounds the wait.
    fn connect_relay<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Link>>;

    /// Returns whether this compute often waits for a CPU. It then sends its children fewer, longer messages.
    fn is_cpu_contended(&self) -> bool {
        false
    }
}

/// One end of a connection between a child and a relay.
pub type Link = Box<dyn Connection>;

impl dyn Connection {
    pub(crate) async fn send_message(&mut self, message: &RelayMessage) -> Result<()> {
        self.send_frame(message.encode()).await
    }

    /// Returns a refusal as [`Error::Unavailable`]: a relay's error says nothing about the log.
    /// Cancel safe.
    pub(crate) async fn read_message(&mut self) -> Result<RelayMessage> {
        match RelayMessage::decode(poll_fn(|context| self.poll_frame(context)).await?)? {
            RelayMessage::Refused(error) => Err(Error::Unavailable(format!("refused: {error}"))),
            message => Ok(message),
        }
    }
}

pub(crate) fn describe_unexpected(expected: &str) -> Error {
    Error::Corrupt(format!("unexpected relay message, expected {expected}"))
}

/// Spaces the messages of one kind on one connection, so that a busy log costs few packets.
pub(crate) fn create_pacer() -> Interval {
    let mut pacer = interval(Duration::from_millis(1));
    pacer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    pacer
}
