//! One shared load for the concurrent misses on a page, and its installation (invariant 5).

use std::collections::hash_map::Entry;
use std::future::ready;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use porthold_core::{Lsn, PageId, PageImage, Result};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::load::LoadPlan;
use super::sharing::{JoinPolicy, LoadTerms};
use crate::cache::{self, State};
use crate::eviction::Placement;
use crate::frames::hash_image;
use crate::metrics::Counter;
use crate::{Cache, ReadOptions};

type LoadFuture = BoxFuture<'static, Result<PageImage>>;

/// A load that any waiter drives, and that is cancelled only when the last waiter is. Dropping it
/// may take the state lock.
pub(super) type SharedLoad = Shared<LoadFuture>;

/// Returns a load that has already ended with `result`.
pub(super) fn create_finished_load(result: Result<PageImage>) -> SharedLoad {
    ready(result).boxed().shared()
}

struct Flight {
    id: u64,
    terms: LoadTerms,
    /// Whether the load is in the slab. It then has no `future` until a second miss joins it.
    is_in_slab: bool,
    future: Option<WeakShared<LoadFuture>>,
}

/// The newest load in progress for each page.
#[derive(Default)]
pub(crate) struct FlightTable {
    flights: FxHashMap<PageId, Flight>,
    /// By flight id, for the loads in the slab that were joined, replaced ones included.
    subscribers: FxHashMap<u64, oneshot::Sender<SharedLoad>>,
    next_id: u64,
}

impl FlightTable {
    pub(super) fn contains(&self, page: PageId) -> bool {
        self.flights.contains_key(&page)
    }

    /// Returns the load of `page`, unless `policy` forbids it or it may wait for a change that a read
    /// at `lsn` excludes. The caller must not drop the result while it holds the lock.
    pub(super) fn join(
        &mut self,
        page: PageId,
        lsn: Lsn,
        policy: JoinPolicy,
        options: ReadOptions,
    ) -> Option<(SharedLoad, LoadTerms)> {
        let Flight { id, terms, is_in_slab, future } = self.flights.get_mut(&page)?;
        if terms.required_lsn > lsn || !policy.allows_load(terms, options) {
            return None;
        }
        let load = future.as_ref().and_then(WeakShared::upgrade).or_else(|| {
            is_in_slab.then(|| {
                let (sender, receiver) = oneshot::channel::<SharedLoad>();
                self.subscribers.insert(*id, sender);
                let load = async { receiver.await.expect("each waiter holds the cache").await };
                let load = load.boxed().shared();
                *future = load.downgrade();
                load
            })
        })?;
        Some((load, *terms))
    }

    /// Returns the channel to the misses that joined `load` while it was in the slab.
    pub(super) fn take_subscriber(&mut self, load: &Load) -> Option<oneshot::Sender<SharedLoad>> {
        self.subscribers.remove(&load.flight_id?)
    }

    /// Ends the flight of `load`, unless it has none or a newer one has replaced it.
    pub(super) fn remove(&mut self, load: &Load) {
        if let Entry::Occupied(entry) = self.flights.entry(load.plan.page)
            && Some(entry.get().id) == load.flight_id
        {
            entry.remove();
        }
    }
}

/// A planned load. Under the hold of the lock that creates it, it must become a future or be set
/// aside for the slab.
pub(super) struct Load {
    pub(super) plan: LoadPlan,
    placement: Placement,
    /// `None` for a fragment, which is neither shared nor cached.
    flight_id: Option<u64>,
}

impl Load {
    /// Makes a load of a whole page the one that later misses join.
    pub(super) fn register(
        state: &mut State,
        plan: LoadPlan,
        placement: Placement,
        started_at: Instant,
    ) -> Self {
        let flight_id = plan.fragment.is_none().then(|| {
            let LoadPlan { page, required_lsn, options, .. } = plan;
            state.pool.prefetch_install(page);
            let id = state.flights.next_id;
            state.flights.next_id += 1;
            let is_waiting = plan.is_waiting();
            let terms = LoadTerms { page, required_lsn, is_waiting, options, started_at };
            let flight = Flight { id, terms, is_in_slab: true, future: None };
            state.flights.flights.insert(page, flight);
            id
        });
        Self { plan, placement, flight_id }
    }

    /// Returns a future that runs the load, from `start_at` if that is given.
    pub(super) fn into_future(
        self,
        cache: &Cache,
        state: &mut State,
        start_at: Option<Instant>,
    ) -> SharedLoad {
        let flight = state.flights.flights.get_mut(&self.plan.page);
        let flight = flight.filter(|flight| Some(flight.id) == self.flight_id);
        let mut registration = Registration { cache: cache.clone(), load: self };
        let future = async move {
            if let Some(start_at) = start_at {
                Box::pin(sleep_until(start_at)).await;
            }
            let image = registration.load.plan.load(&registration.cache.0).await?;
            Ok(registration.install(image))
        };
        let future = future.boxed().shared();
        if let Some(flight) = flight {
            (flight.is_in_slab, flight.future) = (false, future.downgrade());
        }
        future
    }

    /// Does the part of an install that needs no lock. Returns the `block_sum` of [`Self::install`].
    pub(super) fn prepare_install(&self, shared: &cache::Shared, image: &PageImage) -> Option<u64> {
        self.flight_id?;
        shared.frames.prefetch_bucket(self.plan.page);
        shared.config.shared_memory.is_some().then(|| hash_image(&image.bytes))
    }

    /// Ends the flight, and caches `image` if it can be brought up to replay's position. Does nothing
    /// for a fragment.
    pub(super) fn install(
        &self,
        cache: &Cache,
        state: &mut State,
        image: &mut PageImage,
        block_sum: Option<u64>,
    ) {
        if self.is_fragment() {
            return;
        }
        let (shared, page) = (&cache.0, self.plan.page);
        state.flights.remove(self);
        let Some(records) = state.history.list_records_after(page, image.through_lsn) else {
            return shared.metrics.add(Counter::UninstalledImages, 1);
        };
        // Waiters at later LSNs can use the image even if it gets no frame.
        let unchanged_lsn = records.first().map_or(Lsn(u64::MAX), |(lsn, _)| Lsn(lsn.0 - 1));
        image.through_lsn = unchanged_lsn.min(cache.visible_lsn());
        // A later record that cannot be applied does not invalidate the image itself.
        let redo = &*shared.services.redo;
        if let Err(error) = state.pool.install(image, block_sum, records, redo, self.placement) {
            tracing::warn!(%page, %error, "redo failed; the page is not cached");
        }
    }

    pub(super) fn is_fragment(&self) -> bool {
        self.plan.fragment.is_some()
    }
}

/// Removes a future's flight from the table when its load fails or is cancelled.
struct Registration {
    cache: Cache,
    load: Load,
}

impl Registration {
    fn install(mut self, mut image: PageImage) -> PageImage {
        let Self { cache, load } = &mut self;
        if !load.is_fragment() {
            let block_sum = load.prepare_install(&cache.0, &image);
            load.install(cache, &mut cache.0.state.lock(), &mut image, block_sum);
            load.flight_id = None;
        }
        image
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if self.load.flight_id.is_some() {
            self.cache.0.state.lock().flights.remove(&self.load);
        }
    }
}
