//! The process that is the parent of every node of a local cluster.
//!
//! A child's pid cannot be reused until its parent reaps it, so a signal never reaches another
//! process. Each node asks the kernel for `SIGKILL` on the supervisor's death, which works while it
//! is paused. The supervisor in turn stops everything when its standard input, a pipe from the
//! command that started it, closes. See `journal/design/local-cluster-processes.md`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use porthold_config::{ClusterConfig, NodeConfig};
use porthold_net::{
    ConnectionLimits, ConnectionPermit, ConnectionTable, DescriptorBudget, Listener,
};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::net::{UnixListener, UnixStream};
use tokio::signal::unix::{SignalKind, signal};

use crate::error::PathContext;
use crate::failure_budget::check_failure_budget;
use crate::files::{remove_directory, try_lock_directory};
use crate::layout::Layout;
use crate::ports::Reservations;
use crate::supervisor_client::{Operation, Process, ProcessList, Request, get_socket_path};
use crate::{Error, Result};

const SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
const CHILD_POLL_INTERVAL: Duration = Duration::from_millis(1);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

/// Supervises the local cluster in `directory` until it is stopped.
///
/// It writes one byte to standard output once it accepts requests. One byte on standard input
/// detaches it from its parent. It must run on the main thread, because the kernel ties a child's
/// death signal to the thread that spawned it.
///
/// # Errors
///
/// [`Error::Invalid`] if the directory has a supervisor already.
pub async fn run_supervisor(
    directory: &Path,
    executable: PathBuf,
    is_temporary: bool,
) -> Result<()> {
    // A terminal's signals, and those sent to the parent's process group, must not skip clean-up.
    // Linux schedules each session as one group, which would give a benchmark's whole cluster the
    // CPU share of its load generator. So only a cluster that may be detached gets a session.
    let result = if is_temporary {
        rustix::process::setpgid(None, None)
    } else {
        rustix::process::setsid().map(drop)
    };
    result.describe("start a process group for", directory)?;
    let layout = Layout::new(directory)?;
    let lock = try_lock_directory(directory)?.ok_or_else(|| {
        Error::Invalid(format!("the cluster in {} is already running", directory.display()))
    })?;
    let config = ClusterConfig::load(&layout.cluster_file())?;
    let mut supervisor = Supervisor {
        layout,
        config,
        executable,
        children: BTreeMap::new(),
        ports: BTreeMap::new(),
        discarded_directories: Vec::new(),
        has_lost_parent: false,
    };
    let result =
        supervisor.serve_requests(&get_socket_path(&lock)).await.describe("supervise", directory);
    let _ = fs::remove_file(get_socket_path(&lock));
    // Computes stop first, so that their commits in flight can still finish.
    let (computes, services): (Vec<_>, Vec<_>) =
        supervisor.config.nodes.iter().cloned().partition(|node| node.role.is_compute());
    for nodes in [computes, services] {
        supervisor.stop_nodes(&nodes, if is_temporary { Signal::KILL } else { Signal::TERM });
    }
    supervisor.ports.clear();
    supervisor.layout.free_shared_memory(&supervisor.config)?;
    if is_temporary || supervisor.has_lost_parent {
        supervisor.layout.remove_restart_records(&supervisor.config)?;
    }
    if is_temporary {
        supervisor.layout.remove_cluster(&supervisor.config)?;
    }
    result
}

struct Supervisor {
    layout: Layout,
    /// The cluster file at start-up, with every node that was started since.
    config: ClusterConfig,
    executable: PathBuf,
    /// Unreaped children only.
    children: BTreeMap<String, Child>,
    ports: BTreeMap<String, Reservations>,
    /// What the current request deletes once it has started its nodes.
    discarded_directories: Vec<PathBuf>,
    /// Whether the cluster ends with the process that owns it, and so must leave no shared memory.
    has_lost_parent: bool,
}

impl Supervisor {
    async fn serve_requests(&mut self, socket_path: &Path) -> io::Result<()> {
        let mut parent = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
        let mut child_exits = signal(SignalKind::child())?;
        // The kernel sends `SIGHUP` to a group with a paused member when the parent dies.
        let _ignored_hangups = signal(SignalKind::hangup())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let _ = fs::remove_file(socket_path);
        let limits = ConnectionLimits::new(DescriptorBudget::default().admin_connections);
        let socket = UnixListener::bind(socket_path)?;
        let mut listener =
            Listener::new(socket, ConnectionTable::new(limits), Some(CLIENT_TIMEOUT));
        let mut receptions = FuturesUnordered::new();
        io::stdout().write_all(b"\n")?;
        let mut is_attached = true;
        loop {
            tokio::select! {
                biased;
                byte = parent.read_u8(), if is_attached => match byte {
                    Ok(_) => is_attached = false,
                    Err(_) => {
                        self.has_lost_parent = true;
                        return Ok(());
                    }
                },
                _ = terminations.recv() => return Ok(()),
                _ = child_exits.recv() => self.reap_children(),
                Some(reception) = receptions.next() => match self.serve_request(reception).await {
                    Ok(Operation::Exit) => return Ok(()),
                    Ok(_) => {}
                    Err(error) => tracing::warn!(%error, "dropped a request"),
                },
                (stream, permit) = listener.accept_connection() => {
                    receptions.push(receive_request(stream, permit));
                }
            }
        }
    }

    /// Requests run one at a time, so that no start overlaps a wipe or the exit.
    async fn serve_request(
        &mut self,
        reception: io::Result<(Request, UnixStream)>,
    ) -> io::Result<Operation> {
        let (Request { operation, nodes }, mut stream) = reception?;
        self.reap_children();
        let mut result = self.execute_operation(operation, &nodes);
        for path in self.discarded_directories.drain(..) {
            result = result.and(remove_directory(&path));
        }
        let reply = result.map(|()| self.list_processes());
        let _ =
            tokio::time::timeout(CLIENT_TIMEOUT, stream.write_all(&serde_json::to_vec(&reply)?))
                .await;
        Ok(operation)
    }

    fn execute_operation(&mut self, operation: Operation, nodes: &[NodeConfig]) -> Result<()> {
        match operation {
            Operation::List | Operation::Exit => {}
            Operation::Create => self.start_nodes(nodes, true, false)?,
            Operation::Start { is_cold } => self.start_nodes(nodes, false, is_cold)?,
            Operation::Restart { is_cold } => self.restart_nodes(nodes, is_cold)?,
            Operation::Kill => self.stop_nodes(nodes, Signal::KILL),
            Operation::Terminate => {
                self.signal_nodes(nodes, Signal::TERM);
                self.signal_nodes(nodes, Signal::CONT);
            }
            Operation::Pause => {
                self.signal_nodes(nodes, Signal::STOP);
                self.wait_for_nodes(nodes, SIGNAL_TIMEOUT, is_paused);
            }
            Operation::Resume => self.signal_nodes(nodes, Signal::CONT),
            Operation::WipeDisk { is_forced } => {
                if !is_forced {
                    let is_lost = |node: &NodeConfig| self.layout.is_disk_lost(node);
                    check_failure_budget(&self.config, nodes, is_lost)?;
                }
                self.remove_states(nodes)?;
            }
            Operation::Remove => {
                self.stop_nodes(nodes, Signal::TERM);
                self.ports.retain(|name, _| nodes.iter().all(|node| node.name != *name));
                self.remove_states(nodes)?;
            }
        }
        Ok(())
    }

    /// Removes the directories and caches of `nodes`, or of none if one is refused.
    fn remove_states(&self, nodes: &[NodeConfig]) -> Result<()> {
        for node in nodes {
            if self.children.contains_key(&node.name) {
                return Err(Error::Invalid(format!(
                    "cannot wipe the disk of {}: it is running; kill it first",
                    node.name
                )));
            }
            self.layout.check_node_directory(&self.config, node)?;
        }
        nodes.iter().try_for_each(|node| self.layout.remove_node_state(&self.config, node))
    }

    /// Starts those of `nodes` that have no process.
    fn start_nodes(&mut self, nodes: &[NodeConfig], create: bool, is_cold: bool) -> Result<()> {
        let nodes: Vec<_> =
            nodes.iter().filter(|node| !self.children.contains_key(&node.name)).collect();
        for &node in &nodes {
            self.ports.insert(node.name.clone(), Reservations::reserve_node(node)?);
        }
        for node in nodes {
            let is_cold = is_cold && node.role.is_compute();
            // The node discards its cached pages itself, and keeps their memory.
            if is_cold {
                self.discard_directory(node)?;
            }
            if self.config.find_node(&node.name).is_none() {
                self.config.nodes.push(node.clone());
            }
            let log_path = self.layout.log_file(&node.name);
            let log = File::options()
                .create(true)
                .append(true)
                .open(&log_path)
                .describe("open", &log_path)?;
            let child = Command::new(&self.executable)
                .args(["node", "--cluster"])
                .arg(self.layout.cluster_file())
                .args([&node.name, "--data-dir"])
                .arg(self.layout.node_directory(&node.name))
                .args(["--allow-faults", "--parent-pid", &std::process::id().to_string()])
                .args((create && !self.layout.has_data(node)).then_some("--create"))
                .args(is_cold.then_some("--cold"))
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(log)
                .spawn()
                .describe("run", &self.executable)?;
            tracing::info!(node = node.name, pid = child.id(), "started");
            self.children.insert(node.name.clone(), child);
        }
        Ok(())
    }

    /// Moves the directory of `node` away. Deleting it takes milliseconds, which would delay every later start.
    fn discard_directory(&mut self, node: &NodeConfig) -> Result<()> {
        self.layout.check_node_directory(&self.config, node)?;
        let path = self.layout.node_directory(&node.name);
        let name = format!("discarded-{}", node.name);
        let target = self.layout.log_directory().join(name);
        if fs::rename(&path, &target).is_err() {
            remove_directory(&path)?;
        }
        self.discarded_directories.push(target);
        Ok(())
    }

    /// Kills all of `nodes` at once, and starts each as soon as its own process has exited.
    fn restart_nodes(&mut self, nodes: &[NodeConfig], is_cold: bool) -> Result<()> {
        self.signal_nodes(nodes, Signal::KILL);
        let (mut exiting, deadline) = (nodes.to_vec(), Instant::now() + SIGNAL_TIMEOUT);
        while !exiting.is_empty() && Instant::now() < deadline {
            std::thread::sleep(CHILD_POLL_INTERVAL);
            self.reap_children();
            let has_exited = |node: &mut NodeConfig| !self.children.contains_key(&node.name);
            let exited = Vec::from_iter(exiting.extract_if(.., has_exited));
            self.start_nodes(&exited, false, is_cold)?;
        }
        Ok(())
    }

    /// Sends `signal`, then `SIGKILL` after the shutdown timeout, and returns once the nodes are reaped.
    fn stop_nodes(&mut self, nodes: &[NodeConfig], signal: Signal) {
        let shutdown_timeout = self.config.settings.compute_shutdown_timeout();
        for (signal, timeout) in [(signal, shutdown_timeout), (Signal::KILL, SIGNAL_TIMEOUT)] {
            self.signal_nodes(nodes, signal);
            self.signal_nodes(nodes, Signal::CONT);
            self.wait_for_nodes(nodes, timeout, |_| false);
        }
    }

    fn signal_nodes(&self, nodes: &[NodeConfig], signal: Signal) {
        for child in nodes.iter().filter_map(|node| self.children.get(&node.name)) {
            kill_process(Pid::from_child(child), signal)
                .expect("an unreaped child accepts signals");
        }
    }

    /// Blocks until each of `nodes` has exited or satisfies `is_done`, or until `timeout`.
    fn wait_for_nodes(
        &mut self,
        nodes: &[NodeConfig],
        timeout: Duration,
        is_done: fn(&Child) -> bool,
    ) {
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline
            && !nodes.iter().filter_map(|node| self.children.get(&node.name)).all(is_done)
        {
            std::thread::sleep(CHILD_POLL_INTERVAL);
            self.reap_children();
        }
    }

    fn reap_children(&mut self) {
        self.children.retain(|name, child| match child.try_wait() {
            Ok(None) => true,
            result => {
                let status = result.ok().flatten().map(|status| status.to_string());
                tracing::info!(node = name, status, "exited");
                false
            }
        });
    }

    fn list_processes(&self) -> ProcessList {
        let describe = |child: &Child| Process { pid: child.id(), is_paused: is_paused(child) };
        self.children.iter().map(|(name, child)| (name.clone(), describe(child))).collect()
    }
}

/// Reads a request. Many are read at a time, so that a silent connection delays no other.
async fn receive_request(
    mut stream: UnixStream,
    permit: ConnectionPermit,
) -> io::Result<(Request, UnixStream)> {
    let mut bytes = Vec::new();
    permit
        .run_until_evicted(stream.read_to_end(&mut bytes))
        .await
        .ok_or(io::ErrorKind::TimedOut)??;
    Ok((serde_json::from_slice(&bytes)?, stream))
}

/// Asks the kernel, so that a `SIGSTOP` from elsewhere is seen too.
fn is_paused(child: &Child) -> bool {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    matches!(waitid(WaitId::Pid(Pid::from_child(child)), options), Ok(Some(_)))
}
