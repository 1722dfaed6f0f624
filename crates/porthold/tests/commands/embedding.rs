//! The embedding API and the conformance suite, against a real cluster.

use std::sync::Arc;
use std::time::Duration;

use porthold_client::{LogClient, PageClient};
use porthold_embed::{
    BlockingCompute, ClusterHandle, Error, Lsn, OpenMode, Operation, PAGE_SIZE, PageId, Position,
    Slice, Transaction,
};
use porthold_net::Transport;

use crate::fixture::{Workspace, wait_until};
use crate::restored_history::fetch_status;

fn start_cluster() -> (Workspace, ClusterHandle) {
    let workspace = Workspace::new();
    workspace.run("up --detach --cache-size 8MiB --replicas 0 --no-primary");
    let mut cluster = ClusterHandle::load(workspace.locate("porthold-data")).unwrap();
    cluster.timeout = Duration::from_secs(90);
    (workspace, cluster)
}

fn add_number(compute: &BlockingCompute, id: &str, delta: i64) -> Result<Lsn, Error> {
    let operation = Operation::Add { page: PageId(7), offset: 0, delta };
    compute.commit(Transaction::new(id.to_owned(), vec![operation]))
}

fn read_number(compute: &BlockingCompute, position: Position) -> i64 {
    let mut bytes = [0; 8];
    compute.snapshot(position).unwrap().read(PageId(7), 0, &mut bytes).unwrap();
    i64::from_le_bytes(bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn bundled_services_pass_the_conformance_suite() {
    let (_workspace, cluster) = start_cluster();
    let (config, transport) = (Arc::new(cluster.cluster().clone()), Transport::default());
    let log = LogClient::new(config.clone(), transport.clone(), "conformance").unwrap();
    let pages = PageClient::new(config, transport, "conformance").unwrap();
    let report = porthold_conformance::check_services(&log, &pages).await;
    let has_passed = |(_, outcome): &_| *outcome == porthold_conformance::Outcome::Passed;
    assert!(report.checks.iter().all(has_passed), "{report}");
    assert!(matches!(cluster.open_blocking(OpenMode::Replica), Err(Error::Invalid(_))));
}

#[test]
fn second_primary_is_refused_unless_it_takes_over_or_the_first_has_exited() {
    let (workspace, cluster) = start_cluster();
    let open = |mode| cluster.clone().open_blocking(mode);
    let first = open(OpenMode::Primary).unwrap();
    let lsn = add_number(&first, "a", 5).unwrap();
    assert!(matches!(open(OpenMode::Primary), Err(Error::ReadOnly { .. })));

    let second = open(OpenMode::TakeOver).unwrap();
    assert_eq!(add_number(&second, "a", 5), Ok(lsn));
    assert!(matches!(add_number(&first, "b", 1), Err(Error::Unknown(_) | Error::ReadOnly { .. })));
    let token = add_number(&second, "b", 1).unwrap();
    assert_eq!(read_number(&first, Position::Min(token)), 6);

    // After a slow claim, a follower may forward the writer, and the leader would not see its crash.
    let is_forwarding =
        |name| fetch_status(&workspace, name)["metrics"]["log_forwarded_streams"] != 0.0;
    wait_until(|| !["log-0", "log-1", "log-2"].into_iter().any(is_forwarding));
    drop(second);
    let third = open(OpenMode::Primary).unwrap();
    std::thread::scope(|scope| {
        for thread in 0..8 {
            let third = &third;
            scope.spawn(move || add_number(third, &thread.to_string(), 10).unwrap());
        }
    });
    third.shut_down();
    assert_eq!(read_number(&first, Position::Latest), 86);
    assert_eq!(read_number(&first, Position::At(lsn)), 5);
}

#[test]
fn replica_found_by_address_reads_a_large_commit() {
    const PAGE_COUNT: u64 = 3_000;
    let (_workspace, cluster) = start_cluster();
    let address = &cluster.cluster().find_node("page-0").unwrap().admin_address;
    let mut discovered = ClusterHandle::discover_blocking(address, None).unwrap();
    assert_eq!(discovered.cluster(), cluster.cluster());
    discovered.timeout = cluster.timeout;
    let replica = discovered.open_blocking(OpenMode::Replica).unwrap();
    let before = replica.snapshot(Position::Latest).unwrap();
    let guard = before.read_page(PageId(1)).unwrap();

    let create_write = |page| Operation::Write {
        page: PageId(page),
        offset: 0,
        bytes: vec![page as u8; PAGE_SIZE].into(),
    };
    let primary = cluster.open_blocking(OpenMode::Primary).unwrap();
    let transaction = Transaction::new("import", (0..PAGE_COUNT).map(create_write).collect());
    let lsn = primary.commit(transaction).unwrap();

    let slices =
        [1, PAGE_COUNT - 1].map(|page| Slice { page: PageId(page), offset: 99, length: 1 });
    let (mut bytes, mut page_lsns) = ([0; 2], [Lsn(0); 2]);
    let after = replica.snapshot(Position::Min(lsn)).unwrap();
    after.read_batch(&slices, &mut bytes, &mut page_lsns).unwrap();
    assert_eq!((bytes, page_lsns), ([1, (PAGE_COUNT - 1) as u8], [lsn; 2]));
    before.read_batch(&slices, &mut bytes, &mut page_lsns).unwrap();
    assert_eq!((bytes, page_lsns, guard[99]), ([0; 2], [Lsn(0); 2], 0));
}

#[test]
fn embedded_primary_refuses_a_page_past_the_page_count_of_the_cluster() {
    let (_workspace, cluster) = start_cluster();
    let mut sparse_cluster = cluster.clone();
    sparse_cluster.config.page_count = u64::MAX;
    let primary = match sparse_cluster.open_blocking(OpenMode::Primary) {
        Err(Error::Invalid(_)) => return,
        result => result.unwrap(),
    };
    let write_and_read = |page| {
        let write = Operation::Write { page: PageId(page), offset: 0, bytes: vec![7].into() };
        let token = match primary.commit(Transaction::without_resend(vec![write])) {
            Err(Error::Invalid(_)) => return None,
            result => result.unwrap(),
        };
        let replica = cluster.clone().open_blocking(OpenMode::Replica).unwrap();
        let snapshot = replica.snapshot(Position::Min(token)).unwrap();
        Some(snapshot.read_page(PageId(page)).map(|guard| guard[0]))
    };
    assert_eq!(write_and_read(cluster.config.page_count - 1), Some(Ok(7)));
    if let Some(result) = write_and_read(cluster.config.page_count) {
        assert_eq!(result, Ok(7), "an acknowledged write is unreadable");
    }
}

#[test]
fn embedded_compute_accepts_the_largest_timeout() {
    let (_workspace, mut cluster) = start_cluster();
    cluster.timeout = Duration::MAX;
    let primary = cluster.open_blocking(OpenMode::TakeOver).unwrap();
    add_number(&primary, "a", 5).unwrap();
    assert_eq!(read_number(&primary, Position::Latest), 5);
}
