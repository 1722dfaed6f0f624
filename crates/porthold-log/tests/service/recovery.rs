//! Restarts with intact, old, empty, torn and corrupt disks.

use std::path::Path;

use porthold_core::{DatabaseId, Error, LogService, Lsn};
use porthold_log::fuzz_file_parsers;
use porthold_protocol::{AdminCommand, NodeState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::cluster::{NODE_COUNT, REFUSAL_PERIOD, TestCluster, create_deadline, wait_until};
use crate::history::{History, read_commit_ids};

pub fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes[offset] ^= 0x10;
    std::fs::write(path, bytes).unwrap();
}

/// Returns a cluster whose nodes all hold several segments and a commit id file.
async fn start_with_history() -> (TestCluster, History) {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    for _ in 0..10 {
        history.write_commits(100).await;
    }
    for index in 0..NODE_COUNT {
        wait_until("the node has the log", || {
            cluster.get_status(index).lsn == history.get_end_lsn()
        })
        .await;
        wait_until("ids are saved", || !cluster.list_files(index, "ids").is_empty()).await;
    }
    (cluster, history)
}

pub async fn assert_refuses_service(cluster: &TestCluster, loading: &[usize]) {
    let status = cluster.connect("test").read_status(Instant::now() + REFUSAL_PERIOD).await;
    assert!(matches!(status, Err(Error::Timeout { .. })), "{status:?}");
    for index in loading {
        assert_eq!(cluster.get_status(*index).state, NodeState::Loading);
    }
}

#[tokio::test]
async fn restores_each_kind_of_damaged_disk() {
    let (mut cluster, mut history) = start_with_history().await;
    let damages: [fn(&TestCluster, usize); 7] = [
        |cluster, index| cluster.wipe_disk(index),
        |cluster, index| flip_byte(&cluster.locate_directory(index).join("manifest"), 40),
        |cluster, index| flip_byte(&cluster.list_files(index, "segment")[1], 3),
        |cluster, index| flip_byte(&cluster.list_files(index, "segment")[2], 5000),
        |cluster, index| {
            cluster.list_files(index, "ids").iter().for_each(|path| flip_byte(path, 50))
        },
        |cluster, index| std::fs::remove_file(&cluster.list_files(index, "segment")[0]).unwrap(),
        |cluster, index| {
            let path = cluster.list_files(index, "segment").pop().unwrap();
            std::fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap();
        },
    ];
    for (step, damage) in damages.into_iter().enumerate() {
        let index = step % NODE_COUNT;
        cluster.stop_node(index).await;
        damage(&cluster, index);
        cluster.start_node(index).await;
        history.write_commits(100).await;
        let log = cluster.connect_to_node(index);
        history.check_log(&log, Lsn(0)).await;
        assert_eq!(read_commit_ids(&log, Lsn(0), history.get_end_lsn()).await, history.commits);
    }
}

/// The recovery rule. Without it, the old disk and the lagging node elect a leader between them.
#[tokio::test]
async fn an_old_disk_does_not_vote_until_it_has_heard_from_both_others() {
    let (mut cluster, mut history) = start_with_history().await;
    let [leader, restored, lagging] = cluster.list_roles().await;
    cluster.stop_node(restored).await;
    let backup = cluster.save_disk(restored);
    cluster.start_node(restored).await;
    cluster.wait_until_running().await;
    // A cut link would deliver its buffered entries once it heals.
    cluster.get_node(lagging).execute_command(AdminCommand::StopIngest).await.unwrap();
    history.write_commits(100).await;
    cluster.stop_node(leader).await;
    cluster.stop_node(restored).await;
    cluster.restore_disk(restored, &backup);
    cluster.start_node(restored).await;
    cluster.get_node(lagging).execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    assert_refuses_service(&cluster, &[restored]).await;

    // The only copy of the last commits now answers, but can win no election by itself.
    cluster.cut_link(leader, lagging);
    cluster.start_node(leader).await;
    let status = cluster.connect("test").read_status(create_deadline()).await.unwrap();
    assert_eq!(cluster.get_status(leader).state, NodeState::Loading);
    assert_eq!(status.end_lsn, history.get_end_lsn());
    history.check_log(&cluster.connect_to_node(lagging), Lsn(0)).await;
}

#[tokio::test]
async fn an_empty_disk_adopts_the_highest_term() {
    let (mut cluster, _history) = start_with_history().await;
    let [leader, wiped, other] = cluster.list_roles().await;
    let term = cluster.get_metric(leader, "log_term");
    cluster.stop_node(wiped).await;
    cluster.wipe_disk(wiped);
    // No Raft message reaches the node, so only recovery can tell it the term.
    cluster.cut_link(leader, wiped);
    cluster.cut_link(other, wiped);
    cluster.start_node(wiped).await;
    wait_until("the node runs", || cluster.get_status(wiped).state == NodeState::Running).await;
    assert!(cluster.get_metric(wiped, "log_term") >= term);
}

#[tokio::test]
async fn survives_torn_writes_on_every_node_at_once() {
    let (mut cluster, mut history) = start_with_history().await;
    cluster.stop_all().await;
    for index in 0..NODE_COUNT {
        // Garbage after the last frame, and a next segment whose header never reached the disk.
        let segments = cluster.list_files(index, "segment");
        let mut bytes = std::fs::read(segments.last().unwrap()).unwrap();
        // A frame can end with the 7 high, zero bytes of a term.
        bytes.resize(bytes.iter().rposition(|byte| *byte != 0).unwrap() + 8, 0);
        bytes.extend_from_within(32..200);
        std::fs::write(segments.last().unwrap(), bytes).unwrap();
        let next =
            cluster.locate_directory(index).join(format!("{:010}.segment", segments.len() + 1));
        std::fs::write(next, [0; 100]).unwrap();
    }
    for _ in 0..2 {
        cluster.start_all().await;
        history.write_commits(300).await;
        history.check_log(&cluster.connect("test"), Lsn(0)).await;
        cluster.stop_all().await;
    }
}

#[tokio::test]
async fn refuses_service_with_two_lost_disks_and_keeps_the_evidence() {
    let (mut cluster, history) = start_with_history().await;
    cluster.stop_all().await;
    let backup = cluster.save_disk(1);
    cluster.wipe_disk(0);
    let segments = cluster.list_files(1, "segment");
    flip_byte(&segments[0], 500);
    // Asking to create a database does not make an empty disk count.
    cluster.try_start_node(0, true).await.unwrap();
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
    assert_eq!(cluster.list_files(1, "segment"), segments);
    cluster.stop_node(1).await;
    cluster.restore_disk(1, &backup);
    cluster.start_node(1).await;
    history.check_log(&cluster.connect_to_node(0), Lsn(0)).await;
}

#[tokio::test]
async fn creates_no_database_unless_asked() {
    let mut cluster = TestCluster::new();
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
    assert_eq!(std::fs::read_dir(cluster.locate_directory(0)).unwrap().count(), 0);
}

#[tokio::test]
async fn refuses_the_directory_of_another_database() {
    let mut cluster = TestCluster::start().await;
    cluster.stop_all().await;
    let database = std::mem::replace(&mut cluster.config.database, DatabaseId(5));
    let error = cluster.try_start_node(0, true).await.unwrap_err().to_string();
    assert!(error.contains(&format!("belongs to database {database}")), "{error}");
}

#[tokio::test]
async fn parses_only_a_prefix_of_any_mutated_file() {
    let (mut cluster, _history) = start_with_history().await;
    cluster.stop_all().await;
    let database = cluster.config.database;
    let segment = std::fs::read(&cluster.list_files(0, "segment")[0]).unwrap();
    let manifest = std::fs::read(cluster.locate_directory(0).join("manifest")).unwrap();
    let entry_count = fuzz_file_parsers(&segment, database).unwrap();
    assert!(entry_count >= 3 && fuzz_file_parsers(&manifest, database).is_ok());
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let (mut segment, mut manifest) = (segment.clone(), manifest.clone());
        segment[random.random_range(0..2000)] ^= random.random_range(1..=255);
        assert!(fuzz_file_parsers(&segment, database).unwrap_or(0) < entry_count);
        let offset = random.random_range(0..manifest.len());
        assert!(fuzz_file_parsers(&manifest[..offset], database).is_err());
        manifest[offset] ^= random.random_range(1..=255);
        assert!(fuzz_file_parsers(&manifest, database).is_err());
    }
}

#[tokio::test]
async fn does_not_count_a_peer_twice_whose_host_has_two_names() {
    let (mut cluster, _) = start_with_history().await;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    cluster.wipe_disk(0);
    cluster.misdirect_link(0, 1, 2);
    cluster.start_node(0).await;
    assert_refuses_service(&cluster, &[0]).await;
}

#[tokio::test]
async fn refuses_a_synced_marker_of_an_unknown_version() {
    let mut cluster = TestCluster::start().await;
    cluster.stop_node(0).await;
    let path = cluster.locate_directory(0).join("synced");
    let format = porthold_core::FileFormat { magic: *b"PHLOGEND", version: 2 };
    let bytes = format.encode_file(cluster.config.database, &[0; 8]);
    std::fs::write(&path, &bytes).unwrap();
    cluster.start_node(0).await;
    wait_until("loading ends", || cluster.get_status(0).state != NodeState::Loading).await;
    assert_eq!(cluster.get_status(0).state, NodeState::Failed);
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
}

#[tokio::test]
async fn creates_no_database_beside_a_disk_that_has_lost_only_its_manifest() {
    for is_removed in [false, true] {
        let (mut cluster, _) = start_with_history().await;
        cluster.stop_all().await;
        let path = cluster.locate_directory(2).join("manifest");
        if is_removed {
            std::fs::remove_file(path).unwrap()
        } else {
            flip_byte(&path, 40)
        }
        for index in [0, 1] {
            cluster.wipe_disk(index);
            cluster.try_start_node(index, true).await.unwrap();
        }
        cluster.start_node(2).await;
        assert_refuses_service(&cluster, &[0, 1, 2]).await;
    }
}

#[tokio::test]
async fn creates_no_database_beside_a_damaged_manifest_with_no_segment() {
    let (mut cluster, _) = start_with_history().await;
    cluster.stop_all().await;
    let path = cluster.locate_directory(2).join("manifest");
    let bytes = std::fs::read(&path).unwrap();
    (0..NODE_COUNT).for_each(|index| cluster.wipe_disk(index));
    std::fs::create_dir_all(cluster.locate_directory(2)).unwrap();
    std::fs::write(&path, bytes).unwrap();
    flip_byte(&path, 40);
    for index in [0, 1] {
        cluster.try_start_node(index, true).await.unwrap();
    }
    cluster.start_node(2).await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
}

#[tokio::test]
async fn serves_without_a_restart_once_the_files_of_two_disks_are_readable_again() {
    let (mut cluster, mut history) = start_with_history().await;
    // They give a checksum mismatch, a read error and an open error.
    let [write_garbage, create_directory, create_link_loop]: [fn(&Path); 3] = [
        |path| std::fs::write(path, [0; 100]).unwrap(),
        |path| std::os::unix::fs::symlink(".", path).unwrap(),
        |path| std::os::unix::fs::symlink(path, path).unwrap(),
    ];
    for (extension, create_fault) in [
        (None, write_garbage),
        (Some("segment"), create_directory),
        (Some("segment"), create_link_loop),
        (Some("ids"), create_directory),
    ] {
        cluster.wait_until_running().await;
        cluster.stop_node(0).await;
        cluster.stop_node(1).await;
        let list_paths = |index| match extension {
            Some(extension) => cluster.list_files(index, extension),
            None => vec![cluster.locate_directory(index).join("manifest")],
        };
        let paths = [0, 1].map(list_paths).concat();
        for path in &paths {
            std::fs::rename(path, path.with_extension("saved")).unwrap();
            create_fault(path);
        }
        cluster.start_all().await;
        assert_refuses_service(&cluster, &[0, 1]).await;
        // Once one disk is readable, the other node may rebuild, and remove files.
        cluster.stop_node(2).await;
        for path in &paths {
            std::fs::rename(path.with_extension("saved"), path).unwrap();
        }
        history.write_commits(10).await;
        cluster.start_node(2).await;
    }
    history.check_log(&cluster.connect_to_node(0), Lsn(0)).await;
}
