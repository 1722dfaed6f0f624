//! The record layer against rustls's own, through `tokio-rustls`.
#![allow(deprecated, reason = "the product uses ring too")]

use std::io::{ErrorKind, Read, Write};
use std::sync::Arc;
use std::task::Poll;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{ALL_CIPHER_SUITES, default_provider};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::{
    ClientConfig, ContentType, HandshakeKind, RootCertStore, ServerConfig, SignatureAlgorithm,
    SupportedCipherSuite,
};
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf, duplex,
};
use tokio::join;

use super::keys::KEY_UPDATE;
use super::session::MAX_DATALESS_RECORDS;
use super::{Handshake, TlsSession, TlsStream, connect_tls};

type Reference = tokio_rustls::TlsStream<DuplexStream>;

struct Configs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

fn list_suites() -> impl Iterator<Item = SupportedCipherSuite> {
    let suites = ALL_CIPHER_SUITES.iter().copied();
    suites.filter(|suite| suite.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA))
}

fn get_name() -> ServerName<'static> {
    "localhost".try_into().unwrap()
}

impl Configs {
    fn new(suite: SupportedCipherSuite) -> Self {
        let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
        let mut roots = RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        let provider =
            Arc::new(CryptoProvider { cipher_suites: vec![suite], ..default_provider() });
        let mut client = (ClientConfig::builder_with_provider(provider.clone()))
            .with_protocol_versions(&[suite.version()])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut server = (ServerConfig::builder_with_provider(provider))
            .with_protocol_versions(&[suite.version()])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certified.cert.der().clone()], key)
            .unwrap();
        client.enable_secret_extraction = true;
        server.enable_secret_extraction = true;
        Self { client: client.into(), server: server.into() }
    }

    async fn connect(&self, mut socket: DuplexStream) -> TlsStream<DuplexStream> {
        let session = connect_tls(self.client.clone(), get_name(), &mut socket).await.unwrap();
        TlsStream { socket, session }
    }

    async fn accept(&self, mut socket: DuplexStream) -> TlsStream<DuplexStream> {
        let mut handshake = Handshake::start_server(self.server.clone()).unwrap();
        while handshake.get_state().is_handshaking() {
            handshake.receive_input(&mut socket).await.unwrap();
            handshake.process_input().unwrap();
            handshake.send_flight(&mut socket).await.unwrap();
        }
        TlsStream { socket, session: handshake.into_session().unwrap() }
    }

    /// Connects to the reference, over a pipe that holds `pipe_bytes`.
    async fn open_pair(
        &self,
        is_client: bool,
        pipe_bytes: usize,
    ) -> (TlsStream<DuplexStream>, Reference) {
        let (socket, peer) = duplex(pipe_bytes);
        if is_client {
            let accept = tokio_rustls::TlsAcceptor::from(self.server.clone()).accept(peer);
            let (stream, reference) = join!(self.connect(socket), accept);
            (stream, reference.unwrap().into())
        } else {
            let connector = tokio_rustls::TlsConnector::from(self.client.clone());
            let (stream, reference) =
                join!(self.accept(socket), connector.connect(get_name(), peer));
            (stream, reference.unwrap().into())
        }
    }

    /// Returns the sessions of a client and of its server.
    async fn open_sessions(&self) -> (Box<TlsSession>, Box<TlsSession>) {
        let (client, server) = duplex(64 << 10);
        let (client, server) = join!(self.connect(client), self.accept(server));
        (client.session, server.session)
    }
}

/// Sends 200,000 bytes, which `receiver` reads `read_bytes` at a time.
async fn check_transfer(
    sender: &mut (impl AsyncWrite + Unpin),
    receiver: &mut (impl AsyncRead + Unpin),
    read_bytes: usize,
) {
    let expected = Vec::from_iter((0..50_000_u32).flat_map(u32::to_le_bytes));
    let send = async {
        let (start, rest) = expected.split_at(10_000);
        for bytes in start.chunks(999).chain([rest]) {
            sender.write_all(bytes).await.unwrap();
        }
        sender.flush().await.unwrap();
    };
    let receive = async {
        let (mut received, mut buffer) = (Vec::new(), vec![0; read_bytes]);
        while received.len() < expected.len() {
            let length = receiver.read(&mut buffer).await.unwrap();
            assert!(length > 0);
            received.extend_from_slice(&buffer[..length]);
        }
        assert!(received == expected, "read_bytes={read_bytes}");
    };
    join!(send, receive);
}

/// Passes `input` to `session` in pieces of `piece_bytes`. Returns the plaintext, and how it ended.
fn read_to_end(
    session: &mut TlsSession,
    input: &[u8],
    piece_bytes: usize,
) -> (Vec<u8>, Result<(), ErrorKind>) {
    let mut pieces = input.chunks(piece_bytes);
    let mut storage = vec![0; 64 << 10];
    let mut buffer = ReadBuf::new(&mut storage);
    loop {
        let start = buffer.filled().len();
        let poll = session.poll_read(&mut buffer, |buffer| {
            buffer.put_slice(pieces.next().unwrap_or_default());
            Poll::Ready(Ok(()))
        });
        let Poll::Ready(result) = poll else { panic!("the input is always ready") };
        if result.as_ref().is_ok_and(|&has_result| !has_result || buffer.filled().len() > start) {
            continue;
        }
        return (buffer.filled().into(), result.map(drop).map_err(|error| error.kind()));
    }
}

fn encrypt_record(session: &mut TlsSession, content_type: ContentType, payload: &[u8]) -> Vec<u8> {
    session.keys.encrypt_record(content_type, payload.into()).unwrap()
}

#[tokio::test]
async fn exchanges_data_and_closes_with_every_suite_in_both_roles() {
    assert_eq!(list_suites().count(), 6);
    for suite in list_suites() {
        for (is_client, pipe_bytes) in
            [(true, 1499), (false, 1499), (true, 1 << 20), (false, 50_001)]
        {
            let (mut stream, mut reference) =
                Configs::new(suite).open_pair(is_client, pipe_bytes).await;
            for read_bytes in [7, 20_000, 128 << 10] {
                check_transfer(&mut reference, &mut stream, read_bytes).await;
            }
            check_transfer(&mut stream, &mut reference, 4096).await;
            stream.shutdown().await.unwrap();
            assert_eq!(reference.read(&mut [0]).await.unwrap(), 0);
            reference.shutdown().await.unwrap();
            assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        }
    }
}

#[tokio::test]
async fn follows_the_key_updates_of_either_end() {
    for is_client in [true, false] {
        let configs = Configs::new(ALL_CIPHER_SUITES[0]);
        let (mut stream, mut reference) = configs.open_pair(is_client, 64 << 10).await;
        for max_record_count in [u64::MAX, 2, 3] {
            match &mut reference {
                Reference::Client(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
                Reference::Server(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
            }
            check_transfer(&mut reference, &mut stream, 64 << 10).await;
            assert!(stream.session.is_key_update_requested);
            // The limit applies from the next key on.
            stream.write_all(b"x").await.unwrap();
            assert_eq!(reference.read_u8().await.unwrap(), b'x');
            assert_eq!(stream.session.keys.write_sequence, 1);
            stream.session.keys.max_record_count = max_record_count;
            check_transfer(&mut stream, &mut reference, 4096).await;
            assert!(stream.session.keys.write_sequence < max_record_count);
        }
    }
}

#[tokio::test]
async fn answers_a_key_update_that_arrives_with_the_end_of_the_handshake() {
    let configs = Configs::new(ALL_CIPHER_SUITES[0]);
    let mut client = rustls::ClientConnection::new(configs.client.clone(), get_name()).unwrap();
    let (mut socket, peer) = duplex(64 << 10);
    let mut input = vec![0; 64 << 10];
    let mut exchange_flights = async |client: &mut rustls::ClientConnection| {
        let mut output = Vec::new();
        while client.wants_write() {
            client.write_tls(&mut output).unwrap();
        }
        socket.write_all(&output).await.unwrap();
        let length = socket.read(&mut input).await.unwrap();
        client.read_tls(&mut &input[..length]).unwrap();
        client.process_new_packets().unwrap();
    };
    let run_client = async {
        exchange_flights(&mut client).await;
        client.refresh_traffic_keys().unwrap();
        client.writer().write_all(b"a").unwrap();
        let mut reply = [0];
        while client.reader().read_exact(&mut reply).is_err() {
            exchange_flights(&mut client).await;
        }
        assert_eq!(&reply, b"b");
    };
    let run_server = async {
        let mut stream = configs.accept(peer).await;
        assert_eq!(stream.read_u8().await.unwrap(), b'a');
        stream.write_all(b"b").await.unwrap();
        stream
    };
    join!(run_client, run_server);
}

#[tokio::test]
async fn refuses_a_long_run_of_records_without_data() {
    let configs = Configs::new(ALL_CIPHER_SUITES[0]);
    let encoders: [fn(&mut TlsSession) -> Vec<u8>; 3] = [
        |session| session.keys.update_write_key().unwrap(),
        |session| encrypt_record(session, ContentType::ApplicationData, b""),
        |session| encrypt_record(session, ContentType::Alert, &[1, 90]),
    ];
    for encode_record in encoders {
        let (mut client, mut server) = configs.open_sessions().await;
        let mut input = Vec::new();
        for record_count in [MAX_DATALESS_RECORDS, MAX_DATALESS_RECORDS, MAX_DATALESS_RECORDS + 1] {
            input.extend((0..record_count).flat_map(|_| encode_record(&mut client)));
            input.extend(encrypt_record(&mut client, ContentType::ApplicationData, b"a"));
        }
        let expected = (b"aa".into(), Err(ErrorKind::InvalidData));
        assert_eq!(read_to_end(&mut server, &input, 1000), expected);
    }
}

#[tokio::test]
async fn stops_writing_once_a_key_of_tls12_is_used_up() {
    let suite = list_suites().find(|suite| suite.tls13().is_none()).unwrap();
    let (mut client, _) = Configs::new(suite).open_sessions().await;
    assert_eq!(client.keys.max_record_count, 1 << 24);
    client.keys.max_record_count = client.keys.write_sequence + 2;
    assert_eq!(client.queue_plaintext(&[b"a"]).unwrap(), 1);
    assert_eq!(client.queue_plaintext(&[b"b"]).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_client_resumes_with_the_ticket_that_followed_its_handshake() {
    let configs = Configs::new(ALL_CIPHER_SUITES[0]);
    for expected_kind in [HandshakeKind::Full, HandshakeKind::Resumed] {
        let (mut stream, mut reference) = configs.open_pair(true, 64 << 10).await;
        check_transfer(&mut reference, &mut stream, 4096).await;
        assert_eq!(stream.get_ref().1.get_handshake_kind(), Some(expected_kind));
    }
}

#[tokio::test]
async fn returns_no_byte_of_a_changed_record_or_of_any_later_one() {
    for suite in list_suites().step_by(3) {
        let configs = Configs::new(suite);
        for index in 0.. {
            let (mut client, mut server) = configs.open_sessions().await;
            let mut records = [b"first", b"other", b"third"]
                .map(|text| encrypt_record(&mut client, ContentType::ApplicationData, text));
            let Some(byte) = records[1].get_mut(index) else { break };
            *byte ^= 1;
            let (plaintext, result) =
                read_to_end(&mut server, &records.concat(), 1 + index % 3 * 50);
            assert_eq!(plaintext, b"first", "index={index}");
            assert!(result.is_err(), "index={index}");
        }
    }
}

#[tokio::test]
async fn refuses_records_out_of_order_and_messages_out_of_place() {
    use ContentType::{Alert, ApplicationData, ChangeCipherSpec, Handshake};
    type Records = &'static [(ContentType, &'static [u8])];
    let configs = Configs::new(ALL_CIPHER_SUITES[0]);
    let invalid = Err(ErrorKind::InvalidData);
    let cases: [(Records, &[usize], _); 12] = [
        (&[], &[0], Err(ErrorKind::UnexpectedEof)),
        (&[(Alert, &[1, 0]), (ApplicationData, b"b")], &[0, 1, 2], Ok(())),
        (&[], &[0, 0], invalid),
        (&[(ApplicationData, b"b"), (ApplicationData, b"c")], &[0, 2], invalid),
        (&[(Alert, &[1, 100])], &[0, 1], invalid),
        (&[(ChangeCipherSpec, &[1])], &[0, 1], invalid),
        (&[(Handshake, &[4, 0, 0, 0])], &[0, 1], invalid),
        (&[(Handshake, &[24, 2, 0, 0])], &[0, 1], invalid),
        (&[(Handshake, &[24, 0, 0, 1, 2])], &[0, 1], invalid),
        (&[(Handshake, &[24, 0, 0, 1, 0, 24])], &[0, 1], invalid),
        (&[(Handshake, &[24, 0]), (ApplicationData, b"b")], &[0, 1, 2], invalid),
        // The sender has not changed its key.
        (&[(Handshake, &KEY_UPDATE), (ApplicationData, b"b")], &[0, 1, 2], invalid),
    ];
    for (messages, order, expected) in cases {
        let (mut client, mut server) = configs.open_sessions().await;
        let messages = [&[(ApplicationData, &b"a"[..])], messages].concat();
        let records =
            Vec::from_iter(messages.iter().map(|it| encrypt_record(&mut client, it.0, it.1)));
        let input = Vec::from_iter(order.iter().flat_map(|&index| records[index].clone()));
        assert_eq!(read_to_end(&mut server, &input, 1000), (b"a".into(), expected), "{messages:?}");
    }
}
