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
use super::session::{HEADER_BYTES, Negotiation};

/// A handshake message has at most 64 KiB, and the rest leaves room for its records' headers.
const MAX_INPUT_BYTES: usize = 80 << 10;
const READ_BYTES: usize = 4 << 10;

enum Connection {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// One end of a handshake in progress.
pub(crate) struct Handshake {
    connection: Connection,
    /// Received bytes that rustls has not released.
    input: Vec<u8>,
    /// Where the last record that rustls may read ends in `input`, which may not have all of it yet.
    record_end: usize,
    /// Records that are not sent yet.
    flight: Vec<u8>,
}

impl Handshake {
    pub(crate) fn start_server(config: Arc<ServerConfig>) -> io::Result<Box<Self>> {
        let connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
        Ok(Self::new(Connection::Server(connection)))
    }

    fn new(connection: Connection) -> Box<Self> {
        Box::new(Self { connection, input: Vec::new(), record_end: 0, flight: Vec::new() })
    }

    pub(crate) fn get_state(&self) -> &CommonState {
        match &self.connection {
            Connection::Client(connection) => connection,
            Connection::Server(connection) => connection,
        }
    }

    /// Returns the memory of the input, which the session inherits.
    pub(crate) fn measure_input(&self) -> usize {
        self.input.capacity()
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
        if socket.read_buf(&mut self.input).await? == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the TLS handshake was cut off"));
        }
        Ok(())
    }

    /// Processes the complete records of the handshake. After an error, the flight has the alert that
    /// tells the peer why.
    ///
    /// rustls gets one record at a time, and none that follows the handshake. It would hand over neither
    /// its answer to a key update nor the start of a fragmented message.
    pub(crate) fn process_input(&mut self) -> io::Result<()> {
        loop {
            match self.run_step() {
                Ok(true) => {}
                Ok(false) => match self.find_next_record_end() {
                    Some(record_end) => self.record_end = record_end,
                    None => return Ok(()),
                },
                Err(error) => {
                    self.input.clear();
                    while self.get_state().wants_write() && self.run_step() == Ok(true) {}
                    return Err(convert_error(error));
                }
            }
        }
    }

    /// Returns `None` if the handshake is complete, or the next header has not arrived.
    fn find_next_record_end(&self) -> Option<usize> {
        let &[.., high, low] = self.input.get(self.record_end..)?.first_chunk::<HEADER_BYTES>()?;
        let end = self.record_end + HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
        self.get_state().is_handshaking().then_some(end)
    }

    /// Returns whether another step can follow without another record.
    fn run_step(&mut self) -> Result<bool, Error> {
        let length = self.record_end.min(self.input.len());
        let input = &mut self.input[..length];
        let (discarded_bytes, result) = match &mut self.connection {
            Connection::Client(connection) => {
                handle_status(connection.process_tls_records(input), &mut self.flight)
            }
            Connection::Server(connection) => {
                handle_status(connection.process_tls_records(input), &mut self.flight)
            }
        };
        self.input.drain(..discarded_bytes);
        self.record_end -= discarded_bytes;
        result
    }

    pub(crate) async fn send_flight(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        socket.write_all(&std::mem::take(&mut self.flight)).await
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
        let keys = keys.map_err(convert_error)?;
        Ok(Box::new(TlsSession::new(keys, negotiation, self.input)))
    }
}

/// Appends any record that `status` has to `flight`. Returns the length of the input that was released,
/// and the result of [`Handshake::run_step`].
fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    flight: &mut Vec<u8>,
) -> (usize, Result<bool, Error>) {
    let result = status.state.map(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
                let start = flight.len();
                flight.resize(start + error.required_size, 0);
                record.encode(&mut flight[start..]).expect("it has the required size");
            }
            true
        }
        ConnectionState::TransmitTlsData(transmission) => {
            transmission.done();
            true
        }
        _ => false,
    });
    (status.discard, result)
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
