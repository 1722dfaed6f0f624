//! The threads that allocate and free segment files, so that no append waits for either.

use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_core::Result;
use porthold_net::retry_open;
use porthold_server::BackgroundWriter;

use super::space_wait::is_out_of_space;
use super::{Position, Storage, describe_io};
use crate::shared::Shared;

const SPARE_CHUNK_BYTES: usize = 256 << 10;
/// Limits the zeros to about 70 MB/s, which is twice the log of 100,000 payments a second.
const SPARE_CHUNK_INTERVAL: Duration = Duration::from_millis(3);

/// Starts both threads. Call it only after recovery.
pub(crate) fn start_segment_threads(shared: &Arc<Shared>) {
    let interval = shared.options.maintenance_interval;
    shared.spawn_periodic("log-spare", interval, prepare_spare_segment);
    let mut first_segment = 0;
    shared.spawn_periodic("log-removal", interval, move |shared, storage| {
        let start = Position(storage.manifest.get_contents().start_position);
        if std::mem::replace(&mut first_segment, start.get_segment()) == start.get_segment() {
            return Ok(());
        }
        let is_urgent = || shared.stop.is_cancelled() || shared.is_disk_low.load(Relaxed);
        storage.directory.remove_segments_before(start, is_urgent)
    });
}

/// Fills the next segment with zeros in advance, once the current one is in real use. Syncing an
/// overwrite needs no file system journal commit, unlike syncing an append.
fn prepare_spare_segment(shared: &Shared, storage: &Storage) -> Result<()> {
    let segment_bytes = shared.options.segment_bytes as usize;
    let path = storage.directory.locate_spare_segment();
    let is_in_use = storage.table.read().get_cursor().get_offset() as usize > segment_bytes / 64;
    if !is_in_use || path.exists() || shared.is_disk_low.load(Relaxed) {
        return Ok(());
    }
    let partial_path = path.with_extension("partial");
    let fill_file = || {
        let zeros = vec![0; SPARE_CHUNK_BYTES.min(segment_bytes)];
        let mut file = BackgroundWriter::new(retry_open(|| File::create(&partial_path))?);
        for _ in 0..segment_bytes.div_ceil(zeros.len()) {
            if shared.stop.is_cancelled() {
                return Ok(());
            }
            file.write_all(&zeros)?;
            std::thread::park_timeout(SPARE_CHUNK_INTERVAL);
        }
        file.flush()?;
        file.get_ref().sync_data()?;
        fs::rename(&partial_path, &path)
    };
    match fill_file() {
        // The log needs no spare segment, and may need its space.
        Err(error) if is_out_of_space(&error) => storage.directory.remove_file(&partial_path),
        outcome => outcome.map_err(describe_io("write", &partial_path)),
    }
}
