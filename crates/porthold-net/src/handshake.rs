//! The server side of TLS handshakes, for every port. See `journal/design/tls-handshakes.md`.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;

use rustls::ServerConnection;
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;

use crate::{ConnectionPermit, Credentials, Socket, Stream, configure_socket};

impl Credentials {
    /// Completes the server side of a connection, with TLS if the cluster uses it.
    ///
    /// # Errors
    ///
    /// As [`Self::run_handshake`].
    pub async fn accept(
        &self,
        mut socket: TcpStream,
        permit: &ConnectionPermit,
    ) -> io::Result<Stream> {
        let tls = self.run_handshake(&mut socket, permit).await?;
        let socket = Socket::new(socket);
        let Some((tls, acceptor)) = tls.zip(self.acceptor.as_ref()) else {
            return Ok(Stream::Plain(socket));
        };
        let stream = acceptor.accept_with(socket, |unused| *unused = *tls).await?;
        Ok(Stream::Tls(Box::new(stream.into())))
    }

    /// Configures an accepted `socket`, and returns its TLS state if the cluster uses TLS. The key
    /// exchange waits for a turn on its port, and runs off the calling thread.
    ///
    /// # Errors
    ///
    /// The handshake's error, or `TimedOut` once `permit` is evicted.
    pub async fn run_handshake(
        &self,
        socket: &mut TcpStream,
        permit: &ConnectionPermit,
    ) -> io::Result<Option<Box<ServerConnection>>> {
        configure_socket(socket)?;
        let Some(acceptor) = &self.acceptor else { return Ok(None) };
        let tls = ServerConnection::new(acceptor.config().clone()).map_err(io::Error::other)?;
        let handshake = permit.run_until_evicted(exchange_flights(Box::new(tls), socket, permit));
        handshake.await.ok_or(ErrorKind::TimedOut)?.map(Some)
    }
}

async fn exchange_flights(
    mut tls: Box<ServerConnection>,
    socket: &mut TcpStream,
    permit: &ConnectionPermit,
) -> io::Result<Box<ServerConnection>> {
    while tls.is_handshaking() {
        let read = || tls.read_tls(&mut &*SockRef::from(&*socket));
        if socket.async_io(Interest::READABLE, read).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let outcome;
        if tls.negotiated_key_exchange_group().is_some() {
            outcome = tls.process_new_packets();
        } else {
            let turn = permit.wait_for_handshake_turn().await;
            // Serving clients that gave up in the queue would make the next ones give up too.
            if has_peer_closed(socket) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let exchange_keys = move || {
                let _turn = turn;
                (tls.process_new_packets(), tls)
            };
            (outcome, tls) = tokio::task::spawn_blocking(exchange_keys).await?;
        }
        // After an error, this is the alert that tells the client why.
        let mut flight = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut flight)?;
        }
        socket.write_all(&flight).await?;
        outcome.map_err(io::Error::other)?;
    }
    Ok(tls)
}

/// Asks the kernel, since the runtime may not have polled a new socket yet.
fn has_peer_closed(socket: &TcpStream) -> bool {
    let result = SockRef::from(socket).peek(&mut [MaybeUninit::uninit()]);
    result.map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |length| length == 0)
}
