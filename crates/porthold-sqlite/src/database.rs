//! Handles to a database, and the process's table of open computes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error};
use porthold_embed::{BlockingCompute, ClusterHandle, Compute, LEASE_DURATION, OpenMode, Position};
use rusqlite::Connection;

use crate::Result;
use crate::attached::{AttachedNode, FileVersion, NodeAddress};
use crate::error::{VfsError, VfsResult};
use crate::ffi::{self, ForkGuard, ForkSafeMutex};
use crate::options::{ConnectionOptions, Location, UriOptions};
use crate::process_token::ProcessToken;
use crate::store::{Backend, EmbeddedCompute, Store};
use crate::threads::{run_outside_runtime, try_with_thread_locals};

/// The VFS never sends a commit twice, so it has no use for the primary's table of ids.
const REMEMBERED_COMMIT_IDS: usize = 1024;

static STORES: Mutex<Vec<Arc<StoreSlot>>> = Mutex::new(Vec::new());
/// The targets of the `handle` parameter.
static HANDLES: ForkSafeMutex<BTreeMap<u64, Weak<Handle>>> = ForkSafeMutex::new(BTreeMap::new());
/// They outlive their connections, so that a connection for each request costs no handshake.
static ATTACHED_STORES: ForkSafeMutex<Vec<AttachedStore>> = ForkSafeMutex::new(Vec::new());

struct AttachedStore {
    /// The node, and the database's name in the URI.
    key: (NodeAddress, String),
    cluster_file_version: FileVersion,
    store: Arc<Store>,
}

/// The open compute of one cluster.
struct StoreSlot {
    /// A clone of the handle that the compute was opened from.
    cluster: Mutex<ClusterHandle>,
    /// Held while a compute is opened.
    store: Mutex<Weak<Store>>,
}

/// A database that is open in this process. Clones share it.
///
/// The compute, with its cache and its role, lives as long as a handle or a connection does.
#[derive(Clone)]
pub struct Database {
    handle: Arc<Handle>,
    /// Those of the URI of [`Self::open`].
    connection_options: Option<ConnectionOptions>,
}

struct Handle {
    id: u64,
    store: Arc<Store>,
    /// Set if `store.primary_count` includes this handle.
    resign_timeout: OnceLock<Duration>,
    is_read_only: bool,
}

impl Database {
    /// Opens the database of a URI such as `file:bank?vfs=porthold&dir=data&role=primary`.
    ///
    /// # Errors
    ///
    /// [`Error::Sql`](crate::Error::Sql), with the reason in its message, if the URI is invalid,
    /// the cluster is unreachable, or another process is the primary.
    pub fn open(uri: &str) -> Result<Self> {
        ffi::register_vfs()?;
        let connection = Connection::open(uri)?;
        let connection_options = Some(ffi::get_connection_options(&connection)?);
        Ok(Self { connection_options, ..ffi::get_database(&connection)? })
    }

    /// Opens the database `name` on a compute that the caller has started, such as one on other
    /// services. Writes succeed while the compute is the primary. Its reads do not wait for the
    /// process's commits through other computes.
    ///
    /// # Errors
    ///
    /// [`Error::Cluster`](crate::Error::Cluster) if `name` is empty or longer than 64 bytes.
    pub fn new(name: &str, compute: BlockingCompute) -> Result<Self> {
        ffi::register_vfs()?;
        let store = Store::new(
            name,
            Backend::Embedded(EmbeddedCompute { compute, _fork_guard: ForkGuard::new()? }),
            ProcessToken::default(),
        )?;
        Ok(Self::create_handle(Arc::new(store), false))
    }

    /// Returns a URI that opens this database in this process, with any SQLite driver.
    /// It has the connection parameters of [`Self::open`], such as `lsn`. Appended ones replace those
    /// of the same name, but none makes a read-only database writable.
    pub fn get_uri(&self) -> String {
        let name: String = self.store().name().bytes().map(|byte| format!("%{byte:02x}")).collect();
        let parameters = self
            .connection_options
            .as_ref()
            .map(ConnectionOptions::format_parameters)
            .unwrap_or_default();
        format!("file:{name}?vfs=porthold{parameters}&handle={}", self.handle.id)
    }

    /// Opens a connection to [`Self::get_uri`].
    ///
    /// # Errors
    ///
    /// [`Error::Sql`](crate::Error::Sql) if the cluster is unreachable or holds other data.
    pub fn connect(&self) -> Result<Connection> {
        Ok(Connection::open(self.get_uri())?)
    }

    /// Returns the compute, for its status, metrics, pins and promotion.
    ///
    /// # Panics
    ///
    /// If the database was opened with `node`, whose compute is in another process.
    pub fn compute(&self) -> &Compute {
        self.store().compute()
    }

    pub(crate) fn store(&self) -> &Arc<Store> {
        &self.handle.store
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.handle.is_read_only
    }

    /// Returns the database of a new connection, which sees every commit acknowledged so far.
    pub(crate) fn resolve_uri(name: &str, options: &UriOptions) -> VfsResult<Self> {
        ffi::check_process()?;
        let cluster = match &options.location {
            Location::Node { path, node_name } => {
                let store = open_attached_store(name, path, node_name, options)?;
                return Ok(Self::create_handle(store, options.mode == OpenMode::Replica));
            }
            Location::Handle(id) => {
                let handle = HANDLES.with_lock(|handles| handles.get(id).and_then(Weak::upgrade));
                let handle =
                    handle.ok_or_else(|| VfsError::Refused(format!("handle={id} is not open")))?;
                check_store(&handle.store, name, options)?;
                return Ok(Self { handle, connection_options: None });
            }
            Location::Path(path) => ClusterHandle::load(path)?,
            Location::Address(address) => {
                let (directory, timeout) =
                    (options.credentials_directory.as_deref(), options.connection.timeout);
                run_outside_runtime(|| {
                    ClusterHandle::discover_within_blocking(
                        address,
                        directory,
                        options.uses_tls,
                        timeout,
                    )
                })??
            }
        };
        let mut store = open_store(name, cluster.clone(), options, ForkGuard::new()?)?;
        let mut result = check_store(&store, name, options);
        // The check can be the request by which an older compute learns that the log was restored.
        if store.is_stopped() {
            store = open_store(name, cluster, options, ForkGuard::new()?)?;
            result = check_store(&store, name, options);
        }
        result?;
        Ok(Self::create_handle(store, options.mode == OpenMode::Replica))
    }

    /// Takes the role that a connection's URI asked for, until the handle is dropped.
    pub(crate) fn acquire_role(&self, mode: OpenMode, timeout: Duration) -> VfsResult<()> {
        // A node's processes write through whichever compute is the primary.
        if mode != OpenMode::Replica && !self.store().is_attached() {
            acquire_primary_role(self.store(), mode, timeout)?;
            self.handle.resign_timeout.get_or_init(|| timeout);
        }
        Ok(())
    }

    fn create_handle(store: Arc<Store>, is_read_only: bool) -> Self {
        static HANDLE_COUNT: AtomicU64 = AtomicU64::new(0);
        let id = HANDLE_COUNT.fetch_add(1, Ordering::Relaxed);
        let resign_timeout = OnceLock::new();
        let handle = Arc::new(Handle { id, store, resign_timeout, is_read_only });
        HANDLES.with_lock(|handles| handles.insert(id, Arc::downgrade(&handle)));
        Self { handle, connection_options: None }
    }
}

impl std::fmt::Debug for Database {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Database").field("name", &self.store().name()).finish()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if ffi::is_forked() {
            // The compute's threads and connections are the parent's.
            return std::mem::forget(self.store.clone());
        }
        HANDLES.with_lock(|handles| handles.remove(&self.id));
        if let Some(&timeout) = self.resign_timeout.get() {
            let mut primary_count = self.store.primary_count.lock();
            *primary_count -= 1;
            if *primary_count == 0 {
                let resign = || self.store.compute().resign(Deadline::now() + timeout);
                // Without a thread, the role ends with the process's connections.
                let _ = try_with_thread_locals(|| self.store.block_on(resign()));
            }
        }
    }
}

fn get_store_slot(cluster: &ClusterHandle, deadline: Deadline) -> VfsResult<Arc<StoreSlot>> {
    let mut compared_slots = Vec::new();
    loop {
        let mut slots = STORES.lock();
        slots.retain(|slot| Arc::strong_count(slot) > 1 || slot.store.lock().strong_count() > 0);
        if let Some(slot) = slots.iter().find(|slot| slot.cluster.lock().is_equivalent(cluster)) {
            return Ok(slot.clone());
        }
        let candidate = slots.iter().find(|slot| {
            slot.cluster.lock().cluster().get_identity() == cluster.cluster().get_identity()
                && !compared_slots.iter().any(|other| Arc::ptr_eq(slot, other))
        });
        let Some(slot) = candidate.cloned() else {
            let slot =
                Arc::new(StoreSlot { cluster: cluster.clone().into(), store: Mutex::default() });
            slots.push(slot.clone());
            return Ok(slot);
        };
        drop(slots);
        let open_cluster = slot.cluster.lock().clone();
        if run_outside_runtime(|| cluster.reaches_same_log_blocking(&open_cluster, deadline))?? {
            return Ok(slot);
        }
        compared_slots.push(slot);
    }
}

/// Returns this process's running compute for `cluster`. A new one starts as a replica.
fn open_store(
    name: &str,
    mut cluster: ClusterHandle,
    options: &UriOptions,
    fork_guard: ForkGuard,
) -> VfsResult<Arc<Store>> {
    let timeout = options.connection.timeout;
    let deadline = Deadline::now() + timeout;
    let slot = get_store_slot(&cluster, deadline)?;
    let mut open_store = slot.store.try_lock_until(deadline.into_std()).ok_or_else(|| {
        Error::Unavailable(format!(
            "another connection is still waiting for the log after timeout_ms={}",
            timeout.as_millis()
        ))
    })?;
    match open_store.upgrade() {
        // An alias may have a new slot for the log that has replaced this one's.
        Some(store) if store.compute().is_stopped() => {
            STORES.lock().retain(|other| !Arc::ptr_eq(&slot, other));
        }
        Some(store) => return Ok(store),
        None => {}
    }
    if !STORES.lock().iter().any(|other| Arc::ptr_eq(&slot, other)) {
        drop(open_store);
        return self::open_store(name, cluster, options, fork_guard);
    }
    *slot.cluster.lock() = cluster.clone();
    cluster.timeout = deadline.saturating_duration_since(Deadline::now());
    cluster.config.remembered_commit_ids = REMEMBERED_COMMIT_IDS;
    // Each transaction prefetches at its own LSN (`fetch_buffer`).
    cluster.config.cache.readahead = false;
    if let Some(cache_size) = options.cache_size {
        cluster.config.cache.capacity_bytes = cache_size.as_u64();
    }
    let process_token = ProcessToken::new(cluster.cluster().get_identity());
    let compute =
        run_outside_runtime(|| BlockingCompute::start(timeout, cluster.open(OpenMode::Replica)))??;
    let backend = Backend::Embedded(EmbeddedCompute { compute, _fork_guard: fork_guard });
    let store = Arc::new(Store::new(name, backend, process_token)?);
    *open_store = Arc::downgrade(&store);
    Ok(store)
}

/// Returns this process's attachment to `node_name`, checked as by [`check_store`].
fn open_attached_store(
    name: &str,
    path: &Path,
    node_name: &str,
    options: &UriOptions,
) -> VfsResult<Arc<Store>> {
    let (address, cluster_file_version) = NodeAddress::resolve(path, node_name)?;
    let key = (address, name.to_owned());
    let find_store = |stores: &[AttachedStore]| {
        let entry = stores.iter().find(|entry| entry.key == key)?;
        (entry.cluster_file_version == cluster_file_version && !entry.store.is_stopped())
            .then(|| entry.store.clone())
    };
    if let Some(store) = ATTACHED_STORES.with_lock(|stores| find_store(stores)) {
        let result = check_store(&store, name, options);
        // The check can be the request by which the store learns that the log was restored.
        if !store.is_stopped() {
            return result.map(|()| store);
        }
    }
    let node = AttachedNode::attach(&key.0, options.connection.timeout)?;
    let process_token = ProcessToken::new(node.identity);
    let store = Arc::new(Store::new(name, Backend::Attached(node.into()), process_token)?);
    check_store(&store, name, options)?;
    // Another thread may have attached meanwhile. The replaced entries are dropped outside the lock.
    let (store, _replaced_entries) = ATTACHED_STORES.with_lock(|stores| {
        if let Some(store) = find_store(stores) {
            return (store, Vec::new());
        }
        let replaced_entries = stores.extract_if(.., |entry| entry.key == key).collect();
        stores.push(AttachedStore { key: key.clone(), cluster_file_version, store: store.clone() });
        (store.clone(), replaced_entries)
    });
    Ok(store)
}

/// Catches up with the log, and checks that the file is the requested one and is readable.
fn check_store(store: &Store, name: &str, options: &UriOptions) -> VfsResult<()> {
    store.check_name(name)?;
    let timeout = options.connection.timeout;
    let mut reader = store.open_reader()?;
    let latest_lsn = reader.take_snapshot(Position::Latest, timeout)?;
    let lsn = match options.connection.position {
        Position::At(lsn) => reader.take_past_snapshot(lsn, timeout)?,
        _ => latest_lsn,
    };
    reader.read_version(lsn, timeout)?;
    Ok(())
}

fn acquire_primary_role(store: &Store, mode: OpenMode, timeout: Duration) -> VfsResult<()> {
    let (compute, deadline) = (store.compute(), Deadline::now() + timeout);
    let mut primary_count = (store.primary_count.try_lock_until(deadline.into_std()))
        .ok_or_else(|| store.create_timeout_error("role-change"))?;
    let result = match mode {
        OpenMode::TakeOver => store.block_on(compute.promote(deadline + LEASE_DURATION)),
        _ => store.block_on(compute.promote_if_vacant(deadline)),
    };
    if let Err(Error::ReadOnly { .. }) = result {
        let status = compute.get_status().log;
        let writer = status.writer.map(|writer| writer.name).unwrap_or_default();
        if mode == OpenMode::TakeOver {
            return Err(VfsError::Refused(format!(
                "another compute ({writer}) became the primary during this takeover"
            )));
        }
        let state = if status.is_writer_silent { ", which is not responding" } else { "" };
        return Err(VfsError::Refused(format!(
            "the database already has a primary ({writer}{state}); add takeover=1 to replace it"
        )));
    }
    if result.is_err() && *primary_count == 0 {
        // An interrupted promotion may still complete.
        store.block_on(compute.resign(Deadline::now() + timeout));
    }
    result?;
    *primary_count += 1;
    Ok(())
}
