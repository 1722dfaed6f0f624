//! What a client sends while there is no primary, or while the primary refuses its commits (invariant 14).

use std::time::Duration;

use futures::future::join_all;
use porthold_client::{Commit, Lsn, PageId, Session};
use tokio::join;
use tokio::time::{Instant, sleep, timeout};

use crate::mock::{MockCluster, wait_until};

const NO_PRIMARY: usize = usize::MAX;

fn create_open_commit() -> Commit {
    Commit::resume("payment-1", None).add_i64(PageId(7), 0, -5)
}

#[tokio::test]
async fn sends_a_few_commands_a_second_while_there_is_no_primary() {
    let cluster = MockCluster::start(8).await;
    cluster.lock_state().primary_index = NO_PRIMARY;
    let start = Instant::now();
    let client = cluster.connect_client().await;
    let deadline = Instant::now() + Duration::from_secs(2);
    client
        .commit_until(&Session::default(), &mut create_open_commit(), deadline)
        .await
        .unwrap_err();
    let command_count = client.get_statistics().request_count;
    let max_count = 6.0 * (1.0 + start.elapsed().as_secs_f64());
    assert!(command_count > 0 && command_count as f64 <= max_count, "{command_count} commands");
}

#[tokio::test]
async fn asks_the_first_node_that_hears_of_a_new_primary() {
    let mut cluster = MockCluster::start(3).await;
    cluster.lock_state().nodes.iter_mut().for_each(|it| it.stale_primary = Some((NO_PRIMARY, 0)));
    let client = cluster.connect_client().await;
    let session = Session::default();
    let mut commit = create_open_commit();
    let (result, ()) = join!(client.commit(&session, &mut commit), async {
        wait_until(|| cluster.lock_state().nodes.iter().all(|node| node.wait_count == 1)).await;
        // Without a reply to `CLUSTER.WAIT`, the client would ask another node next.
        let listed_index = {
            let mut state = cluster.lock_state();
            let index = state.nodes.iter().position(|node| node.listing_count == 1).unwrap();
            state.nodes[index].stale_primary = Some((2, 1));
            index
        };
        let request = cluster.receive_request().await;
        assert_eq!(request.node_index, 2);
        assert_eq!(cluster.lock_state().nodes[listed_index].listing_count, 2);
        let listing_count: usize =
            cluster.lock_state().nodes.iter().map(|it| it.listing_count).sum();
        assert!(listing_count <= 3, "listing_count={listing_count}");
        request.send_reply(":70");
    });
    assert_eq!(result, Ok(Lsn(70)));
}

#[tokio::test]
async fn resends_open_commits_slowly_while_they_are_refused_and_then_settles_all() {
    const CALLER_COUNT: usize = 500;
    let mut cluster = MockCluster::start(1).await;
    let client = cluster.connect_client().await;
    let session = Session::default();
    let callers = join_all((0..CALLER_COUNT).map(|_| async {
        let mut commit = create_open_commit();
        while client.commit(&session, &mut commit).await.is_err() {
            sleep(Duration::from_millis(1)).await;
        }
    }));
    join!(callers, async {
        let mut refusal_count = 0;
        let mut refuse_commits = async |count| {
            while refusal_count < count {
                cluster.receive_request().await.send_reply("-OVERLOADED retry_after_ms=1");
                refusal_count += 1;
            }
        };
        // Each refusal takes one of the 4,096 slots.
        refuse_commits(4096).await;
        let result = timeout(Duration::from_secs(1), refuse_commits(4096 + 10)).await;
        assert!(result.is_err(), "10 more resends arrived within 1 s");
        for _ in 0..CALLER_COUNT {
            cluster.receive_request().await.send_reply(":70");
        }
    });
}
