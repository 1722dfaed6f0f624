//! `porthold explain`.

use anyhow::Result;
use clap::Args;
use porthold_core::{Lsn, PageId};
use porthold_protocol::{ExplainRequest, ReadExplanation};

use super::output::{format_optional, print_line};
use crate::arguments::Target;

#[derive(Args)]
pub struct ExplainArguments {
    #[command(flatten)]
    target: Target,
    /// The compute's name
    node: String,
    /// The page number
    page: u64,
    /// The read's LSN [default: the compute's visible LSN]
    #[arg(long, value_name = "LSN")]
    at: Option<u64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_explain(arguments: ExplainArguments) -> Result<()> {
    let request = ExplainRequest { page: PageId(arguments.page), lsn: arguments.at.map(Lsn) };
    let explanation =
        arguments.target.open_cluster()?.explain_read(&arguments.node, request).await?;
    if arguments.json {
        print_line(serde_json::to_string_pretty(&explanation)?);
        return Ok(());
    }
    let ReadExplanation { lsn, bound_lsn, service_lsn, source } = explanation;
    print_line(format_args!("Read LSN:          {lsn}"));
    print_line(format_args!("Bound LSN:         {bound_lsn}"));
    print_line(format_args!("Page service LSN:  {}", format_optional(service_lsn)));
    print_line(format_args!("Source:            {source}"));
    Ok(())
}
