//! Each command's replies and errors.

use porthold_core::{Error, Lsn, Retention};
use porthold_memory::MemoryLog;
use tokio::io::AsyncWriteExt;

use crate::fixture::{Server, ServerOptions, Value, encode_commands, get_deadline, wait_until};

#[tokio::test]
async fn reads_commits_at_each_position_and_in_each_format() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let first =
        client.call("TXN.COMMIT a TIMEOUT 60000 WRITE 1 2 old ADD 2 0 -5").await.into_integer();
    let second =
        client.call("txn.commit b timeout 60000 since 0 write 1 2 new").await.into_integer();

    let (lsn, slices) =
        client.call("PAGE.READ TIMEOUT 60000 1 2 3 3 8191 1 2 0 0").await.into_read();
    assert!(lsn >= second);
    assert_eq!(slices, [(second, "new".into()), (0, "\0".into()), (first, String::new())]);
    let reply = client.call(&format!("page.read at {first} timeout 60000 1 2 3")).await;
    assert_eq!(reply.into_read(), (first, vec![(first, "old".into())]));
    let reply = client.call(&format!("PAGE.READ AT {} TIMEOUT 60000 1 2 3", second - 1)).await;
    assert_eq!(reply.into_read(), (second - 1, vec![(first, "old".into())]));
    assert_eq!(client.call("PAGE.READ MIN 0 FORMAT I64 000002 0 8").await.into_slice(), "-5");
    assert_eq!(client.call("PAGE.READ FORMAT hex MIN 0 2 0 3").await.into_slice(), "fbffff");
    let reply = client.call(&format!("PAGE.READ AT {first} FORMAT LSN")).await;
    assert_eq!(reply.into_read(), (first, Vec::new()));
}

#[tokio::test]
async fn applies_every_operation_and_reports_conflicts() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let lsn = client.call("TXN.COMMIT a TIMEOUT 60000 ADD 1 0 10 WRITE 2 0 x").await.into_integer();
    for (operations, index) in [
        ("CHECKMIN 1 0 11", 0),
        ("CHECKMIN 1 0 10 CHECK 2 0 y", 1),
        ("WRITE 3 0 z CHECK 2 0 x CHECKLSN 2 0", 2),
        ("ADD 1 0 9223372036854775807", 0),
    ] {
        let id = operations.replace(' ', "-");
        let reply = client.call(&format!("TXN.COMMIT {id} TIMEOUT 60000 {operations}")).await;
        reply.expect_error(&format!("CONFLICT operation={index} lsn="));
    }
    let discard = format!("TXN.COMMIT b TIMEOUT 60000 CHECKLSN 2 {lsn} DISCARD 1 2");
    let discard_lsn = client.call(&discard).await.into_integer();
    assert_eq!(client.call(&discard).await.into_integer(), discard_lsn);
    client.call("TXN.COMMIT b TIMEOUT 60000 ADD 1 0 1").await.expect_error("ERR ");
    let (_, slices) =
        client.call("PAGE.READ TIMEOUT 60000 FORMAT HEX 1 0 1 2 0 1 3 0 1").await.into_read();
    assert_eq!(slices, [(discard_lsn, "00".into()), (discard_lsn, "00".into()), (0, "00".into())]);
}

#[tokio::test]
async fn rejects_bad_input_by_value_and_changes_nothing() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let many_slices = format!("PAGE.READ{}", " 0 0 1".repeat(4097));
    let many_operations = format!("TXN.COMMIT a{}", " DISCARD 1 1".repeat(65_537));
    for (command, expected) in [
        ("GET key", "unknown command 'GET'"),
        ("PAGE.READ", "wrong number of arguments: page is missing"),
        ("PAGE.READ 1 0 8 2 0", "wrong number of arguments: length is missing"),
        ("PAGE.READ 100000 0 8", "page=100000 is not below page_count=100000"),
        ("PAGE.READ 1 8190 3", "page=1 offset=8190 length=3 ends past page_size=8192"),
        ("PAGE.READ 1 18446744073709551615 2", "page=1 offset=18446744073709551615 length=2"),
        ("PAGE.READ -1 0 8", "page='-1' is not an unsigned"),
        ("PAGE.READ 1  8", "offset='' is not an unsigned"),
        ("PAGE.READ MIN 18446744073709551616 1 0 8", "lsn='18446744073709551616' is not"),
        ("PAGE.READ NEWEST 1 0 8", "page='NEWEST' is not"),
        ("PAGE.READ MIN 1 AT 1 1 0 8", "the position is given twice"),
        ("PAGE.READ FORMAT F32 1 0 8", "format='F32' is not I64, HEX or LSN"),
        ("PAGE.READ FORMAT LSN 1 0 8", "wrong number of arguments"),
        ("PAGE.READ FORMAT I64 1 0 4", "length=4 is not 8"),
        ("PAGE.READ TIMEOUT 3600001 1 0 8", "timeout_ms=3600001 exceeds limit=3600000"),
        ("TXN.COMMIT a SINCE 1800000000 TIMEOUT 60000 ADD 1 0 1", "since=1800000000 is past"),
        (
            "TXN.COMMIT a TIMEOUT 60000 ADD 1 0 1 CHECKLSN 3 244216",
            "operation=1 lsn=244216 is past",
        ),
        ("TXN.COMMIT \0without-resend\0a ADD 1 0 1", "the id starts with a reserved prefix"),
        (&many_slices, "slice_count=4097 exceeds limit=4096"),
        ("TXN.COMMIT a", "wrong number of arguments: operation is missing"),
        ("TXN.COMMIT WRITE 1 0 x", "operation=0 name='1' is not WRITE"),
        ("TXN.COMMIT  WRITE 1 0 x", "the commit id is empty"),
        ("TXN.COMMIT a WRITE 1 0 x ADD 1 0 1.5", "operation=1 delta='1.5' is not a signed"),
        ("TXN.COMMIT a WRITE 1 0 x WRITE 1 8191 xy", "operation=1 offset=8191 length=2"),
        ("TXN.COMMIT a WRITE 1 0 x DISCARD 1 100000", "operation=1 page=1 count=100000"),
        ("TXN.COMMIT a WRITE 1 0 x TIMEOUT 5", "operation=1 name='TIMEOUT'"),
        ("TXN.COMMIT a WRITE 1 0 x CHECK 1 0", "operation=1 wrong number of arguments"),
        (&many_operations, "operation_count=65537 exceeds limit=65536"),
        ("PAGE.PREFETCH 1 100000", "page=100000 is not below"),
        ("PAGE.PREFETCH", "wrong number of arguments"),
        ("CACHE.RESIZE large", "size='large' is not a size"),
        ("CACHE.CLEAR now", "wrong number of arguments: 'now' is unexpected"),
        ("SNAPSHOT.PIN 0", "wrong number of arguments: ttl_ms is missing"),
        ("SELECT 1", "database=1 is not 0"),
        ("EXEC", "EXEC without MULTI"),
    ] {
        client.call(command).await.expect_error(&format!("ERR {expected}"));
    }
    client.send_bytes(b"*1\r\n$6\r\na\r\n+OK\r\n").await;
    client.receive().await.expect_error("ERR unknown command 'a\\r\\n+OK'");
    let (_, slices) = client.call("PAGE.READ TIMEOUT 60000 1 0 1").await.into_read();
    assert_eq!(slices, [(0, "\0".into())]);
}

#[tokio::test]
async fn executes_nothing_between_multi_and_exec_or_discard() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    client.send("MULTI\nTXN.COMMIT a ADD 1 0 1\nPING\nMULTI\nexec\nmulti\nTXN.COMMIT b ADD 1 0 1\nDISCARD").await;
    for reply in client.receive_many(7).await {
        reply.expect_error("ERR MULTI is not supported");
    }
    client.receive().await.expect_ok();
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 FORMAT I64 1 0 8").await.into_slice(), "0");
}

#[tokio::test]
async fn negotiates_the_protocol_version() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let has_field = |fields: &[Value], key, value: Value| {
        fields.chunks(2).any(|pair| pair == [Value::from_text(key), value.clone()])
    };
    let Value::Map(fields) = client.call("HELLO 3 SETNAME x").await else { panic!("not a map") };
    assert!(has_field(&fields, "proto", Value::Integer(3)));
    assert!(has_field(&fields, "role", Value::from_text("master")));
    client.call("HELLO 4").await.expect_error("NOPROTO");
    assert_eq!(client.call("CONFIG GET maxmemory").await, Value::Map(Vec::new()));
    let Value::Array(fields) = client.call("HELLO 2").await else { panic!("not an array") };
    assert!(has_field(&fields, "proto", Value::Integer(2)));
    client.call("CLIENT SETINFO LIB-NAME test").await.expect_ok();
    client.send_bytes(b"\r\nping hello\r\nQUIT\r\nPING\r\n").await;
    assert_eq!(client.receive().await.into_text(), "hello");
    client.receive().await.expect_ok();
    client.expect_end().await;
}

#[tokio::test]
async fn answers_loading_until_the_log_answers() {
    let log = MemoryLog::default();
    log.gates().status.requests.fail_all(Error::Unavailable("no\r\nleader".into()));
    let server = ServerOptions { log, ..ServerOptions::default() }.spawn();
    let mut client = server.connect().await;
    for command in [
        "PING",
        "PAGE.READ MIN 0 1 0 8",
        "PAGE.READ 1 0 8",
        "TXN.COMMIT a ADD 1 0 1",
        "PAGE.PREFETCH 1",
    ] {
        client.call(command).await.expect_error("LOADING ");
    }
    assert!(client.call("INFO").await.into_text().contains("\r\nloading:1\r\n"));
    server.log.gates().status.requests.open();
    server.compute.wait_until_ready(get_deadline()).await.unwrap();
    assert_eq!(
        client.call("INFO persistence").await.into_text(),
        "# Persistence\r\nloading:0\r\n\r\n"
    );
    assert_eq!(client.call("PING").await, Value::Simple("PONG".into()));
}

#[tokio::test]
async fn reports_errors_by_kind() {
    let primary = Server::start_primary().await;
    let replica =
        ServerOptions { log: primary.log.connect(), is_replica: true, ..ServerOptions::default() };
    let replica = replica.start().await;
    let mut client = replica.connect().await;
    client.call("TXN.COMMIT a ADD 1 0 1").await.expect_error("READONLY primary=127.0.0.1:1");
    let reply = client.call("PAGE.READ MIN 900000 TIMEOUT 10 1 0 8").await;
    reply.expect_error("TIMEOUT waiting_on=replay need_lsn=900000 have_lsn=");

    primary.log.gates().append.replies.hold_all();
    let reply = primary.connect().await.call("TXN.COMMIT a TIMEOUT 200 WRITE 1 0 x").await;
    reply.expect_error("UNKNOWN ");

    let replica = Server::start_replica().await;
    let horizon = replica.log.commit_writes(&[(1, 0, b"x")]);
    let Lsn(lsn) = replica.log.commit_retention(&Retention { horizon, pins: Vec::new() });
    let mut client = replica.connect().await;
    client.call(&format!("PAGE.READ MIN {lsn} TIMEOUT 60000 1 0 1")).await.into_read();
    client
        .call("PAGE.READ AT 1 1 0 1")
        .await
        .expect_error(&format!("TOOOLD lsn=1 horizon={horizon}"));
}

#[tokio::test]
async fn manages_pins() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let lsn = client.call("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 x").await.into_integer();
    let pin = client.call(&format!("SNAPSHOT.PIN {lsn} 600000")).await.into_integer();
    client.call(&format!("SNAPSHOT.RENEW {pin} 900000")).await.expect_ok();
    let expires_unix_ms = server.log.get_status().retention.pins[0].expires_unix_ms;
    let expected = Value::Array([pin, lsn, expires_unix_ms].map(Value::Integer).into());
    assert_eq!(client.call("SNAPSHOT.LIST").await, Value::Array(vec![expected]));
    client.call(&format!("SNAPSHOT.UNPIN {pin}")).await.expect_ok();
    assert_eq!(client.call("SNAPSHOT.LIST").await, Value::Array(Vec::new()));
    client.call(&format!("SNAPSHOT.RENEW {pin} 1000")).await.expect_error("ERR ");
}

#[tokio::test]
async fn prefetches_clears_and_resizes_the_cache() {
    let server = Server::start_replica().await;
    let mut client = server.connect().await;
    let is_cached = || {
        server.compute.cache().snapshot().try_read(porthold_core::PageId(7), 0, &mut [0]).is_some()
    };
    client.call("PAGE.PREFETCH 7").await.expect_ok();
    wait_until(is_cached).await;
    client.call("CACHE.CLEAR").await.expect_ok();
    assert!(!is_cached());
    client.call("CACHE.RESIZE 8MiB").await.expect_ok();
    let stats = client.call("INFO stats").await.into_text();
    let capacity = stats.lines().find_map(|line| line.strip_prefix("cache_capacity_pages:"));
    // Part of the capacity holds older versions.
    assert!((512..=1024).contains(&capacity.unwrap().parse::<u32>().unwrap()), "{stats}");
}

#[tokio::test]
async fn answers_bytewise_requests_after_the_client_stops_writing() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    for byte in
        encode_commands("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 x\nPAGE.READ TIMEOUT 60000 1 0 1")
    {
        client.send_bytes(&[byte]).await;
        tokio::task::yield_now().await;
    }
    client.send_bytes(b"*1\r\n$4\r\nPI").await;
    client.0.shutdown().await.unwrap();
    client.receive().await.into_integer();
    assert_eq!(client.receive().await.into_slice(), "x");
    client.expect_end().await;
}
