//! Histories from a plain in-memory server, with one defect at a time.

use std::collections::BTreeMap;

use porthold_core::{PageId, fill_initial_page};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::history::{Failure, HistoryFile, HistoryWriter, LowerBounds, Timing};
use crate::layout::{CommitNumber, compute_entry_offset, create_filler, locate_ledger};
use crate::request::QueryClass;
use crate::scenario::Scenario;

/// When the queries reach a streaming check.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Arrival {
    /// Before the first commit.
    Early,
    /// After half of the commits are folded.
    Midway,
    BacklogFull,
}

/// A server that keeps every version of every page, and the history of its clients.
struct Fixture {
    scenario: Scenario,
    config: ClusterConfig,
    versions: BTreeMap<(u64, u64), Vec<u8>>,
    end_lsn: u64,
    commits: Vec<CommitRecord>,
    queries: Vec<QueryRecord>,
}

impl Fixture {
    fn new(page_count: u64) -> Self {
        let text = format!("cluster.page_count = {page_count}\nworkload.generator = 'payments'");
        let scenario = Scenario::parse(&text, "test".as_ref(), &[]).unwrap();
        let config = scenario.preview_config().unwrap();
        Self {
            scenario,
            config,
            versions: BTreeMap::new(),
            end_lsn: 0,
            commits: Vec::new(),
            queries: Vec::new(),
        }
    }

    /// Returns a fixture whose page 7 changed at LSNs 100, 200 and 300.
    fn with_three_commits() -> Self {
        let mut fixture = Self::new(10_000);
        (0..3).for_each(|_| fixture.commit_pages(CommitKind::Plain, &[7, 8]));
        fixture
    }

    fn read_page(&self, page: u64, lsn: u64) -> (u64, Vec<u8>) {
        if let Some((&(_, page_lsn), image)) =
            self.versions.range((page, 0)..=(page, lsn)).next_back()
        {
            return (page_lsn, image.clone());
        }
        let mut image = vec![0; PAGE_SIZE];
        fill_initial_page(self.config.fill_seed, PageId(page), &mut image);
        (0, image)
    }

    fn apply_commit(&mut self, number: CommitNumber, pages: &[u64]) {
        self.end_lsn += 100;
        for &page in pages {
            let (_, mut image) = self.read_page(page, self.end_lsn);
            if number.get_kind() == CommitKind::Filler {
                let writes = create_filler(&self.config).get_commit(number.get_index()).writes;
                image[..64]
                    .copy_from_slice(&writes.iter().rfind(|write| write.0.0 == page).unwrap().1);
            } else if number.get_kind() == CommitKind::Image {
                crate::page_image::fill_page_image(number, page, &mut image);
            } else {
                let counter = i64::from_le_bytes(image[..8].try_into().unwrap()) + 1;
                image[..8].copy_from_slice(&counter.to_le_bytes());
                let offset =
                    compute_entry_offset(number.locate_entry(page, self.config.page_count));
                image[offset..offset + 56].copy_from_slice(&number.generate_entry(page));
            }
            self.versions.insert((page, self.end_lsn), image);
        }
    }

    /// A commit with LSN `n` is scheduled and acknowledged at `n` milliseconds.
    fn commit_pages(&mut self, kind: CommitKind, pages: &[u64]) {
        let number = CommitNumber::new(kind, 0, self.commits.len() as u64);
        let mut pages = pages.to_vec();
        if kind == CommitKind::Filler {
            pages.extend(
                create_filler(&self.config)
                    .get_commit(number.get_index())
                    .writes
                    .map(|write| write.0.0),
            );
        }
        pages.sort_unstable();
        pages.dedup();
        let since_lsn = self.end_lsn;
        self.apply_commit(number, &pages);
        let time_us = self.end_lsn * 1000;
        self.commits.push(CommitRecord {
            timing: Timing { scheduled_us: time_us, finished_us: time_us, ..Timing::default() },
            number,
            outcome: CommitOutcome::Committed { lsn: self.end_lsn },
            since_lsn,
            discarded_lsn: None,
            pages: pages.into(),
        });
    }

    fn read_slice(&self, page: u64, lsn: u64, is_whole_page: bool) -> SliceRecord {
        let (page_lsn, image) = self.read_page(page, lsn);
        let mut slice = SliceRecord::new(page, is_whole_page);
        slice.set_answer(page_lsn, &image[..compute_slice_length(&slice)]);
        slice
    }

    /// Records a query that claims `lsn`, with the answer `slice`.
    fn add_query(&mut self, lsn: u64, slice: SliceRecord) -> &mut QueryRecord {
        self.queries.push_mut(QueryRecord {
            timing: Timing::default(),
            class: QueryClass::Regular,
            compute_index: 1,
            sent_us: 0,
            bounds: LowerBounds::default(),
            lsn: Some(lsn),
            protocol_violation: None,
            slices: [slice].into_iter().collect(),
        })
    }

    /// Checks the history, and a read-back of `read_back_pages` at the end of the server's log. It
    /// asserts that a streaming check has the same result, whenever the queries reach it.
    fn check_history(&self, read_back_pages: &[u64]) -> (Findings, Statistics) {
        let (findings, statistics) = self.run_checker(None, read_back_pages);
        for arrival in [Arrival::Early, Arrival::Midway, Arrival::BacklogFull] {
            let (streamed_findings, streamed) = self.run_checker(Some(arrival), read_back_pages);
            assert_eq!(streamed_findings.violations, findings.violations, "{arrival:?}");
            assert_eq!(streamed.measured.commits.scheduled, statistics.measured.commits.scheduled);
            assert!(
                describe_statistics(&streamed) == describe_statistics(&statistics),
                "{arrival:?}"
            );
        }
        (findings, statistics)
    }

    /// Checks stored histories, or with `arrival` streams them.
    fn run_checker(
        &self,
        arrival: Option<Arrival>,
        read_back_pages: &[u64],
    ) -> (Findings, Statistics) {
        let (directory, database) = (tempfile::tempdir().unwrap(), self.config.database);
        let [commit_paths, query_paths] =
            ["commits", "queries"].map(|name| [directory.path().join(name)]);
        let statistics =
            Statistics::new(&self.scenario.workload, &[], (self.end_lsn + 1000) * 1000);
        let (checker, statistics) = if let Some(arrival) = arrival {
            let [commit_file, query_file] = [&commit_paths, &query_paths]
                .map(|[path]| HistoryFile::create(path, database).unwrap());
            let max_backlog_bytes = if arrival == Arrival::BacklogFull { 0 } else { usize::MAX };
            let options = StreamingOptions { delay_us: 0, max_backlog_bytes };
            let checker = Checker::load(&[], &self.config).unwrap();
            let stream = StreamingCheck::start(checker, statistics, query_file, options).unwrap();
            self.stream_history(&stream, commit_file, arrival);
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let (checker, statistics, summary) =
                runtime.block_on(stream.finish(commit_paths.into())).unwrap();
            assert!(arrival != Arrival::Early || summary.deferred_bytes == 0);
            (checker, Mutex::new(statistics))
        } else {
            write_history(
                HistoryWriter::create(&commit_paths[0], database).unwrap(),
                &self.commits,
            );
            write_history(HistoryWriter::create(&query_paths[0], database).unwrap(), &self.queries);
            let checker = Checker::load(&commit_paths, &self.config).unwrap();
            let statistics = Mutex::new(statistics);
            checker.check_commits(&commit_paths, &statistics).unwrap();
            (checker, statistics)
        };
        checker.check_queries(&query_paths, &statistics).unwrap();
        for &page in read_back_pages {
            checker.check_read_back(self.end_lsn, &[self.read_slice(page, self.end_lsn, false)]);
        }
        (checker.into_findings(), statistics.into_inner())
    }

    /// Sends the commits in up to 40 blocks, each after the watermark that a load thread would give.
    fn stream_history(&self, stream: &StreamingCheck, commit_file: HistoryFile, arrival: Arrival) {
        let commits = stream.create_commit_writer(commit_file);
        let block_length = self.commits.len().div_ceil(40);
        let blocks = self.commits.chunks(block_length);
        let query_block_index = if arrival == Arrival::Midway { blocks.len() / 2 } else { 0 };
        for (block_index, records) in blocks.enumerate() {
            if block_index == query_block_index {
                write_history(stream.create_query_writer(), &self.queries);
            }
            let unrecorded = self.commits[block_index * block_length..].iter();
            let lsn = unrecorded.map(|record| record.since_lsn).min().unwrap();
            stream.send_watermark(
                &commits,
                Watermark { lsn, real_us: 0, replica_starts: Vec::new() },
            );
            let mut recorder = commits.create_recorder();
            records.iter().for_each(|record| recorder.append_record(record));
        }
        commits.finish().unwrap();
    }

    fn find_violations(&self, read_back_pages: &[u64]) -> Violations {
        self.check_history(read_back_pages).0.violations
    }
}

fn write_history<T: Serialize>(writer: HistoryWriter<T>, records: &[T]) {
    let mut recorder = writer.create_recorder();
    records.iter().for_each(|record| recorder.append_record(record));
    drop(recorder);
    writer.finish().unwrap();
}

fn describe_statistics(statistics: &Statistics) -> serde_json::Value {
    let Statistics { measured, computes, seconds, unchecked_queries, .. } = statistics;
    let seconds = Vec::from_iter(seconds.iter().map(|group| &group.queries));
    serde_json::json!([
        measured.queries,
        measured.snapshot_age,
        computes,
        seconds,
        unchecked_queries
    ])
}

#[test]
fn accepts_a_correct_history_with_filler_and_ledger_pages() {
    let (mut fixture, mut rng) = (Fixture::new(100), SmallRng::seed_from_u64(1));
    for _ in 0..1500 {
        let pages = [rng.random_range(0..100), rng.random_range(0..3), locate_ledger(100)];
        match rng.random_range(0..10) {
            0 => fixture.commit_pages(CommitKind::Filler, &[]),
            1 => fixture.commit_pages(CommitKind::Plain, &pages),
            _ => fixture.commit_pages(CommitKind::Payment, &pages),
        }
    }
    for _ in 0..10_000 {
        let lsn = rng.random_range(0..=fixture.end_lsn / 50) * 50;
        let slice = fixture.read_slice(rng.random_range(0..100), lsn, rng.random());
        fixture.add_query(lsn, slice).sent_us = (lsn + lsn % 700) * 1000;
    }
    assert_eq!(fixture.find_violations(&Vec::from_iter(0..100)), Violations::default());
    fixture.commits.reverse();
    let (findings, statistics) = fixture.check_history(&Vec::from_iter(0..100));
    assert_eq!(findings.examples, [""; 0]);
    assert_eq!(statistics.measured.queries.verified, 10_000);
}

#[test]
fn accepts_a_correct_history_in_which_images_replace_earlier_changes() {
    let mut fixture = Fixture::new(100);
    let mut rng = SmallRng::seed_from_u64(2);
    for _ in 0..1000 {
        let pages = [rng.random_range(0..100), rng.random_range(0..3), locate_ledger(100)];
        match rng.random_range(0..10) {
            0 => fixture.commit_pages(CommitKind::Filler, &[]),
            1 => fixture.commit_pages(CommitKind::Image, &pages),
            _ => fixture.commit_pages(CommitKind::Payment, &pages),
        }
    }
    for _ in 0..5000 {
        let lsn = rng.random_range(0..=fixture.end_lsn);
        let slice = fixture.read_slice(rng.random_range(0..100), lsn, rng.random());
        fixture.add_query(lsn, slice);
    }
    let (findings, statistics) = fixture.check_history(&Vec::from_iter(0..100));
    assert_eq!(findings.examples, [""; 0]);
    assert_eq!(statistics.measured.queries.verified, 5000);
}

#[test]
fn catches_a_byte_of_an_image_that_a_later_one_replaced() {
    let mut fixture = Fixture::new(100);
    fixture.commit_pages(CommitKind::Image, &[7]);
    fixture.commit_pages(CommitKind::Image, &[7]);
    let (_, old_image) = fixture.read_page(7, 100);
    let (page_lsn, mut image) = fixture.read_page(7, 200);
    image[4096] = old_image[4096];
    let mut slice = SliceRecord::new(7, true);
    slice.set_answer(page_lsn, &image);
    fixture.add_query(200, slice);
    assert_eq!(fixture.find_violations(&[]), Violations { wrong_reads: 1, ..Default::default() });
}

#[test]
fn catches_a_stale_page() {
    let mut fixture = Fixture::with_three_commits();
    fixture.add_query(200, fixture.read_slice(7, 199, false));
    let (findings, statistics) = fixture.check_history(&[]);
    assert_eq!(findings.violations, Violations { wrong_reads: 1, ..Violations::default() });
    assert!(findings.examples[0].contains("page 7 at lsn=200 has page_lsn=100 (expected 200)"));
    assert_eq!(
        (statistics.measured.queries.verified, statistics.measured.queries.over_limit),
        (0, 1)
    );
}

#[test]
fn catches_a_too_new_page_even_in_a_query_that_failed_later() {
    let mut fixture = Fixture::with_three_commits();
    fixture.add_query(299, fixture.read_slice(7, 300, false)).timing.failure =
        Some(Failure::Timeout);
    assert_eq!(
        fixture.find_violations(&[]),
        Violations { wrong_reads: 1, ..Violations::default() }
    );
}

#[test]
fn catches_wrong_bytes_or_a_wrong_page_lsn_alone() {
    let mut fixture = Fixture::with_three_commits();
    fixture.add_query(200, SliceRecord { page_lsn: 200, ..fixture.read_slice(7, 100, false) });
    fixture.add_query(250, SliceRecord { page_lsn: 250, ..fixture.read_slice(7, 200, false) });
    fixture.add_query(200, SliceRecord { page: 7, ..fixture.read_slice(8, 200, false) });
    fixture.versions.get_mut(&(7, 300)).unwrap()[PAGE_SIZE - 1] ^= 1;
    fixture.add_query(300, fixture.read_slice(7, 300, true));
    assert_eq!(
        fixture.find_violations(&[]),
        Violations { wrong_reads: 4, ..Violations::default() }
    );
}

#[test]
fn catches_a_commit_lost_from_the_end_of_the_log() {
    let mut fixture = Fixture::with_three_commits();
    fixture.end_lsn = 100;
    assert_eq!(
        fixture.find_violations(&[7, 8]),
        Violations { lost_commits: 2, ..Violations::default() }
    );
}

#[test]
fn catches_a_lost_commit_behind_later_commits() {
    let mut fixture = Fixture::with_three_commits();
    fixture.versions.remove(&(7, 300));
    (0..20).for_each(|_| fixture.commit_pages(CommitKind::Plain, &[7]));
    assert_eq!(
        fixture.find_violations(&[7, 8]),
        Violations { lost_commits: 1, ..Violations::default() }
    );
}

#[test]
fn catches_an_lsn_that_is_given_out_twice() {
    let mut fixture = Fixture::with_three_commits();
    fixture.end_lsn = 200;
    fixture.commit_pages(CommitKind::Plain, &[9]);
    assert_eq!(
        fixture.find_violations(&[]),
        Violations { lost_commits: 1, ..Violations::default() }
    );
}

#[test]
fn catches_a_double_commit_by_its_counter_and_by_its_lsn() {
    let mut fixture = Fixture::with_three_commits();
    fixture.apply_commit(fixture.commits[2].number, &[7, 8]);
    fixture.commits[2].outcome = CommitOutcome::Committed { lsn: 400 };
    let expected = Violations { duplicate_commits: 1, ..Violations::default() };
    assert_eq!(fixture.find_violations(&[7]), expected);
    fixture.commits[2].discarded_lsn = Some(300);
    assert_eq!(fixture.find_violations(&[]), expected);
}

#[test]
fn catches_a_rejected_commit_that_took_effect() {
    let mut fixture = Fixture::with_three_commits();
    fixture.commits[2].outcome = CommitOutcome::Rejected;
    fixture.add_query(300, fixture.read_slice(7, 300, false));
    assert_eq!(
        fixture.find_violations(&[]),
        Violations { wrong_reads: 1, ..Violations::default() }
    );
}

#[test]
fn catches_a_session_or_a_replica_going_backwards() {
    let mut fixture = Fixture::with_three_commits();
    let slice = fixture.read_slice(7, 200, false);
    fixture.add_query(200, slice).bounds.session_lsn = 201;
    fixture.add_query(200, slice).bounds.compute_lsn = 300;
    fixture.add_query(200, slice).bounds.session_lsn = 200;
    assert_eq!(
        fixture.find_violations(&[]),
        Violations { session_regressions: 2, ..Violations::default() }
    );
}

#[test]
fn catches_a_latest_read_that_misses_an_acknowledged_commit() {
    let mut fixture = Fixture::with_three_commits();
    fixture.add_query(200, fixture.read_slice(7, 200, false)).bounds.acknowledged_lsn = 300;
    assert_eq!(
        fixture.find_violations(&[]),
        Violations { wrong_reads: 1, ..Violations::default() }
    );
}

#[test]
fn answers_that_depend_on_an_unsettled_commit_are_not_verified() {
    let mut fixture = Fixture::with_three_commits();
    fixture.commits[2].outcome = CommitOutcome::Unsettled;
    for (page, lsn) in [(7, 300), (7, 200), (9, 300)] {
        fixture.add_query(lsn, fixture.read_slice(page, lsn, false));
    }
    let (findings, statistics) = fixture.check_history(&[7]);
    assert_eq!(findings.violations, Violations::default());
    let verified_count = statistics.measured.queries.verified;
    assert_eq!(
        (verified_count, statistics.unchecked_queries, statistics.unsettled_commits),
        (2, 1, 1)
    );
}

#[test]
fn snapshot_age_counts_from_the_earliest_acknowledgement_of_an_unseen_commit() {
    let mut fixture = Fixture::with_three_commits();
    fixture.commits[1].timing.finished_us = 301_000;
    fixture.commits[2].since_lsn = 100;
    fixture.add_query(100, fixture.read_slice(7, 100, false)).sent_us = 302_000;
    fixture.add_query(300, fixture.read_slice(7, 300, false)).sent_us = 900_000;
    let ages = fixture.check_history(&[]).1.measured.snapshot_age;
    assert_eq!([0.5, 1.0].map(|quantile| ages.compute_quantile_ms(quantile)), [0.0, 2.0]);
}

#[test]
fn an_outage_lasts_from_an_unanswered_commit_to_the_next_acknowledgement() {
    let mut fixture = Fixture::with_three_commits();
    fixture.commits[1].timing.failure = Some(Failure::Timeout);
    fixture.commits[2].timing.latency_us = 5_000;
    assert_eq!(
        fixture.check_history(&[]).1.list_outages(9),
        [Outage { at_s: 0.2, duration_ms: 105 }]
    );
}

#[test]
fn merged_shares_give_the_findings_and_statistics_of_one_checker() {
    let (mut fixture, mut rng) = (Fixture::with_three_commits(), SmallRng::seed_from_u64(2));
    fixture.commits[2].outcome = CommitOutcome::Unsettled;
    for _ in 0..3000 {
        let lsn = rng.random_range(1..=3) * 100;
        let slice = fixture.read_slice(7, lsn - u64::from(rng.random_ratio(1, 50)), false);
        let record = fixture.add_query(lsn, slice);
        record.compute_index = rng.random_range(0..2);
        record.sent_us = rng.random_range(0..900_000);
        record.bounds.session_lsn = if rng.random_ratio(1, 50) { 999 } else { 0 };
        record.timing = Timing {
            scheduled_us: rng.random_range(0..1_300_000),
            latency_us: rng.random_range(0..1 << 22) >> rng.random_range(0..22),
            failure: rng.random_ratio(1, 9).then_some(Failure::Timeout),
            ..Timing::default()
        };
    }
    let (expected_findings, expected) = fixture.check_history(&[]);
    let queries = std::mem::take(&mut fixture.queries);
    let (mut findings, mut merged) = fixture.check_history(&[]);
    for share in queries.chunks(1000) {
        fixture.queries = share.to_vec();
        let (share_findings, statistics) = fixture.check_history(&[]);
        findings.merge(share_findings);
        merged.merge_queries(&statistics.encode_queries()).unwrap();
    }
    let Violations { wrong_reads, session_regressions, .. } = findings.violations;
    assert!(wrong_reads > 5 && session_regressions > 5 && merged.unchecked_queries > 0);
    assert_eq!((findings.violations, findings.examples.len()), (expected_findings.violations, 10));
    assert_eq!(describe_statistics(&merged), describe_statistics(&expected));
    for tally in merged.computes.values() {
        assert_eq!(tally.failed_by_second.values().sum::<u64>(), tally.queries.failed);
        assert_eq!(tally.over_limit_by_second.values().sum::<u64>(), tally.queries.over_limit);
    }
}

#[test]
fn catches_every_stale_answer_when_commits_are_recorded_out_of_order() {
    let (mut fixture, mut rng) = (Fixture::new(100), SmallRng::seed_from_u64(3));
    for _ in 0..1500 {
        let pages = [rng.random_range(0..99), locate_ledger(100)];
        fixture.commit_pages(CommitKind::Payment, &pages);
        let (lsn, is_ledger) = (fixture.end_lsn, rng.random());
        let stale = fixture.read_slice(pages[usize::from(is_ledger)], lsn - 1, is_ledger);
        fixture.add_query(lsn, stale);
    }
    fixture.commits.chunks_mut(100).for_each(|records| records.shuffle(&mut rng));
    assert_eq!(
        fixture.find_violations(&Vec::from_iter(0..100)),
        Violations { wrong_reads: 1500, ..Violations::default() }
    );
}

#[test]
fn catches_a_log_that_ends_below_the_folded_commits() {
    let mut fixture = Fixture::with_three_commits();
    let mut checker = Checker::load(&[], &fixture.config).unwrap();
    checker.model.advance_window(&std::mem::take(&mut fixture.commits), &[]).unwrap();
    checker.model.advance_window(&[], &[]).unwrap();
    checker.check_read_back(200, &[]);
    assert_eq!(checker.into_findings().violations.lost_commits, 1);
}

#[test]
fn snapshot_age_counts_an_earlier_acknowledgement_above_the_window() {
    let mut fixture = Fixture::with_three_commits();
    fixture.commit_pages(CommitKind::Plain, &[9]);
    fixture.commits[1].timing.finished_us = 301_000;
    (fixture.commits[2].since_lsn, fixture.commits[3].since_lsn) = (100, 200);
    fixture.add_query(100, fixture.read_slice(7, 100, false)).sent_us = 302_000;
    assert_eq!(fixture.check_history(&[]).1.measured.snapshot_age.compute_quantile_ms(1.0), 2.0);
}
