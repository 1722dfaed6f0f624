//! Runs a fixed set of seeds.

use std::num::NonZeroUsize;
use std::ops::Range;

use porthold_sim::{FIRST_EVERY_TIER_SEED, Report, run_seeds};

const SEED_COUNT: u64 = 2940;

/// Events that the seeds must produce, besides every counter of the cache and the compute.
const EXPECTED_EVENTS: &str = "
    affinity.disagreement affinity.failover affinity.moved_step affinity.recovery
    client.cancel client.concurrent_resend client.late_resend client.retry client.reused_id
    commit.conflict commit.discard commit.ok commit.overloaded commit.pipeline commit.read_only
    copy.absent copy.failed copy.exact copy.old copy.too_new copy.wrong_page copy.records copy.lost
    copy.records_after_gap copy.too_new_records copy.malformed_record copy.peer_hit copy.late
    fault.prewarm commit.bulk commit.chain commit.timeout commit.unknown fault.shutdown
    fault.cache_resize fault.cache_wipe fault.crash fault.log_truncation fault.missed_heartbeats
    fault.page_lag fault.partition fault.pause fault.prefetch fault.promote fault.replay_pause
    fault.resign log.epoch log.horizon_advanced log.overloaded log.subscription_truncated
    network.abandoned_append network.duplicate_append network.interrupted_commit_ids network.loss
    network.mismatched_image network.partitioned_message network.refusal network.stall
    network.wrong_hint network.damaged_records relay_received_bytes_total
    pin.ok pin.too_old renew_pin.ok unpin.ok promote.ok promote.unknown
    read.ok read.overloaded read.timeout read.too_old read.without_waiting read_page.ok
    shared_memory.damaged_block shared_memory.other_database shared_memory.truncated
    ssd.power_loss ssd.corrupt_blocks ssd.old_blocks ssd.faulty_disk
    fault.restore restore.compute_stopped restore.empty_log snapshot.diverged
    restore.late_primary restore.unreachable_log restore.marked restore.read_in_gap
    restore.relay_of_older_history restore.relay_of_newer_history
    peers.membership_change restore.peer_of_other_history
    fault.id_budget_full commit.id_budget_full expired.since expired.uuid_v7 refused.unissued_lsn
    expired.lsn_id forgotten.dated.ok forgotten.dated.conflict
    forgotten.dated.expired forgotten.undated.conflict forgotten.undated.ok
    late_attempt.conflict late_attempt.expired late_attempt.ok
    late_attempt.after_failover.conflict late_attempt.after_failover.ok
    replay.abandoned replay.suspended routing.hedge routing.retry run.audited fault.clock_step
    lock.hold.ok lock.hold.unknown lock.waited lock.read_pending_change lock.resolved.ok
    lock.resolved.loading lock.resolved.after_failover
    snapshot.loading snapshot.ok snapshot.timeout snapshot.too_old
";

fn check_seeds(seeds: Range<u64>) -> Report {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(4);

    let report = run_seeds(seeds.clone(), thread_count, 3, |_| {});

    let failures: Vec<_> = report.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(report.coverage["run.recovered"], seeds.end - seeds.start);
    report
}

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_path() {
    let report = check_seeds(0..SEED_COUNT);

    let counters = report.coverage.keys().map(String::as_str);
    let missing: Vec<_> = (counters.chain(EXPECTED_EVENTS.split_whitespace()))
        .filter(|event| report.coverage.get(*event).is_none_or(|count| *count == 0))
        .collect();
    assert!(missing.is_empty(), "no seed produced {missing:?}");
}

#[test]
fn seeds_with_every_tier_keep_every_promise_and_read_from_each_tier() {
    let report = check_seeds(FIRST_EVERY_TIER_SEED..FIRST_EVERY_TIER_SEED + 64);

    for event in [
        r#"cache_copy_reads_total{source="peer",outcome="used"}"#,
        r#"cache_copy_reads_total{source="ssd",outcome="used"}"#,
        "cache_surviving_loads_total",
        "relay_received_bytes_total",
        "affinity.moved_step",
    ] {
        assert!(report.coverage[event] > 0, "no seed produced {event}");
    }
}
