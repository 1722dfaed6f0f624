//! Tagged requests, whose replies come in any order.

use porthold_compute_node::Limits;
use porthold_core::{Lsn, PageId};
use porthold_protocol::resp::{PackedPosition, PackedRead, PackedReply, PackedSlice, ReadMode};

use crate::fixture::{Client, PAGE_COUNT, Server, ServerOptions, Value};

async fn receive_tagged(client: &mut Client) -> (u64, Value) {
    let Value::Array(pair) = client.receive().await else { panic!("expected a tagged reply") };
    let [tag, reply] = pair.try_into().unwrap();
    (tag.into_integer(), reply)
}

async fn expect_tag(client: &mut Client, expected_tag: u64) -> Value {
    let (tag, reply) = receive_tagged(client).await;
    assert_eq!(tag, expected_tag, "{reply:?}");
    reply
}

#[tokio::test]
async fn answers_each_command_as_soon_as_it_ends() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    client.call("TXN.COMMIT first TIMEOUT 60000 WRITE 1 0 a WRITE 3 0 c").await.into_integer();
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 3 0 1").await.into_slice(), "c");

    let requests = &server.pages.gates().requests;
    requests.hold_all();
    client.send("TAG 1 PAGE.READ MIN 0 TIMEOUT 60000 1 0 1").await;
    let read_fetch = requests.wait_for_held().await;
    client.send("TAG 2 TXN.COMMIT slow TIMEOUT 60000 ADD 2 0 1").await;
    let commit_fetch = requests.wait_for_held().await;
    client.send("tag 3 PAGE.READ MIN 0 3 0 1\nTAG 4 PAGE.READ x\nTAG 5 ECHO text").await;
    let (old_lsn, _) = expect_tag(&mut client, 3).await.into_read();
    expect_tag(&mut client, 4).await.expect_error("ERR page='x'");
    assert_eq!(expect_tag(&mut client, 5).await.into_text(), "text");

    client.send("TAG 6 TXN.COMMIT fast TIMEOUT 60000 WRITE 3 0 d").await;
    let new_lsn = expect_tag(&mut client, 6).await.into_integer();
    client.send("TAG 7 PAGE.READ LATEST TIMEOUT 60000 3 0 1").await;
    assert_eq!(expect_tag(&mut client, 7).await.into_read().1, [(new_lsn, "d".into())]);
    client.send("TAG 9223372036854775807 SNAPSHOT.LIST").await;
    assert_eq!(expect_tag(&mut client, i64::MAX as u64).await, Value::Array(vec![]));

    client.send("ECHO untagged").await;
    commit_fetch.release();
    assert!(expect_tag(&mut client, 2).await.into_integer() > new_lsn);
    read_fetch.release();
    let (lsn, slices) = expect_tag(&mut client, 1).await.into_read();
    assert!(lsn <= old_lsn && slices[0].1 == "a", "lsn={lsn} slices={slices:?}");
    assert_eq!(client.receive().await.into_text(), "untagged");
}

#[tokio::test]
async fn refuses_misses_past_the_memory_budget_and_still_answers_hits() {
    const MISS_COUNT: u64 = 4000;
    let limits = Limits { shared_buffer_bytes: 4 << 20, ..Limits::default() };
    let server = ServerOptions { is_replica: true, limits, ..Default::default() }.start().await;
    let mut client = server.connect().await;
    client.call("PAGE.READ TIMEOUT 60000 3 0 1").await.into_read();

    let requests = &server.pages.gates().requests;
    requests.hold_all();
    let misses =
        (0..MISS_COUNT).map(|tag| format!("TAG {tag} PAGE.READ MIN 0 TIMEOUT 60000 1 0 1\n"));
    client.send(&misses.collect::<String>()).await;
    client.send(&format!("TAG {MISS_COUNT} PAGE.READ MIN 0 TIMEOUT 60000 3 0 1")).await;
    let mut tags = Vec::new();
    loop {
        match receive_tagged(&mut client).await {
            (MISS_COUNT, hit) => break assert_eq!(hit.into_slice(), "\0"),
            (tag, refusal) => {
                refusal.expect_error("OVERLOADED");
                tags.push(tag);
            }
        }
    }
    // More wait than the 1,024 of an untagged pipeline.
    assert!((1..MISS_COUNT - 1024).contains(&(tags.len() as u64)), "{} refusals", tags.len());
    requests.wait_for_held().await.release();
    while tags.len() < MISS_COUNT as usize {
        let (tag, reply) = receive_tagged(&mut client).await;
        assert_eq!(reply.into_slice(), "\0");
        tags.push(tag);
    }
    tags.sort_unstable();
    assert_eq!(tags, Vec::from_iter(0..MISS_COUNT));
}

#[tokio::test]
async fn refuses_commands_that_change_the_connection() {
    let server = Server::start_replica().await;
    let mut client = server.connect().await;
    for command in ["MULTI", "QUIT", "AUTH x", "HELLO 3", "TAG 2 PING"] {
        client.send(&format!("TAG 1 {command}")).await;
        expect_tag(&mut client, 1).await.expect_error("ERR command=");
    }
    client.call("MULTI").await.expect_error("ERR MULTI");
    client.send("TAG 1 TXN.COMMIT id WRITE 1 0 a").await;
    expect_tag(&mut client, 1).await.expect_error("ERR MULTI");
}

#[tokio::test]
async fn malformed_tag_closes_the_connection_after_the_running_commands() {
    let server = Server::start_replica().await;
    for request in ["TAG", "TAG 1", "TAG x PING", "TAG -1 PING", "TAG 9223372036854775808 PING"] {
        let mut client = server.connect().await;
        client.send(&format!("TAG 7 PAGE.READ TIMEOUT 60000 1 0 1\n{request}\nTAG 8 PING")).await;
        expect_tag(&mut client, 7).await.into_read();
        client.receive().await.expect_error("ERR Protocol error: tag=");
        client.expect_end().await;
    }
}

async fn send_packed(client: &mut Client, read: PackedRead, slices: &[(u64, u32, u32)]) -> Value {
    let mut request = b"*5\r\n$3\r\nTAG\r\n$1\r\n1\r\n".to_vec();
    let slices = slices.iter().map(|&(page, offset, length)| PackedSlice {
        page: PageId(page),
        offset,
        length,
    });
    read.encode_command(slices, &mut request);
    client.send_bytes(&request).await;
    expect_tag(client, 1).await
}

#[tokio::test]
async fn a_packed_read_has_the_answers_and_limits_of_its_text_form() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let old_lsn = Lsn(client.call("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 abc").await.into_integer());
    let new_lsn = Lsn(client.call("TXN.COMMIT b TIMEOUT 60000 WRITE 1 1 xyz").await.into_integer());
    let read = PackedRead {
        position: PackedPosition::Latest,
        mode: ReadMode::Ordinary,
        timeout_ms: 60_000,
        token: Lsn(0),
    };
    for (position, expected_lsn, expected_bytes) in [
        (PackedPosition::Latest, new_lsn, b"xy"),
        (PackedPosition::Min(new_lsn), new_lsn, b"xy"),
        (PackedPosition::At(old_lsn), old_lsn, b"bc"),
    ] {
        let slices = [(1, 0, 1), (2, 0, 0), (1, 1, 2)];
        let value = send_packed(&mut client, PackedRead { position, ..read }, &slices).await;
        let Value::Bulk(bytes) = value else { panic!("{value:?}") };
        let reply = PackedReply::decode(&bytes).unwrap();
        assert_eq!((reply.get_lsn(), reply.count_slices()), (expected_lsn, 3));
        assert_eq!(
            [0, 1, 2].map(|index| reply.get_slice(index)),
            [(expected_lsn, &b"a"[..]), (Lsn(0), b""), (expected_lsn, expected_bytes)]
        );
    }
    for (read, slices, expected_error) in [
        (read, &[][..], "ERR packed_bytes=24"),
        (read, &[(PAGE_COUNT, 0, 1)], "ERR page=100000"),
        (read, &[(1, 8190, 3)], "ERR page=1 offset=8190 length=3"),
        (read, &[(1, u32::MAX, u32::MAX)], "ERR page=1 offset=4294967295"),
        (read, &[(1, 0, 0); 4097], "ERR slice_count=4097"),
        (PackedRead { timeout_ms: u32::MAX, ..read }, &[(1, 0, 1)], "ERR timeout_ms=4294967295"),
        (PackedRead { token: Lsn(1 << 40), ..read }, &[(1, 0, 1)], "TOOOLD"),
    ] {
        send_packed(&mut client, read, slices).await.expect_error(expected_error);
    }
    client.call("PAGE.READ PACKED").await.expect_error("ERR wrong number of arguments");
}

#[tokio::test]
async fn latest_reads_share_a_wait_but_keep_their_own_timeouts_and_arrival_times() {
    let server = Server::start_replica().await;
    let mut client = server.connect().await;
    server.compute.set_replay_paused(true);
    let old_lsn = server.log.commit_writes(&[(1, 0, b"old")]);
    client.send("TAG 1 PAGE.READ TIMEOUT 60000 1 0 3\nTAG 2 PAGE.READ TIMEOUT 50 1 0 3").await;
    expect_tag(&mut client, 2).await.expect_error("TIMEOUT");
    server.compute.set_replay_paused(false);
    assert_eq!(expect_tag(&mut client, 1).await.into_read().1, [(old_lsn.0, "old".into())]);

    // The log has answered for read 3 before the commit, which read 4 must see.
    let replies = &server.log.gates().status.replies;
    replies.hold_all();
    let periodic_reply = replies.wait_for_held().await;
    client.send("TAG 3 PAGE.READ TIMEOUT 60000 1 0 3\nTAG 0 PING").await;
    expect_tag(&mut client, 0).await;
    periodic_reply.release();
    let early_reply = replies.wait_for_held().await;
    server.compute.set_replay_paused(true);
    server.log.commit_writes(&[(1, 0, b"new")]);
    client.send("TAG 4 PAGE.READ TIMEOUT 300 1 0 3\nTAG 0 PING").await;
    expect_tag(&mut client, 0).await;
    replies.open();
    early_reply.release();
    loop {
        if let (4, reply) = receive_tagged(&mut client).await {
            break reply.expect_error("TIMEOUT");
        }
    }
}

#[tokio::test]
async fn a_batch_of_packed_reads_answers_each_one_despite_invalid_neighbors() {
    const READ_COUNT: u64 = 200;
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let lsn = Lsn(client.call("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 abc").await.into_integer());
    let read = PackedRead {
        position: PackedPosition::At(lsn),
        mode: ReadMode::Ordinary,
        timeout_ms: 60_000,
        token: Lsn(0),
    };
    assert!(matches!(send_packed(&mut client, read, &[(1, 0, 3)]).await, Value::Bulk(_)));
    let slices = [(1, 1, 2), (1, u32::MAX, u32::MAX), (u64::MAX, 0, 1)]
        .map(|(page, offset, length)| PackedSlice { page: PageId(page), offset, length });
    let mut requests = Vec::new();
    for tag in 0..READ_COUNT {
        requests.extend(format!("*5\r\n$3\r\nTAG\r\n$3\r\n{tag:03}\r\n").bytes());
        read.encode_command([slices[tag as usize % 3]].into_iter(), &mut requests);
    }
    client.send_bytes(&requests).await;
    for _ in 0..READ_COUNT {
        match receive_tagged(&mut client).await {
            (tag, Value::Bulk(bytes)) if tag % 3 == 0 => {
                assert_eq!(PackedReply::decode(&bytes).unwrap().get_slice(0), (lsn, &b"bc"[..]));
            }
            (tag, reply) => {
                assert_ne!(tag % 3, 0, "{reply:?}");
                reply.expect_error("ERR page=");
            }
        }
    }
}
