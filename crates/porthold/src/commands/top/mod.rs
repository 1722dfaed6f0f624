//! `porthold top`: a live view of the fleet.

mod findings;
mod row;
mod tables;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use console::Term;
use tokio::time::{Instant, sleep};

use self::row::Row;
use self::tables::{format_fleet, format_sizes};
use super::output::print_line;
use crate::arguments::Target;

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
        let fleet =
            Vec::from_iter(current.iter().map(|report| Row::new(report, &previous, elapsed)));
        let mut rows = fleet.clone();
        rows.retain(|row| shown.iter().any(|node| node.name == row.report.name));
        let frame = if arguments.sizes { format_sizes(&rows) } else { format_fleet(&fleet, &rows) };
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
