//! Carries the results of one read's fetches in the slab to that read, with one wake-up for all.

use std::ops::Range;
use std::task::Waker;

use porthold_core::{Lsn, PageImage};
use smallvec::SmallVec;

use super::flight::SharedLoad;
use crate::sync::Mutex;

/// The bytes of a load's image that a miss reads, and the LSN at which it reads them.
#[derive(Clone)]
pub(super) struct Selection {
    pub(super) lsn: Lsn,
    pub(super) range: Range<usize>,
}

impl Selection {
    /// Returns `None` unless `image` is exact at `lsn` (invariant 2).
    pub(super) fn select_bytes<'a>(&self, image: &'a PageImage) -> Option<&'a [u8]> {
        let is_exact = (image.page_lsn..=image.through_lsn).contains(&self.lsn);
        is_exact.then(|| &image.bytes[self.range.clone()])
    }
}

type SliceBytes = SmallVec<[u8; 1024]>;

pub(super) enum Outcome {
    /// The miss is served by the bytes in [`Results::bytes`] from `offset`.
    Read { page_lsn: Lsn, offset: usize },
    /// The load failed, is being retried or gave an image for another LSN.
    Unfinished(SharedLoad, Selection),
}

#[derive(Default)]
pub(super) struct Results {
    /// Each with the index of its miss.
    pub(super) outcomes: SmallVec<[(usize, Outcome); 5]>,
    /// Copies, because an image would keep its whole reply frame in memory while the read waits.
    pub(super) bytes: SliceBytes,
}

pub(super) struct Inbox(Mutex<InboxState>);

struct InboxState {
    results: Results,
    pending_count: usize,
    waker: Option<Waker>,
}

impl Inbox {
    pub(super) fn new(pending_count: usize) -> Self {
        Self(Mutex::new(InboxState { results: Results::default(), pending_count, waker: None }))
    }

    /// Serves the miss at `index`. Wakes the read if no other fetch is pending.
    pub(super) fn push_bytes(&self, index: usize, page_lsn: Lsn, bytes: &[u8]) {
        self.push_outcome(index, |output| {
            let offset = output.len();
            output.extend_from_slice(bytes);
            Outcome::Read { page_lsn, offset }
        });
    }

    /// Leaves the miss at `index` to the read, and wakes it.
    pub(super) fn push_load(&self, index: usize, load: SharedLoad, selection: Selection) {
        self.push_outcome(index, |_| Outcome::Unfinished(load, selection));
    }

    fn push_outcome(&self, index: usize, create_outcome: impl FnOnce(&mut SliceBytes) -> Outcome) {
        let mut state = self.0.lock();
        let outcome = create_outcome(&mut state.results.bytes);
        state.pending_count -= 1;
        let is_due = state.pending_count == 0 || matches!(outcome, Outcome::Unfinished(..));
        state.results.outcomes.push((index, outcome));
        let waker = state.waker.take_if(|_| is_due);
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Passes the new results to `consume`, under the inbox's lock. Returns whether they are the
    /// last, and registers `waker` if not.
    pub(super) fn drain_results(&self, waker: &Waker, consume: impl FnOnce(&mut Results)) -> bool {
        let state = &mut *self.0.lock();
        consume(&mut state.results);
        state.results.outcomes.clear();
        state.results.bytes.clear();
        if state.pending_count > 0 {
            state.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
        }
        state.pending_count == 0
    }
}
