//! A node whose disk stalls while its process runs.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;

use porthold_core::Lsn;

use crate::cluster::{TestCluster, wait_until};
use crate::history::History;

/// Linux's value, which the crate `libc` lacks.
const F_SETSIG: libc::c_int = 10;

/// Takes a lease on `path`. Opening it for writing then blocks until the result is dropped, or for
/// the kernel's `lease-break-time` of 45 s.
#[allow(unsafe_code)]
fn try_take_lease(path: &Path) -> Option<File> {
    let file = File::open(path).ok()?;
    // SAFETY: The descriptor is open, and neither call takes a pointer. `SIGURG` is ignored by default.
    let has_lease = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
    };
    has_lease.then_some(file)
}

#[tokio::test]
async fn a_leader_resigns_if_appends_wait_only_for_its_own_disk() {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.options.max_backlog_bytes = 128 << 10;
        cluster.options.disk_stall_timeout = Duration::MAX;
    })
    .await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(20).await;
    // The leader stalls when it starts its next segment, in this file.
    let (leader, mut lease) = (cluster.find_leader().await, None);
    wait_until("the spare segment has a lease", || {
        lease = try_take_lease(&cluster.locate_directory(leader).join("spare"));
        lease.is_some()
    })
    .await;
    for _ in 0..20 {
        history.write_commits(100).await;
    }
    assert_ne!(cluster.find_leader().await, leader);
    drop(lease);
    history.check_log(&cluster.connect_to_node(leader), Lsn(0)).await;
}
