//! Peers of other protocol versions, played by sockets that send each one's first bytes.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use porthold_embed::{ClusterHandle, OpenMode};
use serde_json::json;

use crate::fixture::{Workspace, retry_until_ok, send_http_get, wait_until};

const OWN_VERSIONS: &str = "this build speaks 7-8";
const FINALIZED_VERSIONS: &str = "this build speaks 8-8";
const OWN_PREFACE: &[u8] = b"\xffPHD\x08\0\0\0\x08\0\0\0";
const NEWER_PREFACE: &[u8] = b"\xffPHD\x09\0\0\0\x0a\0\0\0";
const NEWER_VERSIONS: &str = "speaks protocol versions 9-10";
const NO_VERSIONS: &str = "sent no protocol versions";

/// Sends `request`, and returns what arrives until the node closes the connection.
fn exchange_bytes(address: &str, request: &[u8]) -> Vec<u8> {
    let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), Vec::new());
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stream.write_all(request).unwrap();
    // A close with unread bytes resets the connection.
    stream.read_to_end(&mut reply).ok();
    reply
}

/// Answers every connection to `address` with `reply`, until the test process exits.
fn start_mock_port(address: &str, reply: &'static [u8]) {
    let listener = TcpListener::bind(address).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            std::thread::spawn(move || {
                stream.write_all(reply).and_then(|()| stream.read_to_end(&mut Vec::new()))
            });
        }
    });
}

#[track_caller]
fn wait_for_refusal(own_versions: &str, peer_versions: &str, get_text: impl Fn() -> String) {
    retry_until_ok(|| {
        let text = get_text();
        (text.contains(peer_versions) && text.contains(own_versions)).then_some(()).ok_or(text)
    });
}

/// Starts a cluster, and waits until every node has taken the version of its new log.
fn start_finalized_cluster() -> Workspace {
    let workspace = Workspace::start_cluster("--replicas 0");
    wait_until(|| workspace.list_nodes("").iter().all(|node| node["cluster_version"] == 8));
    workspace
}

#[test]
fn shows_the_protocol_and_file_versions() {
    let workspace = start_finalized_cluster();
    let version = env!("CARGO_PKG_VERSION");
    assert_eq!(
        workspace.run("--version"),
        format!("porthold {version}\nprotocol versions 7-8\nfile versions 1-6\n")
    );
    for node in workspace.list_nodes("") {
        assert_eq!(node["version"], version);
        assert_eq!(node["protocol_versions"], json!({"min": 7, "max": 8}));
        assert_eq!(node["file_versions"], json!({"min": 1, "max": 6}));
    }
    let table = Vec::from_iter(workspace.run("status").split_whitespace()).join(" ");
    assert!(table.ends_with(&format!("{version} 7-8 1-6")), "{table}");
}

#[test]
fn every_port_refuses_and_reports_a_client_of_other_versions() {
    let workspace = start_finalized_cluster();
    // How earlier releases start a gRPC connection and a framed one.
    let (grpc_start, framed_start) = (&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &b"\0"[..]);
    for (name, port, request, peer_versions) in [
        ("log-0", "address", grpc_start, NO_VERSIONS),
        ("log-0", "address", NEWER_PREFACE, NEWER_VERSIONS),
        ("page-0", "address", framed_start, NO_VERSIONS),
        ("page-0", "address", NEWER_PREFACE, NEWER_VERSIONS),
        ("primary", "admin_address", framed_start, NO_VERSIONS),
        ("primary", "admin_address", NEWER_PREFACE, NEWER_VERSIONS),
    ] {
        assert_eq!(exchange_bytes(&workspace.get_address(name, port), request), OWN_PREFACE);
        wait_for_refusal(FINALIZED_VERSIONS, peer_versions, || {
            workspace.get_node(name)["warning"].to_string()
        });
        let log_path = workspace.locate(&format!("porthold-data/logs/{name}.log"));
        wait_for_refusal(FINALIZED_VERSIONS, NO_VERSIONS, || {
            std::fs::read_to_string(&log_path).unwrap()
        });
    }
    let (_, metrics) =
        send_http_get(&workspace.get_address("log-0", "admin_address"), "/metrics", None);
    assert!(metrics.contains("\nporthold_incompatible_connections_total 2\n"), "{metrics}");
}

#[test]
fn admin_port_executes_a_command_only_for_a_client_with_a_common_version() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let body = r#"{"command":"promote"}"#;
    let request = format!(
        "POST /command HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let address = workspace.get_address("replica-0", "admin_address");
    let overlapping_preface = b"\xffPHD\x08\0\0\0\x09\0\0\0";
    for (preface, role) in
        [(&b""[..], "replica"), (NEWER_PREFACE, "replica"), (overlapping_preface, "primary")]
    {
        exchange_bytes(&address, &[preface, request.as_bytes()].concat());
        assert_eq!(workspace.get_node("replica-0")["role"], role, "{preface:?}");
    }
}

#[test]
fn nodes_commands_and_embedded_computes_report_servers_of_other_versions() {
    // Earlier releases send HTTP/2 settings on the gRPC port, and an error on the admin port.
    for (grpc_reply, admin_reply, peer_versions) in [
        (&b"\0\0\0\x04\0\0\0\0\0"[..], &b"HTTP/1.1 400 Bad Request\r\n\r\n"[..], NO_VERSIONS),
        (NEWER_PREFACE, NEWER_PREFACE, NEWER_VERSIONS),
    ] {
        let workspace = Workspace::new();
        let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        workspace.run(&format!(
            "init --hosts {subnet}.1,{subnet}.2,{subnet}.3 --replicas 1 --set warm_restart=false"
        ));
        let mut handle = ClusterHandle::load(workspace.locate("cluster.toml")).unwrap();
        for node in handle.cluster().nodes.iter().filter(|node| node.name != "replica-0") {
            start_mock_port(&node.address, grpc_reply);
            start_mock_port(&node.admin_address, admin_reply);
        }
        let _replica = workspace.spawn("node --cluster cluster.toml replica-0");
        let get_node = |name: &str| {
            let nodes = workspace.list_nodes("--cluster cluster.toml");
            nodes.into_iter().find(|node| node["name"] == name).unwrap()
        };
        wait_for_refusal(OWN_VERSIONS, peer_versions, || get_node("log-0")["error"].to_string());
        assert_eq!(get_node("log-0")["state"], "incompatible");
        wait_for_refusal(OWN_VERSIONS, peer_versions, || {
            get_node("replica-0")["warning"].to_string()
        });
        for command in ["promote primary", "export backup"] {
            wait_for_refusal(OWN_VERSIONS, peer_versions, || {
                let arguments = format!("{command} --cluster cluster.toml");
                let output = workspace.build_command(&arguments).output().unwrap();
                assert!(!output.status.success());
                String::from_utf8(output.stderr).unwrap()
            });
        }
        handle.timeout = Duration::from_secs(1);
        for mode in [OpenMode::Replica, OpenMode::TakeOver] {
            wait_for_refusal(OWN_VERSIONS, peer_versions, || {
                handle.clone().open_blocking(mode).err().unwrap().to_string()
            });
        }
    }
}
