//! Tokens and TLS.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use porthold_compute_node::Limits;
use porthold_config::ClusterSpec;
use porthold_core::DatabaseId;
use porthold_net::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{Server, ServerOptions, Value, wait_until};

const WRITER: &str = "read-write-test-token";
const READER: &str = "read-only-test-token";

async fn start_secure_server(has_tls: bool, limits: Limits) -> Server {
    let directory = tempfile::tempdir().unwrap();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    for (file_name, contents) in [
        (Credentials::READ_WRITE_TOKEN_FILE, WRITER.into()),
        (Credentials::READ_ONLY_TOKEN_FILE, READER.into()),
        (Credentials::AUTHORITY_FILE, certified.cert.pem()),
        (Credentials::CERTIFICATE_FILE, certified.cert.pem()),
        (Credentials::KEY_FILE, certified.signing_key.serialize_pem()),
    ] {
        std::fs::write(directory.path().join(file_name), contents).unwrap();
    }
    let mut cluster = ClusterSpec::default().build_placeholder_config(DatabaseId(1)).unwrap();
    (cluster.credentials, cluster.tls) = (Some(".".into()), Some(has_tls));
    let credentials =
        Credentials::load_for_node(&cluster, &directory.path().join("cluster.toml"), &[]).unwrap();
    ServerOptions { credentials, limits, ..ServerOptions::default() }.start().await
}

#[tokio::test]
async fn serves_nothing_before_authentication() {
    let server = start_secure_server(false, Limits::default()).await;
    let mut client = server.connect().await;
    for command in [
        "AUTH wrong",
        "HELLO 3 AUTH default wrong",
        "HELLO 3",
        "PING",
        "INFO",
        "PAGE.READ 1 0 8",
        "TXN.COMMIT a ADD 1 0 1",
        "PAGE.PREFETCH 1",
        "SNAPSHOT.LIST",
        "CACHE.CLEAR",
        "SLOWLOG GET",
        "CONFIG SET slowlog-log-slower-than 0",
    ] {
        client.call(command).await.expect_error("NOAUTH ");
    }
    let reply = client.call(&format!("AUTH {}", "x".repeat(20_000))).await;
    reply.expect_error("ERR Protocol error: request_bytes=20024 exceeds max_request_bytes=16384");
}

#[tokio::test]
async fn limits_the_read_only_token_to_reads() {
    let server = start_secure_server(false, Limits::default()).await;
    let mut client = server.connect().await;
    assert!(matches!(client.call(&format!("HELLO 3 AUTH default {READER}")).await, Value::Map(_)));
    for command in [
        "TXN.COMMIT a ADD 1 0 1",
        "SNAPSHOT.PIN 0 1000",
        "SNAPSHOT.RENEW 1 1000",
        "SNAPSHOT.UNPIN 1",
        "CACHE.CLEAR",
        "CACHE.RESIZE 1MiB",
    ] {
        client.call(command).await.expect_error("NOAUTH the command requires the read-write token");
    }
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 FORMAT I64 1 0 8").await.into_slice(), "0");
    assert_eq!(client.call("SNAPSHOT.LIST").await, Value::Array(Vec::new()));
    client.call(&format!("AUTH {WRITER}")).await.expect_ok();
    client.call("TXN.COMMIT a TIMEOUT 60000 ADD 1 0 1").await.into_integer();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn carries_large_pipelines_over_tls() {
    let server = start_secure_server(true, Limits::default()).await;
    let mut client = server.connect().await;
    client.call(&format!("AUTH user {WRITER}")).await.expect_ok();
    let messages: Vec<_> = (0..300).map(|index| "x".repeat(index * 499)).collect();
    client
        .send(&messages.iter().map(|message| format!("ECHO {message}\n")).collect::<String>())
        .await;
    client.send("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 x\nPAGE.READ TIMEOUT 60000 1 0 1").await;
    client.0.shutdown().await.unwrap();
    for message in messages {
        assert!(client.receive().await.into_text() == message);
    }
    client.receive().await.into_integer();
    assert_eq!(client.receive().await.into_slice(), "x");
}

#[tokio::test]
async fn refuses_the_authentication_of_a_client_past_the_limit_inside_tls() {
    let server =
        start_secure_server(true, Limits { max_connections: 1, ..Limits::default() }).await;
    let (mut first, mut second) = (server.connect().await, server.connect().await);
    second.call("PING").await.expect_error("NOAUTH ");
    first.call(&format!("AUTH {READER}")).await.expect_ok();
    let reply = second.call(&format!("HELLO 3 AUTH default {WRITER}\nECHO x")).await;
    reply.expect_error("OVERLOADED retry_after_ms=1000 max_connections=1");
    second.expect_end().await;
}

#[tokio::test]
async fn closes_plaintext_and_silent_clients_of_a_tls_port() {
    let server = start_secure_server(true, Limits::default()).await;
    let mut plaintext = TcpStream::connect(&server.address).await.unwrap();
    plaintext.write_all(format!("AUTH {WRITER}\r\n").as_bytes()).await.unwrap();
    let mut reply = Vec::new();
    plaintext.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply[0], 21, "expected a TLS alert");
    assert_eq!(server.get_metric("port_evicted_connections_total"), 0);

    let stall_timeout = Duration::from_millis(200);
    let server = start_secure_server(true, Limits { stall_timeout, ..Limits::default() }).await;
    let mut silent = TcpStream::connect(&server.address).await.unwrap();
    wait_until(|| server.get_metric("port_evicted_connections_total") == 1).await;
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn skips_the_handshake_of_a_client_that_has_closed() {
    let server = start_secure_server(true, Limits::default()).await;
    let recorder = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, mut hello) =
        (recorder.local_addr().unwrap().to_string(), Vec::with_capacity(4096));
    let record = async { recorder.accept().await.unwrap().0.read_buf(&mut hello).await.unwrap() };
    tokio::join!(server.credentials.connect(&address), record).0.unwrap_err();

    for has_closed in [false, true] {
        // The port accepts on this thread, so it finds the hello and the end of the stream together.
        let mut client = std::net::TcpStream::connect(&server.address).unwrap();
        client.write_all(&hello).unwrap();
        if has_closed {
            client.shutdown(Shutdown::Write).unwrap();
        }
        client.set_nonblocking(true).unwrap();
        let reply_length = TcpStream::from_std(client).unwrap().read(&mut [0]).await.unwrap();
        assert_eq!(reply_length == 0, has_closed);
    }
}

#[tokio::test]
async fn exchanges_keys_in_one_round_trip_without_p384() {
    let server = start_secure_server(true, Limits::default()).await;
    let Stream::Tls(stream) = server.connect().await.0.into_inner() else { panic!("expected TLS") };
    let group = stream.get_ref().1.get_key_exchange_group().unwrap();
    assert_ne!(group, rustls::NamedGroup::secp384r1);
    assert_eq!(stream.get_ref().1.get_handshake_kind(), Some(rustls::HandshakeKind::Full));
}
