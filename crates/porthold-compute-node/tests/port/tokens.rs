//! A session gets `TOOOLD` if, and only if, a restore has dropped its token (invariant 15).

use porthold_core::{Lsn, Retention};

use crate::fixture::{Server, ServerOptions, Value, wait_until};

/// Writes "new" to page 1, and waits until `server` has a horizon above every earlier LSN.
async fn advance_horizon(server: &Server) {
    let horizon = server.log.commit_writes(&[(1, 0, b"new")]);
    server.log.commit_retention(&Retention { horizon, pins: Vec::new() });
    wait_until(|| server.compute.cache().horizon() == horizon).await;
}

#[tokio::test]
async fn refuses_a_token_past_the_end_of_the_log() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let lsn = client.call("TXN.COMMIT a TIMEOUT 60000 ADD 1 0 1").await.into_integer();
    let token = lsn + 1;
    let (options, expected) =
        (format!("SESSION {token} TIMEOUT 60000"), format!("TOOOLD lsn={token} "));
    for command in [
        format!("PAGE.READ {options} 1 0 8"),
        format!("PAGE.READ MIN 0 {options} 1 0 8"),
        format!("PAGE.READ AT {lsn} {options} 1 0 8"),
        format!("TXN.COMMIT b {options} ADD 1 0 1"),
    ] {
        client.call(&command).await.expect_error(&expected);
        client.send(&format!("{command}\n{command}")).await;
        client.receive_many(2).await.into_iter().for_each(|reply| reply.expect_error(&expected));
        let Value::Array(mut tagged) = client.call(&format!("TAG 7 {command}")).await else {
            panic!("the reply to {command} has no tag")
        };
        tagged.remove(1).expect_error(&expected);
    }
    assert_eq!(server.log.end_lsn(), Lsn(lsn));
    client
        .call(&format!("TXN.COMMIT b SESSION {lsn} TIMEOUT 60000 ADD 1 0 1"))
        .await
        .into_integer();
}

#[tokio::test]
async fn accepts_a_token_that_is_not_visible_yet() {
    let primary = Server::start_primary().await;
    let replica =
        ServerOptions { log: primary.log.connect(), is_replica: true, ..ServerOptions::default() };
    let replica = replica.start().await;
    replica.log.gates().stream.hold_all();
    let appends = &primary.log.gates().append.replies;
    appends.hold_all();
    let (mut writer, mut reader) = (primary.connect().await, replica.connect().await);
    writer.send("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 a").await;
    let held = appends.wait_for_held().await;
    let token = primary.log.end_lsn();
    writer.send(&format!("TXN.COMMIT b SESSION {token} TIMEOUT 60000 WRITE 2 0 b")).await;
    reader.send(&format!("PAGE.READ MIN 0 SESSION {token} TIMEOUT 60000 3 0 1")).await;
    wait_until(|| primary.get_metric("port_commands_total") == 2).await;
    wait_until(|| replica.get_metric("port_deferred_reads_total") == 1).await;
    appends.open();
    held.release();
    replica.log.gates().stream.open();
    assert_eq!(writer.receive().await.into_integer(), token.0);
    assert!(writer.receive().await.into_integer() > token.0);
    assert_eq!(reader.receive().await.into_slice(), "\0");
}

#[tokio::test]
async fn only_an_at_read_is_too_old_if_the_horizon_passes_its_miss() {
    for position in ["MIN", "LATEST SESSION", "AT"] {
        let server = Server::start_replica().await;
        let lsn = server.log.commit_writes(&[(1, 0, b"old")]);
        wait_until(|| server.compute.cache().visible_lsn() == lsn).await;
        let (mut client, requests) = (server.connect().await, &server.pages.gates().requests);
        requests.hold_all();
        client.send(&format!("PAGE.READ {position} {lsn} TIMEOUT 60000 1 0 3")).await;
        let held = requests.wait_for_held().await;
        advance_horizon(&server).await;
        requests.open();
        held.release();
        match position {
            "AT" => client.receive().await.expect_error("TOOOLD "),
            _ => assert_eq!(client.receive().await.into_slice(), "new"),
        }
    }
}

#[tokio::test]
async fn a_repeated_min_read_is_not_too_old() {
    let server = Server::start_replica().await;
    let (mut client, replies) = (server.connect().await, &server.pages.gates().replies);
    let token = client.call("PAGE.READ TIMEOUT 60000 1 0 3").await.into_read().0 + 1;
    replies.hold_all();
    let reads =
        format!("PAGE.READ MIN {token} TIMEOUT 60000 2 0 3\nPAGE.READ MIN 0 TIMEOUT 60000 1 0 3");
    client.send(&reads).await;
    wait_until(|| server.get_metric("port_deferred_reads_total") == 3).await;
    server.log.commit_writes(&[(2, 0, b"old")]);
    let held = replies.wait_for_held().await;
    advance_horizon(&server).await;
    replies.open();
    held.release();
    assert_eq!(client.receive().await.into_slice(), "old");
    client.receive().await.into_read();
}

/// Restores a log whose unconfirmed tail has the commits `a` and `b`, and the conflict `c`. Returns
/// its primary, and the LSNs of the commits.
async fn restore_unconfirmed_tail() -> (Server, [u64; 2]) {
    let server = Server::start_primary().await;
    let (mut client, confirmed_lsn) = (server.connect().await, server.log.end_lsn());
    let first = client.call("TXN.COMMIT a TIMEOUT 60000 ADD 1 0 1").await.into_integer();
    let second = client.call("TXN.COMMIT b TIMEOUT 60000 ADD 1 0 1").await.into_integer();
    client.call("TXN.COMMIT c TIMEOUT 60000 CHECKMIN 1 0 9").await.expect_error("CONFLICT ");
    let log = server.log.restore_unconfirmed(confirmed_lsn, server.log.end_lsn(), Lsn(1 << 40));
    (ServerOptions { log, ..ServerOptions::default() }.start().await, [first, second])
}

#[tokio::test]
async fn settles_a_restored_commit_whose_token_is_unconfirmed() {
    let (server, [token, lsn]) = restore_unconfirmed_tail().await;
    let (mut client, options) = (server.connect().await, format!("SESSION {token} TIMEOUT 60000"));
    let [restored, new] = ["b", "d"].map(|id| format!("TXN.COMMIT {id} {options} ADD 1 0 1"));
    assert_eq!(client.call(&restored).await.into_integer(), lsn);
    client.call(&format!("TXN.COMMIT c {options} CHECKMIN 1 0 9")).await.expect_error("CONFLICT ");
    client.call(&new).await.expect_error("TOOOLD ");
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 FORMAT I64 1 0 8").await.into_slice(), "2");
    // An outcome above the gap would raise the token past it.
    client.call("TXN.COMMIT d TIMEOUT 60000 ADD 1 0 1").await.into_integer();
    client.call(&new).await.expect_error("TOOOLD ");
}

#[tokio::test]
async fn min_0_is_accepted_after_a_resend_has_returned_an_unconfirmed_lsn() {
    let (server, _) = restore_unconfirmed_tail().await;
    for commit in ["b TIMEOUT 60000 ADD 1 0 1", "c TIMEOUT 60000 CHECKMIN 1 0 9"] {
        let mut client = server.connect().await;
        client.call(&format!("TXN.COMMIT {commit}")).await;
        let reply = client.call("PAGE.READ MIN 0 TIMEOUT 60000 FORMAT I64 1 0 8").await;
        assert_eq!(reply.into_slice(), "2");
    }
}

/// A known issue: see `journal/bugs/restores/resend-returns-refused-lsn.md`.
#[tokio::test]
#[should_panic(expected = "TOOOLD")]
async fn min_accepts_the_lsn_of_a_resend_after_a_restore() {
    let (server, _) = restore_unconfirmed_tail().await;
    let mut client = server.connect().await;
    let lsn = client.call("TXN.COMMIT b TIMEOUT 60000 ADD 1 0 1").await.into_integer();
    client.call(&format!("PAGE.READ MIN {lsn} TIMEOUT 60000 1 0 8")).await.into_read();
}
