//! Copies that die, stall, fall behind, or return with a bad disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::StreamExt;
use porthold_core::{Deadline, Error, Lsn, PageId, PageRequest, PageService, Retention};
use porthold_net::Transport;
use porthold_protocol::AdminCommand::{HoldLag, StopIngest};
use porthold_protocol::NodeState;
use porthold_protocol::wire::CopyRunsRequest;
use porthold_protocol::wire::run_transfer_client::RunTransferClient;

use crate::fixture::{Service, create_request, wait_until};
use crate::listing::create_shard_name;

const PAGE_COUNT: u64 = 300;

fn list_runs(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().unwrap() == "run").collect();
    paths.sort();
    paths
}

fn change_file(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Gives both copies two runs, truncates the log if asked, and lets `damage` change the directory of
/// copy 0 while it is down. Reads must never fail, and in the end copy 0 alone must serve them.
async fn check_recovery(is_log_truncated: bool, damage: impl FnOnce(&Path)) {
    let mut service = Service::start(|_| ()).await;
    let mut lsns = Vec::new();
    for _ in 0..2 {
        lsns.push(service.write_pages(PAGE_COUNT));
        for index in [1, 0] {
            service.stop_node(index).await;
            service.start_node(index).await;
        }
    }
    service.kill_node(0);
    if is_log_truncated {
        service.log.truncate(lsns[1]);
    }
    lsns.push(service.write_pages(PAGE_COUNT));
    damage(&service.locate_directory(0));
    service.start_node(0).await;
    service.check_pages(PAGE_COUNT, lsns[0]).await;
    wait_until(|| service.get_metric(0, "rebuilds_total") == u64::from(is_log_truncated)).await;
    service.wait_for_state(0, NodeState::Running).await;
    service.kill_node(1);
    for lsn in lsns {
        service.check_pages(PAGE_COUNT, lsn).await;
    }
}

#[tokio::test]
async fn rebuilds_an_empty_disk_from_the_log() {
    check_recovery(false, |directory| fs::remove_dir_all(directory).unwrap()).await;
}

#[tokio::test]
async fn rebuilds_an_empty_disk_from_the_other_copy() {
    check_recovery(true, |directory| fs::remove_dir_all(directory).unwrap()).await;
}

#[tokio::test]
async fn rebuilds_an_old_disk_from_the_other_copy() {
    check_recovery(true, |directory| fs::remove_file(list_runs(directory).pop().unwrap()).unwrap())
        .await;
}

#[tokio::test]
async fn rebuilds_a_torn_file_from_the_other_copy() {
    check_recovery(true, |directory| {
        change_file(&list_runs(directory)[0], |bytes| bytes.truncate(100))
    })
    .await;
}

#[tokio::test]
async fn rebuilds_a_corrupt_block_from_the_other_copy() {
    check_recovery(true, |directory| change_file(&list_runs(directory)[0], |bytes| bytes[60] ^= 1))
        .await;
}

#[tokio::test]
async fn repairs_corruption_that_a_read_finds_in_the_only_copy() {
    let mut service = Service::start(|spec| spec.copy_count = 1).await;
    let lsn = service.write_pages(1);
    wait_until(|| service.client.get_durable_lsn() == Some(lsn)).await;
    change_file(&list_runs(&service.locate_directory(0))[0], |bytes| bytes[55] ^= 1);
    service.check_pages(1, lsn).await;
    assert_eq!(service.get_metric(0, "damaged_stores_total"), 1);
    service.stop_node(0).await;
    assert_eq!(fs::read_dir(service.locate_directory(0)).unwrap().count(), 1);
}

#[tokio::test]
async fn refuses_service_when_both_copies_and_the_log_are_lost() {
    let mut service = Service::start(|_| ()).await;
    let lsn = service.write_pages(10);
    for index in 0..2 {
        service.stop_node(index).await;
        fs::remove_dir_all(service.locate_directory(index)).unwrap();
    }
    service.log.truncate(lsn);
    for index in 0..2 {
        service.start_node(index).await;
    }
    for index in 0..2 {
        service.wait_for_state(index, NodeState::Failed).await;
    }
    let deadline = Deadline::now() + Duration::from_millis(300);
    let request = PageRequest { deadline, ..create_request(0, Lsn(0), lsn) };
    assert!(matches!(service.client.get_page(request).await, Err(Error::Timeout { .. })));
}

#[tokio::test]
async fn reports_no_durable_progress_while_writes_fail() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    let directory = service.locate_directory(0);
    fs::remove_dir(&directory).unwrap();
    let lsn = service.write_pages(10);
    service.wait_for_state(0, NodeState::Failed).await;
    service.check_pages(10, lsn).await;
    assert_eq!(service.client.get_durable_lsn(), Some(Lsn(0)));
    fs::create_dir(&directory).unwrap();
    wait_until(|| service.client.get_durable_lsn() == Some(lsn)).await;
    service.wait_for_state(0, NodeState::Running).await;
}

#[tokio::test]
async fn a_node_that_cannot_write_learns_a_horizon_that_it_has_not_ingested() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    fs::remove_dir(service.locate_directory(0)).unwrap();
    let applied_lsn = service.write_pages(10);
    wait_until(|| service.get_node(0).get_status().lsn == applied_lsn).await;
    service.execute_command(0, StopIngest).await;
    let horizon = service.write_pages(1);
    service.log.commit_retention(&Retention { horizon, pins: Vec::new() });
    wait_until(|| service.get_metric(0, "horizon_lsn") == applied_lsn.0).await;
    let image = service.client.get_page(create_request(9, applied_lsn, horizon)).await.unwrap();
    assert_eq!((image.page_lsn, image.through_lsn), (applied_lsn, applied_lsn));
}

#[tokio::test]
async fn moves_reads_off_a_partitioned_copy_and_back() {
    let service = Service::start(|_| ()).await;
    service.set_isolated(0, true);
    let lsn = service.write_pages(PAGE_COUNT);
    service.check_pages(PAGE_COUNT, lsn).await;
    service.set_isolated(0, false);
    service.set_isolated(1, true);
    service.check_pages(PAGE_COUNT, lsn).await;
}

#[tokio::test]
async fn moves_waiting_reads_to_the_copy_that_catches_up() {
    let service = Service::start(|_| ()).await;
    for index in 0..2 {
        service.execute_command(index, StopIngest).await;
    }
    let lsn = service.write_pages(PAGE_COUNT);
    tokio::join!(service.check_pages(PAGE_COUNT, lsn), async {
        wait_until(|| service.get_metric(0, "fetches_lsn_waiters") > 0).await;
        service.execute_command(1, HoldLag { bytes: 0 }).await;
    });
}

#[tokio::test]
async fn reports_unknown_progress_and_keeps_a_request_across_a_restart() {
    let mut service = Service::start(|_| ()).await;
    service.execute_command(0, StopIngest).await;
    let lsn = service.write_pages(10);
    wait_until(|| service.get_metric(1, "durable_lsn") == lsn.0).await;
    assert!(service.client.get_durable_lsn() <= Some(Lsn(0)));
    service.kill_node(0);
    wait_until(|| service.client.get_durable_lsn() == Some(lsn)).await;
    service.kill_node(1);
    wait_until(|| service.client.get_applied_lsn(PageId(0)).is_none()).await;
    assert_eq!(service.client.get_durable_lsn(), None);
    let client = service.client.clone();
    let (image, ()) =
        tokio::join!(client.get_page(create_request(9, lsn, lsn)), service.start_node(0));
    assert_eq!(image.unwrap().page_lsn, lsn);
}

#[tokio::test]
async fn restores_an_intact_run_that_was_set_aside() {
    let mut service = Service::start(|spec| spec.copy_count = 1).await;
    let lsn = service.write_pages(PAGE_COUNT);
    service.stop_node(0).await;
    service.log.truncate(lsn);
    for path in list_runs(&service.locate_directory(0)) {
        fs::rename(&path, path.with_extension("damaged")).unwrap();
    }
    service.start_node(0).await;
    service.check_pages(PAGE_COUNT, lsn).await;
}

#[tokio::test]
async fn rebuilds_from_a_running_copy_whose_index_is_damaged_on_disk() {
    let mut service = Service::start(|_| ()).await;
    let lsn = service.write_pages(PAGE_COUNT);
    wait_until(|| service.get_metric(0, "durable_lsn") == lsn.0).await;
    change_file(&list_runs(&service.locate_directory(0))[0], |bytes| {
        *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    });
    service.stop_node(1).await;
    fs::remove_dir_all(service.locate_directory(1)).unwrap();
    service.log.truncate(lsn);
    service.start_node(1).await;
    service.wait_for_state(1, NodeState::Running).await;
    service.kill_node(1);
    service.kill_node(0);
    service.start_node(0).await;
    service.check_pages(PAGE_COUNT, lsn).await;
}

#[tokio::test]
async fn never_copies_the_runs_of_another_history() {
    let mut service = Service::start(|_| ()).await;
    service.write_pages(PAGE_COUNT);
    service.stop_node(0).await;
    service.stop_node(1).await;
    fs::remove_dir_all(service.locate_directory(1)).unwrap();
    service.log = Default::default();
    let lsn = service.write_pages(10);
    service.log.truncate(lsn);
    for index in 0..2 {
        service.start_node(index).await;
        service.wait_for_state(index, NodeState::Failed).await;
    }
    assert_eq!(list_runs(&service.locate_directory(1)), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn a_verified_transfer_sends_nothing_if_a_later_run_is_damaged() {
    let service = Service::start(|spec| spec.copy_count = 1).await;
    for _ in 0..2 {
        let lsn = service.write_pages(1);
        wait_until(|| service.get_metric(0, "durable_lsn") == lsn.0).await;
    }
    let node = service.cluster.nodes.iter().find(|node| node.shard == Some(0)).unwrap();
    let mut client = RunTransferClient::new(Transport::default().connect(&node.address).unwrap());
    let mut count_runs_and_errors = async || {
        let shard = Some(create_shard_name(1, 0, 1));
        let request = CopyRunsRequest { shard, needs_verification: true, ..Default::default() };
        let chunks: Vec<_> = client.copy_runs(request).await.unwrap().into_inner().collect().await;
        let ends = chunks.iter().flatten().filter(|it| it.is_verified && it.is_end_of_file);
        (ends.count(), chunks.iter().filter(|chunk| chunk.is_err()).count())
    };
    assert_eq!(count_runs_and_errors().await, (2, 0));
    change_file(&list_runs(&service.locate_directory(0))[1], |bytes| bytes[55] ^= 1);
    assert_eq!(count_runs_and_errors().await, (0, 1));
}

#[tokio::test]
async fn a_copy_of_another_history_neither_merges_nor_renames_its_runs() {
    for is_damaged in [false, true] {
        let mut service = Service::start(|spec| spec.copy_count = 1).await;
        let directory = service.locate_directory(0);
        loop {
            service.write_pages(10);
            service.stop_node(0).await;
            // Five small runs are due for a merge.
            if list_runs(&directory).len() >= 5 {
                break;
            }
            service.start_node(0).await;
        }
        let paths = list_runs(&directory);
        change_file(&paths[0], |bytes| bytes[55] ^= u8::from(is_damaged));
        service.log = Default::default();
        let connection = service.log.connect();
        let requests = &connection.gates().status.requests;
        requests.fail_all(Error::Unavailable("the log is down".into()));
        service.start_node_with_connection(0, connection.clone()).await;
        wait_until(|| requests.get_count() >= 30).await;
        requests.open();
        service.wait_for_state(0, NodeState::Failed).await;
        assert_eq!(list_runs(&directory), paths, "is_damaged={is_damaged}");
    }
}

#[tokio::test]
async fn a_copy_of_another_history_keeps_the_runs_after_a_damaged_one() {
    let mut service = Service::start(|spec| spec.copy_count = 1).await;
    service.write_pages(PAGE_COUNT);
    service.stop_node(0).await;
    service.start_node(0).await;
    service.write_pages(1);
    service.stop_node(0).await;
    let paths = list_runs(&service.locate_directory(0));
    change_file(&paths[0], |bytes| bytes.truncate(100));
    service.log = Default::default();
    service.write_pages(10);
    let connection = service.log.connect();
    let requests = &connection.gates().status.requests;
    requests.fail_all(Error::Unavailable("the log has no leader".into()));
    service.start_node_with_connection(0, connection.clone()).await;
    wait_until(|| requests.get_count() >= 10).await;
    assert_eq!(service.get_node(0).get_status().lsn, Lsn(0));
    requests.open();
    service.wait_for_state(0, NodeState::Failed).await;
    assert_eq!(list_runs(&service.locate_directory(0)), paths[1..]);
}

#[tokio::test]
async fn a_copy_of_another_history_does_not_rebuild_before_the_history_check() {
    let mut service = Service::start(|_| ()).await;
    let restored_lsn = service.write_pages(10);
    service.stop_node(1).await;
    let lost_lsn = service.write_pages(10);
    service.stop_node(0).await;
    let paths = list_runs(&service.locate_directory(0));
    service.log = service.log.restore_above(restored_lsn, lost_lsn);
    let lsn = service.write_pages(10);
    service.start_node(1).await;
    wait_until(|| service.get_metric(1, "durable_lsn") == lsn.0).await;
    service.log.truncate(lsn);
    let connection = service.log.connect();
    let requests = &connection.gates().status.requests;
    requests.fail_all(Error::Unavailable("the log has no leader".into()));
    service.start_node_with_connection(0, connection.clone()).await;
    wait_until(|| requests.get_count() >= 30).await;
    assert_eq!(list_runs(&service.locate_directory(0)), paths);
    requests.open();
    service.wait_for_state(0, NodeState::Failed).await;
    assert_eq!(list_runs(&service.locate_directory(0)), paths);
}

#[tokio::test]
async fn a_node_that_restarts_in_the_grace_period_adopts_the_horizon() {
    let mut service = Service::start(|spec| {
        spec.copy_count = 1;
        spec.settings.max_staleness = Duration::from_secs(1);
    })
    .await;
    let horizon = service.write_pages(10);
    service.log.commit_retention(&Retention { horizon, pins: Vec::new() });
    service.stop_node(0).await;
    service.start_node(0).await;
    wait_until(|| service.get_metric(0, "horizon_lsn") == horizon.0).await;
}
