//! The log of the `payments` workload, the misses of cold replicas on it, and their exact answers.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use porthold_core::{
    CommitId, LogBatch, Lsn, PageChanges, PageId, Patch, PatchView, encode_commit,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

const ACCOUNT_COUNT: u32 = 16_000_000;
const ZIPF_EXPONENT: f64 = 1.1;
/// The pages of an account that commits change and queries read. A slot is the index of one of them.
const SLOTS_PER_ACCOUNT: u32 = 5;
const FIRST_LEDGER_PAGE: u64 = 385_000_000;
const COUNTER_BYTES: usize = 8;
const ENTRY_BYTES: usize = 56;
const LEDGER_ENTRY_COUNT: u32 = 146;
/// The counter and the two entries of an account's page.
type Slice = [u8; COUNTER_BYTES + 2 * ENTRY_BYTES];

fn locate_page(slot: u32) -> PageId {
    PageId(u64::from(1_000_000 + 24 * (slot / SLOTS_PER_ACCOUNT) + slot % SLOTS_PER_ACCOUNT))
}

/// Returns the index and the bytes of the entry that `commit` writes to the page of `slot`.
fn generate_entry(commit: u32, slot: u32) -> (usize, [u8; ENTRY_BYTES]) {
    let mut random = SmallRng::seed_from_u64(u64::from(commit) << 32 | u64::from(slot));
    let mut bytes = [0; ENTRY_BYTES];
    random.fill(&mut bytes);
    (random.random_range(0..2), bytes)
}

fn hash_version(page_lsn: Lsn, slice: &Slice) -> u64 {
    let mut hasher = DefaultHasher::new();
    (page_lsn.0, slice).hash(&mut hasher);
    hasher.finish()
}

/// A per-page read.
#[derive(Clone, Copy)]
pub struct Miss {
    pub replica_index: usize,
    pub page: PageId,
    pub through_lsn: Lsn,
    expected_hash: u64,
}

impl Miss {
    /// Returns whether `changes` turn the initial page into exactly the one at `through_lsn`.
    pub fn is_answered_by(&self, changes: &PageChanges) -> bool {
        let (mut page_lsn, mut slice) = (Lsn(0), [0xAB; _]);
        for record in &changes.records {
            let Some(Ok(patch)) = record.record.as_deref().map(PatchView::parse) else {
                return false;
            };
            if patch.is_zeroing()
                || patch.runs().any(|(offset, run)| offset + run.len() > size_of::<Slice>())
            {
                return false;
            }
            patch.apply_to_slice(0, &mut slice);
            page_lsn = record.lsn;
        }
        (changes.page, changes.through_lsn) == (self.page, self.through_lsn)
            && hash_version(page_lsn, &slice) == self.expected_hash
    }
}

pub struct Model {
    random: SmallRng,
    popularity: Zipf<f64>,
    pub end_lsn: Lsn,
    commit_lsns: Vec<Lsn>,
    /// The slot and the commit of each change to an account.
    changes: Vec<(u32, u32)>,
    /// By slot.
    counters: Vec<u32>,
}

impl Model {
    pub fn new(seed: u64, start_lsn: Lsn) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            popularity: Zipf::new(ACCOUNT_COUNT.into(), ZIPF_EXPONENT).expect("both are positive"),
            end_lsn: start_lsn,
            commit_lsns: Vec::new(),
            changes: Vec::new(),
            counters: vec![0; (ACCOUNT_COUNT * SLOTS_PER_ACCOUNT) as usize],
        }
    }

    /// The multiplier is prime, so it permutes the ranks.
    fn draw_popular_account(&mut self) -> u32 {
        let rank = self.random.sample(self.popularity) as u64;
        (rank * 2_654_435_761 % u64::from(ACCOUNT_COUNT)) as u32
    }

    /// Returns the next `commit_count` payments.
    pub fn create_batch(&mut self, commit_count: usize) -> LogBatch {
        let (start_lsn, mut bytes) = (self.end_lsn, Vec::with_capacity(commit_count * 384));
        let mut patches = [(); 4].map(|()| (PageId(0), Patch::default()));
        for _ in 0..commit_count {
            let commit = self.commit_lsns.len() as u32;
            let payer = self.random.random_range(0..ACCOUNT_COUNT) * SLOTS_PER_ACCOUNT;
            let mut payee = payer;
            while payee == payer {
                payee = self.draw_popular_account() * SLOTS_PER_ACCOUNT;
            }
            let writes = [payer, payee, payee + self.random.random_range(1..=4)].map(|slot| {
                self.changes.push((slot, commit));
                self.counters[slot as usize] += 1;
                (locate_page(slot), self.counters[slot as usize], generate_entry(commit, slot))
            });
            let ledger_page = PageId(FIRST_LEDGER_PAGE + u64::from(commit / LEDGER_ENTRY_COUNT));
            let ledger_index = commit % LEDGER_ENTRY_COUNT;
            let ledger = (ledger_page, ledger_index + 1, (ledger_index as usize, writes[0].2.1));
            for ((page, counter, (index, entry)), output) in
                writes.into_iter().chain([ledger]).zip(&mut patches)
            {
                output.0 = page;
                output.1.clear();
                output.1.write(0, &u64::from(counter).to_le_bytes());
                output.1.write(COUNTER_BYTES + index * ENTRY_BYTES, &entry);
            }
            let pages = patches.iter().map(|(page, patch)| (*page, patch.view()));
            encode_commit(&mut bytes, CommitId(self.random.random()), 0, &[], pages);
            self.end_lsn = Lsn(start_lsn.0 + bytes.len() as u64);
            self.commit_lsns.push(self.end_lsn);
        }
        LogBatch { start_lsn, bytes: bytes.into() }
    }

    /// Returns the first `miss_count` log reads of replicas that started during the last
    /// `spread_commit_count` commits. As in a real one, a page is read once, and only if it changed.
    pub fn list_misses(
        &mut self,
        replica_count: usize,
        spread_commit_count: usize,
        miss_count: usize,
    ) -> Vec<Miss> {
        self.changes.sort_unstable();
        let recent =
            &self.commit_lsns[self.commit_lsns.len().saturating_sub(spread_commit_count)..];
        let mut replicas = Vec::from_iter(
            (0..replica_count)
                .map(|_| (recent[self.random.random_range(0..recent.len())], HashSet::new())),
        );
        let mut misses = Vec::with_capacity(miss_count + SLOTS_PER_ACCOUNT as usize);
        while misses.len() < miss_count {
            let replica_index = self.random.random_range(0..replica_count);
            let (through_lsn, ref mut cached_accounts) = replicas[replica_index];
            let account = self.draw_popular_account();
            if cached_accounts.insert(account) {
                let slots = account * SLOTS_PER_ACCOUNT..(account + 1) * SLOTS_PER_ACCOUNT;
                misses.extend(slots.filter_map(|slot| {
                    let expected_hash = self.hash_expected_version(slot, through_lsn)?;
                    Some(Miss {
                        replica_index,
                        page: locate_page(slot),
                        through_lsn,
                        expected_hash,
                    })
                }));
            }
        }
        misses.truncate(miss_count);
        misses
    }

    /// Returns `None` if the page has no change at or below `lsn`. `changes` must be sorted.
    fn hash_expected_version(&self, slot: u32, lsn: Lsn) -> Option<u64> {
        let change_count =
            Some(self.counters[slot as usize] as usize).filter(|count| *count > 0)?;
        let all = &self.changes[self.changes.partition_point(|change| change.0 < slot)..];
        let get_lsn = |change: &(u32, u32)| self.commit_lsns[change.1 as usize];
        let visible = &all[..all[..change_count].partition_point(|change| get_lsn(change) <= lsn)];
        let mut slice: Slice = [0xAB; _];
        slice[..COUNTER_BYTES].copy_from_slice(&(visible.len() as u64).to_le_bytes());
        for (index, output) in slice[COUNTER_BYTES..].chunks_mut(ENTRY_BYTES).enumerate() {
            let mut entries = visible.iter().map(|change| generate_entry(change.1, slot));
            if let Some((_, bytes)) = entries.rfind(|entry| entry.0 == index) {
                output.copy_from_slice(&bytes);
            }
        }
        Some(hash_version(get_lsn(visible.last()?), &slice))
    }
}
