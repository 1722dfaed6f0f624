//! One shared load for the concurrent misses on a page, and its installation (invariant 5).

use std::collections::hash_map::Entry;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, Shared, WeakShared};
use porthold_core::{Lsn, PageId, PageImage, Result};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::load::LoadPlan;
use super::sharing::{JoinOutcome, JoinPolicy, LoadTerms, wait_for_shared_load};
use crate::cache::State;

use crate::eviction::Placement;
use crate::frames::hash_image;
use crate::metrics::Counter;
use crate::{Cache, ReadOptions, ReadSource, Snapshot};

type LoadFuture = BoxFuture<'static, Result<PageImage>>;

struct Flight {
    id: u64,
    terms: LoadTerms,
    /// Any waiter drives the load, which is cancelled only when the last waiter is.
    future: WeakShared<LoadFuture>,
}

/// The newest load in progress for each page.
#[derive(Default)]
pub(crate) struct FlightTable {
    flights: FxHashMap<PageId, Flight>,
    next_id: u64,
}

impl FlightTable {
    /// Returns the load of `page`, unless `policy` forbids it or it may wait for a change that a read
    /// at `lsn` excludes. The caller must not drop the result while it holds the lock.
    fn join(
        &self,
        page: PageId,
        lsn: Lsn,
        policy: JoinPolicy,
        options: ReadOptions,
    ) -> Option<(Shared<LoadFuture>, LoadTerms)> {
        let Flight { terms, future, .. } = self.flights.get(&page)?;
        let can_join = terms.required_lsn <= lsn && policy.allows_load(terms, options);
        can_join.then(|| Some((future.upgrade()?, *terms)))?
    }

    fn remove(&mut self, page: PageId, id: u64) {
        if let Entry::Occupied(entry) = self.flights.entry(page)
            && entry.get().id == id
        {
            entry.remove();
        }
    }
}

/// Removes a flight from the table when its load fails or is cancelled.
struct Registration {
    cache: Cache,
    page: PageId,
    id: Option<u64>,
}

impl Registration {
    /// Ends the flight, and caches `image` if it can be brought up to replay's position.
    fn install(mut self, mut image: PageImage, placement: Placement) -> Result<PageImage> {
        let shared = &self.cache.0;
        shared.frames.prefetch_bucket(self.page);
        let block_sum = shared.config.shared_memory.is_some().then(|| hash_image(&image.bytes));
        let state = &mut *shared.state.lock();
        state.flights.remove(self.page, self.id.take().expect("a flight ends once"));
        let Some(records) = state.history.list_records_after(self.page, image.through_lsn) else {
            shared.metrics.add(Counter::UninstalledImages, 1);
            return Ok(image);
        };
        // Waiters at later LSNs can use the image even if it gets no frame.
        let unchanged_lsn = records.first().map_or(Lsn(u64::MAX), |(lsn, _)| Lsn(lsn.0 - 1));
        image.through_lsn = unchanged_lsn.min(self.cache.visible_lsn());
        // A later record that cannot be applied does not invalidate the image itself.
        let redo = &*shared.services.redo;
        if let Err(error) = state.pool.install(&image, block_sum, records, redo, placement) {
            tracing::warn!(page = %self.page, %error, "redo failed; the page is not cached");
        }
        Ok(image)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.cache.0.state.lock().flights.remove(self.page, id);
        }
    }
}

impl Snapshot<'_> {
    fn start_flight(
        self,
        state: &mut State,
        plan: LoadPlan,
        placement: Placement,
        started_at: Instant,
    ) -> Shared<LoadFuture> {
        state.pool.prefetch_install(plan.page);
        let id = state.flights.next_id;
        state.flights.next_id += 1;
        let LoadPlan { page, required_lsn, options, .. } = plan;
        let terms =
            LoadTerms { page, required_lsn, is_waiting: plan.is_waiting(), options, started_at };
        let registration = Registration { cache: self.cache.clone(), page, id: Some(id) };
        let load = async move {
            let image = plan.load(&registration.cache.0).await?;
            registration.install(image, placement)
        };
        let future = load.boxed().shared();
        let weak_future = future.downgrade().expect("the future has not been polled");
        state.flights.flights.insert(page, Flight { id, terms, future: weak_future });
        future
    }

    /// Starts a load of `page`, unless it is resident, is being loaded or would have to wait.
    pub(super) fn start_background_load(
        self,
        page: PageId,
        placement: Placement,
        options: ReadOptions,
    ) -> Option<Shared<LoadFuture>> {
        let (shared, now) = (&self.cache.0, Instant::now());
        let state = &mut *shared.state.lock();
        if state.pool.find_current_frame(page).is_some()
            || state.flights.flights.contains_key(&page)
        {
            return None;
        }
        let plan = LoadPlan::new(shared, state, page, self.lsn, options);
        (!plan.is_waiting()).then(|| self.start_flight(state, plan, placement, now))
    }

    /// Plans a load of the newest version of a page that is not resident, if a load at this
    /// snapshot is too old to be cached. Most pages have not changed since, so it serves both.
    fn plan_newest_load(
        self,
        state: &mut State,
        page: PageId,
        options: ReadOptions,
    ) -> Option<LoadPlan> {
        if state.history.is_tail_complete(page, self.lsn) {
            return None;
        }
        let plan = LoadPlan::new(&self.cache.0, state, page, self.cache.visible_lsn(), options);
        (plan.predict_source() == ReadSource::Fetch).then_some(plan)
    }

    /// Reads a valid slice that the lock-free path did not find.
    pub(crate) async fn read_missing(
        self,
        page: PageId,
        offset: usize,
        output: &mut [u8],
        placement: Placement,
        options: ReadOptions,
    ) -> Result<Lsn> {
        let shared = &self.cache.0;
        // The first attempt may use a load at another LSN. If that does not cover this snapshot, the
        // last attempt makes its own.
        let mut policy = JoinPolicy::Any;
        loop {
            let is_first_attempt = policy == JoinPolicy::Any;
            let source = {
                let now = Instant::now();
                let state = &mut *shared.state.lock();
                let is_resident = state.pool.prepare_read(page);
                if is_resident
                    && let Some(page_lsn) = shared.frames.read(page, self.lsn, offset, output)
                {
                    return Ok(page_lsn);
                }
                if let Some((future, terms)) = state.flights.join(page, self.lsn, policy, options) {
                    Either::Left((future, Some(terms)))
                } else {
                    let mut plan = LoadPlan::new(shared, state, page, self.lsn, options);
                    if plan.choose_fragment(shared, state, offset..offset + output.len(), now) {
                        Either::Right(plan)
                    } else {
                        let plan = (is_first_attempt && !is_resident)
                            .then(|| self.plan_newest_load(state, page, options))
                            .flatten()
                            .unwrap_or(plan);
                        Either::Left((self.start_flight(state, plan, placement, now), None))
                    }
                }
            };
            shared.metrics.add(Counter::Misses, usize::from(is_first_attempt));
            let (future, joined_terms) = match source {
                Either::Left(flight) => flight,
                Either::Right(plan) => {
                    shared.metrics.add(Counter::FragmentLoads, 1);
                    let fragment = Box::pin(plan.load(shared)).await?;
                    output.copy_from_slice(&fragment.bytes);
                    return Ok(fragment.page_lsn);
                }
            };
            let image = if let Some(terms) = joined_terms {
                shared.metrics.add(Counter::SharedMisses, usize::from(is_first_attempt));
                // Boxing the rare path keeps the future of an ordinary miss small.
                match Box::pin(wait_for_shared_load(shared, future, terms, options)).await? {
                    JoinOutcome::Loaded(image) => image,
                    JoinOutcome::Retry(next_policy) => {
                        policy = next_policy;
                        continue;
                    }
                }
            } else {
                future.await?
            };
            if (image.page_lsn..=image.through_lsn).contains(&self.lsn) {
                output.copy_from_slice(&image.bytes[offset..offset + output.len()]);
                return Ok(image.page_lsn);
            }
            policy = JoinPolicy::Never;
        }
    }
}
