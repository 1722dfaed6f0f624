//! Runs the binary, and talks to its nodes as a client does.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use porthold_client::resp::Connection;
use porthold_config::ClusterConfig;
use porthold_net::Credentials;
use porthold_protocol::resp::Reply;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpSocket;

pub const SMALL_CACHE: &str = "--cache-size 8MiB --log-memory 8MiB";
const TIMEOUT: Duration = Duration::from_secs(90);

/// A working directory. Dropping it stops the local clusters in it.
pub struct Workspace {
    directory: TempDir,
    port_reservations: Mutex<HashMap<SocketAddr, TcpSocket>>,
}

/// A child process that is killed on drop.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        for entry in std::fs::read_dir(&self.directory).unwrap().flatten() {
            let _ = self.build_command("down --dir").arg(entry.path()).output();
            remove_shared_memory(&entry.path());
            remove_shared_memory(&entry.path().join("cluster.toml"));
            if std::thread::panicking() {
                print_logs(&entry.path().join("logs"));
            }
        }
    }
}

/// If `path` is a cluster file, removes the files that its nodes left.
fn remove_shared_memory(path: &Path) {
    let is_toml = path.extension().is_some_and(|extension| extension == "toml");
    let Some(Ok(config)) = is_toml.then(|| ClusterConfig::load(path)) else {
        return;
    };
    let prefix = format!("porthold-{}-", config.database);
    for entry in std::fs::read_dir("/dev/shm").into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            let _ = std::fs::remove_file(entry.path());
        }
    }
}

fn print_logs(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let text = std::fs::read_to_string(entry.path()).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        eprintln!(
            "{}:\n{}",
            entry.path().display(),
            lines[lines.len().saturating_sub(15)..].join("\n")
        );
    }
}

impl Workspace {
    pub fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), port_reservations: Mutex::default() }
    }

    /// Returns a workspace with a detached cluster in the default directory.
    pub fn start_cluster(options: &str) -> Self {
        let workspace = Self::new();
        workspace.run(&format!("up --detach {SMALL_CACHE} {options}"));
        workspace
    }

    pub fn locate(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_porthold"));
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command
    }

    pub fn spawn(&self, arguments: &str) -> Process {
        Process(self.build_command(arguments).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Reserves each port of the local clusters that has no listener, as their supervisors do.
    /// Otherwise another test's new cluster could take the port of one that is stopped.
    pub fn reserve_ports(&self) {
        let entries = std::fs::read_dir(&self.directory).unwrap().flatten();
        let configs =
            entries.flat_map(|entry| ClusterConfig::load(&entry.path().join("cluster.toml")));
        let nodes = configs.flat_map(|config| config.nodes);
        for text in nodes.flat_map(|node| [node.address, node.admin_address]) {
            let (address, socket) = (text.parse().unwrap(), TcpSocket::new_v4().unwrap());
            socket.set_reuseaddr(true).unwrap();
            if socket.bind(address).is_ok() {
                self.port_reservations.lock().unwrap().insert(address, socket);
            }
        }
    }

    /// Runs a command that must succeed, and returns its output.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let name = arguments.split_whitespace().next();
        let output = std::thread::scope(|scope| {
            let command = scope.spawn(|| self.build_command(arguments).output().unwrap());
            // A port can be reserved once its node stops listening, just before the supervisor exits.
            while name == Some("down") && !command.is_finished() {
                self.reserve_ports();
                std::thread::sleep(Duration::from_millis(1));
            }
            command.join().unwrap()
        });
        if matches!(name, Some("bench" | "down" | "import" | "restore")) {
            self.reserve_ports();
        }
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts that a command exits with the status of bad input, and prints `expected`.
    #[track_caller]
    pub fn assert_refused(&self, arguments: &str, expected: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(expected), "{arguments}: {message}");
        assert_eq!(output.status.code(), Some(2), "{arguments}: {message}");
    }

    /// Returns the `nodes` of `porthold status --json` for the cluster that `target` names.
    pub fn list_nodes(&self, target: &str) -> Vec<Value> {
        let mut status: Value =
            serde_json::from_str(&self.run(&format!("status --json {target}"))).unwrap();
        serde_json::from_value(status["nodes"].take()).unwrap()
    }

    pub fn get_node(&self, name: &str) -> Value {
        self.list_nodes("").into_iter().find(|node| node["name"] == name).unwrap()
    }

    pub fn get_address(&self, name: &str, field: &str) -> String {
        self.get_node(name)[field].as_str().unwrap().into()
    }

    pub fn get_lsn(&self, name: &str) -> u64 {
        self.get_node(name)["lsn"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn wait_until_running(&self, target: &str) {
        retry_until_ok(|| {
            let pending =
                self.list_nodes(target).into_iter().find(|node| node["state"] != "running");
            pending.map_or(Ok(()), |node| Err(node.to_string()))
        });
    }

    /// Sends `command` once to node `name` of the default cluster.
    pub fn call(&self, name: &str, command: &str) -> Result<Value, String> {
        call(&self.get_address(name, "address"), &Credentials::default(), command)
    }

    /// Adds `amount` to the integer at the start of `page` on `name`, and returns the LSN.
    #[track_caller]
    pub fn commit_addition(&self, name: &str, page: u64, amount: i64) -> u64 {
        let command = format!("TXN.COMMIT {} ADD {page} 0 {amount}", rand::random::<u64>());
        retry_until_ok(|| self.call(name, &command)).as_u64().unwrap()
    }

    /// Returns the latest integer at the start of `page` on `name`.
    #[track_caller]
    pub fn read_number(&self, name: &str, page: u64) -> i64 {
        parse_slice(&retry_until_ok(|| {
            self.call(name, &format!("PAGE.READ FORMAT I64 {page} 0 8"))
        }))
    }
}

/// Returns the first slice of a `FORMAT I64` reply.
pub fn parse_slice(reply: &Value) -> i64 {
    reply[1][1].as_str().unwrap().parse().unwrap()
}

/// Sends one command on a new connection, and returns the reply or the error's text.
pub fn call(address: &str, credentials: &Credentials, command: &str) -> Result<Value, String> {
    let arguments: Vec<_> = command.split_whitespace().collect();
    let exchange = async {
        match Connection::open(address, credentials).await?.call(&arguments).await? {
            reply @ Reply::Error(_) => Err(reply.into_error()),
            reply => Ok(convert_reply(reply)),
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(exchange).map_err(|error| error.to_string())
}

fn convert_reply(reply: Reply<'_>) -> Value {
    match reply {
        Reply::Integer(number) => json!(number),
        Reply::Bulk(bytes) => json!(String::from_utf8_lossy(bytes)),
        Reply::Simple(text) | Reply::Error(text) => json!(text),
        Reply::Null => Value::Null,
        Reply::Array(elements) => elements.map(convert_reply).collect(),
    }
}

/// Sends a plain HTTP `GET`, and returns the status code and the body.
pub fn send_http_get(address: &str, path: &str, token: Option<&str>) -> (u16, String) {
    let mut stream = TcpStream::connect(address).unwrap();
    let authorization =
        token.map_or(String::new(), |token| format!("Authorization: Bearer {token}\r\n"));
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\n{authorization}\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

/// Repeats `attempt` until it succeeds, and panics with its last error on timeout.
#[track_caller]
pub fn retry_until_ok<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "after {TIMEOUT:?}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    retry_until_ok(|| condition().then_some(()).ok_or("the condition is false".into()));
}

/// Returns the processes whose command line names a path in `workspace`.
pub fn list_processes(workspace: &Workspace) -> Vec<i32> {
    let prefix = workspace.directory.path().canonicalize().unwrap().join("");
    let is_match = |pid: &i32| {
        let arguments = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        String::from_utf8_lossy(&arguments).contains(prefix.to_str().unwrap())
    };
    let entries = std::fs::read_dir("/proc").unwrap().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(is_match).collect()
}
