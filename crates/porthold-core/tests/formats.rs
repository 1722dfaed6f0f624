//! Round trips and corruption checks of patches, records and file headers.

use porthold_core::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn folded_patch_equals_its_writes(
        writes in prop::collection::vec((0..200usize, 0..40usize, any::<u8>()), 0..40),
    ) {
        let mut patch = Patch::default();
        let mut expected = vec![7; PAGE_SIZE];
        for (offset, length, value) in writes {
            if value < 8 {
                patch.zero_page();
                expected.fill(0);
            }
            let bytes: Vec<u8> = (0..length).map(|index| value ^ index as u8).collect();
            patch.write(offset, &bytes);
            expected[offset..offset + length].copy_from_slice(&bytes);
        }
        let mut actual = vec![7; PAGE_SIZE];
        PatchRedo.apply(patch.view().as_bytes(), &mut &mut actual[..]).unwrap();
        prop_assert_eq!(&actual, &expected);
        let mut slice = [7; 50];
        patch.view().apply_to_slice(90, &mut slice);
        prop_assert_eq!(&slice[..], &expected[90..140]);
        let runs: Vec<_> = patch.view().runs().collect();
        prop_assert!(runs.windows(2).all(|pair| pair[0].0 + pair[0].1.len() < pair[1].0));
    }
}

#[test]
fn records_round_trip_and_reject_every_flipped_byte() {
    let mut patch = Patch::default();
    patch.write(3, b"abc");
    let range = PageRange { first: PageId(4), count: 9 };
    let pin = Pin { id: 1, lsn: Lsn(6), expires_unix_ms: 7, remaining_ms: 0 };
    let retention = Retention { horizon: Lsn(5), pins: vec![pin] };
    let mut bytes = Vec::new();
    let pages = [(PageId(5), patch.view())];
    let length = encode_commit(&mut bytes, CommitId([1; 16]), 2, &[range], pages);
    encode_epoch(&mut bytes, Epoch(3));
    encode_retention(&mut bytes, &retention);

    let batch = LogBatch { start_lsn: Lsn(100), bytes: bytes.clone().into() };
    let records: Vec<_> = batch.records().map(Result::unwrap).collect();
    let (lsn, Record::Commit(commit)) = records[0] else { panic!("expected a commit") };
    assert_eq!(
        (lsn, commit.outcome.id, commit.outcome.digest),
        (Lsn(100 + length as u64), CommitId([1; 16]), 2)
    );
    let page_change = Change::Page { lsn, page: PageId(5), record: patch.view().as_bytes() };
    assert!(commit.changes(lsn).eq([Change::Discard { lsn, range }, page_change]));
    assert_eq!(records[1].1, Record::Epoch(Epoch(3)));
    assert_eq!(records[2], (batch.end_lsn(), Record::Retention(retention)));

    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        let batch = LogBatch { start_lsn: Lsn(0), bytes: damaged.into() };
        assert!(batch.records().any(|record| record.is_err()), "byte {index}");
    }
}

#[test]
fn file_header_distinguishes_damage_from_another_database() {
    let format = FileFormat { magic: *b"PHTEST\0\0", version: 1 };
    let mut header = format.encode_header(DatabaseId(1));
    assert_eq!(format.check_header(&header, DatabaseId(1)), Ok(()));
    assert!(matches!(format.check_header(&header, DatabaseId(2)), Err(Error::Invalid(_))));
    let newer = FileFormat { version: 2, ..format };
    assert!(matches!(newer.decode_header(&header), Err(Error::Invalid(_))));
    header[14] ^= 1;
    assert!(matches!(format.decode_header(&header), Err(Error::Corrupt(_))));
}
