//! Starting and stopping a local cluster, and changing its set of replicas.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use porthold_client::LogClient;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::{LogService, WriterIdentity};
use porthold_net::Transport;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::{Instant, sleep};

use crate::error::PathContext;
use crate::files::{sync_parent, try_lock_directory};
use crate::layout::Layout;
use crate::retry::{POLL_INTERVAL, retry_until};
use crate::supervisor_client::{Operation, SUPERVISOR_TIMEOUT};
use crate::{Cluster, Error, Result};

/// Covers recovery of large log and page directories on a busy machine.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const WRITER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const SUPERVISOR_NAME: &str = "supervisor";

/// How to run a local cluster.
#[derive(Clone, Debug)]
pub struct StartOptions {
    /// The `porthold` binary.
    pub executable: PathBuf,
    /// Whether the cluster's directory is deleted when it stops, for whatever reason.
    pub is_temporary: bool,
}

/// Ownership of a local cluster's processes. Dropping it, or the death of this process, stops them.
#[derive(Debug)]
pub struct RunningCluster {
    supervisor: Child,
    /// The supervisor stops the cluster when this pipe closes.
    pipe: Option<ChildStdin>,
    layout: Layout,
}

impl RunningCluster {
    /// Stops every node, and returns once all have exited.
    ///
    /// # Errors
    ///
    /// As [`Self::wait`].
    pub async fn stop(mut self) -> Result<()> {
        self.pipe = None;
        self.wait().await
    }

    /// Waits until the cluster is stopped, as by `porthold down`. Cancel safe.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if the supervisor failed.
    pub async fn wait(&mut self) -> Result<()> {
        let status =
            self.supervisor.wait().await.describe("wait for the supervisor of", &self.layout.0)?;
        if !status.success() {
            return Err(Error::Failed(format!(
                "{} ({status})",
                self.layout.describe_exit(SUPERVISOR_NAME)
            )));
        }
        Ok(())
    }

    /// Lets the cluster outlive this process.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if the supervisor has exited.
    pub async fn detach(self) -> Result<()> {
        let mut pipe = self.pipe.expect("only `stop` closes the pipe");
        pipe.write_u8(0).await.describe("detach the supervisor of", &self.layout.0)
    }
}

impl Cluster {
    /// Starts every node as its own process, and returns once the cluster serves.
    ///
    /// Cancel safe: dropping the future stops the processes.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the cluster is running or a port is in use, and [`Error::Failed`] if a
    /// node exits. No process is left behind.
    pub async fn start(&self, options: StartOptions) -> Result<RunningCluster> {
        self.require_stopped().await?;
        let running = self.spawn_supervisor(options).await?;
        match self.start_nodes().await {
            Ok(()) => Ok(running),
            Err(error) => {
                let _ = running.stop().await;
                Err(error)
            }
        }
    }

    /// Checks that the cluster is not running, after waiting for a stop in progress.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is running.
    pub async fn require_stopped(&self) -> Result<()> {
        self.wait_for_lock(true).await.map(drop)
    }

    /// Waits until no supervisor holds the directory's lock, and returns the lock.
    async fn wait_for_lock(&self, fails_if_running: bool) -> Result<File> {
        let directory = &self.get_layout()?.0;
        let deadline = Instant::now() + SUPERVISOR_TIMEOUT;
        loop {
            if let Some(lock) = try_lock_directory(directory)? {
                return Ok(lock);
            }
            let is_running =
                fails_if_running && self.call_supervisor(Operation::List, &[]).await.is_ok();
            if is_running || Instant::now() >= deadline {
                return Err(Error::Invalid(format!(
                    "directory {} is in use by a running cluster; `porthold down` stops it",
                    directory.display()
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn spawn_supervisor(&self, options: StartOptions) -> Result<RunningCluster> {
        let layout = self.get_layout()?.clone();
        let log_path = layout.log_file(SUPERVISOR_NAME);
        let log = fs::create_dir_all(layout.log_directory())
            .and_then(|()| File::options().create(true).append(true).open(&log_path))
            .describe("open", &log_path)?;
        let mut command = Command::new(&options.executable);
        porthold_server::pass_original_umask(command.as_std_mut());
        let mut supervisor = command
            .args(["supervise", "--dir"])
            .arg(&layout.0)
            .args(options.is_temporary.then_some("--temporary"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            .spawn()
            .describe("run", &options.executable)?;
        let pipe = supervisor.stdin.take();
        if supervisor.stdout.take().expect("stdout is piped").read_u8().await.is_err() {
            let _ = supervisor.wait().await;
            return Err(Error::Failed(layout.describe_exit(SUPERVISOR_NAME)));
        }
        Ok(RunningCluster { supervisor, pipe, layout })
    }

    async fn start_nodes(&self) -> Result<()> {
        let marker = self.get_layout()?.creation_marker();
        if marker.exists() {
            let mut services = self.config.nodes.clone();
            services.retain(|node| !node.role.is_compute());
            self.call_supervisor(Operation::Create, &services).await?;
            self.wait_until_running(&services, Instant::now() + START_TIMEOUT).await?;
            fs::remove_file(&marker).describe("remove", &marker)?;
            sync_parent(&marker)?;
        }
        self.call_supervisor(Operation::Start { is_cold: false }, &self.config.nodes).await?;
        self.replace_removed_writer().await?;
        self.wait_until_serving(START_TIMEOUT).await
    }

    /// Promotes the `primary` node if the last writer is a replica that the cluster file no longer
    /// has. A log that has just started reports that writer as active, so the node leaves it the role.
    async fn replace_removed_writer(&self) -> Result<()> {
        let Some(primary) = self.config.list_nodes(Role::Primary).next() else { return Ok(()) };
        let deadline = Instant::now() + START_TIMEOUT;
        self.wait_until_running(&self.config.nodes, deadline).await?;
        if self.find_primary().await.is_ok() {
            return Ok(());
        }
        let writer = self.read_writer(deadline).await?;
        if writer.is_some_and(|writer| {
            writer.address.is_some() && self.config.find_node(&writer.name).is_none()
        }) {
            self.promote(&primary.name).await?;
        }
        Ok(())
    }

    /// Returns the log's last writer, whether or not it is running.
    async fn read_writer(&self, deadline: Instant) -> Result<Option<WriterIdentity>> {
        let log =
            LogClient::new(self.config(), Transport::new(self.credentials.clone()), "command")?;
        Ok(log.read_status(deadline).await?.writer)
    }

    /// Stops every node, keeps the database, and frees the computes' caches. A cluster that
    /// is already stopped is not an error.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a node runs without the supervisor, and [`Error::Failed`] if the
    /// supervisor does not answer or a file cannot be removed.
    pub async fn stop(&self) -> Result<()> {
        match self.call_supervisor(Operation::Exit, &[]).await {
            Ok(_) | Err(Error::Unavailable(_)) => {}
            Err(error) => return Err(error),
        }
        let layout = self.get_layout()?;
        match self.wait_for_lock(false).await {
            Ok(_lock) => {
                // The directory of a cluster file from `porthold init` opens as a local cluster.
                self.refuse_unsupervised_nodes(&self.config.nodes).await?;
                // A supervisor that was killed has not cleaned up.
                layout.free_shared_memory(&self.config)
            }
            // A temporary cluster deletes its directory.
            Err(_) if !layout.0.exists() => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Stops `nodes` gracefully, and kills those that exceed their time to exit.
    pub(crate) async fn terminate_nodes(&self, nodes: &[NodeConfig]) -> Result<()> {
        let deadline = Instant::now() + self.config.settings.compute_shutdown_timeout();
        let mut processes = self.call_supervisor(Operation::Terminate, nodes).await?;
        // The supervisor runs one request at a time, so it must not do the waiting.
        while nodes.iter().any(|node| processes.contains_key(&node.name)) {
            sleep(POLL_INTERVAL).await;
            let operation =
                if Instant::now() < deadline { Operation::List } else { Operation::Kill };
            processes = self.call_supervisor(operation, nodes).await?;
        }
        Ok(())
    }

    /// Stops the computes `nodes` gracefully, starts them cold, and returns once they serve.
    pub(crate) async fn replace_computes(&self, nodes: &[NodeConfig]) -> Result<()> {
        self.terminate_nodes(nodes).await?;
        self.call_supervisor(Operation::Start { is_cold: true }, nodes).await?;
        self.wait_until_running(nodes, Instant::now() + START_TIMEOUT).await
    }

    /// Excludes other edits of the cluster file until the result is dropped, and reads it again.
    async fn lock_config(&mut self) -> Result<File> {
        // An edit replaces the file, and the supervisor holds the lock of the file's directory.
        let directory = self.get_layout()?.log_directory();
        fs::create_dir_all(&directory).describe("create", &directory)?;
        let try_lock = || async {
            try_lock_directory(&directory)?.ok_or_else(|| {
                Error::Unavailable("another command is changing the cluster file".into())
            })
        };
        let lock = retry_until(Instant::now() + START_TIMEOUT, try_lock).await?;
        self.config = ClusterConfig::load(self.cluster_file())?.into();
        Ok(lock)
    }

    /// Adds a replica to a running local cluster, and returns it once it serves.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the cluster is down, and [`Error::Failed`] if the replica exits.
    pub async fn add_replica(&mut self, is_candidate: bool) -> Result<NodeConfig> {
        self.call_supervisor(Operation::List, &[]).await?;
        let lock = self.lock_config().await?;
        let mut config = ClusterConfig::clone(&self.config);
        let replica = self.append_replica(&mut config)?;
        replica.candidate = is_candidate;
        let nodes = [replica.clone()];
        self.get_layout()?.check_node_directory(&config, &nodes[0])?;
        self.replace_config(config)?;
        self.call_supervisor(Operation::Start { is_cold: true }, &nodes).await?;
        drop(lock);
        self.reload_nodes().await;
        self.wait_until_running(&nodes, Instant::now() + START_TIMEOUT).await?;
        let [replica] = nodes;
        Ok(replica)
    }

    /// Stops replica `name` of a running local cluster, and removes it from the cluster file.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is not a replica, or is currently the primary.
    pub async fn remove_replica(&mut self, name: &str) -> Result<()> {
        let _lock = self.lock_config().await?;
        let node = self.find_compute(name)?;
        if node.role == Role::Primary || self.get_node_status(&node).await.role == Role::Primary {
            return Err(Error::Invalid(format!("cannot remove {}: it is the primary", node.name)));
        }
        self.refuse_unsupervised_nodes(std::slice::from_ref(&node)).await?;
        self.require_running().await?;
        // A primary that is stopped or paused cannot say so itself. A candidate replaces it.
        if !self.config.nodes.iter().any(|other| other.candidate && other.name != node.name)
            && let Ok(Some(writer)) = self.read_writer(Instant::now() + WRITER_LOOKUP_TIMEOUT).await
            && writer.name == node.name
        {
            return Err(Error::Invalid(format!(
                "cannot remove {}: it is the primary; promote another compute first",
                node.name
            )));
        }
        self.terminate_nodes(std::slice::from_ref(&node)).await?;
        self.call_supervisor(Operation::Remove, std::slice::from_ref(&node)).await?;
        let mut config = ClusterConfig::clone(&self.config);
        config.nodes.retain(|other| other.name != node.name);
        self.replace_config(config)?;
        self.reload_nodes().await;
        Ok(())
    }

    /// Makes the nodes list the replicas of the cluster file. One that fails does so after a restart.
    async fn reload_nodes(&self) {
        let reloads =
            self.config.nodes.iter().map(|node| self.send_command(node, "/reload", &Value::Null));
        join_all(reloads).await;
    }
}
