//! Which replica caches which page, so that the replicas' memory is one cache. See `docs/guide/fleet-cache.md`.

mod affinity;
mod circuit_breaker;
mod hot_extents;
mod load_window;
mod lsn_history;
mod step_trials;

use std::cmp::Reverse;

use porthold_core::PageId;

pub use affinity::{AffinityRouter, Answer};
pub use circuit_breaker::FailureCause;
pub use step_trials::{StepPlan, StepTarget, StepTrials};

/// The number of consecutive pages that have the same owner.
pub const EXTENT_PAGE_COUNT: u64 = 64;

const FNV_OFFSET_BASIS: u64 = 0xcbf2_9ce4_8422_2325;
const FNV_PRIME: u64 = 0x0000_0100_0000_01b3;

/// The owner function: rendezvous hashing of a page's extent over the names of the replicas.
///
/// The result depends only on the page and on the names, so parties that share no state agree on it.
/// When a member leaves, only its extents move, each to its next member in rank. Other clients
/// implement the function too, so it must never change.
///
/// Members are named by index, in the order in which they were added.
///
/// ```
/// use porthold_core::PageId;
/// use porthold_routing::ownership::Ownership;
///
/// let ownership = Ownership::new(["replica-0", "replica-1", "replica-2"]);
/// let ranking = ownership.rank_members(PageId(7), |_| true);
/// assert_eq!(ownership.find_owner(PageId(7), |_| true), Some(ranking[0]));
/// assert_eq!(ownership.find_owner(PageId(7), |index| index != ranking[0]), Some(ranking[1]));
/// ```
#[derive(Clone, Debug, Default)]
pub struct Ownership {
    name_hashes: Vec<u64>,
}

impl Ownership {
    /// Creates the function for the members with `names`.
    pub fn new(names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self { name_hashes: names.into_iter().map(|name| hash_name(name.as_ref())).collect() }
    }

    /// Adds a member, and returns its index.
    pub fn add_member(&mut self, name: &str) -> usize {
        self.name_hashes.push(hash_name(name));
        self.name_hashes.len() - 1
    }

    /// Returns the first member in rank for `page` that `is_eligible`.
    ///
    /// It allocates nothing, and calls `is_eligible` only for a member that outranks the best so far.
    #[inline]
    pub fn find_owner(
        &self,
        page: PageId,
        mut is_eligible: impl FnMut(usize) -> bool,
    ) -> Option<usize> {
        let extent_hash = hash_extent(page);
        let mut owner_index = None;
        let mut owner_score = 0;
        for index in 0..self.name_hashes.len() {
            let score = self.compute_score(extent_hash, index);
            if (score > owner_score || owner_index.is_none()) && is_eligible(index) {
                owner_index = Some(index);
                owner_score = score;
            }
        }
        owner_index
    }

    /// Returns every member that `is_eligible`: the owner of `page`, and then its successors in rank.
    pub fn rank_members(
        &self,
        page: PageId,
        mut is_eligible: impl FnMut(usize) -> bool,
    ) -> Vec<usize> {
        let extent_hash = hash_extent(page);
        let mut indexes =
            Vec::from_iter((0..self.name_hashes.len()).filter(|&index| is_eligible(index)));
        indexes.sort_by_key(|&index| Reverse(self.compute_score(extent_hash, index)));
        indexes
    }

    #[inline]
    fn compute_score(&self, extent_hash: u64, index: usize) -> u64 {
        mix_bits(extent_hash ^ self.name_hashes[index])
    }
}

/// Returns the mixed 64-bit FNV-1a hash of `name`.
fn hash_name(name: &str) -> u64 {
    let mut hash = FNV_OFFSET_BASIS;
    for byte in name.bytes() {
        hash = (hash ^ u64::from(byte)).wrapping_mul(FNV_PRIME);
    }
    mix_bits(hash)
}

#[inline]
fn hash_extent(page: PageId) -> u64 {
    mix_bits(page.0 / EXTENT_PAGE_COUNT)
}

/// The finalizer of SplitMix64. It is a bijection, so only names with equal hashes have equal scores.
#[inline]
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
