//! `porthold mark-restored`.

use std::path::PathBuf;

use anyhow::Result;
use porthold_cluster::{Error, StoppedDirectory};
use porthold_core::{Lsn, choose_above_lsn};
use porthold_log::RestoredDisk;

use super::output::print_line;

#[derive(clap::Args)]
pub struct MarkRestoredArguments {
    /// The data directory of a stopped log node
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// Continue above this LSN, which should exceed every LSN that a client holds [default: the
    /// copy's end plus a large random gap]
    #[arg(long, value_name = "LSN")]
    above: Option<u64>,
}

pub fn run_mark_restored(arguments: MarkRestoredArguments) -> Result<()> {
    let above_lsn = mark_directories(&arguments.directories, arguments.above.map(Lsn))?;
    print_line(format_args!(
        "Once every log node is marked and started, the history continues above LSN {above_lsn}"
    ));
    Ok(())
}

/// Marks none of `paths` unless all are valid.
fn mark_directories(paths: &[PathBuf], requested_lsn: Option<Lsn>) -> Result<Lsn, Error> {
    let mut disks = Vec::new();
    for path in paths {
        let directory = StoppedDirectory::lock(path)?;
        let disk = RestoredDisk::open(&directory.role_path, directory.database)?;
        directory.sync_files()?;
        disks.push((directory, disk));
    }
    let end_lsn = disks.iter().map(|(_, disk)| disk.get_end_lsn()).max().unwrap_or_default();
    let above_lsn = choose_above_lsn(end_lsn, requested_lsn, 0)?;
    for (directory, disk) in disks {
        let end_lsn = disk.get_end_lsn();
        match requested_lsn {
            Some(_) => disk.write_mark(above_lsn)?,
            None => disk.write_randomized_mark(above_lsn)?,
        }
        print_line(format_args!("Marked {}, which ends at LSN {end_lsn}", directory.node_name));
    }
    Ok(above_lsn)
}
