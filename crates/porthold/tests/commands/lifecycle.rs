//! `up`, `down`, `status` and `top`, and the lifetime of the processes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Process, SMALL_CACHE, Workspace, list_processes, send_http_get, wait_until};

/// Starts `up` in the foreground, with one node restarted by another command and one paused.
fn start_foreground(workspace: &Workspace) -> Process {
    let mut up = workspace.spawn(&format!("up --replicas 1 {SMALL_CACHE}"));
    let mut lines = BufReader::new(up.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    workspace.run("fault restart replica-0");
    workspace.run("fault pause page-1");
    // Seven nodes and the supervisor.
    assert_eq!(list_processes(workspace).len(), 8);
    up
}

/// Asserts that only the nodes `names` have a file in `/dev/shm`, and that it takes one page at most.
#[track_caller]
fn assert_shared_memory(workspace: &Workspace, names: &[&str]) {
    let database = porthold_cluster::Cluster::open_local(workspace.locate("porthold-data"))
        .unwrap()
        .config()
        .database;
    let mut files = Vec::from_iter(fs::read_dir("/dev/shm").into_iter().flatten().flatten());
    files.retain(|file| file.file_name().to_string_lossy().contains(&database.to_string()));
    assert_eq!(files.len(), names.len(), "files={files:?}");
    for file in files {
        let is_expected = |name: &&str| file.file_name().to_string_lossy().ends_with(name);
        assert!(names.iter().any(is_expected), "file={file:?}");
        assert!(file.metadata().unwrap().len() <= 4096, "file={file:?}");
    }
}

#[test]
fn serves_on_return_and_keeps_data_and_addresses_across_down() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let nodes = workspace.list_nodes("");
    let names: Vec<_> = nodes.iter().map(|node| node["name"].as_str().unwrap()).collect();
    assert_eq!(names, ["primary", "replica-0", "log-0", "log-1", "log-2", "page-0", "page-1"]);
    assert!(nodes.iter().all(|node| node["state"] == "running" && node["pid"].is_u64()));
    workspace.call("primary", "TXN.COMMIT first ADD 389999999 0 100").unwrap();
    assert_eq!(workspace.read_number("replica-0", 389_999_999), 100);
    workspace.assert_refused("up --detach", "in use by a running cluster");

    workspace.run("down");
    assert!(
        workspace
            .list_nodes("")
            .iter()
            .all(|node| node["state"] == "stopped" && node["pid"].is_null())
    );
    wait_until(|| list_processes(&workspace).is_empty());
    assert_shared_memory(&workspace, &["log-0", "log-1", "log-2"]);
    for path in ["porthold-data", "porthold-data/cluster.toml", "porthold-data/log-0/identity"] {
        assert_eq!(
            workspace.locate(path).metadata().unwrap().permissions().mode() & 0o77,
            0,
            "{path}"
        );
    }
    workspace.run("down");
    workspace.assert_refused("up --detach --page-count 5", "--page-count 5 cannot change");

    workspace.run("up --detach --replicas 2");
    assert!(nodes.iter().all(
        |node| workspace.get_node(node["name"].as_str().unwrap())["address"] == node["address"]
    ));
    assert_eq!(workspace.read_number("replica-1", 389_999_999), 100);
}

#[test]
fn leaves_no_process_after_an_interrupt() {
    let workspace = Workspace::new();
    let mut up = start_foreground(&workspace);
    kill_process(Pid::from_child(&up.0), Signal::INT).unwrap();
    assert!(up.0.wait().unwrap().success());
    assert_eq!(list_processes(&workspace), [0; 0]);
}

#[test]
fn leaves_no_process_or_shared_memory_after_up_is_killed() {
    let workspace = Workspace::new();
    let mut up = start_foreground(&workspace);
    up.0.kill().unwrap();
    wait_until(|| list_processes(&workspace).is_empty());
    assert_shared_memory(&workspace, &[]);
}

#[test]
fn leaves_no_process_after_the_supervisor_is_killed() {
    let workspace = Workspace::new();
    let mut up = start_foreground(&workspace);
    let nodes = workspace.list_nodes("");
    let supervisor = list_processes(&workspace)
        .into_iter()
        .find(|pid| nodes.iter().all(|node| node["pid"] != *pid));
    kill_process(Pid::from_raw(supervisor.unwrap()).unwrap(), Signal::KILL).unwrap();
    assert_eq!(up.0.wait().unwrap().code(), Some(1));
    wait_until(|| list_processes(&workspace).is_empty());
}

#[test]
fn runs_without_computes_and_names_a_port_in_use() {
    let workspace = Workspace::start_cluster("--replicas 0 --no-primary --copies 1");
    assert_eq!(workspace.list_nodes("").len(), 4);
    let address = workspace.get_address("log-1", "address");
    workspace.run("fault kill log-1");
    let _listener = TcpListener::bind(&address).unwrap();
    workspace.assert_refused("fault start log-1", &format!("log-1 cannot listen on {address}"));
    workspace.run("down");
    workspace.assert_refused("up", &format!("log-1 cannot listen on {address}"));
    assert_eq!(list_processes(&workspace), [0; 0]);
}

#[test]
fn refuses_bad_values_and_creates_nothing() {
    let workspace = Workspace::new();
    for (arguments, expected) in [
        ("up --cache-size lots", "lots"),
        ("up --cache-size 1KiB", "cache_size=1.0 KiB"),
        ("up --page-count 0", "page_count=0"),
        ("up --replicas 1 --candidates 2", "candidates=2"),
        ("up --fetch-delay 5ms..1ms", "fetch_delay"),
        ("up --set roll_backward=true", "roll_backward"),
        ("init --hosts a/b", "a/b"),
        ("status", "no cluster in"),
        ("down", "no cluster in"),
        ("fault explode primary", "explode"),
        ("import absent", "absent"),
    ] {
        workspace.assert_refused(arguments, expected);
    }
    assert_eq!(fs::read_dir(workspace.locate("")).unwrap().count(), 0);
}

#[test]
fn adds_and_removes_a_replica_and_reports_health_and_metrics() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let lsn = workspace.commit_addition("primary", 3, 5);
    assert!(workspace.run("add-replica").starts_with("replica-0 is serving"));
    assert_eq!(workspace.read_number("replica-0", 3), 5);

    for (name, primary_code) in
        [("primary", 200), ("replica-0", 503), ("log-0", 503), ("page-0", 503)]
    {
        let address = workspace.get_address(name, "admin_address");
        let codes =
            ["/health", "/ready", "/primary"].map(|path| send_http_get(&address, path, None).0);
        assert_eq!(codes, [200, 200, primary_code], "{name}");
    }
    let (_, metrics) =
        send_http_get(&workspace.get_address("primary", "admin_address"), "/metrics", None);
    assert!(
        metrics.contains(
            "# TYPE porthold_port_commits_total counter\nporthold_port_commits_total 1\n"
        ),
        "{metrics}"
    );
    let lsn_line = metrics.lines().find_map(|line| line.strip_prefix("porthold_lsn "));
    assert!(lsn_line.unwrap().parse::<u64>().unwrap() >= lsn);
    let frame = workspace.run("top --interval 10ms replica-*");
    let has_row = |name| frame.lines().any(|line| line.starts_with(name));
    assert!(
        frame.starts_with("7/7 running   log leader log-")
            && has_row("replica-0")
            && !has_row("log-0"),
        "{frame}"
    );

    // A ratio is a dash without reads, so the view's labels are compared with the metrics.
    let frame = workspace.run("top --sizes --interval 10ms");
    let factors =
        Vec::from_iter(frame.split_whitespace().filter_map(|word| word.strip_prefix("MISS%@")));
    assert_eq!(factors.len(), metrics.matches("size_factor=").count());
    for factor in factors {
        assert!(metrics.contains(&format!("size_factor=\"{}\"", factor.trim_end_matches('X'))));
    }

    workspace.assert_refused("remove-replica primary", "it is the primary");
    workspace.run("remove-replica replica-0");
    assert_eq!((workspace.list_nodes("").len(), list_processes(&workspace).len()), (6, 7));
}

#[test]
fn refuses_a_cache_larger_than_memory_and_creates_nothing() {
    let workspace = Workspace::new();
    workspace.assert_refused("up --cache-size 900TiB", "exceeds the machine's");
    assert!(!workspace.locate("porthold-data").exists());
}
