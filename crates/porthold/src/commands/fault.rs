//! `porthold fault`.

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use porthold_cluster::{Fault, FaultAction, Filler};

use super::output::{create_progress_bar, print_line};
use crate::arguments::Target;

#[derive(Args)]
pub struct FaultArguments {
    #[command(flatten)]
    target: Target,
    /// kill, stop, start, restart, replace, pause, resume, wipe-cache, wipe-disk, isolate, heal or lag
    action: FaultAction,
    /// Node names, with * as a wildcard
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    /// With start or restart: discard a compute's local state
    #[arg(long)]
    cold: bool,
    /// With wipe-disk: exceed the failure budget, which can destroy the database
    #[arg(long)]
    force: bool,
    /// With lag: write filler commits, which CHANGE DATA and need a --disposable database, until
    /// the page service is this far behind, and hold it there. 0B releases it
    #[arg(long, value_name = "SIZE", value_parser = porthold_config::parse_size)]
    bytes: Option<ByteSize>,
}

pub async fn run_fault(arguments: FaultArguments) -> Result<()> {
    let FaultArguments { target, action, nodes, cold, force, bytes } = arguments;
    let cluster = target.open_cluster()?;
    let fault = Fault { action, nodes, is_cold: cold, is_forced: force, bytes };
    let mut filler = Filler::new(rand::random(), cluster.config().page_count);
    let progress_bar = create_progress_bar("Filler (changes data)");
    let result = cluster
        .apply_fault(&fault, &mut filler, |progress| {
            progress_bar.set_length(progress.target_bytes);
            progress_bar.set_position(progress.written_bytes);
        })
        .await;
    progress_bar.finish_and_clear();
    if filler.next_index > 0 {
        print_line(format_args!(
            "Filler changes data: {} commits each overwrote the last 64 bytes of four random pages",
            filler.next_index
        ));
    }
    Ok(result?)
}
