//! The records of the log, indexed by LSN and by page.

use std::collections::BTreeMap;

use bytes::Bytes;
use porthold_core::{
    ChangedPages, CommitIdEntry, Epoch, Error, LogBatch, Lsn, PageId, PageRange, PageRecord,
    Record, Result, Retention, count_skipped_lsns,
};

/// Every record ever appended. Truncation only hides records from clients of the log, so that the
/// page service can still compute any image.
#[derive(Default)]
pub(crate) struct History {
    /// Each record's LSN and encoding, oldest first.
    records: Vec<(Lsn, Bytes)>,
    patches: BTreeMap<PageId, Vec<(Lsn, Bytes)>>,
    discards: Vec<(Lsn, PageRange)>,
    retentions: Vec<(Lsn, Retention)>,
    pub commit_ids: Vec<CommitIdEntry>,
    pub epoch: Epoch,
}

/// Returns the entries in `(after_lsn, through_lsn]` of a list that is sorted by LSN.
fn select_interval<T>(entries: &[(Lsn, T)], after_lsn: Lsn, through_lsn: Lsn) -> &[(Lsn, T)] {
    let entries = &entries[..entries.partition_point(|(lsn, _)| *lsn <= through_lsn)];
    &entries[entries.partition_point(|(lsn, _)| *lsn <= after_lsn)..]
}

impl History {
    pub fn end_lsn(&self) -> Lsn {
        self.records.last().map_or(Lsn(0), |(lsn, _)| *lsn)
    }

    /// Returns the highest record boundary at or below `lsn`.
    pub fn round_down(&self, lsn: Lsn) -> Lsn {
        select_interval(&self.records, Lsn(0), lsn).last().map_or(Lsn(0), |(lsn, _)| *lsn)
    }

    /// Appends the whole of `batch`, or nothing if it is malformed or not at the end.
    pub fn append(&mut self, batch: &LogBatch) -> Result<()> {
        if batch.start_lsn != self.end_lsn() {
            return Err(Error::Invalid(format!(
                "append has start_lsn={}, but the log ends at {}",
                batch.start_lsn,
                self.end_lsn()
            )));
        }
        let base_lsn = batch.start_lsn.0 + count_skipped_lsns(&batch.bytes);
        for (lsn, record) in batch.records().collect::<Result<Vec<_>>>()? {
            let [start, end] =
                [self.end_lsn(), lsn].map(|lsn| lsn.0.saturating_sub(base_lsn) as usize);
            self.records.push((lsn, batch.bytes.slice(start..end)));
            match record {
                Record::Epoch(epoch) => self.epoch = epoch,
                Record::Retention(retention) => self.retentions.push((lsn, retention)),
                Record::Commit(commit) => {
                    self.commit_ids.push(CommitIdEntry { outcome: commit.outcome, lsn });
                    self.discards.extend(commit.discards().map(|range| (lsn, range)));
                    for (page, patch) in commit.pages() {
                        let patch = batch.bytes.slice_ref(patch);
                        self.patches.entry(page).or_default().push((lsn, patch));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns up to `max_records` records in `(start_lsn, through_lsn]`. One with a gap is alone.
    pub fn read_batch(&self, start_lsn: Lsn, through_lsn: Lsn, max_records: usize) -> LogBatch {
        let records = select_interval(&self.records, start_lsn, through_lsn).iter();
        let parts: Vec<&[u8]> = records.take(max_records).map(|(_, bytes)| &bytes[..]).collect();
        let gap_index = parts.iter().position(|bytes| count_skipped_lsns(bytes) > 0);
        let count = gap_index.map_or(parts.len(), |index| index.max(1));
        LogBatch { start_lsn, bytes: parts[..count].concat().into() }
    }

    pub fn get_retention(&self, lsn: Lsn) -> Retention {
        let last = select_interval(&self.retentions, Lsn(0), lsn).last();
        last.map(|(_, retention)| retention.clone()).unwrap_or_default()
    }

    /// Returns the changes to `page` in `(after_lsn, through_lsn]`, oldest first. A commit that
    /// discards and patches the page gives two records with one LSN, the discard first.
    pub fn list_changes(&self, page: PageId, after_lsn: Lsn, through_lsn: Lsn) -> Vec<PageRecord> {
        let discards = select_interval(&self.discards, after_lsn, through_lsn)
            .iter()
            .filter(|(_, range)| range.contains(page))
            .map(|&(lsn, _)| PageRecord { lsn, record: None });
        let patches = self.patches.get(&page).map_or(&[][..], Vec::as_slice);
        let patches = select_interval(patches, after_lsn, through_lsn)
            .iter()
            .map(|(lsn, patch)| PageRecord { lsn: *lsn, record: Some(patch.clone()) });
        let mut records: Vec<_> = discards.chain(patches).collect();
        records.sort_by_key(|record| record.lsn);
        records
    }

    pub fn list_changed_pages(&self, after_lsn: Lsn, through_lsn: Lsn) -> ChangedPages {
        let pages = (self.patches.iter())
            .filter(|(_, patches)| !select_interval(patches, after_lsn, through_lsn).is_empty())
            .map(|(page, _)| *page);
        let discards = select_interval(&self.discards, after_lsn, through_lsn);
        ChangedPages {
            after_lsn,
            through_lsn,
            pages: pages.collect(),
            discards: discards.iter().map(|(_, range)| *range).collect(),
        }
    }
}
