//! What `status`, `top` and `/health` report about nodes that do not work.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Router;
use axum::body::Body;
use porthold_core::Error;
use porthold_net::Transport;
use porthold_protocol::wire::encode_status;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::fixture::{Workspace, retry_until_ok, send_http_get, wait_until};

fn list_primaries(workspace: &Workspace) -> Vec<String> {
    let nodes = workspace.list_nodes("").into_iter().filter(|node| node["role"] == "primary");
    nodes.map(|node| node["name"].as_str().unwrap().into()).collect()
}

#[test]
fn lists_only_the_successor_as_the_primary() {
    for fault in ["kill", "pause", "isolate"] {
        let workspace = Workspace::start_cluster("--replicas 1");
        workspace.run(&format!("fault {fault} primary"));
        workspace.run("promote replica-0");
        assert_eq!(list_primaries(&workspace), ["replica-0"], "{fault}");
        workspace.run("fault kill primary replica-0");
        assert_eq!(list_primaries(&workspace), [""; 0], "{fault}");
    }
}

#[test]
fn reports_a_compute_that_has_stopped_permanently_as_failed() {
    let workspace = Workspace::start_cluster("--replicas 1");
    workspace.run("fault kill log-* page-* primary");
    // A mock of a log node answers every call as one with another history does.
    let refuse = || async { encode_status(Error::Diverged("mock".into())).into_http::<Body>() };
    let (address, runtime) = (workspace.get_address("log-0", "address"), Runtime::new().unwrap());
    let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
    let routes = Router::new().fallback(refuse).into();
    runtime.spawn(async move { Transport::default().serve(listener, routes, None).await });

    let node = retry_until_ok(|| {
        let node = workspace.get_node("replica-0");
        if node["state"] == "failed" { Ok(node) } else { Err(node.to_string()) }
    });
    assert!(node["error"].as_str().unwrap().contains("another history"), "{node}");
    let admin_address = node["admin_address"].as_str().unwrap();
    assert_eq!(send_http_get(admin_address, "/health", None).0, 503);
    assert!(send_http_get(admin_address, "/metrics", None).1.contains("\nporthold_is_failed 1"));
    assert!(workspace.call("replica-0", "PING").unwrap_err().contains("has stopped"));
    let info = workspace.call("replica-0", "INFO").unwrap().to_string();
    assert!(info.contains("loading:0") && info.contains("master_link_status:down"), "{info}");
}

#[test]
fn top_counts_no_refused_commit() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until(|| {
                workspace.commit_addition("primary", 7, 1);
                workspace.call("replica-0", "TXN.COMMIT a ADD 7 0 1").unwrap_err();
                is_finished.load(Relaxed)
            });
        });
        let get_commit_rates = || {
            let frame = workspace.run("top primary replica-0");
            let rows = frame.lines().skip_while(|line| !line.starts_with("NAME")).skip(1);
            let rows = rows.map(|row| row.split_whitespace().nth_back(3));
            Vec::from_iter(rows.map(|rate| rate.unwrap().parse::<u32>().unwrap()))
        };
        let rates = retry_until_ok(|| {
            Some(get_commit_rates()).filter(|rates| rates[0] > 1).ok_or("no commits".into())
        });
        is_finished.store(true, Relaxed);
        assert_eq!(rates[1], 0);
    });
}
