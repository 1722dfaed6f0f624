//! A reader that outlives its node, or the node's history (invariants 12, 15 and 17).

use std::os::unix::fs::MetadataExt;

use porthold_cluster::Cluster;
use porthold_local::Slice;

use super::*;
use crate::restored_history::{CORE_NODES, copy_disks};

/// Returns a reader of the replica that has seen a deposit of 900, which the disks in `old` lack.
fn attach_to_history_to_lose() -> (Workspace, Reader, Session) {
    let workspace = Workspace::start_cluster("--replicas 1");
    workspace.commit_addition("primary", 7, 100);
    workspace.run("fault kill *");
    copy_disks(&workspace, &format!("{CORE_NODES} replica-0"), DATA, "old");
    workspace.run("fault start");
    let mut reader = attach(&workspace, "replica-0");
    let session = Session::from_token(Lsn(workspace.commit_addition("primary", 7, 900)));
    cache_number(&mut reader, &session, 7, 1000);
    workspace.run("fault kill *");
    copy_disks(&workspace, &format!("{CORE_NODES} replica-0"), "old", DATA);
    (workspace, reader, session)
}

#[track_caller]
fn assert_diverged(reader: &mut Reader, session: &Session) {
    let result = reader.snapshot(&Session::default(), Position::Latest);
    assert!(matches!(result, Err(Error::Diverged(_))), "{result:?}");
    let result = read_number_at(reader, Snapshot::from_lsn(session.get_token()), 7);
    assert!(matches!(result, Err(Error::Diverged(_))), "{result:?}");
    let result = add_number(reader, session, 7, 1);
    assert!(matches!(result, Err(Error::Diverged(_))), "{result:?}");
}

#[test]
fn continues_a_snapshot_after_failovers_and_each_kind_of_restart() {
    for options in ["", "--set warm_restart=false"] {
        let workspace = Workspace::start_cluster(&format!("--replicas 2 {options}"));
        let mut reader = attach(&workspace, "replica-0");
        let session = Session::default();
        let old = Snapshot::from_lsn(add_number(&mut reader, &session, 7, 1).unwrap());
        let rounds = [
            ("replica-1", "kill", ""),
            ("primary", "restart", ""),
            ("replica-1", "kill", "--cold"),
        ];
        for (expected, (primary, fault, option)) in (2..).zip(rounds) {
            // The reader sees the new epoch only in shared memory.
            workspace.run(&format!("promote {primary}"));
            workspace.commit_addition(primary, 7, 1);
            wait_until(|| read_number(&mut reader, &session, 7) == Ok(expected));
            workspace.run(&format!("fault {fault} replica-0"));
            if fault == "kill" {
                workspace.run(&format!("fault start {option} replica-0"));
            }
            assert_eq!(reader.try_snapshot(&session, NEWEST), None, "{options} {fault}");
            reader.snapshot(&session, Position::Latest).unwrap();
            assert_eq!(read_number(&mut reader, &session, 7), Ok(expected));
            if options.is_empty() {
                cache_number(&mut reader, &session, 7, expected);
            }
            assert_eq!(read_number_at(&mut reader, old, 7), Ok(1));
        }
        assert_eq!(reader.get_statistics().attach_count, 4);
    }
}

#[test]
fn ignores_the_file_of_a_dead_node_however_it_is_damaged() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let cluster = Cluster::open_local(workspace.locate(DATA)).unwrap();
    let (path, _) =
        cluster.locate_cache_files(cluster.config().find_node("replica-0").unwrap()).unwrap();
    let mut reader = attach(&workspace, "replica-0");
    let session = Session::default();
    let snapshot = Snapshot::from_lsn(add_number(&mut reader, &session, 7, 5).unwrap());
    cache_number(&mut reader, &session, 7, 5);
    workspace.run("fault kill replica-0");
    std::fs::File::options().write(true).open(path).unwrap().set_len(0).unwrap();

    assert_eq!(reader.try_snapshot(&session, NEWEST), None);
    assert_eq!(reader.try_read(snapshot, PageId(7), 0, &mut [0; 8]), None);
    let slices = [Slice::new(PageId(7), 0, 8); 2];
    assert!(!reader.try_read_batch(snapshot, &slices, &mut [0; 16], &mut [Lsn(0); 2]));
    reader.prefetch(&[PageId(7)]).unwrap();
    workspace.run("fault start replica-0");
    assert_eq!(read_number_at(&mut reader, snapshot, 7), Ok(5));
}

#[test]
fn an_idle_reader_keeps_no_deleted_cache_allocated() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let cluster = Cluster::open_local(workspace.locate(DATA)).unwrap();
    let (path, _) =
        cluster.locate_cache_files(cluster.config().find_node("primary").unwrap()).unwrap();
    let mut reader = attach(&workspace, "primary");
    cache_number(&mut reader, &Session::default(), 7, 0);
    let file = std::fs::File::open(&path).unwrap();
    assert!(file.metadata().unwrap().blocks() > 0);

    workspace.run("down");
    assert!(!path.exists());
    assert_eq!(file.metadata().unwrap().blocks(), 0);
}

#[test]
fn refuses_a_node_that_has_restarted_on_old_disks() {
    let (workspace, mut reader, session) = attach_to_history_to_lose();
    let mut late_reader = reader.try_clone().unwrap();
    workspace.run("fault start");
    assert_diverged(&mut reader, &session);
    // The new history now repeats the reader's LSN.
    while workspace.commit_addition("primary", 7, 5) < session.get_token().0 {}
    assert_diverged(&mut late_reader, &session);
}

#[test]
fn refuses_a_restored_copy_and_a_new_reader_refuses_the_lost_session() {
    let (workspace, mut reader, session) = attach_to_history_to_lose();
    workspace.run(&format!("new-incarnation {DATA}/log-0"));
    workspace.run(&format!("mark-restored {DATA}/log-0 {DATA}/log-1 {DATA}/log-2"));
    workspace.run("fault start");
    reader.set_timeout(Duration::from_millis(100));
    assert_diverged(&mut reader, &session);

    let mut reader = attach(&workspace, "replica-0");
    let lost_lsn = session.get_token();
    let new_session = Session::default();
    add_number(&mut reader, &new_session, 8, 1).unwrap();
    cache_number(&mut reader, &new_session, 7, 100);
    for result in [
        reader.snapshot(&session, NEWEST).map(drop),
        reader.snapshot(&session, Position::Latest).map(drop),
        reader.snapshot(&session, Position::At(new_session.get_token())).map(drop),
        reader.snapshot(&new_session, Position::Min(lost_lsn)).map(drop),
        read_number_at(&mut reader, Snapshot::from_lsn(lost_lsn), 7).map(drop),
        add_number(&mut reader, &session, 7, 1).map(drop),
    ] {
        assert!(matches!(result, Err(Error::TooOld { .. })), "{result:?}");
    }
}
