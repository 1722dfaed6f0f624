//! The server side of TLS handshakes, for every port. See `journal/design/tls-handshakes.md`.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;

use rustls::HandshakeKind;
use socket2::SockRef;
use tokio::net::TcpStream;

use crate::tls::Handshake;
use crate::{
    ConnectionPermit, Credentials, Socket, Stream, TlsSession, TlsStream, configure_socket,
};

/// The keys of a session, and a partial record.
const SESSION_BYTES: usize = 16 << 10;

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
        Ok(match tls {
            Some(session) => Stream::Tls(TlsStream { socket, session }),
            None => Stream::Plain(socket),
        })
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
    ) -> io::Result<Option<Box<TlsSession>>> {
        configure_socket(socket)?;
        let Some(acceptor) = self.get_acceptor() else { return Ok(None) };
        let handshake = Handshake::start_server(acceptor)?;
        let handshake = permit.run_until_evicted(exchange_flights(handshake, socket, permit));
        handshake.await.ok_or(ErrorKind::TimedOut)?.map(Some)
    }
}

async fn exchange_flights(
    mut handshake: Box<Handshake>,
    socket: &mut TcpStream,
    permit: &ConnectionPermit,
) -> io::Result<Box<TlsSession>> {
    let mut input_bytes = 0;
    while handshake.get_state().is_handshaking() {
        handshake.receive_input(socket).await?;
        let added_bytes = handshake.measure_input().saturating_sub(input_bytes);
        permit.charge_buffers(added_bytes).map_err(io::Error::other)?;
        input_bytes += added_bytes;
        let outcome;
        // A resumed TLS 1.2 handshake has no key exchange.
        let state = handshake.get_state();
        if state.negotiated_key_exchange_group().is_some()
            || state.handshake_kind() == Some(HandshakeKind::Resumed)
        {
            outcome = handshake.process_input();
        } else {
            let turn = permit.wait_for_handshake_turn().await;
            // Serving clients that gave up in the queue would make the next ones give up too.
            if has_peer_closed(socket) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let exchange_keys = move || {
                let _turn = turn;
                (handshake.process_input(), handshake)
            };
            (outcome, handshake) = tokio::task::spawn_blocking(exchange_keys).await?;
        }
        handshake.send_flight(socket).await?;
        outcome?;
    }
    permit.charge_buffers(SESSION_BYTES).map_err(io::Error::other)?;
    handshake.into_session()
}

/// Asks the kernel, since the runtime may not have polled a new socket yet.
fn has_peer_closed(socket: &TcpStream) -> bool {
    let result = SockRef::from(socket).peek(&mut [MaybeUninit::uninit()]);
    result.map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |length| length == 0)
}
