//! Attached processes that write under the primary's write lock.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use porthold_local::{
    AfterCommit, AttachedWriteLock, CommitTicket, LockGrant, PAGE_SIZE, PageWrites, WriteLock,
};
use porthold_protocol::write_lock::SILENCE_TIMEOUT;
use rustix::process::{Signal, getpid, kill_process};

use super::isolation::Child;
use super::*;

const COUNTER_PAGE: u64 = 7;
/// Entry `n` of the ledger is the mark of the commit that raised the counter to `n`.
const FIRST_LEDGER_PAGE: u64 = 100;
const LEDGER_PAGE_ENTRIES: i64 = PAGE_SIZE as i64 / 8;

struct Writer {
    reader: Reader,
    lock: AttachedWriteLock,
}

impl Writer {
    fn attach(workspace: &Workspace, name: &str) -> Self {
        let reader = attach(workspace, name);
        Self { lock: reader.create_write_lock().unwrap(), reader }
    }

    fn acquire_lock(&mut self) -> LockGrant {
        self.lock.acquire(TIMEOUT).unwrap().expect("the lock was not granted")
    }

    fn read_counter(&mut self, grant: &LockGrant) -> i64 {
        let snapshot = Snapshot::from_lsn(grant.snapshot_lsn);
        let mut bytes =
            read_number_at(&mut self.reader, snapshot, COUNTER_PAGE).unwrap().to_le_bytes();
        grant.changes.apply_to_slice(grant.snapshot_lsn, PageId(COUNTER_PAGE), 0, &mut bytes);
        i64::from_le_bytes(bytes)
    }

    /// Submits the counter's next value with `mark`, and returns that value.
    fn submit_increment(&mut self, grant: &LockGrant, mark: i64) -> (i64, Result<CommitTicket>) {
        let count = self.read_counter(grant) + 1;
        let (page, offset) = locate_entry(count);
        let mut writes = PageWrites::default();
        writes.write_bytes(PageId(COUNTER_PAGE), 0, &count.to_le_bytes());
        writes.write_bytes(page, offset, &mark.to_le_bytes());
        (count, self.lock.submit(&writes, AfterCommit::Release, TIMEOUT))
    }

    fn commit_increment(&mut self, grant: &LockGrant, mark: i64) -> Result<i64> {
        let (count, ticket) = self.submit_increment(grant, mark);
        self.lock.wait_for_commit(ticket?).map(|_| count)
    }

    fn increment_counter(&mut self, mark: i64) -> Result<i64> {
        let grant = self.acquire_lock();
        self.commit_increment(&grant, mark)
    }

    fn read_ledger(&mut self) -> BTreeMap<i64, i64> {
        let snapshot = self.reader.snapshot(&Session::default(), Position::Latest).unwrap();
        let count = read_number_at(&mut self.reader, snapshot, COUNTER_PAGE).unwrap();
        let mut read_entry = |index| {
            let ((page, offset), mut bytes) = (locate_entry(index), [0; 8]);
            self.reader.read(snapshot, page, offset, &mut bytes).unwrap();
            i64::from_le_bytes(bytes)
        };
        (1..=count).map(|index| (index, read_entry(index))).collect()
    }
}

fn locate_entry(index: i64) -> (PageId, usize) {
    let page = PageId(FIRST_LEDGER_PAGE + (index / LEDGER_PAGE_ENTRIES) as u64);
    (page, (index % LEDGER_PAGE_ENTRIES) as usize * 8)
}

fn count_waiters(workspace: &Workspace) -> Option<f64> {
    fetch_status(workspace, "primary")["metrics"]["write_lock_waiters"].as_f64()
}

/// Runs four writers on each of `names` through each of `faults`. The ledger must then hold exactly
/// the acknowledged commits, so no outcome may be unknown.
fn check_writers_through_faults(workspace: &Workspace, names: &[&str], faults: &[&[&str]]) {
    let (is_stopped, commit_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let run_writer = |mut writer: Writer, first_mark: i64| {
        let mut entries = Vec::new();
        for mark in (first_mark..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            match writer.increment_counter(mark) {
                Ok(count) => entries.push((count, mark)),
                Err(Error::Unavailable(_)) if !faults.is_empty() => continue,
                Err(error) => panic!("mark={mark}: {error}"),
            }
            commit_count.fetch_add(1, Ordering::Relaxed);
        }
        entries
    };
    let wait_for_commits = || {
        let target_count = commit_count.load(Ordering::Relaxed) + 300;
        wait_until(|| commit_count.load(Ordering::Relaxed) >= target_count);
    };
    let mut acknowledged = thread::scope(|scope| {
        let writers = names.repeat(4).into_iter().map(|name| Writer::attach(workspace, name));
        let threads: Vec<_> = (writers.zip(1..))
            .map(|(writer, number)| scope.spawn(move || run_writer(writer, number << 32)))
            .collect();
        let controller = scope.spawn(|| {
            wait_for_commits();
            for commands in faults {
                commands.iter().for_each(|command| drop(workspace.run(command)));
                wait_for_commits();
            }
        });
        let result = controller.join();
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    acknowledged.sort_unstable();
    let ledger = Vec::from_iter(Writer::attach(workspace, names[0]).read_ledger());
    assert!(ledger == acknowledged, "{} entries, {} commits", ledger.len(), acknowledged.len());
}

#[test]
fn serializes_writers_on_the_primary_and_on_replicas() {
    let workspace = Workspace::start_cluster("--replicas 2");
    check_writers_through_faults(&workspace, &["primary", "replica-0", "replica-1"], &[]);
}

#[test]
fn settles_every_commit_when_the_primary_is_killed_paused_or_replaced() {
    let workspace = Workspace::start_cluster("--replicas 2");
    let faults: [&[&str]; 5] = [
        &["fault kill primary", "fault start primary"],
        &["promote replica-0"],
        &["fault pause replica-0", "promote primary", "fault resume replica-0"],
        &["fault kill replica-1", "fault start replica-1"],
        &["promote replica-1"],
    ];
    check_writers_through_faults(&workspace, &["primary", "replica-0", "replica-1"], &faults);
}

#[test]
fn follows_a_failover_while_the_old_primary_stays_paused() {
    let workspace = Workspace::start_cluster("--replicas 2");
    let faults: [&[&str]; 1] = [&["fault pause primary", "promote replica-0"]];
    check_writers_through_faults(&workspace, &["replica-0", "replica-1"], &faults);
    workspace.run("fault resume primary");
}

#[test]
fn passes_the_lock_on_before_a_commit_is_durable_and_shows_it_to_no_reader() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let [mut first, mut second] = ["primary", "replica-0"].map(|it| Writer::attach(&workspace, it));
    assert_eq!(second.increment_counter(1), Ok(1));
    let grant = first.acquire_lock();
    cache_number(&mut first.reader, &Session::default(), COUNTER_PAGE, 1);
    cache_number(&mut second.reader, &Session::default(), COUNTER_PAGE, 1);
    workspace.run("fault pause log-*");
    let ticket = first.submit_increment(&grant, 2).1.unwrap();
    let grant = second.acquire_lock();
    assert_eq!(second.read_counter(&grant), 2);
    let lsn = grant.changes.find_last_change(grant.snapshot_lsn, PageId(COUNTER_PAGE)).unwrap();
    let snapshot = Snapshot::from_lsn(lsn);
    assert_eq!(first.reader.try_read(snapshot, PageId(COUNTER_PAGE), 0, &mut [0; 8]), None);
    let result = second.lock.wait_until_durable(lsn, Duration::from_millis(20));
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    assert_eq!(first.lock.poll_commit(ticket, Duration::ZERO), None);

    workspace.run("fault resume log-*");
    // The pause may have ended the epoch. The dependent commit must then share the fate of its base.
    let is_base_durable = second.lock.wait_until_durable(lsn, TIMEOUT).is_ok();
    let is_second_committed = second.commit_increment(&grant, 3).is_ok();
    let is_first_committed = first.lock.wait_for_commit(ticket).is_ok();
    assert!(is_first_committed || !(is_base_durable || is_second_committed));
    let count = 1 + i64::from(is_first_committed) + i64::from(is_second_committed);
    assert_eq!(first.read_ledger(), (1..=count).map(|index| (index, index)).collect());
}

#[test]
fn a_killed_or_paused_holder_loses_the_lock_and_cannot_commit_later() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let mut survivor = Writer::attach(&workspace, "primary");
    for (name, count) in [("primary", 0), ("replica-0", 2)] {
        let mut victim = Writer::attach(&workspace, name);
        let mut fork_holder = || {
            let child = Child::fork(|| {
                let grant = victim.acquire_lock();
                kill_process(getpid(), Signal::STOP).unwrap();
                let result = victim.commit_increment(&grant, -1);
                assert!(matches!(&result, Err(Error::Unavailable(text)) if text.contains("lost")));
                victim.acquire_lock();
            });
            child.wait_until_stopped();
            child
        };
        drop(fork_holder());
        assert_eq!(survivor.increment_counter(count + 1), Ok(count + 1));

        let child = fork_holder();
        assert_eq!(survivor.increment_counter(count + 2), Ok(count + 2));
        kill_process(child.0.unwrap(), Signal::CONT).unwrap();
        child.expect_success();
    }
    assert_eq!(survivor.read_ledger(), (1..=4).map(|index| (index, index)).collect());
}

#[test]
fn a_running_holder_keeps_the_lock_and_waiters_get_it_in_order() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let mut holder = Writer::attach(&workspace, "replica-0");
    let grant = holder.acquire_lock();
    // A forked child has no share in the hold.
    Child::fork(|| assert!(holder.lock.acquire(Duration::ZERO).unwrap().is_none()))
        .expect_success();
    // A waiter that has left without `release` must not be granted the lock for good.
    let mut absent_writer = Writer::attach(&workspace, "primary");
    assert!(absent_writer.lock.acquire(Duration::ZERO).unwrap().is_none());
    wait_until(|| count_waiters(&workspace) == Some(0.0));
    thread::scope(|scope| {
        for (name, count) in ["primary", "replica-0"].repeat(2).into_iter().zip(2..) {
            let mut writer = Writer::attach(&workspace, name);
            scope.spawn(move || assert_eq!(writer.increment_counter(count), Ok(count)));
            wait_until(|| count_waiters(&workspace) == Some(count as f64 - 1.0));
        }
        thread::sleep(SILENCE_TIMEOUT * 3 / 2);
        assert_eq!(holder.commit_increment(&grant, 1), Ok(1));
    });
    assert_eq!(absent_writer.increment_counter(6), Ok(6));
}

#[test]
fn commits_a_large_chain_and_ends_the_hold_at_an_invalid_commit() {
    const PAGE_COUNT: u64 = 800;
    let workspace = Workspace::start_cluster("--replicas 1");
    for (name, value) in [("primary", 1), ("replica-0", 3)] {
        let mut writer = Writer::attach(&workspace, name);
        writer.acquire_lock();
        let tickets = [value, value + 1].map(|byte| {
            let mut writes = PageWrites::default();
            (0..PAGE_COUNT)
                .for_each(|page| writes.write_bytes(PageId(page), 0, &[byte; PAGE_SIZE]));
            writer.lock.submit(&writes, AfterCommit::Keep, TIMEOUT).unwrap()
        });
        let [invalid, dependent] = [PAGE_SIZE, 0].map(|offset| {
            let mut writes = PageWrites::default();
            writes.write_bytes(PageId(0), offset, &[9]);
            writer.lock.submit(&writes, AfterCommit::Keep, TIMEOUT).unwrap()
        });
        assert!(matches!(writer.lock.wait_for_commit(invalid), Err(Error::Invalid(_))));
        assert!(matches!(writer.lock.wait_for_commit(dependent), Err(Error::Unavailable(_))));
        for (ticket, byte) in tickets.into_iter().zip(value..) {
            let snapshot = Snapshot::from_lsn(writer.lock.wait_for_commit(ticket).unwrap());
            for page in [0, PAGE_COUNT / 2, PAGE_COUNT - 1] {
                let result = read_number_at(&mut writer.reader, snapshot, page);
                assert_eq!(result, Ok(i64::from_le_bytes([byte; 8])));
            }
        }
    }
}

#[test]
fn a_holder_reads_the_current_value_of_a_scanned_page_without_a_request() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let (mut reader, session) = (attach(&workspace, "primary"), Session::default());
    let snapshot = reader.snapshot(&session, NEWEST).unwrap();
    let mut scanned_page = 1000;
    // The node reads ahead of the scan.
    let mut ahead_page = None;
    wait_until(|| {
        scanned_page += 1;
        read_number_at(&mut reader, snapshot, scanned_page).unwrap();
        ahead_page = (scanned_page + 1..scanned_page + 64).map(PageId).find(|&page| {
            reader.try_read_scanned(snapshot, page, 0, &mut [0; 8]).is_some()
                && reader.try_read(snapshot, page, 0, &mut [0; 8]).is_none()
        });
        ahead_page.is_some()
    });
    let (page, mut bytes) = (ahead_page.unwrap(), [0; 8]);
    let mut commit = Commit::new().write_bytes(page, 0, &[5; 8]);
    let lsn = reader.commit(&session, &mut commit).unwrap();
    assert_eq!(reader.try_read_scanned(Snapshot::from_lsn(lsn), page, 0, &mut bytes), Some(lsn));
    assert_eq!(bytes, [5; 8]);
    assert_eq!(reader.try_read_scanned(snapshot, page, 0, &mut bytes), Some(Lsn(0)));
    assert_eq!(bytes, [0; 8]);
}
