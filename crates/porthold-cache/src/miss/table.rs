//! The loads in progress, and the misses that wait for them. Runs under the cache's lock.
//!
//! A request is not cancelled with its read. A load that has lost every waiter takes the replies in
//! flight, and is installed if they complete it, but sends nothing more.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use porthold_core::metrics::Registry;
use porthold_core::{
    Error, Lsn, PageId, Priority, Result, prefetch_line, prefetch_line_for_write, prefetch_value,
};
use slab::Slab;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::build::LoadParts;
use super::congestion::Congestion;
use super::copy_deadlines::CopyDeadlines;
use super::entry::{Entry, RequestList, Tag};
use super::inbox::{Waiter, Waiters};
use super::limits::LoadLimits;
use super::load::{Reply, Request};
use super::plan::LoadPlan;
use crate::context::CacheContext;
use crate::hash::hash_to_index;
use crate::history::History;
use crate::metrics::get_stripe_index;

const SLAB_COUNT: usize = 32;
/// A thread with more loads prefetches only some of them.
const ADDRESSES_PER_SLAB: usize = 512;
const BUCKET_COUNT: usize = 4096;

/// Identifies a waiter until it is removed or its load ends.
#[derive(Clone, Copy)]
pub(crate) struct WaiterKey {
    tag: Tag,
    /// `None` for the miss that started the load.
    joined_index: Option<usize>,
}

type Bucket = SmallVec<[(PageId, Tag); 1]>;

/// Where a table keeps its loads, so that a thread can prefetch them before it takes the cache's lock. A
/// wrong address costs time, not correctness.
pub(crate) struct LoadAddresses {
    buckets: usize,
    /// By slab and key.
    entries: Vec<[EntryAddresses; ADDRESSES_PER_SLAB]>,
}

#[derive(Default)]
struct EntryAddresses {
    entry: AtomicUsize,
    /// Of the pointer to it in its slab.
    slot: AtomicUsize,
}

impl LoadAddresses {
    /// Starts loading what starting or ending a load of `page` writes.
    #[inline]
    pub(crate) fn prefetch_bucket(&self, page: PageId) {
        let address = self.buckets + select_bucket(page) * size_of::<Bucket>();
        prefetch_line_for_write(std::ptr::without_provenance::<Bucket>(address));
    }

    /// Starts loading what [`LoadTable::handle_reply`] reads for each of `tags`.
    #[inline]
    pub(crate) fn prefetch_loads(&self, tags: impl Iterator<Item = Tag> + Clone) {
        tags.clone().for_each(|tag| prefetch_line(self.get_entry_addresses(tag)));
        for tag in tags {
            let EntryAddresses { entry, slot } = self.get_entry_addresses(tag);
            prefetch_line(std::ptr::without_provenance::<u8>(slot.load(Relaxed)));
            prefetch_value(std::ptr::without_provenance::<Entry>(entry.load(Relaxed)));
        }
    }

    #[inline]
    fn get_entry_addresses(&self, tag: Tag) -> &EntryAddresses {
        let (slab_index, key) = locate_entry(tag);
        &self.entries[slab_index][key % ADDRESSES_PER_SLAB]
    }
}

pub(crate) struct LoadTable {
    /// One for each thread, which so reuses its own cache lines and not those of another's last load.
    slabs: [CachePadded<Slab<Box<Entry>>>; SLAB_COUNT],
    /// The newest load of each whole page, which later misses join. A `HashMap` cannot be prefetched.
    buckets: Vec<Bucket>,
    pub(crate) addresses: Arc<LoadAddresses>,
    sequence_number: u32,
    pub(crate) limits: LoadLimits,
    pub(crate) congestion: Congestion,
    pub(crate) copy_deadlines: CopyDeadlines,
    /// The lowest position of the page service that a load has found too low.
    pub(crate) lowest_applied_lsn: Option<Lsn>,
}

/// Returns the index of the slab of `tag`, and its key there.
fn locate_entry(tag: Tag) -> (usize, usize) {
    (tag as usize % SLAB_COUNT, tag as u32 as usize / SLAB_COUNT)
}

/// Adjacent pages share cache lines, which other cores have usually written last.
fn select_bucket(page: PageId) -> usize {
    hash_to_index(PageId(page.0 / 8), BUCKET_COUNT) ^ (page.0 % 8) as usize
}

impl LoadTable {
    pub(crate) fn new(shard_count: u32) -> Self {
        let buckets = vec![Bucket::new(); BUCKET_COUNT];
        let entries =
            (0..SLAB_COUNT).map(|_| std::array::from_fn(|_| EntryAddresses::default())).collect();
        let addresses = LoadAddresses { buckets: buckets.as_ptr().addr(), entries };
        Self {
            slabs: Default::default(),
            buckets,
            addresses: Arc::new(addresses),
            sequence_number: 0,
            limits: LoadLimits::new(shard_count),
            congestion: Congestion::new(),
            copy_deadlines: CopyDeadlines::default(),
            lowest_applied_lsn: None,
        }
    }

    /// Starts loading the counters that every load changes. Another core has usually written them last,
    /// and each would otherwise be a wait of its own.
    #[inline]
    pub(crate) fn prefetch_counters(&self) {
        prefetch_line_for_write(&self.sequence_number);
        prefetch_line_for_write(&self.congestion);
        self.limits.prefetch_counters();
    }

    pub(crate) fn find_load(&self, page: PageId) -> Option<&Entry> {
        let &(_, tag) = self.buckets[select_bucket(page)].iter().find(|it| it.0 == page)?;
        let (slab_index, key) = locate_entry(tag);
        Some(&self.slabs[slab_index][key])
    }

    /// Returns the longest time that one of a few loads, of `priority` or a higher one, has waited for the
    /// services. Loads that wait for the page service to catch up are left out.
    pub(crate) fn sample_pending_time(&self, priority: Priority, now: Instant) -> Duration {
        const SAMPLE_LENGTH: usize = 32;
        let entries = self
            .slabs
            .iter()
            .flat_map(|slab| slab.iter())
            .map(|(_, entry)| entry)
            .take(SAMPLE_LENGTH);
        entries
            .filter(|entry| !entry.is_waiting && entry.load.plan.options.priority <= priority)
            .map(|entry| entry.subtract_copy_time(now - entry.started_at))
            .max()
            .unwrap_or_default()
    }

    /// Runs `change` on a load that is still in progress. Meanwhile `limits` leaves that load out.
    #[inline(always)]
    fn update_entry<T>(
        &mut self,
        tag: Tag,
        change: impl FnOnce(&mut Entry, &mut LoadLimits, &mut Congestion) -> T,
    ) -> Option<T> {
        let (slab_index, key) = locate_entry(tag);
        let entry = self.slabs[slab_index].get_mut(key).filter(|entry| entry.tag == tag)?;
        self.limits.add_cost(entry.get_cost(), -1);
        let old_deadline = entry.load.get_copy_deadline();
        let output = change(entry, &mut self.limits, &mut self.congestion);
        let deadline = entry.load.get_copy_deadline();
        self.copy_deadlines.replace_deadline(tag, &mut entry.deadline_key, old_deadline, deadline);
        self.limits.add_cost(entry.get_cost(), 1);
        Some(output)
    }

    /// Registers the load of `entry`, under the hold of the lock that planned it, and adds its first requests.
    #[inline(always)]
    pub(crate) fn start_load(
        &mut self,
        context: &CacheContext,
        mut entry: Box<Entry>,
        now: Instant,
        requests: &mut RequestList,
    ) -> Result<WaiterKey> {
        let LoadPlan { page, applied_lsn, .. } = entry.load.plan;
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let slab_index = get_stripe_index() % SLAB_COUNT;
        let slot = self.slabs[slab_index].vacant_entry();
        let tag =
            u64::from(self.sequence_number) << 32 | (slot.key() * SLAB_COUNT + slab_index) as u64;
        entry.tag = tag;
        entry.admit_plan(context, &self.limits)?;
        if !entry.load.plan.is_service_ready() {
            self.lowest_applied_lsn = self.lowest_applied_lsn.into_iter().chain(applied_lsn).min();
        }
        entry.collect_requests(context, &mut self.limits, now, requests)?;
        if entry.load.is_complete() {
            requests.push((tag, Request::Completion));
        }
        if !entry.load.plan.is_fragment(context) {
            let bucket = &mut self.buckets[select_bucket(page)];
            match bucket.iter_mut().find(|it| it.0 == page) {
                Some((_, newest_tag)) => *newest_tag = tag,
                None => bucket.push((page, tag)),
            }
        }
        self.limits.add_cost(entry.get_cost(), 1);
        let deadline = entry.load.get_copy_deadline();
        self.copy_deadlines.replace_deadline(tag, &mut entry.deadline_key, None, deadline);
        let addresses = self.addresses.get_entry_addresses(tag);
        addresses.entry.store(std::ptr::from_ref(&*entry).addr(), Relaxed);
        addresses.slot.store(std::ptr::from_ref(slot.insert(entry)).addr(), Relaxed);
        Ok(WaiterKey { tag, joined_index: None })
    }

    /// Passes `reply` to its load, if that is still in progress. If the load is now complete, its parts go
    /// to `take_load`. After that, or after an error, the caller calls [`Self::remove_load`].
    #[inline(always)]
    pub(crate) fn handle_reply(
        &mut self,
        context: &CacheContext,
        history: &History,
        (tag, reply): (Tag, Reply),
        now: Instant,
        requests: &mut RequestList,
        take_load: impl FnOnce(LoadParts, &Waiters),
    ) -> Result<()> {
        let result = self.update_entry(tag, |entry, limits, congestion| {
            if let Reply::Image(result) = &reply {
                entry.record_fetch(result.is_ok(), limits, congestion, now);
            }
            entry.waiters.is_plan_outdated = entry.load.is_plan_outdated(&reply, now);
            let is_records = matches!(reply, Reply::Records(_));
            let is_awaited = entry.load.handle_reply(context, history, reply, now);
            if !matches!(is_awaited, Ok(false)) {
                entry.wait_timer.finish_wait(is_records, now, &mut entry.waiters.waits);
            }
            if is_awaited? && !entry.load.is_complete() {
                entry.collect_requests(context, limits, now, requests)?;
            }
            if let Some(parts) = entry.load.take_parts() {
                take_load(parts, &entry.waiters);
            }
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    pub(crate) fn contains_load(&self, tag: Tag) -> bool {
        let (slab_index, key) = locate_entry(tag);
        self.slabs[slab_index].get(key).is_some_and(|entry| entry.tag == tag)
    }

    /// Ends every load, so that its replies are ignored, and returns their waiters.
    pub(crate) fn remove_all_loads(&mut self) -> Vec<Waiters> {
        let entries = self.slabs.iter().flat_map(|slab| slab.iter());
        let tags: Vec<_> = entries.map(|(_, entry)| entry.tag).collect();
        tags.into_iter().filter_map(|tag| Some(self.remove_load(tag)?.waiters)).collect()
    }

    /// Ends a load if it is in progress, and returns its entry, to drop outside the lock.
    pub(crate) fn remove_load(&mut self, tag: Tag) -> Option<Box<Entry>> {
        if !self.contains_load(tag) {
            return None;
        }
        let (slab_index, key) = locate_entry(tag);
        let mut entry = self.slabs[slab_index].remove(key);
        let deadline = entry.load.get_copy_deadline();
        self.copy_deadlines.replace_deadline(tag, &mut entry.deadline_key, deadline, None);
        self.limits.add_cost(entry.get_cost(), -1);
        let bucket = &mut self.buckets[select_bucket(entry.load.plan.page)];
        if let Some(index) = bucket.iter().position(|it| it.1 == tag) {
            bucket.swap_remove(index);
        }
        // Otherwise every bucket would end up on the heap, which the prefetch does not reach.
        if bucket.spilled() {
            bucket.shrink_to_fit();
        }
        Some(entry)
    }

    /// Adds `waiter` to a load that [`Self::find_load`] has just returned.
    pub(crate) fn join_load(
        &mut self,
        context: &CacheContext,
        tag: Tag,
        waiter: Waiter,
        now: Instant,
    ) -> Result<WaiterKey> {
        if let Some((true, shard_index)) =
            self.update_entry(tag, |entry, _, _| (entry.is_waiting, entry.shard_index))
        {
            self.limits.admit_wait(context, shard_index, now)?;
        }
        let joined_index =
            self.update_entry(tag, |entry, _, _| entry.waiters.joined.insert(waiter));
        Ok(WaiterKey { tag, joined_index })
    }

    /// Removes a waiter. Returns false if its load has ended, so that it gets an outcome.
    pub(crate) fn remove_waiter(&mut self, key: WaiterKey) -> bool {
        let waiter = self.update_entry(key.tag, |entry, _, _| match key.joined_index {
            Some(index) => entry.waiters.joined.try_remove(index),
            None => entry.waiters.first.take(),
        });
        waiter.is_some()
    }

    /// Returns the error of a waiter whose deadline passes at `now`, if its load is in progress.
    pub(crate) fn describe_timeout(
        &self,
        context: &CacheContext,
        key: WaiterKey,
        now: Instant,
    ) -> Option<Error> {
        let (slab_index, slab_key) = locate_entry(key.tag);
        let entry = self.slabs[slab_index].get(slab_key).filter(|entry| entry.tag == key.tag)?;
        Some(entry.describe_timeout(context, now))
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        let load_count: usize = self.slabs.iter().map(|slab| slab.len()).sum();
        let limits = &self.limits;
        registry.add_gauge("cache_loads_in_progress", "Pages that are being loaded.", load_count);
        registry.add_gauge("cache_fetches_in_flight", "Unanswered fetches.", limits.fetch_count);
        registry.add_gauge(
            "cache_fetches_waiting",
            "Fetches that wait for the page service to apply an LSN.",
            limits.wait_count,
        );
        registry.add_gauge(
            "cache_waiting_misses",
            "Misses that wait for a load.",
            limits.waiter_count,
        );
    }
}
