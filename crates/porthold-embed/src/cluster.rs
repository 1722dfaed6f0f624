//! Connects a compute to a running cluster's services.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_client::LogClient;
use porthold_client::admin::fetch_cluster_config;
use porthold_compute::{Compute, ComputeConfig};
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, Role};
use porthold_core::{Deadline, Error, LsnGaps, Result, compute_deadline};
use porthold_net::{Credentials, Transport};
use porthold_protocol::CallError;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::BlockingCompute;
use crate::addresses::{
    REQUEST_TIMEOUT, fetch_gaps, follow_addresses, get_gaps, shares_log_majority,
};
use crate::blocking::BackgroundRuntime;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// The role that an embedded compute takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads only. It can be promoted later.
    Replica,
    /// Writes. Refused with `ReadOnly` until the current writer has closed or exited.
    Primary,
    /// Writes, and fences the current writer.
    TakeOver,
}

/// A cluster's addresses and credentials, and the settings of a compute to open on it.
#[derive(Clone, Debug)]
pub struct ClusterHandle {
    /// The compute's configuration: by default the cluster's settings. Change
    /// `config.cache.capacity_bytes` to size the cache. Opening adds a random suffix to the name,
    /// and limits `page_count` to the cluster's.
    pub config: ComputeConfig,
    /// The time allowed for opening, and for each call on a [`BlockingCompute`]. Default: 10 s.
    pub timeout: Duration,
    cluster: Arc<ClusterConfig>,
    /// `cluster`, with the addresses that its nodes last advertised. Clones share it.
    current_cluster: watch::Sender<ClusterConfig>,
    /// The log client of the last compute that was opened from this handle or a clone.
    open_log: watch::Sender<Weak<LogClient>>,
    credentials: Credentials,
}

impl ClusterHandle {
    /// Reads a cluster file, or the one in a directory of `porthold up`, and its credentials.
    ///
    /// # Errors
    ///
    /// `Invalid` if a file is missing or malformed.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let file = if path.is_dir() { &path.join(CLUSTER_FILE_NAME) } else { path };
        let cluster = ClusterConfig::load(file)?;
        let credentials = Credentials::load_for_client(&cluster, file)?;
        Ok(Self::new(cluster, credentials))
    }

    /// Asks any node for its cluster's description. `admin_address` is the `host:port` of the
    /// node's admin port. `credentials_directory` holds a token and `ca.crt`.
    ///
    /// # Errors
    ///
    /// `Unavailable` if the node does not answer within 10 s, and `Invalid` if the credentials are
    /// incomplete, malformed or refused.
    pub async fn discover(
        admin_address: &str,
        credentials_directory: Option<&Path>,
    ) -> Result<Self> {
        Self::fetch_description(
            admin_address,
            credentials_directory,
            credentials_directory.is_some(),
            DEFAULT_TIMEOUT,
        )
        .await
    }

    /// Like [`Self::discover`], for a cluster with tokens and no TLS. The token is sent in clear.
    ///
    /// # Errors
    ///
    /// As for [`Self::discover`], and `Invalid` if `credentials_directory` has `ca.crt`.
    pub async fn discover_without_tls(
        admin_address: &str,
        credentials_directory: &Path,
    ) -> Result<Self> {
        Self::fetch_description(admin_address, Some(credentials_directory), false, DEFAULT_TIMEOUT)
            .await
    }

    /// Blocking [`Self::discover`].
    ///
    /// # Errors
    ///
    /// As for [`Self::discover`] and [`BlockingCompute::start`].
    pub fn discover_blocking(
        admin_address: &str,
        credentials_directory: Option<&Path>,
    ) -> Result<Self> {
        let discovery = Self::discover(admin_address, credentials_directory);
        BackgroundRuntime::new(1)?.handle.block_on(discovery)
    }

    /// Blocking [`Self::discover_without_tls`].
    ///
    /// # Errors
    ///
    /// As for [`Self::discover_without_tls`] and [`BlockingCompute::start`].
    pub fn discover_without_tls_blocking(
        admin_address: &str,
        credentials_directory: &Path,
    ) -> Result<Self> {
        let discovery = Self::discover_without_tls(admin_address, credentials_directory);
        BackgroundRuntime::new(1)?.handle.block_on(discovery)
    }

    /// Like [`Self::discover_blocking`], with `timeout` instead of 10 s. Unless `uses_tls` is set,
    /// the token in `credentials_directory` is sent in clear.
    ///
    /// # Errors
    ///
    /// As for [`Self::discover_without_tls_blocking`].
    pub fn discover_within_blocking(
        admin_address: &str,
        credentials_directory: Option<&Path>,
        uses_tls: bool,
        timeout: Duration,
    ) -> Result<Self> {
        let uses_tls = uses_tls && credentials_directory.is_some();
        let discovery =
            Self::fetch_description(admin_address, credentials_directory, uses_tls, timeout);
        BackgroundRuntime::new(1)?.handle.block_on(discovery)
    }

    async fn fetch_description(
        admin_address: &str,
        credentials_directory: Option<&Path>,
        uses_tls: bool,
        timeout: Duration,
    ) -> Result<Self> {
        let credentials = match credentials_directory {
            Some(directory) if uses_tls => Credentials::load_from_directory(directory)?,
            Some(directory) => Credentials::load_without_tls(directory)?,
            None => Credentials::default(),
        };
        match fetch_cluster_config(admin_address, &credentials, timeout).await {
            Ok(cluster) => Ok(Self::new(cluster, credentials)),
            Err(CallError::Unavailable(text)) if uses_tls => Err(Error::Unavailable(text)),
            Err(CallError::Unavailable(text)) => Err(Error::Unavailable(format!(
                "{text}; a cluster that uses TLS needs a credentials directory with {}",
                Credentials::AUTHORITY_FILE
            ))),
            Err(error) => Err(Error::Invalid(error.to_string())),
        }
    }

    /// Creates a handle from a cluster description obtained some other way.
    pub fn new(cluster: ClusterConfig, credentials: Credentials) -> Self {
        let name = format!("embedded-{}", std::process::id());
        Self {
            config: ComputeConfig::for_cluster(&cluster, &name),
            timeout: DEFAULT_TIMEOUT,
            current_cluster: watch::Sender::new(cluster.clone()),
            cluster: Arc::new(cluster),
            open_log: watch::Sender::default(),
            credentials,
        }
    }

    /// Returns the cluster's description.
    pub fn cluster(&self) -> &ClusterConfig {
        &self.cluster
    }

    /// Returns the description with the log and page nodes' current addresses, which a compute that
    /// was opened from this handle or a clone keeps up to date.
    pub fn get_current_cluster(&self) -> ClusterConfig {
        self.current_cluster.borrow().clone()
    }

    /// Returns whether most of the current log addresses of the two handles are equal.
    pub fn shares_log_addresses(&self, other: &Self) -> bool {
        shares_log_majority(&self.get_current_cluster(), &other.get_current_cluster())
    }

    /// Returns whether the two handles reach one log, as through an alias or a proxy. The result is
    /// `false` for a restored copy, and if the admin ports of either side do not answer. Equal
    /// cluster files are not sufficient, because a copy can start at the addresses that a log has left.
    ///
    /// # Errors
    ///
    /// The error of this handle's log, if it gives no status by `deadline`, and as for
    /// [`BlockingCompute::start`].
    pub fn reaches_same_log_blocking(&self, other: &Self, deadline: Deadline) -> Result<bool> {
        let get_remaining_time = || deadline.saturating_duration_since(Deadline::now());
        BackgroundRuntime::new(1)?.handle.block_on(async {
            // A copy must still open while its original is unreachable.
            let get_admin_timeout = || (get_remaining_time() / 2).min(REQUEST_TIMEOUT);
            let has_same_nodes = self.cluster.database == other.cluster.database
                && self.cluster.nodes == other.cluster.nodes;
            if has_same_nodes {
                let (has_log_node, has_page_nodes) = tokio::join!(
                    self.reaches_unmoved_member(other, get_admin_timeout()),
                    self.reaches_only_page_nodes(other, get_admin_timeout())
                );
                if has_log_node || has_page_nodes {
                    return Ok(true);
                }
            }
            let gaps = self.fetch_current_gaps(get_remaining_time()).await?;
            if !has_same_nodes && !self.has_same_members(other, get_admin_timeout()).await {
                return Ok(false);
            }
            // A compute's own gaps lack a restore until it has reconnected.
            let other_gaps = other.fetch_current_gaps(get_admin_timeout()).await.ok();
            Ok(Some(gaps) == other_gaps.or_else(|| get_gaps(&other.open_log.borrow())))
        })
    }

    async fn fetch_current_gaps(&self, timeout: Duration) -> Result<LsnGaps> {
        fetch_gaps(self.get_current_cluster(), &self.credentials, timeout).await
    }

    /// Returns whether a log node at an address that both handles use advertises the log of `other`.
    async fn reaches_unmoved_member(&self, other: &Self, timeout: Duration) -> bool {
        let (mut cluster, other_cluster) =
            (self.get_current_cluster(), other.get_current_cluster());
        cluster.nodes.retain(|node| other_cluster.nodes.contains(node));
        let advertised = self.fetch_advertised_cluster(cluster, timeout).await;
        advertised.is_some_and(|advertised| shares_log_majority(&advertised, &other_cluster))
    }

    /// Returns whether no log node of this handle answers, and its page nodes are all those of `other`
    /// and advertise its log. A copy at these addresses would have no page service.
    async fn reaches_only_page_nodes(&self, other: &Self, timeout: Duration) -> bool {
        let (cluster, other_cluster) = (self.get_current_cluster(), other.get_current_cluster());
        if !cluster.list_nodes(Role::Page).eq(other_cluster.list_nodes(Role::Page)) {
            return false;
        }
        if self.fetch_advertised_cluster(cluster.clone(), timeout).await.is_some() {
            return false;
        }
        let advertised = self.fetch_first_description(cluster, Role::Page, timeout / 2).await;
        advertised.is_some_and(|advertised| shares_log_majority(&advertised, &other_cluster))
    }

    /// Returns whether log nodes of both handles answer, and advertise mostly equal log addresses.
    async fn has_same_members(&self, other: &Self, timeout: Duration) -> bool {
        let (left, right) = tokio::join!(
            self.fetch_advertised_cluster(self.get_current_cluster(), timeout),
            other.fetch_advertised_cluster(other.get_current_cluster(), timeout)
        );
        left.zip(right).is_some_and(|(left, right)| shares_log_majority(&left, &right))
    }

    /// Returns the description that a log node of `cluster` has, which is free of aliases and proxies.
    async fn fetch_advertised_cluster(
        &self,
        cluster: ClusterConfig,
        timeout: Duration,
    ) -> Option<ClusterConfig> {
        self.fetch_first_description(cluster, Role::Log, timeout).await
    }

    async fn fetch_first_description(
        &self,
        cluster: ClusterConfig,
        role: Role,
        timeout: Duration,
    ) -> Option<ClusterConfig> {
        let mut requests = JoinSet::new();
        for node in cluster.list_nodes(role) {
            let (address, credentials) = (node.admin_address.clone(), self.credentials.clone());
            requests
                .spawn(async move { fetch_cluster_config(&address, &credentials, timeout).await });
        }
        while let Some(reply) = requests.join_next().await {
            if let Ok(Ok(advertised)) = reply
                && advertised.database == cluster.database
            {
                return Some(advertised);
            }
        }
        None
    }

    /// Starts a compute on the current Tokio runtime, and waits until it serves in `mode`.
    ///
    /// # Errors
    ///
    /// `Unavailable` if the log does not answer within `timeout`, `ReadOnly` if
    /// [`OpenMode::Primary`] finds another writer, and `Unauthorized` if the credentials cannot
    /// write.
    pub async fn open(mut self, mode: OpenMode) -> Result<Compute> {
        // Forked processes would draw the same suffix from the thread's generator.
        self.config.identity.name += &format!("-{:08x}", OsRng.unwrap_err().random::<u32>());
        self.config.page_count = self.config.page_count.min(self.cluster.page_count);
        let deadline = compute_deadline(self.timeout);
        let cluster = Arc::new(self.get_current_cluster());
        let (name, transport) = (&self.config.identity.name, Transport::new(self.credentials));
        let log = Arc::new(LogClient::new(cluster.clone(), transport.clone(), name)?);
        let pages = log.connect_pages()?;
        let weak_log = Arc::downgrade(&log);
        self.open_log.send_replace(weak_log.clone());
        tokio::spawn(async move {
            follow_addresses(weak_log, transport, &cluster, self.current_cluster).await
        });
        let compute = Compute::start(self.config, log, Arc::new(pages))?;
        match mode {
            OpenMode::Replica => compute.wait_until_ready(deadline).await?,
            OpenMode::Primary => compute.promote_if_vacant(deadline).await?,
            OpenMode::TakeOver => compute.promote(deadline + crate::LEASE_DURATION).await?,
        }
        Ok(compute)
    }

    /// Like [`Self::open`], on a runtime that the result owns.
    ///
    /// # Errors
    ///
    /// As for [`Self::open`] and [`BlockingCompute::start`].
    pub fn open_blocking(self, mode: OpenMode) -> Result<BlockingCompute> {
        BlockingCompute::start(self.timeout, self.open(mode))
    }
}
