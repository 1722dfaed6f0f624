//! `porthold status`.

use anyhow::Result;
use clap::Args;
use porthold_cluster::NodeReport;

use super::output::{create_table, format_optional, print_line};
use crate::arguments::Target;

const COLUMNS: [&str; 10] =
    ["NAME", "ROLE", "ADDRESS", "ADMIN", "PID", "STATE", "LSN", "VERSION", "PROTOCOL", "FILES"];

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
            .flat_map(|report| report.error.iter().chain(&report.warning))
            .for_each(|error| eprintln!("{error}"));
        let mut builds = reports.iter().filter_map(|report| report.build.as_ref());
        if builds.any(|build| build.cluster_version < build.protocol_versions.max) {
            eprintln!(
                "An upgrade is not finalized. Once every node has it, run `porthold finalize`."
            );
        }
    }
    Ok(())
}

pub fn format_reports(reports: &[NodeReport]) -> String {
    let mut table = create_table(&COLUMNS);
    for report in reports {
        let build = report.build.as_ref();
        table.add_row([
            report.name.clone(),
            report.role.to_string(),
            report.address.clone(),
            report.admin_address.clone(),
            format_optional(report.pid),
            report.state.to_string(),
            format_optional(report.lsn),
            format_optional(build.map(|build| &build.version)),
            format_optional(build.map(|build| build.protocol_versions)),
            format_optional(build.map(|build| build.file_versions)),
        ]);
    }
    table.trim_fmt()
}
