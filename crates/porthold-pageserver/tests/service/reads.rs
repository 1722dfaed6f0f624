//! Reads of a healthy service: versions, waiting, retention, lag and overload.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use porthold_config::DelayRange;
use porthold_core::{
    Deadline, Error, Lsn, PAGE_SIZE, PageId, PageRequest, PageService, Pin, Priority, Retention,
};
use porthold_protocol::AdminCommand::{HoldLag, StopIngest};

use crate::fixture::{Service, create_request, wait_until};

#[tokio::test]
async fn serves_exact_versions_from_every_shard_and_both_copies() {
    let service = Service::start(|spec| {
        spec.shard_count = 3;
        spec.injection.fetch_delay = DelayRange(Duration::from_millis(1), Duration::from_millis(5));
    })
    .await;
    let (first_lsn, second_lsn) = (service.write_pages(600), service.write_pages(300));
    for lsn in [Lsn(0), Lsn(first_lsn.0 - 1), first_lsn, second_lsn] {
        service.check_pages(700, lsn).await;
    }
    assert_eq!(service.fetch(389_999_999, second_lsn).await.unwrap().page_lsn, Lsn(0));
    assert!(matches!(service.fetch(390_000_000, second_lsn).await, Err(Error::Invalid(_))));
    assert!((0..6).all(|index| service.get_metric(index, "fetches_served_total") > 0));
}

#[tokio::test]
async fn serves_pages_from_runs_that_are_not_in_the_page_cache() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    for page in 0..300 {
        service.log.commit_writes(&[(page, 0, &[page as u8; PAGE_SIZE])]);
    }
    let mut lsns = Vec::new();
    for page_count in [0, 200] {
        let lsn = service.write_pages(page_count);
        wait_until(|| service.get_metric(0, "durable_lsn") == lsn.0).await;
        lsns.push(lsn);
    }
    for lsn in lsns {
        for entry in std::fs::read_dir(service.locate_directory(0)).unwrap() {
            // A merge may have removed the file.
            if let Ok(file) = std::fs::File::open(entry.unwrap().path()) {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
        }
        service.check_pages(300, lsn).await;
    }
    assert!(service.get_metric(0, "fetches_blocking_total") > 0);
}

#[tokio::test]
async fn waits_for_a_record_that_starts_at_the_applied_lsn_and_delays_no_other_read() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    let start_lsn = service.write_pages(2);
    service.check_pages(2, start_lsn).await;
    service.execute_command(0, StopIngest).await;
    let end_lsn = service.log.commit_writes(&[(1, 0, b"new")]);
    let (waiting, ()) = tokio::join!(service.fetch(1, end_lsn), async {
        wait_until(|| service.get_metric(0, "fetches_lsn_waiters") == 1).await;
        let unchanged = service.client.get_page(create_request(0, start_lsn, end_lsn)).await;
        assert_eq!(unchanged.unwrap().through_lsn, start_lsn);
        service.execute_command(0, HoldLag { bytes: 0 }).await;
    });
    assert_eq!(waiting.unwrap().page_lsn, end_lsn);
}

#[tokio::test]
async fn names_the_node_and_lsns_in_a_timeout_and_drops_the_request() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    let have_lsn = service.write_pages(1);
    service.check_pages(1, have_lsn).await;
    let (need_lsn, deadline) = (Lsn(have_lsn.0 + 1), Deadline::now() + Duration::from_millis(200));
    let request = PageRequest { deadline, ..create_request(0, need_lsn, need_lsn) };
    let expected = Error::Timeout { waiting_on: "page-0".into(), need_lsn, have_lsn };
    assert_eq!(service.client.get_page(request).await, Err(expected));
    wait_until(|| service.get_metric(0, "fetches_lsn_waiters") == 0).await;
}

#[tokio::test]
async fn discards_and_extends_a_range_while_behind() {
    let service = Service::start(|spec| spec.shard_count = 2).await;
    let mut lsns = vec![service.write_pages(200)];
    for index in 0..4 {
        service.execute_command(index, StopIngest).await;
    }
    lsns.push(service.log.commit_discard(100, 389_999_900));
    lsns.push(service.log.commit_writes(&[(150, 9, b"again"), (250, 0, b"extended")]));
    let reads = futures::future::join_all(lsns.iter().map(|lsn| service.check_pages(300, *lsn)));
    tokio::join!(reads, async {
        for index in 0..4 {
            service.execute_command(index, HoldLag { bytes: 0 }).await;
        }
    });
    assert_eq!(service.fetch(389_999_999, lsns[2]).await.unwrap().page_lsn, lsns[1]);
}

#[tokio::test]
async fn advances_a_shard_that_receives_no_changes() {
    let service = Service::start(|spec| (spec.shard_count, spec.copy_count) = (2, 1)).await;
    let idle_page = (0..).find(|page| service.cluster.locate_shard(PageId(*page)) == 1).unwrap();
    service.fetch(idle_page, Lsn(0)).await.unwrap();
    let lsn = service.write_pages(1);
    service.fetch(idle_page, lsn).await.unwrap();
    wait_until(|| service.client.get_durable_lsn() == Some(lsn)).await;
}

#[tokio::test]
async fn holds_a_lag_in_bytes() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    let record_bytes = service.write_pages(1).0;
    service.check_pages(1, Lsn(record_bytes)).await;
    service.execute_command(0, HoldLag { bytes: 50 * record_bytes }).await;
    for page_count in [30, 100, 7] {
        let end_lsn = service.write_pages(page_count);
        let expected = Lsn(end_lsn.0.saturating_sub(50 * record_bytes).max(record_bytes));
        wait_until(|| service.client.get_applied_lsn(PageId(0)) == Some(expected)).await;
    }
}

#[tokio::test]
async fn keeps_a_pinned_lsn_across_a_restart_and_refuses_an_expired_one() {
    let mut service = Service::start(|spec| spec.copy_count = 1).await;
    let (expired_lsn, pinned_lsn) = (service.write_pages(50), service.write_pages(20));
    let pins = vec![Pin { id: 1, lsn: pinned_lsn, expires_unix_ms: u64::MAX, remaining_ms: 1 }];
    service.write_pages(50);
    service.log.commit_retention(&Retention { horizon: pinned_lsn, pins });
    wait_until(|| service.get_metric(0, "horizon_lsn") == pinned_lsn.0).await;
    let end_lsn = service.write_pages(50);
    service.stop_node(0).await;
    service.log.truncate(end_lsn);
    service.start_node(0).await;
    service.check_pages(50, pinned_lsn).await;
    let expected = Error::TooOld { lsn: expired_lsn, horizon: pinned_lsn };
    assert_eq!(service.fetch(0, expired_lsn).await, Err(expected));
}

#[tokio::test]
async fn refuses_waiters_past_the_bound_and_still_serves_other_reads() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    let mut waiting: FuturesUnordered<_> =
        (0..4097).map(|page| service.fetch(page, Lsn(1))).collect();
    assert!(matches!(waiting.next().await, Some(Err(Error::Overloaded { .. }))));
    service.fetch(0, Lsn(0)).await.unwrap();
    service.write_pages(1);
    assert!(waiting.all(async |outcome| outcome.is_ok()).await);
}

#[tokio::test]
async fn queues_reads_past_its_capacity_behind_a_later_commit() {
    let service = Service::start(|spec| spec.injection.fetch_rate_limit = Some(2000)).await;
    let requests = (0..3000).map(async |page| {
        let priority = if page == 2000 { Priority::Commit } else { Priority::Demand };
        let request = PageRequest { priority, ..create_request(page, Lsn(0), Lsn(0)) };
        service.client.get_page(request).await.unwrap();
        priority
    });
    let priorities: Vec<_> = FuturesUnordered::from_iter(requests).collect().await;
    let commit_index = priorities.iter().position(|priority| *priority == Priority::Commit);
    assert!(commit_index.unwrap() < 1500, "commit_index={commit_index:?}");
}
