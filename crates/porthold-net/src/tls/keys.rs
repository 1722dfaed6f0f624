//! The traffic keys of a session, and the sequence numbers that make each record's nonce unique.

use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    OutboundChunks, OutboundPlainMessage,
};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets, ProtocolVersion,
    SupportedCipherSuite,
};

/// A handshake message of type `key_update` that requests no update in return.
pub(super) const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

/// What derives the next keys.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

pub(super) struct Keys {
    pub(super) schedule: KeySchedule,
    suite: SupportedCipherSuite,
    encrypter: Box<dyn MessageEncrypter>,
    decrypter: Box<dyn MessageDecrypter>,
    pub(super) write_sequence: u64,
    read_sequence: u64,
    /// The most records that one key may encrypt.
    pub(super) max_record_count: u64,
}

impl Keys {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Self, Error> {
        let suite = match &schedule {
            KeySchedule::Client(connection) => connection.negotiated_cipher_suite(),
            KeySchedule::Server(connection) => connection.negotiated_cipher_suite(),
        };
        let max_record_count = match suite {
            SupportedCipherSuite::Tls12(suite) => suite.common.confidentiality_limit,
            SupportedCipherSuite::Tls13(suite) => suite.common.confidentiality_limit,
        };
        Ok(Self {
            schedule,
            suite,
            encrypter: create_encrypter(suite, secrets.tx.1)?,
            decrypter: create_decrypter(suite, secrets.rx.1)?,
            write_sequence: secrets.tx.0,
            read_sequence: secrets.rx.0,
            max_record_count,
        })
    }

    pub(super) fn is_tls13(&self) -> bool {
        self.suite.tls13().is_some()
    }

    /// Returns whether the write key has room for only one more record, which must replace it.
    pub(super) fn is_write_key_used_up(&self) -> bool {
        self.write_sequence + 1 >= self.max_record_count
    }

    /// Returns the next record, with its header.
    pub(super) fn encrypt_record(
        &mut self,
        content_type: ContentType,
        payload: OutboundChunks<'_>,
    ) -> Result<Vec<u8>, Error> {
        if self.write_sequence >= self.max_record_count {
            return Err(Error::EncryptError);
        }
        let version = ProtocolVersion::TLSv1_2;
        let message = OutboundPlainMessage { typ: content_type, version, payload };
        let sequence = self.write_sequence;
        self.write_sequence += 1;
        Ok(self.encrypter.encrypt(message, sequence)?.encode())
    }

    /// Authenticates the next record, and decrypts it in place.
    pub(super) fn decrypt_record<'a>(
        &mut self,
        record: InboundOpaqueMessage<'a>,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let message = self.decrypter.decrypt(record, self.read_sequence)?;
        self.read_sequence += 1;
        Ok(message)
    }

    /// Replaces the write key, and returns the record that announces that. TLS 1.2 cannot.
    pub(super) fn update_write_key(&mut self) -> Result<Vec<u8>, Error> {
        let (sequence, secrets) = match &mut self.schedule {
            KeySchedule::Client(connection) => connection.update_tx_secret(),
            KeySchedule::Server(connection) => connection.update_tx_secret(),
        }?;
        let record = self.encrypt_record(ContentType::Handshake, KEY_UPDATE[..].into())?;
        self.encrypter = create_encrypter(self.suite, secrets)?;
        self.write_sequence = sequence;
        Ok(record)
    }

    pub(super) fn update_read_key(&mut self) -> Result<(), Error> {
        let (sequence, secrets) = match &mut self.schedule {
            KeySchedule::Client(connection) => connection.update_rx_secret(),
            KeySchedule::Server(connection) => connection.update_rx_secret(),
        }?;
        self.decrypter = create_decrypter(self.suite, secrets)?;
        self.read_sequence = sequence;
        Ok(())
    }
}

fn split_secrets(secrets: ConnectionTrafficSecrets) -> Result<(AeadKey, Iv), Error> {
    match secrets {
        ConnectionTrafficSecrets::Aes128Gcm { key, iv }
        | ConnectionTrafficSecrets::Aes256Gcm { key, iv }
        | ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => Ok((key, iv)),
        _ => Err(Error::General("the cipher suite has secrets of an unknown form".into())),
    }
}

fn create_encrypter(
    suite: SupportedCipherSuite,
    secrets: ConnectionTrafficSecrets,
) -> Result<Box<dyn MessageEncrypter>, Error> {
    let (key, iv) = split_secrets(secrets)?;
    Ok(match suite {
        SupportedCipherSuite::Tls13(suite) => suite.aead_alg.encrypter(key, iv),
        SupportedCipherSuite::Tls12(suite) => {
            let fixed_length = suite.aead_alg.key_block_shape().fixed_iv_len;
            let (fixed_iv, explicit_nonce) = iv.as_ref().split_at(fixed_length);
            suite.aead_alg.encrypter(key, fixed_iv, explicit_nonce)
        }
    })
}

fn create_decrypter(
    suite: SupportedCipherSuite,
    secrets: ConnectionTrafficSecrets,
) -> Result<Box<dyn MessageDecrypter>, Error> {
    let (key, iv) = split_secrets(secrets)?;
    Ok(match suite {
        SupportedCipherSuite::Tls13(suite) => suite.aead_alg.decrypter(key, iv),
        SupportedCipherSuite::Tls12(suite) => {
            let fixed_length = suite.aead_alg.key_block_shape().fixed_iv_len;
            suite.aead_alg.decrypter(key, &iv.as_ref()[..fixed_length])
        }
    })
}
