//! `porthold status`.

use anyhow::Result;
use clap::Args;
use porthold_cluster::NodeReport;

use super::output::{create_table, format_optional, print_line};
use crate::arguments::Target;

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    target: Target,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_status(arguments: StatusArguments) -> Result<()> {
    let reports = arguments.target.open_cluster()?.get_status().await;
    if arguments.json {
        print_line(format_args!("{:#}", serde_json::json!({ "nodes": reports })));
    } else {
        print_line(format_reports(&reports));
        reports
            .iter()
            .filter_map(|report| report.error.as_ref())
            .for_each(|error| eprintln!("{error}"));
    }
    Ok(())
}

pub fn format_reports(reports: &[NodeReport]) -> String {
    let mut table = create_table(&["NAME", "ROLE", "ADDRESS", "ADMIN", "PID", "STATE", "LSN"]);
    for report in reports {
        table.add_row([
            report.name.clone(),
            report.role.to_string(),
            report.address.clone(),
            report.admin_address.clone(),
            format_optional(report.pid),
            report.state.to_string(),
            format_optional(report.lsn),
        ]);
    }
    table.trim_fmt()
}
