//! `porthold export` and `porthold import`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use porthold_cluster::{Cluster, ImportFile, StartOptions, TransferProgress};
use porthold_config::{CLUSTER_FILE_NAME, ClusterSpec};
use porthold_core::Lsn;

use super::output::{create_progress_bar, print_line};
use crate::arguments::Target;
use crate::process::listen_for_termination;

#[derive(Args)]
pub struct ExportArguments {
    #[command(flatten)]
    target: Target,
    /// The backup file to create
    file: PathBuf,
    /// The LSN of the backup, within retention [default: the log's end]
    #[arg(long, value_name = "LSN")]
    at: Option<u64>,
}

#[derive(Args)]
pub struct ImportArguments {
    #[command(flatten)]
    target: Target,
    /// A backup, or with --raw a file of 8 KiB pages
    file: PathBuf,
    /// The file is raw pages, which overwrite the database's
    #[arg(long)]
    raw: bool,
    /// The page that the first raw page replaces
    #[arg(long, value_name = "PAGE", default_value_t = 0)]
    first_page: u64,
    /// Continue a backup's history above this LSN, the highest that a client may hold
    /// [default: the backup's LSN plus a large random gap]
    #[arg(long, value_name = "LSN")]
    above: Option<u64>,
    /// State that no client will resend an undated commit id. A backup from 0.1.0 or 0.2.0 has no
    /// ids, and is refused without this
    #[arg(long)]
    no_open_commits: bool,
}

/// Returns a callback that draws a progress bar, which is erased when the callback is dropped.
fn draw_progress(label: &'static str) -> impl FnMut(TransferProgress) {
    let progress_bar = create_progress_bar(label);
    move |progress| {
        progress_bar.set_length(progress.total);
        progress_bar.set_position(progress.done);
    }
}

/// Drops `operation` on Ctrl-C, so that its destructors remove what it has left unfinished.
async fn run_until_interrupted<T>(
    operation: impl Future<Output = porthold_cluster::Result<T>>,
) -> Result<T> {
    tokio::select! {
        result = operation => Ok(result?),
        () = listen_for_termination()? => bail!("interrupted"),
    }
}

pub async fn run_export(ExportArguments { target, file, at }: ExportArguments) -> Result<()> {
    let cluster = target.open_cluster()?;
    let summary =
        run_until_interrupted(cluster.export(&file, at.map(Lsn), draw_progress("Exporting")))
            .await?;
    print_line(format_args!(
        "Wrote {} pages at LSN {} to {} ({}), with {} commit ids",
        summary.page_count,
        summary.lsn,
        file.display(),
        ByteSize(file.metadata()?.len()),
        summary.commit_id_count
    ));
    Ok(())
}

pub async fn run_import(
    ImportArguments { target, file, raw, first_page, above, no_open_commits }: ImportArguments,
) -> Result<()> {
    let mut input = if raw {
        ImportFile::open_raw_pages(&file)?
    } else {
        ImportFile::open_backup(&file, draw_progress("Verifying"))?
    };
    if let Some(above) = above {
        input = input.with_above_lsn(Lsn(above))?;
    }
    if no_open_commits {
        input = input.with_no_open_commits();
    }
    input.check_open_commits()?;
    if let Some(directory) = target.get_unused_directory() {
        import_into_new_database(directory, &input, first_page).await?;
        print_line(format_args!(
            "Created {0}; start it with: porthold up --dir {0}",
            directory.display()
        ));
    } else {
        target.open_cluster()?.import(&input, first_page, draw_progress("Importing")).await?;
    }
    print_line(match input.manifest() {
        Some(manifest) => {
            format!("Restored database {} as of its LSN {}", manifest.database, manifest.lsn)
        }
        None => format!("Imported {} pages from page {first_page}", input.count_pages()),
    });
    if let Some(manifest) = input.manifest() {
        print_line(match input.count_commit_ids() {
            Some(count) => format!("Restored the outcomes of {count} commit ids"),
            None => format!(
                "This version 1 backup has no commit ids. A UUIDv7 from before now, or a SINCE \
                 below {}, gets EXPIRED. An undated id would run again: do not resend one",
                manifest.lsn
            ),
        });
    }
    Ok(())
}

/// Builds the database under a temporary name, so that `directory` is whole if it has a cluster file.
async fn import_into_new_database(
    directory: &Path,
    input: &ImportFile,
    first_page: u64,
) -> Result<()> {
    let mut spec = ClusterSpec::default();
    match input.manifest() {
        Some(manifest) => {
            (spec.page_count, spec.fill_seed) = (manifest.page_count, manifest.fill_seed)
        }
        None => {
            spec.page_count = spec.page_count.max(first_page.saturating_add(input.count_pages()))
        }
    }
    // An existing directory may be a mount point, which a rename can neither replace nor enter.
    let is_existing = directory.exists();
    let (parent, prefix) = if is_existing {
        (std::path::absolute(directory)?, ".porthold-import-")
    } else {
        (std::path::absolute(directory)?.parent().unwrap_or(directory).into(), "porthold-import-")
    };
    porthold_cluster::create_directory(&parent)?;
    let staging = tempfile::Builder::new().prefix(prefix).tempdir_in(parent)?;
    let cluster = Cluster::create_local(&staging, &spec)?;
    let options = StartOptions { executable: std::env::current_exe()?, is_temporary: false };
    let result = run_until_interrupted(async {
        let _running = cluster.start(options).await?;
        cluster.import(input, first_page, draw_progress("Importing")).await
    })
    .await;
    cluster.stop().await?;
    result?;
    if is_existing {
        return move_cluster_files(staging.path(), directory);
    }
    std::fs::rename(&staging, directory)?;
    Ok(std::fs::File::open(staging.keep().with_file_name("."))?.sync_all()?)
}

/// Moves the entries of `source` to `target`, the cluster file last. Until then, `up` refuses `target`.
fn move_cluster_files(source: &Path, target: &Path) -> Result<()> {
    let entries = source.read_dir()?.map(|entry| Ok(entry?.file_name()));
    let mut names = entries.collect::<Result<Vec<_>>>()?;
    // Of two concurrent imports, the second fails at its first entry.
    names.sort_by_key(|name| (name == CLUSTER_FILE_NAME, name.clone()));
    for name in names {
        let path = target.join(&name);
        ensure!(!path.exists(), "cannot create {}: it exists", path.display());
        std::fs::rename(source.join(&name), path)?;
        std::fs::File::open(target)?.sync_all()?;
    }
    Ok(())
}
