//! Connects a compute to a running cluster's services.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_client::LogClient;
use porthold_client::admin::fetch_cluster_config;
use porthold_compute::{Compute, ComputeConfig};
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, Role};
use porthold_core::{Deadline, Error, LogService, Result, compute_deadline};
use porthold_net::{Credentials, Transport};
use porthold_protocol::CallError;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use tokio::sync::watch;

use crate::BlockingCompute;
use crate::addresses::follow_addresses;
use crate::blocking::BackgroundRuntime;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a log that may be down, where its silence decides a comparison of two handles.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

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
            config: ComputeConfig {
                ssd: ComputeConfig::describe_ssd(&cluster, "embedded", None),
                ..ComputeConfig::for_cluster(&cluster, &name)
            },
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

    /// Returns whether this handle has the database, the incarnation and the current log addresses of
    /// `other`, so that its compute would make the same calls.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        has_same_log_nodes(&self.get_current_cluster(), &other.get_current_cluster())
    }

    /// Returns whether this handle reaches the same log as `open`, as through an alias or a proxy.
    ///
    /// Equal databases and incarnations are not sufficient, since a copy of the disks that was never
    /// marked has both. So each handle asks its log which process leads it.
    ///
    /// # Errors
    ///
    /// The error of this handle's log, if it gives no status by `deadline`, and as for
    /// [`BlockingCompute::start`].
    pub fn reaches_same_log_blocking(&self, open: &Self, deadline: Deadline) -> Result<bool> {
        if self.cluster.get_identity() != open.cluster.get_identity() {
            return Ok(false);
        }
        BackgroundRuntime::new(1)?.handle.block_on(self.compare_leaders(open, deadline))
    }

    async fn compare_leaders(&self, open: &Self, deadline: Deadline) -> Result<bool> {
        let create_probe_deadline = || {
            let now = Deadline::now();
            now + PROBE_TIMEOUT.min(deadline.saturating_duration_since(now) / 2)
        };
        let mut own_id = if has_same_log_nodes(&self.cluster, &open.cluster) {
            // Both have one cluster file, whose log nodes have moved since `open` read it.
            let Ok(id) = self.fetch_leadership_id(create_probe_deadline()).await else {
                return Ok(true);
            };
            id
        } else {
            self.fetch_leadership_id(deadline).await?
        };
        loop {
            let open_log = open.open_log.borrow().upgrade();
            if open_log.is_some_and(|log| log.get_leadership_id() == own_id) {
                return Ok(true);
            }
            // A copy must still open while its original is unreachable.
            if open.fetch_leadership_id(create_probe_deadline()).await == Ok(own_id) {
                return Ok(true);
            }
            // Unless an election has intervened, the other log has another leader, or none.
            let previous_id = own_id;
            own_id = self.fetch_leadership_id(deadline).await?;
            if own_id == previous_id {
                return Ok(false);
            }
        }
    }

    async fn fetch_leadership_id(&self, deadline: Deadline) -> Result<u64> {
        let transport = Transport::new(self.credentials.clone());
        let cluster = Arc::new(self.get_current_cluster());
        let log = LogClient::new(cluster, transport, "embedded-probe")?;
        log.read_status(deadline).await?;
        Ok(log.get_leadership_id())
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

fn has_same_log_nodes(left: &ClusterConfig, right: &ClusterConfig) -> bool {
    let [left_addresses, right_addresses] =
        [left, right].map(|cluster| cluster.list_nodes(Role::Log).map(|node| &node.address));
    left.get_identity() == right.get_identity() && left_addresses.eq(right_addresses)
}
