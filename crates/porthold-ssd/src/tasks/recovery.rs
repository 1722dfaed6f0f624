//! Rebuilds the store from the file. The follower then proves its position, before any read.

use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, stream};
use porthold_core::{EpochId, Error, Result};
use tokio::time::Instant;

use super::Context;
use crate::journal::{
    BlockAddress, BlockStatus, decode_journal_start, decode_spent_bytes, parse_block,
};
use crate::layout::BLOCK_BYTES;
use crate::metrics::Counter;

const READ_BYTES: usize = 1 << 20;
const CONCURRENT_READ_COUNT: usize = 8;

pub(super) async fn recover_store(context: &Context) {
    let started_at = Instant::now();
    let shared = &*context.shared;
    let superblock = context.disk.read_bytes(0, BLOCK_BYTES).await;
    let mut spent_bytes = superblock.as_deref().ok().and_then(decode_spent_bytes);
    if spent_bytes.is_none() {
        spent_bytes = context.disk.read_budget().await.as_deref().ok().and_then(decode_spent_bytes);
    }
    if let Some(spent_bytes) = spent_bytes {
        context.lock_store().budget.set_spent_bytes(spent_bytes);
    }
    // A new file is empty.
    let Ok(superblock) = superblock else { return };
    let result = match decode_journal_start(&superblock, shared.config.database, &shared.layout) {
        Ok(start) => replay_journal(context, start).await,
        Err(error) => Err(error),
    };
    let mut store = context.lock_store();
    if let Err(error) = result {
        tracing::warn!(%error, "the SSD tier starts empty");
        store.clear();
        return;
    }
    let page_count = store.count_pages();
    shared.counters.add(Counter::RecoveredPages, page_count as u64);
    let lsn = store.get_position().lsn;
    tracing::info!(page_count, %lsn, elapsed = ?started_at.elapsed(), "read the SSD tier's journal");
}

/// Replays the run of linked blocks from `start`, and continues it.
async fn replay_journal(context: &Context, start: BlockAddress) -> Result<()> {
    let layout = &context.shared.layout;
    let mut extents = Vec::new();
    for (offset, length) in layout.locate_journal_bytes(start.offset, layout.journal_bytes as usize)
    {
        let starts = (0..length).step_by(READ_BYTES);
        extents.extend(starts.map(|start| (offset + start as u64, READ_BYTES.min(length - start))));
    }
    let mut reads = stream::iter(extents)
        .map(|(offset, length)| context.disk.read_bytes(offset, length))
        .buffered(CONCURRENT_READ_COUNT);
    let mut address = start;
    let mut input = BytesMut::new();
    // An unreadable part ends the run, as a damaged one does.
    while let Some(Ok(bytes)) = reads.next().await {
        if !replay_blocks(context, &mut input, &bytes, &mut address)? {
            break;
        }
    }
    let mut store = context.lock_store();
    // Every history of format version 1 has this id.
    if store.count_pages() > 0 && store.get_position().epoch_id == EpochId(0) {
        return Err(Error::Invalid("its position has epoch_id=0, which proves no history".into()));
    }
    if address != start {
        store.journal.resume_chain(start, address);
    }
    Ok(())
}

/// Appends `bytes` to `input`, and replays and removes its complete blocks, the first of which is at
/// `address`. Returns whether the run may continue.
fn replay_blocks(
    context: &Context,
    input: &mut BytesMut,
    bytes: &Bytes,
    address: &mut BlockAddress,
) -> Result<bool> {
    let mut store = context.lock_store();
    input.extend_from_slice(bytes);
    loop {
        let block = match parse_block(input, *address, store.journal.get_max_block_bytes()) {
            BlockStatus::Complete(block) => block,
            BlockStatus::Incomplete => return Ok(true),
            BlockStatus::Invalid => return Ok(false),
        };
        store.replay_block(*address, &block)?;
        *address = block.get_successor(*address);
        let length = block.count_bytes();
        input.advance(length);
    }
}
