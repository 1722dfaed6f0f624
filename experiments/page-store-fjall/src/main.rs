//! Ingests the changes of the `page_load` example into fjall, then reads pages back.
//!
//! A key is the page and the inverted LSN, so a page's newest version at an LSN is one seek. This
//! favors fjall: nothing is folded, collected or synced, and a read takes only that one version.

use std::time::Instant;

use fjall::{Database, KeyspaceCreateOptions};
use hdrhistogram::Histogram;

const HOT_PAGE: u64 = 389_999_999;
const COMMIT_COUNT: u64 = (2 << 30) / 353;
const BATCH_COMMITS: u64 = 2048;

fn locate_change(change_index: u64) -> u64 {
    change_index * 240_000_007 % HOT_PAGE
}

fn encode_key(page: u64, lsn: u64) -> [u8; 16] {
    (u128::from(page) << 64 | u128::from(!lsn)).to_be_bytes()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let database = Database::builder(directory.path())
        .cache_size(256 << 20)
        .manual_journal_persist(true)
        .open()?;
    let changes = database.keyspace("changes", KeyspaceCreateOptions::default)?;
    let (start, mut batch_micros) = (Instant::now(), Histogram::<u64>::new(2)?);
    let mut commit_count = 0;
    while commit_count < COMMIT_COUNT && start.elapsed().as_secs() < 50 {
        let (batch_start, mut batch) = (Instant::now(), database.batch());
        for commit in commit_count..commit_count + BATCH_COMMITS {
            let patch: [u8; 69] = std::array::from_fn(|index| commit.to_le_bytes()[index % 8]);
            for page in (3 * commit..3 * commit + 3).map(locate_change).chain([HOT_PAGE]) {
                batch.insert(&changes, encode_key(page, commit + 1), patch);
            }
        }
        batch.commit()?;
        commit_count += BATCH_COMMITS;
        batch_micros.record(batch_start.elapsed().as_micros() as u64)?;
    }
    let rate = 4.0 * commit_count as f64 / start.elapsed().as_secs_f64();
    println!(
        "{} changes at {rate:.0}/s, slowest batch {} us",
        4 * commit_count,
        batch_micros.max()
    );

    let mut read_nanos = Histogram::<u64>::new(2)?;
    for read_index in 0..100_000_u64 {
        let change_index = read_index * 2_654_435_761 % (6 * commit_count);
        let (page, read_start) = (locate_change(change_index), Instant::now());
        let newest = changes.range(encode_key(page, u64::MAX)..=encode_key(page, 0)).next();
        let patch = newest.map(|entry| entry.value()).transpose()?;
        read_nanos.record(read_start.elapsed().as_nanos() as u64)?;
        assert_eq!(patch.is_some(), change_index < 3 * commit_count);
    }
    println!(
        "read p50/p99: {:?} ns",
        [0.5, 0.99].map(|quantile| read_nanos.value_at_quantile(quantile))
    );
    Ok(())
}
