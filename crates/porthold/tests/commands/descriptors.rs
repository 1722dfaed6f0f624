//! Nodes under a low open-file limit, with more connections offered than the limit allows.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use porthold_cluster::Cluster;
use porthold_net::{Credentials, Stream, Transport};
use porthold_protocol::version::PROTOCOL_VERSIONS;
use porthold_protocol::wire::log_client::LogClient;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use socket2::{SockFilter, SockRef};
use tokio::io::AsyncReadExt;
use tokio::runtime::Runtime;

use crate::fixture::{
    Process, SMALL_CACHE, Workspace, call, parse_slice, retry_until_ok, send_http_get, wait_until,
};

const OPEN_FILE_LIMIT: u64 = 320;
const FLOOD_COUNT: u64 = OPEN_FILE_LIMIT + 20;
const TARGET: &str = "--cluster cluster.toml";
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The client preface and an empty `SETTINGS` frame.
const HTTP2_HANDSHAKE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// The header of a TLS handshake record, without its contents.
const PARTIAL_TLS_HANDSHAKE: &[u8] = b"\x16\x03\x01\x01\x00";

fn build_limited_command(workspace: &Workspace, limit: u64, arguments: &str) -> Command {
    let mut command = Command::new("sh");
    command
        .current_dir(workspace.locate(""))
        .args(["-c", &format!("ulimit -n {limit} && exec \"$0\" \"$@\"")])
        .arg(env!("CARGO_BIN_EXE_porthold"))
        .args(arguments.split_whitespace());
    command
}

/// Returns a random loopback address, so that ports do not collide.
fn choose_host() -> String {
    format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>())
}

fn raise_own_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// Starts a local cluster whose processes have [`OPEN_FILE_LIMIT`].
fn start_limited_cluster() -> Workspace {
    raise_own_limit();
    let workspace = Workspace::new();
    let arguments = format!("up --detach {SMALL_CACHE} --replicas 0");
    let output = build_limited_command(&workspace, OPEN_FILE_LIMIT, &arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    workspace
}

fn connect_and_send(address: &str, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
    stream.write_all(bytes).unwrap();
    stream
}

fn prepend_versions(bytes: &[u8]) -> Vec<u8> {
    [PROTOCOL_VERSIONS.encode_preface().as_flattened(), bytes].concat()
}

fn open_flood(address: &str, bytes: &[u8]) -> Vec<TcpStream> {
    (0..FLOOD_COUNT).map(|_| connect_and_send(address, bytes)).collect()
}

#[track_caller]
fn assert_closed_by_node(mut stream: &TcpStream) {
    let result = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert!(matches!(result, Ok(_) | Err(ErrorKind::ConnectionReset)), "{result:?}");
}

fn read_log(workspace: &Workspace, name: &str) -> String {
    fs::read_to_string(workspace.locate(&format!("porthold-data/logs/{name}.log"))).unwrap()
}

#[track_caller]
fn assert_no_lack_of_descriptors(workspace: &Workspace, names: &[&str]) {
    for name in names {
        assert!(!read_log(workspace, name).contains("Too many open files"), "{name}");
    }
}

/// Makes every node connect to `log-0` and `page-0` anew, and then depend on them.
fn reconnect_to_first_services(workspace: &Workspace) {
    workspace.run("fault restart log-1 primary");
    workspace.wait_until_running("");
    workspace.run("fault kill log-2 page-1");
    workspace.run("fault wipe-cache primary");
}

#[test]
fn serves_peers_and_health_checks_through_silent_connections() {
    let workspace = start_limited_cluster();
    workspace.commit_addition("primary", 7, 1);
    let names = ["log-0", "page-0"];
    let nodes = names.map(|name| workspace.get_node(name));
    let mut floods = Vec::new();
    for node in &nodes {
        let [address, admin_address] =
            ["address", "admin_address"].map(|field| node[field].as_str().unwrap());
        floods.push(open_flood(address, &prepend_versions(HTTP2_HANDSHAKE)));
        floods.push(open_flood(address, b""));
        floods.push(open_flood(admin_address, b""));
    }
    reconnect_to_first_services(&workspace);
    workspace.commit_addition("primary", 7, 10);
    assert_eq!(workspace.read_number("primary", 7), 11);
    assert_eq!(send_http_get(nodes[0]["admin_address"].as_str().unwrap(), "/health", None).0, 200);
    // The newest connections have no successor to evict them, so they time out.
    floods.iter().flatten().for_each(assert_closed_by_node);
    assert_no_lack_of_descriptors(&workspace, &names);
}

#[test]
fn serves_clients_through_connections_that_stall_in_or_after_a_tls_handshake() {
    raise_own_limit();
    let workspace = Workspace::new();
    let host = choose_host();
    workspace.run(&format!(
        "init --secure --hosts {host} --replicas 0 --set warm_restart=false {SMALL_CACHE}"
    ));
    workspace.run("credentials");
    fs::create_dir_all(workspace.locate("porthold-data/logs")).unwrap();
    let start_node = |name: &str, options: &str| {
        let arguments = format!("node {TARGET} {name} {options}");
        let log =
            File::create(workspace.locate(&format!("porthold-data/logs/{name}.log"))).unwrap();
        let mut command = build_limited_command(&workspace, OPEN_FILE_LIMIT, &arguments);
        (name.to_owned(), Process(command.stderr(log).spawn().unwrap()))
    };
    let cluster = Cluster::attach(workspace.locate("cluster.toml")).unwrap();
    let (config, credentials, runtime) =
        (cluster.config(), cluster.credentials(), Runtime::new().unwrap());
    let mut processes: BTreeMap<_, _> =
        config.nodes.iter().map(|node| start_node(&node.name, "--create")).collect();
    workspace.wait_until_running(TARGET);
    let names = ["primary", "log-0", "page-0"];
    let nodes = names.map(|name| config.find_node(name).unwrap());
    let mut addresses = nodes.map(|node| node.address.clone()).to_vec();
    addresses.push(nodes[0].admin_address.clone());
    let (mut partial, mut unauthenticated) = (Vec::new(), Vec::<Stream>::new());
    for address in &addresses {
        partial.push(open_flood(address, PARTIAL_TLS_HANDSHAKE));
        for _ in 0..FLOOD_COUNT {
            let connect = || runtime.block_on(credentials.connect(address));
            unauthenticated.push(retry_until_ok(|| connect().map_err(|error| error.to_string())));
        }
    }
    processes.remove("log-1");
    processes.extend([start_node("log-1", "")]);
    workspace.wait_until_running(TARGET);
    processes.retain(|name, _| name != "log-2" && name != "page-1");
    retry_until_ok(|| call(&addresses[0], credentials, "TXN.COMMIT first ADD 7 0 5"));
    let reply = retry_until_ok(|| call(&addresses[0], credentials, "PAGE.READ FORMAT I64 7 0 8"));
    assert_eq!(parse_slice(&reply), 5);
    // The client port's timeout is 30 s, which its own tests cover at a lower value.
    partial[1..].iter().flatten().for_each(assert_closed_by_node);
    for stream in &mut unauthenticated[FLOOD_COUNT as usize..] {
        let read =
            async { tokio::time::timeout(READ_TIMEOUT, stream.read_to_end(&mut Vec::new())).await };
        runtime.block_on(read).expect("the node closes the connection").ok();
    }
    assert_no_lack_of_descriptors(&workspace, &names);
}

#[test]
fn refuses_leaked_clients_and_still_reaches_the_services() {
    let workspace = start_limited_cluster();
    workspace.commit_addition("primary", 7, 1);
    let [address, admin_address] =
        ["address", "admin_address"].map(|field| workspace.get_address("primary", field));
    let read_line = |stream: &TcpStream| {
        let mut line = String::new();
        BufReader::new(stream).read_line(&mut line).unwrap();
        line
    };
    let silent = open_flood(&address, b"");
    let leaked = open_flood(&address, b"PING\r\n");
    let replies: Vec<_> = leaked.iter().map(read_line).collect();
    let served_count = replies.iter().filter(|reply| *reply == "+PONG\r\n").count();
    let refusal = format!("-OVERLOADED retry_after_ms=1000 max_connections={served_count} ");
    assert!((64..leaked.len()).contains(&served_count), "{served_count}");
    assert!(replies.iter().all(|reply| reply == "+PONG\r\n" || reply.starts_with(&refusal)));
    assert_closed_by_node(&silent[0]);

    // Requests with a body that never arrives are authenticated, since the cluster has no tokens.
    let request =
        b"POST /explain HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n";
    let stalled = open_flood(&admin_address, &prepend_versions(request));
    assert_eq!(send_http_get(&admin_address, "/health", None).0, 200);
    let (code, text) = send_http_get(&admin_address, "/status", None);
    assert!(code == 503 && text.starts_with("max_connections="), "{code} {text}");
    drop(stalled);

    // The compute must open new connections to every service.
    workspace.run("fault restart log-* page-*");
    let mut client = &leaked[replies.iter().position(|reply| reply == "+PONG\r\n").unwrap()];
    retry_until_ok(|| {
        client.write_all(b"TXN.COMMIT second ADD 9000 0 1\r\n").unwrap();
        let reply = read_line(client);
        reply.starts_with(':').then_some(()).ok_or(reply)
    });
    assert_no_lack_of_descriptors(&workspace, &["primary"]);
    drop(leaked);
    assert_eq!(workspace.read_number("primary", 9000), 1);
}

#[test]
fn frees_the_slots_of_clients_whose_host_has_vanished() {
    let workspace = start_limited_cluster();
    let [address, admin_address] =
        ["address", "admin_address"].map(|field| workspace.get_address("primary", field));
    let vanished = open_flood(&address, b"PING\r\n");
    for (index, mut stream) in vanished.iter().enumerate() {
        stream.read_exact(&mut [0; 7]).unwrap();
        // The instruction `ret #0` drops every packet that this socket receives.
        SockRef::from(stream).attach_filter(&[SockFilter::new(6, 0, 0, 0)]).unwrap();
        if index % 2 == 0 {
            // Keepalive does not probe a connection whose reply is unacknowledged.
            stream.write_all(b"PING\r\n").ok();
        }
    }
    assert!(workspace.call("primary", "PING").unwrap_err().starts_with("OVERLOADED"));
    let get_metrics = || send_http_get(&admin_address, "/metrics", None).1;
    wait_until(|| get_metrics().contains("\nporthold_port_client_connections 0\n"));
    workspace.commit_addition("primary", 7, 1);
}

#[test]
fn refuses_leaked_clients_of_a_log_node_but_not_its_peers() {
    let workspace = start_limited_cluster();
    let (address, runtime) = (workspace.get_address("log-0", "address"), Runtime::new().unwrap());
    let _context = runtime.enter();
    let (mut leaked, mut refusal_count) = (Vec::new(), 0);
    for _ in 0..FLOOD_COUNT {
        let mut client =
            LogClient::new(Transport::new(Credentials::default()).connect(&address).unwrap());
        let response = runtime.block_on(client.call(futures::stream::empty()));
        let is_refused =
            response.is_err_and(|status| status.message().contains("max_connections="));
        refusal_count += usize::from(is_refused);
        leaked.push(client);
    }
    assert!((1..leaked.len()).contains(&refusal_count), "{refusal_count}");
    reconnect_to_first_services(&workspace);
    workspace.commit_addition("primary", 7, 1);
    assert_no_lack_of_descriptors(&workspace, &["log-0"]);
}

/// Lowering the limit of a running process stands for a system that has no free descriptor.
#[test]
fn recovers_without_a_restart_once_descriptors_are_available() {
    let workspace = start_limited_cluster();
    let names = ["log-0", "page-0"];
    let nodes = names.map(|name| workspace.get_node(name));
    let set_limit = |current| {
        for node in &nodes {
            let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32);
            let limit = Rlimit { current: Some(current), maximum: Some(OPEN_FILE_LIMIT) };
            prlimit(pid, Resource::Nofile, limit).unwrap();
        }
    };
    let address = workspace.get_address("primary", "address");
    set_limit(0);
    let _unaccepted = connect_and_send(nodes[0]["address"].as_str().unwrap(), b"");
    retry_until_ok(|| call(&address, &Credentials::default(), "TXN.COMMIT first ADD 7 0 1"));
    // The log node rewrites its manifest, and the page node flushes, within seconds of a commit.
    wait_until(|| {
        let log = read_log(&workspace, "log-0");
        let mut errors = log.lines().filter(|line| line.contains("Too many open files"));
        errors.any(|line| !line.contains("accept"))
            && read_log(&workspace, "page-0").contains("cannot flush")
    });
    set_limit(OPEN_FILE_LIMIT);
    reconnect_to_first_services(&workspace);
    workspace.commit_addition("primary", 7, 10);
    assert_eq!(workspace.read_number("primary", 7), 11);
}

#[test]
fn supervises_through_silent_connections() {
    let workspace = start_limited_cluster();
    let directory = File::open(workspace.locate("porthold-data")).unwrap();
    let path = format!("/proc/self/fd/{}/supervisor.sock", directory.as_raw_fd());
    let _silent: Vec<_> = (0..FLOOD_COUNT).map(|_| UnixStream::connect(&path).unwrap()).collect();
    workspace.run("fault kill log-2");
    assert_eq!(workspace.get_node("log-2")["state"], "stopped");
}

#[test]
fn refuses_to_start_under_a_limit_that_is_too_low() {
    let workspace = Workspace::new();
    workspace.run(&format!("init --hosts {}", choose_host()));
    let arguments = "node --cluster cluster.toml log-0 --create";
    let mut command = build_limited_command(&workspace, 64, arguments);
    let mut node = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let status = retry_until_ok(|| node.0.try_wait().unwrap().ok_or("the node runs".into()));
    let message = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
    assert!(message.contains("open_file_limit=64") && message.contains("LimitNOFILE"), "{message}");
    assert_eq!(status.code(), Some(2));
}
