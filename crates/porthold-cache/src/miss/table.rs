//! The loads in progress, and the misses that wait for them. Runs under the cache's lock.
//!
//! A request is not cancelled with its read. A load that has lost every waiter takes the replies in
//! flight, and is installed if they complete it, but sends nothing more.

use std::collections::{BTreeMap, hash_map};

use porthold_core::{Error, Lsn, PageId, Priority, Result};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::admission::{LoadUsage, Usage};
use super::congestion::Congestion;
use super::inbox::Waiter;
use super::load::{Load, LoadParts, LoadPlan, Reply, Request, describe_timeout};
use crate::cache::Shared;
use crate::eviction::Placement;
use crate::frames::prefetch_line;
use crate::metrics::Counter;

/// A sequence number in the high half and the slab index in the low half, so that a late or repeated
/// reply matches no later load.
pub(super) type Tag = u64;

/// Requests to send once the lock is released.
pub(super) type RequestList = SmallVec<[(Tag, Request); 8]>;

/// Identifies a waiter until it is removed or its load ends.
#[derive(Clone, Copy)]
pub(super) struct WaiterKey {
    tag: Tag,
    /// `None` for the miss that started the load.
    joined_index: Option<usize>,
}

#[derive(Default)]
pub(super) struct Waiters {
    pub(super) first: Option<Waiter>,
    pub(super) joined: Option<Box<Slab<Waiter>>>,
}

pub(super) struct Entry {
    pub(super) tag: Tag,
    pub(super) load: Load,
    pub(super) started_at: Instant,
    placement: Placement,
    waiters: Waiters,
    usage: LoadUsage,
    is_fetching: bool,
    /// Whether the time from `started_at` to the next image is the latency of one fetch.
    is_latency_sample: bool,
}

pub(crate) struct LoadTable {
    /// Boxed, so that a thread reuses its own cache lines and not those of another's last load.
    entries: Slab<Box<Entry>>,
    /// The newest load of each whole page, which later misses join.
    tags_by_page: FxHashMap<PageId, Tag>,
    sequence_number: u32,
    pub(super) usage: Usage,
    waiter_count: usize,
    fetch_count: usize,
    pub(crate) congestion: Congestion,
    /// The lowest position of the page service that a load has found too low.
    pub(crate) lowest_applied_lsn: Option<Lsn>,
}

fn find_entry(entries: &mut Slab<Box<Entry>>, tag: Tag) -> Option<&mut Entry> {
    entries.get_mut(tag as u32 as usize).map(Box::as_mut).filter(|entry| entry.tag == tag)
}

impl LoadTable {
    pub(crate) fn new(shard_count: u32) -> Self {
        Self {
            entries: Slab::new(),
            tags_by_page: FxHashMap::default(),
            sequence_number: 0,
            usage: Usage::new(shard_count),
            waiter_count: 0,
            fetch_count: 0,
            congestion: Congestion::new(),
            lowest_applied_lsn: None,
        }
    }

    /// Starts loading what [`Self::handle_reply`] reads.
    pub(super) fn prefetch_load(&self, tag: Tag) {
        if let Some(entry) = self.entries.get(tag as u32 as usize) {
            for offset in (0..size_of::<Entry>()).step_by(64) {
                prefetch_line(std::ptr::from_ref::<Entry>(entry).wrapping_byte_add(offset));
            }
        }
    }

    pub(super) fn is_loading(&self, page: PageId) -> bool {
        self.tags_by_page.contains_key(&page)
    }

    pub(super) fn find_load(&self, page: PageId) -> Option<&Entry> {
        Some(&self.entries[*self.tags_by_page.get(&page)? as u32 as usize])
    }

    /// Registers `load`, under the hold of the lock that planned it, and adds its first requests.
    pub(super) fn start_load(
        &mut self,
        shared: &Shared,
        (load, placement): (Load, Placement),
        waiter: Waiter,
        now: Instant,
        requests: &mut RequestList,
    ) -> Result<WaiterKey> {
        let usage = self.usage.add_load(shared, &load)?;
        let LoadPlan { page, applied_lsn, options, .. } = load.plan;
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let tag = u64::from(self.sequence_number) << 32 | self.entries.vacant_key() as u64;
        if !load.plan.is_service_ready() {
            self.lowest_applied_lsn = self.lowest_applied_lsn.into_iter().chain(applied_lsn).min();
        }
        let is_queued = !shared.images.estimate_wait(page, options.priority).is_zero();
        if is_queued && options.priority != Priority::Prefetch {
            self.congestion.overloaded_at = Some(now);
        }
        let is_fragment = load.plan.is_fragment(shared);
        self.waiter_count += 1;
        self.entries.insert(Box::new(Entry {
            tag,
            is_latency_sample: !is_queued && !load.has_base(),
            load,
            started_at: now,
            placement,
            waiters: Waiters { first: Some(waiter), joined: None },
            usage,
            is_fetching: false,
        }));
        if let Err(error) = self.collect_requests(shared, tag, now, requests) {
            self.remove_load(tag);
            return Err(error);
        }
        if requests.last().is_none_or(|request| request.0 != tag) {
            requests.push((tag, Request::Completion));
        }
        if !is_fragment {
            self.tags_by_page.insert(page, tag);
        }
        Ok(WaiterKey { tag, joined_index: None })
    }

    fn collect_requests(
        &mut self,
        shared: &Shared,
        tag: Tag,
        now: Instant,
        requests: &mut RequestList,
    ) -> Result<()> {
        let entry = &mut self.entries[tag as u32 as usize];
        while let Some(request) = entry.load.poll_request(shared, now) {
            let (plan, Waiters { first, joined }) = (&entry.load.plan, &entry.waiters);
            if now >= plan.options.deadline || (first.is_none() && joined.is_none()) {
                return Err(describe_timeout(shared, plan.page, plan.required_lsn));
            }
            if let Request::Image(fetch) = &request {
                let need_lsn = fetch.request.not_modified_since;
                if plan.applied_lsn.is_some_and(|lsn| lsn < need_lsn) && !entry.usage.is_waiting {
                    shared.metrics.add(Counter::Waits, 1);
                    self.usage.admit_wait(shared, now)?;
                    self.usage.begin_wait(&mut entry.usage);
                }
                entry.is_fetching = true;
                self.fetch_count += 1;
            }
            requests.push((tag, request));
        }
        Ok(())
    }

    /// Passes `reply` to its load, if that is still in progress. Returns the load's parts if it is now
    /// complete. After that, or after an error, the caller calls [`Self::remove_load`].
    pub(super) fn handle_reply(
        &mut self,
        shared: &Shared,
        (tag, reply): (Tag, Reply),
        now: Instant,
        requests: &mut RequestList,
    ) -> Result<Option<(LoadParts, Placement)>> {
        let Some(entry) = find_entry(&mut self.entries, tag) else { return Ok(None) };
        if let Reply::Image(result) = &reply {
            self.fetch_count -= usize::from(std::mem::take(&mut entry.is_fetching));
            let is_sample = std::mem::take(&mut entry.is_latency_sample);
            match result {
                Ok(_) if entry.usage.is_waiting => {
                    self.usage.record_finished_wait(entry.started_at, now);
                }
                Ok(_) if is_sample => self.congestion.record_latency(entry.started_at, now),
                // A service refuses prefetches as soon as it has no spare capacity.
                Err(Error::Overloaded { .. })
                    if entry.load.plan.options.priority != Priority::Prefetch =>
                {
                    self.congestion.overloaded_at = Some(now);
                }
                _ => {}
            }
        }
        entry.load.handle_reply(shared, reply, now)?;
        if let Some(parts) = entry.load.take_parts() {
            return Ok(Some((parts, entry.placement)));
        }
        self.collect_requests(shared, tag, now, requests).map(|()| None)
    }

    /// Ends a load if it is in progress, and returns its waiters.
    pub(super) fn remove_load(&mut self, tag: Tag) -> Waiters {
        let Some(entry) = find_entry(&mut self.entries, tag) else { return Waiters::default() };
        let waiters = std::mem::take(&mut entry.waiters);
        self.usage.remove_load(&mut entry.usage);
        self.fetch_count -= usize::from(entry.is_fetching);
        self.waiter_count -= usize::from(waiters.first.is_some())
            + waiters.joined.as_ref().map_or(0, |joined| joined.len());
        if let hash_map::Entry::Occupied(newest) = self.tags_by_page.entry(entry.load.plan.page)
            && *newest.get() == tag
        {
            newest.remove();
        }
        self.entries.remove(tag as u32 as usize);
        waiters
    }

    /// Adds `waiter` to a load that [`Self::find_load`] has just returned.
    pub(super) fn join_load(
        &mut self,
        shared: &Shared,
        tag: Tag,
        waiter: Waiter,
        now: Instant,
    ) -> Result<WaiterKey> {
        let entry = &mut self.entries[tag as u32 as usize];
        if entry.usage.is_waiting {
            self.usage.admit_wait(shared, now)?;
        }
        self.usage.add_misses(&mut entry.usage, 1);
        self.waiter_count += 1;
        let joined_index = Some(entry.waiters.joined.get_or_insert_default().insert(waiter));
        Ok(WaiterKey { tag, joined_index })
    }

    /// Removes a waiter. Returns false if its load has ended, so that it gets an outcome.
    pub(super) fn remove_waiter(&mut self, key: WaiterKey) -> bool {
        let Some(entry) = find_entry(&mut self.entries, key.tag) else { return false };
        self.waiter_count -= 1;
        if let Some(index) = key.joined_index {
            entry.waiters.joined.take_if(|joined| {
                joined.remove(index);
                joined.is_empty()
            });
            self.usage.add_misses(&mut entry.usage, -1);
        } else {
            entry.waiters.first = None;
        }
        true
    }

    pub(crate) fn collect_metrics(&self, output: &mut BTreeMap<String, f64>) {
        let gauges = [
            ("cache_loads_in_progress", self.entries.len()),
            ("cache_fetches_in_flight", self.fetch_count),
            ("cache_fetches_waiting", self.usage.wait_count),
            ("cache_waiting_misses", self.waiter_count),
        ];
        output.extend(gauges.map(|(name, value)| (name.into(), value as f64)));
    }
}
