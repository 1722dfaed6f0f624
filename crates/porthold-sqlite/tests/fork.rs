//! A separate process, so that no other test's threads are running at the `fork`.
#![allow(unsafe_code)]

#[allow(dead_code)]
#[path = "vfs/fixture.rs"]
mod fixture;

use fixture::*;
use porthold_sqlite::{WriterQueue, get_last_error};

#[test]
fn forked_child_is_refused_and_leaves_the_parent_intact() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (reader, writer) = (primary.create_accounts(2), primary.connect());
    let queue = WriterQueue::start(primary.connect()).unwrap();
    writer.execute_batch(&format!("BEGIN; {DEPOSIT}")).unwrap();

    // SAFETY: the other threads never call SQLite here, and the child leaves through `_exit`.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let is_refused = [
            reader.execute_batch("SELECT * FROM accounts").is_err(),
            reader.execute_batch("SELECT porthold_token()").is_err(),
            writer.execute_batch("COMMIT").is_err(),
            get_last_error().is_some_and(|reason| reason.contains("forked")),
            primary.try_connect("").is_err(),
            queue.execute_blocking(|connection| connection.execute_batch(DEPOSIT)).is_err(),
        ];
        drop((queue, reader, writer, primary.database));
        let status =
            is_refused.iter().position(|&is_refused| !is_refused).map_or(0, |index| index + 1);
        // SAFETY: it ends the child without running the test harness's exit handlers.
        unsafe { libc::_exit(status as i32) };
    }
    let mut status = -1;
    // SAFETY: `status` is writable.
    assert_eq!(unsafe { libc::waitpid(child, &mut status, 0) }, child);
    assert_eq!(status, 0, "check {} failed in the child", libc::WEXITSTATUS(status));
    writer.execute_batch("COMMIT").unwrap();
    assert_eq!(get_total(&reader), 201);
}
