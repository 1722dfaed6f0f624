//! The meaning and validation of each operation.

use bytes::Bytes;
use porthold_compute::{Operation, Position, ReadOptions};
use porthold_core::{Error, Lsn, PAGE_SIZE, PageId};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn applies_operations_in_order_within_a_commit() {
    let primary = Cluster::new().start_primary().await;
    let check = Operation::Check { page: PageId(1), offset: 0, bytes: Bytes::from_static(&[12]) };
    let operations = [
        create_write(1, 10),
        create_add(1, 2),
        check,
        create_write(2, 5),
        create_write(3, 6),
        create_discard(2, 2),
        create_add(3, 1),
    ];
    let lsn = primary.run_commit("a", &operations).await.unwrap();
    for (page, expected) in [(1, (12, lsn)), (2, (0, lsn)), (3, (1, lsn)), (4, (0, Lsn(0)))] {
        assert_eq!(primary.read_number(Position::Min(lsn), page).await, Ok(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_check_names_its_operation_and_changes_nothing() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let lsn = primary.run_commit("a", &[create_write(1, 10)]).await.unwrap();
    for failing in [
        create_check_min(1, 11),
        create_add(1, i64::MAX),
        Operation::Check { page: PageId(1), offset: 0, bytes: Bytes::from_static(&[10, 1]) },
        Operation::CheckLsn { page: PageId(1), lsn: Lsn(lsn.0 - 1) },
    ] {
        let lsn = cluster.log.end_lsn();
        let result = primary.run_commit(&lsn.to_string(), &[create_write(2, 7), failing]).await;
        assert_eq!(result, Err(Error::Conflict { operation: 1, lsn }));
    }
    cluster.log.replay_commits(lsn, |changes| assert_eq!(changes, []));
    assert_eq!(primary.read_number(Position::Latest, 2).await, Ok((0, Lsn(0))));

    let check_lsn = Operation::CheckLsn { page: PageId(1), lsn };
    primary.run_commit("b", &[create_check_min(1, 10), create_add(1, 1), check_lsn]).await.unwrap();
    assert_eq!(primary.read_latest(1).await, 11);
}

#[tokio::test(start_paused = true)]
async fn check_does_not_move_the_page_lsn() {
    let primary = Cluster::new().start_primary().await;
    let written = primary.run_commit("a", &[create_write(1, 10)]).await.unwrap();
    let checked = primary.run_commit("b", &[create_check_min(1, 10)]).await.unwrap();
    assert!(checked > written);
    assert_eq!(primary.read_number(Position::At(checked), 1).await, Ok((10, written)));
    assert_eq!(primary.read_number(Position::At(Lsn(written.0 - 1)), 1).await, Ok((0, Lsn(0))));
}

#[tokio::test(start_paused = true)]
async fn writes_and_discards_fetch_no_page() {
    let primary = Cluster::new().start_primary().await;
    primary.pages.gates().requests.hold_all();
    let first = primary.run_commit("a", &[create_write(1, 10)]).await.unwrap();
    let second = primary.run_commit("b", &[create_discard(0, PAGE_COUNT)]).await.unwrap();
    assert_eq!(primary.pages.gates().requests.get_count(), 0);
    assert!(second.0 - first.0 < 64, "a discard is stored as a range");
}

#[tokio::test(start_paused = true)]
async fn refuses_bad_input_with_the_value() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let end_lsn = cluster.log.end_lsn();
    let page = PageId(1);
    for (operation, expected) in [
        (create_write(PAGE_COUNT, 1), "operation=1 page=1000000"),
        (Operation::CheckLsn { page: PageId(u64::MAX), lsn: Lsn(0) }, "page=18446744073709551615"),
        (Operation::Add { page, offset: PAGE_SIZE - 7, delta: 1 }, "offset=8185 length=8"),
        (Operation::CheckMin { page, offset: usize::MAX, minimum: 1 }, "length=8"),
        (Operation::Write { page, offset: 0, bytes: Bytes::new() }, "length=0"),
        (create_discard(5, 0), "page=5 count=0"),
        (create_discard(1, PAGE_COUNT), "page=1 count=1000000"),
        (create_discard(2, u64::MAX), "page=2 count=18446744073709551615"),
    ] {
        let result = primary.run_commit("a", &[create_write(2, 1), operation]).await;
        assert_error!(result, Error::Invalid(text) if text.contains(expected));
    }
    assert_error!(primary.run_commit("a", &[]).await, Error::Invalid(_));
    assert_error!(primary.run_commit("", &[create_write(1, 1)]).await, Error::Invalid(_));
    assert_eq!(cluster.log.end_lsn(), end_lsn);
}

#[tokio::test(start_paused = true)]
async fn publishes_a_commit_larger_than_the_cache_and_the_queue_atomically() {
    const LARGE_PAGE_COUNT: u64 = 5_000;
    let cluster = Cluster::new();
    let primary = cluster.start_primary_with(|config| config.max_bytes_in_flight = 4096).await;
    let replica = cluster.start_replica().await;
    let bytes = Bytes::from(vec![1; PAGE_SIZE]);
    let operations: Vec<_> = (0..LARGE_PAGE_COUNT)
        .map(|page| Operation::Write { page: PageId(page), offset: 0, bytes: bytes.clone() })
        .collect();
    let pending = primary.submit_commit("large", &operations).await;
    let lsn = pending.get_lsn().unwrap();
    let options = ReadOptions::new(create_deadline());
    // The replica yields inside the record, so this loop observes it partly applied.
    loop {
        let snapshot = replica.cache().snapshot();
        for page in [0, LARGE_PAGE_COUNT / 2, LARGE_PAGE_COUNT - 1] {
            let image = snapshot.read_page(PageId(page), options).await.unwrap();
            assert_eq!(image[PAGE_SIZE - 1], u8::from(snapshot.lsn() >= lsn));
        }
        if snapshot.lsn() >= lsn {
            break;
        }
        tokio::task::yield_now().await;
    }
    assert_eq!(pending.wait().await, Ok(lsn));
}
