use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use porthold_config::ClusterSpec;
use porthold_core::{LogService, PAGE_SIZE, PageImage, PageRange, fill_initial_page};
use porthold_memory::MemoryLog;
use porthold_protocol::page_reads::ReadReply;
use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;

const FILL_SEED: Option<u64> = Some(7);
const MODEL_PAGES: u64 = 9;

fn build_cluster(database: u128, shard_count: u32) -> Arc<ClusterConfig> {
    let spec = ClusterSpec { shard_count, fill_seed: FILL_SEED, ..ClusterSpec::default() };
    Arc::new(spec.build_placeholder_config(DatabaseId(database)).unwrap())
}

/// A store, the log that it follows, and a plain model that keeps every image of the first pages.
struct Fixture {
    directory: TempDir,
    store: Store,
    log: MemoryLog,
    versions: Vec<Vec<(Lsn, Vec<u8>)>>,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let store = Store::open(directory.path(), build_cluster(1, 1), 0).unwrap();
        let versions = (0..MODEL_PAGES).map(|page| {
            let mut image = vec![0; PAGE_SIZE];
            fill_initial_page(FILL_SEED, PageId(page), &mut image);
            vec![(Lsn(0), image)]
        });
        Self { directory, store, log: MemoryLog::default(), versions: versions.collect() }
    }

    fn commit(&mut self, discards: &[PageRange], writes: &[(u64, usize, &[u8])]) -> Lsn {
        let lsn = self.log.commit_changes(discards, writes);
        for (page, versions) in (0..).zip(&mut self.versions) {
            let is_discarded = discards.iter().any(|range| range.contains(PageId(page)));
            let mut page_writes = writes.iter().filter(|write| write.0 == page).peekable();
            if is_discarded || page_writes.peek().is_some() {
                let previous = &versions.last().unwrap().1;
                let mut image = if is_discarded { vec![0; PAGE_SIZE] } else { previous.clone() };
                for (_, offset, bytes) in page_writes {
                    image[*offset..][..bytes.len()].copy_from_slice(bytes);
                }
                versions.push((lsn, image));
            }
        }
        self.catch_up();
        lsn
    }

    fn catch_up(&self) {
        let batch =
            self.log.read_records(self.store.get_progress().applied_lsn, self.log.end_lsn());
        let batch = ShardBatch::split_log(&batch, 1).unwrap().remove(0);
        assert_eq!(self.store.apply_batch(&batch, Lsn(u64::MAX)).unwrap().lsn, self.log.end_lsn());
    }

    fn reopen(&mut self) {
        self.store.close().unwrap();
        self.store = Store::open(self.directory.path(), build_cluster(1, 1), 0).unwrap();
    }

    fn read(&self, page: u64, lsn: Lsn) -> Result<PageImage> {
        self.read_range(page, lsn, 0..PAGE_SIZE).map(|(image, _)| image)
    }

    /// Returns the image of `range`, and the number of blocks that were read for it.
    fn read_range(&self, page: u64, lsn: Lsn, range: Range<usize>) -> Result<(PageImage, usize)> {
        let page = PageId(page);
        let mut read = self.store.start_read(page, lsn, range.clone())?;
        let mut buffer = Vec::new();
        let mut block_count = 0;
        loop {
            match read.find_next_step() {
                ReadStep::ReadBlock(run, block) => {
                    run.read_block(block, &mut buffer)?;
                    read.add_block(&buffer)?;
                    block_count += 1;
                }
                ReadStep::Restart => read = self.store.start_read(page, lsn, range.clone())?,
                ReadStep::Finish => {
                    let ReadReply { low_lsn, high_lsn, bytes, .. } = read.finish();
                    let image = PageImage { page, page_lsn: low_lsn, through_lsn: high_lsn, bytes };
                    return Ok((image, block_count));
                }
            }
        }
    }

    /// Checks every version, at its own LSN and at the one before.
    fn check_versions(&self) {
        let horizon = Lsn(self.store.horizon.load(Relaxed));
        for (page, versions) in (0..).zip(&self.versions) {
            let boundaries =
                versions.iter().flat_map(|(lsn, _)| [Lsn(lsn.0.saturating_sub(1)), *lsn]);
            for lsn in boundaries.chain([horizon, Lsn(u64::MAX)]) {
                if lsn < horizon {
                    assert_eq!(self.read(page, lsn), Err(Error::TooOld { lsn, horizon }));
                    continue;
                }
                let (page_lsn, image) = versions.iter().rfind(|version| version.0 <= lsn).unwrap();
                let actual = self.read(page, lsn).unwrap();
                let expected_lsns = (*page_lsn, lsn.min(self.log.end_lsn()));
                assert_eq!((actual.page_lsn, actual.through_lsn), expected_lsns, "page={page}");
                assert!(actual.bytes == *image, "wrong bytes: page={page} lsn={lsn}");
                // The model's writes are densest in the first 100 bytes.
                let start = lsn.0 as usize % 70;
                let range = start..start + 1 + lsn.0 as usize % 61;
                let (fragment, _) = self.read_range(page, lsn, range.clone()).unwrap();
                assert_eq!((fragment.page_lsn, &fragment.bytes[..]), (*page_lsn, &image[range]));
            }
        }
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path()).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }

    /// Writes three runs and returns their end LSNs.
    fn write_three_runs(&mut self) -> [Lsn; 3] {
        [1, 2, 3].map(|value| {
            let lsn =
                self.commit(&[PageRange { first: PageId(4), count: 3 }], &[(1, value, b"abc")]);
            self.store.flush().unwrap();
            lsn
        })
    }
}

#[derive(Clone, Debug)]
enum Step {
    Commit { discard: Option<(u64, u64)>, writes: Vec<(u64, usize, usize)> },
    Flush,
    Merge(prop::sample::Index, prop::sample::Index),
    RaiseHorizon(prop::sample::Index),
    Crash,
    OmitOverwritten(prop::sample::Index, prop::sample::Index),
    LoseRuns(prop::sample::Index),
}

fn generate_full_disk_step() -> impl Strategy<Value = Step> {
    let index = any::<prop::sample::Index>;
    prop_oneof![
        4 => (index(), index()).prop_map(|(input, last)| Step::OmitOverwritten(input, last)),
        1 => (index(), index()).prop_map(|(first, count)| Step::Merge(first, count)),
        1 => index().prop_map(Step::LoseRuns),
    ]
}

fn generate_step() -> impl Strategy<Value = Step> {
    let page = prop_oneof![Just(3), 0..MODEL_PAGES];
    let write =
        (page, prop_oneof![0..64_usize, 0..PAGE_SIZE], prop_oneof![1..40_usize, 1..1500_usize]);
    let discard =
        prop::option::weighted(0.12, (0..MODEL_PAGES, prop_oneof![1..5_u64, Just(1 << 40)]));
    prop_oneof![
        40 => (discard, vec(write, 0..4)).prop_map(|(discard, writes)| Step::Commit { discard, writes }),
        4 => Just(Step::Flush),
        2 => any::<(prop::sample::Index, prop::sample::Index)>().prop_map(|(a, b)| Step::Merge(a, b)),
        1 => any::<prop::sample::Index>().prop_map(Step::RaiseHorizon),
        1 => Just(Step::Crash),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(64)
    })]

    #[test]
    fn serves_every_retained_version_of_the_model(steps in vec(generate_step(), 1..200)) {
        check_steps(steps);
    }

    #[test]
    fn runs_without_overwritten_pages_match_the_model(
        rounds in vec((vec(generate_step(), 1..12), generate_full_disk_step()), 1..24),
    ) {
        check_steps(rounds.into_iter().flat_map(|(steps, last)| [steps, vec![Step::Flush, last]].concat()));
    }
}

fn check_steps(steps: impl IntoIterator<Item = Step>) {
    let mut fixture = Fixture::new();
    for (step_index, step) in steps.into_iter().enumerate() {
        match step {
            Step::Commit { discard, writes } => {
                let data: Vec<u8> = (0..1500).map(|index| (index * 7 + step_index) as u8).collect();
                let writes = writes.into_iter().map(|(page, offset, length)| {
                    (page, offset, &data[..length.min(PAGE_SIZE - offset)])
                });
                let discard =
                    discard.map(|(first, count)| PageRange { first: PageId(first), count });
                fixture.commit(discard.as_slice(), &Vec::from_iter(writes));
                continue;
            }
            Step::Flush => {
                fixture.check_versions();
                fixture.store.flush().unwrap();
            }
            Step::Merge(first, count) => {
                let runs = fixture.store.list_runs();
                if !runs.is_empty() {
                    let rest = &runs[first.index(runs.len())..];
                    let inputs = rest[..=count.index(rest.len())].to_vec();
                    drop(runs);
                    let horizon = Lsn(fixture.store.horizon.load(Relaxed));
                    let retired_paths = fixture.store.merge_runs(&inputs, &[], horizon).unwrap();
                    fixture.store.remove_files(&retired_paths);
                }
            }
            Step::RaiseHorizon(lsn) => {
                let lsn = lsn.index(fixture.log.end_lsn().0 as usize + 1);
                fixture.store.raise_horizon(Lsn(lsn as u64));
            }
            Step::OmitOverwritten(input, last) => {
                let mut inputs = fixture.store.list_runs();
                if inputs.len() > 1 {
                    let mut later_runs = inputs.split_off(1 + input.index(inputs.len() - 1));
                    later_runs.truncate(1 + last.index(later_runs.len()));
                    let horizon = later_runs.last().unwrap().index.end_lsn;
                    fixture.store.raise_horizon(horizon);
                    let paths =
                        fixture.store.merge_runs(&inputs[inputs.len() - 1..], &later_runs, horizon);
                    fixture.store.remove_files(&paths.unwrap());
                }
            }
            Step::LoseRuns(first) => {
                let paths = fixture.list_files();
                fixture.store.remove_files(&paths[first.index(paths.len() + 1)..]);
                fixture.reopen();
                for (page, versions) in (0..).zip(&fixture.versions) {
                    match fixture.read(page, Lsn(u64::MAX)) {
                        Ok(image) => {
                            let expected = versions.iter().rfind(|it| it.0 <= image.through_lsn);
                            assert!(expected == Some(&(image.page_lsn, image.bytes.into())));
                        }
                        Err(error) => assert!(matches!(error, Error::Unavailable(_)), "{error}"),
                    }
                }
                fixture.catch_up();
            }
            Step::Crash => {
                let durable_lsn = fixture.store.get_progress().durable_lsn;
                fixture.reopen();
                assert_eq!(fixture.store.get_progress().applied_lsn, durable_lsn);
                fixture.catch_up();
            }
        }
        fixture.check_versions();
    }
    fixture.check_versions();
}

#[test]
fn reads_a_hot_page_from_one_small_block() {
    let mut fixture = Fixture::new();
    for value in 0..3000_u64 {
        fixture.commit(&[], &[(2, (value % 8) as usize * 8, &value.to_le_bytes())]);
    }
    fixture.check_versions();
    fixture.store.flush().unwrap();
    fixture.check_versions();
    let index = &fixture.store.list_runs()[0].index;
    assert!(index.block_locations.iter().all(|block| block.length < 2300));
}

#[test]
fn reads_no_run_below_the_one_that_completes_the_requested_bytes() {
    let mut fixture = Fixture::new();
    let image = [7; PAGE_SIZE];
    let lsns = [0..PAGE_SIZE, 0..8, 0..PAGE_SIZE, 8..PAGE_SIZE, 0..8, 4..64].map(|range| {
        let lsn = fixture.commit(&[], &[(1, range.start, &image[range])]);
        fixture.store.flush().unwrap();
        lsn
    });
    let count_blocks = |fixture: &Fixture, lsn, range| fixture.read_range(1, lsn, range).unwrap().1;
    assert_eq!(lsns.map(|lsn| count_blocks(&fixture, lsn, 0..PAGE_SIZE)), [1, 2, 1, 2, 2, 3]);
    assert_eq!(lsns.map(|lsn| count_blocks(&fixture, lsn, 0..8)), [1, 1, 1, 2, 1, 2]);

    let lsn = fixture.commit(&[PageRange { first: PageId(1), count: 1 }], &[]);
    fixture.store.flush().unwrap();
    assert_eq!(count_blocks(&fixture, lsn, 0..PAGE_SIZE), 0);
    let lsn = fixture.commit(&[], &[(1, 0, &image)]);
    assert_eq!(count_blocks(&fixture, lsn, 0..PAGE_SIZE), 0);
    fixture.check_versions();
}

#[test]
fn a_waiting_read_keeps_no_run_and_restarts_after_a_merge() {
    let mut fixture = Fixture::new();
    let [.., lsn] = fixture.write_three_runs();
    let mut read = fixture.store.start_read(PageId(1), lsn, 0..PAGE_SIZE).unwrap();
    assert!(matches!(read.find_next_step(), ReadStep::ReadBlock(..)));
    fixture.store.merge_runs(&fixture.store.list_runs(), &[], Lsn(0)).unwrap();
    assert!(matches!(read.find_next_step(), ReadStep::Restart));
}

#[test]
fn a_block_holds_the_whole_image_of_one_page_at_most() {
    let mut fixture = Fixture::new();
    for page in 0..MODEL_PAGES {
        fixture.commit(&[], &[(page, 0, &[1; PAGE_SIZE])]);
        fixture.commit(&[], &[(page, 0, &[2; 64])]);
    }
    fixture.store.flush().unwrap();
    let blocks = &fixture.store.list_runs()[0].index.block_locations;
    assert!(blocks.iter().all(|block| (block.length as usize) < PAGE_SIZE + 200), "{blocks:?}");
    fixture.check_versions();
}

#[test]
fn disk_use_levels_off_under_a_moving_horizon() {
    let mut fixture = Fixture::new();
    let mut flush_lsns = Vec::new();
    for round in 0..150_u8 {
        for page in 0..MODEL_PAGES {
            fixture.commit(&[], &[(page, 0, &[round; 4000])]);
        }
        flush_lsns.push(fixture.log.end_lsn());
        fixture.store.raise_horizon(flush_lsns[flush_lsns.len().saturating_sub(5)]);
        fixture.store.flush().unwrap();
        while fixture.store.merge().unwrap() {}
        let files = fixture.list_files();
        let disk_bytes: u64 = files.iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(
            disk_bytes < 1_000_000 && files.len() < 12,
            "round={round} disk_bytes={disk_bytes}"
        );
    }
    fixture.check_versions();
}

#[test]
fn never_serves_a_run_with_any_byte_changed() {
    let mut fixture = Fixture::new();
    let [first_lsn, _, last_lsn] = fixture.write_three_runs();
    let path = fixture.list_files()[1].clone();
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() {
        let mut changed = original.clone();
        changed[offset] ^= 0x10;
        fs::write(&path, changed).unwrap();
        fixture.reopen();
        if fixture.store.get_progress().applied_lsn == last_lsn {
            assert!(matches!(fixture.read(1, last_lsn), Err(Error::Corrupt(_))), "offset={offset}");
            assert!(fixture.store.is_damaged());
            fixture.reopen();
        }
        assert_eq!(fixture.store.get_progress().applied_lsn, first_lsn, "offset={offset}");
    }
}

#[test]
fn keeps_files_past_a_torn_run_until_they_are_replaced() {
    let mut fixture = Fixture::new();
    let [first_lsn, ..] = fixture.write_three_runs();
    let path = fixture.list_files()[1].clone();
    let original = fs::read(&path).unwrap();
    for length in [0, 31, 32, 40, original.len() - 1] {
        fs::write(&path, &original[..length]).unwrap();
        fixture.reopen();
        assert_eq!(fixture.store.get_progress().applied_lsn, first_lsn);
        assert_eq!(fixture.list_files().len(), 3);
    }
    fixture.catch_up();
    fixture.store.flush().unwrap();
    assert_eq!(fixture.list_files().len(), 2);
    fixture.check_versions();
}

#[test]
fn refuses_the_directory_of_another_database_or_shard() {
    let mut fixture = Fixture::new();
    fixture.write_three_runs();
    let files = fixture.list_files();
    for (cluster, expected) in
        [(build_cluster(2, 1), "database"), (build_cluster(1, 2), "shard 0 of 2")]
    {
        let error = Store::open(fixture.directory.path(), cluster, 0).unwrap_err();
        assert!(matches!(&error, Error::Invalid(text) if text.contains(expected)), "{error}");
    }
    assert_eq!(fixture.list_files(), files);
}

#[test]
fn parsers_survive_every_truncation_and_changed_byte() {
    let mut fixture = Fixture::new();
    fixture.write_three_runs();
    let run = &fixture.store.list_runs()[0];
    let mut block = Vec::new();
    run.read_block(0, &mut block).unwrap();
    for original in [run.index.encode(), block] {
        for offset in 0..original.len() {
            fuzz_run_parsers(&original[..offset]);
            for value in [0, 1, 64, 255] {
                let mut changed = original.clone();
                changed[offset] = value;
                fuzz_run_parsers(&changed);
            }
        }
    }
}

#[test]
fn reads_are_exact_while_other_threads_ingest_flush_and_collect() {
    let fixture = Fixture::new();
    let (store, log) = (&fixture.store, &fixture.log);
    let record_bytes = log.commit_writes(&[(1, 0, &1_u64.to_le_bytes())]).0;
    let maintain = |step: fn(&Store)| {
        while store.get_progress().durable_lsn.0 < 30_000 * record_bytes {
            step(store);
            std::thread::yield_now();
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| maintain(|store| store.flush().unwrap()));
        for _ in 0..2 {
            scope.spawn(|| maintain(|store| while store.merge().unwrap() {}));
        }
        scope.spawn(|| {
            for count in 2..=30_000_u64 {
                let lsn = log.commit_writes(&[(1, 0, &count.to_le_bytes())]);
                fixture.catch_up();
                store.raise_horizon(Lsn(lsn.0.saturating_sub(3000 * record_bytes)));
            }
        });
        while store.get_progress().durable_lsn.0 < 30_000 * record_bytes {
            for lsn in [Lsn(store.horizon.load(Relaxed) + 100 * record_bytes), Lsn(u64::MAX)] {
                match fixture.read(1, lsn) {
                    Ok(image) if image.page_lsn.0 == 0 => assert_eq!(image.through_lsn.0, 0),
                    Ok(image) => {
                        let count = image.through_lsn.0 / record_bytes;
                        assert_eq!(image.page_lsn.0, count * record_bytes);
                        assert_eq!(image.bytes[..8], count.to_le_bytes());
                    }
                    Err(error) => assert!(matches!(error, Error::TooOld { .. }), "{error}"),
                }
            }
        }
    });
}

#[test]
fn estimates_the_pages_above_one_across_runs_and_memtables() {
    let fixture = Fixture::new();
    for pages in [0..1000, 1000..2000, 2000..2500] {
        fixture.store.flush().unwrap();
        for page in pages {
            fixture.log.commit_writes(&[(page, 0, &[1; 64])]);
        }
        fixture.catch_up();
    }
    for page in [0, 500, 1500, 2200, 2499] {
        // A block holds 24 of these entries.
        let estimate = fixture.store.estimate_pages_above(PageId(page));
        assert!(estimate.abs_diff(2499 - page) <= 24, "page={page} estimate={estimate}");
    }
}

#[test]
fn each_run_stores_only_its_own_readable_epochs() {
    let mut fixture = Fixture::new();
    let mut lsns = Vec::new();
    for epoch in 0..300 {
        fixture.log.open_epoch(porthold_core::Epoch(epoch), Default::default()).unwrap();
        fixture.store.follow_lineage(fixture.log.get_lineage()).unwrap();
        lsns.push(fixture.commit(&[], &[(1, 0, &epoch.to_le_bytes())]));
        if epoch % 10 == 9 {
            fixture.store.flush().unwrap();
        }
    }
    let check_epochs = |fixture: &mut Fixture, lsns: &[Lsn], max_epoch_count| {
        fixture.reopen();
        for lsn in lsns {
            assert_eq!(
                fixture.store.find_epoch_id(*lsn),
                fixture.log.get_lineage().find_epoch_id(*lsn)
            );
        }
        let runs = fixture.store.list_runs();
        assert_eq!(
            runs.iter().map(|run| run.index.lineage.count_epochs()).max(),
            Some(max_epoch_count)
        );
    };
    check_epochs(&mut fixture, &lsns, 11);
    fixture.store.merge_runs(&fixture.store.list_runs()[..29], &[], lsns[250]).unwrap();
    check_epochs(&mut fixture, &lsns[250..], 40);
}

#[test]
fn a_run_that_is_folded_alone_keeps_a_name_until_it_is_removed_gradually() {
    let mut fixture = Fixture::new();
    let lsns = [1, 2].map(|byte| fixture.commit(&[], &[(0, 0, &[byte; 4000])]));
    fixture.store.flush().unwrap();
    let old_bytes = fs::read(&fixture.list_files()[0]).unwrap();
    fixture.store.raise_horizon(lsns[1]);
    let retired_paths = fixture.store.merge_runs(&fixture.store.list_runs(), &[], lsns[1]).unwrap();
    assert!(matches!(&retired_paths[..], [path] if fs::read(path).unwrap() == old_bytes));
    fixture.store.remove_files(&retired_paths);
    assert_eq!(fixture.list_files().len(), 1);
    fixture.reopen();
    fixture.check_versions();
}

#[test]
fn frees_discarded_pages_with_no_later_write() {
    let mut fixture = Fixture::new();
    for page in 0..100 {
        fixture.commit(&[], &[(page, 0, &[1; PAGE_SIZE])]);
    }
    fixture.store.flush().unwrap();
    let lsn = fixture.commit(&[PageRange { first: PageId(1), count: 99 }], &[]);
    fixture.store.flush().unwrap();
    assert!(!fixture.store.merge().unwrap());
    fixture.store.raise_horizon(lsn);
    assert!(fixture.store.merge().unwrap() && !fixture.store.merge().unwrap());
    assert!(fixture.store.list_runs()[0].size_bytes < 2 * PAGE_SIZE as u64);
    fixture.check_versions();
}

#[test]
fn stores_no_checkpoint_before_a_write_of_the_whole_page() {
    let mut fixture = Fixture::new();
    for value in 0..100 {
        fixture.commit(&[], &[(1, 0, &[value; PAGE_SIZE])]);
    }
    fixture.commit(&[], &[(1, 7, b"partial")]);
    fixture.store.flush().unwrap();
    assert!(fixture.store.list_runs()[0].size_bytes < 103 * PAGE_SIZE as u64);
    fixture.check_versions();
}

#[test]
fn a_read_error_marks_a_run_for_a_retry_and_not_as_damaged() {
    let mut fixture = Fixture::new();
    fixture.commit(&[], &[(1, 0, &[1])]);
    fixture.store.flush().unwrap();
    let run = &fixture.store.list_runs()[0];
    // `pread` rejects this offset with `EINVAL`.
    run.read_bytes(1 << 63, &mut [0]).unwrap_err();
    assert_eq!((run.has_failed_read(), run.is_damaged.load(Relaxed)), (true, false));
    fixture.check_versions();
}

#[test]
fn lists_nested_discards_in_bounded_parts() {
    let mut fixture = Fixture::new();
    for (first, count) in [(21, 1), (3, 10), (100, 7), (16, 16), (17, 2), (4, 1)] {
        fixture.store.flush().unwrap();
        fixture.commit(&[PageRange { first: PageId(first), count }], &[]);
    }
    let mut pages = BTreeSet::<u64>::new();
    loop {
        let first_page = PageId(pages.last().map_or(0, |last| last + 1));
        let ranges = fixture.store.list_discards(fixture.log.end_lsn(), first_page, 2).unwrap();
        assert!(ranges.len() <= 2);
        if ranges.is_empty() {
            break;
        }
        pages.extend(ranges.iter().flat_map(|range| range.first.0..range.first.0 + range.count));
    }
    assert_eq!(pages, (3..13).chain(16..32).chain(100..107).collect());
}

/// A known issue: see `journal/bugs/cache/discard-memory.md`.
#[test]
#[should_panic(expected = "exceeds 4%")]
fn index_of_discards_fits_the_sizing_rule() {
    let mut fixture = Fixture::new();
    let create_range = |index: u64| PageRange { first: PageId(1000 * index), count: 100 };
    fixture.commit(&Vec::from_iter((0..10_000).map(create_range)), &[]);
    fixture.store.flush().unwrap();
    let run = &fixture.store.list_runs()[0];
    let (index_bytes, disk_bytes) = (run.index.count_memory_bytes(), 3 * run.size_bytes);
    assert!(25 * index_bytes < disk_bytes, "index_bytes={index_bytes} exceeds 4% of {disk_bytes}");
}

fn import_run(store: &Store, run: &Run) {
    let mut import = RunImport::new(store, run.get_start_lsn());
    let mut bytes = vec![0; run.size_bytes as usize];
    run.read_bytes(0, &mut bytes).unwrap();
    let mut file = import.create_file(run.size_bytes, false).unwrap().unwrap();
    file.append(&bytes).unwrap();
    import.add_run(file, &run.index.lineage).unwrap();
}

#[test]
fn resumes_an_import_whose_runs_end_before_the_stores_own() {
    let (mut source, mut target) = (Fixture::new(), Fixture::new());
    for value in 0..4 {
        source.commit(&[], &[(1, 0, &[value])]);
        source.store.flush().unwrap();
        target.commit(&[], &[(1, 0, &[value])]);
        if value == 2 {
            target.store.flush().unwrap();
        }
    }
    let source_runs = source.store.list_runs();
    for run in &source_runs {
        import_run(&target.store, run);
        target.reopen();
        assert!(target.store.list_run_ends().iter().any(|end| end.lsn == run.index.end_lsn));
    }
    assert_eq!(fs::read_dir(target.directory.path()).unwrap().count(), source_runs.len());
    target.check_versions();
}

#[test]
fn an_export_keeps_merged_runs_only_while_there_is_space() {
    let mut fixture = Fixture::new();
    for value in 0..3 {
        fixture.commit(&[], &[(1, 0, &[value])]);
        fixture.store.flush().unwrap();
    }
    let export = fixture.store.start_export(fixture.store.list_runs());
    fixture.store.merge_runs(&fixture.store.list_runs()[1..], &[], Lsn(0)).unwrap();
    fixture.store.release_exported_runs(0);
    assert!(export.advance_to(0).is_ok());
    assert!(matches!(export.advance_to(1), Err(Error::Unavailable(_))));

    let export = fixture.store.start_export(fixture.store.list_runs());
    fixture.store.merge_runs(&fixture.store.list_runs(), &[], Lsn(0)).unwrap();
    fixture.store.release_exported_runs(u64::MAX);
    assert!(export.advance_to(0).is_ok() && export.advance_to(1).is_ok());
}

pub(super) fn measure_directory(path: &Path) -> u64 {
    fs::read_dir(path).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

/// Commits the changes of a round.
type Workload = fn(&mut Fixture, u64);

/// Each has about 1 MiB of data, of which a round writes an eighth or less.
const OVERWRITING_WORKLOADS: [Workload; 4] = [
    |fixture, round| {
        for page in 0..16 {
            fixture.commit(&[], &[(round % 8 * 16 + page, 0, &[round as u8; PAGE_SIZE])]);
        }
    },
    |fixture, round| {
        for page in 0..128 {
            fixture.commit(&[], &[(page, round as usize % 8 * 1024, &[round as u8; 1024])]);
        }
    },
    |fixture, round| {
        for index in 0..64 {
            let page = 10 + round % 16 * 64 + index;
            fixture.commit(&[], &[(1, index as usize, &[round as u8; 500]), (page, 0, &[1; 1000])]);
        }
    },
    |fixture, round| {
        for page in round * 16..(round + 1) * 16 {
            let discard = PageRange { first: PageId(page), count: 1 };
            fixture.commit(&[discard], &[(page + 128, 0, &[1; PAGE_SIZE])]);
        }
    },
];

#[test]
fn estimates_the_folded_size_within_the_margin_of_the_reserve() {
    for (index, write_round) in OVERWRITING_WORKLOADS.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        for round in 0..27 {
            write_round(&mut fixture, round);
            fixture.store.flush().unwrap();
        }
        let estimate = reserve::estimate_data_bytes(&fixture.store.list_runs(), &[]).unwrap();
        fixture.store.merge_runs(&fixture.store.list_runs(), &[], fixture.log.end_lsn()).unwrap();
        let actual = fixture.store.list_runs()[0].index.get_blocks_end();
        assert!(estimate.abs_diff(actual) < actual / 32, "{index}: {estimate} != {actual}");
    }
}

#[test]
fn a_disk_that_history_has_filled_is_freed_once_the_horizon_rises() {
    const CAPACITY_BYTES: Option<u64> = Some(4 << 20);
    for (index, write_round) in OVERWRITING_WORKLOADS.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        *fixture.store.directory.capacity_bytes.lock() = CAPACITY_BYTES;
        let is_full = (0..100).any(|round| {
            write_round(&mut fixture, round);
            while fixture.store.merge() == Ok(true) {}
            fixture.store.flush().is_err()
        });
        let used_bytes = measure_directory(fixture.directory.path());
        assert!(is_full && used_bytes > 2600 << 10, "workload={index} used_bytes={used_bytes}");
        fixture.reopen();
        *fixture.store.directory.capacity_bytes.lock() = CAPACITY_BYTES;
        fixture.catch_up();
        assert!(fixture.store.flush().is_err(), "workload={index}");
        fixture.store.raise_horizon(fixture.log.end_lsn());
        assert_eq!(fixture.store.merge(), Ok(true), "workload={index}");
        fixture.store.flush().unwrap();
        fixture.check_versions();
    }
}

#[test]
fn data_without_old_versions_can_fill_the_disk() {
    let mut fixture = Fixture::new();
    *fixture.store.directory.capacity_bytes.lock() = Some(1100 << 10);
    for round in 0..8 {
        OVERWRITING_WORKLOADS[0](&mut fixture, round);
        fixture.store.flush().unwrap();
    }
}

#[test]
fn a_memtable_whose_history_would_fill_the_disk_waits_for_the_horizon() {
    let mut fixture = Fixture::new();
    *fixture.store.directory.capacity_bytes.lock() = Some(3200 << 10);
    (0..8).for_each(|round| OVERWRITING_WORKLOADS[0](&mut fixture, round));
    fixture.store.flush().unwrap();
    (8..20).for_each(|round| OVERWRITING_WORKLOADS[0](&mut fixture, round));
    assert!(fixture.store.flush().is_err());
    fixture.store.raise_horizon(fixture.log.end_lsn());
    fixture.store.flush().unwrap();
    assert_eq!(fixture.store.merge(), Ok(true));
    fixture.check_versions();
}

#[test]
fn a_merge_whose_output_cannot_fit_is_refused_before_it_writes() {
    let mut fixture = Fixture::new();
    for round in 0..8 {
        OVERWRITING_WORKLOADS[0](&mut fixture, round);
        fixture.store.flush().unwrap();
    }
    fixture.store.raise_horizon(fixture.log.end_lsn());
    *fixture.store.directory.capacity_bytes.lock() =
        Some(measure_directory(fixture.directory.path()) + (800 << 10));
    let error = fixture.store.merge().unwrap_err().to_string();
    assert!(error.contains("no space for a merge"), "error={error}");
    fixture.check_versions();
}

#[test]
fn the_space_of_a_merge_includes_the_versions_above_its_horizon() {
    let discard_pages = |fixture: &mut Fixture| {
        fixture.commit(&[PageRange { first: PageId(0), count: 128 }], &[]);
    };
    let overwrite_pages = |fixture: &mut Fixture| {
        (0..16).for_each(|round| OVERWRITING_WORKLOADS[0](fixture, round));
    };
    // The pages take 1 MiB at the horizon.
    for (change_pages, kept_kib) in [(discard_pages as fn(&mut _), 1024), (overwrite_pages, 3072)] {
        let mut fixture = Fixture::new();
        overwrite_pages(&mut fixture);
        let horizon = fixture.log.end_lsn();
        change_pages(&mut fixture);
        fixture.store.flush().unwrap();
        for (free_kib, is_admitted) in [(kept_kib * 7 / 8, false), (kept_kib * 9 / 8, true)] {
            *fixture.store.directory.capacity_bytes.lock() =
                Some(measure_directory(fixture.directory.path()) + (free_kib << 10));
            let outcome = fixture.store.check_merge_space(&fixture.store.list_runs(), &[], horizon);
            assert_eq!(outcome.is_ok(), is_admitted, "free_kib={free_kib} outcome={outcome:?}");
        }
    }
}

#[test]
fn the_verification_of_an_export_fails_if_a_read_stalls() {
    let mut fixture = Fixture::new();
    fixture.write_three_runs();
    let store = Arc::new(fixture.store);
    let export = store.start_export(store.list_runs());
    let verify_runs = || crate::rebuild::verify_export(store.clone(), export.clone(), 3);
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(1).enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async {
        assert_eq!(verify_runs().await, Ok(()));
        // No read returns while this occupies the only thread.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let mut verification = std::pin::pin!(verify_runs());
        assert!(futures::poll!(&mut verification).is_pending());
        tokio::time::advance(std::time::Duration::from_secs(16)).await;
        tokio::task::yield_now().await;
        let outcome = futures::poll!(verification);
        assert!(
            matches!(outcome, std::task::Poll::Ready(Err(Error::Unavailable(_)))),
            "{outcome:?}"
        );
    });
}

/// Returns the fixture's log after `base_lsn` as a batch in `file`, which continues the store.
fn spill_log(fixture: &Fixture, base_lsn: Lsn, file: fs::File) -> porthold_client::SpilledBatch {
    let records = fixture.log.read_records(base_lsn, fixture.log.end_lsn());
    let batch = ShardBatch::split_log(&records, 1).unwrap().remove(0);
    let (_, through_lsn, bytes) = batch.into_encoded();
    let mut file = porthold_client::SpillFile::new(file);
    bytes.chunks(50_001).for_each(|part| file.append_part(part).unwrap());
    let after_lsn = fixture.store.get_progress().applied_lsn;
    porthold_client::SpilledBatch { base_lsn, after_lsn, through_lsn, file }
}

/// Returns a store whose log has 300 more commits than its one run and one memtable.
fn create_lagging_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let flushed_lsn = fixture.commit(&[], &[(1, 0, b"flushed")]);
    fixture.store.flush().unwrap();
    let applied_lsn = fixture.commit(&[], &[(2, 0, b"applied")]);
    for index in 0..300 {
        let discards = Vec::from_iter(
            (index % 7 == 0).then_some(PageRange { first: PageId(index % 5), count: 2 }),
        );
        let bytes = vec![index as u8; 1 + index as usize * 811 % 8000];
        let pages = [index * 5 % MODEL_PAGES, (index * 5 + 4) % MODEL_PAGES];
        fixture.commit(&discards, &pages.map(|page| (page, index as usize % 100, &bytes[..])));
    }
    fixture.reopen();
    let records = fixture.log.read_records(flushed_lsn, applied_lsn);
    let batch = ShardBatch::split_log(&records, 1).unwrap().remove(0);
    fixture.store.apply_batch(&batch, Lsn(u64::MAX)).unwrap();
    fixture
}

#[test]
fn a_spilled_batch_becomes_a_run_with_every_version() {
    let mut fixture = create_lagging_fixture();
    let batch = spill_log(&fixture, Lsn(0), tempfile::tempfile().unwrap());
    assert_eq!(fixture.store.apply_spilled_batch(&batch).unwrap().lsn, fixture.log.end_lsn());
    assert_eq!(fixture.store.get_progress().durable_lsn, fixture.log.end_lsn());
    fixture.check_versions();
    fixture.commit(&[], &[(1, 0, b"later")]);
    fixture.store.flush().unwrap();
    fixture.reopen();
    fixture.check_versions();
}

#[test]
fn a_spilled_batch_without_space_for_a_run_is_applied_from_memory() {
    let fixture = create_lagging_fixture();
    let batch = spill_log(&fixture, Lsn(0), tempfile::tempfile().unwrap());
    *fixture.store.directory.capacity_bytes.lock() = Some(batch.file.count_bytes());
    assert!(matches!(fixture.store.apply_spilled_batch(&batch), Err(Error::Unavailable(_))));
    fixture.store.apply_batch(&batch.load_batch().unwrap(), Lsn(u64::MAX)).unwrap();
    fixture.check_versions();
}

#[test]
fn a_damaged_spilled_batch_is_not_applied() {
    let (fixture, file) = (create_lagging_fixture(), tempfile::tempfile().unwrap());
    let batch = spill_log(&fixture, Lsn(0), file.try_clone().unwrap());
    std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 300_000).unwrap();
    assert!(matches!(fixture.store.apply_spilled_batch(&batch), Err(Error::Corrupt(_))));
    assert!(matches!(batch.load_batch(), Err(Error::Corrupt(_))));
    assert_eq!(fixture.store.get_progress().applied_lsn, batch.after_lsn);
}

#[test]
fn a_large_index_is_written_in_small_parts() {
    let mut fixture = Fixture::new();
    let create_range = |index: u64| PageRange { first: PageId(1000 * index), count: 100 };
    let writes = Vec::from_iter((0..100_000).map(|page| (page, 0, &[1_u8; 30][..])));
    fixture.commit(&Vec::from_iter((0..5000).map(create_range)), &writes);
    fixture.store.flush().unwrap();
    fixture.reopen();
    fixture.check_versions();
    let check_part = |part: &[u8]| {
        assert!(part.len() < 20_000, "part_bytes={}", part.len());
        Ok(())
    };
    fixture.store.list_runs()[0].index.encode_in_parts(check_part).unwrap();
}

#[test]
fn a_rewrite_without_space_does_not_block_a_collection() {
    let mut fixture = Fixture::new();
    (0..8).for_each(|round| OVERWRITING_WORKLOADS[0](&mut fixture, round));
    fixture.store.flush().unwrap();
    let lsn = fixture.commit(&[PageRange { first: PageId(8), count: 120 }], &[]);
    fixture.store.flush().unwrap();
    fixture.store.raise_horizon(lsn);
    *fixture.store.directory.capacity_bytes.lock() = Some(1500 << 10);
    fixture.store.list_runs()[0].needs_rewrite.store(true, Relaxed);
    assert_eq!(fixture.store.merge(), Ok(true));
    assert!(measure_directory(fixture.directory.path()) < 100 << 10);
    fixture.check_versions();
}

#[test]
fn an_import_removes_intact_runs_last_and_only_for_a_verified_source() {
    let mut fixture = Fixture::new();
    fixture.write_three_runs();
    let paths = fixture.list_files();
    let size_bytes = fixture.store.list_runs()[1].size_bytes;
    fixture.store.list_runs()[1].mark_damaged("test");
    fixture.reopen();
    *fixture.store.directory.capacity_bytes.lock() =
        Some(measure_directory(fixture.directory.path()));
    let import = RunImport::new(&fixture.store, Lsn(0));
    assert!(import.create_file(size_bytes, false).unwrap().is_some());
    assert!(import.create_file(size_bytes + 1, false).unwrap().is_none());
    assert_eq!(fixture.list_files(), [paths[0].clone(), paths[2].clone()]);
    assert!(import.create_file(size_bytes + 1, true).unwrap().is_some());
    assert_eq!(fixture.list_files(), paths[2..]);
}

#[test]
fn a_batch_of_many_changes_keeps_the_order_of_each_page_and_of_discards() {
    let mut fixture = Fixture::new();
    for index in 0..60 {
        let value = [index as u8; 9];
        let modeled = (0..MODEL_PAGES).filter(|page| (page + index) % 3 > 0);
        let pages = (1000 * (index + 1)..).take(700).chain(modeled);
        let writes = Vec::from_iter(pages.map(|page| (page, index as usize, &value[..])));
        let discard = PageRange { first: PageId(index % 5), count: 2 };
        fixture.commit(Vec::from_iter((index % 7 == 0).then_some(discard)).as_slice(), &writes);
    }
    // Nothing is durable, so the store takes every commit again, as one batch.
    fixture.reopen();
    fixture.catch_up();
    assert!(
        fixture.store.layers.read().get_active().count_pages() > 2 * MAX_BUFFERED_ENTRIES as u64
    );
    fixture.check_versions();
    fixture.store.flush().unwrap();
    fixture.check_versions();
}

#[test]
fn merges_wait_while_ingest_fills_whole_memtables() {
    let mut fixture = Fixture::new();
    let writes = Vec::from_iter((0..6400).map(|page| (page, 3, &[7; 8000][..])));
    // The second run is about eight times as large as the first.
    for writes in [&writes[..800], &writes] {
        fixture.commit(&[], writes);
        fixture.store.flush().unwrap();
    }
    assert!(!fixture.store.merge().unwrap());
    // This flush finds no change.
    fixture.store.flush().unwrap();
    assert!(fixture.store.merge().unwrap());
    fixture.check_versions();
}

#[test]
fn a_memtable_in_the_buffers_of_a_flushed_one_has_none_of_its_changes() {
    let mut fixture = Fixture::new();
    let writes = Vec::from_iter((0..6400).map(|page| (page, 3, &[7; 8000][..])));
    for writes in writes.chunks(800).chain([&writes[..2]]) {
        fixture.commit(&[], writes);
    }
    fixture.commit(&[PageRange { first: PageId(0), count: 4 }], &[]);
    fixture.store.flush().unwrap();
    assert!(fixture.store.spare_buffers.lock().is_some());
    assert!(fixture.store.freeze_active());
    assert!(fixture.store.spare_buffers.lock().is_none());
    assert_eq!(fixture.store.layers.read().get_active().count_pages(), 0);
    fixture.commit(&[], &[(1, 0, b"new"), (5, 0, b"new")]);
    fixture.check_versions();
}

#[test]
fn a_large_record_stays_in_its_batch_until_it_is_flushed() {
    let mut fixture = Fixture::new();
    let first_lsn = fixture.commit(&[], &[(1, 0, b"before")]);
    let writes = Vec::from_iter((0..6400).map(|page| (page, 3, &[7; 8000][..])));
    let lsn = fixture.commit(&[PageRange { first: PageId(4), count: 2 }], &writes);
    fixture.reopen();
    for (after_lsn, through_lsn) in [(Lsn(0), first_lsn), (first_lsn, lsn)] {
        let records = fixture.log.read_records(after_lsn, through_lsn);
        let batch = ShardBatch::split_log(&records, 1).unwrap().remove(0);
        fixture.store.apply_batch(&batch, Lsn(u64::MAX)).unwrap();
        let (.., buffer) = batch.into_encoded();
        assert_eq!(buffer.is_unique(), through_lsn == first_lsn);
        if through_lsn == lsn {
            fixture.commit(&[], &[(1, 0, b"after")]);
            fixture.check_versions();
            fixture.store.flush_all().unwrap();
            assert!(buffer.is_unique());
            fixture.check_versions();
        }
    }
}

#[test]
fn ingest_pauses_before_it_takes_the_space_of_a_running_collection() {
    let mut fixture = Fixture::new();
    let image = [1; PAGE_SIZE];
    let writes = Vec::from_iter((0..256).map(|page| (page, 0, &image[..])));
    for _ in 0..4 {
        fixture.commit(&[], &writes);
        fixture.store.flush().unwrap();
    }
    let (data_bytes, run_bytes) = (2 << 20, fixture.store.layers.read().count_run_bytes());
    *fixture.store.directory.capacity_bytes.lock() = Some(run_bytes + data_bytes * 3 / 2);
    let horizon = fixture.log.end_lsn();
    fixture.store.raise_horizon(horizon);
    let inputs = fixture.store.claim_merge(horizon).unwrap();
    let mut ingested_bytes = 0;
    while fixture.store.has_room() {
        assert!(ingested_bytes < data_bytes / 2, "ingested_bytes={ingested_bytes}");
        fixture.commit(&[], &writes[..1]);
        ingested_bytes += PAGE_SIZE as u64;
    }
    assert!(ingested_bytes > data_bytes / 4, "ingested_bytes={ingested_bytes}");
    fixture.store.merge_runs(&inputs, &[], horizon).unwrap();
}

#[test]
fn the_reserve_holds_the_filter_of_a_collection_of_small_changes() {
    let mut fixture = Fixture::new();
    *fixture.store.directory.capacity_bytes.lock() = Some(1 << 20);
    let writes = Vec::from_iter((0..2000).map(|page| (page, 0, &[1; 8][..])));
    while fixture.store.flush().is_ok() {
        // The last flushes are small, so that their own margin does not hold the filter.
        let spare_bytes =
            fixture.store.directory.measure_free_bytes().unwrap().saturating_sub(70_000);
        fixture.commit(&[], &writes[..(spare_bytes as usize / 170).clamp(20, 2000)]);
    }
    fixture.store.raise_horizon(fixture.log.end_lsn());
    assert_eq!(fixture.store.merge(), Ok(true));
    fixture.store.flush().unwrap();
}

/// Expires all versions and leaves `free_bytes`, as another program could. Returns whether the store
/// can then flush 1 MiB.
fn can_free_full_disk(fixture: &mut Fixture, free_bytes: u64) -> bool {
    fixture.store.raise_horizon(fixture.log.end_lsn());
    *fixture.store.directory.capacity_bytes.lock() =
        Some(measure_directory(fixture.directory.path()) + free_bytes);
    (0..8).for_each(|round| OVERWRITING_WORKLOADS[0](fixture, round));
    assert!(fixture.store.flush().is_err() && fixture.store.merge().is_err());
    fixture.store.collect_in_steps().unwrap();
    fixture.check_versions();
    fixture.store.flush().is_ok()
}

#[test]
fn a_disk_with_less_free_space_than_data_folds_the_runs_that_fit() {
    for (run_count, rounds_per_run) in [(1, 40), (5, 8), (40, 1)] {
        let mut fixture = Fixture::new();
        (0..8).for_each(|round| OVERWRITING_WORKLOADS[0](&mut fixture, round));
        fixture.store.flush().unwrap();
        for _ in 0..run_count {
            (0..rounds_per_run).for_each(|round| OVERWRITING_WORKLOADS[0](&mut fixture, 8 * round));
            fixture.store.flush().unwrap();
        }
        *fixture.store.directory.capacity_bytes.lock() =
            Some(measure_directory(fixture.directory.path()) + (16 << 20));
        assert_eq!(fixture.store.collect_in_steps(), Ok(false));
        assert!(can_free_full_disk(&mut fixture, 200 << 10), "run_count={run_count}");
        fixture.reopen();
        fixture.check_versions();
    }
}

#[test]
fn a_disk_with_less_free_space_than_any_run_frees_itself() {
    let mut fixture = Fixture::new();
    for _ in 0..5 {
        (0..8).for_each(|round| OVERWRITING_WORKLOADS[0](&mut fixture, round));
        fixture.store.flush().unwrap();
    }
    assert!(
        can_free_full_disk(&mut fixture, 512 << 10),
        "the disk stays full with 4 MiB of expired versions"
    );
}

/// A known issue: see `journal/bugs/page-service/filled-page-disk-stays-full.md`.
#[test]
#[should_panic(expected = "the disk stays full although 4 MiB are overwritten")]
fn a_disk_with_less_free_space_than_the_live_pages_of_any_run_frees_itself() {
    let mut fixture = Fixture::new();
    for first_page in [0, 128, 256] {
        let image = [(first_page / 128) as u8; PAGE_SIZE];
        let pages = first_page..first_page + 384;
        fixture.commit(&[], &Vec::from_iter(pages.map(|page| (page, 0, &image[..]))));
        fixture.store.flush().unwrap();
    }
    assert!(
        can_free_full_disk(&mut fixture, 512 << 10),
        "the disk stays full although 4 MiB are overwritten"
    );
}

#[test]
fn omits_a_page_only_if_each_of_its_bytes_is_overwritten() {
    let mut fixture = Fixture::new();
    // Each 4 bits of a page's number are the bytes that one run writes.
    for shift in [0, 4, 8] {
        let writes = (0..4096 * 4).map(|index| (index as u64 / 4, index % 4, &[1_u8][..]));
        let writes = writes.filter(|(page, offset, _)| page >> (shift + offset) & 1 == 1);
        fixture.commit(&[], &Vec::from_iter(writes));
        fixture.store.flush().unwrap();
    }
    let runs = fixture.store.list_runs();
    for page in (0..4096).filter(|page| page & 15 != 0) {
        let actual =
            overwrite::is_page_overwritten(PageId(page), &runs[..1], &runs[1..], &mut Vec::new());
        assert_eq!(actual, Ok(page & 15 & !(page >> 4 | page >> 8) == 0), "page={page:#x}");
    }
}

#[test]
fn a_run_without_overwritten_pages_refuses_another_history() {
    let [mut original, fork] = [1, 2].map(|second_page| {
        let mut fixture = Fixture::new();
        let after_lsn = fixture.commit(&[], &[(1, 0, b"old")]);
        fixture.store.flush().unwrap();
        if second_page == 2 {
            let epoch = porthold_core::EpochStart { after_lsn, id: EpochId(5) };
            fixture.store.follow_lineage(decode_epochs(&[]).with_epoch(epoch)).unwrap();
        }
        fixture.commit(&[], &[(second_page, 0, b"new")]);
        fixture.store.flush().unwrap();
        fixture
    });
    let runs = original.store.list_runs();
    original.store.merge_runs(&runs[..1], &runs[1..], original.log.end_lsn()).unwrap();
    fs::remove_file(original.store.directory.locate_run(&runs[1].index)).unwrap();
    original.reopen();
    assert_eq!(original.store.detached_end.map(|end| end.lsn), Some(original.log.end_lsn()));

    original.store.follow_lineage(fork.store.layers.read().lineage.clone()).unwrap();
    let records = fork.log.read_records(runs[0].index.end_lsn, fork.log.end_lsn());
    let batch = ShardBatch::split_log(&records, 1).unwrap().remove(0);
    assert!(matches!(original.store.apply_batch(&batch, Lsn(u64::MAX)), Err(Error::Diverged(_))));

    import_run(&original.store, &fork.store.list_runs()[1]);
    let error = Store::open(original.directory.path(), build_cluster(1, 1), 0).unwrap_err();
    assert!(error.to_string().contains("mixes two histories"), "{error}");
}

#[test]
fn a_disk_with_space_for_flushes_is_not_collected_in_steps() {
    let mut fixture = Fixture::new();
    for _ in 0..5 {
        OVERWRITING_WORKLOADS[0](&mut fixture, 0);
        fixture.store.flush().unwrap();
    }
    fixture.store.raise_horizon(fixture.log.end_lsn());
    for (capacity_bytes, is_collected) in [(1 << 30, false), (1 << 20, true)] {
        *fixture.store.directory.capacity_bytes.lock() = Some(capacity_bytes);
        assert_eq!(fixture.store.collect_in_steps(), Ok(is_collected));
    }
}
