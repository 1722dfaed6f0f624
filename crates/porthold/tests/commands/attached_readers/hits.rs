//! Reads of shared memory, while the node changes it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use porthold_local::{PAGE_SIZE, Slice};

use super::*;

#[test]
fn hits_at_the_newest_and_an_older_lsn_need_no_node() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let mut reader = attach(&workspace, "replica-0");
    let session = Session::default();
    let old_lsn = add_number(&mut reader, &session, 7, 100).unwrap();
    cache_number(&mut reader, &session, 7, 100);
    add_number(&mut reader, &session, 7, -30).unwrap();
    cache_number(&mut reader, &session, 7, 70);
    reader.prefetch(&[PageId(900)]).unwrap();
    wait_until(|| try_read_number(&mut reader, &session, 900) == Some(0));

    workspace.run("fault pause replica-0");
    let request_count = reader.get_statistics().request_count;
    let old = reader.snapshot(&session, Position::At(old_lsn)).unwrap();
    assert_eq!(read_number_at(&mut reader, old, 7), Ok(100));
    reader.prefetch(&[PageId(7), PageId(900)]).unwrap();
    assert_eq!(reader.get_statistics().request_count, request_count);
    let future = Lsn(workspace.commit_addition("primary", 7, 1));
    assert_eq!(reader.try_snapshot(&session, Position::Min(future)), None);
    assert_eq!(reader.try_snapshot(&Session::from_token(future), NEWEST), None);
    assert_eq!(reader.try_snapshot(&session, Position::Latest), None);
    assert_eq!(reader.try_read(Snapshot::from_lsn(future), PageId(7), 0, &mut [0; 8]), None);
    workspace.run("fault resume replica-0");
}

#[test]
fn a_cached_page_below_the_horizon_is_too_old() {
    let workspace = Workspace::start_cluster("--replicas 0 --set retention=1s");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    let old = Snapshot::from_lsn(add_number(&mut reader, &session, 7, 1).unwrap());
    cache_number(&mut reader, &session, 7, 1);
    wait_until(|| {
        add_number(&mut reader, &session, 8, 1).unwrap();
        matches!(read_number_at(&mut reader, old, 7), Err(Error::TooOld { .. }))
    });
    let result = reader.snapshot(&session, Position::At(old.lsn()));
    assert!(matches!(result, Err(Error::TooOld { .. })), "{result:?}");
}

#[test]
fn stops_serving_min_within_max_staleness_of_losing_the_log() {
    const MAX_STALENESS: Duration = Duration::from_secs(1);
    let workspace = Workspace::start_cluster("--replicas 1 --set max_staleness=1s");
    let mut reader = attach(&workspace, "replica-0");
    let session = Session::default();
    for (fault, repair) in [("pause", "resume"), ("isolate", "heal"), ("kill", "start")] {
        reader.set_timeout(TIMEOUT);
        cache_number(&mut reader, &session, 7, 0);
        let snapshot = reader.snapshot(&session, NEWEST).unwrap();
        workspace.run(&format!("fault {fault} replica-0"));
        let stale_at = Instant::now() + MAX_STALENESS;
        std::thread::sleep(stale_at - Instant::now());
        reader.set_timeout(Duration::from_millis(100));
        let result = reader.snapshot(&session, NEWEST);
        let is_refused = matches!(result, Err(Error::Timeout { .. } | Error::Unavailable(_)));
        assert!(is_refused, "{fault}: {result:?}");
        let expected = Some(0).filter(|_| fault != "kill");
        assert_eq!(read_number_at(&mut reader, snapshot, 7).ok(), expected, "{fault}");
        workspace.run(&format!("fault {repair} replica-0"));
    }
}

/// Each commit fills two pages with one byte, so a torn or mixed read shows as unequal bytes.
#[test]
fn reads_stay_exact_through_clears_resizes_and_restarts() {
    const PAIR_COUNT: u64 = 600;
    let workspace = Workspace::start_cluster("--replicas 1");
    let is_done = AtomicBool::new(false);
    let first_reader = attach(&workspace, "replica-0");
    let choose_pages = || {
        let pair = rand::random_range(0..PAIR_COUNT) >> rand::random_range(0..10);
        [PageId(pair), PageId(PAIR_COUNT + pair)]
    };
    let read_pairs = |mut reader: Reader| {
        let session = Session::default();
        let mut output = vec![0; 2 * PAGE_SIZE];
        let mut page_lsns = [Lsn(0); 2];
        while !is_done.load(Ordering::Relaxed) {
            let token = session.get_token();
            let snapshot = reader.snapshot(&session, NEWEST).unwrap();
            let slices = choose_pages().map(Slice::from_page);
            reader.read_batch(snapshot, &slices, &mut output, &mut page_lsns).unwrap();
            assert!(snapshot.lsn() >= token.max(page_lsns[0]) && page_lsns[0] == page_lsns[1]);
            assert!(output[1..] == output[..output.len() - 1], "{slices:?} at {snapshot:?}");
        }
        reader.get_statistics()
    };
    std::thread::scope(|scope| {
        let _stop = StopGuard(&is_done);
        let clone = first_reader.try_clone().unwrap();
        let readers = [first_reader, clone].map(|reader| scope.spawn(move || read_pairs(reader)));
        let mut writer = attach(&workspace, "primary");
        let mut write_pairs = || {
            for value in 1..=40 {
                let mut commit = Commit::new();
                for page in choose_pages() {
                    commit = commit.write_bytes(page, 0, &[value; PAGE_SIZE]);
                }
                writer.commit(&Session::default(), &mut commit).unwrap();
            }
        };
        for command in ["CACHE.RESIZE 64MiB", "CACHE.CLEAR", "CACHE.RESIZE 2MiB"] {
            write_pairs();
            workspace.call("replica-0", command).unwrap();
        }
        for command in ["restart replica-0", "restart --cold replica-0"] {
            write_pairs();
            workspace.run(&format!("fault {command}"));
            wait_until(|| get_metric(&workspace, "replica-0", "port_connections") == 2);
        }
        write_pairs();
        is_done.store(true, Ordering::Relaxed);
        for reader in readers {
            let statistics = reader.join().unwrap();
            // One handshake for each of the node's processes. Each resize also changes three sizes of
            // the mapping, which the reader sees together unless the node is preempted between them.
            let is_count_expected = (3..=3 + 2 * 3).contains(&statistics.attach_count);
            assert!(statistics.hit_count > 0 && is_count_expected, "{statistics:?}");
        }
    });
}

/// Stops the other threads of a test that panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
