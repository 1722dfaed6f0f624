//! The state of each page after the commits that the model has folded.
//!
//! It takes 49 bytes for each written page, and about as much again for a ledger page, however many
//! commits changed them.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::layout::{CommitNumber, ORDINARY_ENTRY_COUNT, mix_bits};

/// Growing a hash table needs half of its new size again, so the pages are in many small ones.
const SHARD_COUNT: u64 = 256;

/// Marks an entry or an image that no commit has written. No run reaches this number.
pub const NO_COMMIT: CommitNumber = CommitNumber(u64::MAX);

/// What determines the bytes of a written page.
pub struct PageState {
    pub page_lsn: u64,
    pub counter: u64,
    /// The last commit that overwrote the whole page, or [`NO_COMMIT`].
    pub image: CommitNumber,
    /// The last later commit that wrote each of the page's first entries, or [`NO_COMMIT`].
    pub entries: SmallVec<[CommitNumber; ORDINARY_ENTRY_COUNT]>,
}

struct FoldedPage {
    page_lsn: u64,
    counter: u64,
    image: CommitNumber,
    entries: [CommitNumber; ORDINARY_ENTRY_COUNT],
}

/// Consecutive entries of a ledger page that commits with consecutive numbers wrote.
struct EntryRange {
    first_index: u8,
    length: u8,
    first_number: CommitNumber,
}

pub struct FoldedPages {
    shards: Vec<FxHashMap<u64, FoldedPage>>,
    /// The written entries after the ordinary ones.
    ledger_entries: FxHashMap<u64, SmallVec<[EntryRange; 1]>>,
}

impl Default for FoldedPages {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| FxHashMap::default()).collect();
        Self { shards, ledger_entries: FxHashMap::default() }
    }
}

fn locate_shard(page: u64) -> usize {
    (mix_bits(page) % SHARD_COUNT) as usize
}

impl FoldedPages {
    /// Overwrites `state`, which is that of an unwritten page, if `page` was written.
    pub fn load_state(&self, page: u64, state: &mut PageState) {
        let Some(folded) = self.shards[locate_shard(page)].get(&page) else { return };
        state.page_lsn = folded.page_lsn;
        state.counter = folded.counter;
        state.image = folded.image;
        state.entries[..ORDINARY_ENTRY_COUNT].copy_from_slice(&folded.entries);
        if state.entries.len() == ORDINARY_ENTRY_COUNT {
            return;
        }
        for range in self.ledger_entries.get(&page).into_iter().flatten() {
            let entries = &mut state.entries[range.first_index.into()..][..range.length.into()];
            for (entry, number) in entries.iter_mut().zip(range.first_number.0..) {
                *entry = CommitNumber(number);
            }
        }
    }

    /// Replaces the state of `page` with `state`, which must have every entry of the page.
    pub fn store_state(&mut self, page: u64, state: &PageState) {
        let &PageState { page_lsn, counter, image, ref entries } = state;
        let (&ordinary, others) = entries.split_first_chunk().expect("it has the ordinary entries");
        let folded = FoldedPage { page_lsn, counter, image, entries: ordinary };
        self.shards[locate_shard(page)].insert(page, folded);
        let mut ranges = SmallVec::<[EntryRange; 1]>::new();
        for (index, &number) in (ORDINARY_ENTRY_COUNT as u8..).zip(others) {
            match ranges.last_mut() {
                _ if number == NO_COMMIT => {}
                Some(last)
                    if last.first_index + last.length == index
                        && last.first_number.0 + u64::from(last.length) == number.0 =>
                {
                    last.length += 1;
                }
                _ => {
                    ranges.push(EntryRange { first_index: index, length: 1, first_number: number })
                }
            }
        }
        if ranges.is_empty() {
            self.ledger_entries.remove(&page);
        } else {
            self.ledger_entries.insert(page, ranges);
        }
    }
}
