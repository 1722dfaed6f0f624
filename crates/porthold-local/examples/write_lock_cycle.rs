//! Measures the write lock's cycle without an engine, on an empty cluster that it overwrites.
//!
//! `write_lock_cycle CLUSTER_FILE NODE PROCESS_COUNT SECONDS WORK_US`
//!
//! Each transaction reads and changes pages as a payment in SQLite does, and computes until it has
//! held the lock for `WORK_US`. A hand-over lasts from one holder's `submit` to the next one's grant.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use porthold_local::{
    AfterCommit, AttachOptions, LockGrant, PageId, PageWrites, Position, Reader, Result, Session,
    Snapshot, WriteLock,
};
use rustix::time::{ClockId, clock_gettime};

const TIMEOUT: Duration = Duration::from_secs(30);
/// It holds the number of commits, and the time of the last `submit`.
const HEADER_PAGE: PageId = PageId(0);
const HOT_PAGE_COUNT: u64 = 3;
const COLD_PAGE_COUNT: u64 = 200;
const COLD_PAGES_PER_COMMIT: u64 = 4;

fn get_monotonic_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn read_page(
    reader: &mut Reader,
    grant: &LockGrant,
    page: PageId,
    output: &mut [u8],
) -> Result<()> {
    reader.read(Snapshot::from_lsn(grant.snapshot_lsn), page, 0, output)?;
    grant.changes.apply_to_slice(grant.snapshot_lsn, page, 0, output);
    Ok(())
}

/// Prints the nanoseconds of the hand-over, the hold and the whole of each transaction.
fn run_writer(mut reader: Reader, duration: Duration, work: Duration) -> Result<()> {
    let (mut lock, mut writes) = (reader.create_write_lock()?, PageWrites::default());
    let (mut bytes, mut output) = ([0; 4096], String::new());
    let end = Instant::now() + duration;
    while Instant::now() < end {
        let requested_ns = get_monotonic_ns();
        let grant = lock.acquire(TIMEOUT)?.expect("the lock was not granted in time");
        let granted_ns = get_monotonic_ns();
        let mut header = [0; 16];
        read_page(&mut reader, &grant, HEADER_PAGE, &mut header)?;
        let [count, previous_ns] = [0, 1].map(|it| u64::from_le_bytes(header.as_chunks().0[it]));
        let cold_pages = (0..COLD_PAGES_PER_COMMIT)
            .map(|index| 1 + HOT_PAGE_COUNT + (count * 7 + index * 31) % COLD_PAGE_COUNT);
        writes.clear();
        for page in (1..=HOT_PAGE_COUNT).chain(cold_pages).map(PageId) {
            read_page(&mut reader, &grant, page, &mut bytes)?;
            writes.write_bytes(page, 0, &count.to_le_bytes());
            writes.write_bytes(page, 64 + count as usize % 50 * 80, &[count as u8; 80]);
        }
        drop(grant);
        while get_monotonic_ns() - granted_ns < work.as_nanos() as u64 {}
        let submitted_ns = get_monotonic_ns();
        let header = [count + 1, submitted_ns].map(u64::to_le_bytes);
        writes.write_bytes(HEADER_PAGE, 0, header.as_flattened());
        let ticket = lock.submit(&writes, AfterCommit::Release, TIMEOUT)?;
        lock.wait_for_commit(ticket)?;
        let (hand_over_ns, hold_ns) = (granted_ns - previous_ns, submitted_ns - granted_ns);
        output += &format!("{hand_over_ns} {hold_ns} {}\n", get_monotonic_ns() - requested_ns);
    }
    print!("{output}");
    Ok(())
}

fn read_commit_count(reader: &mut Reader) -> Result<u64> {
    let (snapshot, mut bytes) = (reader.snapshot(&Session::default(), Position::Latest)?, [0; 8]);
    reader.read(snapshot, HEADER_PAGE, 0, &mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [cluster_file, node, process_count, seconds, work_us] = &arguments[..] else {
        return Err("usage: CLUSTER_FILE NODE PROCESS_COUNT SECONDS WORK_US".into());
    };
    let options = AttachOptions { timeout: TIMEOUT, ..AttachOptions::default() };
    let mut reader = Reader::attach(cluster_file, node, options)?;
    let duration = Duration::from_secs(seconds.parse()?);
    if process_count == "child" {
        return Ok(run_writer(reader, duration, Duration::from_micros(work_us.parse()?))?);
    }
    let first_count = read_commit_count(&mut reader)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args([cluster_file, node, "child", seconds, work_us]).stdout(Stdio::piped());
    let started_at = Instant::now();
    let children = Vec::from_iter((0..process_count.parse()?).map(|_: u32| command.spawn()));
    let mut samples: [Vec<u64>; 3] = Default::default();
    for child in children {
        let output = child?.wait_with_output()?;
        assert!(output.status.success());
        for (index, word) in str::from_utf8(&output.stdout)?.split_whitespace().enumerate() {
            samples[index % 3].push(word.parse()?);
        }
    }
    let commit_count = samples[0].len();
    print!("commits_per_second={:.0}", commit_count as f64 / started_at.elapsed().as_secs_f64());
    assert_eq!(read_commit_count(&mut reader)?, first_count + commit_count as u64);
    for (name, values) in ["hand_over", "hold", "transaction"].into_iter().zip(&mut samples) {
        values.sort_unstable();
        let percentiles = [50, 90, 99].map(|percent| values[commit_count * percent / 100] / 1000);
        print!(" {name}_us={percentiles:?}");
    }
    println!();
    Ok(())
}
