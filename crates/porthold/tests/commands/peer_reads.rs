//! Replicas that read each other's caches, as real processes.

use porthold_core::PageId;
use porthold_routing::ownership::Ownership;

use crate::fixture::{Workspace, send_http_get, wait_until};

const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];
/// A busy machine then stalls no peer for as long as a hedge delay.
const CLUSTER: &str = "--replicas 3 --set prewarm=false --fetch-delay 200ms --peer-delay 1ms";

/// Returns pages in different extents that `REPLICAS[owner_index]` owns.
fn list_owned_pages(owner_index: usize) -> impl Iterator<Item = u64> {
    let ownership = Ownership::new(REPLICAS);
    let is_owned =
        move |page: &u64| ownership.find_owner(PageId(*page), |_| true) == Some(owner_index);
    (1..).map(|number| 1000 * number).filter(is_owned)
}

fn get_metric(workspace: &Workspace, name: &str, metric: &str) -> Option<f64> {
    let (_, body) = send_http_get(&workspace.get_address(name, "admin_address"), "/status", None);
    serde_json::from_str::<serde_json::Value>(&body).unwrap()["metrics"][metric].as_f64()
}

fn start_fleet() -> Workspace {
    let workspace = Workspace::start_cluster(CLUSTER);
    for name in REPLICAS {
        wait_until(|| get_metric(&workspace, name, "fleet_owners") == Some(3.0));
        wait_until(|| get_metric(&workspace, name, "handover_is_warming") == Some(0.0));
    }
    workspace
}

#[test]
fn reads_a_committed_page_from_its_owner_and_without_it_once_that_is_paused() {
    let workspace = start_fleet();
    // The hedge delay follows the time of a replica's own fetches.
    let reads = list_owned_pages(1).take(64).map(|page| format!(" {page} 0 8"));
    workspace.call("replica-1", &format!("PAGE.READ{}", String::from_iter(reads))).unwrap();
    let pages = Vec::from_iter(list_owned_pages(0).take(2));
    for &page in &pages {
        workspace.commit_addition("primary", page, 25);
        assert_eq!(workspace.read_number("replica-0", page), 25);
    }
    let explanation = workspace.run(&format!("explain replica-1 {}", pages[0]));
    assert!(explanation.contains("source peer"), "{explanation}");

    assert_eq!(workspace.read_number("replica-1", pages[0]), 25);

    assert_eq!(get_metric(&workspace, "replica-1", "cache_fetches_total"), Some(64.0));
    assert_eq!(get_metric(&workspace, "replica-0", "peer_served_hits_total"), Some(1.0));
    assert!(
        get_metric(&workspace, "replica-0", "peer_injected_delay_p50_seconds") >= Some(0.000_95)
    );

    workspace.run("fault pause replica-0");
    assert_eq!(workspace.read_number("replica-1", pages[1]), 25);
}

#[test]
fn asks_no_peer_when_peer_reads_is_off() {
    let workspace = Workspace::start_cluster(&format!("{CLUSTER} --set peer_reads=false"));
    workspace.wait_until_running("");

    workspace.read_number("replica-1", list_owned_pages(0).next().unwrap());

    assert_eq!(get_metric(&workspace, "replica-0", "cache_fetches_total"), Some(0.0));
    assert_eq!(get_metric(&workspace, "replica-1", "cache_fetches_total"), Some(1.0));
    assert_eq!(get_metric(&workspace, "replica-1", "fleet_owners"), Some(0.0));
}
