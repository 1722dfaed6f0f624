//! The `corrupt-cache` fault: damage to what a stopped compute would restart from.
//!
//! It knows nothing of the files' formats, except that the cache file is sparse.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use porthold_client::admin::fetch_hot_list;
use porthold_cluster::Cluster;
use porthold_config::NodeConfig;
use porthold_core::PAGE_SIZE;
use porthold_protocol::HotListRequest;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::{SeekFrom, seek};

use crate::layout::SLICE_BYTES;

const HOT_LIST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_DAMAGED_BLOCKS: u32 = 4096;

/// Corrupts or truncates the shared memory file of the compute `node`, its saved hot list and its SSD tier.
pub async fn corrupt_cache(cluster: &Cluster, node: &NodeConfig, seed: u64) -> Result<()> {
    let (cache_path, list_path) = cluster.locate_cache_files(node)?;
    // A running compute holds this lock.
    let cache_file = open_file(&cache_path)?;
    if let Some(file) = &cache_file {
        file.try_lock().with_context(|| format!("{} is running; kill it first", node.name))?;
    }
    // A compute first saves its list after a minute, so it often needs one from a peer.
    if !list_path.exists()
        && let Some(list) = fetch_any_list(cluster).await
        && list_path.parent().is_some_and(Path::exists)
    {
        fs::write(&list_path, list)?;
    }
    let default_directory = list_path.parent().context("the hot list has no directory")?;
    let ssd_path = cluster.config().settings.locate_ssd_file(&node.name, Some(default_directory));
    let damage_files = move || {
        let mut rng = SmallRng::seed_from_u64(seed);
        let list_file = open_file(&list_path)?.filter(|_| rng.random_ratio(2, 3));
        let ssd_file = ssd_path.map(|path| open_file(&path)).transpose()?.flatten();
        cache_file
            .iter()
            .chain(&list_file)
            .chain(&ssd_file)
            .try_for_each(|file| damage_file(file, &mut rng))
    };
    Ok(tokio::task::spawn_blocking(damage_files).await??)
}

async fn fetch_any_list(cluster: &Cluster) -> Option<Vec<u8>> {
    let (config, request) =
        (cluster.config(), HotListRequest { limit: 1 << 20, is_reused_only: false });
    let computes = config.nodes.iter().filter(|node| node.role.is_compute());
    let requests = computes.map(|node| {
        Box::pin(fetch_hot_list(
            config.get_identity(),
            node,
            cluster.credentials(),
            request,
            HOT_LIST_TIMEOUT,
        ))
    });
    futures::future::select_ok(requests).await.ok().map(|(list, _)| list.into())
}

/// Returns `None` if the file does not exist.
fn open_file(path: &Path) -> io::Result<Option<File>> {
    match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn list_extents(file: &File) -> io::Result<Vec<Range<u64>>> {
    let (mut extents, mut end) = (Vec::new(), 0);
    while let Ok(start) = seek(file, SeekFrom::Data(end)) {
        end = seek(file, SeekFrom::Hole(start))?;
        extents.push(start..end);
    }
    Ok(extents)
}

/// Truncates the file, or damages between one and thousands of blocks of one extent. Every extent
/// is equally likely, so that small ones, which hold metadata, are damaged as often as the images.
fn damage_file(file: &File, rng: &mut SmallRng) -> io::Result<()> {
    let extents = list_extents(file)?;
    let Some(extent) = extents.choose(rng) else { return Ok(()) };
    if rng.random_ratio(1, 4) {
        return file.set_len(rng.random_range(extent.clone()));
    }
    let length = (SLICE_BYTES as u64).min(extent.end - extent.start);
    // Queries read the start of a page, so damage there is the most likely to reach an answer.
    let alignment = if rng.random() { PAGE_SIZE as u64 } else { 1 };
    let draw_offset = |rng: &mut SmallRng| {
        extent.start
            + rng.random_range(0..=extent.end - extent.start - length) / alignment * alignment
    };
    let mut block = vec![0; length as usize];
    for _ in 0..1 << rng.random_range(0..=MAX_DAMAGED_BLOCKS.ilog2()) {
        let offset = draw_offset(rng);
        match rng.random_range(0..3) {
            0 => block.fill(0),
            1 => file.read_exact_at(&mut block, draw_offset(rng))?,
            _ => {
                file.read_exact_at(&mut block, offset)?;
                block[rng.random_range(0..length as usize)] ^= 1 << rng.random_range(0..8);
            }
        }
        file.write_all_at(&block, offset)?;
    }
    Ok(())
}
