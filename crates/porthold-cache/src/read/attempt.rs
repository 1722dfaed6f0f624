//! One attempt at a slice that the hit path did not find. It runs under the cache's lock.

use std::ops::Range;
use std::time::Duration;

use porthold_core::{Lsn, PageId, Priority, Result};
use tokio::time::Instant;

use crate::context::CacheContext;
use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::miss::{Entry, Join, JoinPolicy, Load, RequestList, WaiterKey};
use crate::read_options::{ReadOptions, Slice};
use crate::read_source::ReadSource;
use crate::source::Candidates;
use crate::state::CacheState;

/// One attempt at a valid slice.
pub(crate) struct Miss {
    pub(crate) slice: Slice,
    /// Where its result goes in the read's `page_lsns` and `output`.
    pub(super) slice_index: usize,
    output_offset: usize,
    /// The copy sources that may have its page.
    pub(crate) candidates: Candidates,
    /// Whether another cache has admitted it, and has set its deadline by how long it may queue.
    pub(crate) is_for_peer: bool,
    /// Set if it has `candidates` and a service has a queue: for how long it may queue there.
    pub(super) max_queue_time: Option<Duration>,
    /// Only a first attempt has `Any`.
    pub(super) policy: JoinPolicy,
    /// Set while it waits for a load.
    pub(super) waiter_key: Option<WaiterKey>,
    /// Set if another miss started that load.
    pub(super) join: Option<Box<Join>>,
}

impl Miss {
    pub(crate) fn new(slice: Slice, slice_index: usize, output_offset: usize) -> Self {
        Self {
            slice,
            slice_index,
            output_offset,
            candidates: Candidates::default(),
            is_for_peer: false,
            max_queue_time: None,
            policy: JoinPolicy::Any,
            waiter_key: None,
            join: None,
        }
    }

    pub(super) fn is_first_attempt(&self) -> bool {
        self.policy == JoinPolicy::Any
    }

    /// Returns the next attempt at the same slice.
    pub(super) fn create_retry(&self, policy: JoinPolicy) -> Self {
        Self { policy, waiter_key: None, join: None, ..*self }
    }

    pub(super) fn select_output<'a>(&self, output: &'a mut [u8]) -> &'a mut [u8] {
        &mut output[self.output_offset..][..self.slice.length]
    }
}

/// Starts misses of one read, with one hold of the lock.
pub(super) struct MissStarter<'a> {
    pub(super) context: &'a CacheContext,
    pub(super) state: &'a mut CacheState,
    pub(super) lsn: Lsn,
    pub(super) options: ReadOptions,
    pub(super) placement: Placement,
    pub(super) now: Instant,
    /// Receives the first requests of the new loads.
    pub(super) requests: &'a mut RequestList,
}

impl MissStarter<'_> {
    /// Reads `miss` into `output` and returns its `page_lsn`, if it is resident after all. Otherwise it
    /// joins a load with the waiter of `entry`, or starts the load of `entry`.
    pub(super) fn start_miss(
        &mut self,
        miss: &mut Miss,
        mut entry: Box<Entry>,
        output: &mut [u8],
    ) -> Result<Option<Lsn>> {
        let Self { context, lsn, options, now, .. } = *self;
        let Slice { page, offset, length } = miss.slice;
        let is_resident = self.state.pool.prepare_read(page);
        if is_resident
            && let Some(page_lsn) =
                context.frames.get_reader().read(page, lsn, offset, miss.select_output(output))
        {
            return Ok(Some(context.frames.control.resolve_page_lsn(page_lsn, lsn)));
        }
        let is_first_attempt = miss.is_first_attempt();
        context.metrics.add(Counter::Misses, usize::from(is_first_attempt));
        if let Some(join) = Join::find(&self.state.loads, page, lsn, miss.policy, options, now) {
            context.metrics.add(Counter::SharedMisses, usize::from(is_first_attempt));
            let waiter = entry.waiters.first.take().expect("a new entry has a waiter");
            miss.waiter_key = Some(self.state.loads.join_load(context, join.tag, waiter, now)?);
            miss.join = Some(Box::new(join));
            return Ok(None);
        }
        let Entry { load, waiters, .. } = &mut *entry;
        self.state.read_history(context, load);
        let range = offset..offset + length;
        if self.choose_fragment(load, &range) {
            context.metrics.add(Counter::FragmentLoads, 1);
            load.limit_to_fragment(range, &self.state.history, &*context.services.redo);
            waiters.first.as_mut().expect("a new entry has a waiter").range = 0..length;
        } else if is_first_attempt
            && !is_resident
            && let Some(newest_load) = self.plan_newest_load(page)
        {
            *load = newest_load;
        }
        load.plan.placement = self.placement;
        if !miss.candidates.is_empty() {
            load.plan.max_queue_time = miss.max_queue_time;
            load.set_candidates(miss.candidates, context, &self.state.history);
        }
        let key = self.state.loads.start_load(context, entry, now, self.requests)?;
        miss.waiter_key = Some(key);
        Ok(None)
    }

    /// Returns whether `load` is a commit's, and should get only the bytes in `range`.
    fn choose_fragment(&mut self, load: &Load, range: &Range<usize>) -> bool {
        let Self { context, now, .. } = *self;
        let CacheState { fragments, loads, .. } = &mut *self.state;
        fragments.probe.take_if(|(page, _)| loads.find_load(*page).is_none());
        let is_eligible = self.options.priority == Priority::Commit
            && !load.has_base()
            && (1..=context.frames.page_size() / 4).contains(&range.len())
            && context.services.pages.supports_fragments()
            && context.services.redo.is_bytewise();
        if !is_eligible {
            return false;
        }
        let page = load.plan.page;
        let probe_age = fragments.probe.and_then(|(probe_page, started_at)| {
            Some(loads.find_load(probe_page)?.subtract_copy_time(now - started_at))
        });
        let is_congested = loads.congestion.are_fetches_late(probe_age.unwrap_or_default())
            || !context.sources.find_images(page).estimate_wait(Priority::Demand).is_zero();
        fragments.choose_fragment(page, is_congested, now)
    }

    /// Plans a load of the newest version of a page that is not resident, if a load at the read's LSN is
    /// too old to be cached. Most pages have not changed since, so it serves both. Otherwise the miss makes
    /// a second attempt.
    fn plan_newest_load(&mut self, page: PageId) -> Option<Load> {
        if self.state.history.is_tail_complete(page, self.lsn) {
            return None;
        }
        let visible_lsn = self.context.get_visible_lsn();
        let load = self.state.plan_load(self.context, page, visible_lsn, self.options);
        (load.predict_source() == ReadSource::Fetch).then_some(load)
    }
}
