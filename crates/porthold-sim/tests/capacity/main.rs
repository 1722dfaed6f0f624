//! Invariant 14 by goodput, for whole computes: the real admission rules and request policy together,
//! against links of limited capacity. `PORTHOLD_SEED` selects another seed.

mod fleet;
mod link;

use std::time::Duration;

use porthold_core::PAGE_SIZE;
use tokio::time::sleep;

use crate::fleet::{Fleet, LOG_READ_BYTES, QUERY_PAGE_COUNT, REPLICA_COUNT, REQUEST_RATE, Report};
use crate::link::{HEADER_BYTES, Link, UNLIMITED_RATE};

/// The bytes a second that the commits' fragments, the queries' pages and their log reads need.
const FRAGMENT_DEMAND: u64 = REQUEST_RATE * (HEADER_BYTES + 8);
const PAGE_DEMAND: u64 = REQUEST_RATE * QUERY_PAGE_COUNT as u64 * (HEADER_BYTES + PAGE_SIZE as u64);
const LOG_READ_DEMAND: u64 = REQUEST_RATE * QUERY_PAGE_COUNT as u64 * LOG_READ_BYTES;

/// Returns the bytes a second that appends and subscriptions need.
fn compute_record_demand(fleet: &Fleet) -> u64 {
    REQUEST_RATE * fleet.record_bytes * (1 + REPLICA_COUNT)
}

/// Asserts that commits and queries keep these shares of the offered load.
#[track_caller]
fn assert_goodput(report: &Report, commit_share: f64, query_share: f64) {
    assert!(
        report.commits.success_share >= commit_share && report.queries.success_share >= query_share,
        "expected commit_share={commit_share} and query_share={query_share}: {report:?}"
    );
}

/// Limits `link` for 10 s, and asserts that nothing fails afterwards. The report leaves out the first
/// second, in which a compute cannot tell a limit from a stall.
async fn offer_limited_load(fleet: &mut Fleet, link: &Link, bytes_per_second: u64) -> Report {
    link.set_rate(bytes_per_second);
    let report = fleet.measure_load(1..10).await;
    link.set_rate(UNLIMITED_RATE);
    assert_goodput(&fleet.offer_load(2).await, 1.0, 1.0);
    report
}

async fn start_warm_fleet() -> Fleet {
    let mut fleet = Fleet::start().await;
    assert_goodput(&fleet.offer_load(3).await, 1.0, 1.0);
    fleet
}

#[tokio::test(start_paused = true)]
async fn page_link_carries_every_commit_and_then_whole_queries() {
    for percent in [10, 30, 80] {
        let mut fleet = start_warm_fleet().await;
        let (link, rate) = (fleet.page_link.clone(), FRAGMENT_DEMAND + PAGE_DEMAND * percent / 100);
        let report = offer_limited_load(&mut fleet, &link, rate).await;
        assert_goodput(&report, 0.99, 0.8 * percent as f64 / 100.0);
        assert!(report.queries.timeout_share < 0.02, "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn page_link_carries_no_first_miss_of_a_query_whose_second_is_refused() {
    for (first_read_page_count, percent) in [(1, 20), (1, 50), (2, 30), (3, 50)] {
        let mut fleet = start_warm_fleet().await;
        fleet.first_read_page_count = first_read_page_count;
        let (link, rate) = (fleet.page_link.clone(), FRAGMENT_DEMAND + PAGE_DEMAND * percent / 100);
        let report = offer_limited_load(&mut fleet, &link, rate).await;
        assert_goodput(&report, 0.99, 0.8 * percent as f64 / 100.0);
    }
}

#[tokio::test(start_paused = true)]
async fn page_link_that_commits_fill_carries_only_their_fragments() {
    let mut fleet = start_warm_fleet().await;
    let link = fleet.page_link.clone();
    fleet.query_pages = 0..1;
    fleet.offer_load(1).await;
    let report = offer_limited_load(&mut fleet, &link, FRAGMENT_DEMAND * 8 / 10).await;
    assert_goodput(&report, 0.8 * 0.8, 1.0);
}

#[tokio::test(start_paused = true)]
async fn full_page_link_carries_fragments_of_pages_that_commits_reuse_a_few_times() {
    let mut fleet = start_warm_fleet().await;
    let link = fleet.page_link.clone();
    (fleet.commit_pages, fleet.query_pages) = (0..2000, 0..1);
    fleet.offer_load(1).await;
    assert_goodput(&offer_limited_load(&mut fleet, &link, 2 * FRAGMENT_DEMAND).await, 0.99, 1.0);
}

/// The link serves half of the first second's queries, and the queue holds some of the others.
#[tokio::test(start_paused = true)]
async fn short_overload_keeps_the_queries_that_can_still_meet_their_deadline() {
    let mut fleet = start_warm_fleet().await;
    let link = fleet.page_link.clone();
    let overload = async {
        link.set_rate(PAGE_DEMAND / 2);
        sleep(Duration::from_secs(1)).await;
        link.set_rate(UNLIMITED_RATE);
    };
    assert_goodput(&tokio::join!(fleet.offer_load(1), overload).0, 1.0, 0.65);
}

/// Cuts the replicas' link to their records and `percent` of their pages.
async fn assert_replay_keeps_up(percent: u64) {
    let (mut fleet, link) = (Fleet::start().await, Link::start());
    fleet.replica_link = Some(link.clone());
    fleet.restart_replicas().await;
    assert_goodput(&fleet.offer_load(3).await, 1.0, 1.0);
    link.set_rate(compute_record_demand(&fleet) + PAGE_DEMAND * percent / 100);
    for _ in 0..4 {
        let report = fleet.offer_load(3).await;
        assert!(report.replay_lag_count < REQUEST_RATE * 3 / 10, "replay lags: {report:?}");
        assert_goodput(&report, 1.0, 0.8 * percent as f64 / 100.0);
    }
}

#[tokio::test(start_paused = true)]
async fn replay_keeps_up_on_a_link_that_fetches_fill() {
    for percent in [10, 30, 80] {
        assert_replay_keeps_up(percent).await;
    }
}

/// A known issue: see `journal/bugs/compute/replay-lags-after-link-cut.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "replay lags")]
async fn replay_keeps_up_after_a_deep_cut_of_the_link() {
    assert_replay_keeps_up(2).await;
}

#[tokio::test(start_paused = true)]
async fn log_link_carries_only_the_commits_that_subscribers_can_receive() {
    for percent in [25, 50, 80] {
        let mut fleet = start_warm_fleet().await;
        let (link, rate) = (fleet.log_link.clone(), compute_record_demand(&fleet) * percent / 100);
        let report = offer_limited_load(&mut fleet, &link, rate).await;
        assert_goodput(&report, 0.8 * percent as f64 / 100.0, 0.99);
        assert!(report.commits.timeout_share < 0.02, "{report:?}");
        assert!(report.replay_lag_count < REQUEST_RATE, "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn log_reads_of_cold_replicas_under_lag_leave_the_log_link_to_commits() {
    for percent in [20, 60] {
        let mut fleet = Fleet::start().await;
        (fleet.commit_pages, fleet.query_pages) = (0..4000, 0..4000);
        fleet.pages.set_applied_limit(fleet.log.end_lsn());
        assert_goodput(&fleet.offer_load(12).await, 1.0, 1.0);
        fleet.restart_replicas().await;
        let rate = compute_record_demand(&fleet) + LOG_READ_DEMAND * percent / 100;
        let link = fleet.log_link.clone();
        let report = offer_limited_load(&mut fleet, &link, rate).await;
        assert_goodput(&report, 0.95, 0.8 * percent as f64 / 100.0);
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_stalls_of_either_link_fail_nothing() {
    let mut fleet = start_warm_fleet().await;
    for link in [fleet.page_link.clone(), fleet.log_link.clone()] {
        let stalls = async {
            for _ in 0..5 {
                link.set_rate(0);
                sleep(Duration::from_millis(300)).await;
                link.set_rate(UNLIMITED_RATE);
                sleep(Duration::from_millis(700)).await;
            }
        };
        assert_goodput(&tokio::join!(fleet.offer_load(5), stalls).0, 1.0, 1.0);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_page_service_with_spare_capacity_fails_nothing() {
    let mut fleet = start_warm_fleet().await;
    for delay_millis in [40, 220] {
        fleet.pages.gates().replies.set_delay(Duration::from_millis(delay_millis));
        assert_goodput(&fleet.offer_load(5).await, 1.0, 1.0);
    }
}
