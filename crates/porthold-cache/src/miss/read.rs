//! Serves the misses of one read: registers them all with one hold of the state lock, and waits.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};

use futures::StreamExt;
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesUnordered;
use porthold_core::{Lsn, PageId, Result};
use tokio::time::Instant;

use super::flight::{Load, SharedLoad};
use super::inbox::{Inbox, Outcome, Selection};
use super::load::LoadPlan;
use super::sharing::{JoinOutcome, JoinPolicy, LoadTerms, wait_for_shared_load};
use super::slab::{Fetch, FetchList};
use crate::cache::State;
use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::{ReadOptions, ReadSource, Snapshot};

/// The most misses that one hold of the state lock registers.
pub(crate) const MAX_BATCH_MISSES: usize = 32;

/// A valid slice that the lock-free path did not find, and the buffers for its result.
pub(crate) struct Miss<'a> {
    pub(crate) page: PageId,
    pub(crate) offset: usize,
    pub(crate) output: &'a mut [u8],
    pub(crate) page_lsn: &'a mut Lsn,
}

impl Miss<'_> {
    fn fill_output(&mut self, page_lsn: Lsn, bytes: &[u8]) {
        self.output.copy_from_slice(bytes);
        *self.page_lsn = page_lsn;
    }
}

fn take_miss<'a>(misses: &mut [Option<Miss<'a>>], index: usize) -> Miss<'a> {
    misses[index].take().expect("a miss has one wait")
}

/// What one attempt of a miss found under the lock.
enum Attempt {
    Hit,
    Joined(Wait),
    Started(Load, Selection),
}

/// A miss's wait for a load that is a future.
struct Wait {
    load: SharedLoad,
    selection: Selection,
    /// Set if another miss started the load.
    joined_terms: Option<LoadTerms>,
}

/// The parameters that the misses of one read have in common.
#[derive(Clone, Copy)]
pub(crate) struct MissReader<'a> {
    pub(crate) snapshot: Snapshot<'a>,
    pub(crate) placement: Placement,
    pub(crate) options: ReadOptions,
}

impl MissReader<'_> {
    /// Serves at most [`MAX_BATCH_MISSES`] `misses`, each of which must be `Some`. Cancel safe.
    pub(crate) async fn read_misses(self, misses: &mut [Option<Miss<'_>>]) -> Result<()> {
        let (inbox, waits) = self.start_misses(misses);
        // This makes one allocation, or none if every miss is in the slab.
        let waits = try_join_all(
            waits.into_iter().map(|(index, wait)| self.finish_miss(take_miss(misses, index), wait)),
        );
        try_join(waits, self.receive_results(inbox, misses)).await.map(drop)
    }

    /// Serves the `misses` that went to the slab.
    async fn receive_results(
        self,
        mut inbox: Option<Arc<Inbox>>,
        misses: &mut [Option<Miss<'_>>],
    ) -> Result<()> {
        // Most reads need no future, and the set allocates.
        let mut waits = None::<FuturesUnordered<_>>;
        poll_fn(|context| {
            inbox.take_if(|inbox| {
                inbox.drain_results(context.waker(), |results| {
                    for (index, outcome) in results.outcomes.drain(..) {
                        match outcome {
                            Outcome::Read { page_lsn, offset } => {
                                let miss = misses[index].as_mut().expect("a miss has one outcome");
                                let length = miss.output.len();
                                miss.fill_output(page_lsn, &results.bytes[offset..][..length]);
                            }
                            Outcome::Unfinished(load, selection) => {
                                let wait = Wait { load, selection, joined_terms: None };
                                let wait = self.finish_miss(take_miss(misses, index), wait);
                                waits.get_or_insert_default().push(wait);
                            }
                        }
                    }
                })
            });
            while let Some(waits) = &mut waits
                && let Some(result) = ready!(waits.poll_next_unpin(context))
            {
                result?;
            }
            if inbox.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) }
        })
        .await
    }

    /// Makes the first attempt of each miss. Returns the inbox of those that went to the slab, and
    /// the others' waits with their indexes.
    fn start_misses(
        self,
        misses: &mut [Option<Miss<'_>>],
    ) -> (Option<Arc<Inbox>>, Vec<(usize, Wait)>) {
        let (cache, now) = (self.snapshot.cache, Instant::now());
        let shared = &*cache.0;
        let may_use_slab = shared.fetches.is_supported() && now < self.options.deadline;
        let (mut fetches, mut waits) = (FetchList::new(), Vec::new());
        let mut state = shared.state.lock();
        // Otherwise each miss would wait for memory in turn.
        misses.iter().flatten().for_each(|miss| state.history.prefetch_page(miss.page));
        for (miss_index, miss) in misses.iter_mut().enumerate() {
            let miss = miss.as_mut().expect("no miss has begun");
            match self.begin_attempt(&mut state, miss, JoinPolicy::Any, now) {
                Attempt::Hit => {}
                Attempt::Joined(wait) => waits.push((miss_index, wait)),
                Attempt::Started(load, selection) => {
                    if may_use_slab && load.plan.is_single_fetch(shared) {
                        fetches.push(Fetch { load, selection, miss_index });
                    } else {
                        waits.push((miss_index, self.start_future(&mut state, load, selection)));
                    }
                }
            }
        }
        drop(state);
        let inbox =
            (!fetches.is_empty()).then(|| shared.fetches.start_fetches(cache, &mut fetches, now));
        (inbox, waits)
    }

    fn start_future(self, state: &mut State, load: Load, selection: Selection) -> Wait {
        let load = load.into_future(self.snapshot.cache, state, None);
        Wait { load, selection, joined_terms: None }
    }

    /// The first attempt, which has [`JoinPolicy::Any`], may use a load at another LSN. If that does
    /// not cover the snapshot, the last attempt makes its own.
    fn begin_attempt(
        self,
        state: &mut State,
        miss: &mut Miss<'_>,
        policy: JoinPolicy,
        now: Instant,
    ) -> Attempt {
        let Self { snapshot: Snapshot { cache, lsn }, placement, options } = self;
        let (shared, page, is_first_attempt) = (&*cache.0, miss.page, policy == JoinPolicy::Any);
        let is_resident = state.pool.prepare_read(page);
        if is_resident
            && let Some(page_lsn) = shared.frames.read(page, lsn, miss.offset, miss.output)
        {
            *miss.page_lsn = page_lsn;
            return Attempt::Hit;
        }
        shared.metrics.add(Counter::Misses, usize::from(is_first_attempt));
        let mut selection = Selection { lsn, range: miss.offset..miss.offset + miss.output.len() };
        if let Some((load, terms)) = state.flights.join(page, lsn, policy, options) {
            shared.metrics.add(Counter::SharedMisses, usize::from(is_first_attempt));
            return Attempt::Joined(Wait { load, selection, joined_terms: Some(terms) });
        }
        let mut plan = LoadPlan::new(shared, state, page, lsn, options);
        if plan.choose_fragment(shared, state, selection.range.clone(), now) {
            shared.metrics.add(Counter::FragmentLoads, 1);
            selection.range = 0..miss.output.len();
        } else if is_first_attempt
            && !is_resident
            && let Some(newest_plan) = self.plan_newest_load(state, page)
        {
            plan = newest_plan;
        }
        Attempt::Started(Load::register(state, plan, placement, now), selection)
    }

    /// Plans a load of the newest version of a page that is not resident, if a load at this
    /// snapshot is too old to be cached. Most pages have not changed since, so it serves both.
    fn plan_newest_load(self, state: &mut State, page: PageId) -> Option<LoadPlan> {
        let Snapshot { cache, lsn } = self.snapshot;
        if state.history.is_tail_complete(page, lsn) {
            return None;
        }
        let plan = LoadPlan::new(&cache.0, state, page, cache.visible_lsn(), self.options);
        (plan.predict_source() == ReadSource::Fetch).then_some(plan)
    }

    /// Completes `wait`, and makes any further attempts that `miss` needs.
    async fn finish_miss(self, mut miss: Miss<'_>, mut wait: Wait) -> Result<()> {
        let shared = &*self.snapshot.cache.0;
        loop {
            let outcome = match wait.joined_terms {
                Some(terms) => wait_for_shared_load(shared, wait.load, terms, self.options).await?,
                None => JoinOutcome::Loaded(wait.load.await?),
            };
            let policy = match outcome {
                JoinOutcome::Retry(policy) => policy,
                JoinOutcome::Loaded(image) => match wait.selection.select_bytes(&image) {
                    Some(bytes) => {
                        miss.fill_output(image.page_lsn, bytes);
                        return Ok(());
                    }
                    None => JoinPolicy::Never,
                },
            };
            let now = Instant::now();
            let state = &mut *shared.state.lock();
            wait = match self.begin_attempt(state, &mut miss, policy, now) {
                Attempt::Hit => return Ok(()),
                Attempt::Joined(wait) => wait,
                Attempt::Started(load, selection) => self.start_future(state, load, selection),
            };
        }
    }
}
