//! The primary's serial order: evaluates commits against the newest state and assigns their LSNs.
//!
//! The cache holds only durable state. Changes that are not durable yet live in the overlay, which
//! only this module reads and which is dropped with the sequencer (invariant 7).

use std::sync::Arc;

use porthold_cache::Slice;
use porthold_core::{
    CommitIdEntry, Epoch, Error, LogWriter, Lsn, MAX_RECORD_BYTES, PageId, RECORD_HEADER_BYTES,
    Result, Retention, encode_commit, encode_retention,
};
use smallvec::SmallVec;

use crate::append_queue::{AppendQueue, Batch, Durability};
use crate::change_set::ChangeSet;
use crate::commit_ids::CommitIdTable;
use crate::transaction::{CheckedTransaction, Operation};

const OVERLOADED: Error = Error::Overloaded { retry_after_ms: 20 };

/// What the sequencer decided. It holds only once `durability` is confirmed.
#[derive(Debug)]
pub(crate) struct Decision {
    pub durability: Durability,
    /// `None` if the request is the record that ends at `durability.lsn`.
    pub rejection: Option<Error>,
}

impl From<Durability> for Decision {
    fn from(durability: Durability) -> Self {
        Self { durability, rejection: None }
    }
}

/// The slices that a transaction reads, in operation order, as of one durable LSN.
#[derive(Default)]
pub(crate) struct BaseState {
    pub bytes: SmallVec<[u8; 96]>,
    pub page_lsns: SmallVec<[Lsn; 8]>,
}

/// The state of one epoch's writer. [`Shared::sequencer`](crate::shared::Shared) locks it.
pub(crate) struct Sequencer {
    pub epoch: Epoch,
    pub writer: Arc<dyn LogWriter>,
    pub queue: AppendQueue,
    /// The retention state at `queue.end_lsn`.
    pub retention: Retention,
    /// Set while the compute shuts down.
    pub is_draining: bool,
    max_bytes_in_flight: usize,
    ids: CommitIdTable,
    overlay: ChangeSet,
    /// The changes of the commit being evaluated. Empty between calls.
    working_set: ChangeSet,
}

impl Sequencer {
    /// `ids`, `retention` and the cache must all be exactly at `writer.start_lsn()` (invariant 8).
    pub fn new(
        writer: Arc<dyn LogWriter>,
        ids: CommitIdTable,
        retention: Retention,
        max_bytes_in_flight: usize,
    ) -> Self {
        Self {
            epoch: writer.epoch(),
            queue: AppendQueue::new(writer.start_lsn()),
            writer,
            retention,
            is_draining: false,
            max_bytes_in_flight,
            ids,
            overlay: ChangeSet::default(),
            working_set: ChangeSet::default(),
        }
    }

    /// A record of any size is admitted below the bound, so that a large commit cannot starve.
    pub fn is_queue_full(&self) -> bool {
        self.queue.get_bytes_in_flight() >= self.max_bytes_in_flight
    }

    pub fn check_queue_capacity(&self) -> Result<()> {
        if self.is_queue_full() { Err(OVERLOADED) } else { Ok(()) }
    }

    pub fn check_log_capacity(&self) -> Result<()> {
        if self.writer.is_overloaded() { Err(OVERLOADED) } else { Ok(()) }
    }

    /// Returns the decision for a transaction whose id is, or may be, in the log already.
    pub fn find_earlier_attempt(
        &self,
        transaction: &CheckedTransaction,
    ) -> Result<Option<Decision>> {
        if let Some(CommitIdEntry { digest, lsn, .. }) = self.ids.find_entry(transaction.id) {
            let rejection = (digest != transaction.digest).then(|| {
                Error::Invalid(format!("the id was committed at lsn={lsn} with other operations"))
            });
            return Ok(Some(Decision { durability: self.queue.watch_lsn(lsn), rejection }));
        }
        let forgotten_lsn = self.ids.get_forgotten_lsn();
        match transaction.since {
            Some(since) if since < forgotten_lsn => Err(Error::Unknown(format!(
                "since={since} is too old: ids are remembered only after lsn={forgotten_lsn}"
            ))),
            _ => Ok(None),
        }
    }

    /// Makes the overlay keep every change to the pages of `slices`. An image at any LSN that is
    /// visible from now on, plus the overlay, is then the newest state.
    pub fn add_readers(&mut self, slices: &[Slice]) {
        for slice in slices {
            self.overlay.add_reader(slice.page);
        }
    }

    pub fn remove_readers(&mut self, slices: &[Slice]) {
        for slice in slices {
            self.overlay.remove_reader(slice.page, self.queue.durable_lsn.0);
        }
    }

    /// Returns a rejection that depends on everything sequenced so far.
    pub fn reject_request(&self, error: Error) -> Decision {
        Decision { durability: self.queue.watch_lsn(self.queue.end_lsn), rejection: Some(error) }
    }

    /// Evaluates a transaction with a new id. `base` was read after [`Self::add_readers`].
    pub fn sequence_commit(
        &mut self,
        transaction: &CheckedTransaction,
        base: &mut BaseState,
    ) -> Result<Decision> {
        let decision = match self.evaluate_operations(&transaction.operations, base) {
            Ok(()) => self.append_working_set(transaction).map(Decision::from),
            Err(operation) => {
                Ok(self.reject_request(Error::Conflict { operation, lsn: self.queue.end_lsn }))
            }
        };
        self.working_set.clear();
        decision
    }

    /// Appends a record with the current `retention`.
    pub fn append_retention(&mut self) -> Durability {
        self.queue.push_record(|batch| encode_retention(&mut batch.bytes, &self.retention))
    }

    /// Removes the oldest batch, which must be durable and published, from the overlay.
    pub fn retire_batch(&mut self) -> Batch {
        let batch = self.queue.pop_durable_batch();
        self.overlay.retire_pages(&batch.pages, self.queue.durable_lsn.0);
        if batch.has_discards {
            self.overlay.retire_discards(self.queue.durable_lsn.0);
        }
        batch
    }

    pub fn get_overlay_page_count(&self) -> usize {
        self.overlay.get_page_count()
    }

    /// Fills the working set, or returns the index of the operation that conflicts.
    fn evaluate_operations(
        &mut self,
        operations: &[Operation],
        base: &mut BaseState,
    ) -> Result<(), usize> {
        let mut base_bytes = &mut base.bytes[..];
        let mut base_lsns = base.page_lsns.iter();
        for (index, operation) in operations.iter().enumerate() {
            let (mut current, mut page_lsn): (&mut [u8], _) = (&mut [], Lsn(0));
            if let Some((page, offset, length)) = operation.get_read_span() {
                current = base_bytes.split_off_mut(..length).expect("the slice was read");
                let pending = self.overlay.get_entry(page);
                pending.patch.view().apply_to_slice(offset, current);
                page_lsn = Lsn(pending.version).max(*base_lsns.next().expect("the slice was read"));
                self.working_set.get_entry(page).patch.view().apply_to_slice(offset, current);
            }
            let get_number =
                || i64::from_le_bytes((*current).try_into().expect("8 bytes were read"));
            let version = index as u64 + 1;
            match *operation {
                Operation::Write { page, offset, ref bytes } => {
                    self.working_set.add_write(page, offset, bytes, version);
                }
                Operation::Add { page, offset, delta } => {
                    let sum = get_number().checked_add(delta).ok_or(index)?;
                    self.working_set.add_write(page, offset, &sum.to_le_bytes(), version);
                }
                Operation::Discard { range } => self.working_set.add_discard(range, version),
                Operation::Check { ref bytes, .. } if *current == **bytes => {}
                Operation::CheckMin { minimum, .. } if get_number() >= minimum => {}
                Operation::CheckLsn { lsn, .. } if page_lsn <= lsn => {}
                Operation::Check { .. }
                | Operation::CheckMin { .. }
                | Operation::CheckLsn { .. } => {
                    return Err(index);
                }
            }
        }
        Ok(())
    }

    fn append_working_set(&mut self, transaction: &CheckedTransaction) -> Result<Durability> {
        let &CheckedTransaction { id, digest, .. } = transaction;
        let discards = self.working_set.resolve_discards();
        let patches: SmallVec<[_; 8]> = self.working_set.list_patches().collect();
        let page_header_bytes = size_of::<PageId>() + size_of::<u16>();
        let record_bytes = RECORD_HEADER_BYTES
            + size_of_val(&id)
            + size_of_val(&digest)
            + size_of::<u32>()
            + size_of_val(&discards[..])
            + patches.iter().map(|(_, patch)| patch.as_bytes().len()).sum::<usize>()
            + patches.len() * page_header_bytes;
        if record_bytes > MAX_RECORD_BYTES {
            return Err(Error::Invalid(format!(
                "the commit's record has {record_bytes} bytes, over the limit of {MAX_RECORD_BYTES}"
            )));
        }
        let durability = self.queue.push_record(|batch| {
            batch.pages.extend(patches.iter().map(|&(page, _)| page));
            batch.has_discards |= !discards.is_empty();
            batch.bytes.reserve(record_bytes);
            let length =
                encode_commit(&mut batch.bytes, id, digest, &discards, patches.iter().copied());
            debug_assert_eq!(length, record_bytes);
            length
        });
        let lsn = durability.lsn;
        for range in discards {
            self.overlay.add_discard(range, lsn.0);
        }
        for (page, patch) in patches {
            self.overlay.add_patch(page, patch, lsn.0);
        }
        self.ids.insert_entry(CommitIdEntry { id, digest, lsn });
        Ok(durability)
    }
}
