//! The files in which caches outlive their processes, and what happens to them between processes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use porthold_cache::SharedMemoryConfig;
use porthold_core::DatabaseId;
use rustix::fs::{SeekFrom, seek};
use tempfile::TempDir;

use crate::context::{Context, trace};

const BLOCK_BYTES: usize = 64;

pub(crate) struct SharedMemory(TempDir);

impl SharedMemory {
    pub fn new() -> Self {
        let builder = tempfile::Builder::new().prefix("porthold-sim-").clone();
        let directory = builder.tempdir_in("/dev/shm").or_else(|_| builder.tempdir());
        Self(directory.expect("cannot create a temporary directory"))
    }

    /// Returns the file of a node that is about to start, after possibly damaging it.
    pub fn prepare_file(&self, context: &Context, node_name: &str) -> SharedMemoryConfig {
        let path = self.0.path().join(node_name);
        if let Ok(file) = File::options().read(true).write(true).open(&path)
            && context.draw_bool(0.4)
        {
            damage_file(context, &file).expect("cannot change the shared memory file");
        }
        let is_foreign = context.draw_fault("shared_memory.other_database", 0.03);
        SharedMemoryConfig { path, database: DatabaseId(is_foreign.into()) }
    }
}

/// Damages the file without knowing its format, beyond that metadata precedes page images.
fn damage_file(context: &Context, file: &File) -> io::Result<()> {
    let blocks = list_used_blocks(file)?;
    if blocks.is_empty() {
        return Ok(());
    }
    let draw_block = || {
        let limit = context.choose(&[8, 40, usize::MAX]).min(blocks.len());
        blocks[context.draw_index(limit)]
    };
    if context.draw_fault("shared_memory.truncated", 0.1) {
        return file.set_len(draw_block().0);
    }
    for _ in 0..context.draw(1..=4) {
        let (offset, mut block) = draw_block();
        // Any prefix of a block may be missing after a kill.
        let torn_length = context.draw(1..=BLOCK_BYTES as u64) as usize;
        match context.draw(0..=3) {
            0 => block[..torn_length].fill(0),
            1 => block = draw_block().1,
            _ => block[torn_length - 1] ^= 1 << context.draw(0..=7),
        }
        trace!(context, "shared memory is damaged at offset={offset}");
        context.count("shared_memory.damaged_block");
        file.write_all_at(&block, offset)?;
    }
    Ok(())
}

/// Returns the offset and contents of each block that is not all zeros. The file is sparse and huge.
fn list_used_blocks(file: &File) -> io::Result<Vec<(u64, [u8; BLOCK_BYTES])>> {
    let (mut used_blocks, mut end) = (Vec::new(), 0);
    while let Ok(start) = seek(file, SeekFrom::Data(end)) {
        end = seek(file, SeekFrom::Hole(start))?;
        let mut bytes = vec![0; (end - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        let blocks = (start..).step_by(BLOCK_BYTES).zip(bytes.as_chunks().0.iter().copied());
        used_blocks.extend(blocks.filter(|(_, block)| *block != [0; BLOCK_BYTES]));
    }
    Ok(used_blocks)
}
