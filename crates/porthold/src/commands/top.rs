//! `porthold top`: a live view of the fleet.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use console::Term;
use porthold_cluster::{NodeReport, ProcessState};
use porthold_config::Role;
use tokio::time::{Instant, sleep};

use super::output::{create_table, format_optional, print_line};
use crate::arguments::Target;

const COLUMNS: [&str; 12] = [
    "NAME",
    "ROLE",
    "STATE",
    "LAG",
    "READS/S",
    "HIT%",
    "FETCHES/S",
    "WAITS/S",
    "REFUSED/S",
    "COMMITS/S",
    "CPU%",
    "MEMORY",
];

#[derive(Args)]
pub struct TopArguments {
    #[command(flatten)]
    target: Target,
    /// The time between two frames, over which rates are measured
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Exit after N frames [default: unlimited on a terminal, and otherwise 1]
    #[arg(long, value_name = "N")]
    count: Option<u64>,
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
        let is_shown = |name: &str| shown.iter().any(|node| node.name == name);
        let frame = format_frame(&previous, &current, time - previous_time, is_shown);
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

fn format_frame(
    previous: &[NodeReport],
    current: &[NodeReport],
    elapsed: Duration,
    is_shown: impl Fn(&str) -> bool,
) -> String {
    let end_lsn = current.iter().filter_map(|report| report.lsn).max();
    let get_lag = |report: &NodeReport| Some(ByteSize(end_lsn?.0 - report.lsn?.0));
    let get_max_lag = |role| {
        format_optional(
            current.iter().filter(|report| report.role == role).filter_map(get_lag).max(),
        )
    };
    let mut rows: Vec<_> = current.iter().filter(|report| is_shown(&report.name)).collect();
    // On a short terminal, healthy replicas are the rows that are cut.
    rows.sort_by_key(|report| {
        report.role == Role::Replica && report.state == ProcessState::Running
    });
    let mut table = create_table(&COLUMNS);
    for report in rows {
        // Counters start again at 0 in a new process.
        let earlier = previous
            .iter()
            .find(|earlier| earlier.name == report.name && earlier.pid == report.pid);
        let get_rate = |name: &str| {
            Some((report.metrics.get(name)? - earlier?.metrics.get(name)?) / elapsed.as_secs_f64())
        };
        let format_rate = |names: &[&str]| {
            format_optional(names.iter().find_map(|name| get_rate(name)).map(f64::round))
        };
        let read_rate = get_rate("cache_reads_total").filter(|&rate| rate > 0.0);
        let hit_ratio = get_rate("cache_misses_total")
            .zip(read_rate)
            .map(|(misses, reads)| (1.0 - misses / reads).max(0.0));
        table.add_row([
            report.name.clone(),
            report.role.to_string(),
            report.state.to_string(),
            format_optional(get_lag(report)),
            format_rate(&["cache_reads_total"]),
            format_optional(hit_ratio.map(|ratio| format!("{:.1}", 100.0 * ratio))),
            format_rate(&["cache_fetches_total", "fetches_served_total"]),
            format_rate(&["cache_waits_total"]),
            format_rate(&["port_overloaded_errors_total", "fetches_overloaded_total"]),
            format_rate(&["port_commits_total"]),
            format_optional(get_rate("cpu_seconds_total").map(|cores| (100.0 * cores).round())),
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
