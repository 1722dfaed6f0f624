//! The outcomes of the most recent commit ids.

use bytemuck::{Pod, Zeroable};
use futures::StreamExt;
use porthold_cache::PrefaultedArray;
use porthold_core::{CommitId, CommitIdEntry, Deadline, Error, IdAgeSet, Lsn, Result};

use crate::shared::Shared;

/// Entries inserted between two yields, which keeps replay running on the same task.
const LOAD_CHUNK_ENTRIES: usize = 8192;
/// About one second of a busy primary's commits.
const PREALLOCATED_SLOT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Slot {
    entry: [u8; CommitIdEntry::BYTES],
    /// The sequence number of the previous entry in the same bucket.
    previous: u32,
}

/// A ring of the last `capacity` commits, indexed by hash chains that run from newest to oldest.
///
/// Nothing is ever deleted or rehashed: a chain ends where it leaves the ring. Sequence numbers
/// wrap, so an old link can point at an unrelated entry, which costs one comparison.
pub(crate) struct CommitIdTable {
    capacity: usize,
    slots: PrefaultedArray<Slot>,
    /// How many of `slots` are in use.
    slot_count: usize,
    /// The sequence number of each bucket's newest entry.
    heads: PrefaultedArray<u32>,
    next_sequence: u32,
    /// The index of `slots` that the next insert writes.
    next_index: usize,
    /// The table holds every commit in `(after_lsn, through_lsn]`.
    after_lsn: Lsn,
    through_lsn: Lsn,
    /// The times of the ids at or below `after_lsn`.
    forgotten_times: IdAgeSet,
    /// No archived id in `(forgotten_undated_lsn, after_lsn]` was forgotten.
    forgotten_undated_lsn: Lsn,
    /// The same for the ids that the next `capacity / 2` inserts will forget.
    aging_undated_lsn: Lsn,
}

impl CommitIdTable {
    /// The largest `capacity`, which leaves sequence numbers unambiguous.
    pub const MAX_CAPACITY: usize = 1 << 30;

    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            slots: PrefaultedArray::new(capacity),
            slot_count: 0,
            heads: PrefaultedArray::new((2 * capacity).next_power_of_two()),
            // A zeroed head is then older than any entry.
            next_sequence: 1,
            next_index: 0,
            after_lsn: Lsn(0),
            through_lsn: Lsn(0),
            forgotten_times: IdAgeSet::default(),
            forgotten_undated_lsn: Lsn(0),
            aging_undated_lsn: Lsn(0),
        }
    }

    /// Starts committing the memory that the first inserts touch.
    pub fn preallocate(&mut self) {
        self.heads.commit_all();
        self.slots.commit_ahead(PREALLOCATED_SLOT_BYTES);
    }

    /// Returns the LSN at or below which commits may have been forgotten.
    pub fn get_forgotten_lsn(&self) -> Lsn {
        self.after_lsn
    }

    /// Returns the times of the forgotten ids. An absent id of another time never ran as a dated one.
    pub fn get_forgotten_times(&self) -> &IdAgeSet {
        &self.forgotten_times
    }

    /// Returns the LSN through which the log must have been searched for an archived id.
    pub fn get_forgotten_undated_lsn(&self) -> Lsn {
        self.forgotten_undated_lsn
    }

    /// Returns the LSN to search through now, so that the search is still enough when it returns.
    pub fn get_search_lsn(&self) -> Lsn {
        self.aging_undated_lsn.max(self.forgotten_undated_lsn)
    }

    /// Returns the LSN of the newest entry, or else [`Self::get_forgotten_lsn`].
    pub fn get_last_commit_lsn(&self) -> Lsn {
        if self.slot_count == 0 {
            self.after_lsn
        } else {
            CommitIdEntry::decode(&self.get_slot(1).entry).lsn
        }
    }

    /// Returns the newest entry whose id has a time.
    pub fn find_last_timed_entry(&self) -> Option<CommitIdEntry> {
        let mut entries =
            (1..=self.slot_count).map(|age| CommitIdEntry::decode(&self.get_slot(age).entry));
        entries.find(|entry| entry.outcome.age.has_time())
    }

    fn get_slot(&self, age: usize) -> &Slot {
        let wrapped_index = self.next_index + self.capacity - age;
        &self.slots[self.next_index.checked_sub(age).unwrap_or(wrapped_index)]
    }

    pub fn find_entry(&self, id: CommitId) -> Option<CommitIdEntry> {
        if self.slot_count == 0 {
            return None;
        }
        let mut sequence = self.heads[self.locate_bucket(id)];
        let mut previous_age = 0;
        loop {
            let age = self.next_sequence.wrapping_sub(sequence) as usize;
            if age <= previous_age || age > self.slot_count {
                return None;
            }
            let Slot { entry, previous } = self.get_slot(age);
            if entry.starts_with(&id.0) {
                return Some(CommitIdEntry::decode(entry));
            }
            (sequence, previous_age) = (*previous, age);
        }
    }

    /// Loads the memory that [`Self::find_entry`] starts with. Consecutive calls overlap their
    /// cache misses, since none branches on what it loads.
    pub fn prefetch_entry(&self, id: CommitId) {
        if self.slot_count > 0 {
            std::hint::black_box(self.heads[self.locate_bucket(id)]);
        }
    }

    /// Adds the next commit of the log, and forgets the oldest if the table is full.
    pub fn insert_entry(&mut self, entry: CommitIdEntry) {
        self.heads.count_random_write();
        self.slots.commit_ahead(self.slot_count * size_of::<Slot>());
        let bucket = self.locate_bucket(entry.outcome.id);
        let previous = std::mem::replace(&mut self.heads[bucket], self.next_sequence);
        let middle_age = self.capacity.div_ceil(2);
        if self.slot_count >= middle_age
            && let middle = CommitIdEntry::decode(&self.get_slot(middle_age).entry)
            && middle.outcome.age.is_archived()
        {
            self.aging_undated_lsn = middle.lsn;
        }
        let slot = &mut self.slots[self.next_index];
        if self.slot_count == self.capacity {
            let CommitIdEntry { outcome, lsn } = CommitIdEntry::decode(&slot.entry);
            self.after_lsn = lsn;
            self.forgotten_times.insert_age(outcome.age);
            if outcome.age.is_archived() {
                self.forgotten_undated_lsn = lsn;
            }
        } else {
            self.slot_count += 1;
        }
        *slot = Slot { entry: entry.encode(), previous };
        self.through_lsn = entry.lsn;
        self.next_sequence = self.next_sequence.wrapping_add(1);
        self.next_index =
            if self.next_index + 1 == self.capacity { 0 } else { self.next_index + 1 };
    }

    /// Extends the table to the durable LSN `through_lsn`. Cancel safe: progress is kept.
    pub async fn load_from_log(
        &mut self,
        shared: &Shared,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> Result<()> {
        if self.through_lsn >= through_lsn {
            return Ok(());
        }
        if self.slot_count == 0 {
            // An import into a log without outcomes adds some at LSNs that were already read.
            self.through_lsn = self.after_lsn;
        }
        let mut batches = shared.log.read_commit_ids(self.through_lsn, through_lsn, deadline);
        let mut previous_end = None;
        while self.through_lsn < through_lsn {
            let batch = shared.divergence.check_result(batches.next().await.transpose())?;
            let Some(batch) = batch.filter(|batch| {
                previous_end.is_none_or(|end| end == batch.after_lsn)
                    && batch.through_lsn <= through_lsn
            }) else {
                return Err(Error::Corrupt(format!(
                    "commit id batches do not cover ({}, {through_lsn}]",
                    self.through_lsn
                )));
            };
            previous_end = Some(batch.through_lsn);
            if batch.after_lsn > self.through_lsn {
                // The log has forgotten the commits in between.
                *self = Self::new(self.capacity);
                (self.after_lsn, self.through_lsn) = (batch.after_lsn, batch.after_lsn);
                (self.forgotten_undated_lsn, self.forgotten_times) =
                    (batch.after_lsn, batch.forgotten_times);
                self.forgotten_times.extend_to_greatest(batch.forgotten_age);
            }
            for chunk in batch.entries.chunks(LOAD_CHUNK_ENTRIES) {
                for &entry in chunk {
                    if entry.lsn > self.through_lsn {
                        self.insert_entry(entry);
                    }
                }
                tokio::task::yield_now().await;
            }
            self.through_lsn = self.through_lsn.max(batch.through_lsn);
        }
        Ok(())
    }

    fn locate_bucket(&self, id: CommitId) -> usize {
        u128::from_le_bytes(id.0) as usize & (self.heads.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns an entry whose bucket repeats every third `number`.
    fn create_entry(number: u64) -> CommitIdEntry {
        let id = CommitId((u128::from(number) << 64 | u128::from(number % 3)).to_le_bytes());
        CommitIdEntry {
            outcome: porthold_core::Outcome::new(id, number * 7),
            lsn: Lsn(number * 10),
        }
    }

    #[test]
    fn remembers_exactly_the_last_entries_across_sequence_wraparound() {
        for first_sequence in [1, u32::MAX - 40] {
            let mut table = CommitIdTable::new(13);
            table.next_sequence = first_sequence;
            for newest in 1..100 {
                table.insert_entry(create_entry(newest));
                for number in 1..110 {
                    let entry = create_entry(number);
                    let expected = (number <= newest && number + 13 > newest).then_some(entry);
                    assert_eq!(
                        table.find_entry(entry.outcome.id),
                        expected,
                        "{number} after {newest}"
                    );
                }
                assert_eq!(table.get_forgotten_lsn(), Lsn(newest.saturating_sub(13) * 10));
            }
        }
    }
}
