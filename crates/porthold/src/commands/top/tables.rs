//! The views of `porthold top`.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use porthold_cluster::{NodeReport, ProcessState};
use porthold_config::Role;
use porthold_core::metrics::HistogramSnapshot;
use porthold_core::{Lsn, LsnGap, LsnGaps};

use super::findings::list_findings;
use super::row::{APPENDS, LOG_SYNCS, Row, WORKER_DELAYS, format_duration, format_estimate_name};
use crate::commands::output::{create_table, format_optional};

/// The heading of each histogram. The series of `wait_seconds` follow them.
const LATENCY_COLUMNS: [(&str, &str); 5] = [
    ("READ", "port_read_seconds"),
    ("COMMIT", "port_commit_seconds"),
    ("APPEND", APPENDS),
    ("LOG_SYNC", LOG_SYNCS),
    ("WORKER_DELAY", WORKER_DELAYS),
];

const COLUMNS: [&str; 14] = [
    "NAME",
    "ROLE",
    "STATE",
    "LAG",
    "LAG_S",
    "READS/S",
    "HIT%",
    "PEER_READS/S",
    "FETCHES/S",
    "WAITS/S",
    "REFUSED/S",
    "COMMITS/S",
    "CPU%",
    "MEMORY",
];

/// The `size_factor` labels of `cache_estimated_misses_total`, with `None` for the actual size.
const SIZE_FACTORS: [Option<&str>; 5] = [Some("0.25"), Some("0.5"), None, Some("2"), Some("4")];
const SIZE_COLUMNS: [&str; 7] =
    ["NAME", "READS/S", "MISS%@0.25X", "MISS%@0.5X", "MISS%", "MISS%@2X", "MISS%@4X"];

fn format_percentage(ratio: Option<f64>) -> String {
    format_optional(ratio.map(|ratio| format!("{:.1}", 100.0 * ratio)))
}

pub(super) fn format_sizes(rows: &[Row<'_>]) -> String {
    let mut table = create_table(&SIZE_COLUMNS);
    for row in rows.iter().filter(|row| row.report.role.is_compute()) {
        let ratios = SIZE_FACTORS.map(|factor| {
            let name = factor.map_or("cache_misses_total".into(), format_estimate_name);
            format_percentage(row.compute_miss_ratio(&name))
        });
        let labels = [row.report.name.clone(), row.format_rate(&["cache_reads_total"])];
        table.add_row(labels.into_iter().chain(ratios));
    }
    table.trim_fmt()
}

/// Returns the LSNs that the last restore has skipped, if `report` is a log node's.
fn get_last_gap(report: &NodeReport) -> Option<LsnGap> {
    let get_lsn = |name: &str| report.metrics.get(name).map(|lsn| Lsn(*lsn as u64));
    let (after_lsn, through_lsn) = (get_lsn("log_gap_after_lsn")?, get_lsn("log_gap_through_lsn")?);
    Some(LsnGap { after_lsn, restored_lsn: after_lsn, through_lsn })
}

/// The summary and the findings are of the `fleet`, and the tables of the `shown` nodes.
pub(super) fn format_fleet(fleet: &[Row<'_>], shown: &[Row<'_>]) -> String {
    let list_reports = || fleet.iter().map(|row| row.report);
    let end_lsn = list_reports().filter_map(|report| report.lsn).max();
    let gaps = LsnGaps::from_iter(
        list_reports().filter_map(get_last_gap).max_by_key(|gap| gap.through_lsn),
    );
    let get_lag = |report: &NodeReport| Some(ByteSize(gaps.count_log_bytes(report.lsn?, end_lsn?)));
    let get_max_lag = |role| {
        format_optional(
            list_reports().filter(|report| report.role == role).filter_map(get_lag).max(),
        )
    };
    // On a short terminal, healthy replicas are the rows that are cut.
    let mut rows = shown.to_vec();
    rows.sort_by_key(|Row { report, .. }| {
        report.role == Role::Replica && report.state == ProcessState::Running
    });
    let mut table = create_table(&COLUMNS);
    for row @ Row { report, .. } in &rows {
        let hit_ratio = row.compute_miss_ratio("cache_misses_total").map(|ratio| 1.0 - ratio);
        table.add_row([
            report.name.clone(),
            report.role.to_string(),
            report.state.to_string(),
            format_optional(get_lag(report)),
            format_optional(report.metrics.get("lag_seconds").map(|lag| format!("{lag:.1}"))),
            row.format_rate(&["cache_reads_total"]),
            format_percentage(hit_ratio),
            row.format_rate(&["peer_reads_total"]),
            row.format_rate(&["cache_fetches_total", "fetches_served_total"]),
            row.format_rate(&["cache_waits_total"]),
            row.format_rate(&["port_overloaded_errors_total", "fetches_overloaded_total"]),
            row.format_rate(&["port_acknowledged_commits_total"]),
            format_optional(
                row.compute_rate("cpu_seconds_total").map(|cores| (100.0 * cores).round()),
            ),
            format_optional(
                report.metrics.get("resident_bytes").map(|&bytes| ByteSize(bytes as u64)),
            ),
        ]);
    }
    let leader = (list_reports()
        .filter(|report| report.metrics.get("log_is_leader") == Some(&1.0)))
    .max_by_key(|report| report.metrics.get("log_term").map(|&term| term as u64));
    let findings = String::from_iter(list_findings(fleet).into_iter().map(|line| line + "\n"));
    format!(
        "{}/{} running   log leader {}   log end {}   replay lag {}   page service lag {}\n{findings}\n{}\n\n{}",
        list_reports().filter(|report| report.state == ProcessState::Running).count(),
        fleet.len(),
        leader.map_or("none", |report| &report.name),
        format_optional(end_lsn),
        get_max_lag(Role::Replica),
        get_max_lag(Role::Page),
        format_latencies(shown),
        table.trim_fmt()
    )
}

/// Returns the latencies of `rows` together, and their waits for each source that had any.
fn format_latencies(rows: &[Row<'_>]) -> String {
    let names = BTreeSet::from_iter(rows.iter().flat_map(|row| row.report.histograms.keys()));
    let waits = names.into_iter().filter_map(|name| {
        let source = name.strip_prefix("wait_seconds{source=\"")?.strip_suffix("\"}")?;
        let has_events = rows.iter().any(|row| row.compute_mean(name).is_some());
        has_events.then(|| (format!("wait:{source}"), name.as_str()))
    });
    let columns = LATENCY_COLUMNS.map(|(heading, name)| (heading.to_owned(), name));
    let columns = Vec::from_iter(columns.into_iter().chain(waits));
    let mut headings = vec![""];
    headings.extend(columns.iter().map(|(heading, _)| heading.as_str()));
    let mut lines = ["p50", "p99", "slowest"].map(|label| vec![label.to_owned()]);
    for (_, name) in &columns {
        let mut total = HistogramSnapshot::default();
        rows.iter().filter_map(|row| row.compute_events(name)).for_each(|it| total.add_events(&it));
        let format_quantile =
            |quantile| format_optional(total.estimate_quantile(quantile).map(format_duration));
        let slowest =
            rows.iter().filter_map(|row| Some((row.compute_mean(name)?, &row.report.name))).max();
        let cells = [
            format_quantile(0.5),
            format_quantile(0.99),
            format_optional(slowest.map(|(_, name)| name)),
        ];
        lines.iter_mut().zip(cells).for_each(|(line, cell)| line.push(cell));
    }
    let mut table = create_table(&headings);
    table.add_rows(lines);
    table.trim_fmt()
}
