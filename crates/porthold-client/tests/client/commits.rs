//! Commits under lost replies, failover and cancellation.

use std::time::Duration;

use porthold_client::{Commit, Deadline, Error, Lsn, PageId, Session};
use porthold_core::Incarnation;
use tokio::join;

use crate::mock::{MockCluster, wait_until};

const COMMIT_TEXT: &str = "TXN.COMMIT payment-1 SINCE 9 ADD 7 0 -5";

fn create_commit() -> Commit {
    Commit::with_id("payment-1", Some(Lsn(9))).add_i64(PageId(7), 0, -5)
}

/// Commits while the primary gives `replies` to its attempts. An empty one closes the connection.
async fn commit_with_replies(commit: &mut Commit, replies: &[&str]) -> Result<Lsn, Error> {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let (result, ()) = join!(client.commit(&session, commit), async {
        for reply in replies {
            let request = cluster.receive_request().await;
            assert_eq!(request.text, COMMIT_TEXT);
            if reply.is_empty() { request.close_connection() } else { request.send_reply(reply) }
        }
    });
    if let Ok(lsn) | Err(Error::Conflict { lsn, .. }) = result {
        assert_eq!(session.get_token(), lsn);
    }
    result
}

#[tokio::test]
async fn resends_the_same_id_and_since_until_the_outcome_is_final() {
    let replies = ["", "-UNKNOWN fenced", "-LOADING", "-READONLY primary=none", "+OK", ":70"];
    assert_eq!(commit_with_replies(&mut create_commit(), &replies).await, Ok(Lsn(70)));
    let replies = ["", "-CONFLICT operation=0 lsn=70"];
    let conflict = Error::Conflict { operation: 0, lsn: Lsn(70) };
    assert_eq!(commit_with_replies(&mut create_commit(), &replies).await, Err(conflict));
    let result = commit_with_replies(&mut create_commit(), &["", "-EXPIRED since=9"]).await;
    assert_eq!(result, Err(Error::Expired("since=9".into())));
}

#[tokio::test]
async fn reports_a_plain_failure_only_if_no_attempt_can_have_committed() {
    for refusal in
        ["-OVERLOADED retry_after_ms=600000", "-NOAUTH the token is wrong", "-ERR page=7"]
    {
        let result = commit_with_replies(&mut create_commit(), &["-LOADING", refusal]).await;
        assert_eq!(result.unwrap_err().to_string(), refusal[1..]);
        let mut resumed = Commit::resume("payment-1", Some(Lsn(9))).add_i64(PageId(7), 0, -5);
        let mut commit = create_commit();
        for result in [
            commit_with_replies(&mut resumed, &[refusal]).await,
            commit_with_replies(&mut create_commit(), &["-UNKNOWN", "-LOADING", refusal]).await,
            commit_with_replies(&mut commit, &["", refusal]).await,
            commit_with_replies(&mut commit, &[refusal]).await,
        ] {
            let text = match (result, refusal.starts_with("-ERR")) {
                (Err(Error::Expired(text)), true) | (Err(Error::Unknown(text)), false) => text,
                (result, _) => panic!("refusal={refusal} result={result:?}"),
            };
            assert!(text.ends_with(&refusal[1..]), "{text}");
        }
    }
}

#[tokio::test]
async fn a_cancelled_or_unanswered_commit_stays_open() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let (mut cancelled, mut unanswered) = (create_commit(), create_commit());
    tokio::select! {
        result = client.commit(&session, &mut cancelled) => panic!("{result:?}"),
        _ = cluster.receive_request() => {}
    }
    let deadline = Deadline::now() + Duration::from_millis(500);
    for result in [
        client.commit_until(&session, &mut unanswered, deadline).await,
        commit_with_replies(&mut cancelled, &["-NOAUTH the token is wrong"]).await,
    ] {
        assert!(matches!(result, Err(Error::Unknown(_))), "{result:?}");
    }
}

#[tokio::test]
async fn follows_a_redirect_and_then_leaves_a_paused_primary() {
    let mut cluster = MockCluster::start(3).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let mut commit = create_commit();
    let (result, ()) = join!(client.commit(&session, &mut commit), async {
        for node_index in 0..3 {
            let request = cluster.receive_request().await;
            assert_eq!((request.node_index, &*request.text), (node_index, COMMIT_TEXT));
            let mut state = cluster.lock_state();
            state.primary_index = 2.min(node_index + 1);
            match node_index {
                0 => request.send_reply(&format!("-READONLY primary={}", state.nodes[1].address)),
                1 => state.nodes[1].is_paused = true,
                _ => request.send_reply(":70"),
            }
        }
    });
    assert_eq!((result, client.get_primary_index()), (Ok(Lsn(70)), Some(2)));
}

#[tokio::test]
async fn a_commit_that_is_never_sent_fails_plainly() {
    let cluster = MockCluster::start(1).await;
    cluster.lock_state().primary_index = usize::MAX;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let deadline = Deadline::now() + Duration::from_millis(50);
    let result = client.commit_until(&session, &mut create_commit(), deadline).await;
    assert_eq!(result, Err(Error::Unavailable("no primary is reachable".into())));
    let mut oversized = Commit::new().write_bytes(PageId(7), 0, &vec![0; 64 << 20]);
    assert!(matches!(client.commit(&session, &mut oversized).await, Err(Error::Invalid(_))));
    assert!(!cluster.has_request());
}

#[tokio::test]
async fn refuses_another_database_that_has_taken_the_address() {
    for (database, incarnation) in [(0xbb, Incarnation(0)), (0, Incarnation(1 << 48))] {
        let mut cluster = MockCluster::start(1).await;
        let (client, session) = (cluster.connect_client().await, Session::default());
        let (mut commit, deadline) = (create_commit(), Deadline::now() + Duration::from_secs(3));
        let (result, ()) = join!(client.commit_until(&session, &mut commit, deadline), async {
            let request = cluster.receive_request().await;
            cluster.lock_state().nodes[0].database = database;
            cluster.lock_state().nodes[0].incarnation = incarnation;
            request.close_connection();
        });
        assert!(!cluster.has_request());
        let text = result.unwrap_err().to_string();
        let expected =
            format!("database={database:032x} incarnation={incarnation}, not database={:032x}", 0);
        assert!(text.contains(&expected), "{text}");
    }
}

#[tokio::test]
async fn leaves_a_deposed_primary_that_still_answers_heartbeats() {
    let mut cluster = MockCluster::start(2).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let mut commit = create_commit();
    let (result, ()) = join!(client.commit(&session, &mut commit), async {
        assert_eq!(cluster.receive_request().await.node_index, 0);
        cluster.replace_isolated_primary(1);
        let request = cluster.receive_request().await;
        assert_eq!((request.node_index, &*request.text), (1, COMMIT_TEXT));
        request.send_reply(":70");
    });
    assert_eq!(result, Ok(Lsn(70)));
}

#[tokio::test]
async fn does_not_return_to_a_deposed_primary_that_lists_itself() {
    let mut cluster = MockCluster::start(2).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    cluster.replace_isolated_primary(1);
    wait_until(|| client.get_primary_index() == Some(1)).await;
    let mut commit = create_commit();
    let (result, ()) = join!(client.commit(&session, &mut commit), async {
        loop {
            let request = cluster.receive_request().await;
            assert_eq!(request.node_index, 1);
            if cluster.lock_state().nodes[0].listing_count >= 3 {
                break request.send_reply(":70");
            }
            request.send_reply("-UNKNOWN starts a search");
        }
    });
    assert_eq!(result, Ok(Lsn(70)));
}

#[tokio::test]
async fn sends_a_large_commit_once_although_no_heartbeat_passes_it() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let add_page = |commit: Commit, page| commit.write_bytes(PageId(page), 0, &[b'x'; 8192]);
    let mut commit = (0..512).fold(Commit::new(), add_page);
    let (result, ()) = join!(client.commit(&session, &mut commit), async {
        let request = cluster.receive_request().await;
        cluster.lock_state().nodes[0].is_paused = true;
        // The search for another primary, which waits behind the commit, is overdue after 6.4 s.
        tokio::time::sleep(Duration::from_secs(8)).await;
        request.send_reply(":70");
    });
    assert_eq!((result, client.get_statistics().retry_count), (Ok(Lsn(70)), 0));
}

const LOST_TOKEN_REPLY: &str = "-TOOOLD lsn=20 horizon=60";

/// Commits in a session whose token moves from `first_token` to the lost LSN 20 during the first
/// attempt. `attempts` has the expected `SESSION` of each attempt, and its reply.
async fn commit_in_lost_session(
    mut commit: Commit,
    first_token: u64,
    attempts: &[(Option<&str>, &str)],
) -> Result<Lsn, Error> {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::from_token(Lsn(first_token)));
    let (result, ()) = join!(client.commit(&session, &mut commit), async {
        for &(token, reply) in attempts {
            let request = cluster.receive_request().await;
            assert_eq!((&*request.text, request.session_token.as_deref()), (COMMIT_TEXT, token));
            session.advance_token(Lsn(20));
            request.send_reply(reply);
        }
    });
    assert_eq!((session.get_token(), cluster.has_request()), (Lsn(20), false));
    result
}

#[tokio::test]
async fn settles_an_open_commit_of_a_lost_session_without_raising_its_token() {
    let refusal = (Some("20"), LOST_TOKEN_REPLY);
    let resumed = Commit::resume("payment-1", Some(Lsn(9))).add_i64(PageId(7), 0, -5);
    assert_eq!(commit_in_lost_session(resumed, 20, &[refusal, (None, ":70")]).await, Ok(Lsn(70)));
    for (first_token, text) in [(0, None), (10, Some("10"))] {
        let attempts = [(text, "-UNKNOWN"), refusal, (text, "-UNKNOWN"), (text, ":70")];
        let result = commit_in_lost_session(create_commit(), first_token, &attempts).await;
        assert_eq!(result, Ok(Lsn(70)));
    }
}

#[tokio::test]
async fn an_open_commit_is_too_old_if_every_attempt_had_a_lost_token() {
    let (refusal, expected) =
        ((Some("20"), LOST_TOKEN_REPLY), Err(Error::TooOld { lsn: Lsn(20), horizon: Lsn(60) }));
    let attempts = [(Some("20"), "-UNKNOWN"), refusal];
    assert_eq!(commit_in_lost_session(create_commit(), 20, &attempts).await, expected);
    let attempts = [(Some("15"), "-UNKNOWN"), refusal, (Some("15"), "-TOOOLD lsn=15 horizon=60")];
    let result = commit_in_lost_session(create_commit(), 15, &attempts).await;
    assert_eq!(result, Err(Error::TooOld { lsn: Lsn(15), horizon: Lsn(60) }));
}

#[tokio::test]
async fn holds_commits_back_while_the_link_queues_but_not_behind_waiting_commits() {
    const CALLER_COUNT: u64 = 1500;
    let mut cluster = MockCluster::start(1).await;
    cluster.lock_state().nodes[0].transfer_time = Some(Duration::from_millis(2));
    let (client, session) = (cluster.connect_client().await, Session::default());
    let callers =
        futures::future::join_all((0..CALLER_COUNT).map(|_| async {
            while client.commit(&session, &mut create_commit()).await.is_ok() {}
        }));
    let check_window = async {
        for _ in 0..CALLER_COUNT {
            cluster.receive_request().await.send_reply(":70");
        }
        let queued_count = client.get_statistics().request_count - CALLER_COUNT;
        assert!(queued_count < CALLER_COUNT / 2, "queued_count={queued_count}");

        // Every caller's commit arrives although the node answers only heartbeats.
        cluster.lock_state().nodes[0].transfer_time = None;
        for _ in 0..CALLER_COUNT {
            cluster.receive_request().await;
        }
    };
    tokio::select! {
        _ = callers => panic!("every caller has failed"),
        () = check_window => {}
    }
}

#[tokio::test]
async fn an_lsn_in_the_gap_of_a_restore_settles_an_open_commit() {
    let refusal = "-TOOOLD lsn=9 horizon=90";
    let mut resumed = Commit::resume("payment-1", Some(Lsn(9))).add_i64(PageId(7), 0, -5);
    for result in [
        commit_with_replies(&mut create_commit(), &["-LOADING", refusal]).await,
        commit_with_replies(&mut create_commit(), &["", refusal]).await,
        commit_with_replies(&mut resumed, &[refusal]).await,
    ] {
        assert_eq!(result.unwrap_err().to_string(), refusal[1..]);
    }
}

#[tokio::test]
async fn a_slow_log_does_not_hold_commits_back() {
    const COMMIT_COUNT: u64 = 2000;
    let cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let mut commits = Vec::from_iter((0..COMMIT_COUNT).map(|_| create_commit()));
    let mut calls =
        Vec::from_iter(commits.iter_mut().map(|commit| Box::pin(client.commit(&session, commit))));
    for call in &mut calls {
        assert!(futures::poll!(call).is_pending());
    }
    assert!(client.get_statistics().request_count >= COMMIT_COUNT);
}
