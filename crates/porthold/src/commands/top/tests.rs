use porthold_cluster::{NodeReport, ProcessState};
use porthold_config::Role;
use porthold_core::metrics::Histogram;

use super::findings::list_findings;
use super::row::{APPENDS, FETCH_WAITS, LOG_SYNCS, WORKER_DELAYS, format_estimate_name};
use super::*;

/// Returns the reports of a node at its start and after `values` and one event of each of `durations_ms`.
fn create_reports(
    role: Role,
    values: &[(&str, f64)],
    durations_ms: &[(&str, u64)],
) -> [NodeReport; 2] {
    [0, 1].map(|count| NodeReport {
        name: format!("{role}-0"),
        role,
        address: String::new(),
        admin_address: String::new(),
        pid: Some(1),
        state: ProcessState::Running,
        lsn: None,
        error: None,
        warning: None,
        build: None,
        metrics: values.iter().map(|&(name, value)| (name.into(), value * count as f64)).collect(),
        histograms: (durations_ms.iter())
            .map(|&(name, duration_ms)| {
                let histogram = Histogram::new();
                histogram.record_exclusive(Duration::from_millis(duration_ms), count);
                (name.into(), histogram.take_snapshot())
            })
            .collect(),
    })
}

fn create_row([earlier, current]: &[NodeReport; 2]) -> Row<'_> {
    Row::new(current, std::slice::from_ref(earlier), Duration::from_secs(2))
}

#[test]
fn shows_the_ratios_of_the_interval_in_both_views() {
    let names = ["0.25", "0.5", "2", "4"].map(format_estimate_name);
    let mut values = vec![("cache_reads_total", 2000.0), ("cache_misses_total", 600.0)];
    values.extend(names.iter().map(String::as_str).zip([1000.0, 800.0, 400.0, 200.0]));
    let reports = create_reports(Role::Replica, &values, &[]);
    let rows = [create_row(&reports)];
    let extract_row = |frame: String| {
        Vec::from_iter(frame.lines().next_back().unwrap().split_whitespace()).join(" ")
    };
    assert_eq!(extract_row(format_sizes(&rows)), "replica-0 1000 50.0 40.0 30.0 20.0 10.0");
    assert_eq!(
        extract_row(format_fleet(&rows, &rows)),
        "replica-0 replica running - - 1000 70.0 - - - - - - -"
    );
}

#[test]
fn names_each_cause_and_no_other() {
    let find_causes = |role, values: &[_], durations_ms: &[_]| {
        list_findings(&[create_row(&create_reports(role, values, durations_ms))]).join("\n")
    };
    let healthy_durations = [(FETCH_WAITS, 3), (APPENDS, 5), (WORKER_DELAYS, 2), (LOG_SYNCS, 2)];
    assert_eq!(find_causes(Role::Primary, &[], &healthy_durations), "");
    assert_eq!(
        find_causes(Role::Replica, &[], &[(FETCH_WAITS, 20)]),
        "! slow fetches from the page service: replica-0 (waits 20.0ms a fetch)"
    );
    assert_eq!(
        find_causes(Role::Replica, &[], &[(FETCH_WAITS, 20), (WORKER_DELAYS, 30)]),
        "! starved of CPU: replica-0 (its threads run 30.0ms late)"
    );
    assert_eq!(
        find_causes(Role::Log, &[("log_pending_sync_seconds", 0.0)], &[(LOG_SYNCS, 40)]),
        "! slow log disk: log-0 (40.0ms a sync)"
    );
    assert_eq!(
        find_causes(Role::Log, &[("log_pending_sync_seconds", 9.0)], &[]),
        "! slow log disk: log-0 (a sync has lasted 9.0s)"
    );
    assert_eq!(
        find_causes(Role::Page, &[("lag_seconds", 4.0)], &[]),
        "! lagging page service: page-0 (4.0s behind the log)"
    );
    let estimate_name = format_estimate_name("4");
    let find_cache_causes = |eviction_count, miss_count, estimated_count| {
        let values = [
            ("cache_reads_total", 100.0),
            ("cache_evictions_total", eviction_count),
            ("cache_misses_total", miss_count),
            (&estimate_name, estimated_count),
        ];
        let reports = create_reports(Role::Replica, &values, &[]);
        list_findings(&[create_row(&reports)]).join("\n")
    };
    // A cache that is still filling, and one that no affordable size would improve.
    assert_eq!(find_cache_causes(0.0, 90.0, 90.0), "");
    assert_eq!(find_cache_causes(10.0, 30.0, 28.0), "");
    assert!(find_cache_causes(10.0, 99.0, 96.0).starts_with("! cache too small"));
    assert_eq!(
        find_cache_causes(10.0, 10.0, 2.0),
        "! cache too small: replica-0 (is full and misses 10%; four times its size would miss 2%)"
    );
}
