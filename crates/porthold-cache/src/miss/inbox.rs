//! Carries the results of one read's loads to that read, with one wake-up for all.

use std::ops::Range;
use std::sync::Arc;
use std::task::Waker;

use porthold_core::{Error, Lsn, PageImage, Result};
use slab::Slab;
use smallvec::SmallVec;

use super::waits::SourceWaits;
use crate::sync::Mutex;

/// A miss that waits for a load.
pub(crate) struct Waiter {
    pub(crate) inbox: Arc<Mutex<Inbox>>,
    /// Identifies the miss to the owner of `inbox`.
    pub(crate) miss_index: usize,
    pub(crate) lsn: Lsn,
    /// The bytes of the load's image that the miss reads.
    pub(crate) range: Range<usize>,
}

pub(crate) enum Outcome {
    /// The page's LSN, and the offset of the miss's copy in [`Inbox::bytes`].
    Read(Lsn, usize),
    /// The load's image is not exact at the miss's LSN.
    OtherVersion,
    /// The load was planned for a position that the page service no longer has.
    OutdatedPlan,
    Failed(Box<Error>),
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Each with the index of its miss.
    pub(crate) outcomes: SmallVec<[(usize, Outcome); 5]>,
    /// Copies, because an image would keep its whole reply frame in memory while the read waits.
    pub(crate) bytes: SmallVec<[u8; 640]>,
    /// The owner is woken by this many outcomes, or by one that is not `Read`.
    pub(crate) awaited_count: usize,
    pub(crate) waker: Option<Waker>,
    pub(crate) waits: SourceWaits,
}

impl Waiter {
    fn deliver_result(&self, result: Result<&PageImage, &Error>, waiters: &Waiters) {
        let mut inbox = self.inbox.lock();
        inbox.waits.merge_waits(&waiters.waits);
        let outcome = match result {
            // Invariant 2.
            Ok(image) if (image.page_lsn..=image.through_lsn).contains(&self.lsn) => {
                inbox.bytes.extend_from_slice(&image.bytes[self.range.clone()]);
                Outcome::Read(image.page_lsn, inbox.bytes.len() - self.range.len())
            }
            Ok(_) => Outcome::OtherVersion,
            Err(_) if waiters.is_plan_outdated => Outcome::OutdatedPlan,
            Err(error) => Outcome::Failed(Box::new(error.clone())),
        };
        let is_due = inbox.outcomes.len() + 1 >= inbox.awaited_count
            || !matches!(outcome, Outcome::Read(..));
        inbox.outcomes.push((self.miss_index, outcome));
        let waker = inbox.waker.take_if(|_| is_due);
        drop(inbox);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}

/// The misses that wait for one load.
#[derive(Default)]
pub(crate) struct Waiters {
    pub(crate) first: Option<Waiter>,
    pub(super) joined: Slab<Waiter>,
    /// Whether they plan again instead of taking the load's error.
    pub(super) is_plan_outdated: bool,
    /// What the load has waited for.
    pub(crate) waits: SourceWaits,
}

impl Waiters {
    pub(super) fn is_empty(&self) -> bool {
        self.first.is_none() && self.joined.is_empty()
    }

    /// Returns the address that [`Self::deliver_result`] usually writes, to prefetch.
    #[inline]
    pub(crate) fn locate_inbox(&self) -> *const Mutex<Inbox> {
        self.first.as_ref().map_or(std::ptr::null(), |waiter| Arc::as_ptr(&waiter.inbox))
    }

    /// The caller must not hold the cache's lock.
    pub(crate) fn deliver_result(&self, result: Result<&PageImage, &Error>) {
        let joined = self.joined.iter().map(|(_, waiter)| waiter);
        for waiter in self.first.iter().chain(joined) {
            waiter.deliver_result(result, self);
        }
    }
}
