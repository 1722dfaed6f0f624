//! Splitting the log by shard, and the encoding of the result.

use porthold_core::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// Encodes one commit for each list of pages. Every third also discards a range.
fn create_log(commits: &[Vec<u64>]) -> LogBatch {
    let (mut patch, mut bytes) = (Patch::default(), Vec::new());
    patch.write(3, b"abc");
    for (index, pages) in commits.iter().enumerate() {
        let discard = (index % 3 == 0).then_some(PageRange { first: PageId(4), count: 1 << 50 });
        let pages = pages.iter().map(|page| (PageId(*page), patch.view()));
        encode_commit(&mut bytes, CommitId([0; 16]), 0, discard.as_slice(), pages);
    }
    LogBatch { start_lsn: Lsn(1000), bytes: bytes.into() }
}

fn generate_commits() -> impl Strategy<Value = Vec<Vec<u64>>> {
    prop::collection::vec(prop::collection::vec(0..1u64 << 50, 0..5), 1..20)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn round_trips_and_skips_exactly_the_entries_through_an_lsn(
        commits in generate_commits(),
        skipped_lsns in prop::collection::vec(900..3000u64, 1..4),
    ) {
        let log = create_log(&commits);
        for original in ShardBatch::split_log(&log, 3).unwrap() {
            let (after_lsn, through_lsn, bytes) = original.clone().into_encoded();
            let mut batch = ShardBatch::decode(after_lsn, through_lsn, bytes).unwrap();
            prop_assert_eq!(&batch, &original);
            let mut position = log.start_lsn;
            for lsn in &skipped_lsns {
                batch.skip_through(Lsn(*lsn));
                position = position.max(Lsn(*lsn)).min(log.end_lsn());
                prop_assert_eq!((batch.after_lsn(), batch.through_lsn()), (position, log.end_lsn()));
                prop_assert!(batch.entries().eq(original.entries().filter(|entry| entry.0 > position)));
            }
        }
    }

    #[test]
    fn changed_byte_is_refused_or_gives_valid_entries_in_the_interval(
        commits in generate_commits(),
        (index, value) in any::<(prop::sample::Index, u8)>(),
    ) {
        let batch = ShardBatch::split_log(&create_log(&commits), 1).unwrap().remove(0);
        let (after_lsn, through_lsn, bytes) = batch.into_encoded();
        prop_assert!(ShardBatch::decode(after_lsn, after_lsn, bytes.clone()).is_err());
        prop_assert!(ShardBatch::decode(after_lsn, through_lsn, bytes.slice(..bytes.len() - 1)).is_err());
        let mut bytes = bytes.to_vec();
        *index.get_mut(&mut bytes) = value;
        if let Ok(batch) = ShardBatch::decode(after_lsn, through_lsn, bytes.into()) {
            for (lsn, entry) in batch.entries() {
                prop_assert!(after_lsn < lsn && lsn <= through_lsn);
                if let ShardEntry::Page(_, patch) = entry {
                    prop_assert!(PatchView::parse(patch).is_ok());
                }
            }
        }
    }
}
