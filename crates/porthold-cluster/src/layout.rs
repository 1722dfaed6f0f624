//! The files of a local cluster's directory.

use std::fs;
use std::path::{Path, PathBuf};

use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, NodeConfig, Role};
use porthold_core::{DatabaseId, compute_checksum};

use crate::data_directory::{
    REBUILD_MARKER_FILE, ROLE_DIRECTORY, has_role_files, remove_node_files,
};
use crate::error::PathContext;
use crate::files::{remove_directory, remove_shared_memory, sync_parent};
use crate::{DataDirectory, Result};

/// The absolute path of a local cluster's directory.
#[derive(Clone, Debug)]
pub(crate) struct Layout(pub(crate) PathBuf);

impl Layout {
    pub(crate) fn new(directory: &Path) -> Result<Self> {
        let path = fs::canonicalize(directory).or_else(|_| std::path::absolute(directory));
        path.describe("resolve", directory).map(Self)
    }

    pub(crate) fn cluster_file(&self) -> PathBuf {
        self.0.join(CLUSTER_FILE_NAME)
    }

    /// Exists until the services of a new database first serve, so that an interrupted creation
    /// is resumed.
    pub(crate) fn creation_marker(&self) -> PathBuf {
        self.0.join("creating")
    }

    pub(crate) fn node_directory(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub(crate) fn log_directory(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub(crate) fn log_file(&self, name: &str) -> PathBuf {
        self.log_directory().join(format!("{name}.log"))
    }

    /// Returns the last line that process `name` logged, for an error message.
    pub(crate) fn describe_exit(&self, name: &str) -> String {
        let path = self.log_file(name);
        let text = fs::read(&path).unwrap_or_default();
        let text = String::from_utf8_lossy(&text);
        let line = text.lines().next_back().unwrap_or("no output");
        format!("{name} exited: {} (see {})", line.trim_start_matches("error: "), path.display())
    }

    /// Returns whether the role of `node` has written any file.
    pub(crate) fn has_data(&self, node: &NodeConfig) -> bool {
        has_role_files(&self.node_directory(&node.name))
    }

    /// Returns whether `node` started on an empty disk, and has not served since.
    pub(crate) fn is_rebuilding(&self, node: &NodeConfig) -> bool {
        self.node_directory(&node.name).join(REBUILD_MARKER_FILE).exists()
    }

    /// Returns whether the disk of the log or page node `node` is empty or rebuilding.
    pub(crate) fn is_disk_lost(&self, node: &NodeConfig) -> bool {
        let is_empty = match node.role {
            // A page node of a new database has no file until its first flush.
            Role::Page => !self.node_directory(&node.name).join(ROLE_DIRECTORY).exists(),
            _ => !self.has_data(node),
        };
        is_empty || self.is_rebuilding(node)
    }

    /// Fails if the directory of `node` is in use, or holds files that are not that node's.
    pub(crate) fn check_node_directory(
        &self,
        config: &ClusterConfig,
        node: &NodeConfig,
    ) -> Result<()> {
        let path = self.node_directory(&node.name);
        if path.exists() {
            DataDirectory::lock(&path, config.database, node, false)?;
        }
        Ok(())
    }

    /// Removes everything that stopped node `node` keeps on this machine.
    pub(crate) fn remove_node_state(
        &self,
        config: &ClusterConfig,
        node: &NodeConfig,
    ) -> Result<()> {
        self.free_node_memory(config, node)?;
        let path = self.node_directory(&node.name);
        // Removing a link would move the node to the cluster directory's disk.
        if path.is_symlink() { remove_node_files(&path) } else { remove_directory(&path) }
    }

    /// Makes the directory of each log node a link to a new subdirectory of `parent`.
    pub(crate) fn link_log_nodes(&self, config: &ClusterConfig, parent: &Path) -> Result<()> {
        let parent = fs::canonicalize(parent).describe("resolve", parent)?;
        config.list_nodes(Role::Log).try_for_each(|node| {
            let target = parent.join(format!("porthold-{}-{}", config.database, node.name));
            fs::create_dir(&target).describe("create", &target)?;
            sync_parent(&target)?;
            let link = self.node_directory(&node.name);
            std::os::unix::fs::symlink(&target, &link).describe("create", &link)
        })
    }

    /// Removes the directory of a stopped cluster, and those that [`Self::link_log_nodes`] created.
    pub(crate) fn remove_cluster(&self, config: &ClusterConfig) -> Result<()> {
        let paths = config.list_nodes(Role::Log).map(|node| self.node_directory(&node.name));
        for target in paths.filter_map(|path| Some(self.0.join(path.read_link().ok()?))) {
            remove_node_files(&target)?;
            // It stays if it holds other files.
            let _ = fs::remove_dir(target);
        }
        remove_directory(&self.0)
    }

    fn free_node_memory(&self, config: &ClusterConfig, node: &NodeConfig) -> Result<()> {
        let directory = self.node_directory(&node.name);
        remove_shared_memory(&locate_shared_memory(&directory, config.database, &node.name))
    }

    /// Frees the computes' caches, and keeps their hot lists. All nodes must be stopped.
    pub(crate) fn free_shared_memory(&self, config: &ClusterConfig) -> Result<()> {
        let mut computes = config.nodes.iter().filter(|node| node.role.is_compute());
        computes.try_for_each(|node| self.free_node_memory(config, node))
    }

    /// Removes what lets two of the stopped log nodes start without the third.
    pub(crate) fn remove_restart_records(&self, config: &ClusterConfig) -> Result<()> {
        config.list_nodes(Role::Log).try_for_each(|node| self.free_node_memory(config, node))
    }
}

/// Returns the shared memory file of the node `name`. The hash of its absolute `directory` keeps
/// copies of one cluster apart.
pub(crate) fn locate_shared_memory(directory: &Path, database: DatabaseId, name: &str) -> PathBuf {
    let hash = compute_checksum(directory.as_os_str().as_encoded_bytes());
    format!("/dev/shm/porthold-{database}-{hash:08x}-{name}").into()
}
