//! Finds the pages of a run that later runs overwrite. A full disk is freed by omitting those, which
//! needs space for only the rest of the run.

use std::sync::Arc;

use porthold_core::{Lsn, PAGE_SIZE, PageId, Patch, PatchView, Result};
use porthold_server::yield_cpu_if_due;

use super::run::{Block, Run};

/// Returns whether `later_runs` change `page`, in every byte that its entries in `runs` do.
pub(super) fn is_page_overwritten(
    page: PageId,
    runs: &[Arc<Run>],
    later_runs: &[Arc<Run>],
    buffer: &mut Vec<u8>,
) -> Result<bool> {
    // Only the ranges of these patches are used, so the order of the runs does not matter.
    let (mut written, mut overwritten) = (None, Patch::default());
    for later_run in later_runs.iter().rev() {
        yield_cpu_if_due();
        if later_run.index.discards.find_last(page, Lsn(u64::MAX)).is_some() {
            return Ok(true);
        } else if !add_written_ranges(later_run, page, buffer, &mut overwritten)? {
            continue;
        }
        if written.is_none() {
            let written = written.insert(Patch::default());
            runs.iter()
                .try_for_each(|run| add_written_ranges(run, page, buffer, written).map(drop))?;
        }
        if written.as_ref().is_some_and(|written| contains_ranges(&overwritten, written)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Adds what the entries of `page` in `run` write to `ranges`, and returns whether there is an entry.
fn add_written_ranges(
    run: &Run,
    page: PageId,
    buffer: &mut Vec<u8>,
    ranges: &mut Patch,
) -> Result<bool> {
    let max_lsn = Lsn(u64::MAX);
    let block = run.index.filter.may_contain(page.0).then(|| run.find_block(page, max_lsn));
    let Some(block) = block.flatten() else { return Ok(false) };
    run.read_block(block, buffer)?;
    let add_patch = |patch: PatchView<'_>| match patch.is_zeroing() {
        true => ranges.write(0, &[0; PAGE_SIZE]),
        false => ranges.fold(patch),
    };
    Ok(Block::parse(buffer)?.visit_patches(page, max_lsn, add_patch)?.is_some())
}

/// The ranges of a [`Patch`] ascend and are not adjacent, so one of `outer` must hold each of `inner`.
fn contains_ranges(outer: &Patch, inner: &Patch) -> bool {
    let to_range = |(offset, bytes): (usize, &[u8])| offset..offset + bytes.len();
    let mut outer = outer.view().runs().map(to_range).peekable();
    inner.view().runs().map(to_range).all(|inner| {
        while outer.next_if(|outer| outer.end < inner.end).is_some() {}
        outer.peek().is_some_and(|outer| outer.start <= inner.start)
    })
}
