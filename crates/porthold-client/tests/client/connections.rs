//! Discovery, batching, broken connections and bounded memory.

use std::time::Duration;

use futures::FutureExt;
use porthold_client::{Client, ClientOptions, Deadline, Error, NodeAddress, Session, Slice};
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
async fn refreshes_the_members_after_each_loss_of_a_replica() {
    const LOSS_COUNT: usize = 4;
    let cluster = MockCluster::start(2 + LOSS_COUNT).await;
    let client = cluster.connect_client().await;
    let count_listings =
        || cluster.lock_state().nodes.iter().map(|it| it.listing_count).sum::<usize>();
    let replace_replicas = async {
        for index in 1..=LOSS_COUNT {
            let listing_count = count_listings();
            cluster.lock_state().nodes[index].is_stopped = true;
            wait_until(|| !client.list_nodes()[index].is_ready).await;
            wait_until(|| count_listings() > listing_count).await;
        }
    };
    // The periodic refreshes alone take 5 s each.
    tokio::time::timeout(Duration::from_secs(15), replace_replicas).await.unwrap();
}

#[tokio::test]
async fn reconnects_to_a_restarted_node_that_is_listed_at_an_old_address() {
    let cluster = MockCluster::start(2).await;
    let client = cluster.connect_client().await;
    let old_address = cluster.lock_state().nodes[0].address.clone();
    cluster.lock_state().nodes[1].address = old_address;
    cluster.lock_state().nodes[1].is_stopped = true;
    wait_until(|| !client.list_nodes()[1].is_ready).await;
    cluster.lock_state().nodes[0].listing_count = 0;
    // The second request proves that the client has applied the first reply.
    wait_until(|| cluster.lock_state().nodes[0].listing_count >= 2).await;
    cluster.lock_state().nodes[1].is_stopped = false;
    wait_until(|| client.list_nodes()[1].is_ready).await;
}

#[tokio::test]
async fn adopts_the_listed_address_of_a_node_that_has_moved() {
    let cluster = MockCluster::start(2).await;
    let address = cluster.lock_state().nodes[0].address.clone();
    let nodes = ["node-0", "node-1"]
        .map(|name| NodeAddress { name: name.into(), address: address.clone() });
    let client = Client::with_nodes(nodes, ClientOptions::default());
    wait_until(|| client.list_nodes()[1].is_ready).await;
    assert_eq!(client.list_nodes()[1].node.address, cluster.lock_state().nodes[1].address);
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

#[tokio::test]
async fn a_reply_that_is_queued_behind_a_slow_one_does_not_break_the_connection() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let (mut query, mut late_query) = (client.start_query(&session), client.start_query(&session));
    let slices = [Slice { length: 700, ..SLICES[0] }];
    let (result, ()) = join!(query.read(&slices), async {
        let request = cluster.receive_request().await;
        cluster.lock_state().nodes[0].is_paused = true;
        late_query.set_deadline(Deadline::now() + Duration::from_secs(1));
        let transfer = request.send_slice_slowly(700, Duration::from_millis(10));
        join!(late_query.read(SLICES), transfer).0.unwrap_err();
    });
    assert_eq!(result.unwrap().get_slice(0).bytes, [b'a'; 700]);
}

#[tokio::test]
async fn a_read_is_not_resent_behind_itself_after_a_stall_of_the_only_node() {
    let mut cluster = MockCluster::start(1).await;
    let (client, session) = (cluster.connect_client().await, Session::default());
    let mut query = client.start_query(&session);
    let (result, ()) = join!(query.read(SLICES), async {
        let request = cluster.receive_request().await;
        cluster.lock_state().nodes[0].is_paused = true;
        wait_until(|| !client.list_nodes()[0].is_ready).await;
        cluster.lock_state().nodes[0].is_paused = false;
        request.send_slice(1, "a");
    });
    assert_eq!(result.unwrap().get_slice(0).bytes, b"a");
}
