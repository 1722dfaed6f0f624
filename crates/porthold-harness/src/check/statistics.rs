//! Counts and latency distributions of a checked history.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use roaring::RoaringTreemap;
use serde::Serialize;
use serde::ser::SerializeMap;

use crate::history::{Failure, QueryRecord, Timing};
use crate::request::QueryClass;
use crate::scenario::Workload;

/// The snapshot age up to which an answer is fresh.
pub const FRESH_AGE_US: u64 = 100_000;
/// The highest p99 of commits in a valid run.
pub const COMMIT_LIMIT_US: u64 = 20_000;
const MAX_SMALL_COMMIT_PAGES: usize = 8;
const SCHEDULED_FLAG: u8 = 1;
const ACKNOWLEDGED_FLAG: u8 = 2;

/// The checker's result for one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every step that was answered is correct.
    Correct {
        snapshot_age_us: u64,
    },
    Wrong,
    /// There was no answer, or it depends on a commit whose outcome is unknown.
    Unchecked,
}

impl Verdict {
    fn is_verified(self, timing: &Timing) -> bool {
        matches!(self, Self::Correct { .. }) && timing.failure.is_none()
    }
}

/// Durations, kept to `DIGITS` significant digits and serialized as percentiles.
#[derive(Clone, Debug)]
pub struct Distribution<const DIGITS: u8 = 3>(pub(super) Histogram<u64>);

impl<const DIGITS: u8> Default for Distribution<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("the precision is valid"))
    }
}

impl<const DIGITS: u8> Distribution<DIGITS> {
    fn record_duration(&mut self, duration_us: u64) {
        self.0.record(duration_us).expect("the histogram resizes itself");
    }

    pub fn count_samples(&self) -> u64 {
        self.0.len()
    }

    pub fn compute_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

impl<const DIGITS: u8> Serialize for Distribution<DIGITS> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("count", &self.count_samples())?;
        for (key, quantile) in
            [("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1.0)]
        {
            map.serialize_entry(key, &self.compute_quantile_ms(quantile))?;
        }
        map.end()
    }
}

/// The outcomes of a set of queries or commits.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally<const DIGITS: u8 = 3> {
    pub scheduled: u64,
    /// Queries that are answered and correct, or commits that are acknowledged, within the timeout.
    pub verified: u64,
    pub failed: u64,
    pub over_limit: u64,
    /// A failure counts as having taken at least the timeout.
    #[serde(flatten)]
    pub latency: Distribution<DIGITS>,
    /// The latency of the verified requests alone.
    pub successes: Distribution<DIGITS>,
    /// The actual time to failure, by kind.
    pub failures: BTreeMap<Failure, Distribution<DIGITS>>,
}

impl<const DIGITS: u8> Tally<DIGITS> {
    fn add_request(&mut self, timing: &Timing, is_verified: bool, limits: Limits) {
        self.scheduled += 1;
        self.verified += u64::from(is_verified);
        self.failed += u64::from(!is_verified);
        self.over_limit += u64::from(limits.is_exceeded(timing, is_verified));
        let penalty_us = if is_verified { 0 } else { limits.timeout_us.max(limits.latency_us + 1) };
        self.latency.record_duration(timing.latency_us.max(penalty_us));
        if is_verified {
            self.successes.record_duration(timing.latency_us);
        }
        if let Some(failure) = timing.failure {
            self.failures.entry(failure).or_default().record_duration(timing.latency_us);
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Limits {
    latency_us: u64,
    timeout_us: u64,
}

impl Limits {
    fn is_exceeded(self, timing: &Timing, is_verified: bool) -> bool {
        !is_verified || timing.latency_us > self.latency_us
    }
}

/// The requests that were scheduled in one interval.
#[derive(Clone, Debug, Default)]
pub struct Group<const DIGITS: u8 = 3> {
    pub queries: Tally<DIGITS>,
    /// Empty unless the workload has several classes.
    pub classes: BTreeMap<QueryClass, Tally<DIGITS>>,
    pub commits: Tally<DIGITS>,
    pub snapshot_age: Distribution<DIGITS>,
    pub lateness: Distribution<DIGITS>,
}

impl<const DIGITS: u8> Group<DIGITS> {
    fn add_query(&mut self, record: &QueryRecord, verdict: Verdict, settings: Settings) {
        let timing = &record.timing;
        let is_verified = verdict.is_verified(timing);
        if let Verdict::Correct { snapshot_age_us } = verdict {
            self.snapshot_age.record_duration(snapshot_age_us);
        }
        self.queries.add_request(timing, is_verified, settings.query_limits);
        if settings.has_classes {
            let tally = self.classes.entry(record.class).or_default();
            tally.add_request(timing, is_verified, settings.query_limits);
        }
        self.lateness.record_duration(timing.lateness_us);
    }

    fn add_commit(&mut self, timing: &Timing, settings: Settings) {
        self.commits.add_request(timing, timing.failure.is_none(), settings.commit_limits);
        self.lateness.record_duration(timing.lateness_us);
    }
}

#[derive(Clone, Copy, Debug)]
struct Settings {
    query_limits: Limits,
    commit_limits: Limits,
    has_classes: bool,
}

/// The measured queries whose first step was sent to one compute.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ComputeTally {
    #[serde(flatten)]
    pub queries: Tally,
    /// The number of failed queries in each scheduled second that has any.
    pub failed_by_second: BTreeMap<u64, u64>,
    /// The same for queries that failed or exceeded the latency limit.
    pub over_limit_by_second: BTreeMap<u64, u64>,
}

/// A time in which commits were scheduled and none was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Outage {
    pub at_s: f64,
    pub duration_ms: u64,
}

#[derive(Debug)]
pub struct Statistics {
    settings: Settings,
    warmup_us: u64,
    /// The requests scheduled after the warm-up.
    pub measured: Group,
    /// Those of them that are commits of at most [`MAX_SMALL_COMMIT_PAGES`].
    pub small_commits: Tally,
    pub computes: BTreeMap<u16, ComputeTally>,
    pub seconds: Vec<Group<2>>,
    /// Each interval's start time and requests, in time order.
    pub intervals: Vec<(u64, Group)>,
    /// For each compute and real start time, when its first correct and fresh answer arrived.
    pub first_fresh_us: BTreeMap<(u16, u64), Option<u64>>,
    /// The time of the first scripted start of nodes.
    pub first_start_us: Option<u64>,
    /// The pages that were read by the queries that ended after it.
    pub pages_since_start: RoaringTreemap,
    /// Answered queries that an unsettled commit made impossible to check.
    pub unchecked_queries: u64,
    pub unsettled_commits: u64,
    pub filler_commits: u64,
    pub taken_over_commits: u64,
    /// For each millisecond, whether a commit was scheduled and whether one was acknowledged.
    commit_flags: Vec<u8>,
}

impl Statistics {
    pub fn new(workload: &Workload, interval_starts_us: &[u64], end_us: u64) -> Self {
        let timeout_us = workload.timeout.as_micros() as u64;
        let latency_us = workload.latency_limit.as_micros() as u64;
        let has_classes =
            workload.list_phases().iter().any(|(_, rates)| rates.sum_queries() > rates.queries);
        Self {
            settings: Settings {
                query_limits: Limits { latency_us, timeout_us },
                commit_limits: Limits { latency_us: COMMIT_LIMIT_US, timeout_us },
                has_classes,
            },
            warmup_us: workload.warmup.as_micros() as u64,
            measured: Group::default(),
            small_commits: Tally::default(),
            computes: BTreeMap::new(),
            seconds: vec![Group::default(); end_us.div_ceil(1_000_000) as usize],
            intervals: interval_starts_us.iter().map(|&start| (start, Group::default())).collect(),
            first_fresh_us: BTreeMap::new(),
            first_start_us: None,
            pages_since_start: RoaringTreemap::new(),
            unchecked_queries: 0,
            unsettled_commits: 0,
            filler_commits: 0,
            taken_over_commits: 0,
            commit_flags: Vec::new(),
        }
    }

    /// Makes it collect the pages that are read from `first_start_us` on.
    pub fn with_first_start(self, first_start_us: Option<u64>) -> Self {
        Self { first_start_us, ..self }
    }

    /// Adds the keys of `first_fresh_us` that it lacks. No later query of those starts may have been
    /// added.
    pub fn add_replica_starts(&mut self, starts: Vec<(u16, u64)>) {
        for start in starts {
            self.first_fresh_us.entry(start).or_default();
        }
    }

    /// Removes the seconds and the intervals from `end_us` on, for a run that ended early.
    pub fn truncate_at(&mut self, end_us: u64) {
        self.seconds.truncate(end_us.div_ceil(1_000_000) as usize);
        self.intervals.retain(|(start_us, _)| *start_us < end_us);
    }

    /// Returns the second of `scheduled_us`, and the measured groups that contain it.
    fn find_groups(
        &mut self,
        scheduled_us: u64,
    ) -> (&mut Group<2>, impl Iterator<Item = &mut Group>) {
        let measured = (scheduled_us >= self.warmup_us).then_some(&mut self.measured);
        let interval = self.intervals.iter_mut().rev().find(|(start, _)| *start <= scheduled_us);
        let second = &mut self.seconds[(scheduled_us / 1_000_000) as usize];
        (second, measured.into_iter().chain(interval.map(|(_, group)| group)))
    }

    pub(super) fn add_query(&mut self, record: &QueryRecord, verdict: Verdict) {
        let (settings, timing) = (self.settings, &record.timing);
        let (second, groups) = self.find_groups(timing.scheduled_us);
        second.add_query(record, verdict, settings);
        groups.for_each(|group| group.add_query(record, verdict, settings));
        if timing.scheduled_us >= self.warmup_us {
            let (tally, is_verified) = (
                self.computes.entry(record.compute_index).or_default(),
                verdict.is_verified(timing),
            );
            tally.queries.add_request(timing, is_verified, settings.query_limits);
            let second = timing.scheduled_us / 1_000_000;
            if !is_verified {
                *tally.failed_by_second.entry(second).or_default() += 1;
            }
            if settings.query_limits.is_exceeded(timing, is_verified) {
                *tally.over_limit_by_second.entry(second).or_default() += 1;
            }
        }
        let end_us = timing.scheduled_us + timing.latency_us;
        if self.first_start_us.is_some_and(|start_us| end_us >= start_us) {
            self.pages_since_start.extend(record.slices.iter().map(|slice| slice.page));
        }
        if timing.failure.is_some() {
            return;
        }
        self.unchecked_queries += u64::from(verdict == Verdict::Unchecked);
        let starts = (record.compute_index, 0)..=(record.compute_index, record.sent_us);
        if let Verdict::Correct { snapshot_age_us: ..=FRESH_AGE_US } = verdict
            && let Some((_, first_us)) = self.first_fresh_us.range_mut(starts).next_back()
        {
            *first_us = Some(first_us.unwrap_or(u64::MAX).min(timing.finished_us));
        }
    }

    pub(super) fn add_commit(&mut self, timing: &Timing, page_count: usize) {
        let settings = self.settings;
        if timing.scheduled_us >= self.warmup_us && page_count <= MAX_SMALL_COMMIT_PAGES {
            self.small_commits.add_request(
                timing,
                timing.failure.is_none(),
                settings.commit_limits,
            );
        }
        let (second, groups) = self.find_groups(timing.scheduled_us);
        second.add_commit(timing, settings);
        groups.for_each(|group| group.add_commit(timing, settings));
        let end_ms = ((timing.scheduled_us + timing.latency_us) / 1000) as usize;
        self.commit_flags.resize(self.commit_flags.len().max(end_ms + 1), 0);
        self.commit_flags[(timing.scheduled_us / 1000) as usize] |= SCHEDULED_FLAG;
        if timing.failure.is_none() {
            self.commit_flags[end_ms] |= ACKNOWLEDGED_FLAG;
        }
    }

    /// Returns the `count` longest commit outages after the warm-up, longest first.
    pub fn list_outages(&self, count: usize) -> Vec<Outage> {
        let (mut outages, mut start_ms) = (Vec::new(), None);
        let flags = self.commit_flags.iter().chain([&ACKNOWLEDGED_FLAG]);
        for (time_ms, flags) in (0u64..).zip(flags).skip((self.warmup_us / 1000) as usize) {
            if flags & ACKNOWLEDGED_FLAG != 0 {
                outages.extend(start_ms.take().map(|start_ms| Outage {
                    at_s: start_ms as f64 / 1e3,
                    duration_ms: time_ms - start_ms,
                }));
            } else if flags & SCHEDULED_FLAG != 0 {
                start_ms.get_or_insert(time_ms);
            }
        }
        outages.sort_by_key(|outage| std::cmp::Reverse(outage.duration_ms));
        outages.truncate(count);
        outages
    }
}
