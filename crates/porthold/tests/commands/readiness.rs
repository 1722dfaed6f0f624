//! What load balancers and operators are told by nodes that are cut off.

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use porthold_net::{Credentials, LastContact};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Workspace, call, retry_until_ok, send_http_get, wait_until};

/// Queries one node as a load balancer does.
struct Probe {
    address: String,
    admin_address: String,
}

impl Probe {
    fn new(workspace: &Workspace, name: &str) -> Self {
        let [address, admin_address] =
            ["address", "admin_address"].map(|field| workspace.get_address(name, field));
        Self { address, admin_address }
    }

    /// Returns the codes of `/health`, `/ready` and `/primary`.
    fn get_codes(&self) -> [u16; 3] {
        ["/health", "/ready", "/primary"]
            .map(|path| send_http_get(&self.admin_address, path, None).0)
    }

    #[track_caller]
    fn wait_for_codes(&self, expected: [u16; 3]) {
        retry_until_ok(|| {
            let codes = self.get_codes();
            (codes == expected).then_some(()).ok_or(format!("{codes:?}, expected {expected:?}"))
        });
    }

    /// Asserts the codes for longer than a node takes to find itself isolated.
    #[track_caller]
    fn assert_codes_persist(&self, expected: [u16; 3]) {
        let start = Instant::now();
        wait_until(|| {
            assert_eq!(self.get_codes(), expected);
            start.elapsed() > LastContact::TIMEOUT * 3 / 2
        });
    }

    fn call(&self, command: &str) -> Result<String, String> {
        call(&self.address, &Credentials::default(), command).map(|reply| reply.to_string())
    }

    #[track_caller]
    fn assert_contains(&self, command: &str, expected: &[&str]) {
        let text = match command {
            "/metrics" => send_http_get(&self.admin_address, command, None).1,
            _ => self.call(command).unwrap_or_else(|error| error),
        };
        assert!(expected.iter().all(|part| text.contains(part)), "{command}: {text}");
    }
}

#[test]
fn reports_one_primary_after_a_partition() {
    let workspace = Workspace::start_cluster("--replicas 1 --candidates 1");
    let [old, new] = ["primary", "replica-0"].map(|name| Probe::new(&workspace, name));
    old.assert_contains("INFO", &["role:master", "is_primary:1"]);
    workspace.run("fault isolate primary");
    new.wait_for_codes([200, 200, 200]);
    old.wait_for_codes([200, 503, 503]);

    old.assert_contains("PING", &["LOADING", "isolated"]);
    old.assert_contains("HELLO 2", &["replica"]);
    old.assert_contains(
        "INFO",
        &["role:slave", "master_link_status:down", "primary:none", "is_primary:0"],
    );
    old.assert_contains(
        "/metrics",
        &["\nporthold_is_primary 0", "\nporthold_is_ready 0", "\nporthold_is_isolated 1"],
    );
    new.assert_contains("INFO", &["role:master"]);
    new.assert_contains(
        "/metrics",
        &["\nporthold_is_primary 1", "\nporthold_is_ready 1", "\nporthold_is_isolated 0"],
    );
    assert_eq!(workspace.get_node("primary")["role"], "replica");

    workspace.run("fault heal");
    wait_until(|| {
        let codes = old.get_codes();
        assert_eq!(codes[2], 503);
        codes[1] == 200
    });
    old.assert_contains("PING", &["PONG"]);
    old.assert_contains("INFO", &["role:slave", "master_link_status:up"]);
}

/// The nodes under test are not told of a fault: only their peers stop.
#[test]
fn reports_every_role_as_isolated_without_a_log_majority() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let names = ["primary", "replica-0", "log-0", "page-0"];
    let probes = names.map(|name| Probe::new(&workspace, name));
    workspace.run("fault pause log-1 log-2");
    for (name, probe) in names.iter().zip(&probes) {
        probe.wait_for_codes([200, 503, 503]);
        let node = workspace.get_node(name);
        assert_eq!(node["state"], "isolated");
        assert!(node["error"].as_str().unwrap().contains("log"), "{node}");
    }
    workspace.run("fault resume");
    probes[0].wait_for_codes([200, 200, 200]);
    probes[1..].iter().for_each(|probe| probe.wait_for_codes([200, 200, 503]));
}

#[test]
fn reports_a_compute_that_alone_lacks_a_shard_as_not_ready_but_still_the_writer() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let probe = Probe::new(&workspace, "primary");
    let original = std::fs::read_to_string(workspace.locate("porthold-data/cluster.toml")).unwrap();
    let silent_ports = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let write_cluster_file = |unreachable_names: &[&str]| {
        let mut text = original.clone();
        for (name, port) in unreachable_names.iter().zip(&silent_ports) {
            let address = port.local_addr().unwrap().to_string();
            text = text.replace(&workspace.get_address(name, "address"), &address);
        }
        std::fs::write(workspace.locate("cluster.toml"), text).unwrap();
    };
    write_cluster_file(&["page-0", "page-1"]);
    workspace.run("fault kill primary");
    let primary =
        workspace.spawn("node --cluster cluster.toml primary --data-dir porthold-data/primary");
    wait_until(|| workspace.get_node("primary")["role"] == "primary");
    probe.wait_for_codes([200, 503, 200]);
    probe.assert_contains("PING", &["LOADING", "isolated", "page"]);
    probe.assert_contains("INFO", &["role:master"]);
    probe.assert_codes_persist([200, 503, 200]);

    write_cluster_file(&["page-0"]);
    kill_process(Pid::from_child(&primary.0), Signal::HUP).unwrap();
    probe.wait_for_codes([200, 200, 200]);
}

#[test]
fn keeps_replicas_ready_while_a_shard_is_down_for_every_node() {
    let workspace = Workspace::start_cluster("--replicas 1 --shards 2");
    let probe = Probe::new(&workspace, "replica-0");
    workspace.run("fault pause page-2");
    workspace.run("fault kill page-3");
    probe.assert_codes_persist([200, 200, 503]);
    probe.assert_contains("PING", &["PONG"]);
    probe.assert_contains("/metrics", &["\nporthold_unreachable_shards 1\n"]);

    workspace.run("fault restart replica-0");
    wait_until(|| workspace.get_node("replica-0")["state"] == "running");
    workspace.run("fault resume");
    workspace.run("fault start");
    probe.assert_codes_persist([200, 200, 503]);
    probe.assert_contains("/metrics", &["\nporthold_unreachable_shards 0\n"]);
}

#[test]
fn keeps_replicas_ready_while_the_only_live_copy_of_a_shard_is_loading() {
    let workspace = Workspace::start_cluster("--replicas 1 --disposable --set log_retention=1ms");
    let probe = Probe::new(&workspace, "replica-0");
    workspace.run("fault lag --bytes 80MiB");
    workspace.run("fault lag --bytes 0B");
    for name in ["log-0", "log-1", "log-2"] {
        let address = workspace.get_address(name, "admin_address");
        let get_metrics = || send_http_get(&address, "/metrics", None).1;
        wait_until(|| !get_metrics().contains("\nporthold_log_start_lsn 0\n"));
    }
    // The log is truncated, so the empty copy waits for the other one.
    workspace.run("fault kill page-*");
    workspace.run("fault wipe-disk page-0 --force");
    workspace.run("fault start page-0");
    probe.assert_codes_persist([200, 200, 503]);
    assert_eq!(workspace.get_node("page-0")["state"], "loading");
}

#[test]
fn keeps_every_other_node_ready_through_an_election_under_load() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let is_leader = |name: &&str| {
        let probe = Probe::new(&workspace, name);
        send_http_get(&probe.admin_address, "/metrics", None)
            .1
            .contains("\nporthold_log_is_leader 1")
    };
    let log_names = ["log-0", "log-1", "log-2"];
    let leader = retry_until_ok(|| log_names.into_iter().find(is_leader).ok_or("no leader".into()));
    let names = ["primary", "replica-0", "page-0"].into_iter().chain(log_names);
    let probes: Vec<_> =
        names.filter(|&name| name != leader).map(|name| Probe::new(&workspace, name)).collect();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let sampler = scope.spawn(|| {
            while !is_finished.load(Relaxed) {
                assert_eq!(probes[0].get_codes(), [200, 200, 200]);
                probes[1..].iter().for_each(|probe| assert_eq!(probe.get_codes(), [200, 200, 503]));
                probes[0]
                    .call(&format!("TXN.COMMIT {} TIMEOUT 5 ADD 8 0 1", rand::random::<u64>()))
                    .ok();
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
        });
        // A leader that is cut off closes no connection, so this is the slowest kind of election.
        let run_election = scope.spawn(|| {
            workspace.run(&format!("fault isolate {leader}"));
            workspace.commit_addition("primary", 7, 1);
            Probe::new(&workspace, leader).wait_for_codes([200, 503, 503]);
        });
        let result = run_election.join();
        is_finished.store(true, Relaxed);
        result.and(sampler.join()).unwrap();
    });
}

#[test]
fn reports_a_replica_whose_replay_is_behind_as_not_ready() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let probe = Probe::new(&workspace, "replica-0");
    workspace.run("fault lag replica-0");
    workspace.commit_addition("primary", 7, 1);
    probe.wait_for_codes([200, 503, 503]);
    probe.assert_contains("PING", &["LOADING", "replay"]);
    workspace.run("fault lag replica-0 --bytes 0B");
    probe.wait_for_codes([200, 200, 503]);
}
