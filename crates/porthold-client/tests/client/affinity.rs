//! Queries that are routed by a page, with owners that fail in each way.
//!
//! On a slow machine any read may be hedged, so a test answers only the attempt that it expects.

use std::time::Duration;

use porthold_client::{Client, Deadline, Error, Lsn, PageId, Query, Session, Slice};
use porthold_routing::ownership::{EXTENT_PAGE_COUNT, Ownership};
use tokio::join;

use crate::mock::{MockCluster, MockRequest, TEST_TIMEOUT, wait_until};

/// Node 0 is the primary.
const NODE_COUNT: usize = 5;
const KEY: PageId = PageId(1_000_000);

fn rank_replicas(page: PageId) -> Vec<usize> {
    let names = (0..NODE_COUNT).map(|index| format!("node-{index}"));
    Ownership::new(names).rank_members(page, |index| index != 0)
}

async fn start_fleet() -> (MockCluster, Client) {
    let cluster = MockCluster::start(NODE_COUNT).await;
    let client = cluster.connect_client().await;
    (cluster, client)
}

/// Returns the next read of `page` on node `node_index`, and leaves all others unanswered.
async fn receive_read(cluster: &mut MockCluster, node_index: usize, page: u64) -> MockRequest {
    loop {
        let request = cluster.receive_request().await;
        if request.node_index == node_index && request.text.ends_with(&format!(" {page} 0 1")) {
            return request;
        }
    }
}

/// Reads `page`, and returns the LSN and the node of each attempt.
async fn read_page(query: &mut Query<'_>, page: u64) -> (Lsn, Vec<usize>) {
    let mut node_indexes = Vec::new();
    let slices = [Slice::new(PageId(page), 0, 1)];
    let pages = query.read_traced(&slices, |index| node_indexes.push(index)).await.unwrap();
    (pages.lsn(), node_indexes)
}

/// Reads `page`, which node `node_index` answers at `lsn`. Returns the request's text and the node
/// of each attempt.
async fn answer_read(
    cluster: &mut MockCluster,
    query: &mut Query<'_>,
    page: u64,
    node_index: usize,
    lsn: u64,
) -> (String, Vec<usize>) {
    let ((read_lsn, node_indexes), text) = join!(read_page(query, page), async {
        let request = receive_read(cluster, node_index, page).await;
        request.send_slice(lsn, "a");
        request.text
    });
    assert_eq!((read_lsn, query.get_node_index()), (Lsn(lsn), Some(node_index)));
    (text, node_indexes)
}

#[tokio::test]
async fn every_step_goes_to_the_owner_of_the_key_and_the_token_follows_the_session() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::default();
    for extent in 0..20 {
        let key = PageId(extent * EXTENT_PAGE_COUNT);
        let owner_index = rank_replicas(key)[0];
        let mut query = client.start_query(&session).with_key(key);
        let lsn = extent + 1;
        let steps = [(extent, format!("MIN {extent}")), (9000 + extent, format!("AT {lsn}"))];
        for (page, position) in steps {
            let (text, indexes) =
                answer_read(&mut cluster, &mut query, page, owner_index, lsn).await;
            assert_eq!(text, format!("PAGE.READ {position} {page} 0 1"));
            assert_eq!(indexes[0], owner_index);
        }
    }
}

#[tokio::test]
async fn each_step_goes_to_the_owner_of_its_page_at_the_lsn_of_the_first() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::from_token(Lsn(40));
    let mut query = client.start_query(&session).route_each_step();
    for extent in 0..12 {
        let page = extent * EXTENT_PAGE_COUNT;
        let owner_index = rank_replicas(PageId(page))[0];
        let (text, indexes) = answer_read(&mut cluster, &mut query, page, owner_index, 50).await;
        assert_eq!(indexes[0], owner_index);
        let position = if extent == 0 { "MIN 40" } else { "AT 50" };
        assert_eq!(text, format!("PAGE.READ {position} {page} 0 1"));
        // The session's other queries do not move this one's LSN.
        session.advance_token(Lsn(60));
    }
}

#[tokio::test]
async fn owners_that_refuse_or_disconnect_are_passed_in_rank() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::default();
    let ranking = rank_replicas(KEY);
    let mut query = client.start_query(&session).with_key(KEY);
    let ((_, indexes), ()) = join!(read_page(&mut query, 7), async {
        // The query cannot wait for this long.
        receive_read(&mut cluster, ranking[0], 7)
            .await
            .send_reply("-OVERLOADED retry_after_ms=99000");
        receive_read(&mut cluster, ranking[1], 7).await.send_reply("-LOADING starting");
        let request = receive_read(&mut cluster, ranking[2], 7).await;
        cluster.lock_state().nodes[ranking[2]].is_stopped = true;
        request.close_connection();
        receive_read(&mut cluster, ranking[3], 7).await.send_slice(5, "a");
    });
    assert_eq!(indexes[..4], ranking);
}

#[tokio::test]
async fn a_read_passes_owners_that_lag_behind_its_token_or_lsn() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::from_token(Lsn(40));
    let ranking = rank_replicas(KEY);
    let mut query = client.start_query(&session).with_key(KEY);
    let (text, indexes) = answer_read(&mut cluster, &mut query, 7, ranking[2], 50).await;
    assert_eq!((&*text, &indexes[..3]), ("PAGE.READ MIN 40 7 0 1", &ranking[..3]));

    // The query's replica pauses. The two that it has overtaken are now the last resort.
    cluster.lock_state().nodes[ranking[2]].is_paused = true;
    let (text, indexes) = answer_read(&mut cluster, &mut query, 8, ranking[3], 50).await;
    assert_eq!((&*text, &indexes[..2]), ("PAGE.READ AT 50 8 0 1", &ranking[2..]));
    assert!(client.get_statistics().hedge_count >= 3);
}

#[tokio::test]
async fn a_hedge_that_answers_below_the_token_is_not_used() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::from_token(Lsn(40));
    let slices = [Slice::new(PageId(7), 0, 1)];
    let mut query = client.start_query(&session).with_key(KEY);
    let (result, ()) = join!(query.read(&slices), async {
        receive_read(&mut cluster, rank_replicas(KEY)[1], 7).await.send_slice(39, "a");
    });
    assert!(matches!(result, Err(Error::Corrupt(_))), "{result:?}");
}

#[tokio::test]
async fn a_read_that_no_replica_answers_ends_by_its_deadline_after_one_attempt_on_each() {
    let (_cluster, client) = start_fleet().await;
    let session = Session::from_token(Lsn(40));
    let mut query = client.start_query(&session).with_key(KEY);
    query.set_deadline(Deadline::now() + Duration::from_millis(300));
    let mut indexes = Vec::new();
    let slices = [Slice::new(PageId(7), 0, 1)];
    let result = query.read_traced(&slices, |index| indexes.push(index)).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    assert!(rank_replicas(KEY).starts_with(&indexes), "{indexes:?}");
}

#[tokio::test]
async fn a_key_follows_its_owner_as_that_stops_and_returns() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::default();
    let ranking = rank_replicas(KEY);
    for (page, is_stopped) in [(7, true), (8, false)] {
        cluster.lock_state().nodes[ranking[0]].is_stopped = is_stopped;
        wait_until(|| client.list_nodes()[ranking[0]].is_ready != is_stopped).await;
        let expected_index = ranking[usize::from(is_stopped)];
        let mut query = client.start_query(&session).with_key(KEY);
        let (_, indexes) = answer_read(&mut cluster, &mut query, page, expected_index, 5).await;
        assert_eq!(indexes[0], expected_index);
    }
}

#[tokio::test]
async fn a_discovered_replica_takes_over_its_keys() {
    let mut cluster = MockCluster::start(NODE_COUNT).await;
    let owner_index = rank_replicas(KEY)[0];
    cluster.lock_state().nodes[owner_index].is_unlisted = true;
    let seed_address = cluster.lock_state().nodes[0].address.clone();
    let client = Client::connect(&[seed_address], Default::default()).await.unwrap();
    assert_eq!(client.list_nodes().len(), NODE_COUNT - 1);
    cluster.lock_state().nodes[owner_index].is_unlisted = false;
    wait_until(|| client.list_nodes().iter().filter(|it| it.is_ready).count() == NODE_COUNT).await;

    let session = Session::default();
    let mut query = client.start_query(&session).with_key(KEY);
    query.set_deadline(Deadline::now() + TEST_TIMEOUT);
    let ((_, indexes), ()) = join!(read_page(&mut query, 7), async {
        receive_read(&mut cluster, owner_index, 7).await.send_slice(5, "a");
    });
    assert_eq!(indexes[0], NODE_COUNT - 1);
}

#[tokio::test]
async fn a_read_passes_an_owner_that_answers_all_but_misses() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::default();
    let ranking = rank_replicas(KEY);
    let mut query = client.start_query(&session).with_key(KEY);
    let (_, hit) = join!(read_page(&mut query, 7), async {
        let request = receive_read(&mut cluster, ranking[0], 7).await;
        request.send_slice(5, "a");
        request
    });
    // Duplicates of the reply stand for the hits of other queries.
    let answer_hits = async {
        loop {
            hit.send_slice(5, "a");
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        (text, _) = answer_read(&mut cluster, &mut query, 8, ranking[1], 5) => {
            assert_eq!(text, "PAGE.READ AT 5 8 0 1");
        }
        never = answer_hits => never,
    }
}

#[tokio::test]
async fn a_read_with_no_key_passes_a_replica_that_lags_behind_its_token() {
    let (mut cluster, client) = start_fleet().await;
    let session = Session::from_token(Lsn(40));
    let mut query = client.start_query(&session);
    let ((lsn, indexes), ()) = join!(read_page(&mut query, 7), async {
        let _lagging_request = cluster.receive_request().await;
        cluster.receive_request().await.send_slice(50, "a");
    });
    assert_eq!((lsn, query.get_node_index()), (Lsn(50), Some(indexes[1])));
    assert_ne!(indexes[0], indexes[1]);
    assert_eq!(client.get_statistics().retry_count, 0);
}

#[tokio::test]
async fn reads_with_no_key_move_to_their_owners_if_those_answer_faster() {
    const QUERY_COUNT: u64 = 256;
    const STEP_COUNT: u64 = 80;
    let (mut cluster, client) = start_fleet().await;
    let session = Session::default();
    let run_query = async |query_index: u64| {
        let mut query = client.start_query(&session);
        query.set_deadline(Deadline::now() + TEST_TIMEOUT);
        let mut owner_count = 0;
        for step_index in 0..STEP_COUNT {
            let page = (query_index * STEP_COUNT + step_index) * EXTENT_PAGE_COUNT;
            let (_, indexes) = read_page(&mut query, page).await;
            let is_last_quarter = step_index >= STEP_COUNT * 3 / 4;
            owner_count +=
                u64::from(is_last_quarter && indexes[0] == rank_replicas(PageId(page))[0]);
        }
        owner_count
    };
    let serve_reads = async {
        loop {
            let request = cluster.receive_request().await;
            let page = request.text.split(' ').nth_back(2).unwrap().parse().unwrap();
            if request.node_index == rank_replicas(PageId(page))[0] {
                request.send_slice(1, "a");
            } else {
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(60)).await;
                    request.send_slice(1, "a");
                });
            }
        }
    };
    let owner_counts = tokio::select! {
        counts = futures::future::join_all((0..QUERY_COUNT).map(run_query)) => counts,
        () = serve_reads => unreachable!(),
    };
    // Without routing, a quarter would. A hedged fleet on a slow machine sends some elsewhere.
    let owner_share =
        owner_counts.iter().sum::<u64>() as f64 / (QUERY_COUNT * STEP_COUNT / 4) as f64;
    assert!(owner_share > 0.6, "owner_share={owner_share}");
}

#[tokio::test]
async fn a_query_with_no_key_keeps_its_lsn_when_trials_reach_replicas_that_lag() {
    // The chance that no trial selects another replica is below 10^-9.
    const STEP_COUNT: u64 = 2500;
    let (mut cluster, client) = start_fleet().await;
    let session = Session::from_token(Lsn(40));
    let current_index = 1;
    let run_query = async {
        let mut query = client.start_query(&session);
        query.set_deadline(Deadline::now() + TEST_TIMEOUT);
        for step_index in 0..STEP_COUNT {
            let (lsn, _) = read_page(&mut query, step_index * EXTENT_PAGE_COUNT).await;
            assert_eq!((lsn, query.get_node_index()), (Lsn(50), Some(current_index)));
            // The session's other queries do not move this one's LSN.
            session.advance_token(Lsn(60));
        }
    };
    let mut lagging_read_count = 0;
    let serve_reads = async {
        loop {
            let request = cluster.receive_request().await;
            let is_first_step = request.text.ends_with(" 0 0 1");
            let prefix = if is_first_step { "PAGE.READ MIN 40 " } else { "PAGE.READ AT 50 " };
            assert!(request.text.starts_with(prefix), "{}", request.text);
            if request.node_index == current_index {
                request.send_slice(50, "a");
            } else {
                lagging_read_count += u32::from(!is_first_step);
            }
        }
    };
    tokio::select! {
        () = run_query => {}
        () = serve_reads => unreachable!(),
    }
    assert!(lagging_read_count > 0, "no later step left the query's replica");
}
