//! Commands refuse to overwrite or delete what cannot be replaced.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use porthold_core::PAGE_SIZE;

use crate::fixture::{SMALL_CACHE, Workspace, wait_until};

pub const SCENARIO: &str = "[cluster]\ncache_size = '8MiB'\nlog_memory = '8MiB'\n\
    [workload]\ngenerator = 'payments'\nconnections = 8\ntimeout = '60s'\n\
    commits_per_second = 50\nqueries_per_second = 50\nduration = '1s'\n";
const TLS_FILES: [&str; 4] = ["ca.crt", "ca.key", "node.crt", "node.key"];

/// Returns the contents of the regular files in `directory`.
fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

#[test]
fn refuses_to_import_a_file_that_is_not_a_backup_without_raw() {
    let workspace = Workspace::start_cluster("--replicas 0");
    workspace.commit_addition("primary", 0, 100);
    fs::write(workspace.locate("archive.tar"), vec![1; 5 * PAGE_SIZE]).unwrap();
    workspace.assert_refused("restore archive.tar", "--raw");
    workspace.assert_refused("import archive.tar --first-page 1", "--raw");
    workspace.assert_refused("import archive.tar --dir new", "--raw");
    assert!(!workspace.locate("new").exists());

    workspace.run("export backup");
    let backup = fs::File::options().write(true).open(workspace.locate("backup")).unwrap();
    backup.set_len(PAGE_SIZE as u64).unwrap();
    workspace.assert_refused("import backup --raw", "it is a backup");
    assert_eq!(workspace.read_number("primary", 0), 100);
}

#[test]
fn refuses_bench_on_a_database_that_is_not_disposable() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let lsn = workspace.commit_addition("primary", 7, 100);
    fs::write(workspace.locate("scenario.toml"), SCENARIO).unwrap();
    let bench = "bench scenario.toml --cluster porthold-data/cluster.toml";
    workspace.assert_refused(bench, "--disposable");
    let coordinator = TcpListener::bind("127.0.0.1:0").unwrap();
    let follower =
        format!("{bench} --share 1/2 --coordinator {}", coordinator.local_addr().unwrap());
    workspace.assert_refused(&follower, "--disposable");
    assert_eq!(workspace.get_lsn("primary"), lsn);

    workspace.run("down");
    workspace.assert_refused("up --detach --disposable", "only a new database");
    workspace.assert_refused(bench, "--disposable");
}

#[test]
fn refuses_filler_on_a_database_that_is_not_disposable() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let lsn = workspace.commit_addition("primary", 7, 100);
    workspace.assert_refused("fault lag --bytes 1MiB", "--disposable");
    assert_eq!(workspace.get_lsn("primary"), lsn);
    workspace.run("fault lag");
    workspace.run("fault lag --bytes 0B");
}

#[test]
fn keeps_the_disposable_mark_of_bench_and_init_but_not_through_a_backup() {
    let workspace = Workspace::new();
    fs::write(workspace.locate("scenario.toml"), SCENARIO).unwrap();
    workspace.run("bench scenario.toml --dir porthold-data");
    workspace.run("up --detach");
    workspace.run("fault lag --bytes 64KiB");
    workspace.run("fault lag --bytes 0B");
    workspace.run("export backup");
    workspace.run("import backup --dir restored");
    workspace.run(&format!("up --detach --dir restored --replicas 0 {SMALL_CACHE}"));
    workspace.assert_refused("fault --dir restored lag --bytes 64KiB", "--disposable");

    workspace.run("init --disposable");
    let text = fs::read_to_string(workspace.locate("cluster.toml")).unwrap();
    assert!(text.contains("disposable = true"), "{text}");
}

#[test]
fn refuses_to_replace_another_file_with_a_report() {
    let workspace = Workspace::new();
    fs::write(workspace.locate("scenario.toml"), SCENARIO).unwrap();
    fs::write(workspace.locate("accounts.json"), "{\"balance\": 100}").unwrap();
    fs::write(workspace.locate("index.html"), "<!DOCTYPE html><title>Bank</title>").unwrap();
    let files = read_files(&workspace.locate(""));
    for option in ["--json scenario.toml", "--json accounts.json", "--html index.html"] {
        workspace.assert_refused(&format!("bench scenario.toml {option}"), "is not a report");
    }
    assert_eq!(read_files(&workspace.locate("")), files);

    fs::write(workspace.locate("empty"), "").unwrap();
    for _ in 0..2 {
        workspace.run("bench scenario.toml --json empty --html report.html");
    }
}

#[test]
fn refuses_to_wipe_disks_past_the_failure_budget_without_force() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 2");
    workspace.commit_addition("primary", 7, 100);
    workspace.run("fault kill *");
    for nodes in ["*", "log-0 log-1", "page-0 page-1", "log-0 page-2 page-3"] {
        workspace.assert_refused(&format!("fault wipe-disk {nodes}"), "--force");
    }
    workspace.assert_refused("fault kill log-0 --force", "force applies to wipe-disk");

    // A stopped peer may be failed or damaged.
    workspace.assert_refused("fault wipe-disk log-0", "is not running");
    workspace.assert_refused("fault wipe-disk page-0", "is not running");
    workspace.run("fault start");
    workspace.wait_until_running("");
    workspace.run("fault kill log-0 page-0 page-2");

    // One log disk and one copy of each shard are within the budget, and so is a repetition.
    workspace.run("fault wipe-disk log-0 page-0 page-2");
    workspace.run("fault wipe-disk log-0");
    workspace.run("fault kill *");
    let assert_peers_refused = || {
        workspace.assert_refused("fault wipe-disk log-1", "log-0 is lost or rebuilding");
        workspace.assert_refused("fault wipe-disk page-1", "page-0 is lost or rebuilding");
    };
    assert_peers_refused();

    // Without their peers, the wiped nodes create their directories but cannot rebuild.
    workspace.run("fault start log-0 page-0");
    let is_loading = |name| workspace.get_node(name)["state"] == "loading";
    wait_until(|| is_loading("log-0") && is_loading("page-0"));
    assert_peers_refused();
    workspace.run("fault kill *");
    assert_peers_refused();

    workspace.run("fault start");
    workspace.wait_until_running("");
    workspace.run("fault kill log-1 page-1");
    workspace.run("fault wipe-disk log-1 page-1");
    workspace.run("fault kill *");
    workspace.run("fault start");
    assert_eq!(workspace.read_number("primary", 7), 100);

    workspace.run("fault kill *");
    workspace.run("fault wipe-disk * --force");
    assert!(!workspace.locate("porthold-data/log-2").exists());
}

#[test]
fn refuses_to_wipe_the_only_copy_of_a_shard_without_force() {
    let workspace = Workspace::start_cluster("--replicas 0 --copies 1");
    workspace.run("fault kill page-0");
    workspace.assert_refused("fault wipe-disk page-0", "the only copy of shard 0");
    assert!(workspace.locate("porthold-data/page-0").exists());
}

#[test]
fn refuses_to_wipe_a_disk_while_the_other_copy_has_failed() {
    let workspace = Workspace::start_cluster("--replicas 0");
    // A regular file at the path of its directory fails the node's next flush.
    let path = workspace.locate("porthold-data/page-1/data");
    fs::rename(&path, workspace.locate("moved")).unwrap();
    fs::write(&path, "").unwrap();
    workspace.commit_addition("primary", 7, 100);
    wait_until(|| workspace.get_node("page-1")["state"] == "failed");
    workspace.run("fault kill page-0");
    workspace.assert_refused("fault wipe-disk page-0", "page-1 is lost or rebuilding");
}

#[test]
fn refuses_to_replace_a_certificate_of_another_issuer() {
    // Each case lists the files that come from the other issuer, and those that are absent.
    let cases: [(&[&str], &[&str]); 6] = [
        (&["ca.crt", "node.crt", "node.key"], &[]),
        (&TLS_FILES, &[]),
        (&["ca.crt"], &[]),
        (&["node.crt", "node.key"], &[]),
        (&["node.crt", "node.key"], &["ca.crt", "ca.key"]),
        (&["node.key"], &["ca.crt", "ca.key", "node.crt"]),
    ];
    let other = Workspace::new();
    other.run("init --secure");
    other.run("credentials");
    for (foreign_files, absent_files) in cases {
        let workspace = Workspace::new();
        workspace.run("init --secure");
        workspace.run("credentials");
        let directory = workspace.locate("credentials");
        for name in foreign_files {
            fs::copy(other.locate("credentials").join(name), directory.join(name)).unwrap();
        }
        for name in absent_files.iter().chain(&["read-only.token"]) {
            fs::remove_file(directory.join(name)).unwrap();
        }
        let files = read_files(&directory);
        workspace.assert_refused("credentials", "cannot issue a certificate");
        assert_eq!(read_files(&directory), files, "{foreign_files:?}");
    }
}

#[test]
fn refuses_a_cold_start_in_a_directory_of_unrelated_files() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let paths = ["unrelated/data/ledger.csv", "porthold-data/replica-0/data/ledger.csv"];
    for path in paths.map(|path| workspace.locate(path)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "100").unwrap();
    }
    workspace.assert_refused("add-replica", "not a node's directory");
    workspace.run("down");
    workspace.assert_refused(
        "node --cluster porthold-data/cluster.toml primary --data-dir unrelated --cold",
        "not a node's directory",
    );
    assert!(paths.iter().all(|path| workspace.locate(path).exists()));
}

#[test]
fn resumes_an_interrupted_creation_without_deleting_a_disk() {
    let workspace = Workspace::start_cluster("--replicas 0");
    workspace.commit_addition("primary", 7, 100);
    workspace.run("down");
    // The marker outlives an interrupted `up` if `porthold node` then runs the database.
    fs::write(workspace.locate("porthold-data/creating"), "").unwrap();
    fs::remove_dir_all(workspace.locate("porthold-data/primary")).unwrap();
    workspace.run("up --detach");
    assert_eq!(workspace.read_number("primary", 7), 100);

    // A creation in which only one log node had started.
    let workspace = Workspace::new();
    let spec = porthold_config::ClusterSpec::default();
    let cluster = porthold_cluster::Cluster::create_local(workspace.locate("porthold-data"), &spec);
    workspace.reserve_ports();
    drop(cluster.unwrap());
    let node = workspace.spawn("node --cluster porthold-data/cluster.toml log-0 --create");
    wait_until(|| workspace.locate("porthold-data/log-0/data/manifest").exists());
    drop(node);
    workspace.run(&format!("up --detach {SMALL_CACHE}"));
    workspace.commit_addition("primary", 7, 1);
}

#[test]
fn refuses_an_edit_of_a_key_that_stored_data_depends_on() {
    let workspace = Workspace::start_cluster("--replicas 0 --page-count 100");
    let path = workspace.locate("porthold-data/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    workspace.run("fault kill page-0");
    for edited in [format!("fill_seed = 1\n{text}"), text.replace("count = 100", "count = 99")] {
        fs::write(&path, edited).unwrap();
        workspace.assert_refused("export backup", "but the log service has page_count=100");
        let node = "node --cluster porthold-data/cluster.toml page-0";
        workspace.assert_refused(node, "but data directory");
        workspace.assert_refused(&format!("{node} --data-dir empty"), "but the log service");
    }
}
