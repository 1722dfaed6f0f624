//! Computes with an SSD tier, as real processes.

use std::time::Duration;

use porthold_core::metrics::Registry;
use porthold_embed::{BlockingCompute, ClusterHandle, OpenMode, PageId, Position};
use porthold_routing::ownership::Ownership;
use tempfile::TempDir;

use crate::fixture::{Workspace, retry_until_ok, wait_until};
use crate::restored_history::{CORE_NODES, DATA, copy_disks, fetch_status};

const ACCOUNT: u64 = 7;

/// Starts a cluster whose tiers are in the returned directory, and whose memory is tiny, and lost in a restart.
fn start_cluster(replica_count: usize) -> (Workspace, TempDir) {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let workspace = Workspace::new();
    workspace.run(&format!(
        "up --detach --log-memory 8MiB --replicas {replica_count} --cache-size 64KiB --set prewarm=false --set warm_restart=false \
         --set ssd_cache_size=16MiB --set ssd_cache_directory={}",
        directory.path().display()
    ));
    (workspace, directory)
}

fn get_metric(workspace: &Workspace, name: &str, metric: &str) -> f64 {
    fetch_status(workspace, name)["metrics"][metric].as_f64().unwrap_or(-1.0)
}

/// Reads `page` on the node `name`, and waits until its tier has it.
fn store_page(workspace: &Workspace, name: &str, page: u64) {
    wait_until(|| get_metric(workspace, name, "ssd_serving") == 1.0);
    workspace.read_number(name, page);
    wait_until(|| get_metric(workspace, name, "ssd_pages") == 1.0);
}

/// Kills the node `name` once its tier has written an image, a block of the journal and the superblock.
fn kill_after_writes(workspace: &Workspace, name: &str) {
    wait_until(|| get_metric(workspace, name, "ssd_written_bytes_total") >= 20_480.0);
    std::thread::sleep(Duration::from_secs(2));
    workspace.run(&format!("fault kill {name}"));
}

fn start_nodes(workspace: &Workspace, name: &str) {
    workspace.run("fault start");
    workspace.wait_until_running("");
    wait_until(|| get_metric(workspace, name, "ssd_serving") == 1.0);
}

#[test]
fn killed_replica_reads_from_its_ssd_a_page_that_changed_while_it_was_down() {
    let (workspace, _directory) = start_cluster(1);
    workspace.commit_addition("primary", ACCOUNT, 100);
    store_page(&workspace, "replica-0", ACCOUNT);
    workspace.commit_addition("primary", ACCOUNT, 20);
    kill_after_writes(&workspace, "replica-0");
    workspace.commit_addition("primary", ACCOUNT, 3);

    start_nodes(&workspace, "replica-0");

    let explanation = workspace.run(&format!("explain replica-0 {ACCOUNT}"));
    assert!(explanation.contains("source ssd"), "{explanation}");
    assert_eq!(workspace.read_number("replica-0", ACCOUNT), 123);
    assert_eq!(get_metric(&workspace, "replica-0", "ssd_reads_total"), 1.0);
    assert_eq!(get_metric(&workspace, "replica-0", "ssd_failed_reads_total"), 0.0);
}

#[test]
fn drops_a_tier_whose_history_a_restore_of_every_directory_lost() {
    let (workspace, _directory) = start_cluster(1);
    let all_nodes = format!("{CORE_NODES} replica-0");
    workspace.commit_addition("primary", ACCOUNT, 100);
    workspace.run("fault kill *");
    copy_disks(&workspace, &all_nodes, DATA, "old");
    start_nodes(&workspace, "replica-0");
    let lost_lsn = workspace.commit_addition("primary", ACCOUNT, 900);
    store_page(&workspace, "replica-0", ACCOUNT);
    kill_after_writes(&workspace, "replica-0");
    workspace.run("fault kill *");
    copy_disks(&workspace, &all_nodes, "old", DATA);
    workspace.run(&format!("fault start {CORE_NODES}"));
    while workspace.commit_addition("primary", 5000, 1) < lost_lsn + 2000 {}

    start_nodes(&workspace, "replica-0");

    assert_eq!(workspace.read_number("replica-0", ACCOUNT), 100);
    assert_eq!(get_metric(&workspace, "replica-0", "ssd_recovered_pages_total"), 1.0);
    assert_eq!(get_metric(&workspace, "replica-0", "ssd_clears_total"), 1.0);
}

#[test]
fn only_the_owner_stores_a_page_and_it_serves_its_peer_from_the_ssd() {
    const REPLICAS: [&str; 2] = ["replica-0", "replica-1"];
    let (workspace, _directory) = start_cluster(2);
    let ownership = Ownership::new(REPLICAS);
    let is_owned = |page: &u64| ownership.find_owner(PageId(*page), |_| true) == Some(0);
    let pages = Vec::from_iter((1..).map(|number| 1000 * number).filter(is_owned).take(200));
    let reads = String::from_iter(pages.iter().map(|page| format!(" {page} 0 8")));
    for name in REPLICAS {
        wait_until(|| get_metric(&workspace, name, "fleet_owners") == 2.0);
    }
    wait_until(|| get_metric(&workspace, "replica-0", "ssd_serving") == 1.0);
    workspace.call("replica-0", &format!("PAGE.READ{reads}")).unwrap();
    wait_until(|| get_metric(&workspace, "replica-0", "ssd_pages") == 200.0);

    // The owner may be bypassed at first, or answer too late on a busy machine.
    let is_served_from_ssd = pages.iter().any(|&page| {
        let get_counts = || {
            let used = r#"cache_copy_reads_total{source="peer",outcome="used"}"#;
            [("replica-0", "ssd_reads_total"), ("replica-1", used)]
                .map(|(name, metric)| get_metric(&workspace, name, metric))
        };
        workspace.commit_addition("primary", page, 25);
        let old_counts = get_counts();
        assert_eq!(workspace.read_number("replica-1", page), 25);
        get_counts() == old_counts.map(|count| count + 1.0)
    });

    assert!(is_served_from_ssd);
    std::thread::sleep(Duration::from_millis(100));
    let [admitted_count, fetch_count] = ["ssd_admitted_pages_total", "cache_fetches_total"]
        .map(|metric| get_metric(&workspace, "replica-1", metric));
    assert!(
        admitted_count <= fetch_count,
        "admitted_count={admitted_count} fetch_count={fetch_count}"
    );
}

#[test]
fn embedded_compute_finds_the_pages_of_one_that_was_shut_down() {
    let (workspace, _directory) = start_cluster(0);
    workspace.commit_addition("primary", ACCOUNT, 100);
    let cluster = ClusterHandle::load(workspace.locate(DATA)).unwrap();
    let get_metric = |compute: &BlockingCompute, name: &str| {
        let mut metrics = Registry::new();
        compute.compute().collect_metrics(&mut metrics);
        metrics[name]
    };
    let open_and_read = || {
        let compute = retry_until_ok(|| {
            cluster.clone().open_blocking(OpenMode::Replica).map_err(|it| it.to_string())
        });
        wait_until(|| get_metric(&compute, "ssd_serving") == 1.0);
        let mut bytes = [0; 8];
        compute.snapshot(Position::Latest).unwrap().read(PageId(ACCOUNT), 0, &mut bytes).unwrap();
        compute.shut_down();
        (i64::from_le_bytes(bytes), get_metric(&compute, "ssd_reads_total"))
    };
    assert_eq!(open_and_read(), (100, 0.0));

    workspace.commit_addition("primary", ACCOUNT, 1);

    assert_eq!(open_and_read(), (101, 1.0));
}
