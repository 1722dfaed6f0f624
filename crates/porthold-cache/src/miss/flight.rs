//! One shared load for the concurrent misses on a page, and its installation (invariant 5).

use std::collections::hash_map::Entry;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use porthold_core::{Lsn, PageId, PageImage, Result};
use rustc_hash::FxHashMap;

use super::fetch::admit_wait;
use super::load::LoadPlan;
use crate::cache::State;

use crate::eviction::Placement;
use crate::frames::hash_image;
use crate::metrics::Counter;
use crate::{Cache, ReadOptions, ReadSource, Snapshot};

type LoadFuture = BoxFuture<'static, Result<PageImage>>;

struct Flight {
    id: u64,
    /// The LSN that the load may have to wait for.
    required_lsn: Lsn,
    is_waiting: bool,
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
    /// Returns the load of `page`, unless it may wait for a change that a read at `lsn` excludes.
    /// Also returns whether it waits for the page service. The caller must not drop the result while
    /// it holds the lock.
    fn join(&self, page: PageId, lsn: Lsn) -> Option<(Shared<LoadFuture>, bool)> {
        let flight = self.flights.get(&page).filter(|flight| flight.required_lsn <= lsn)?;
        Some((flight.future.upgrade()?, flight.is_waiting))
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
    ) -> Shared<LoadFuture> {
        state.pool.prefetch_install(plan.page);
        let id = state.flights.next_id;
        state.flights.next_id += 1;
        let (page, required_lsn, is_waiting) = (plan.page, plan.required_lsn, plan.is_waiting());
        let registration = Registration { cache: self.cache.clone(), page, id: Some(id) };
        let load = async move {
            let image = plan.load(&registration.cache.0).await?;
            registration.install(image, placement)
        };
        let future = load.boxed().shared();
        let weak_future = future.downgrade().expect("the future has not been polled");
        state
            .flights
            .flights
            .insert(page, Flight { id, required_lsn, is_waiting, future: weak_future });
        future
    }

    /// Starts a load of `page`, unless it is resident, is being loaded or would have to wait.
    pub(super) fn start_background_load(
        self,
        page: PageId,
        placement: Placement,
        options: ReadOptions,
    ) -> Option<Shared<LoadFuture>> {
        let shared = &self.cache.0;
        let state = &mut *shared.state.lock();
        if state.pool.find_current_frame(page).is_some()
            || state.flights.flights.contains_key(&page)
        {
            return None;
        }
        let plan = LoadPlan::new(shared, state, page, self.lsn, options);
        (!plan.is_waiting()).then(|| self.start_flight(state, plan, placement))
    }

    /// Plans a load of the newest version of a page that is not resident, if a load at this
    /// snapshot is too old to be cached. Most pages have not changed since, so it serves both.
    fn plan_newest_load(
        self,
        state: &mut State,
        page: PageId,
        options: ReadOptions,
    ) -> Option<LoadPlan> {
        if state.history.get_tail_floor(page) <= self.lsn {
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
        // The first attempt may use a load at another LSN. If that fails or does not cover this
        // snapshot, the second makes its own.
        let mut is_first_attempt = true;
        loop {
            let (future, is_joined, is_waiting) = {
                let state = &mut *shared.state.lock();
                let is_resident = state.pool.prepare_read(page);
                if is_resident
                    && let Some(page_lsn) = shared.frames.read(page, self.lsn, offset, output)
                {
                    return Ok(page_lsn);
                }
                if is_first_attempt
                    && let Some((future, is_waiting)) = state.flights.join(page, self.lsn)
                {
                    (future, true, is_waiting)
                } else {
                    let plan = (is_first_attempt && !is_resident)
                        .then(|| self.plan_newest_load(state, page, options))
                        .flatten()
                        .unwrap_or_else(|| LoadPlan::new(shared, state, page, self.lsn, options));

                    (self.start_flight(state, plan, placement), false, false)
                }
            };
            shared.metrics.add(Counter::Misses, usize::from(is_first_attempt));
            is_first_attempt = false;
            let image = if is_joined {
                shared.metrics.add(Counter::SharedMisses, 1);
                // Otherwise the readers of one popular page could hold every client connection.
                let _permit = is_waiting.then(|| admit_wait(shared)).transpose()?;
                let Ok(Ok(image)) =
                    Box::pin(tokio::time::timeout_at(options.deadline, future)).await
                else {
                    continue;
                };
                image
            } else {
                future.await?
            };
            if (image.page_lsn..=image.through_lsn).contains(&self.lsn) {
                output.copy_from_slice(&image.bytes[offset..offset + output.len()]);
                return Ok(image.page_lsn);
            }
        }
    }
}
