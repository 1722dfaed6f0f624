//! Copies the file, as of one LSN, to a local file.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use porthold_core::{Error, Lsn};
use tempfile::NamedTempFile;

use crate::Result;
use crate::fetch_buffer::FetchBuffer;
use crate::layout::{BLOCK_BYTES, get_block_page};
use crate::snapshot_holder::SnapshotSlot;
use crate::store::Store;

/// Writes a new, durable SQLite file at `path`. After an error, nothing is at `path`.
pub(crate) fn export_file(
    store: &Arc<Store>,
    lsn: Lsn,
    path: &Path,
    timeout: Duration,
    check_interrupt: impl Fn() -> Result<()>,
) -> Result<()> {
    let describe = |error| Error::Invalid(format!("cannot write {}: {error}", path.display()));
    if path.exists() {
        return Err(describe(std::io::ErrorKind::AlreadyExists.into()).into());
    }
    for suffix in ["-wal", "-journal"] {
        let mut journal_path = path.as_os_str().to_owned();
        journal_path.push(suffix);
        if std::fs::metadata(&journal_path).is_ok_and(|metadata| metadata.len() > 0) {
            let text =
                format!("SQLite would apply {} to it; delete that file", journal_path.display());
            return Err(describe(std::io::Error::other(text)).into());
        }
    }
    let mut reader = store.open_reader()?;
    reader.take_past_snapshot(lsn, timeout)?;
    let mut slot = SnapshotSlot::new(store);
    slot.set_snapshot(Some(lsn));
    let view = reader.read_version(lsn, timeout)?.view;
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let directory = parent.unwrap_or(Path::new("."));
    let file = NamedTempFile::new_in(directory).map_err(describe)?;
    let mut output = BufWriter::with_capacity(1 << 20, file.as_file());
    let mut fetch_buffer = FetchBuffer::default();
    let mut block = [0; BLOCK_BYTES as usize];
    for index in 0..view.file_size.div_ceil(BLOCK_BYTES) {
        check_interrupt()?;
        let block = &mut block[..(view.file_size - index * BLOCK_BYTES).min(BLOCK_BYTES) as usize];
        fetch_buffer.read_page(&mut reader, &view, (get_block_page(index), 0), block, timeout)?;
        output.write_all(block).map_err(describe)?;
    }
    output.into_inner().map_err(|error| describe(error.into_error()))?;
    store.check_running()?;
    file.as_file().sync_all().map_err(describe)?;
    file.persist_noclobber(path).map_err(|error| describe(error.error))?;
    Ok(File::open(directory).and_then(|directory| directory.sync_all()).map_err(describe)?)
}
