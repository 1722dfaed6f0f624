//! `porthold new-incarnation` and `porthold mark-restored`: the two steps of a restore.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use porthold_cluster::{Error, StoppedDirectory, write_file};
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, RestoreLsns, Role};
use porthold_core::{Incarnation, Lsn, MAX_ABOVE_LSN, choose_above_lsn};
use porthold_log::RestoredDisk;
use toml_edit::{DocumentMut, InlineTable, Item, value};

use super::output::print_line;
use crate::process::refuse;

#[derive(clap::Args)]
pub struct NewIncarnationArguments {
    /// The data directory of any one of the restored log nodes, which is marked too
    directory: PathBuf,
    /// The newest cluster file, which is changed [default: cluster.toml, beside DIRECTORY]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Continue above this LSN, which should exceed every LSN that a client holds [default: a large
    /// random gap above the copy's end and the last restore]
    #[arg(long, value_name = "LSN")]
    above: Option<u64>,
}

#[derive(clap::Args)]
pub struct MarkRestoredArguments {
    /// The data directory of a stopped log node
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// The cluster file that `new-incarnation` has changed [default: cluster.toml, beside the first
    /// DIRECTORY]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

/// Marks its disk too. A restore needs a mark on every disk, and only this command gives that node's
/// disk the incarnation. So no incarnation serves a second restore, which could repeat its LSNs.
pub fn run_new_incarnation(arguments: NewIncarnationArguments) -> Result<()> {
    let (directory, disk) = open_disk(&arguments.directory)?;
    let cluster_file = locate_cluster_file(arguments.cluster, &arguments.directory);
    let cluster = ClusterConfig::load_unconverted(&cluster_file)?;
    check_database(&directory, &cluster)?;
    let incarnation =
        cluster.get_incarnation().create_successor(disk.get_incarnation(), rand::random())?;
    let lsns = choose_restore_lsns(disk.get_end_lsn(), cluster.restore_lsns, arguments.above)?;
    directory.sync_files()?;
    write_incarnation(&cluster_file, incarnation, lsns, &directory.node_name)
        .with_context(|| format!("cannot change {}", cluster_file.display()))?;
    mark_disk(&directory, disk, incarnation, lsns)?;
    print_line(format_args!(
        "{} now has incarnation {incarnation}. Copy it to every machine, and then run \
         `porthold mark-restored` for each log node",
        cluster_file.display()
    ));
    Ok(())
}

/// Marks none of the directories unless all are valid.
pub fn run_mark_restored(arguments: MarkRestoredArguments) -> Result<()> {
    let paths = arguments.directories;
    let disks: Vec<_> = paths.iter().map(|path| open_disk(path)).collect::<Result<_, _>>()?;
    let cluster_file = locate_cluster_file(arguments.cluster, &paths[0]);
    let cluster = ClusterConfig::load(&cluster_file)?;
    let Some(lsns) = cluster.restore_lsns else {
        let path = cluster_file.display();
        return Err(refuse(format!("{path} has no restore: run `porthold new-incarnation` first")));
    };
    for (directory, disk) in &disks {
        check_database(directory, &cluster)?;
        check_markable(directory, disk, &cluster, lsns)?;
        directory.sync_files()?;
    }
    for (directory, disk) in disks {
        let end_lsn = disk.get_end_lsn();
        mark_disk(&directory, disk, cluster.get_incarnation(), lsns)?;
        print_line(format_args!("Marked {}, which ends at LSN {end_lsn}", directory.node_name));
    }
    print_line(format_args!(
        "Once every log node is marked and started, incarnation {} continues above LSN {}",
        cluster.get_incarnation(),
        lsns.min
    ));
    Ok(())
}

/// Gives the stopped local cluster in `directory`, whose file names no incarnation, one of its own.
pub fn convert_local_cluster(directory: &Path, cluster: &ClusterConfig) -> Result<()> {
    let paths =
        Vec::from_iter(cluster.list_nodes(Role::Log).map(|node| directory.join(&node.name)));
    let is_restored = |path: &&PathBuf| open_disk(path).is_ok_and(|(_, disk)| disk.is_restored());
    let (restored_paths, other_paths): (Vec<_>, Vec<_>) = paths.iter().partition(is_restored);
    // One restored disk alone may be from a copy. The log nodes then wait, and say what to do.
    if let ([source, _], [lost]) = (&restored_paths[..], &other_paths[..]) {
        return Err(refuse(format!(
            "this cluster was restored before 0.5.0, and its conversion needs every log disk: replace \
             {} with a copy of {}",
            lost.join("data").display(),
            source.join("data").display()
        )));
    }
    if other_paths.is_empty() {
        let directory = paths[0].clone();
        run_new_incarnation(NewIncarnationArguments { directory, cluster: None, above: None })?;
        return run_mark_restored(MarkRestoredArguments { directories: paths, cluster: None });
    }
    let incarnation = Incarnation::default().to_string();
    edit_cluster_file(&directory.join(CLUSTER_FILE_NAME), [("incarnation", value(incarnation))])
}

fn mark_disk(
    directory: &StoppedDirectory,
    disk: RestoredDisk,
    incarnation: Incarnation,
    lsns: RestoreLsns,
) -> Result<()> {
    if lsns.min == lsns.max {
        disk.write_mark(incarnation, lsns.min)?;
    } else {
        disk.write_randomized_mark(incarnation, lsns.min)?;
    }
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    // The node may run as another user, and must read the replaced files.
    let owner = directory.role_path.metadata()?;
    for entry in fs::read_dir(&directory.role_path)? {
        let entry = entry?;
        if entry.metadata()?.uid() != owner.uid() {
            lchown(entry.path(), Some(owner.uid()), Some(owner.gid())).with_context(|| {
                format!("cannot change the owner of {}", entry.path().display())
            })?;
        }
    }
    Ok(())
}

fn locate_cluster_file(argument: Option<PathBuf>, directory: &Path) -> PathBuf {
    argument.unwrap_or_else(|| directory.with_file_name(CLUSTER_FILE_NAME))
}

fn open_disk(path: &Path) -> Result<(StoppedDirectory, RestoredDisk), Error> {
    let directory = StoppedDirectory::lock(path)?;
    let disk = RestoredDisk::open(&directory.role_path, directory.database)?;
    Ok((directory, disk))
}

fn check_database(directory: &StoppedDirectory, cluster: &ClusterConfig) -> Result<()> {
    if directory.database != cluster.database {
        return Err(refuse(format!(
            "{} belongs to database {}, and the cluster file has {}",
            directory.node_name, directory.database, cluster.database
        )));
    }
    Ok(())
}

fn check_markable(
    directory: &StoppedDirectory,
    disk: &RestoredDisk,
    cluster: &ClusterConfig,
    lsns: RestoreLsns,
) -> Result<()> {
    let name = &directory.node_name;
    let advice = "run `porthold new-incarnation` with its directory, and then mark every log node";
    let incarnation = cluster.get_incarnation();
    let disk_incarnation = disk.get_incarnation();
    let is_repeated = disk_incarnation == incarnation && disk.has_pending_mark();
    if !(disk_incarnation < incarnation || is_repeated) {
        return Err(refuse(format!(
            "{name} has incarnation={disk_incarnation}, and the cluster file's {incarnation} is not \
             later: {advice}"
        )));
    }
    if !is_repeated && cluster.restore_node.as_ref() == Some(name) {
        return Err(refuse(format!(
            "incarnation={incarnation} was created for another disk of {name}, and each restore \
             needs its own: {advice}"
        )));
    }
    // `new-incarnation` has read one disk, and this one may be longer.
    let min_gap_length = (lsns.max.0 - lsns.min.0) / 2;
    let end_lsn = disk.get_end_lsn();
    if end_lsn.0.saturating_add(min_gap_length) > lsns.min.0 {
        return Err(refuse(format!(
            "{name} has end_lsn={end_lsn}, which leaves no gap below lsn={}: {advice}",
            lsns.min
        )));
    }
    Ok(())
}

/// Returns where to continue after the restore of a copy that ends at `end_lsn`. The lost history may
/// have started at any of the `previous` LSNs.
fn choose_restore_lsns(
    end_lsn: Lsn,
    previous: Option<RestoreLsns>,
    requested_lsn: Option<u64>,
) -> Result<RestoreLsns> {
    if let Some(lsn) = requested_lsn.map(Lsn) {
        choose_above_lsn(end_lsn, Some(lsn), 0)?;
        if let Some(RestoreLsns { min, .. }) = previous.filter(|previous| lsn <= previous.min) {
            return Err(refuse(format!(
                "--above {lsn} would repeat LSNs: the last restore continued above {min}"
            )));
        }
        return Ok(RestoreLsns { min: lsn, max: lsn });
    }
    let floor_lsn = previous.map_or(end_lsn, |previous| previous.max.max(end_lsn));
    let min = choose_above_lsn(floor_lsn, None, 0)?;
    // The log adds less than the minimum gap at random.
    let max = Lsn(min.0 + (min.0 - floor_lsn.0)).min(MAX_ABOVE_LSN);
    Ok(RestoreLsns { min, max })
}

fn write_incarnation(
    path: &Path,
    incarnation: Incarnation,
    lsns: RestoreLsns,
    node_name: &str,
) -> Result<()> {
    let bounds = [("min", i64::try_from(lsns.min.0)?), ("max", i64::try_from(lsns.max.0)?)];
    let entries = [
        ("incarnation", value(incarnation.to_string())),
        ("restore_lsns", value(InlineTable::from_iter(bounds))),
        ("restore_node", value(node_name)),
    ];
    edit_cluster_file(path, entries)
}

/// Sets `entries` atomically and durably. The file keeps its comments, owner and mode.
fn edit_cluster_file<'a>(
    path: &Path,
    entries: impl IntoIterator<Item = (&'a str, Item)>,
) -> Result<()> {
    let path = fs::canonicalize(path)?;
    let metadata = path.metadata()?;
    let mut document: DocumentMut = fs::read_to_string(&path)?.parse()?;
    for (key, item) in entries {
        document[key] = item;
    }
    write_file(&path, document.to_string().as_bytes(), true)?;
    fs::set_permissions(&path, metadata.permissions())?;
    Ok(chown(&path, Some(metadata.uid()), Some(metadata.gid()))?)
}
