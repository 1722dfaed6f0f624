//! Checks a recorded history against the model, after the load or while it runs.

mod folded_pages;
mod merge;
mod model;
mod statistics;
mod stream;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use anyhow::Result;
use parking_lot::Mutex;
use porthold_config::{ClusterConfig, NodeConfig};
use porthold_core::{PAGE_SIZE, compute_checksum};
use serde::{Deserialize, Serialize};

use model::Model;
use statistics::Verdict;
pub use statistics::{
    COMMIT_LIMIT_US, ComputeTally, Distribution, FRESH_AGE_US, Group, Outage, Statistics, Tally,
};
pub use stream::{StreamingCheck, StreamingOptions, StreamingSummary, Watermark};

use crate::history::{CommitOutcome, CommitRecord, QueryRecord, SliceRecord, read_history};
use crate::layout::CommitKind;
use crate::load::list_computes;
use crate::protocol::compute_slice_length;

const MAX_EXAMPLES_PER_KIND: u64 = 5;

/// Broken promises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    /// Reads with wrong bytes, a wrong `page_lsn`, an inexact `AT` or a stale `LATEST`.
    pub wrong_reads: u64,
    /// Acknowledged commits that the log or the final read-back lacks.
    pub lost_commits: u64,
    /// Reads below their session's token, or below an earlier read of the same compute.
    pub session_regressions: u64,
    /// Ids that committed more than once.
    pub duplicate_commits: u64,
}

/// The violations found so far, with a description of the first few of each kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub violations: Violations,
    pub examples: Vec<String>,
}

impl Findings {
    /// Adds another share's findings.
    pub fn merge(&mut self, other: Self) {
        let Violations { wrong_reads, lost_commits, session_regressions, duplicate_commits } =
            other.violations;
        self.violations.wrong_reads += wrong_reads;
        self.violations.lost_commits += lost_commits;
        self.violations.session_regressions += session_regressions;
        self.violations.duplicate_commits += duplicate_commits;
        for example in other.examples {
            let kind = example.split_inclusive(':').next().unwrap_or_default();
            let count = self.examples.iter().filter(|known| known.starts_with(kind)).count();
            if (count as u64) < MAX_EXAMPLES_PER_KIND {
                self.examples.push(example);
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Violation {
    WrongRead,
    LostCommit,
    SessionRegression,
    DuplicateCommit,
}

/// How a slice differs from the model.
struct Mismatch {
    /// The answer's counter minus the expected one, modulo 256.
    counter_difference: i8,
    description: String,
}

pub struct Checker {
    model: Model,
    config: ClusterConfig,
    computes: Vec<NodeConfig>,
    findings: Mutex<Findings>,
}

impl Checker {
    /// Builds the model from `commit_paths`: the histories of every run on the database.
    pub fn load(commit_paths: &[PathBuf], config: &ClusterConfig) -> Result<Self> {
        Ok(Self {
            model: Model::load(commit_paths, config)?,
            config: config.clone(),
            computes: list_computes(config),
            findings: Mutex::default(),
        })
    }

    pub fn into_findings(self) -> Findings {
        self.findings.into_inner()
    }

    fn report_violation(&self, violation: Violation, added_count: u64, description: &str) {
        let Findings { violations, examples } = &mut *self.findings.lock();
        let (count, name) = match violation {
            Violation::WrongRead => (&mut violations.wrong_reads, "wrong read"),
            Violation::LostCommit => (&mut violations.lost_commits, "lost commit"),
            Violation::SessionRegression => {
                (&mut violations.session_regressions, "session regression")
            }
            Violation::DuplicateCommit => (&mut violations.duplicate_commits, "duplicate commit"),
        };
        if *count < MAX_EXAMPLES_PER_KIND {
            examples.push(format!("{name}: {description}"));
        }
        *count += added_count;
    }

    /// Checks the LSNs that the commits in `paths` were told, and adds them to `statistics`. Call it
    /// once, since it also checks that the model has no LSN twice.
    pub fn check_commits(&self, paths: &[PathBuf], statistics: &Mutex<Statistics>) -> Result<()> {
        self.check_unique_lsns();
        read_history(paths, self.config.database, |records| {
            self.check_commit_block(&records, statistics);
        })
    }

    /// Checks the model's window. A commit that repeats an LSN of an earlier window is at or below
    /// its `since_lsn`, which [`Self::check_commit`] reports.
    fn check_unique_lsns(&self) {
        for [first, second] in self.model.get_commits().array_windows() {
            if first.lsn == second.lsn {
                let (first_id, second_id, lsn) = (first.number.0, second.number.0, first.lsn);
                let text = format!("commits {first_id} and {second_id} both got lsn={lsn}");
                self.report_violation(Violation::LostCommit, 1, &text);
            }
        }
    }

    fn check_commit_block(&self, records: &[CommitRecord], statistics: &Mutex<Statistics>) {
        records.iter().for_each(|record| self.check_commit(record));
        let mut statistics = statistics.lock();
        for record in records {
            statistics.unsettled_commits += u64::from(record.outcome == CommitOutcome::Unsettled);
            match record.number.get_kind() {
                CommitKind::Filler => statistics.filler_commits += 1,
                _ => statistics.add_commit(&record.timing, record.pages.len()),
            }
        }
    }

    /// As [`Self::check_commits`] for commits that were sent for a failed share, and not on time.
    pub fn check_taken_over_commits(
        &self,
        paths: &[PathBuf],
        statistics: &Mutex<Statistics>,
    ) -> Result<()> {
        read_history(paths, self.config.database, |records: Vec<CommitRecord>| {
            records.iter().for_each(|record| self.check_commit(record));
            let unsettled =
                records.iter().filter(|record| record.outcome == CommitOutcome::Unsettled);
            let mut statistics = statistics.lock();
            statistics.unsettled_commits += unsettled.count() as u64;
            statistics.taken_over_commits += records.len() as u64;
        })
    }

    fn check_commit(&self, record: &CommitRecord) {
        let CommitOutcome::Committed { lsn } = record.outcome else { return };
        let (id, since_lsn) = (record.number.0, record.since_lsn);
        if let Some(first_lsn) = record.discarded_lsn.filter(|&first_lsn| first_lsn != lsn) {
            let text = format!("commit {id} got lsn={first_lsn}, and lsn={lsn} when resent");
            self.report_violation(Violation::DuplicateCommit, 1, &text);
        }
        if lsn <= since_lsn {
            let text = format!("commit {id} got lsn={lsn} after lsn={since_lsn} was acknowledged");
            self.report_violation(Violation::LostCommit, 1, &text);
        }
    }

    /// Checks every answer in `paths`, and adds the queries to `statistics`.
    pub fn check_queries(&self, paths: &[PathBuf], statistics: &Mutex<Statistics>) -> Result<()> {
        read_history(paths, self.config.database, |records| {
            self.check_query_block(&records, statistics);
        })
    }

    /// The model's window must cover the LSN of each of `records`.
    fn check_query_block(&self, records: &[QueryRecord], statistics: &Mutex<Statistics>) {
        let verdicts: Vec<_> = records.iter().map(|record| self.check_query(record)).collect();
        let mut statistics = statistics.lock();
        for (record, verdict) in records.iter().zip(verdicts) {
            statistics.add_query(record, verdict);
        }
    }

    fn check_query(&self, record: &QueryRecord) -> Verdict {
        let mut is_wrong = false;
        let mut report = |violation, text: String| {
            let compute = &self.computes[usize::from(record.compute_index)].name;
            let seconds = record.timing.scheduled_us as f64 / 1e6;
            self.report_violation(violation, 1, &format!("{compute} at {seconds:.3} s: {text}"));
            is_wrong = true;
        };
        if let Some(text) = &record.protocol_violation {
            report(Violation::WrongRead, text.clone());
            return Verdict::Wrong;
        }
        let Some(lsn) = record.lsn else { return Verdict::Unchecked };
        let (bounds, visible_count) = (record.bounds, self.model.count_visible(lsn));
        if lsn < bounds.session_lsn {
            let text = format!("lsn={lsn} is below the session's token {}", bounds.session_lsn);
            report(Violation::SessionRegression, text);
        } else if lsn < bounds.compute_lsn {
            let text = format!("lsn={lsn} follows an answer at lsn={}", bounds.compute_lsn);
            report(Violation::SessionRegression, text);
        }
        let mut is_uncertain = false;
        if lsn < bounds.acknowledged_lsn {
            let text =
                format!("LATEST gave lsn={lsn} after {} was acknowledged", bounds.acknowledged_lsn);
            report(Violation::WrongRead, text);
        } else if let Some(mismatch) = record.slices.iter().find_map(|slice| {
            let is_slice_uncertain = self.model.is_uncertain(slice.page, lsn);
            is_uncertain |= is_slice_uncertain;
            self.compare_slice(slice, lsn, visible_count).filter(|_| !is_slice_uncertain)
        }) {
            report(Violation::WrongRead, mismatch.description);
        }
        match (is_wrong, is_uncertain) {
            (true, _) => Verdict::Wrong,
            (_, true) => Verdict::Unchecked,
            _ => Verdict::Correct {
                snapshot_age_us: self.model.compute_snapshot_age_us(visible_count, record.sent_us),
            },
        }
    }

    /// Checks one reply of the final read-back, a `LATEST` read after every commit has ended.
    pub fn check_read_back(&self, lsn: u64, slices: &[SliceRecord]) {
        let commit_count = self.model.get_commits().len();
        // Any number of missing folded commits counts as one.
        let missing_count = (commit_count - self.model.count_visible(lsn)) as u64
            + u64::from(lsn < self.model.get_folded_lsn());
        if missing_count > 0 {
            // Every reply lacks the same commits, so they are counted once.
            let counted = self.findings.lock().violations.lost_commits;
            let text =
                format!("the log ends at lsn={lsn}, below {missing_count} acknowledged commits");
            if counted < missing_count {
                self.report_violation(Violation::LostCommit, missing_count - counted, &text);
            }
            return;
        }
        for slice in slices.iter().filter(|slice| !self.model.is_uncertain(slice.page, lsn)) {
            if let Some(mismatch) = self.compare_slice(slice, lsn, commit_count) {
                let violation = match mismatch.counter_difference {
                    ..0 => Violation::LostCommit,
                    0 => Violation::WrongRead,
                    1.. => Violation::DuplicateCommit,
                };
                self.report_violation(
                    violation,
                    1,
                    &format!("read-back: {}", mismatch.description),
                );
            }
        }
    }

    fn compare_slice(
        &self,
        slice: &SliceRecord,
        lsn: u64,
        visible_count: usize,
    ) -> Option<Mismatch> {
        let mut buffer = smallvec::SmallVec::<[u8; 128]>::new();
        buffer.resize(compute_slice_length(slice), 0);
        let page_lsn = self.model.compute_page(slice.page, visible_count, &mut buffer);
        let are_bytes_equal = compute_checksum(&buffer) == slice.checksum;
        (page_lsn != slice.page_lsn || !are_bytes_equal).then(|| {
            let counter_difference = slice.counter.wrapping_sub(buffer[0]) as i8;
            let description = format!(
                "page {} at lsn={lsn} has page_lsn={} (expected {page_lsn}), {} bytes in its {}, \
                 and a counter off by {counter_difference}",
                slice.page,
                slice.page_lsn,
                if are_bytes_equal { "correct" } else { "wrong" },
                if buffer.len() == PAGE_SIZE { "whole image" } else { "slice" },
            );
            Mismatch { counter_difference, description }
        })
    }
}
