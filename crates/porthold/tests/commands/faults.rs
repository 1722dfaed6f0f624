//! `fault`, `promote` and `explain`.

use std::fs;
use std::time::Duration;

use crate::fixture::{Workspace, retry_until_ok, wait_until};

const MIB: u64 = 1 << 20;

#[test]
fn keeps_commits_across_kills_restarts_and_wipes() {
    let workspace = Workspace::start_cluster("--replicas 1");
    workspace.commit_addition("primary", 7, 1);
    let old_pid = workspace.get_node("replica-0")["pid"].clone();
    fs::write(workspace.locate("porthold-data/replica-0/data/state"), "").unwrap();
    workspace.run("fault restart replica-*");
    assert_ne!(workspace.get_node("replica-0")["pid"], old_pid);
    assert!(workspace.locate("porthold-data/replica-0/data/state").exists());
    workspace.run("fault restart replica-* --cold");
    assert!(!workspace.locate("porthold-data/replica-0/data/state").exists());

    workspace.assert_refused("fault wipe-disk log-0", "it is running");
    workspace.run("fault kill log-0 page-0");
    assert_eq!(workspace.get_node("log-0")["state"], "stopped");
    workspace.run("fault wipe-disk log-0 page-0");
    assert!(!workspace.locate("porthold-data/log-0").exists());
    workspace.commit_addition("primary", 7, 10);
    workspace.run("fault start");
    workspace.wait_until_running("");

    // The rebuilt nodes now have to serve.
    workspace.run("fault kill log-1 page-1");
    workspace.commit_addition("primary", 7, 100);
    workspace.run("fault wipe-cache *");
    assert_eq!(workspace.read_number("replica-0", 7), 111);

    workspace.run("fault restart * --cold");
    assert_eq!(workspace.read_number("primary", 7), 111);
}

#[test]
fn isolates_a_replica_from_nodes_but_not_from_clients() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let old_lsn = workspace.commit_addition("primary", 7, 1);
    assert_eq!(workspace.read_number("replica-0", 7), 1);
    workspace.run("fault isolate replica-0");
    assert_eq!(workspace.get_node("replica-0")["state"], "isolated");
    let new_lsn = workspace.commit_addition("primary", 7, 10);
    workspace.call("replica-0", &format!("PAGE.READ AT {old_lsn} 7 0 8")).unwrap();
    for position in [format!("MIN {new_lsn}"), "LATEST".into()] {
        let error = workspace
            .call("replica-0", &format!("PAGE.READ {position} TIMEOUT 300 7 0 8"))
            .unwrap_err();
        assert!(error.starts_with("TIMEOUT"), "{error}");
    }

    // A paused node heals when it resumes.
    workspace.run("fault pause replica-0");
    assert_eq!(workspace.get_node("replica-0")["state"], "paused");
    workspace.run("fault heal");
    workspace.run("fault resume");
    assert_eq!(workspace.read_number("replica-0", 7), 11);
}

#[test]
fn commits_with_any_one_log_node_isolated() {
    let workspace = Workspace::start_cluster("--replicas 0");
    for name in ["log-0", "log-1", "log-2"] {
        workspace.run(&format!("fault isolate {name}"));
        let lsn = workspace.commit_addition("primary", 7, 1);
        assert!(workspace.get_lsn(name) < lsn);
        workspace.run(&format!("fault heal {name}"));
        wait_until(|| workspace.get_lsn(name) >= lsn);
    }
    assert_eq!(workspace.read_number("primary", 7), 3);
}

#[test]
fn promotes_a_replica_and_lets_a_candidate_take_over() {
    let workspace = Workspace::start_cluster("--replicas 2 --candidates 1");
    workspace.commit_addition("primary", 7, 1);
    workspace.assert_refused("promote log-0", "expected a compute");
    workspace.assert_refused("promote replica-*", "matches 2 nodes");
    workspace.run("promote replica-1");
    assert_eq!(workspace.get_node("replica-1")["role"], "primary");
    workspace.commit_addition("replica-1", 7, 10);
    wait_until(|| workspace.get_node("primary")["role"] == "replica");

    // The former primary is a candidate too, and could win the election.
    workspace.run("fault pause primary");
    workspace.run("fault kill replica-1");
    workspace.assert_refused("promote replica-1", "it is stopped");
    workspace.commit_addition("replica-0", 7, 100);
    workspace.run("fault resume primary");
    assert_eq!(workspace.read_number("primary", 7), 111);
}

#[test]
fn holds_and_releases_page_service_lag() {
    let workspace = Workspace::start_cluster("--replicas 1 --disposable");
    assert!(workspace.run("fault lag --bytes 8MiB").contains("changes data"));
    let get_lag = || workspace.get_lsn("replica-0").saturating_sub(workspace.get_lsn("page-0"));
    assert!((7 * MIB..9 * MIB).contains(&get_lag()), "{}", get_lag());

    // Ingest follows the log at that distance.
    let held_lsn = workspace.get_lsn("page-0");
    fs::write(workspace.locate("pages"), vec![1; 2 * MIB as usize]).unwrap();
    workspace.run("import --raw pages");
    wait_until(|| workspace.get_lsn("page-0") > held_lsn + MIB);
    assert!(get_lag() >= 7 * MIB);

    workspace.run("fault lag replica-0");
    let lsn = workspace.commit_addition("primary", 1000, 1);
    let error =
        workspace.call("replica-0", &format!("PAGE.READ MIN {lsn} TIMEOUT 200 0 0 8")).unwrap_err();
    assert!(error.starts_with("TIMEOUT"), "{error}");
    workspace.run("fault lag --bytes 0B");
    wait_until(|| workspace.get_lsn("page-0").min(workspace.get_lsn("replica-0")) >= lsn);

    // The page service never ingests the magic number, so only the primary can report it.
    workspace.run("fault lag");
    workspace.call("primary", "TXN.COMMIT sqlite WRITE 0 0 PHSQLITE").unwrap();
    for (arguments, expected) in [
        ("fault lag --bytes 1MiB", "SQLite"),
        ("fault lag log-0 --bytes 1MiB", "applies to page nodes"),
        ("fault kill", "requires a node"),
        ("fault kill primary replica-9", "replica-9"),
        ("fault kill primary --cold", "cold applies to"),
        ("fault wipe-disk primary", "applies to log and page nodes"),
    ] {
        workspace.assert_refused(arguments, expected);
    }
    assert_eq!(workspace.get_node("primary")["state"], "running");
}

#[test]
fn explains_a_fetch_a_hit_and_a_wait() {
    let workspace = Workspace::start_cluster("--replicas 1 --set roll_forward=false");
    let explain = |page: u64| -> serde_json::Value {
        serde_json::from_str(&workspace.run(&format!("explain replica-0 {page} --json"))).unwrap()
    };
    let has_source = |page, source| explain(page)["source"].as_str().unwrap().starts_with(source);
    wait_until(|| has_source(7, "fetch"));
    workspace.read_number("replica-0", 7);
    assert!(has_source(7, "hit"));

    workspace.run("fault lag");
    let lsn = retry_until_ok(|| workspace.call("primary", "TXN.COMMIT first WRITE 9000 0 x"));
    workspace.read_number("replica-0", 7);
    assert!(has_source(9000, "wait"), "{}", explain(9000));
    assert_eq!(explain(9000)["bound_lsn"], lsn);
    workspace.assert_refused("explain replica-0 390000000", "page=390000000");
}

#[test]
fn raises_the_horizon_although_the_primary_never_runs_for_the_retention_period() {
    let workspace = Workspace::start_cluster("--replicas 0 --set retention=5s");
    let old_lsn = workspace.commit_addition("primary", 7, 1);
    workspace.commit_addition("primary", 7, 1);
    wait_until(|| {
        workspace.run("fault restart primary --cold");
        workspace.commit_addition("primary", 7, 1);
        std::thread::sleep(Duration::from_millis(1500));
        let reply = workspace.call("primary", &format!("PAGE.READ AT {old_lsn} 7 0 8"));
        reply.is_err_and(|error| error.starts_with("TOOOLD"))
    });
}

#[test]
fn refuses_old_log_disks_while_a_page_node_or_a_compute_remembers_more() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let copy_log_disks = |source: &str, destination: &str| {
        for name in ["log-0", "log-1", "log-2"] {
            let [source, destination] =
                [source, destination].map(|root| workspace.locate(root).join(name).join("data"));
            fs::remove_dir_all(&destination).ok();
            fs::create_dir_all(&destination).unwrap();
            for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
                fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
            }
        }
    };
    workspace.commit_addition("primary", 7, 1);
    workspace.run("fault kill log-*");
    copy_log_disks("porthold-data", "old");
    workspace.run("fault start");
    let lsn = workspace.commit_addition("primary", 7, 10);
    for name in ["primary", "page-0"] {
        // The file ends with the LSN, and then its epoch id.
        let path = workspace.locate(&format!("porthold-data/{name}/data/last-record"));
        wait_until(|| {
            let bytes = fs::read(&path).unwrap_or_default();
            let Some(fields) = bytes.last_chunk::<16>() else { return false };
            u128::from_le_bytes(*fields) as u64 >= lsn
        });
    }
    workspace.run("fault kill *");
    copy_log_disks("porthold-data", "current");

    for observer in ["primary", "page-0"] {
        copy_log_disks("old", "porthold-data");
        let paths = ["log-0", "log-1", "log-2"]
            .map(|name| workspace.locate(&format!("porthold-data/logs/{name}.log")));
        let count_refusals = || -> usize {
            let texts = paths.iter().map(|path| fs::read_to_string(path).unwrap());
            texts.map(|text| text.matches("the log has lost committed records").count()).sum()
        };
        let previous_count = count_refusals();
        workspace.run(&format!("fault start log-* {observer}"));
        wait_until(|| count_refusals() > previous_count);
        assert_ne!(workspace.get_node(observer)["state"], "running");
        workspace.run("fault kill *");
    }
    copy_log_disks("current", "porthold-data");
    workspace.run("fault start");
    assert_eq!(workspace.read_number("primary", 7), 11);
}
