//! What a client reports when no log node serves it.

use std::time::Duration;

use futures::StreamExt;
use porthold_core::{
    CommitId, Deadline, Epoch, LogIndex, LogService, Lsn, PageChangesRequest, PageId, Priority,
    WriterIdentity,
};
use tokio::task::JoinSet;

use crate::cluster::{NODE_COUNT, TIMEOUT, TestCluster};

#[tokio::test]
async fn timeout_names_the_connection_limit() {
    // Clients may take half of a port, and subscribers take all of that.
    let cluster = TestCluster::start_with(|cluster| cluster.budget.port_connections = 40).await;
    let mut subscribers = JoinSet::new();
    for index in (0..NODE_COUNT).cycle().take(21 * NODE_COUNT) {
        let batches = cluster.connect_to_node(index).subscribe(Lsn(0));
        subscribers.spawn(batches.count());
    }
    assert_timeouts_name(&cluster, "max_connections=20 reached").await;
}

#[tokio::test]
async fn timeout_names_a_failed_connection() {
    let mut cluster = TestCluster::start().await;
    cluster.stop_all().await;
    assert_timeouts_name(&cluster, "LOADING").await;
}

/// Asserts that every call times out with `refusal`, and that none reports lag.
async fn assert_timeouts_name(cluster: &TestCluster, refusal: &str) {
    let (after_lsn, through_lsn, test_deadline) = (Lsn(0), Lsn(900), Deadline::now() + TIMEOUT);
    // A call can expire before its first attempt fails, or find a free connection.
    loop {
        let client = cluster.connect("refused");
        let deadline = Deadline::now() + Duration::from_millis(200);
        let (page, priority) = (PageId(1), Priority::Demand);
        let request = PageChangesRequest { page, after_lsn, through_lsn, priority, deadline };
        let mut ids = client.read_commit_ids(after_lsn, through_lsn, deadline);
        let errors = tokio::join!(
            async { client.read_status(deadline).await.err() },
            async { client.open_writer(Epoch(0), WriterIdentity::default(), deadline).await.err() },
            async { client.read_changed_pages(after_lsn, through_lsn, deadline).await.err() },
            async { client.find_commit_id(CommitId([1; 16]), through_lsn, deadline).await.err() },
            async { client.read_page_changes(request).await.err() },
            async { ids.next().await.unwrap().err() },
        );
        let texts = <[_; 6]>::from(errors)
            .map(|error| error.map(|error| error.to_string()).unwrap_or_default());
        if texts.iter().all(|text| text.contains("last_refusal=\"") && text.contains(refusal)) {
            for text in &texts {
                assert!(text.starts_with("TIMEOUT waiting_on=log"), "{text}");
                assert!(text.contains("cause=no-reply") && !text.contains("have_lsn"), "{text}");
            }
            return;
        }
        assert!(Deadline::now() < test_deadline, "{texts:#?}");
    }
}
