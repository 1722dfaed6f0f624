//! Whether the log reports a writer as closed, which lets another take its role without a takeover.

use std::sync::Arc;
use std::time::Duration;

use porthold_client::LogClient;
use porthold_core::{Epoch, LogService, WriterIdentity};
use porthold_net::Transport;
use tokio::time::{Instant, sleep};

use crate::cluster::{
    CLIENT, NODE_COUNT, TestCluster, create_deadline, create_small_options, wait_until,
};
use crate::history::{History, create_identity};

/// Longer than the second that a writer has to reconnect.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

async fn open_writer(cluster: &TestCluster) -> History {
    History::open(&cluster.connect("writer")).await
}

/// Returns a client that uses the links of node `index`, so that the writer's can be cut.
pub fn connect_observer(cluster: &TestCluster, index: usize) -> LogClient {
    LogClient::new(Arc::new(cluster.create_config(index)), Transport::default(), "observer")
        .unwrap()
}

async fn is_writer_closed(log: &LogClient) -> bool {
    let status = log.read_status(create_deadline()).await.unwrap();
    !status.is_writer_active && !status.is_writer_silent
}

async fn check_writer_stays_open(log: &LogClient) {
    assert!(!is_writer_closed(log).await);
    let started_at = Instant::now();
    while started_at.elapsed() < OBSERVATION_PERIOD {
        sleep(POLL_INTERVAL).await;
        assert!(!is_writer_closed(log).await, "closed after {:?}", started_at.elapsed());
    }
}

async fn wait_until_closed(log: &LogClient) {
    let deadline = create_deadline();
    while !is_writer_closed(log).await {
        assert!(Instant::now() < deadline, "the writer is still open");
        sleep(POLL_INTERVAL).await;
    }
}

#[tokio::test]
async fn writer_stays_active_while_its_thread_is_blocked() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let (log, observer) = (cluster.connect("writer"), connect_observer(&cluster, 0));
    let (block_sender, mut blocks) = tokio::sync::mpsc::channel(1);
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let _history = runtime.block_on(History::open(&log));
        loop {
            runtime.block_on(async { sleep(Duration::from_millis(300)).await });
            let (resume_sender, resume) = std::sync::mpsc::channel::<()>();
            if block_sender.blocking_send(resume_sender).is_err() {
                return;
            }
            resume.recv().unwrap_err();
        }
    });
    // A stall of the log can outlast the heartbeats of one block.
    let deadline = create_deadline();
    loop {
        let _resume_sender = blocks.recv().await.unwrap();
        sleep(OBSERVATION_PERIOD).await;
        if observer.read_status(create_deadline()).await.unwrap().is_writer_active {
            return;
        }
        assert!(Instant::now() < deadline, "the log reports the writer as inactive");
    }
}

#[tokio::test]
async fn writer_stays_open_when_the_follower_that_forwards_it_dies() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let [leader, followers @ ..] = cluster.list_roles().await;
    cluster.cut_link(CLIENT, leader);
    cluster.cut_link(CLIENT, followers[1]);
    let mut history = open_writer(&cluster).await;
    let is_forwarding = || cluster.get_metric(followers[0], "log_forwarded_streams") > 0;
    wait_until("the follower forwards the writer", is_forwarding).await;
    let log = connect_observer(&cluster, followers[1]);
    cluster.kill_node(followers[0]).await;
    check_writer_stays_open(&log).await;

    cluster.start_node(followers[0]).await;
    history.write_commits(1).await;
    drop(history);
    wait_until_closed(&log).await;
}

#[tokio::test]
async fn writer_that_cannot_reach_a_new_leader_stays_open() {
    let mut cluster = TestCluster::start().await;
    let mut history = open_writer(&cluster).await;
    // The followers learn meanwhile that the writer has cancelled its attempts on them.
    for _ in 0..10 {
        history.write_commits(1).await;
    }
    let leader = cluster.find_leader().await;
    (0..NODE_COUNT).for_each(|index| cluster.cut_link(CLIENT, index));
    cluster.stop_node(leader).await;
    check_writer_stays_open(&connect_observer(&cluster, leader)).await;
    cluster.heal_links();
    history.write_commits(1).await;
}

#[tokio::test]
async fn new_leader_knows_that_the_writer_has_closed() {
    // A dropped writer reports its close to one leader only, which must therefore stay.
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let [leader, successor, _] = cluster.list_roles().await;
    cluster.restart_with_short_election_timeout(successor).await;
    let log = cluster.connect("observer");
    let history = open_writer(&cluster).await;
    let count_entries = |index| cluster.get_metric(index, "log_entries_total");
    let entry_count = count_entries(leader);
    drop(history);
    wait_until_closed(&log).await;
    // The leader may report the close before it has committed it.
    wait_until("the successor has the close", || count_entries(successor) > entry_count).await;
    cluster.kill_node(leader).await;
    wait_until_closed(&log).await;
}

#[tokio::test]
async fn dropped_writer_closes_through_a_follower_although_the_leader_is_reachable_again() {
    let cluster = TestCluster::start_with_stable_leader().await;
    cluster.cut_link(CLIENT, cluster.find_leader().await);
    let history = open_writer(&cluster).await;
    cluster.heal_links();
    // The first probe of the leader ends after 2.5 s, and the next heartbeat would change the route.
    sleep(Duration::from_millis(2520)).await;
    drop(history);
    wait_until_closed(&cluster.connect("observer")).await;
}

#[tokio::test]
async fn writer_that_closed_itself_is_not_active_after_a_restart() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let log = cluster.connect("writer");
    let writer = log.open_writer(Epoch(0), WriterIdentity::default(), create_deadline()).await;
    writer.unwrap().close().await;
    cluster.stop_all().await;
    cluster.options = create_small_options();
    cluster.start_all().await;
    let log = cluster.connect("observer");
    assert!(is_writer_closed(&log).await);
    let next = log.open_writer(Epoch(1), create_identity("next"), create_deadline()).await;
    assert!(!next.unwrap().was_previous_writer_open());
}
