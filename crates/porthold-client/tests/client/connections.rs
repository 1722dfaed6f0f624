//! Discovery, batching, broken connections and bounded memory.

use std::time::Duration;

use futures::FutureExt;
use porthold_client::{Client, ClientOptions, Deadline, Error, Session};
use tokio::join;
use tokio::task::JoinSet;

use crate::mock::{MockCluster, SLICES, WORKER_COUNT, wait_until};

#[tokio::test]
async fn discovers_the_cluster_past_a_paused_seed_and_then_a_new_member() {
    let cluster = MockCluster::start(3).await;
    cluster.lock_state().nodes[0].is_paused = true;
    cluster.lock_state().nodes[2].is_unlisted = true;
    let seeds = [0, 1].map(|index| cluster.lock_state().nodes[index].address.clone());
    let connect = tokio::spawn(async move { Client::connect(&seeds, Default::default()).await });
    let client = connect.await.unwrap().unwrap();
    assert_eq!(client.list_nodes().len(), 2);
    cluster.lock_state().nodes[2].is_unlisted = false;
    wait_until(|| client.list_nodes().get(2).is_some_and(|node| node.is_ready)).await;
}

#[tokio::test]
async fn names_the_cause_when_no_seed_answers() {
    let options = ClientOptions { connect_timeout: Duration::from_secs(1), ..Default::default() };
    let error = Client::connect(&["127.0.0.1"], options.clone()).await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(it) if it.contains("127.0.0.1")), "{error}");
    assert!(matches!(Client::connect(&[""; 0], options).await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn concurrent_reads_share_writes_and_a_connection_for_each_worker() {
    let mut cluster = MockCluster::start(1).await;
    let client = cluster.connect_client().await;
    assert_eq!(cluster.lock_state().nodes[0].connection_count, 1);
    let reads = JoinSet::from_iter(std::iter::repeat_n(client.clone(), 400).map(async |client| {
        client.start_query(&Session::default()).read(SLICES).await.unwrap();
    }));
    wait_until(|| cluster.lock_state().nodes[0].connection_count == WORKER_COUNT).await;
    for _ in 0..400 {
        cluster.receive_request().await.send_slice(1, "a");
    }
    reads.join_all().await;
    assert!(client.get_statistics().batch_count <= 400 / 16, "{:?}", client.get_statistics());
    drop(client);
    wait_until(|| cluster.lock_state().nodes[0].connection_count == 0).await;
}

#[tokio::test]
async fn replaces_a_connection_after_malformed_bytes_or_an_untagged_error() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let mut query = client.start_query(&session);
    let (result, ()) = join!(query.read(SLICES), async {
        cluster.receive_request().await.send_raw("*2\r\n:x\r\n");
        cluster.receive_request().await.send_raw("-ERR Protocol error\r\n");
        cluster.receive_request().await.send_slice(1, "a");
    });
    assert_eq!(result.unwrap().get_slice(0).bytes, b"a");
}

#[tokio::test]
async fn cancelled_calls_fill_the_window_only_until_their_replies_are_overdue() {
    let cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let start_query = |timeout_ms| {
        let mut query = client.start_query(&session);
        query.set_deadline(Deadline::now() + Duration::from_millis(timeout_ms));
        query
    };
    let cancel_reads = |read_count| {
        let earlier_count = client.get_statistics().request_count;
        (0..read_count).for_each(|_| drop(start_query(2000).read(SLICES).now_or_never()));
        client.get_statistics().request_count - earlier_count
    };
    assert_eq!(cancel_reads(10_000), 4096);
    let result = start_query(2000).read(SLICES).await;
    assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
    wait_until(|| cancel_reads(1) == 1).await;
}
