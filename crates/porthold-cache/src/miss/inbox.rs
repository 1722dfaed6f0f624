//! Carries the results of one read's loads to that read, with one wake-up for all.

use std::ops::Range;
use std::sync::Arc;
use std::task::Waker;

use porthold_core::{Error, Lsn, PageImage};
use smallvec::SmallVec;

use crate::sync::Mutex;

/// A miss that waits for a load.
pub(super) struct Waiter {
    pub(super) inbox: Arc<Inbox>,
    /// Identifies the miss to the owner of `inbox`.
    pub(super) miss_index: usize,
    pub(super) lsn: Lsn,
    /// The bytes of the load's image that the miss reads.
    pub(super) range: Range<usize>,
}

pub(super) enum Outcome<Bytes> {
    Read {
        page_lsn: Lsn,
        bytes: Bytes,
    },
    /// The load's image is not exact at the miss's LSN.
    OtherVersion,
    Failed(Box<Error>),
}

#[derive(Default)]
pub(super) struct Inbox(Mutex<InboxState>);

#[derive(Default)]
struct InboxState {
    /// Each with the index of its miss, and a range of `bytes`.
    outcomes: SmallVec<[(usize, Outcome<Range<usize>>); 5]>,
    /// Copies, because an image would keep its whole reply frame in memory while the read waits.
    bytes: SmallVec<[u8; 640]>,
    /// The owner is woken by this many outcomes, or by one that is not `Read`.
    awaited_count: usize,
    waker: Option<Waker>,
}

impl Waiter {
    pub(super) fn deliver_result(&self, result: Result<&PageImage, &Error>) {
        let mut state = self.inbox.0.lock();
        let outcome = match result {
            // Invariant 2.
            Ok(image) if (image.page_lsn..=image.through_lsn).contains(&self.lsn) => {
                let start = state.bytes.len();
                state.bytes.extend_from_slice(&image.bytes[self.range.clone()]);
                Outcome::Read { page_lsn: image.page_lsn, bytes: start..state.bytes.len() }
            }
            Ok(_) => Outcome::OtherVersion,
            Err(error) => Outcome::Failed(Box::new(error.clone())),
        };
        let is_due = state.outcomes.len() + 1 >= state.awaited_count
            || !matches!(outcome, Outcome::Read { .. });
        state.outcomes.push((self.miss_index, outcome));
        let waker = state.waker.take_if(|_| is_due);
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Inbox {
    /// Passes each new outcome and the index of its miss to `consume`, under the inbox's lock, and
    /// subtracts them from `pending_count`. `waker` is woken by the rest, or by `batch_length` more.
    pub(super) fn drain_outcomes(
        &self,
        waker: &Waker,
        pending_count: &mut usize,
        batch_length: usize,
        mut consume: impl FnMut(usize, Outcome<&[u8]>),
    ) {
        let state = &mut *self.0.lock();
        *pending_count -= state.outcomes.len();
        for (index, outcome) in state.outcomes.drain(..) {
            let outcome = match outcome {
                Outcome::Read { page_lsn, bytes } => {
                    Outcome::Read { page_lsn, bytes: &state.bytes[bytes] }
                }
                Outcome::OtherVersion => Outcome::OtherVersion,
                Outcome::Failed(error) => Outcome::Failed(error),
            };
            consume(index, outcome);
        }
        state.bytes.clear();
        state.awaited_count = batch_length.min(*pending_count);
        if *pending_count > 0 {
            state.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
        }
    }
}
