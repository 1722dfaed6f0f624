//! `init`, `credentials` and `node`, with a loopback address standing for each machine.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use porthold_client::{Client, ClientOptions, LogClient};
use porthold_cluster::Cluster;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::{Deadline, Error, LogService, Lsn, WriterIdentity};
use porthold_net::{Credentials, FramedServiceId, Transport};
use porthold_protocol::log_codec::{FORWARD_HEADER, PacketReader, encode_database, split_packet};
use porthold_protocol::wire::log_client::LogClient as LogStub;
use porthold_protocol::wire::{LogMethod, LogRequest, decode_status};
use rustix::process::{Pid, Signal, kill_process};

use crate::client_library::{create_options, payment};
use crate::fixture::{
    Process, SMALL_CACHE, Workspace, call, parse_slice, retry_until_ok, send_http_get, wait_until,
};

pub const TARGET: &str = "--cluster cluster.toml";

pub struct Deployment {
    pub nodes: BTreeMap<String, Process>,
    pub workspace: Workspace,
    /// The first three bytes of every host's address. They are random, so ports do not collide.
    subnet: String,
}

impl Deployment {
    pub fn init(options: &str) -> Self {
        let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        let workspace = Workspace::new();
        workspace.run(&format!(
            "init --hosts {subnet}.1,{subnet}.2,{subnet}.3 --replicas 1 --set warm_restart=false {SMALL_CACHE} {options}"
        ));
        Self { nodes: BTreeMap::new(), workspace, subnet }
    }

    pub fn start_node(&mut self, name: &str, options: &str) {
        self.nodes
            .insert(name.into(), self.workspace.spawn(&format!("node {TARGET} {name} {options}")));
    }

    pub fn create_database(&mut self) {
        for node in &self.load_config().nodes {
            self.start_node(&node.name, "--create");
        }
        self.workspace.wait_until_running(TARGET);
    }

    pub fn load_config(&self) -> ClusterConfig {
        ClusterConfig::load(&self.workspace.locate("cluster.toml")).unwrap()
    }

    pub fn get_address(&self, name: &str) -> String {
        self.load_config().find_node(name).unwrap().address.clone()
    }

    pub fn load_credentials(&self, cluster_file: &str) -> Credentials {
        Cluster::attach(self.workspace.locate(cluster_file)).unwrap().credentials().clone()
    }

    /// Makes `directory/cluster.toml` the file of a client that has only `token`.
    pub fn create_client(&self, directory: &str, token: &str) -> Credentials {
        let path = self.workspace.locate(directory);
        fs::create_dir_all(path.join("credentials")).unwrap();
        for file in ["cluster.toml", "credentials/ca.crt"] {
            fs::copy(self.workspace.locate(file), path.join(file)).unwrap();
        }
        fs::write(path.join("credentials/read-only.token"), token).unwrap();
        self.load_credentials(&format!("{directory}/cluster.toml"))
    }

    pub fn read_token(&self) -> String {
        fs::read_to_string(self.workspace.locate("credentials/read-only.token")).unwrap()
    }

    pub fn commit_addition(&self, id: &str, amount: i64) {
        let (address, credentials) =
            (self.get_address("primary"), self.load_credentials("cluster.toml"));
        retry_until_ok(|| {
            call(&address, &credentials, &format!("TXN.COMMIT {id} ADD 7 0 {amount}"))
        });
    }

    pub fn read_number(&self, credentials: &Credentials) -> i64 {
        let address = self.get_address("replica-0");
        parse_slice(&retry_until_ok(|| call(&address, credentials, "PAGE.READ FORMAT I64 7 0 8")))
    }
}

#[tokio::main]
async fn open_log_writer(config: ClusterConfig, credentials: Credentials) -> Result<(), Error> {
    let log = LogClient::new(Arc::new(config), Transport::new(credentials), "test")?;
    let deadline = Deadline::now() + Duration::from_secs(30);
    let epoch = log.read_status(deadline).await?.epoch;
    log.open_writer(epoch, WriterIdentity::default(), deadline).await.map(drop)
}

#[tokio::test]
async fn client_library_uses_tls_and_reports_an_insufficient_token() {
    let mut deployment = Deployment::init("--secure");
    deployment.workspace.run("credentials");
    deployment.create_database();
    let client = Client::open(deployment.workspace.locate("cluster.toml"), create_options()).await;
    assert_eq!(payment::run_payment(&client.unwrap()).await, Ok(vec![70, 30]));
    let connect_client = async |directory, token: &str| {
        let credentials = deployment.create_client(directory, token);
        let options = ClientOptions { credentials, ..create_options() };
        Client::connect(&[deployment.get_address("replica-0")], options).await
    };
    let reader = connect_client("reader", &deployment.read_token()).await.unwrap();
    assert!(matches!(payment::run_payment(&reader).await, Err(Error::Unauthorized(_))));
    let result = connect_client("wrong_token", "0123456789abcdef").await;
    assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");
    let cluster_file = deployment.workspace.locate("wrong_token/cluster.toml");
    let result = Client::open(cluster_file, create_options()).await;
    assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");
}

#[test]
fn enforces_tokens_over_tls_on_every_port() {
    let mut deployment = Deployment::init("--secure");
    deployment
        .workspace
        .assert_refused(&format!("node {TARGET} log-0 --create"), "porthold credentials");
    deployment.workspace.run("credentials");
    let reader = deployment.create_client("reader", &deployment.read_token());
    let wrong_token = deployment.create_client("wrong_token", "0123456789abcdef");
    // A second run issues a certificate that existing clients still accept.
    deployment.workspace.run("credentials");
    deployment.create_database();
    deployment.commit_addition("first", 5);
    let (workspace, primary) = (&deployment.workspace, deployment.get_address("primary"));

    assert_eq!(deployment.read_number(&reader), 5);
    for command in ["TXN.COMMIT second ADD 7 0 1", "CACHE.CLEAR", "CACHE.RESIZE 1048576"] {
        assert!(call(&primary, &reader, command).unwrap_err().starts_with("NOAUTH"), "{command}");
    }
    assert!(call(&primary, &wrong_token, "PAGE.READ 7 0 8").is_err());
    assert!(call(&primary, &Credentials::default(), "PING").is_err());

    workspace.wait_until_running("--cluster reader/cluster.toml");
    workspace.assert_refused("promote --cluster reader/cluster.toml replica-0", "read-write token");
    let nodes = workspace.list_nodes("--cluster wrong_token/cluster.toml");
    assert!(
        nodes
            .iter()
            .all(|node| node["error"].as_str().unwrap().contains("token is missing or wrong"))
    );
    workspace.assert_refused(&format!("fault {TARGET} isolate log-0"), "--allow-faults");
    workspace.assert_refused(&format!("fault {TARGET} lag"), "--allow-faults");

    for credentials in [reader, wrong_token] {
        let result = open_log_writer(deployment.load_config(), credentials);
        assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");
    }
    assert!(workspace.run(&format!("export {TARGET} backup")).starts_with("Wrote 1 pages"));
    workspace.run(&format!("promote {TARGET} replica-0"));
}

#[test]
fn gives_a_read_only_client_no_more_access_through_a_relay_or_a_follower() {
    let mut deployment = Deployment::init("--secure");
    deployment.workspace.run("credentials");
    let reader = Transport::new(deployment.create_client("reader", &deployment.read_token()));
    let writer = Transport::new(deployment.load_credentials("cluster.toml"));
    deployment.create_database();
    let config = deployment.load_config();
    let unanswered = TcpListener::bind("127.0.0.1:0").unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let address = &config.find_node("replica-0").unwrap().admin_address;
        for service_id in [FramedServiceId::Relay, FramedServiceId::PeerReads] {
            writer.connect_framed(address, config.get_identity(), service_id).await.unwrap();
            let refusal =
                reader.connect_framed(address, config.get_identity(), service_id).await.map(drop);
            assert!(matches!(refusal, Err(Error::Unauthorized(_))), "{refusal:?}");
        }

        for method in [LogMethod::Write, LogMethod::FindCommitIds, LogMethod::ReportDurableLsns] {
            for is_forwarded in [false, true] {
                let call_node = async |node: &NodeConfig| {
                    let header = LogRequest { method: method.into(), ..LogRequest::default() };
                    let packet = split_packet(
                        encode_database(config.database),
                        (header, Default::default()),
                    );
                    let mut request = tonic::Request::new(futures::stream::iter(packet));
                    if is_forwarded {
                        request.metadata_mut().insert(FORWARD_HEADER, 1.into());
                    }
                    let mut stub = LogStub::new(reader.connect(&node.address)?);
                    let replies = stub.call(request).await.map_err(decode_status)?.into_inner();
                    PacketReader::<()>::new(config.database, replies).wait_for_packet().await
                };
                // The leader holds a call that it is asked to forward.
                let deadline = Deadline::now() + Duration::from_secs(30);
                let refusal = loop {
                    let calls = config.list_nodes(Role::Log).map(|node| Box::pin(call_node(node)));
                    match futures::future::select_all(calls).await.0 {
                        // An election ends a forwarded call.
                        Err(Error::Unavailable(_)) if Deadline::now() < deadline => {}
                        outcome => break outcome,
                    }
                };
                assert!(
                    matches!(refusal, Err(Error::Unauthorized(_))),
                    "method={method:?} is_forwarded={is_forwarded}: {refusal:?}"
                );
            }
        }

        // One of the nodes that this hides is the leader.
        for (index, _) in config.nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Log)
        {
            let mut config = config.clone();
            config.nodes[index].address = unanswered.local_addr().unwrap().to_string();
            let log = LogClient::new(Arc::new(config), reader.clone(), "test").unwrap();
            // A leader that believed this observation would stop, as after a loss of records.
            log.report_durable_lsn("page-0", Lsn(1 << 40));
            log.read_status(Deadline::now() + Duration::from_secs(30)).await.unwrap();
        }
    });
    deployment.commit_addition("first", 5);
    deployment.workspace.wait_until_running(TARGET);
}

#[test]
fn does_not_report_as_stopped_a_node_that_up_did_not_start() {
    let mut deployment = Deployment::init("");
    deployment.start_node("replica-0", "");
    let workspace = &deployment.workspace;
    workspace.assert_refused("status", "--cluster cluster.toml");
    wait_until(|| workspace.list_nodes("--dir .")[1]["state"] == "loading");
    assert_eq!(workspace.list_nodes("--dir .")[0]["state"], "stopped");
    workspace.assert_refused("down --dir .", "replica-0 was not started by `porthold up`");
}

#[test]
fn requires_a_token_without_tls_except_for_health_checks() {
    let mut deployment = Deployment::init("--secure --no-tls");
    deployment.workspace.run("credentials");
    deployment.start_node("replica-0", "");
    let node = deployment.load_config().find_node("replica-0").unwrap().clone();
    retry_until_ok(|| call(&node.address, &deployment.load_credentials("cluster.toml"), "ECHO up"));
    assert!(
        call(&node.address, &Credentials::default(), "PAGE.READ 7 0 8")
            .unwrap_err()
            .starts_with("NOAUTH")
    );
    let get_code = |path, token| send_http_get(&node.admin_address, path, token).0;
    assert_eq!(
        ["/health", "/ready", "/metrics", "/status"].map(|path| get_code(path, None)),
        [200, 503, 401, 401]
    );
    assert_eq!(get_code("/metrics", Some(deployment.read_token().trim())), 200);
}

#[test]
fn uses_tls_if_a_cluster_file_with_credentials_omits_the_key() {
    let mut deployment = Deployment::init("--secure");
    deployment.workspace.run("credentials");
    let tls_credentials = deployment.load_credentials("cluster.toml");
    let path = deployment.workspace.locate("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains("tls = true\n"));
    fs::write(&path, text.replace("tls = true\n", "")).unwrap();
    deployment.start_node("replica-0", "");
    let address = deployment.get_address("replica-0");
    retry_until_ok(|| call(&address, &deployment.load_credentials("cluster.toml"), "ECHO up"));
    call(&address, &tls_credentials, "ECHO up").unwrap();
}

#[test]
fn replaces_a_log_node_and_a_page_node_at_new_addresses_while_running() {
    let mut deployment = Deployment::init("");
    deployment.create_database();
    deployment.commit_addition("first", 1);
    deployment.nodes.retain(|name, _| name != "log-0" && name != "page-0");
    let mut config = deployment.load_config();
    for node in config.nodes.iter_mut().filter(|node| node.name == "log-0" || node.name == "page-0")
    {
        node.address = node
            .address
            .replace(&format!("{}.1:", deployment.subnet), &format!("{}.4:", deployment.subnet));
        assert_ne!(node.address, deployment.get_address(&node.name));
    }
    fs::write(deployment.workspace.locate("cluster.toml"), config.to_toml().unwrap()).unwrap();
    for process in deployment.nodes.values() {
        kill_process(Pid::from_child(&process.0), Signal::HUP).unwrap();
    }
    deployment.start_node("log-0", "--data-dir new-log-0");
    deployment.start_node("page-0", "--data-dir new-page-0");
    deployment.workspace.wait_until_running(TARGET);

    for name in ["log-1", "page-1"] {
        let process = &mut deployment.nodes.get_mut(name).unwrap().0;
        kill_process(Pid::from_child(process), Signal::TERM).unwrap();
        assert!(process.wait().unwrap().success());
    }
    deployment.commit_addition("second", 10);
    assert_eq!(deployment.read_number(&Credentials::default()), 11);
}

#[test]
fn computes_and_clients_discover_replicas_that_are_in_no_other_cluster_file() {
    let mut deployment = Deployment::init("--secure");
    deployment.workspace.run("credentials");
    deployment.create_database();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::open(deployment.workspace.locate("cluster.toml"), create_options());
    let client = runtime.block_on(client).unwrap();
    for number in [1, 2] {
        let mut config = deployment.load_config();
        let addresses = [0, 1].map(|port| format!("{}.{number}:791{port}", deployment.subnet));
        let name = format!("replica-{number}");
        config.nodes.push(NodeConfig::new(name.clone(), Role::Replica, addresses));
        let file = format!("{name}.toml");
        fs::write(deployment.workspace.locate(&file), config.to_toml().unwrap()).unwrap();
        let process = deployment.workspace.spawn(&format!("node --cluster {file} {name}"));
        deployment.nodes.insert(name, process);
    }
    let cluster = Cluster::attach(deployment.workspace.locate("replica-1.toml")).unwrap();
    let wait_for_owner_count = |expected: f64| {
        retry_until_ok(|| {
            let reports = runtime.block_on(cluster.get_status());
            let mut counts = Vec::from_iter(
                reports.iter().flat_map(|it| it.metrics.get("fleet_owners").copied()),
            );
            let nodes = client.list_nodes();
            counts
                .push(nodes.iter().filter(|node| node.is_ready && !node.is_primary).count() as f64);
            if counts == [expected; 4] { Ok(()) } else { Err(format!("{counts:?} {nodes:?}")) }
        });
    };
    wait_for_owner_count(3.0);
    let pid = Pid::from_child(&deployment.nodes["replica-2"].0);
    kill_process(pid, Signal::STOP).unwrap();
    wait_for_owner_count(2.0);
    kill_process(pid, Signal::CONT).unwrap();
    wait_for_owner_count(3.0);
    deployment.nodes.remove("replica-2");
    wait_for_owner_count(2.0);
}

#[test]
fn refuses_a_wrong_directory_a_port_in_use_and_an_open_listener() {
    let mut deployment = Deployment::init("");
    deployment.create_database();
    deployment.commit_addition("first", 1);
    let assert_refused = |deployment: &Deployment, arguments: &str, expected: &str| {
        deployment.workspace.assert_refused(&format!("node {arguments}"), expected);
    };
    assert_refused(&deployment, &format!("{TARGET} log-0"), "in use by another process");
    deployment.nodes.clear();
    assert_refused(&deployment, &format!("{TARGET} log-0 --create"), "already holds data");
    assert_refused(
        &deployment,
        &format!("{TARGET} log-1 --data-dir log-0"),
        "belongs to node log-0",
    );
    assert_refused(&deployment, &format!("{TARGET} log-1 --data-dir ."), "not a node's directory");
    assert_refused(&deployment, &format!("{TARGET} log-7"), "log-7");
    deployment.workspace.assert_refused("init", "cluster.toml exists");
    deployment.workspace.run(&format!("init --cluster other.toml --hosts {}.9", deployment.subnet));
    let database = deployment.load_config().database;
    assert_refused(
        &deployment,
        "--cluster other.toml log-0",
        &format!("belongs to database {database}"),
    );

    let address = deployment.get_address("page-0");
    let _listener = TcpListener::bind(&address).unwrap();
    assert_refused(
        &deployment,
        &format!("{TARGET} page-0 --data-dir unused"),
        &format!("cannot listen on {address}"),
    );
    assert!(!deployment.workspace.locate("unused").exists());

    let mut config = deployment.load_config();
    config.nodes[0].process.admin_listen_address = Some("0.0.0.0:7401".into());
    fs::write(deployment.workspace.locate("cluster.toml"), config.to_toml().unwrap()).unwrap();
    assert_refused(&deployment, &format!("{TARGET} primary"), "must set `credentials`");
}

/// The directory of the cluster file opens as a local cluster that has no supervisor.
#[test]
fn commands_reach_nodes_that_no_supervisor_started() {
    let mut deployment = Deployment::init("");
    deployment.workspace.assert_refused("skip-page-nodes --dir .", "stopped log-0, log-1, log-2");
    deployment.create_database();
    deployment.commit_addition("first", 5);
    let workspace = &deployment.workspace;
    workspace.run("promote --dir . replica-0");
    workspace.run("skip-page-nodes --dir .");
    // Only the node itself can give this refusal.
    workspace.assert_refused("fault --dir . isolate log-0", "--allow-faults");
    workspace.assert_refused("fault --dir . kill log-0", "not started by `porthold up`");
    workspace.run("export --dir . backup");
}

#[test]
fn commands_reach_a_node_that_runs_beside_supervised_ones() {
    let workspace = Workspace::start_cluster("--replicas 1 --dir local");
    workspace.run("fault --dir local kill replica-0");
    let _replica = workspace.spawn(
        "node --cluster local/cluster.toml replica-0 --data-dir local/replica-0 --allow-faults",
    );
    workspace.wait_until_running("--cluster local/cluster.toml");
    let get_state = || {
        let nodes = workspace.list_nodes("--dir local");
        nodes.into_iter().find(|node| node["name"] == "replica-0").unwrap()["state"].take()
    };
    assert_eq!(get_state(), "running");
    workspace.run("fault --dir local isolate replica-0");
    assert_eq!(get_state(), "isolated");
    workspace.run("fault --dir local heal");
    for command in ["fault kill", "fault pause", "fault restart", "remove-replica"] {
        let arguments = format!("{command} replica-0 --dir local");
        workspace.assert_refused(&arguments, "not started by `porthold up`");
    }
    workspace.wait_until_running("--dir local");
    workspace.run("promote --dir local replica-0");
}

#[test]
fn serves_a_unix_socket_with_tokens_and_replaces_only_a_stale_one() {
    let directory = tempfile::tempdir().unwrap();
    let options = format!("--secure --set unix_socket_directory={}", directory.path().display());
    let mut deployment = Deployment::init(&options);
    deployment.workspace.run("credentials");
    let reader = deployment.create_client("reader", &deployment.read_token());
    deployment.create_database();
    deployment.commit_addition("first", 5);
    let path = format!("{}/replica-0.sock", directory.path().display());
    let read_number =
        || parse_slice(&retry_until_ok(|| call(&path, &reader, "PAGE.READ FORMAT I64 7 0 8")));
    assert_eq!(read_number(), 5);
    assert!(call(&path, &Credentials::default(), "PING").unwrap_err().starts_with("NOAUTH"));

    deployment.nodes.remove("replica-0");
    deployment.start_node("replica-0", "");
    assert_eq!(read_number(), 5);

    deployment.nodes.remove("replica-0");
    let (command, message) =
        (format!("node {TARGET} replica-0"), format!("cannot listen on {path}"));
    fs::remove_file(&path).unwrap();
    let other_listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
    deployment.workspace.assert_refused(&command, &message);
    drop(other_listener);
    fs::remove_file(&path).unwrap();
    fs::write(&path, "data").unwrap();
    deployment.workspace.assert_refused(&command, &message);
    assert_eq!(fs::read_to_string(&path).unwrap(), "data");
    Workspace::new().assert_refused("up --set unix_socket_directory=run", "not an absolute path");
}
