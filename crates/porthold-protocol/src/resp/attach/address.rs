//! Where a node accepts readers, and how they tell it from the same node of a copy of its database.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::path::PathBuf;

use porthold_config::{ClusterConfig, Role};
use ring::digest::{SHA256, digest};
use ring::rand::SystemRandom;

/// Digests of the advertised addresses of a compute, and of its cluster's three log nodes.
///
/// A copy that was never marked has its original's identity and tokens, and differs only in these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fingerprint(pub [[u8; 8]; 4]);

impl Fingerprint {
    fn new(cluster: &ClusterConfig, node_name: &str) -> Self {
        let nodes = cluster.find_node(node_name).into_iter().chain(cluster.list_nodes(Role::Log));
        let mut digests = [[0; 8]; 4];
        for (output, node) in digests.iter_mut().zip(nodes) {
            output.copy_from_slice(&digest(&SHA256, node.address.as_bytes()).as_ref()[..8]);
        }
        Self(digests)
    }

    pub(super) fn decode(bytes: &[u8]) -> Self {
        Self(*bytes.as_chunks().0.first_chunk().expect("a reply has room for a fingerprint"))
    }

    /// Returns whether both have the compute's address, or a majority of the log. A copy shares neither,
    /// while two files of one cluster may differ in either, because of a proxy or a move.
    pub(super) fn is_same_node(&self, other: &Self) -> bool {
        let is_shared = |index: &usize| self.0[*index] == other.0[*index];
        is_shared(&0) || (1..4).filter(is_shared).count() >= 2
    }
}

/// Where a node accepts readers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttachAddress {
    /// `unix_socket_directory`. Without it, `name` is in the abstract namespace.
    pub(super) directory: Option<PathBuf>,
    pub(super) name: String,
    pub(super) fingerprint: Fingerprint,
}

impl AttachAddress {
    /// Returns the default address of the compute `node_name` of `cluster`.
    pub fn new(cluster: &ClusterConfig, node_name: &str) -> Self {
        let directory = cluster.settings.unix_socket_directory.clone();
        let name = if directory.is_some() {
            format!("{node_name}.shm")
        } else {
            format!("porthold/{}/{}/{node_name}", cluster.database, cluster.get_incarnation())
        };
        Self { directory, name, fingerprint: Fingerprint::new(cluster, node_name) }
    }

    /// Returns whether the cluster file of `other` names the same node as that of this address.
    pub fn is_same_node(&self, other: &Self) -> bool {
        self.fingerprint.is_same_node(&other.fingerprint)
    }

    /// Returns an unpredictable address, for a node whose default abstract one another process holds.
    pub fn create_fallback(&self) -> Self {
        let bytes = ring::rand::generate::<[u8; 8]>(&SystemRandom::new());
        let number =
            u64::from_le_bytes(bytes.expect("the operating system has random bytes").expose());
        Self { name: format!("{}{number:016x}", self.format_fallback_prefix()), ..self.clone() }
    }

    /// Returns the listeners in `socket_table`, the text of `/proc/net/unix`, that are named like a
    /// [fallback](Self::create_fallback) of this address.
    pub fn list_fallbacks(&self, socket_table: &str) -> Vec<Self> {
        const LISTENING_FLAGS: &str = "00010000";
        let prefix = self.format_fallback_prefix();
        let parse_line = |line: &str| {
            let (fields, name) = line.split_once(" @")?;
            let is_listening = fields.split_whitespace().nth(3) == Some(LISTENING_FLAGS);
            (is_listening && name.starts_with(&prefix))
                .then(|| Self { name: name.into(), ..self.clone() })
        };
        socket_table.lines().filter_map(parse_line).collect()
    }

    /// It differs between the copies of a database. A whole name has at most 107 bytes.
    fn format_fallback_prefix(&self) -> String {
        format!("{}/{:08x}", self.name, u64::from_le_bytes(self.fingerprint.0[0]) as u32)
    }

    /// Returns the socket's path, unless the address is abstract.
    pub fn get_path(&self) -> Option<PathBuf> {
        self.directory.as_ref().map(|directory| directory.join(&self.name))
    }

    /// Returns the address for `bind` and `connect`.
    ///
    /// # Errors
    ///
    /// If the path is too long for a socket.
    pub fn to_socket_address(&self) -> io::Result<SocketAddr> {
        match self.get_path() {
            Some(path) => SocketAddr::from_pathname(path),
            None => SocketAddr::from_abstract_name(&self.name),
        }
    }
}

impl std::fmt::Display for AttachAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.get_path() {
            Some(path) => path.display().fmt(formatter),
            None => write!(formatter, "@{}", self.name),
        }
    }
}
