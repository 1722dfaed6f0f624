//! The [`CopySource`]s of one cache, and the counts of their replies.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use porthold_core::metrics::{Registry, Series};
use porthold_core::{Error, PageId, Result};

use super::copy::CopySource;
use crate::eviction::CopyFilter;

pub(crate) const MAX_SOURCE_COUNT: usize = u8::BITS as usize;

/// The position of a source in its [`CopySourceList`].
// With a byte, every load and reply would be copied at odd offsets, which stalls store forwarding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SourceIndex(usize);

/// The sources that a miss has yet to ask.
#[derive(Clone, Copy, Default)]
pub(crate) struct Candidates(u8);

impl Candidates {
    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Removes and returns the source that was added to the cache first.
    pub(crate) fn pop_first(&mut self) -> Option<SourceIndex> {
        if self.is_empty() {
            return None;
        }
        let index = self.0.trailing_zeros() as usize;
        self.0 &= !(1 << index);
        Some(SourceIndex(index))
    }
}

/// How a request to a source ended.
#[derive(Clone, Copy, Debug)]
pub(crate) enum CopyOutcome {
    /// The copy was the base of a load.
    Used,
    Absent,
    /// The page service was a cheaper base.
    Old,
    /// The copy did not answer the request, or could not be rolled forward.
    Invalid,
    Failed,
    Timeout,
}

const OUTCOME_NAMES: [&str; 6] = ["used", "absent", "old", "invalid", "failed", "timeout"];

pub(crate) struct ListedSource {
    pub(crate) source: Arc<dyn CopySource>,
    pub(crate) name: &'static str,
    pub(crate) timeout: Duration,
    outcome_counts: CachePadded<[AtomicU64; OUTCOME_NAMES.len()]>,
}

/// In the order in which a miss asks them.
pub(crate) struct CopySourceList(Box<[ListedSource]>);

impl CopySourceList {
    /// Fails if there are too many `sources`, or their names are invalid or repeated.
    pub(crate) fn new(sources: Vec<Arc<dyn CopySource>>) -> Result<Self> {
        if sources.len() > MAX_SOURCE_COUNT {
            return Err(Error::Invalid(format!(
                "{} copy sources exceed the limit of {MAX_SOURCE_COUNT}",
                sources.len()
            )));
        }
        let mut list: Vec<ListedSource> = Vec::new();
        for source in sources {
            let name = source.get_name();
            let is_valid = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
            if name.is_empty() || !name.bytes().all(is_valid) {
                return Err(Error::Invalid(format!(
                    "copy source name={name:?} must consist of a-z, 0-9 and _"
                )));
            }
            if list.iter().any(|other| other.name == name) {
                return Err(Error::Invalid(format!("two copy sources have name={name:?}")));
            }
            let timeout = source.get_timeout();
            list.push(ListedSource {
                source,
                name,
                timeout,
                outcome_counts: CachePadded::default(),
            });
        }
        Ok(Self(list.into()))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn list_indexes(&self) -> impl Iterator<Item = SourceIndex> + use<> {
        (0..self.0.len()).map(SourceIndex)
    }

    pub(crate) fn get(&self, index: SourceIndex) -> &ListedSource {
        &self.0[usize::from(index)]
    }

    /// Returns the sources that may have `page`, except the one called `excluded_name`. The caller must
    /// not hold the cache's lock.
    pub(crate) fn find_candidates(&self, page: PageId, excluded_name: Option<&str>) -> Candidates {
        let mut candidates = Candidates::default();
        for (index, listed) in self.0.iter().enumerate() {
            if excluded_name != Some(listed.name) && listed.source.may_contain(page) {
                candidates.0 |= 1 << index;
            }
        }
        candidates
    }

    /// Returns whether any source keeps `page`.
    pub(crate) fn keeps_page(&self, page: PageId) -> bool {
        self.0.iter().any(|listed| listed.source.keeps_page(page))
    }

    /// Returns the filter of the pages that a source keeps, unless there is no source.
    pub(crate) fn create_copy_filter(&self) -> Option<CopyFilter> {
        if self.is_empty() {
            return None;
        }
        let sources = Vec::from_iter(self.0.iter().map(|listed| listed.source.clone()));
        Some(Arc::new(move |page| sources.iter().any(|source| source.keeps_page(page))))
    }

    pub(crate) fn count_outcome(&self, index: SourceIndex, outcome: CopyOutcome) {
        self.get(index).outcome_counts[outcome as usize].fetch_add(1, Relaxed);
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        for ListedSource { name, outcome_counts, .. } in &self.0 {
            for (outcome, count) in OUTCOME_NAMES.iter().zip(outcome_counts.iter()) {
                let series = Series::new("cache_copy_reads_total")
                    .with_label("source", name)
                    .with_label("outcome", outcome);
                registry.add_counter(series, "Requests to a copy source, by outcome.", count);
            }
        }
    }
}

impl From<SourceIndex> for usize {
    fn from(index: SourceIndex) -> Self {
        index.0
    }
}
