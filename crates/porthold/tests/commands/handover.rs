//! The fleet's cache while replicas stop, join and die.

use std::collections::BTreeMap;

use porthold_core::PageId;
use porthold_routing::ownership::Ownership;

use crate::fixture::{Workspace, retry_until_ok, send_http_get, wait_until};

/// One page in each of this many extents. One cache holds them.
const PAGE_COUNT: u64 = 600;
/// Peers are used only if they are nearer than the page service.
const FETCH_DELAY: &str = "--fetch-delay 100ms";
const HANDED_OVER_METRIC: &str =
    r#"cache_copy_reads_total{source="previous_owner",outcome="used"}"#;

fn list_pages(page_count: u64) -> impl Iterator<Item = PageId> {
    (0..page_count).map(|number| PageId(1000 * number))
}

/// Returns the sum of each metric over the running replicas `names`.
fn sum_metrics(workspace: &Workspace, names: &[&str]) -> BTreeMap<String, f64> {
    let mut sums = BTreeMap::new();
    for name in names {
        let address = workspace.get_address(name, "admin_address");
        let status: serde_json::Value =
            serde_json::from_str(&send_http_get(&address, "/status", None).1).unwrap();
        for (metric, value) in status["metrics"].as_object().unwrap() {
            *sums.entry(metric.clone()).or_default() += value.as_f64().unwrap();
        }
    }
    sums
}

/// Waits until `names` are the owners for each of them, and have no pages to take over.
fn wait_until_settled(workspace: &Workspace, names: &[&str]) {
    wait_until(|| {
        let sums = sum_metrics(workspace, names);
        sums["fleet_owners"] == names.len().pow(2) as f64
            && sums["handover_is_warming"] + sums["handover_pending_pages"] == 0.0
    });
}

/// Reads each page on its owner among `names`, and returns the number of misses.
fn count_owner_misses(workspace: &Workspace, names: &[&str]) -> f64 {
    count_owner_misses_of(PAGE_COUNT, workspace, names)
}

fn count_owner_misses_of(page_count: u64, workspace: &Workspace, names: &[&str]) -> f64 {
    let miss_count = sum_metrics(workspace, names)["cache_misses_total"];
    let ownership = Ownership::new(names);
    for (index, name) in names.iter().enumerate() {
        let pages = list_pages(page_count)
            .filter(|&page| ownership.find_owner(page, |_| true) == Some(index));
        let slices = String::from_iter(pages.map(|page| format!(" {page} 0 8")));
        retry_until_ok(|| workspace.call(name, &format!("PAGE.READ TIMEOUT 9000{slices}")));
    }
    sum_metrics(workspace, names)["cache_misses_total"] - miss_count
}

/// Starts three replicas, each with the pages that it owns.
fn start_warm_fleet(options: &str) -> Workspace {
    let workspace =
        Workspace::start_cluster(&format!("--replicas 3 --set prewarm=false {options}"));
    let names = ["replica-0", "replica-1", "replica-2"];
    wait_until_settled(&workspace, &names);
    assert!(count_owner_misses(&workspace, &names) >= PAGE_COUNT as f64);
    workspace
}

#[test]
fn next_owners_take_over_every_page_when_replicas_are_replaced_added_and_removed() {
    let workspace = start_warm_fleet(FETCH_DELAY);
    workspace.commit_addition("primary", 7000, 5);
    let steps: [(&str, &[&str]); 4] = [
        ("fault replace replica-0", &["replica-0", "replica-1", "replica-2"]),
        ("fault replace replica-1 replica-2", &["replica-0", "replica-1", "replica-2"]),
        ("add-replica", &["replica-0", "replica-1", "replica-2", "replica-3"]),
        ("remove-replica replica-0", &["replica-1", "replica-2", "replica-3"]),
    ];
    for (command, names) in steps {
        workspace.run(command);
        wait_until_settled(&workspace, names);
        assert_eq!(count_owner_misses(&workspace, names), 0.0, "after {command}");
    }
    for name in steps[3].1 {
        assert_eq!(workspace.read_number(name, 7000), 5);
    }
    assert!(sum_metrics(&workspace, steps[3].1)[HANDED_OVER_METRIC] > 0.0);
}

#[test]
fn pages_that_a_replica_has_handed_back_do_not_displace_its_own() {
    // A cache holds a third of the pages, but not its quarter and a third of each other quarter.
    let page_count = 2300;
    let workspace =
        Workspace::start_cluster(&format!("--replicas 4 --set prewarm=false {FETCH_DELAY}"));
    let names = ["replica-0", "replica-1", "replica-2", "replica-3"];
    wait_until_settled(&workspace, &names);
    count_owner_misses_of(page_count, &workspace, &names);
    for name in &names[..3] {
        workspace.run(&format!("fault replace {name}"));
        wait_until_settled(&workspace, &names);
    }
    assert_eq!(count_owner_misses_of(page_count, &workspace, &names), 0.0);
}

#[test]
fn successors_load_the_pages_of_dead_owners_before_any_read() {
    let workspace = start_warm_fleet(FETCH_DELAY);
    // The second list from now was computed after the reads.
    for name in ["replica-0", "replica-1", "replica-0", "replica-1"] {
        let count_bytes = || sum_metrics(&workspace, &[name])["handover_sent_list_bytes_total"];
        let byte_count = count_bytes();
        wait_until(|| count_bytes() > byte_count);
    }
    workspace.run("fault kill replica-0 replica-1");
    let names = ["replica-2"];
    wait_until(|| sum_metrics(&workspace, &names)["cache_fetches_total"] >= PAGE_COUNT as f64);
    wait_until_settled(&workspace, &names);
    assert_eq!(count_owner_misses(&workspace, &names), 0.0);
}

#[test]
fn stopping_replica_is_not_ready_but_serves_until_the_handover_timeout() {
    // A handover of 200 pages takes five rounds, from either source.
    let workspace =
        start_warm_fleet("--fetch-delay 900ms --peer-delay 700ms --set handover_timeout=2s");
    let admin_address = workspace.get_address("replica-1", "admin_address");
    let mut stop = workspace.spawn("fault stop replica-1");
    wait_until(|| send_http_get(&admin_address, "/ready", None).0 == 503);
    let error = workspace.call("replica-1", "PING").unwrap_err();
    assert!(error.starts_with("LOADING") && error.contains("shutting down"), "{error}");
    workspace.call("replica-1", "PAGE.READ TIMEOUT 5000 0 0 0").unwrap();
    assert!(stop.0.wait().unwrap().success());
    let log =
        std::fs::read_to_string(workspace.locate("porthold-data/logs/replica-1.log")).unwrap();
    assert!(log.contains("will fetch the remaining pages"), "{log}");
}

#[test]
fn stopping_replica_refuses_promotion_and_the_primary_keeps_its_role() {
    // Neither the previous owner nor the page service sends a page, so the handover stays open.
    let workspace = Workspace::start_cluster(
        "--replicas 2 --fetch-delay 100ms --peer-delay 10s --set handover_timeout=60s",
    );
    let names = ["replica-0", "replica-1"];
    wait_until_settled(&workspace, &names);
    count_owner_misses(&workspace, &names);
    workspace.run("fault pause page-0 page-1");
    let admin_address = workspace.get_address("replica-1", "admin_address");
    let _stop = workspace.spawn("fault stop replica-1");
    wait_until(|| send_http_get(&admin_address, "/ready", None).0 == 503);
    workspace.assert_refused("promote replica-1", "cannot promote replica-1: it is shutting down");
    workspace.run("fault kill replica-1");
    workspace.run("fault resume");
    workspace.commit_addition("primary", 7000, 5);
}

#[test]
fn replica_without_peer_reads_owns_no_pages_and_delays_no_shutdown() {
    let workspace = start_warm_fleet(&format!("{FETCH_DELAY} --set handover_timeout=20s"));
    // A running node does not reload its settings, so only replica-2 gets this one.
    let path = workspace.locate("porthold-data/cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    assert!(text.contains("prewarm = false") && !text.contains("peer_reads"), "{text}");
    std::fs::write(&path, text.replace("prewarm = false", "prewarm = false\npeer_reads = false"))
        .unwrap();
    workspace.run("fault replace replica-2");
    retry_until_ok(|| workspace.call("replica-2", "PING"));
    wait_until(|| sum_metrics(&workspace, &["replica-2"])["fleet_owners"] >= 2.0);

    workspace.run("fault stop replica-1");

    let log =
        std::fs::read_to_string(workspace.locate("porthold-data/logs/replica-1.log")).unwrap();
    assert!(!log.contains("will fetch the remaining pages"), "{log}");
    wait_until_settled(&workspace, &["replica-0"]);
    assert_eq!(count_owner_misses(&workspace, &["replica-0"]), 0.0);
}

#[test]
fn successor_with_a_smaller_cache_gets_a_list_of_that_size_and_loads_it() {
    let workspace =
        Workspace::start_cluster(&format!("--replicas 2 --set prewarm=false {FETCH_DELAY}"));
    let names = ["replica-0", "replica-1"];
    wait_until_settled(&workspace, &names);
    workspace.call("replica-1", "CACHE.RESIZE 1MiB").unwrap();
    let ownership = Ownership::new(names);
    let pages = list_pages(1600).filter(|&page| ownership.find_owner(page, |_| true) == Some(0));
    let slices = String::from_iter(pages.map(|page| format!(" {page} 0 8")));
    retry_until_ok(|| workspace.call("replica-0", &format!("PAGE.READ TIMEOUT 9000{slices}")));

    let count_bytes = || sum_metrics(&workspace, &names[..1])["handover_sent_list_bytes_total"];
    let measure_next_list = || {
        let byte_count = count_bytes();
        wait_until(|| count_bytes() > byte_count);
        count_bytes() - byte_count
    };
    // This list may have been computed before the reads.
    measure_next_list();
    // 1 MiB holds under 128 pages, and each takes at most 4 bytes. All 800 take over 1,600 bytes.
    wait_until(|| measure_next_list() < 600.0);

    workspace.run("fault stop replica-0");
    assert!(sum_metrics(&workspace, &names[1..])[HANDED_OVER_METRIC] > 0.0);
}

#[test]
fn prewarm_loads_few_pages_that_other_replicas_own() {
    let workspace =
        Workspace::start_cluster(&format!("--replicas 2 --set warm_restart=false {FETCH_DELAY}"));
    let names = ["replica-0", "replica-1"];
    wait_until_settled(&workspace, &names);
    // As if it owned them all, so its saved list has every page.
    count_owner_misses(&workspace, &names[..1]);
    workspace.run("fault stop replica-0");
    workspace.run("fault start replica-0");
    workspace.wait_until_running("");
    wait_until(|| sum_metrics(&workspace, &names[..1])["prewarm_loaded_lists_total"] > 0.0);
    let ownership = Ownership::new(names);
    let owned_count = list_pages(PAGE_COUNT)
        .filter(|&page| ownership.find_owner(page, |_| true) == Some(0))
        .count();
    let copy_count =
        sum_metrics(&workspace, &names[..1])["cache_prewarm_loads_total"] - owned_count as f64;
    // An eighth of the cache, which has under 1,024 frames.
    assert!((100.0..128.0).contains(&copy_count), "copy_count={copy_count}");
}
