//! What the benchmark's commits write on a page.
//!
//! A page starts with an 8-byte counter, followed by 56-byte entries. A commit adds 1 to the
//! counter and overwrites one entry with bytes derived from its id. The counter exposes a lost or
//! repeated commit, and the entries expose a missing, reordered or misdirected record.

use porthold_cluster::Filler;
use porthold_config::ClusterConfig;
use porthold_core::PAGE_SIZE;
use serde::{Deserialize, Serialize};

pub const COUNTER_BYTES: usize = 8;
pub const ENTRY_BYTES: usize = 56;
/// Entries on an ordinary page. With one, the newest record would hide every earlier one.
pub const ORDINARY_ENTRY_COUNT: usize = 2;
/// Entries on a ledger page, which consecutive commits fill.
pub const LEDGER_ENTRY_COUNT: usize = (PAGE_SIZE - COUNTER_BYTES) / ENTRY_BYTES;
/// The length of a query's slice: every byte that commits change on an ordinary page.
pub const SLICE_BYTES: usize = COUNTER_BYTES + ORDINARY_ENTRY_COUNT * ENTRY_BYTES;

/// Returns the first ledger page: 385 million in a database of 390 million pages.
pub fn locate_ledger(page_count: u64) -> u64 {
    page_count - page_count / 78
}

/// Returns the database's filler, which overwrites a page's counter and first entry.
pub fn create_filler(config: &ClusterConfig) -> Filler {
    let mut filler = Filler::new(config.fill_seed.unwrap_or(0), config.page_count);
    filler.offset = 0;
    filler
}

/// The finalizer of SplitMix64.
pub fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// What a commit does to its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitKind {
    /// Changes the counter and an ordinary entry of each page.
    Plain,
    /// As `Plain`, and appends an entry to a ledger page.
    Payment,
    /// The blind writes of a `lag` fault, at offset 0.
    Filler,
    /// Overwrites whole pages. See [`crate::page_image`].
    Image,
}

/// Identifies a commit among all runs on one database: 2 bits of kind, 22 of run, 40 of sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitNumber(pub u64);

impl CommitNumber {
    pub fn new(kind: CommitKind, run_number: u32, sequence: u64) -> Self {
        assert!(run_number < 1 << 22 && sequence < 1 << 40);
        Self((kind as u64) << 62 | u64::from(run_number) << 40 | sequence)
    }

    /// Returns the number of the filler commit with index `index`.
    pub fn from_filler_index(index: u64) -> Self {
        Self((CommitKind::Filler as u64) << 62 | index)
    }

    pub fn get_kind(self) -> CommitKind {
        let kinds = [CommitKind::Plain, CommitKind::Payment, CommitKind::Filler, CommitKind::Image];
        kinds[(self.0 >> 62) as usize]
    }

    /// Returns the run number and the sequence as one integer.
    pub fn get_index(self) -> u64 {
        self.0 & (u64::MAX >> 2)
    }

    /// Returns the ledger page to which this payment appends. The ledger wraps around.
    pub fn locate_ledger_page(self, page_count: u64) -> u64 {
        let first_page = locate_ledger(page_count);
        first_page + self.get_index() / LEDGER_ENTRY_COUNT as u64 % (page_count - first_page)
    }

    /// Returns the index of the entry that this commit overwrites on `page`.
    pub fn locate_entry(self, page: u64, page_count: u64) -> usize {
        if self.get_kind() == CommitKind::Payment && page >= locate_ledger(page_count) {
            (self.get_index() % LEDGER_ENTRY_COUNT as u64) as usize
        } else {
            (mix_bits(self.0 ^ page.rotate_left(32)) % ORDINARY_ENTRY_COUNT as u64) as usize
        }
    }

    /// Returns the bytes of the entry that this commit writes on `page`.
    pub fn generate_entry(self, page: u64) -> [u8; ENTRY_BYTES] {
        let mut entry = [0; ENTRY_BYTES];
        let state = mix_bits(mix_bits(self.0) ^ page);
        for (index, word) in entry.chunks_exact_mut(8).enumerate() {
            word.copy_from_slice(&mix_bits(state.wrapping_add(index as u64)).to_le_bytes());
        }
        entry
    }
}

/// Returns the offset in its page of the entry with index `entry_index`.
pub fn compute_entry_offset(entry_index: usize) -> usize {
    COUNTER_BYTES + entry_index * ENTRY_BYTES
}
