//! `porthold top`: a live view of the fleet.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use console::Term;
use porthold_cluster::{NodeReport, ProcessState};
use porthold_config::Role;
use porthold_core::{Lsn, LsnGap, LsnGaps};
use tokio::time::{Instant, sleep};

use super::output::{create_table, format_optional, print_line};
use crate::arguments::Target;

const COLUMNS: [&str; 13] = [
    "NAME",
    "ROLE",
    "STATE",
    "LAG",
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

#[derive(Args)]
pub struct TopArguments {
    #[command(flatten)]
    target: Target,
    /// The time between two frames, over which rates are measured
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = porthold_config::parse_duration)]
    interval: Duration,
    /// Exit after N frames [default: unlimited on a terminal, and otherwise 1]
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Show each compute's miss ratio, with estimates at other cache sizes
    #[arg(long)]
    sizes: bool,
    /// Show only these nodes, with * as a wildcard
    #[arg(value_name = "NODE", default_value = "*")]
    nodes: Vec<String>,
}

pub async fn run_top(arguments: TopArguments) -> Result<()> {
    let terminal = Term::stdout();
    let mut cluster = arguments.target.open_cluster()?;
    let (mut previous_time, mut previous) = (Instant::now(), cluster.get_status().await);
    for _ in 0..arguments.count.unwrap_or(if terminal.is_term() { u64::MAX } else { 1 }) {
        let shown = cluster.match_nodes(&arguments.nodes)?;
        sleep(arguments.interval).await;
        let (time, current) = (Instant::now(), cluster.get_status().await);
        let elapsed = time - previous_time;
        let rows = (current.iter())
            .filter(|report| shown.iter().any(|node| node.name == report.name))
            .map(|report| Row::new(report, &previous, elapsed))
            .collect();
        let frame = if arguments.sizes { format_sizes(rows) } else { format_fleet(&current, rows) };
        match terminal.size_checked() {
            Some((row_count, column_count)) => {
                terminal.clear_screen()?;
                print_line(crop_frame(&frame, row_count.into(), column_count.into()));
            }
            None => print_line(frame),
        }
        (previous_time, previous) = (time, current);
        // Replicas may have been added or removed.
        cluster = arguments.target.open_cluster().unwrap_or(cluster);
    }
    Ok(())
}

fn crop_frame(frame: &str, row_count: usize, column_count: usize) -> String {
    let mut lines: Vec<String> =
        frame.lines().map(|line| line.chars().take(column_count).collect()).collect();
    if lines.len() >= row_count {
        let hidden_count = lines.drain(row_count.saturating_sub(2)..).count();
        lines.push(format!("{hidden_count} more nodes; a NODE pattern selects them"));
    }
    lines.join("\n")
}

/// One node's activity between two frames.
struct Row<'a> {
    report: &'a NodeReport,
    /// The same process's report in the previous frame. Counters start again at 0 in a new one.
    earlier: Option<&'a NodeReport>,
    elapsed: Duration,
}

impl<'a> Row<'a> {
    fn new(report: &'a NodeReport, previous: &'a [NodeReport], elapsed: Duration) -> Self {
        let earlier =
            previous.iter().find(|other| other.name == report.name && other.pid == report.pid);
        Self { report, earlier, elapsed }
    }

    fn compute_rate(&self, name: &str) -> Option<f64> {
        let increase = self.report.metrics.get(name)? - self.earlier?.metrics.get(name)?;
        Some(increase / self.elapsed.as_secs_f64())
    }

    /// Formats the rate of the first of `names` that the node has.
    fn format_rate(&self, names: &[&str]) -> String {
        format_optional(names.iter().find_map(|name| self.compute_rate(name)).map(f64::round))
    }

    /// Returns the increase of the miss counter `name` for each read.
    fn compute_miss_ratio(&self, name: &str) -> Option<f64> {
        let read_rate = self.compute_rate("cache_reads_total").filter(|&rate| rate > 0.0)?;
        Some((self.compute_rate(name)? / read_rate).min(1.0))
    }
}

fn format_percentage(ratio: Option<f64>) -> String {
    format_optional(ratio.map(|ratio| format!("{:.1}", 100.0 * ratio)))
}

fn format_sizes(rows: Vec<Row<'_>>) -> String {
    let mut table = create_table(&SIZE_COLUMNS);
    for row in rows.iter().filter(|row| row.report.role.is_compute()) {
        let ratios = SIZE_FACTORS.map(|factor| {
            let name = factor.map_or("cache_misses_total".into(), |factor| {
                format!("cache_estimated_misses_total{{size_factor=\"{factor}\"}}")
            });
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

fn format_fleet(current: &[NodeReport], mut rows: Vec<Row<'_>>) -> String {
    let end_lsn = current.iter().filter_map(|report| report.lsn).max();
    let gaps = LsnGaps::from_iter(
        current.iter().filter_map(get_last_gap).max_by_key(|gap| gap.through_lsn),
    );
    let get_lag = |report: &NodeReport| Some(ByteSize(gaps.count_log_bytes(report.lsn?, end_lsn?)));
    let get_max_lag = |role| {
        format_optional(
            current.iter().filter(|report| report.role == role).filter_map(get_lag).max(),
        )
    };
    // On a short terminal, healthy replicas are the rows that are cut.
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
    format!(
        "{}/{} running   log end {}   replay lag {}   page service lag {}\n\n{}",
        current.iter().filter(|report| report.state == ProcessState::Running).count(),
        current.len(),
        format_optional(end_lsn),
        get_max_lag(Role::Replica),
        get_max_lag(Role::Page),
        table.trim_fmt()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(read_count: f64) -> NodeReport {
        let estimates =
            [("0.25", 0.5), ("0.5", 0.4), ("2", 0.2), ("4", 0.1)].map(|(factor, ratio)| {
                (format!("cache_estimated_misses_total{{size_factor=\"{factor}\"}}"), ratio)
            });
        let ratios = [("cache_reads_total".into(), 1.0), ("cache_misses_total".into(), 0.3)];
        NodeReport {
            name: "replica-0".into(),
            role: Role::Replica,
            address: String::new(),
            admin_address: String::new(),
            pid: Some(1),
            state: ProcessState::Running,
            lsn: None,
            error: None,
            warning: None,
            build: None,
            histograms: Default::default(),
            metrics: (ratios.into_iter().chain(estimates))
                .map(|(name, ratio)| (name, ratio * read_count))
                .collect(),
        }
    }

    #[test]
    fn shows_the_ratios_of_the_interval_in_both_views() {
        let (previous, current) = ([create_report(1000.0)], [create_report(3000.0)]);
        let list_rows = || vec![Row::new(&current[0], &previous, Duration::from_secs(2))];
        let extract_row = |frame: String| {
            Vec::from_iter(frame.lines().next_back().unwrap().split_whitespace()).join(" ")
        };
        assert_eq!(
            extract_row(format_sizes(list_rows())),
            "replica-0 1000 50.0 40.0 30.0 20.0 10.0"
        );
        assert_eq!(
            extract_row(format_fleet(&current, list_rows())),
            "replica-0 replica running - 1000 70.0 - - - - - - -"
        );
    }
}
