//! Accepts the connections of one port within its share of the descriptors. Every port uses it.
//!
//! A connection is *pending* until the port has authenticated a request on it, and then
//! *established*. See `journal/design/descriptor-budget.md`.
//!
//! 1. Open connections never exceed the capacity. Further ones wait in the kernel's backlog.
//! 2. Established connections never fill it, so a new one is always accepted, and is served or told
//!    why not.
//! 3. A pending connection is evicted when it times out, or when it is the oldest on a full port.
//!    An established one is evicted only by its [`MemoryAccount`](crate::MemoryAccount).
//! 4. A peer that has gone keeps no slot. Its connection is pending again if it closed it, and fails
//!    once its host has acknowledged nothing for `PEER_TIMEOUT`.

mod table;
#[cfg(test)]
mod tests;

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep, sleep_until};

use self::table::Vacancy;
pub use self::table::{ConnectionLimits, ConnectionPermit, ConnectionTable, PeerKind, PortFull};
use crate::descriptors::RETRY_DELAY;

/// Timeouts are counted in ticks, so that a pause of this process does not count against a peer.
const TICKS_PER_TIMEOUT: u32 = 8;
/// How long sent bytes or keepalive probes may go unacknowledged. The kernel's default is 15 minutes.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(3));

/// A listening socket.
pub trait Accept {
    /// The socket of one connection.
    type Stream: AsRawFd;

    /// Returns the next connection. Cancel safe.
    fn accept_stream(&self) -> impl Future<Output = io::Result<Self::Stream>> + Send;
}

impl Accept for TcpListener {
    type Stream = TcpStream;

    async fn accept_stream(&self) -> io::Result<TcpStream> {
        let (stream, _) = self.accept().await?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        socket.set_tcp_user_timeout(Some(PEER_TIMEOUT))?;
        Ok(stream)
    }
}

impl Accept for UnixListener {
    type Stream = UnixStream;

    async fn accept_stream(&self) -> io::Result<UnixStream> {
        Ok(self.accept().await?.0)
    }
}

/// A listening socket, and the table of its connections.
#[derive(Debug)]
pub struct Listener<Socket> {
    socket: Socket,
    table: ConnectionTable,
    ticks: Option<Interval>,
}

impl<Socket: Accept> Listener<Socket> {
    /// A connection that is pending for `pending_timeout` is evicted. Requires a Tokio runtime.
    pub fn new(socket: Socket, table: ConnectionTable, pending_timeout: Option<Duration>) -> Self {
        let ticks = pending_timeout.map(|timeout| {
            let period = (timeout / TICKS_PER_TIMEOUT).max(Duration::from_millis(1));
            let mut ticks = interval_at(Instant::now() + period, period);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            ticks
        });
        Self { socket, table, ticks }
    }

    /// Returns the next connection, and the permit to keep until its socket is closed. It retries
    /// after errors. Evictions happen only while it is polled. Cancel safe.
    pub async fn accept_connection(&mut self) -> (Socket::Stream, ConnectionPermit) {
        let Self { socket, table, ticks } = self;
        let accept = async {
            let mut has_warned = false;
            loop {
                match table.make_vacancy() {
                    Vacancy::Available => match socket.accept_stream().await {
                        Ok(stream) => {
                            let permit = table.add_connection();
                            permit.get_memory_account().set_socket(&stream);
                            return (stream, permit);
                        }
                        Err(error) => {
                            if !std::mem::replace(&mut has_warned, true) {
                                tracing::warn!(%error, "cannot accept a connection");
                            }
                            sleep(RETRY_DELAY).await;
                        }
                    },
                    Vacancy::AfterClose => table.wait_for_close().await,
                    Vacancy::AfterCloseOr(instant) => tokio::select! {
                        () = table.wait_for_close() => {}
                        () = sleep_until(instant) => {}
                    },
                }
            }
        };
        let evict_expired = async {
            let Some(ticks) = ticks else { return std::future::pending().await };
            loop {
                ticks.tick().await;
                table.advance_tick(TICKS_PER_TIMEOUT.into());
            }
        };
        tokio::select! {
            biased;
            never = evict_expired => never,
            connection = accept => connection,
        }
    }
}
