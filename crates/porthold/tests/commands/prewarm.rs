//! Prewarm from a saved list, from a peer and from the primary.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use porthold_cluster::Cluster;

use crate::fixture::{Workspace, retry_until_ok, send_http_get, wait_until};

/// More than half of a cache, so that the compute counts as warm at once.
const HOT_PAGES: Range<u64> = 1000..1700;

/// Reads the pages `2 * index`. The gaps keep readahead out.
fn read_pages(workspace: &Workspace, name: &str, indexes: Range<u64>) {
    for chunk in Vec::from_iter(indexes).chunks(100) {
        let slices = String::from_iter(chunk.iter().map(|index| format!(" {} 0 8", 2 * index)));
        retry_until_ok(|| workspace.call(name, &format!("PAGE.READ{slices}")));
    }
}

/// Returns a metric of the current process of `name`, or `None` if it has no such metric.
fn get_metric(workspace: &Workspace, name: &str, metric: &str) -> Option<u64> {
    let (_, body) = send_http_get(&workspace.get_address(name, "admin_address"), "/status", None);
    let status: serde_json::Value = serde_json::from_str(&body).unwrap();
    status["metrics"][metric].as_f64().map(|value| value as u64)
}

fn wait_for_prewarm(workspace: &Workspace, name: &str) {
    workspace.wait_until_running("");
    wait_until(|| get_metric(workspace, name, "prewarm_loaded_lists_total") > Some(0));
}

#[track_caller]
fn assert_hits(workspace: &Workspace, name: &str, indexes: Range<u64>) {
    let miss_count = get_metric(workspace, name, "cache_misses_total");
    read_pages(workspace, name, indexes);
    assert_eq!(get_metric(workspace, name, "cache_misses_total"), miss_count);
}

#[test]
fn cold_restart_keeps_the_memory_of_the_cache_and_none_of_its_pages() {
    let workspace = Workspace::start_cluster("--replicas 1");
    read_pages(&workspace, "replica-0", HOT_PAGES);
    let cluster = Cluster::open_local(workspace.locate("porthold-data")).unwrap();
    let (path, _) =
        cluster.locate_cache_files(&cluster.find_compute("replica-0").unwrap()).unwrap();
    let file = fs::File::open(path).unwrap();
    let block_count = file.metadata().unwrap().blocks();
    workspace.run("fault restart replica-0 --cold");
    read_pages(&workspace, "replica-0", 1000..1010);
    assert!(get_metric(&workspace, "replica-0", "cache_fetches_total") >= Some(10));
    let metadata = file.metadata().unwrap();
    assert!(metadata.nlink() == 1 && metadata.blocks() >= block_count, "{metadata:?}");
}

#[test]
fn cold_replica_loads_its_own_list_or_else_that_of_a_warm_peer() {
    let workspace = Workspace::start_cluster("--replicas 3 --set peer_reads=false");
    workspace.commit_addition("primary", 2 * HOT_PAGES.start, 5);
    read_pages(&workspace, "replica-1", HOT_PAGES);
    workspace.run("fault restart replica-0 replica-2 --cold");
    wait_for_prewarm(&workspace, "replica-0");
    assert_hits(&workspace, "replica-0", HOT_PAGES);
    assert_eq!(workspace.read_number("replica-0", 2 * HOT_PAGES.start), 5);

    // `down` frees the shared memory, so only the saved lists remain.
    workspace.run("down");
    let path = workspace.locate("porthold-data/replica-1/data/hot-pages");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    workspace.run("up --detach");
    wait_for_prewarm(&workspace, "replica-0");
    assert_hits(&workspace, "replica-0", HOT_PAGES);
    wait_until(|| get_metric(&workspace, "replica-1", "prewarm_invalid_lists_total") == Some(1));
    assert_eq!(workspace.read_number("replica-1", 2 * HOT_PAGES.start), 5);
}

#[test]
fn candidate_with_a_full_cache_loads_the_pages_that_the_primary_reuses() {
    let workspace = Workspace::start_cluster("--replicas 1 --candidates 1");
    let reused_pages = 10_000..10_100;
    read_pages(&workspace, "replica-0", 0..1200);
    for indexes in [reused_pages.clone(), HOT_PAGES, reused_pages.clone()] {
        read_pages(&workspace, "primary", indexes);
    }
    wait_until(|| {
        get_metric(&workspace, "replica-0", "cache_prewarm_loads_total") >= Some(100)
            && get_metric(&workspace, "replica-0", "prewarm_pending_pages") == Some(0)
    });
    assert_hits(&workspace, "replica-0", reused_pages);
    assert!(get_metric(&workspace, "replica-0", "cache_prewarm_loads_total") < Some(200));
}

#[test]
fn replaced_primary_loads_the_pages_of_a_successor_that_was_added_later() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1");
    workspace.run("add-replica --candidate");
    workspace.run("promote replica-0");
    read_pages(&workspace, "replica-0", HOT_PAGES);
    wait_until(|| get_metric(&workspace, "primary", "cache_prewarm_loads_total") > Some(0));
}

#[test]
fn saves_no_list_when_prewarm_is_off() {
    let workspace = Workspace::start_cluster("--replicas 1 --set prewarm=false");
    read_pages(&workspace, "replica-0", HOT_PAGES);
    assert_eq!(get_metric(&workspace, "replica-0", "prewarm_loaded_lists_total"), None);
    workspace.run("down");
    assert!(!workspace.locate("porthold-data/replica-0/data/hot-pages").exists());
}
