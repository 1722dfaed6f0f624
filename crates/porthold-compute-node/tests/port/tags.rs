//! Tagged requests, whose replies come in any order.

use porthold_compute_node::Limits;

use crate::fixture::{Client, Server, ServerOptions, Value};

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
