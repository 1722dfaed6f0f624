//! `bench` with several shares, each in its own process.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::bench::{read_clean_report, read_report};
use crate::fixture::{Process, Workspace, wait_until};

const PAYMENTS: &str = "[workload]\ngenerator = 'payments'\nconnections = 4\ntimeout = '60s'\n\
    commits_per_second = 300\nqueries_per_second = 100\nduration = '5s'\nload_threads = 2\n";

/// Starts three shares of `scenario` on the default cluster.
fn start_shares(workspace: &Workspace, scenario: &str) -> [Process; 3] {
    fs::write(workspace.locate("scenario.toml"), scenario).unwrap();
    // A random loopback host keeps the port from colliding.
    let coordinator = format!("127.{}.{}.1:7000", rand::random_range(1..255), rand::random::<u8>());
    [0, 1, 2].map(|index| {
        workspace.spawn(&format!(
            "bench scenario.toml --cluster porthold-data/cluster.toml --json report.json \
             --share {index}/3 --coordinator {coordinator}"
        ))
    })
}

fn wait_for_exit_codes(shares: [Process; 3]) -> [Option<i32>; 3] {
    shares.map(|mut share| share.0.wait().unwrap().code())
}

/// Waits until the log has grown by about `commit_count` payments.
fn wait_for_commits(workspace: &Workspace, commit_count: u64) {
    let target_lsn = workspace.get_lsn("primary") + commit_count * 360;
    wait_until(|| workspace.get_lsn("primary") >= target_lsn);
}

#[test]
fn reports_a_wrong_answer_that_only_the_last_share_received() {
    let workspace = Workspace::start_cluster("--replicas 3 --disposable");
    // To the model, another client's commit is a page that changed by itself.
    let lsn = workspace.commit_addition("primary", 12, 1);
    wait_until(|| workspace.get_lsn("replica-2") >= lsn);
    // Session `index` runs on share `index`, and also reads the page that the next one changes.
    let mut trace = "time_us,session,node,op,pages\n".to_owned();
    for (time_us, index) in (0..30).map(|row| (row * 20_000, row % 3)) {
        let next_index = (index + 1) % 3;
        trace += &format!("{time_us},{index},primary,commit,{index}\n");
        trace += &format!("{time_us},{index},replica-{index},query,{next_index} 1{index}\n");
    }
    fs::write(workspace.locate("trace.csv"), trace).unwrap();
    let scenario = "[workload]\ntrace = 'trace.csv'\nconnections = 3\ntimeout = '60s'";
    assert_eq!(wait_for_exit_codes(start_shares(&workspace, scenario)), [Some(1); 3]);

    let report = read_report(&workspace);
    assert_eq!(report["violations"]["wrong_reads"], 10);
    let example = report["violation_examples"][0].as_str().unwrap();
    assert!(example.starts_with("wrong read: replica-2") && example.contains("page 12"));
    let failed_counts = ["replica-0", "replica-1", "replica-2"]
        .map(|name| report["queries"]["by_node"][name]["failed"].clone());
    assert_eq!(failed_counts, [0, 0, 10]);
    assert_eq!(report["timeline"][0]["verified"], 20);
}

#[test]
fn reports_a_killed_share_as_missing_and_still_checks_every_answer_of_the_others() {
    let workspace = Workspace::start_cluster("--replicas 3 --disposable");
    let mut shares = start_shares(&workspace, PAYMENTS);
    wait_for_commits(&workspace, 450);
    shares[1].0.kill().unwrap();
    workspace.run("fault kill replica-1");
    assert_eq!(wait_for_exit_codes(shares), [Some(0), None, Some(0)]);

    let report = read_clean_report(&workspace);
    assert_eq!(report["missing_shares"][0]["share"], 1);
    assert!(report["invalid_reasons"].to_string().contains("share 1 is MISSING"));
    let nodes = Vec::from_iter(report["queries"]["by_node"].as_object().unwrap().keys());
    assert_eq!(nodes, ["replica-0", "replica-2"]);
    assert_ne!(report["commits"]["taken_over"], 0);
    assert_eq!(report["commits"]["unsettled"], 0);
}

#[test]
fn shares_reconnect_to_restarted_replicas_and_follow_a_failover() {
    let workspace = Workspace::start_cluster("--replicas 3 --candidates 1 --disposable");
    let get_unix_time = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let start_time = get_unix_time();
    let shares = start_shares(&workspace, &format!("{PAYMENTS}primary_connections = 2"));
    wait_for_commits(&workspace, 100);
    workspace.run("fault restart replica-* --cold");
    workspace.run("fault kill primary");
    assert_eq!(wait_for_exit_codes(shares), [Some(0); 3]);

    let report = read_clean_report(&workspace);
    assert_eq!(report["missing_shares"], json!([]));
    let unix_time = report["timeline"][4]["unix_time_s"].as_f64().unwrap();
    assert!((start_time + 4.0..get_unix_time()).contains(&unix_time));
}

#[test]
fn holds_a_lag_that_the_payments_have_built() {
    let workspace = Workspace::start_cluster("--replicas 3 --disposable");
    let scenario = format!("{PAYMENTS}[[fault]]\nat = '0s'\naction = 'hold-lag'\nbytes = '64KiB'");
    assert_eq!(wait_for_exit_codes(start_shares(&workspace, &scenario)), [Some(0); 3]);

    let report = read_clean_report(&workspace);
    assert_eq!(report["commits"]["filler"], 0);
    assert!(report["faults"][0]["error"].is_null());
    let seconds = report["timeline"].as_array().unwrap().iter();
    // The payments write 540 kB in all, so a lag that kept growing would be near that.
    let lag_bytes = seconds.rev().find_map(|second| second["page_lag_bytes"].as_u64()).unwrap();
    assert!((32_000..400_000).contains(&lag_bytes), "{lag_bytes}");
}
