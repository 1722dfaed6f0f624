//! The records of an established connection (RFC 8446, section 5). It does no I/O of its own.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::task::{Poll, ready};

use bytes::{Buf, Bytes};
use rustls::crypto::cipher::{InboundOpaqueMessage, OutboundChunks};
use rustls::{
    AlertDescription, ContentType, Error, HandshakeKind, InvalidMessage, NamedGroup,
    PeerMisbehaved, ProtocolVersion,
};
use tokio::io::ReadBuf;

use super::handshake::convert_error;
use super::keys::{KEY_UPDATE, KeySchedule, Keys};

pub(super) const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 16 << 10;
/// The limit of TLS 1.2, which is the higher one.
const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 2048;
/// One write encrypts at most this many records, which bounds the memory of a blocked connection.
const MAX_WRITE_RECORDS: usize = 4;
/// rustls copies a record's plaintext behind its 5-byte header. Above this length glibc copies with
/// `rep movsb`, which at that offset is 25 times slower on AMD Zen. See `journal/design/tls-in-place.md`.
const MAX_COPY_BYTES: usize = 2048;
/// One write takes at most this many parts of that length or less.
const MAX_WRITE_CHUNKS: usize = 96;
/// rustls's limit on a handshake message.
const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// The most records in a row that may have no data, as in rustls. A key update is 27 bytes, and costs a
/// key derivation before the peer has shown a token.
pub(super) const MAX_DATALESS_RECORDS: usize = 32;
const NEW_SESSION_TICKET_TYPE: u8 = 4;
const KEY_UPDATE_TYPE: u8 = KEY_UPDATE[0];
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;

/// What a handshake agreed on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Negotiation {
    pub(super) key_exchange_group: Option<NamedGroup>,
    pub(super) handshake_kind: Option<HandshakeKind>,
}

/// The state of a TLS connection after its handshake. An idle one holds no buffer.
pub struct TlsSession {
    pub(super) keys: Keys,
    negotiation: Negotiation,
    /// Decrypted bytes for which the reader had no room.
    plaintext: Bytes,
    partial_record: Vec<u8>,
    /// The start of a handshake message that continues in the next record.
    partial_message: Vec<u8>,
    /// The records since the last one with data.
    dataless_record_count: usize,
    has_peer_closed: bool,
    /// Once it is set, every read and write fails with it.
    failure: Option<Error>,
    /// The records that the socket has not accepted.
    output: VecDeque<Bytes>,
    pub(super) is_key_update_requested: bool,
    has_sent_close: bool,
}

impl std::fmt::Debug for TlsSession {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TlsSession").finish_non_exhaustive()
    }
}

impl TlsSession {
    /// `input` is what the peer sent right behind its last message of the handshake.
    pub(super) fn new(keys: Keys, negotiation: Negotiation, mut input: Vec<u8>) -> Self {
        let mut session = Self {
            keys,
            negotiation,
            plaintext: Bytes::new(),
            partial_record: Vec::new(),
            partial_message: Vec::new(),
            dataless_record_count: 0,
            has_peer_closed: false,
            failure: None,
            output: VecDeque::new(),
            is_key_update_requested: false,
            has_sent_close: false,
        };
        let plaintext_length = session.decrypt_input(&mut input);
        session.plaintext = Bytes::copy_from_slice(&input[..plaintext_length]);
        session
    }

    /// Returns the group of the handshake's key exchange, if it had one.
    pub fn get_key_exchange_group(&self) -> Option<NamedGroup> {
        self.negotiation.key_exchange_group
    }

    /// Returns whether the handshake was resumed, or needed a second round trip.
    pub fn get_handshake_kind(&self) -> Option<HandshakeKind> {
        self.negotiation.handshake_kind
    }

    /// Returns whether [`Self::poll_read`] has a result without more input.
    pub fn has_read_result(&self) -> bool {
        !self.plaintext.is_empty() || self.has_peer_closed || self.failure.is_some()
    }

    /// Returns the memory of the records that are partly received, unread or unsent.
    pub fn measure_buffers(&self) -> usize {
        // The unread part of a record keeps all of it.
        let plaintext_bytes = self.plaintext.len().next_multiple_of(MAX_PLAINTEXT_BYTES);
        let input_bytes = self.partial_record.capacity() + self.partial_message.capacity();
        plaintext_bytes + input_bytes + self.output.iter().map(Bytes::len).sum::<usize>()
    }

    /// Returns whether the socket has accepted every record.
    pub fn is_flushed(&self) -> bool {
        self.output.is_empty()
    }

    /// Appends plaintext to `buffer`, and calls `receive` at most once. Returns false if that
    /// completed no record with data. True with nothing appended is the end of the stream.
    ///
    /// # Errors
    ///
    /// The error of `receive`, or `UnexpectedEof` if the stream ends without `close_notify`. After
    /// `InvalidData`, [`Self::poll_flush`] sends the alert that tells the peer why.
    pub fn poll_read(
        &mut self,
        buffer: &mut ReadBuf<'_>,
        receive: impl FnOnce(&mut ReadBuf<'_>) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<bool>> {
        let start = buffer.filled().len();
        if !self.has_read_result() {
            if buffer.remaining() >= self.partial_record.len() + MAX_RECORD_BYTES {
                ready!(self.receive_records(buffer, receive))?;
            } else {
                ready!(self.receive_ahead(receive))?;
            }
        }
        if !self.plaintext.is_empty() {
            let length = self.plaintext.len().min(buffer.remaining());
            buffer.put_slice(&self.plaintext.split_to(length));
            return Poll::Ready(Ok(true));
        }
        if buffer.filled().len() > start {
            return Poll::Ready(Ok(true));
        }
        Poll::Ready(self.check_failure().map(|()| self.has_peer_closed))
    }

    /// Fills `plaintext`, for a reader whose buffer may not hold a record.
    #[inline(never)]
    fn receive_ahead(
        &mut self,
        receive: impl FnOnce(&mut ReadBuf<'_>) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<()>> {
        let mut storage = [const { MaybeUninit::uninit() }; 2 * MAX_RECORD_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        ready!(self.receive_records(&mut buffer, receive))?;
        self.plaintext = Bytes::copy_from_slice(buffer.filled());
        Poll::Ready(Ok(()))
    }

    /// Receives into `buffer`, and leaves only the plaintext of authenticated records filled.
    fn receive_records(
        &mut self,
        buffer: &mut ReadBuf<'_>,
        receive: impl FnOnce(&mut ReadBuf<'_>) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        buffer.put_slice(&self.partial_record);
        let poll = receive(buffer);
        if buffer.filled().len() == start + self.partial_record.len() {
            buffer.set_filled(start);
            ready!(poll)?;
            let text = "the peer closed the connection without a TLS close_notify";
            return Poll::Ready(Err(io::Error::new(ErrorKind::UnexpectedEof, text)));
        }
        let plaintext_length = self.decrypt_input(&mut buffer.filled_mut()[start..]);
        buffer.set_filled(start + plaintext_length);
        Poll::Ready(Ok(()))
    }

    /// As [`Self::decrypt_records`]. Records a failure, and returns the length of the plaintext before it.
    fn decrypt_input(&mut self, bytes: &mut [u8]) -> usize {
        let mut plaintext_length = 0;
        if let Err(error) = self.decrypt_records(bytes, &mut plaintext_length) {
            self.record_failure(error);
        }
        plaintext_length
    }

    /// Moves the plaintext of the records in `bytes` to its start, and keeps an incomplete last one.
    fn decrypt_records(
        &mut self,
        bytes: &mut [u8],
        plaintext_length: &mut usize,
    ) -> Result<(), Error> {
        let mut offset = 0;
        while !self.has_peer_closed
            && let Some(&[content_type, major, minor, high, low]) = bytes[offset..].first_chunk()
        {
            let end = offset + HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
            let content_type = ContentType::from(content_type);
            let version = ProtocolVersion::from(u16::from_be_bytes([major, minor]));
            if end - offset > MAX_RECORD_BYTES {
                return Err(Error::PeerSentOversizedRecord);
            }
            // The ciphers of TLS 1.3 authenticate these values, whatever the header has.
            if self.keys.is_tls13()
                && (content_type, version)
                    != (ContentType::ApplicationData, ProtocolVersion::TLSv1_2)
            {
                return Err(InvalidMessage::InvalidContentType.into());
            }
            let bytes_address = bytes.as_ptr().addr();
            let Some(payload) = bytes.get_mut(offset + HEADER_BYTES..end) else { break };
            let record = InboundOpaqueMessage::new(content_type, version, payload);
            let message = self.keys.decrypt_record(record)?;
            if message.typ != ContentType::Handshake && !self.partial_message.is_empty() {
                return Err(InvalidMessage::UnexpectedMessage("a record inside a message").into());
            }
            if message.typ == ContentType::ApplicationData && !message.payload.is_empty() {
                self.dataless_record_count = 0;
            } else if self.dataless_record_count < MAX_DATALESS_RECORDS {
                self.dataless_record_count += 1;
            } else {
                return Err(PeerMisbehaved::TooManyEmptyFragments.into());
            }
            match message.typ {
                ContentType::ApplicationData => {
                    let data_start = message.payload.as_ptr().addr() - bytes_address;
                    let data = data_start..data_start + message.payload.len();
                    bytes.copy_within(data.clone(), *plaintext_length);
                    *plaintext_length += data.len();
                }
                ContentType::Alert => self.handle_alert(message.payload)?,
                ContentType::Handshake if self.keys.is_tls13() && !message.payload.is_empty() => {
                    self.handle_handshake_record(message.payload)?;
                }
                _ => return Err(InvalidMessage::InvalidContentType.into()),
            }
            offset = end;
        }
        self.partial_record = bytes[offset..].to_vec();
        Ok(())
    }

    #[cold]
    fn handle_alert(&mut self, payload: &[u8]) -> Result<(), Error> {
        let &[level, description] = payload else {
            return Err(InvalidMessage::UnexpectedMessage("an alert without 2 bytes").into());
        };
        match AlertDescription::from(description) {
            AlertDescription::CloseNotify => self.has_peer_closed = true,
            AlertDescription::UserCanceled if level == WARNING_LEVEL => {}
            _ if level == WARNING_LEVEL && !self.keys.is_tls13() => {}
            description => return Err(Error::AlertReceived(description)),
        }
        Ok(())
    }

    #[cold]
    fn handle_handshake_record(&mut self, payload: &[u8]) -> Result<(), Error> {
        let mut messages = std::mem::take(&mut self.partial_message);
        messages.extend_from_slice(payload);
        let mut rest = &messages[..];
        while let Some((&[message_type, high, middle, low], tail)) = rest.split_first_chunk() {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            }
            let Some((body, next)) = tail.split_at_checked(length) else { break };
            rest = next;
            match (message_type, body, &mut self.keys.schedule) {
                (NEW_SESSION_TICKET_TYPE, _, KeySchedule::Client(connection)) => {
                    connection.handle_new_session_ticket(body)?;
                }
                // What follows it must use the new key, and so another record.
                (KEY_UPDATE_TYPE, &[request @ (0 | 1)], _) if rest.is_empty() => {
                    self.is_key_update_requested |= request == 1;
                    self.keys.update_read_key()?;
                }
                _ => return Err(InvalidMessage::UnexpectedMessage("a handshake message").into()),
            }
        }
        self.partial_message = rest.to_vec();
        Ok(())
    }

    #[cold]
    fn record_failure(&mut self, error: Error) {
        match error {
            Error::AlertReceived(_) => {}
            Error::DecryptError => self.queue_alert(FATAL_LEVEL, AlertDescription::BadRecordMac),
            Error::PeerSentOversizedRecord => {
                self.queue_alert(FATAL_LEVEL, AlertDescription::RecordOverflow);
            }
            _ => self.queue_alert(FATAL_LEVEL, AlertDescription::UnexpectedMessage),
        }
        self.failure = Some(error);
    }

    fn check_failure(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |error| Err(convert_error(error)))
    }

    /// Queues the last record of the outgoing stream, unless there is one.
    fn queue_alert(&mut self, level: u8, description: AlertDescription) {
        if !std::mem::replace(&mut self.has_sent_close, true)
            && let Ok(record) =
                self.keys.encrypt_record(ContentType::Alert, [level, description.into()][..].into())
        {
            self.output.push_back(record.into());
        }
    }

    /// Ends the outgoing stream, once [`Self::poll_flush`] has sent that.
    pub fn queue_close(&mut self) {
        self.queue_alert(WARNING_LEVEL, AlertDescription::CloseNotify);
    }

    /// Encrypts up to 64 KiB from the start of `slices` for [`Self::poll_flush`], and returns their
    /// length. The caller flushes before the next call.
    ///
    /// # Errors
    ///
    /// The failure of an earlier read, `BrokenPipe` after [`Self::queue_close`], or `InvalidData`
    /// once TLS 1.2 has used up its key.
    pub fn queue_plaintext(&mut self, slices: &[&[u8]]) -> io::Result<usize> {
        self.check_failure()?;
        if self.has_sent_close {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let chunks = slices.iter().flat_map(|slice| slice.chunks(MAX_COPY_BYTES));
        let chunks = Vec::from_iter(chunks.take(MAX_WRITE_CHUNKS));
        let mut rest = OutboundChunks::new(&chunks);
        let length = rest.len().min(MAX_WRITE_RECORDS * MAX_PLAINTEXT_BYTES);
        for _ in 0..length.div_ceil(MAX_PLAINTEXT_BYTES) {
            let (payload, tail) = rest.split_at(MAX_PLAINTEXT_BYTES);
            rest = tail;
            if let Err(error) = self.queue_record(payload) {
                self.failure = Some(error.clone());
                return Err(convert_error(error));
            }
        }
        Ok(length)
    }

    fn queue_record(&mut self, payload: OutboundChunks<'_>) -> Result<(), Error> {
        if std::mem::take(&mut self.is_key_update_requested) || self.keys.is_write_key_used_up() {
            self.output.push_back(self.keys.update_write_key()?.into());
        }
        let record = self.keys.encrypt_record(ContentType::ApplicationData, payload)?;
        self.output.push_back(record.into());
        Ok(())
    }

    /// Passes the queued records to `send`, which returns how many bytes it took.
    ///
    /// # Errors
    ///
    /// The error of `send`, or `WriteZero` if it takes nothing.
    pub fn poll_flush(
        &mut self,
        mut send: impl FnMut(&[IoSlice<'_>]) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let mut slices = [IoSlice::new(&[]); MAX_WRITE_RECORDS + 1];
            let slice_count = slices.len().min(self.output.len());
            for (slice, record) in slices.iter_mut().zip(&self.output) {
                *slice = IoSlice::new(record);
            }
            let mut sent_bytes = ready!(send(&slices[..slice_count]))?;
            if sent_bytes == 0 {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
            while let Some(record) = self.output.pop_front_if(|record| record.len() <= sent_bytes) {
                sent_bytes -= record.len();
            }
            if let Some(record) = self.output.front_mut() {
                record.advance(sent_bytes);
            }
        }
        Poll::Ready(Ok(()))
    }
}
