//! Queries under lost, late, duplicate and wrong replies.

use std::time::Duration;

use futures::executor::block_on;
use futures::future::join_all;
use porthold_client::{Client, Commit, Deadline, Error, Lsn, PageId, Pages, Session, Slice};
use tokio::join;
use tokio::runtime::Builder;
use tokio::time::timeout;

use crate::mock::{MockCluster, SLICES, TEST_TIMEOUT, wait_until};

async fn read_once(client: &Client) -> Result<Pages, Error> {
    client.start_query(&Session::default()).read(SLICES).await
}

/// Runs a query, answers it, and returns the index of its node.
async fn find_query_node(cluster: &mut MockCluster, client: &Client) -> usize {
    let (result, node_index) = join!(read_once(client), async {
        let request = cluster.receive_request().await;
        request.send_slice(1, "a");
        request.node_index
    });
    result.unwrap();
    node_index
}

#[tokio::test]
async fn matches_replies_that_arrive_in_reverse_order_and_twice() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let reads = (0..10).map(async |page| {
        client.start_query(&session).read(&[Slice::new(PageId(page), 0, 1)]).await.unwrap()
    });
    let (answers, ()) = join!(join_all(reads), async {
        let mut requests = Vec::new();
        for _ in 0..10 {
            requests.push(cluster.receive_request().await);
        }
        for request in requests.iter().rev() {
            request.send_slice(5, request.text.split(' ').nth(3).unwrap());
            request.send_slice(5, "x");
        }
    });
    assert_eq!(Vec::from_iter(answers.iter().map(|it| it.get_slice(0).bytes[0])), b"0123456789");
    wait_until(|| client.get_statistics().discarded_reply_count == 10).await;
}

#[tokio::test]
async fn sends_the_token_and_moves_to_another_replica_at_the_same_lsn() {
    let mut cluster = MockCluster::start(3).await;
    let (client, session) = (cluster.connect_client().await, Session::from_token(Lsn(40)));
    let mut query = client.start_query(&session).prefer_node(1);
    let (result, ()) = join!(query.read(SLICES), async {
        let request = cluster.receive_request().await;
        assert_eq!((request.node_index, &*request.text), (1, "PAGE.READ MIN 40 7 0 1"));
        request.send_slice(50, "a");
    });
    assert_eq!((result.unwrap().lsn(), session.get_token()), (Lsn(50), Lsn(50)));
    let (result, ()) = join!(query.read(SLICES), async {
        for (attempt_index, expected_index) in [1, 2, 1, 2].into_iter().enumerate() {
            let request = cluster.receive_request().await;
            assert_eq!(request.text, "PAGE.READ AT 50 7 0 1");
            assert_eq!(request.node_index, expected_index);
            match attempt_index {
                0 => request.send_reply("-LOADING starting"),
                1 => request.send_reply("-OVERLOADED retry_after_ms=1"),
                2 => request.close_connection(),
                _ => request.send_slice(50, "b"),
            }
        }
    });
    assert_eq!(result.unwrap().get_slice(0).bytes, b"b");
}

#[tokio::test]
async fn leaves_a_paused_replica_and_returns_once_it_answers() {
    let mut cluster = MockCluster::start(3).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    cluster.lock_state().nodes[1].is_paused = true;
    let mut query = client.start_query(&session).prefer_node(1).at_latest();
    let (result, ()) = join!(query.read(SLICES), async {
        let request = cluster.receive_request().await;
        assert_eq!((request.node_index, &*request.text), (2, "PAGE.READ LATEST 7 0 1"));
        request.send_slice(5, "a");
    });
    result.unwrap();
    assert!(!client.list_nodes()[1].is_ready);
    cluster.lock_state().nodes[1].is_paused = false;
    wait_until(|| client.list_nodes()[1].is_ready).await;
}

#[tokio::test]
async fn balances_over_ready_replicas_and_uses_the_primary_last() {
    let mut cluster = MockCluster::start(3).await;
    let client = cluster.connect_client().await;
    let mut query_counts = [0; 3];
    // A replica whose heartbeat was delayed is avoided until its latency recovers.
    let run_queries = async {
        while query_counts[1].min(query_counts[2]) < 5 {
            query_counts[find_query_node(&mut cluster, &client).await] += 1;
        }
    };
    tokio::time::timeout(crate::mock::TEST_TIMEOUT, run_queries).await.unwrap();
    assert_eq!(query_counts[0], 0);
    for (loading_index, expected_index) in [(1, 2), (2, 0)] {
        cluster.lock_state().nodes[loading_index].is_loading = true;
        wait_until(|| !client.list_nodes()[loading_index].is_ready).await;
        for _ in 0..3 {
            assert_eq!(find_query_node(&mut cluster, &client).await, expected_index);
        }
    }
}

#[tokio::test]
async fn a_client_that_never_commits_leaves_a_promoted_replica() {
    let mut cluster = MockCluster::start(2).await;
    let client = cluster.connect_client().await;
    cluster.lock_state().primary_index = 1;
    wait_until(|| client.get_primary_index() == Some(1)).await;
    assert_eq!(find_query_node(&mut cluster, &client).await, 0);
}

#[tokio::test]
async fn a_reply_after_a_timeout_or_a_cancellation_reaches_no_other_call() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let mut query = client.start_query(&session);
    let cancelled = tokio::select! {
        result = query.read(SLICES) => panic!("{result:?}"),
        request = cluster.receive_request() => request,
    };
    query.set_deadline(Deadline::now() + Duration::from_millis(500));
    let (result, expired) = join!(query.read(SLICES), cluster.receive_request());
    assert!(matches!(result, Err(Error::Timeout { waiting_on, .. }) if waiting_on == "node-0"));
    let (result, ()) = join!(read_once(&client), async {
        let request = cluster.receive_request().await;
        cancelled.send_slice(8, "x");
        expired.send_slice(9, "y");
        request.send_slice(5, "a");
    });
    assert_eq!((result.unwrap().get_slice(0).bytes, session.get_token()), (&b"a"[..], Lsn(0)));
    assert_eq!(client.get_statistics().discarded_reply_count, 2);
}

#[test]
fn calls_outside_a_runtime_time_out_while_that_of_the_client_is_idle_or_dropped() {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let cluster = runtime.block_on(MockCluster::start(3));
    let client = runtime.block_on(cluster.connect_client());
    let run_calls = || {
        let session = Session::default();
        let mut query = client.start_query(&session).with_key(PageId(7));
        query.set_deadline(Deadline::now() + Duration::from_millis(100));
        let read_error = block_on(query.read(SLICES)).unwrap_err();
        assert!(
            matches!(read_error, Error::Timeout { .. } | Error::Unavailable(_)),
            "{read_error}"
        );
        let deadline = Deadline::now() + Duration::from_millis(100);
        block_on(client.commit_until(&session, &mut Commit::new(), deadline)).unwrap_err();
    };
    run_calls();
    drop(runtime);
    run_calls();
}

#[test]
fn a_read_from_another_runtime_times_out_while_that_of_the_client_is_idle() {
    let create_runtime = || Builder::new_current_thread().enable_all().build().unwrap();
    let own_runtime = create_runtime();
    let cluster = own_runtime.block_on(MockCluster::start(1));
    let client = own_runtime.block_on(cluster.connect_client());
    let result = create_runtime().block_on(async {
        let session = Session::default();
        let mut query = client.start_query(&session);
        query.set_deadline(Deadline::now() + Duration::from_millis(100));
        timeout(TEST_TIMEOUT, query.read(SLICES)).await.expect("the read has a deadline")
    });
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
}

#[tokio::test]
async fn rejects_a_reply_that_does_not_answer_the_request() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::from_token(Lsn(40)));
    let start_query = || client.start_query(&session);
    for (mut query, lsn, texts) in [
        (start_query(), 39, &["a"][..]),
        (start_query().at_lsn(Lsn(41)), 42, &["a"]),
        (start_query(), 42, &["ab"]),
        (start_query(), 42, &[]),
    ] {
        let answer = async { cluster.receive_request().await.send_slices(lsn, texts) };
        let (result, ()) = join!(query.read(SLICES), answer);
        assert!(matches!(result, Err(Error::Corrupt(_))), "{lsn} {texts:?}: {result:?}");
    }
    for reply in [":42", "$1\r\na", "*2\r\n:42\r\n*2\r\n:1\r\n$1\r\na"] {
        let mut query = start_query();
        let (result, ()) =
            join!(query.read(SLICES), async { cluster.receive_request().await.send_reply(reply) });
        assert!(matches!(result, Err(Error::Corrupt(_))), "{reply:?}: {result:?}");
    }
    assert_eq!(session.get_token(), Lsn(40));
}

#[tokio::test]
async fn returns_an_error_that_no_retry_would_change() {
    let mut cluster = MockCluster::start(2).await;
    let client = cluster.connect_client().await;
    for error in [
        Error::TooOld { lsn: Lsn(1), horizon: Lsn(9) },
        Error::Invalid("page=7".into()),
        Error::Overloaded { retry_after_ms: 600_000 },
    ] {
        let answer = async { cluster.receive_request().await.send_reply(&format!("-{error}")) };
        assert_eq!(join!(read_once(&client), answer).0.unwrap_err(), error);
    }
    for slices in [&[][..], &[SLICES[0]; 4097]] {
        let result = client.start_query(&Session::default()).read(slices).await;
        assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
    }
    assert!(!cluster.has_request());
}

#[tokio::test]
async fn moves_a_waiting_read_from_a_replica_that_becomes_unready() {
    let mut cluster = MockCluster::start(2).await;
    let client = cluster.connect_client().await;
    let (result, ()) = join!(read_once(&client), async {
        assert_eq!(cluster.receive_request().await.node_index, 1);
        cluster.lock_state().nodes[1].is_loading = true;
        let request = cluster.receive_request().await;
        assert_eq!(request.node_index, 0);
        request.send_slice(70, "a");
    });
    assert_eq!(result.unwrap().lsn(), Lsn(70));
}

#[tokio::test]
async fn a_read_whose_node_does_not_answer_ends_by_its_deadline() {
    let cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    tokio::time::pause();
    let deadline = Deadline::now() + Duration::from_millis(100);
    let mut query = client.start_query(&session);
    query.set_deadline(deadline);
    let result = query.read(SLICES).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    // The timer rounds up to a millisecond.
    let lateness = Deadline::now() - deadline;
    assert!(lateness <= Duration::from_millis(2), "lateness={lateness:?}");
}
