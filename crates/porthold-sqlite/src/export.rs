//! Copies the file, as of one LSN, to a local file.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use futures::{StreamExt, stream};
use porthold_core::{Deadline, Error, Lsn};
use porthold_embed::ReadOptions;
use tempfile::NamedTempFile;

use crate::Result;
use crate::layout::{BLOCK_BYTES, get_block_page};
use crate::store::{Store, fetch_page};

const CONCURRENT_READS: usize = 256;

/// Writes a new, durable SQLite file at `path`. After an error, nothing is at `path`.
pub(crate) fn export_file(
    store: &Store,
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
    let snapshot = store.take_past_snapshot(lsn, timeout)?;
    let file_size = store.read_version(snapshot, timeout)?.view.file_size;
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let directory = parent.unwrap_or(Path::new("."));
    let file = NamedTempFile::new_in(directory).map_err(describe)?;
    let copy_blocks = async {
        let reads = (0..file_size.div_ceil(BLOCK_BYTES)).map(|index| async move {
            let mut block = vec![0; (file_size - index * BLOCK_BYTES).min(BLOCK_BYTES) as usize];
            let options = ReadOptions::new(Deadline::now() + timeout);
            fetch_page(snapshot, (get_block_page(index), 0), &mut block, options).await?;
            Ok::<_, Error>(block)
        });
        let mut blocks = stream::iter(reads).buffered(CONCURRENT_READS);
        let mut output = BufWriter::with_capacity(1 << 20, file.as_file());
        while let Some(block) = blocks.next().await {
            output.write_all(&block?).map_err(describe)?;
        }
        output.flush().map_err(describe)
    };
    store.block_on_cancellable(copy_blocks, check_interrupt)??;
    store.check_running()?;
    file.as_file().sync_all().map_err(describe)?;
    file.persist_noclobber(path).map_err(|error| describe(error.error))?;
    Ok(File::open(directory).and_then(|directory| directory.sync_all()).map_err(describe)?)
}
