//! The shape of a new cluster, before it has addresses.

use porthold_core::{DatabaseId, Error, Incarnation, Result};
use wildmatch::WildMatch;

use crate::validation::{LOG_NODE_COUNT, MAX_NODE_COUNT};
use crate::{ClusterConfig, Injection, NodeConfig, Role, Settings};

/// The node counts and settings of a new cluster.
#[derive(Clone, Debug, PartialEq)]
pub struct ClusterSpec {
    /// Whether there is a node named `primary`. Without one, the writer is an embedded compute.
    pub has_primary: bool,
    /// The number of replicas.
    pub replica_count: u32,
    /// How many of the replicas, from `replica-0`, are failover candidates.
    pub candidate_count: u32,
    /// The number of page shards.
    pub shard_count: u32,
    /// The number of page nodes that hold each shard.
    pub copy_count: u32,
    /// The number of addressable pages.
    pub page_count: u64,
    /// See [`ClusterConfig::fill_seed`].
    pub fill_seed: Option<u64>,
    /// See [`ClusterConfig::disposable`].
    pub is_disposable: bool,
    /// Settings of the computes and the services.
    pub settings: Settings,
    /// Injected delays and capacities.
    pub injection: Injection,
    /// Node name patterns and their CPUs. The first matching pattern applies.
    pub cpu_sets: Vec<(String, Vec<usize>)>,
    /// The same for the CPUs that worker threads are pinned to.
    pub worker_cpu_sets: Vec<(String, Vec<usize>)>,
}

impl Default for ClusterSpec {
    fn default() -> Self {
        Self {
            has_primary: true,
            replica_count: 2,
            candidate_count: 0,
            shard_count: 1,
            copy_count: 2,
            page_count: 390_000_000,
            fill_seed: None,
            is_disposable: false,
            settings: Settings::default(),
            injection: Injection::default(),
            cpu_sets: Vec::new(),
            worker_cpu_sets: Vec::new(),
        }
    }
}

impl ClusterSpec {
    /// Builds the cluster file with addresses that no node is meant to use, for validation and tests.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for a value out of range.
    pub fn build_placeholder_config(&self, database: DatabaseId) -> Result<ClusterConfig> {
        let mut port = 0;
        self.build_config(database, |_, _| {
            port += 2;
            Ok([port - 1, port].map(|port| format!("127.0.0.1:{port}")))
        })
    }

    /// Builds and validates the cluster file. `assign_addresses` gets each node's role and index
    /// within that role, and returns its address and admin address.
    ///
    /// Page node `i` holds shard `i / copy_count`.
    ///
    /// # Errors
    ///
    /// The errors of `assign_addresses`, and [`Error::Invalid`] for a value out of range.
    pub fn build_config(
        &self,
        database: DatabaseId,
        mut assign_addresses: impl FnMut(Role, u32) -> Result<[String; 2]>,
    ) -> Result<ClusterConfig> {
        let Self { replica_count, candidate_count, shard_count, copy_count, .. } = *self;
        if candidate_count > replica_count {
            return Err(Error::Invalid(format!(
                "candidates={candidate_count} exceeds replicas={replica_count}"
            )));
        }
        let page_node_count = shard_count.saturating_mul(copy_count);
        if page_node_count == 0 || page_node_count.saturating_add(replica_count) > MAX_NODE_COUNT {
            return Err(Error::Invalid(format!(
                "replicas={replica_count}, shards={shard_count} and copies={copy_count} must give \
                 at least 1 page node and at most {MAX_NODE_COUNT} replicas and page nodes"
            )));
        }
        let mut nodes = Vec::new();
        for (role, count) in [
            (Role::Primary, self.has_primary.into()),
            (Role::Replica, replica_count),
            (Role::Log, LOG_NODE_COUNT),
            (Role::Page, page_node_count),
        ] {
            for index in 0..count {
                let name = if role == Role::Primary {
                    role.to_string()
                } else {
                    format!("{role}-{index}")
                };
                let mut node = NodeConfig::new(name, role, assign_addresses(role, index)?);
                node.shard = (role == Role::Page).then_some(index / copy_count);
                node.candidate = role == Role::Replica && index < candidate_count;
                let find_cpus = |sets: &[(String, Vec<usize>)]| {
                    let is_match = |pattern| WildMatch::new(pattern).matches(&node.name);
                    sets.iter().find(|(pattern, _)| is_match(pattern)).map(|(_, cpus)| cpus.clone())
                };
                (node.process.cpus, node.process.worker_cpus) =
                    (find_cpus(&self.cpu_sets), find_cpus(&self.worker_cpu_sets));
                nodes.push(node);
            }
        }
        let config = ClusterConfig {
            database,
            incarnation: Some(Incarnation::default()),
            restore_lsns: None,
            restore_node: None,
            page_count: self.page_count,
            fill_seed: self.fill_seed,
            shard_count,
            disposable: self.is_disposable,
            credentials: None,
            tls: None,
            settings: self.settings.clone(),
            injection: self.injection.clone(),
            nodes,
        };
        config.validate()?;
        Ok(config)
    }
}
