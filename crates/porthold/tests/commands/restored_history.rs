//! Disks that go back in time, while something else remembers the lost history (invariant 12).

use std::fs;
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use porthold_embed::{ClusterHandle, OpenMode};
use serde_json::Value;

use crate::fixture::{Workspace, parse_slice, retry_until_ok, send_http_get, wait_until};

pub const DATA: &str = "porthold-data";
const ACCOUNT: u64 = 7;
pub const LOG_NODES: &str = "log-0 log-1 log-2";
/// Every node but the replica.
pub const CORE_NODES: &str = "log-0 log-1 log-2 page-0 page-1 primary";

/// Replaces the directories of the stopped nodes `names` in `destination` with those in `source`.
pub fn copy_disks(workspace: &Workspace, names: &str, source: &str, destination: &str) {
    for name in names.split(' ') {
        let [source, destination] =
            [source, destination].map(|root| workspace.locate(root).join(name));
        fs::create_dir_all(&destination).unwrap();
        fs::remove_dir_all(&destination).unwrap();
        assert!(
            Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success()
        );
    }
}

/// Starts a cluster, copies every directory to `old` at a balance of 100, and then adds 900.
/// Returns the LSN of that commit too.
fn start_history_to_lose(replica_count: usize) -> (Workspace, u64) {
    let workspace = Workspace::start_cluster(&format!("--replicas {replica_count}"));
    workspace.commit_addition("primary", ACCOUNT, 100);
    workspace.run("fault kill *");
    for node in workspace.list_nodes("") {
        copy_disks(&workspace, node["name"].as_str().unwrap(), DATA, "old");
    }
    workspace.run("fault start");
    let lsn = workspace.commit_addition("primary", ACCOUNT, 900);
    workspace.wait_until_running("");
    (workspace, lsn)
}

/// Returns the node's own status, whose `state` ignores isolation, once its admin port is open.
pub fn fetch_status(workspace: &Workspace, name: &str) -> Value {
    let address = workspace.get_address(name, "admin_address");
    // `porthold status` shows nothing of a node that has an earlier incarnation.
    wait_until(|| TcpStream::connect(&address).is_ok());
    let (_, body) = send_http_get(&address, "/status", None);
    serde_json::from_str(&body).unwrap()
}

fn is_serving(workspace: &Workspace, name: &str) -> bool {
    fetch_status(workspace, name)["state"] == "running"
}

/// Waits until both page nodes serve, and have `lsn` in their runs.
fn wait_for_runs(workspace: &Workspace, lsn: u64) {
    for name in ["page-0", "page-1"] {
        let get_lsn = || fetch_status(workspace, name)["metrics"]["durable_lsn"].as_f64().unwrap();
        wait_until(|| is_serving(workspace, name) && get_lsn() >= lsn as f64);
    }
}

/// Commits to another page until the log is at least `lsn` long.
fn extend_log(workspace: &Workspace, lsn: u64) {
    while workspace.get_lsn("primary") < lsn {
        workspace.commit_addition("primary", 5000, 1);
    }
}

/// Caches the balance of 1000 on the replica, kills every node, and returns the replica's LSN.
fn save_replica_cache(workspace: &Workspace) -> u64 {
    assert_eq!(workspace.read_number("replica-0", ACCOUNT), 1000);
    let lsn = workspace.get_lsn("replica-0");
    workspace.run("fault kill *");
    lsn
}

/// Asserts that the replica neither reads nor, once promoted, spends the lost 900.
fn assert_replica_has_no_lost_deposit(workspace: &Workspace) {
    let balances = ["primary", "replica-0"].map(|name| workspace.read_number(name, ACCOUNT));
    workspace.run(&format!("promote replica-0 --cluster {DATA}/cluster.toml"));
    let payment =
        format!("TXN.COMMIT a TIMEOUT 60000 CHECKMIN {ACCOUNT} 0 1000 ADD {ACCOUNT} 0 -1000");
    let reply = workspace.call("replica-0", &payment);
    let is_refused = reply.as_ref().is_err_and(|error| error.starts_with("CONFLICT"));
    assert!(balances == [100; 2] && is_refused, "balances={balances:?} payment={reply:?}");
}

#[test]
fn drops_a_saved_cache_after_a_restore_of_every_directory() {
    let (workspace, _) = start_history_to_lose(1);
    let lsn = save_replica_cache(&workspace);
    copy_disks(&workspace, &format!("{CORE_NODES} replica-0"), "old", DATA);
    workspace.run(&format!("fault start {CORE_NODES}"));
    for _ in 0..5 {
        workspace.commit_addition("primary", 5000, 1);
    }
    extend_log(&workspace, lsn);
    workspace.run("fault start replica-0");
    assert_replica_has_no_lost_deposit(&workspace);
}

#[test]
fn drops_a_saved_cache_after_the_database_is_created_again() {
    let (workspace, _) = start_history_to_lose(1);
    let lsn = save_replica_cache(&workspace);
    for name in CORE_NODES.split(' ').chain(["replica-0"]) {
        fs::remove_dir_all(workspace.locate(DATA).join(name)).unwrap();
    }
    let create_node =
        |name| workspace.spawn(&format!("node --cluster {DATA}/cluster.toml {name} --create"));
    let _nodes = Vec::from_iter(CORE_NODES.split(' ').map(create_node));
    workspace.commit_addition("primary", ACCOUNT, 100);
    extend_log(&workspace, lsn);
    let _replica = create_node("replica-0");
    assert_replica_has_no_lost_deposit(&workspace);
}

#[test]
fn fails_a_page_node_whose_runs_are_of_another_history() {
    let (workspace, lsn) = start_history_to_lose(0);
    wait_for_runs(&workspace, lsn);
    workspace.run("fault kill *");
    copy_disks(&workspace, "page-0", DATA, "lost");
    let _ = fs::remove_file(workspace.locate("lost/page-0/data/last-record"));
    copy_disks(&workspace, CORE_NODES, "old", DATA);
    workspace.run("fault start");
    workspace.wait_until_running("");
    extend_log(&workspace, lsn);
    wait_for_runs(&workspace, lsn);

    // The other copy serves, at the same LSN, and the log does not answer.
    workspace.run(&format!("fault pause {LOG_NODES}"));
    workspace.run("fault kill page-0");
    copy_disks(&workspace, "page-0", "lost", DATA);
    workspace.run("fault start page-0");
    let get_state = || {
        let state = fetch_status(&workspace, "page-0")["state"].take();
        assert_ne!(state, "running");
        state
    };
    wait_until(|| get_state() == "loading");
    let start = Instant::now();
    wait_until(|| get_state() == "loading" && start.elapsed() > Duration::from_secs(2));
    workspace.run("fault resume");
    wait_until(|| get_state() == "failed");

    assert_eq!(workspace.read_number("primary", ACCOUNT), 100);
    workspace.run("fault kill page-1");
    workspace.run("fault wipe-cache primary");
    let reply = workspace.call("primary", &format!("PAGE.READ FORMAT I64 {ACCOUNT} 0 8"));
    assert!(reply.is_err(), "{reply:?}");
}

#[test]
fn serves_runs_that_the_other_copy_proves_while_the_log_is_paused() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let lsn = workspace.commit_addition("primary", ACCOUNT, 100);
    wait_for_runs(&workspace, lsn);
    workspace.run(&format!("fault pause {LOG_NODES}"));
    workspace.run("fault restart page-0");
    wait_until(|| is_serving(&workspace, "page-0"));
}

#[test]
fn rejects_pages_of_a_restored_history_before_it_hears_from_the_log() {
    let (workspace, lsn) = start_history_to_lose(1);
    let read = format!("PAGE.READ AT {lsn} TIMEOUT 3000 FORMAT I64 {ACCOUNT} 0 8");
    assert_eq!(parse_slice(&retry_until_ok(|| workspace.call("replica-0", &read))), 1000);
    workspace.run("fault wipe-cache replica-0");
    workspace.run("fault pause replica-0");
    workspace.run(&format!("fault kill {CORE_NODES}"));
    copy_disks(&workspace, CORE_NODES, "old", DATA);
    workspace.run(&format!("fault start {CORE_NODES}"));
    workspace.commit_addition("primary", ACCOUNT, 5);
    extend_log(&workspace, lsn);
    wait_for_runs(&workspace, lsn);
    workspace.run(&format!("fault kill {LOG_NODES} primary"));
    workspace.run("fault resume");

    let reply = workspace.call("replica-0", &read);
    assert!(reply.as_ref().is_err_and(|error| error.starts_with("TIMEOUT")), "{reply:?}");
    assert!(is_serving(&workspace, "page-0"));
}

/// Starts the log nodes and a primary that remembers nothing, and asserts that no commit is
/// acknowledged in the 6 s for which the page nodes are late.
fn assert_no_commit_without_page_nodes(workspace: &Workspace) {
    workspace.run(&format!("fault start {LOG_NODES}"));
    workspace.run("fault start primary --cold");
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(6) {
        let reply = workspace.call("primary", "TXN.COMMIT early WRITE 9 0 x");
        assert!(reply.is_err(), "after {:?}: {reply:?}", start.elapsed());
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn acknowledges_no_commit_on_old_log_disks_while_the_page_nodes_are_late() {
    let (workspace, lsn) = start_history_to_lose(0);
    wait_for_runs(&workspace, lsn);
    workspace.run("fault kill *");
    copy_disks(&workspace, LOG_NODES, DATA, "current");
    copy_disks(&workspace, LOG_NODES, "old", DATA);
    assert_no_commit_without_page_nodes(&workspace);

    workspace.run("fault start");
    let refusal = "the log has lost committed records";
    wait_until(|| {
        let paths = LOG_NODES.split(' ').map(|name| format!("{DATA}/logs/{name}.log"));
        paths
            .map(|path| fs::read_to_string(workspace.locate(&path)).unwrap())
            .any(|text| text.contains(refusal))
    });
    assert!(workspace.call("primary", "TXN.COMMIT early WRITE 9 0 x").is_err());
    workspace.run("fault kill *");
    copy_disks(&workspace, LOG_NODES, "current", DATA);
    workspace.run("fault start");
    assert_eq!([ACCOUNT, 9].map(|page| workspace.read_number("primary", page)), [1000, 0]);
}

#[test]
fn commits_without_page_nodes_only_after_skip_page_nodes() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let lsn = workspace.commit_addition("primary", ACCOUNT, 100);
    workspace.run("fault kill *");
    assert_no_commit_without_page_nodes(&workspace);
    wait_until(|| {
        LOG_NODES.split(' ').all(|name| fetch_status(&workspace, name)["state"] == "loading")
    });

    workspace.run("skip-page-nodes");
    let reply = retry_until_ok(|| workspace.call("primary", "TXN.COMMIT late WRITE 8 0 x"));
    assert!(reply.as_u64().unwrap() > lsn);
    workspace.run("fault start");
    assert_eq!([ACCOUNT, 8].map(|page| workspace.read_number("primary", page)), [100, b'x'.into()]);
}

/// Returns a read at the lost `lsn`, which each of `replicas` has cached.
fn cache_lost_balance(workspace: &Workspace, replicas: &[&str], lsn: u64) -> String {
    let read = format!("PAGE.READ AT {lsn} TIMEOUT 3000 FORMAT I64 {ACCOUNT} 0 8");
    for name in replicas {
        assert_eq!(parse_slice(&retry_until_ok(|| workspace.call(name, &read))), 1000);
    }
    read
}

fn wait_until_stopped(workspace: &Workspace, name: &str, read: &str) {
    retry_until_ok(|| match workspace.call(name, read) {
        Err(error) if error.contains("has stopped") && error.contains("another history") => Ok(()),
        reply => Err(format!("{name}: {reply:?}")),
    });
}

#[test]
fn stops_every_running_compute_that_finds_unmarked_old_disks() {
    let (workspace, lsn) = start_history_to_lose(2);
    let read = cache_lost_balance(&workspace, &["replica-0", "replica-1"], lsn);
    workspace.run("fault pause replica-0 replica-1");
    workspace.run(&format!("fault kill {CORE_NODES}"));
    copy_disks(&workspace, CORE_NODES, "old", DATA);
    workspace.run(&format!("fault start {CORE_NODES}"));
    workspace.commit_addition("primary", ACCOUNT, 5);
    extend_log(&workspace, lsn);

    workspace.run("fault resume replica-0");
    wait_until_stopped(&workspace, "replica-0", &read);
    let has_failed = |name: &&str| fetch_status(&workspace, name)["state"] == "failed";
    wait_until(|| LOG_NODES.split(' ').filter(has_failed).count() >= 2);
    workspace.run("fault resume replica-1");
    wait_until_stopped(&workspace, "replica-1", &read);
}

#[test]
fn keeps_the_log_running_when_old_nodes_return_from_above_a_marked_restore() {
    // Seven replicas use relays.
    let (workspace, _) = start_history_to_lose(7);
    let padding = format!("TXN.COMMIT padding WRITE 5000 0 {}", "x".repeat(8000));
    let lsn = workspace.call("primary", &padding).unwrap().as_u64().unwrap();
    let replicas = [0, 1, 2, 3, 4, 5, 6].map(|index| format!("replica-{index}"));
    let replicas = replicas.each_ref().map(String::as_str);
    let read = cache_lost_balance(&workspace, &replicas, lsn);
    let cluster = ClusterHandle::load(workspace.locate(DATA).join("cluster.toml")).unwrap();
    // The embedded compute runs only inside `block_on`.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let embedded = runtime.block_on(cluster.open(OpenMode::Replica)).unwrap();
    wait_for_runs(&workspace, lsn);
    let running = replicas[1..].join(" ");
    workspace.run(&format!("fault pause {running} page-1"));
    let restored = format!("{LOG_NODES} page-0");
    workspace.run(&format!("fault kill {restored} primary replica-0"));
    copy_disks(&workspace, &restored, "old", DATA);
    workspace.run(&format!("new-incarnation {DATA}/log-0 --above 1000"));
    workspace.run(&format!("mark-restored {DATA}/log-0 {DATA}/log-1 {DATA}/log-2"));
    workspace.run(&format!("fault start {restored}"));
    wait_until(|| is_serving(&workspace, "page-0"));

    workspace.run("fault start primary replica-0");
    workspace.run("fault resume");
    replicas[1..].iter().for_each(|name| wait_until_stopped(&workspace, name, &read));
    wait_until(|| {
        runtime.block_on(async { tokio::time::sleep(Duration::from_millis(500)).await });
        embedded.is_stopped()
    });
    wait_until(|| fetch_status(&workspace, "page-1")["state"] == "failed");
    assert!(workspace.commit_addition("primary", ACCOUNT, 5) < lsn);

    // The old copy reports its runs to the recovering log nodes, with no saved position.
    workspace.run("fault kill *");
    fs::remove_file(workspace.locate(DATA).join("page-1/data/last-record")).unwrap();
    workspace.run("fault start");
    wait_until(|| fetch_status(&workspace, "page-1")["state"] == "failed");
    assert_eq!(replicas.map(|name| workspace.read_number(name, ACCOUNT)), [105; 7]);
    wait_until(|| LOG_NODES.split(' ').all(|name| is_serving(&workspace, name)));
    let text = fs::read_to_string(workspace.locate(DATA).join("logs/page-1.log")).unwrap();
    assert!(text.contains("empty it to rebuild it"), "{text}");
}
