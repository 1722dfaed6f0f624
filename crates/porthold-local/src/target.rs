//! The node to which a reader attaches.

use std::path::{Path, PathBuf};

use porthold_client::Credentials;
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig};
use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_protocol::resp::Reply;
use porthold_protocol::resp::attach::AttachAddress;

use crate::connector::Connector;
use crate::socket::Socket;

pub(crate) struct Target {
    cluster_file: PathBuf,
    pub node_name: String,
    node_address: String,
    pub connector: Connector,
    pub identity: DatabaseIdentity,
    pub page_count: u64,
    token: TokenSource,
}

enum TokenSource {
    Fixed(String),
    /// It follows a rotation.
    Files(Credentials),
}

impl Target {
    /// `path` is a cluster file, or a directory that holds one.
    pub fn load(path: &Path, node_name: &str, token: Option<String>) -> Result<Self> {
        let cluster_file = if path.is_dir() { path.join(CLUSTER_FILE_NAME) } else { path.into() };
        let cluster = ClusterConfig::load(&cluster_file)?;
        let Some(node) = cluster.find_node(node_name).filter(|node| node.role.is_compute()) else {
            let file_name = cluster_file.display();
            return Err(Error::Invalid(format!("{file_name} has no compute node {node_name:?}")));
        };
        let token = match token.filter(|_| cluster.credentials.is_some()) {
            Some(token) => TokenSource::Fixed(token.trim().into()),
            None => TokenSource::Files(Credentials::load_for_client(&cluster, &cluster_file)?),
        };
        Ok(Self {
            connector: Connector::new(&cluster, &cluster_file, node_name),
            // An engine may change its working directory.
            cluster_file: std::path::absolute(&cluster_file).unwrap_or(cluster_file),
            node_name: node_name.into(),
            node_address: node.address.clone(),
            identity: cluster.get_identity(),
            page_count: cluster.page_count,
            token,
        })
    }

    /// Connects to the node without blocking, and returns the address at which it listens.
    pub fn connect(&self) -> Result<(Socket, AttachAddress)> {
        self.connector.connect().map_err(|error| {
            let (node_name, address) = (&self.node_name, &self.connector.default_address);
            Error::Unavailable(format!("cannot reach {node_name} at address={address}: {error}"))
        })
    }

    /// Returns the token to present now. It is empty if the cluster has no credentials.
    pub fn get_token(&self) -> String {
        match &self.token {
            TokenSource::Fixed(token) => token.clone(),
            TokenSource::Files(credentials) => credentials.get_token().unwrap_or_default(),
        }
    }

    /// Fails unless `identity`, which `source` reports, is the reader's (invariant 17).
    pub fn check_identity(&self, identity: DatabaseIdentity, source: &str) -> Result<()> {
        if identity == self.identity {
            return Ok(());
        }
        let expected = self.identity;
        Err(Error::Diverged(format!("{source} has {identity}, and this reader has {expected}")))
    }

    /// Fails unless `reply`, to `CLUSTER.NODES`, lists the node at the address in the cluster file.
    pub fn check_node_list(&self, reply: Reply<'_>) -> Result<()> {
        let expected =
            [&self.node_name, &self.node_address].map(|text| Reply::Bulk(text.as_bytes()));
        let is_this_node =
            |node| matches!(node, Reply::Array(fields) if fields.take(2).eq(expected));
        let Reply::Array(mut nodes) = reply else {
            return Err(Error::Unavailable(format!("the node replied {reply:?} to CLUSTER.NODES")));
        };
        if nodes.any(is_this_node) {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "the node at this socket does not list {} at address={}, so it may belong to another \
             copy of the database; upgrade it, or use its own cluster file",
            self.node_name, self.node_address
        )))
    }

    /// Fails if the cluster file now describes another database or node, which this reader never accepts.
    pub fn check_cluster_file(&self) -> Result<()> {
        let Ok(cluster) = ClusterConfig::load(&self.cluster_file) else { return Ok(()) };
        self.check_identity(cluster.get_identity(), "the cluster file")?;
        let Some(node) = cluster.find_node(&self.node_name) else { return Ok(()) };
        if AttachAddress::new(&cluster, &node.name).is_same_node(&self.connector.default_address) {
            return Ok(());
        }
        Err(Error::Diverged(format!(
            "the cluster file now has another log, and {} at address={}",
            node.name, node.address
        )))
    }
}
