//! The cluster file: one database's identity, nodes and settings.

mod file;
mod settings;
mod spec;
mod units;
mod validation;

use std::fmt;
use std::path::PathBuf;

use porthold_core::{DatabaseId, DatabaseIdentity, Error, Incarnation, Lsn, PageId, Result};
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

pub use file::{parse_toml, read_toml};
pub use settings::{DelayRange, Injection, LastWritten, Settings};
pub use spec::ClusterSpec;
pub use units::{parse_duration, parse_size, serde_duration, serde_size};
pub use validation::LOG_NODE_COUNT;
pub use validation::split_address;

/// The name of the cluster file in a local cluster's directory.
pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
/// The first bytes of page 0 in a SQLite database, which filler or raw pages would corrupt.
pub const SQLITE_MAGIC: [u8; 8] = *b"PHSQLITE";

/// The contents of a cluster file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The database's identity.
    pub database: DatabaseId,
    /// Which restored copy of the database this is. `porthold new-incarnation` sets it. A file from
    /// before 0.5.0 has none: see [`Self::require_incarnation`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub incarnation: Option<Incarnation>,
    /// Where the history of `incarnation` continues. `porthold new-incarnation` sets it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore_lsns: Option<RestoreLsns>,
    /// The log node whose disk `porthold new-incarnation` has marked. `mark-restored` gives no other
    /// disk of that node `incarnation`, so that it serves only one restore.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore_node: Option<String>,
    /// The number of addressable pages.
    pub page_count: u64,
    /// If set, unwritten pages hold incompressible bytes generated from this seed, not zeros.
    pub fill_seed: Option<u64>,
    /// The number of page shards.
    pub shard_count: u32,
    /// Whether the database is test data, which `bench` and filler may overwrite.
    #[serde(default, skip_serializing_if = "is_default")]
    pub disposable: bool,
    /// The directory of tokens and certificates, relative to the cluster file. If it is set, every
    /// port requires a token.
    pub credentials: Option<PathBuf>,
    /// The file's choice of TLS, if it makes one. See [`Self::uses_tls`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<bool>,
    /// Settings of the computes and the services.
    #[serde(default)]
    pub settings: Settings,
    /// Injected delays and capacities.
    #[serde(default, skip_serializing_if = "is_default")]
    pub injection: Injection,
    /// Every node.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeConfig>,
}

/// The range in which the gap of a restore ends. The log chooses from it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreLsns {
    /// The history continues above this LSN.
    pub min: Lsn,
    /// The next restore continues far above this LSN. It equals `min` after `--above`.
    pub max: Lsn,
}

/// What a node does when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A compute that writes.
    Primary,
    /// A compute that replays the log.
    Replica,
    /// A member of the log service.
    Log,
    /// A copy of one page shard.
    Page,
}

/// One node of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// `primary`, `replica-N`, `log-N` or `page-N`.
    pub name: String,
    /// The node's initial role.
    pub role: Role,
    /// The advertised `host:port`: the client port of a compute, the gRPC port of a service.
    pub address: String,
    /// The advertised `host:port` of the HTTP port for status, metrics and administration.
    pub admin_address: String,
    /// The shard that a page node holds.
    pub shard: Option<u32>,
    /// Whether a replica takes over by itself when the primary is lost.
    #[serde(default, skip_serializing_if = "is_default")]
    pub candidate: bool,
    /// Settings that only this node's process reads.
    #[serde(default, skip_serializing_if = "is_default")]
    pub process: ProcessConfig,
}

/// How one node's process uses its machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessConfig {
    /// The `host:port` to bind, if it differs from the advertised `address`.
    pub listen_address: Option<String>,
    /// The `host:port` to bind, if it differs from the advertised `admin_address`.
    pub admin_listen_address: Option<String>,
    /// The CPUs that the process may run on. The default is the inherited affinity.
    pub cpus: Option<Vec<usize>>,
    /// One CPU for each worker thread, which is pinned to it. Other threads run on `cpus`. The
    /// default is `cpus` if no other node of the host may use any of them, and otherwise no pinning.
    pub worker_cpus: Option<Vec<usize>>,
    /// The number of worker threads. The default depends on the role and the available CPUs.
    pub thread_count: Option<usize>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Role {
    /// Returns whether the role has a cache and a client port.
    pub fn is_compute(self) -> bool {
        matches!(self, Self::Primary | Self::Replica)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Primary => "primary",
            Self::Replica => "replica",
            Self::Log => "log",
            Self::Page => "page",
        })
    }
}

impl NodeConfig {
    /// Returns the entry of a node with no shard and default process settings.
    pub fn new(name: String, role: Role, [address, admin_address]: [String; 2]) -> Self {
        let process = ProcessConfig::default();
        Self { name, role, address, admin_address, shard: None, candidate: false, process }
    }

    /// Returns the addresses to bind: the client or gRPC port's, then the admin port's.
    pub fn get_listen_addresses(&self) -> [&str; 2] {
        [
            self.process.listen_address.as_deref().unwrap_or(&self.address),
            self.process.admin_listen_address.as_deref().unwrap_or(&self.admin_address),
        ]
    }
}

impl ClusterConfig {
    /// Returns the incarnation that the file names.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it names none. Such a file does not distinguish a restored copy from its
    /// original, so it must not be used to read or commit.
    pub fn require_incarnation(&self) -> Result<Incarnation> {
        self.incarnation.ok_or_else(|| {
            Error::Invalid(
                "the cluster file has no incarnation, as before 0.5.0. If this cluster was never \
                 restored or started from copies of disks, add `incarnation = \"0\"` as the first \
                 line of each of its cluster files. Otherwise stop every node, and run \
                 `porthold new-incarnation` and `porthold mark-restored`, which keep its data"
                    .into(),
            )
        })
    }

    /// Returns the incarnation, or 0 if the file names none.
    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation.unwrap_or_default()
    }

    /// Returns what every call to a node of this cluster presents.
    pub fn get_identity(&self) -> DatabaseIdentity {
        DatabaseIdentity { database: self.database, incarnation: self.get_incarnation() }
    }

    /// Returns whether every port uses TLS. With `credentials`, only `tls = false` turns it off.
    pub fn uses_tls(&self) -> bool {
        self.tls.unwrap_or(self.credentials.is_some())
    }

    /// Checks that `cause`, which writes arbitrary bytes to pages, may run on this database.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] unless the database is disposable.
    pub fn require_disposable(&self, cause: &str) -> Result<()> {
        if !self.disposable {
            return Err(Error::Invalid(format!(
                "{cause} overwrites pages, and database {} is not marked as test data; \
                 create a new one with `porthold up --disposable` or `porthold init --disposable`",
                self.database
            )));
        }
        Ok(())
    }

    /// Returns the node called `name`.
    pub fn find_node(&self, name: &str) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Returns the nodes whose names match any of `patterns`, in file order. `*` is a wildcard.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a pattern matches no node.
    pub fn match_nodes(&self, patterns: &[impl AsRef<str>]) -> Result<Vec<NodeConfig>> {
        let patterns: Vec<_> = patterns.iter().map(|text| WildMatch::new(text.as_ref())).collect();
        let is_used =
            |pattern: &WildMatch| self.nodes.iter().any(|node| pattern.matches(&node.name));
        if let Some(pattern) = patterns.iter().find(|pattern| !is_used(pattern)) {
            let names: Vec<_> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            return Err(Error::Invalid(format!(
                "no node matches \"{pattern}\"; the nodes are {}",
                names.join(", ")
            )));
        }
        let is_matched =
            |node: &&NodeConfig| patterns.iter().any(|pattern| pattern.matches(&node.name));
        Ok(self.nodes.iter().filter(is_matched).cloned().collect())
    }

    /// Returns the nodes whose initial role is `role`, in file order.
    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the keys that stored data depends on. Nodes store this text, and send it to the log.
    pub fn format_parameters(&self) -> String {
        let Self { page_count, shard_count, fill_seed, .. } = self;
        let fill_seed = fill_seed.map_or("none".into(), |seed| seed.to_string());
        format!("page_count={page_count} shard_count={shard_count} fill_seed={fill_seed}")
    }

    /// Checks [`Self::format_parameters`] against `expected`, which `source` has.
    ///
    /// # Errors
    ///
    /// `Invalid` if they differ.
    pub fn check_parameters(&self, expected: &str, source: &str) -> porthold_core::Result<()> {
        compare_parameters(&self.format_parameters(), expected, source)
    }

    /// Returns the shard that holds `page`. Stored data depends on this function.
    pub fn locate_shard(&self, page: PageId) -> u32 {
        porthold_core::locate_shard(page, self.shard_count)
    }
}

/// Compares two results of [`ClusterConfig::format_parameters`]: a cluster file's, and that of `source`.
///
/// # Errors
///
/// `Invalid` if they differ.
pub fn compare_parameters(actual: &str, expected: &str, source: &str) -> porthold_core::Result<()> {
    if actual != expected {
        return Err(porthold_core::Error::Invalid(format!(
            "the cluster file has {actual}, but {source} has {expected}; stored data depends on \
             these keys, so undo the edit"
        )));
    }
    Ok(())
}
