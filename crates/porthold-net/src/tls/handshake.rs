//! Drives a handshake to the point at which a [`TlsSession`] takes over.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, Error, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::TlsSession;
use super::keys::{KeySchedule, Keys};
use super::session::Negotiation;

/// A handshake message has at most 64 KiB, and the rest leaves room for its records' headers.
const MAX_INPUT_BYTES: usize = 80 << 10;
const READ_BYTES: usize = 4 << 10;

enum Connection {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What a handshake has produced.
#[derive(Default)]
struct Outputs {
    /// Records that are not sent yet.
    flight: Vec<u8>,
    /// What the peer sent right behind its last message.
    plaintext: Vec<u8>,
    has_peer_closed: bool,
}

/// One end of a handshake in progress.
pub(crate) struct Handshake {
    connection: Connection,
    /// Received bytes that rustls has not released.
    input: Vec<u8>,
    outputs: Outputs,
}

impl Handshake {
    pub(crate) fn start_server(config: Arc<ServerConfig>) -> io::Result<Box<Self>> {
        let connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
        Ok(Self::new(Connection::Server(connection)))
    }

    fn new(connection: Connection) -> Box<Self> {
        Box::new(Self { connection, input: Vec::new(), outputs: Outputs::default() })
    }

    pub(crate) fn get_state(&self) -> &CommonState {
        match &self.connection {
            Connection::Client(connection) => connection,
            Connection::Server(connection) => connection,
        }
    }

    /// Reads once. Cancel safe.
    pub(crate) async fn receive_input(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        if self.input.len() >= MAX_INPUT_BYTES {
            let text = format!("a TLS handshake message exceeds max_bytes={MAX_INPUT_BYTES}");
            return Err(io::Error::new(ErrorKind::InvalidData, text));
        }
        self.input.reserve(READ_BYTES);
        if self.outputs.has_peer_closed || socket.read_buf(&mut self.input).await? == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the TLS handshake was cut off"));
        }
        Ok(())
    }

    /// Processes every complete record. After an error, the flight has the alert that tells the peer why.
    pub(crate) fn process_input(&mut self) -> io::Result<()> {
        loop {
            match self.run_step() {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    self.input.clear();
                    while self.get_state().wants_write() && self.run_step() == Ok(true) {}
                    return Err(convert_error(error));
                }
            }
        }
    }

    /// Returns whether another step can follow without more input.
    fn run_step(&mut self) -> Result<bool, Error> {
        let (discarded_bytes, result) = match &mut self.connection {
            Connection::Client(connection) => {
                self.outputs.record_status(connection.process_tls_records(&mut self.input))
            }
            Connection::Server(connection) => {
                self.outputs.record_status(connection.process_tls_records(&mut self.input))
            }
        };
        self.input.drain(..discarded_bytes);
        result
    }

    pub(crate) async fn send_flight(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        socket.write_all(&std::mem::take(&mut self.outputs.flight)).await
    }

    /// Ends a complete handshake whose flights are sent.
    pub(crate) fn into_session(self) -> io::Result<Box<TlsSession>> {
        let state = self.get_state();
        let negotiation = Negotiation {
            key_exchange_group: state.negotiated_key_exchange_group().map(|group| group.name()),
            handshake_kind: state.handshake_kind(),
        };
        let keys = match self.connection {
            Connection::Client(connection) => (connection.dangerous_into_kernel_connection())
                .and_then(|(secrets, schedule)| Keys::new(secrets, KeySchedule::Client(schedule))),
            Connection::Server(connection) => (connection.dangerous_into_kernel_connection())
                .and_then(|(secrets, schedule)| Keys::new(secrets, KeySchedule::Server(schedule))),
        };
        let Outputs { plaintext, has_peer_closed, .. } = self.outputs;
        let keys = keys.map_err(convert_error)?;
        // A small allocation replaces the one that held the peer's flights.
        let partial_record = self.input.as_slice().into();
        Ok(Box::new(TlsSession::new(keys, negotiation, plaintext, partial_record, has_peer_closed)))
    }
}

impl Outputs {
    /// Returns the length of the input that was released, and the result of [`Handshake::run_step`].
    fn record_status<Data>(
        &mut self,
        status: UnbufferedStatus<'_, '_, Data>,
    ) -> (usize, Result<bool, Error>) {
        let mut discarded_bytes = status.discard;
        let result = status.state.and_then(|state| self.record_state(state, &mut discarded_bytes));
        (discarded_bytes, result)
    }

    fn record_state<Data>(
        &mut self,
        state: ConnectionState<'_, '_, Data>,
        discarded_bytes: &mut usize,
    ) -> Result<bool, Error> {
        match state {
            ConnectionState::EncodeTlsData(mut record) => {
                if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
                    let start = self.flight.len();
                    self.flight.resize(start + error.required_size, 0);
                    record.encode(&mut self.flight[start..]).expect("it has the required size");
                }
            }
            ConnectionState::TransmitTlsData(transmission) => transmission.done(),
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    *discarded_bytes += record.discard;
                    self.plaintext.extend_from_slice(record.payload);
                }
            }
            ConnectionState::PeerClosed => self.has_peer_closed = true,
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// Runs the client side of a handshake with the server `name`.
pub(crate) async fn connect_tls(
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<Box<TlsSession>> {
    let connection = UnbufferedClientConnection::new(config, name).map_err(convert_error)?;
    let mut handshake = Handshake::new(Connection::Client(connection));
    loop {
        let outcome = handshake.process_input();
        outcome.and(handshake.send_flight(socket).await)?;
        if !handshake.get_state().is_handshaking() {
            return handshake.into_session();
        }
        handshake.receive_input(socket).await?;
    }
}

pub(super) fn convert_error(error: Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
