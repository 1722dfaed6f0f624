//! Clients leave one slow node, and open few connections if every node is slow.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{BoxStream, StreamExt};
use porthold_client::LogClient;
use porthold_core::{CommitId, Deadline, LogBatch, LogService, Lsn, PageId, Result};
use tokio::time::{Instant, sleep};

use crate::cluster::{CLIENT, NODE_COUNT, TestCluster, create_deadline, wait_until};
use crate::history::{History, create_patch};
use crate::presence::connect_observer;

/// A cluster, its writer, and one other client.
struct Fixture {
    cluster: TestCluster,
    history: History,
    log: LogClient,
    batches: BoxStream<'static, Result<LogBatch>>,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start_with_stable_leader().await;
        let history = History::open(&cluster.connect("primary")).await;
        let log = cluster.connect("replica-0");
        let batches = log.subscribe(log.read_status(create_deadline()).await.unwrap().end_lsn);
        Self { cluster, history, log, batches }
    }

    /// Writes `commit_count` commits, and waits for them as a `LATEST` read does.
    async fn read_latest(&mut self, commit_count: usize) {
        let position = self.history.get_end_lsn();
        self.history.write_commits(commit_count).await;
        self.log.read_status(create_deadline()).await.unwrap();
        self.history.check_stream(&mut self.batches, position).await;
    }

    /// Reads until exactly one node has a subscriber, and that node is not `excluded_index`.
    async fn wait_for_source(&mut self, excluded_index: usize, commit_count: usize) -> usize {
        let deadline = create_deadline();
        loop {
            self.read_latest(commit_count).await;
            let is_source = |index: &usize| self.cluster.get_metric(*index, "log_subscribers") > 0;
            match Vec::from_iter((0..NODE_COUNT).filter(is_source))[..] {
                [index] if index != excluded_index => return index,
                _ => assert!(Instant::now() < deadline, "still on index={excluded_index}"),
            }
        }
    }

    async fn search_id(&self, deadline: Deadline) -> Result<()> {
        let search = self.log.find_commit_id(CommitId([7; 16]), Lsn(17), deadline).await?;
        assert_eq!(search.entry, None);
        Ok(())
    }

    /// Returns the indexes of the nodes that exchange bytes with a client during five searches.
    async fn list_searched_followers(&self) -> Vec<usize> {
        let [_, followers @ ..] = self.cluster.list_roles().await;
        let byte_counts = &self.cluster.client_link.byte_counts;
        byte_counts.iter().for_each(|count| count.store(0, Relaxed));
        for _ in 0..5 {
            self.search_id(create_deadline()).await.unwrap();
        }
        followers.into_iter().filter(|index| byte_counts[*index].load(Relaxed) > 0).collect()
    }

    fn count_connections(&self) -> u64 {
        self.cluster.client_link.connection_count.load(Relaxed)
    }
}

#[tokio::test]
async fn subscription_leaves_a_follower_that_sends_2_megabytes_a_second() {
    let mut fixture = Fixture::start().await;
    let source = fixture.wait_for_source(fixture.cluster.find_leader().await, 1).await;
    fixture.cluster.client_link.nanoseconds_per_byte[source].store(500, Relaxed);
    // A backlog, so that the follower is never silent.
    let position = fixture.history.get_end_lsn();
    fixture.history.write_commits(40_000).await;
    fixture.log.read_status(create_deadline()).await.unwrap();
    let link = fixture.cluster.client_link.clone();
    fixture.history.check_stream(&mut fixture.batches, position).await;
    let (slow_bytes, log_bytes) =
        (link.byte_counts[source].load(Relaxed), fixture.history.get_end_lsn().0);
    assert!(slow_bytes < log_bytes * 3 / 4, "slow_bytes={slow_bytes} of log_bytes={log_bytes}");
}

#[tokio::test]
async fn subscription_leaves_a_follower_that_is_100_ms_away() {
    let mut fixture = Fixture::start().await;
    let source = fixture.wait_for_source(fixture.cluster.find_leader().await, 1).await;
    // The heartbeat after the last records passes first, so that the change is no silence.
    sleep(Duration::from_millis(50)).await;
    fixture.cluster.client_link.node_delay_ms[source].store(100, Relaxed);
    fixture.wait_for_source(source, 1).await;
}

#[tokio::test]
async fn id_searches_leave_a_follower_that_is_100_ms_away() {
    let (fixture, deadline) = (Fixture::start().await, create_deadline());
    let source = loop {
        match fixture.list_searched_followers().await[..] {
            [index] => break index,
            _ => assert!(Instant::now() < deadline, "no single follower serves the searches"),
        }
    };
    fixture.cluster.client_link.node_delay_ms[source].store(100, Relaxed);
    while fixture.list_searched_followers().await.contains(&source) {
        assert!(Instant::now() < deadline, "still on index={source}");
    }
}

/// Invariant 14: each new connection would send its handshakes through the same queue.
#[tokio::test]
async fn id_searches_keep_their_connection_on_a_slow_link() {
    const SEARCH_COUNT: u64 = 10;
    let fixture = Fixture::start().await;
    fixture.history.writer.close().await;
    fixture.cluster.client_link.delay_ms.store(200, Relaxed);
    // The caller gives up before the connection is established.
    fixture.search_id(Instant::now() + Duration::from_millis(250)).await.unwrap_err();
    fixture.search_id(create_deadline()).await.unwrap();
    let earlier_count = fixture.count_connections();
    for _ in 0..SEARCH_COUNT {
        fixture.search_id(create_deadline()).await.unwrap();
    }
    let connection_count = fixture.count_connections() - earlier_count;
    assert!(connection_count < SEARCH_COUNT, "connection_count={connection_count}");
}

#[tokio::test]
async fn stalls_of_every_link_fail_no_call() {
    let mut fixture = Fixture::start().await;
    for stall_ms in [100, 300, 700] {
        fixture.read_latest(10).await;
        let position = fixture.history.get_end_lsn();
        (0..NODE_COUNT).for_each(|index| fixture.cluster.cut_link(CLIENT, index));
        let append = fixture.history.send_commits(10);
        let (append, status, search, ()) = tokio::join!(
            append,
            fixture.log.read_status(create_deadline()),
            fixture.search_id(create_deadline()),
            async {
                sleep(Duration::from_millis(stall_ms)).await;
                fixture.cluster.heal_links();
            }
        );
        assert_eq!((append, status.map(drop), search), (Ok(()), Ok(()), Ok(())));
        fixture.history.check_stream(&mut fixture.batches, position).await;
    }
}

async fn write_late_commit(cluster: &TestCluster, history: &mut History) {
    let [leader, followers @ ..] = cluster.list_roles().await;
    followers.iter().for_each(|follower| cluster.cut_link(leader, *follower));
    tokio::join!(history.write_commits(1), async {
        sleep(Duration::from_millis(200)).await;
        cluster.heal_links();
    });
}

/// Invariant 14: no trial would move it, since the leader has the records first.
#[tokio::test]
async fn subscriber_leaves_a_congested_leader_for_a_slower_follower() {
    let (mut fixture, deadline) = (Fixture::start().await, create_deadline());
    let [leader, followers @ ..] = fixture.cluster.list_roles().await;
    for follower in followers {
        fixture.cluster.client_link.node_delay_ms[follower].store(100, Relaxed);
        fixture.cluster.cut_link(CLIENT, follower);
    }
    assert_eq!(fixture.wait_for_source(followers[0], 1).await, leader);
    fixture.cluster.heal_links();
    while fixture.cluster.get_metric(leader, "log_subscribers") > 0 {
        assert!(Instant::now() < deadline, "still on the leader");
        let position = fixture.history.get_end_lsn();
        write_late_commit(&fixture.cluster, &mut fixture.history).await;
        fixture.log.read_status(deadline).await.unwrap();
        fixture.history.check_stream(&mut fixture.batches, position).await;
    }
}

#[tokio::test]
async fn subscriber_with_no_follower_receives_a_slow_record_from_a_congested_leader() {
    let Fixture { cluster, mut history, log, mut batches } = Fixture::start().await;
    let ([leader, followers @ ..], deadline) = (cluster.list_roles().await, create_deadline());
    for follower in followers {
        cluster.client_link.node_delay_ms[follower].store(3_600_000, Relaxed);
    }
    let pages = Vec::from_iter((0..200).map(|page| (PageId(page), create_patch(0, &[7; 8000]))));
    let record_lsn = history.add_commit(&[], &pages);
    history.commit_batch().await;
    // The record takes at least 1.6 s.
    cluster.client_link.nanoseconds_per_byte[leader].store(1000, Relaxed);
    let mut congest_leader = async || {
        assert!(Instant::now() < deadline, "the subscriber has received nothing");
        write_late_commit(&cluster, &mut history).await;
        log.read_status(create_deadline()).await.unwrap();
    };
    congest_leader().await;
    tokio::select! {
        batch = batches.next() => assert!(batch.unwrap().unwrap().end_lsn() >= record_lsn),
        _ = async { loop { congest_leader().await } } => {}
    }
}

/// Invariant 14: a subscription on the leader would take a third of its link from replication.
#[tokio::test]
async fn subscriber_uses_a_congested_leader_only_after_waiting_for_the_followers() {
    let Fixture { cluster, mut history, log, .. } = Fixture::start().await;
    let ([_, followers @ ..], deadline) = (cluster.list_roles().await, create_deadline());
    let mut asked_at = Instant::now();
    while !log.is_congested() {
        assert!(Instant::now() < deadline, "no status reported the late appends");
        write_late_commit(&cluster, &mut history).await;
        asked_at = Instant::now();
        log.read_status(deadline).await.unwrap();
    }
    followers.iter().for_each(|follower| cluster.cut_link(CLIENT, *follower));
    history.check_log(&log, Lsn(0)).await;
    assert!(asked_at.elapsed() >= Duration::from_secs(1), "elapsed={:?}", asked_at.elapsed());
}

/// At 150 kB/s, 1 MiB takes longer than the keepalive's interval and timeout together.
const SLOW_NANOSECONDS_PER_BYTE: u64 = 6667;

async fn write_large_commit(history: &mut History, page_count: u64) {
    let pages =
        Vec::from_iter((0..page_count).map(|page| (PageId(page), create_patch(0, &[1; 8000]))));
    history.add_commit(&[], &pages);
    history.commit_batch().await;
}

#[tokio::test]
async fn follower_receives_a_large_entry_at_150_kilobytes_a_second() {
    let Fixture { cluster, mut history, .. } = Fixture::start().await;
    let [_, follower, _] = cluster.list_roles().await;
    cluster.peer_link.nanoseconds_per_byte[follower].store(SLOW_NANOSECONDS_PER_BYTE, Relaxed);
    write_large_commit(&mut history, 135).await;
    let has_commit = || cluster.get_status(follower).lsn == history.get_end_lsn();
    wait_until("the follower has the commit", has_commit).await;
}

#[tokio::test]
async fn writer_appends_a_large_commit_at_150_kilobytes_a_second() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    for rate in &cluster.client_link.nanoseconds_per_byte {
        rate.store(SLOW_NANOSECONDS_PER_BYTE, Relaxed);
    }
    write_large_commit(&mut history, 135).await;
    assert_eq!(cluster.get_status(cluster.find_leader().await).lsn, history.get_end_lsn());
}

/// At 40 kB/s, one HTTP/2 frame takes 1.6 s, and the commit 10 s.
#[tokio::test]
async fn writer_and_follower_transfer_a_commit_at_40_kilobytes_a_second() {
    let transfer_commit = async |is_writer_limited: bool| {
        let cluster = TestCluster::start_with_stable_leader().await;
        let mut history = History::open(&cluster.connect("primary")).await;
        let [_, follower, _] = cluster.list_roles().await;
        let rates = match is_writer_limited {
            true => &cluster.client_link.nanoseconds_per_byte[..],
            false => &cluster.peer_link.nanoseconds_per_byte[follower..=follower],
        };
        rates.iter().for_each(|rate| rate.store(25_000, Relaxed));
        write_large_commit(&mut history, 50).await;
        let has_commit = || cluster.get_status(follower).lsn == history.get_end_lsn();
        wait_until("the follower has the commit", has_commit).await;
    };
    tokio::join!(transfer_commit(true), transfer_commit(false));
}

/// A full queue drops packets, which stalls the acknowledgements too.
#[tokio::test]
async fn writer_appends_a_commit_that_takes_longer_than_the_time_between_stalls() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    cluster.client_link.nanoseconds_per_byte.iter().for_each(|rate| rate.store(3000, Relaxed));
    let stall_links = async {
        loop {
            (0..NODE_COUNT).for_each(|index| cluster.cut_link(CLIENT, index));
            sleep(Duration::from_millis(900)).await;
            cluster.heal_links();
            sleep(Duration::from_millis(600)).await;
        }
    };
    tokio::select! {
        () = write_large_commit(&mut history, 135) => {}
        () = stall_links => {}
    }
}

/// The commit takes 3.2 s, and a writer is inactive after 1 s without a fragment.
#[tokio::test]
async fn writer_stays_active_during_a_large_commit() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let observer = connect_observer(&cluster, cluster.find_leader().await);
    cluster.client_link.nanoseconds_per_byte.iter().for_each(|rate| rate.store(3000, Relaxed));
    let wait_until_inactive = async {
        while observer.read_status(create_deadline()).await.unwrap().is_writer_active {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = write_large_commit(&mut history, 135) => {}
        () = wait_until_inactive => panic!("the log reports the writer as inactive"),
    }
}

/// Each silent leader doubles the writer's silence timeout, which is 6.4 s for the fifth.
#[tokio::test]
async fn writer_finds_each_new_leader_inside_a_large_commit() {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let rates = &cluster.client_link.nanoseconds_per_byte;
    rates.iter().for_each(|rate| rate.store(3000, Relaxed));
    tokio::join!(write_large_commit(&mut history, 400), async {
        for election_index in 0..5 {
            sleep(Duration::from_millis(300)).await;
            let [leader, followers @ ..] = cluster.list_roles().await;
            cluster.isolate_node(leader);
            let is_leader = |index: &usize| cluster.get_metric(*index, "log_is_leader") == 1;
            wait_until("a follower is elected", || followers.iter().any(is_leader)).await;
            let (observer, elected_at) = (connect_observer(&cluster, followers[0]), Instant::now());
            loop {
                let status = observer.read_status(create_deadline()).await.unwrap();
                if status.is_writer_active && !status.is_writer_assumed {
                    break;
                }
                let elapsed = elected_at.elapsed();
                assert!(elapsed.as_secs() < 3, "election_index={election_index} {elapsed:?}");
                sleep(Duration::from_millis(20)).await;
            }
            cluster.heal_links();
        }
        rates.iter().for_each(|rate| rate.store(0, Relaxed));
    });
}

/// Through a follower, the commit of 1.6 MB would take 11 s.
#[tokio::test]
async fn forwarded_writer_returns_to_the_leader_inside_a_large_commit() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let ([leader, followers @ ..], link) = (cluster.list_roles().await, &cluster.client_link);
    cluster.cut_link(CLIENT, leader);
    let mut history = History::open(&cluster.connect("primary")).await;
    for follower in followers {
        link.nanoseconds_per_byte[follower].store(SLOW_NANOSECONDS_PER_BYTE, Relaxed);
    }
    let count_bytes = |index: usize| link.byte_counts[index].load(Relaxed);
    tokio::join!(write_large_commit(&mut history, 200), async {
        let is_forwarding = || followers.iter().any(|follower| count_bytes(*follower) > 150_000);
        wait_until("a follower forwards the commit", is_forwarding).await;
        cluster.heal_links();
    });
    assert!(count_bytes(leader) > 1_600_000, "leader_bytes={}", count_bytes(leader));
}
