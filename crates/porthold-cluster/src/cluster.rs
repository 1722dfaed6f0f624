//! The handle to a cluster, and operations on its cluster file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use porthold_client::admin;
use porthold_config::{ClusterConfig, ClusterSpec, NodeConfig, Role};
use porthold_core::DatabaseId;
use porthold_net::Credentials;
use porthold_protocol::{AdminCommand, ExplainRequest, ReadExplanation};
use porthold_server::HOT_LIST_FILE_NAME;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::data_directory::ROLE_DIRECTORY;
use crate::files::{create_directory, list_entries, write_file};
use crate::layout::{Layout, locate_shared_memory};
use crate::ports::Reservations;
use crate::retry::retry_until;
use crate::{Error, ProcessState, Result};

/// Covers a node's start-up and a log election.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Above a node's own timeout for a promotion, so that its error, which names the cause, arrives.
const REPLY_TIMEOUT: Duration = Duration::from_secs(35);
const EXPLAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers writing a request to a paused node's socket.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(250);

/// A handle to a cluster, as its cluster file was when the handle was made.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) credentials: Credentials,
    cluster_file: PathBuf,
    /// `None` if the nodes are managed elsewhere.
    pub(crate) layout: Option<Layout>,
    /// Holds new ports until the supervisor has reserved them too.
    reservations: Vec<Arc<Reservations>>,
}

/// Writes `config` to the new file `path`.
///
/// # Errors
///
/// [`Error::Invalid`] if `config` is invalid or `path` exists.
pub fn write_cluster_file(config: &ClusterConfig, path: &Path) -> Result<()> {
    config.validate()?;
    if path.exists() {
        return Err(Error::Invalid(format!(
            "{} exists; a new cluster file would have a new database identity",
            path.display()
        )));
    }
    write_file(path, config.to_toml()?.as_bytes(), false)
}

impl Cluster {
    /// Sends one request to `node`'s admin port: a `POST` of `body`, or a `GET` if there is none.
    pub(crate) async fn call_admin<T: DeserializeOwned>(
        &self,
        node: &NodeConfig,
        path: &str,
        body: Option<&serde_json::Value>,
        timeout: Duration,
    ) -> Result<T> {
        let identity = self.config.get_identity();
        self.credentials.prefetch_address(&node.admin_address).await;
        admin::call_admin(identity, node, &self.credentials, path, body, timeout).await
    }

    /// Creates a new database in `directory`, on free loopback ports. It starts no process.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `spec` is invalid or `directory` holds a cluster's files.
    pub fn create_local(directory: impl AsRef<Path>, spec: &ClusterSpec) -> Result<Self> {
        Self::create_local_with_log_data(directory, spec, None)
    }

    /// As [`Self::create_local`]. With a `log_data_directory`, which may be on another disk, the
    /// log nodes' directories are symbolic links to new subdirectories of it.
    ///
    /// # Errors
    ///
    /// As [`Self::create_local`], and [`Error::Invalid`] if `log_data_directory` does not exist.
    pub fn create_local_with_log_data(
        directory: impl AsRef<Path>,
        spec: &ClusterSpec,
        log_data_directory: Option<&Path>,
    ) -> Result<Self> {
        let layout = Layout::new(directory.as_ref())?;
        let mut reservations = Reservations::default();
        let config = spec.build_config(DatabaseId(rand::random()), |_, _| {
            reservations.allocate_addresses(&[])
        })?;
        // Without its cluster file, a node's directory is the remains of another database.
        if let Some(entry) = list_entries(&layout.0).find(|entry| is_cluster_entry(entry)) {
            return Err(Error::Invalid(format!(
                "cannot create a database in {}: it already holds {entry:?}",
                layout.0.display()
            )));
        }
        if let Some(path) = log_data_directory.filter(|path| !path.is_dir()) {
            let text = format!("cannot keep the log in {}: it is not a directory", path.display());
            return Err(Error::Invalid(text));
        }
        create_directory(&layout.0)?;
        if let Some(path) = log_data_directory {
            layout.link_log_nodes(&config, path)?;
        }
        write_file(&layout.creation_marker(), b"", true)?;
        write_cluster_file(&config, &layout.cluster_file())?;
        Ok(Self { reservations: vec![Arc::new(reservations)], ..Self::open_local(&layout.0)? })
    }

    /// Opens the local cluster in `directory`, whether or not it is running.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if there is no valid cluster file.
    pub fn open_local(directory: impl AsRef<Path>) -> Result<Self> {
        let layout = Layout::new(directory.as_ref())?;
        if !layout.cluster_file().exists() {
            return Err(Error::Invalid(format!(
                "no cluster in {}; `porthold up` creates one, and --dir names another directory",
                layout.0.display()
            )));
        }
        let cluster = Self::attach(layout.cluster_file())?;
        Ok(Self { layout: Some(layout), ..cluster })
    }

    /// Opens a cluster whose processes are managed elsewhere, with the credentials that its file names.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the file or the credentials are invalid.
    pub fn attach(cluster_file: impl AsRef<Path>) -> Result<Self> {
        let cluster_file = cluster_file.as_ref().to_owned();
        let config = Arc::new(ClusterConfig::load_unconverted(&cluster_file)?);
        let credentials = Credentials::load_for_client(&config, &cluster_file)?;
        Ok(Self { config, credentials, cluster_file, layout: None, reservations: Vec::new() })
    }

    /// Returns the contents of the cluster file.
    pub fn config(&self) -> Arc<ClusterConfig> {
        self.config.clone()
    }

    /// Returns the path of the cluster file.
    pub fn cluster_file(&self) -> &Path {
        &self.cluster_file
    }

    /// Returns the shared memory file and the saved hot list of the compute `node`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] unless the cluster is local.
    pub fn locate_cache_files(&self, node: &NodeConfig) -> Result<(PathBuf, PathBuf)> {
        let directory = self.get_layout()?.node_directory(&node.name);
        let cache_path = locate_shared_memory(&directory, self.config.database, &node.name);
        Ok((cache_path, directory.join(ROLE_DIRECTORY).join(HOT_LIST_FILE_NAME)))
    }

    /// Returns the credentials that this handle presents.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Returns the nodes that match any of `patterns`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a pattern matches no node.
    pub fn match_nodes(&self, patterns: &[impl AsRef<str>]) -> Result<Vec<NodeConfig>> {
        Ok(self.config.match_nodes(patterns)?)
    }

    /// Returns the compute called `name`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] unless `name` matches exactly one node, which is a compute.
    pub fn find_compute(&self, name: &str) -> Result<NodeConfig> {
        match <[_; 1]>::try_from(self.match_nodes(&[name])?) {
            Ok([node]) if node.role.is_compute() => Ok(node),
            Ok([node]) => {
                Err(Error::Invalid(format!("{name} is a {} node, expected a compute", node.role)))
            }
            Err(nodes) => {
                Err(Error::Invalid(format!("{name:?} matches {} nodes, expected 1", nodes.len())))
            }
        }
    }

    pub(crate) fn get_layout(&self) -> Result<&Layout> {
        self.layout.as_ref().ok_or_else(|| {
            Error::Invalid(
                "this operation manages processes, so it requires a local cluster (--dir)".into(),
            )
        })
    }

    /// Adds a replica with the lowest unused index and free loopback ports to `config`.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if no port is free.
    pub fn append_replica<'a>(
        &mut self,
        config: &'a mut ClusterConfig,
    ) -> Result<&'a mut NodeConfig> {
        let name = (0..)
            .map(|index| format!("replica-{index}"))
            .find(|name| config.find_node(name).is_none())
            .expect("the range is unbounded");
        let mut reservations = Reservations::default();
        let node =
            NodeConfig::new(name, Role::Replica, reservations.allocate_addresses(&config.nodes)?);
        self.reservations.push(Arc::new(reservations));
        let index = config.nodes.iter().rposition(|node| node.role.is_compute());
        Ok(config.nodes.insert_mut(index.map_or(0, |index| index + 1), node))
    }

    /// Replaces the cluster file. A node reads it when it starts.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `config` is invalid, in which case the file is unchanged.
    pub fn replace_config(&mut self, config: ClusterConfig) -> Result<()> {
        config.validate()?;
        if config != *self.config {
            write_file(&self.cluster_file, config.to_toml()?.as_bytes(), true)?;
            self.config = Arc::new(config);
        }
        Ok(())
    }

    /// Makes compute `name` the primary.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is not a running compute, and the node's error otherwise.
    pub async fn promote(&self, name: &str) -> Result<()> {
        let node = self.find_compute(name)?;
        if let state @ (ProcessState::Stopped | ProcessState::Paused) =
            self.get_node_status(&node).await.state
        {
            return Err(Error::Invalid(format!("cannot promote {}: it is {state}", node.name)));
        }
        self.send_command(&node, "/command", &json!(AdminCommand::Promote)).await?;
        // `send_command` skips a node that stopped in the meantime.
        let report = self.get_node_status(&node).await;
        if report.role != Role::Primary || report.lsn.is_none() {
            return Err(Error::Failed(format!(
                "{} is a {} {} after promotion",
                node.name, report.state, report.role
            )));
        }
        Ok(())
    }

    /// Lets the restarted log nodes recover without a report from every shard.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if every log node is stopped, and otherwise the error of one that runs.
    pub async fn skip_page_nodes(&self) -> Result<()> {
        let nodes = Vec::from_iter(self.config.list_nodes(Role::Log).cloned());
        self.require_process("skip-page-nodes", &nodes).await?;
        self.broadcast_command(&nodes, AdminCommand::SkipPageNodes).await
    }

    /// Returns how compute `name` would serve a read now.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is not a compute, and otherwise the error that the read would get.
    pub async fn explain_read(
        &self,
        name: &str,
        request: ExplainRequest,
    ) -> Result<ReadExplanation> {
        self.call_admin(
            &self.find_compute(name)?,
            "/explain",
            Some(&json!(request)),
            EXPLAIN_TIMEOUT,
        )
        .await
    }

    /// Makes each node read its credentials again, and returns why one does not have this machine's.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if this machine lacks a file that a node needs.
    pub async fn list_credential_mismatches(&self) -> Result<Vec<String>> {
        let expected =
            Credentials::load_for_node(&self.config, &self.cluster_file, &[])?.compute_digest();
        let (mut nodes, mut checked_count) = (self.config.nodes.clone(), 0);
        let mut mismatches = Vec::new();
        while checked_count < nodes.len() {
            let checks =
                nodes[checked_count..].iter().map(|node| self.check_credentials(node, &expected));
            let results = futures::future::join_all(checks).await;
            checked_count = nodes.len();
            mismatches.extend(results.iter().filter_map(|result| result.clone().err()));
            for compute in results.into_iter().flatten().flatten() {
                if nodes.iter().all(|node| node.name != compute.name) {
                    nodes.push(compute);
                }
            }
        }
        Ok(mismatches)
    }

    /// Returns the computes that `node` is in contact with, or a mismatch unless its files have `expected_digest`.
    async fn check_credentials(
        &self,
        node: &NodeConfig,
        expected_digest: &str,
    ) -> Result<Vec<NodeConfig>, String> {
        let call =
            self.call_admin::<String>(node, "/credentials", Some(&Value::Null), REPLY_TIMEOUT);
        if call.await.map_err(|error| error.to_string())? != expected_digest {
            return Err(format!("{} has other files", node.name));
        }
        let call = self.call_admin(node, "/computes", None, REPLY_TIMEOUT);
        call.await.map_err(|error| error.to_string())
    }

    /// Sends an idempotent command, retrying while the node is starting or unreachable. A stopped
    /// node is skipped. A paused node executes the command when it resumes.
    pub(crate) async fn send_command(
        &self,
        node: &NodeConfig,
        path: &str,
        body: &Value,
    ) -> Result<()> {
        retry_until(Instant::now() + COMMAND_TIMEOUT, || async {
            let processes = self.list_processes().await.unwrap_or_default();
            if processes.get(&node.name).is_some_and(|process| process.is_paused) {
                let _ = self.call_admin::<()>(node, path, Some(body), QUEUE_TIMEOUT).await;
                return Ok(());
            } else if !self.has_process(std::slice::from_ref(node)).await {
                return Ok(());
            }
            self.call_admin(node, path, Some(body), REPLY_TIMEOUT).await
        })
        .await
    }
}

fn is_cluster_entry(entry: &str) -> bool {
    entry == porthold_config::CLUSTER_FILE_NAME
        || entry == "primary"
        || entry.rsplit_once('-').is_some_and(|(role, index)| {
            ["replica", "log", "page"].contains(&role) && index.parse::<u32>().is_ok()
        })
}
