//! A node's directory: locked by one process, and tied to one database and node name.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::{DatabaseId, FileFormat, compute_checksum};
use porthold_net::Credentials;
use porthold_protocol::version::PROTOCOL_VERSIONS;
use porthold_server::TEMPORARY_FILE_NAME;

use crate::cluster_version::{VERSION_FILE, VersionRecord};
use crate::error::PathContext;
use crate::files::{
    Durability, create_directory, is_device_error, list_entries, remove_directory, remove_file,
    remove_shared_memory, sync_parent, sync_tree, try_lock_directory, write_file,
};
use crate::layout::locate_shared_memory;
use crate::parameters::{
    PARAMETERS_FILE, check_running_parameters, check_stored_parameters, store_parameters,
};
use crate::{Error, Result};

/// The header, the node name, and the name's CRC-32C.
const IDENTITY_FORMAT: FileFormat = FileFormat { magic: *b"PHLDNODE", version: 1 };
const IDENTITY_FILE: &str = "identity";
pub(crate) const ROLE_DIRECTORY: &str = "data";
pub(crate) const REBUILD_MARKER_FILE: &str = "rebuilding";
const NODE_ENTRIES: [&str; 5] =
    [IDENTITY_FILE, PARAMETERS_FILE, VERSION_FILE, ROLE_DIRECTORY, REBUILD_MARKER_FILE];
/// Delays a start without stored parameters while no log node answers.
const PARAMETERS_TIMEOUT: Duration = Duration::from_secs(2);
const PARAMETERS_RETRY_DELAY: Duration = Duration::from_millis(50);

/// An empty file that exists from a service's start on an empty disk until it first serves.
///
/// It tells `wipe-disk` that the node, even if stopped, holds no whole copy.
#[derive(Debug)]
pub struct RebuildMarker(PathBuf);

impl RebuildMarker {
    /// Removes the file.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if it cannot be removed.
    pub fn remove(self) -> Result<()> {
        remove_file(&self.0)
    }
}

/// A locked node directory. Dropping it releases the lock.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    shared_memory_path: PathBuf,
    identity: Vec<u8>,
    has_identity: bool,
    /// Whether this is a service that starts on an empty disk of an existing database.
    needs_rebuild: bool,
    durability: Durability,
    version_record: Arc<VersionRecord>,
    _lock: File,
}

impl DataDirectory {
    /// Locks the directory `path` of `node`, creating it if it is missing, and checks it.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is in use, belongs to another database or node, holds unrelated
    /// files, was finalized by a later release, or holds data although `create` asks for a new database.
    pub fn lock(
        path: &Path,
        database: DatabaseId,
        node: &NodeConfig,
        create: bool,
    ) -> Result<Self> {
        let name = &node.name;
        let refuse = |text: String| describe_refusal(path, &text);
        if let Ok(target) = path.read_link()
            && !path.exists()
        {
            return Err(refuse(format!(
                "is a link to {}, which does not exist: mount its disk, or create it \
                 to rebuild the node",
                target.display()
            )));
        }
        // A compute can lose every file but its identity, and a sync would delay its start and the other users of its disk.
        let durability = if node.role.is_compute() {
            fs::create_dir_all(path).describe("create", path)?;
            Durability::Unsynced
        } else {
            create_directory(path)?;
            Durability::Synced
        };
        let (lock, owner) = (lock_directory(path)?, read_owner(path)?);
        if let Some((actual_database, actual_name)) = &owner {
            if *actual_database != database {
                return Err(refuse(format!(
                    "belongs to database {actual_database}, expected {database}"
                )));
            } else if actual_name != name {
                return Err(refuse(format!("belongs to node {actual_name}, expected {name}")));
            }
        } else if let Some(entry) = list_entries(path).find(|entry| !is_known_entry(entry)) {
            return Err(refuse(format!("is not a node's directory: it holds {entry:?}")));
        }
        let has_data = has_role_files(path);
        // The identity file is written first. A cold start would delete these files unread.
        let is_empty = list_entries(&path.join(ROLE_DIRECTORY)).next().is_none();
        if !is_empty && node.role.is_compute() && !path.join(IDENTITY_FILE).exists() {
            return Err(refuse(format!(
                "is not a node's directory: it holds {ROLE_DIRECTORY:?} but not {IDENTITY_FILE:?}"
            )));
        } else if has_data && create {
            return Err(refuse("already holds data; start the node without --create".into()));
        }
        let mut identity = IDENTITY_FORMAT.encode_header(database).to_vec();
        identity.extend(name.bytes().chain(compute_checksum(name.as_bytes()).to_le_bytes()));
        let path = std::path::absolute(path).describe("resolve", path)?;
        let shared_memory_path = locate_shared_memory(&path, database, name);
        let needs_rebuild = !has_data && !create && !node.role.is_compute();
        Ok(Self {
            version_record: VersionRecord::load(&path, database, durability)?.into(),
            path,
            shared_memory_path,
            identity,
            has_identity: owner.is_some(),
            needs_rebuild,
            durability,
            _lock: lock,
        })
    }

    /// Returns the file in which the owner of this directory keeps its cache or its restart record.
    pub fn shared_memory_path(&self) -> &Path {
        &self.shared_memory_path
    }

    /// Returns the marker of a rebuild that this or an earlier start began in [`Self::initialize`].
    pub fn find_rebuild_marker(&self) -> Option<RebuildMarker> {
        Some(self.path.join(REBUILD_MARKER_FILE)).filter(|path| path.exists()).map(RebuildMarker)
    }

    /// Removes the shared memory file that an earlier process left, if any.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if it cannot be removed.
    pub fn free_shared_memory(&self) -> Result<()> {
        remove_shared_memory(&self.shared_memory_path)
    }

    /// Discards a compute's local state, for a cold start. With `keeps_shared_memory`, the caller has
    /// discarded the pages in that file. `ssd_path` is the file of an SSD tier in another directory. A tier's
    /// spent write budget stays, since it protects the drive.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if a file cannot be removed.
    pub fn discard_state(&self, keeps_shared_memory: bool, ssd_path: Option<&Path>) -> Result<()> {
        if !keeps_shared_memory {
            self.free_shared_memory()?;
        }
        // A locked file is that of a running compute of another cluster.
        let is_unused = |path: &&Path| File::open(path).is_ok_and(|file| file.try_lock().is_ok());
        if let Some(path) = ssd_path.filter(is_unused) {
            remove_file(path)?;
        }
        let directory = self.path.join(ROLE_DIRECTORY);
        if directory.is_symlink() {
            return remove_file(&directory);
        }
        for name in list_entries(&directory).filter(|name| !name.ends_with(".ssd.budget")) {
            let path = directory.join(name);
            if path.is_dir() { remove_directory(&path) } else { remove_file(&path) }?;
        }
        Ok(())
    }

    /// Checks the keys of `config` that stored data depends on. A directory that has no record of
    /// them records them once another log node confirms them, or at once for a new log node. If no
    /// log node answers, the returned future continues that check.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if one has changed, and [`Error::Failed`] if the record is unreadable.
    pub async fn check_parameters(
        &self,
        config: &ClusterConfig,
        node: &NodeConfig,
        credentials: &Credentials,
        create: bool,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let (path, mut config, credentials) =
            (self.path.clone(), config.clone(), credentials.clone());
        let durability = self.durability;
        // A log node cannot confirm its own file.
        config.nodes.retain(|other| other.name != node.name);
        let is_source =
            node.role == Role::Log && (create || config.list_nodes(Role::Log).count() == 0);
        let mut is_done = !create && check_stored_parameters(&path, &config)?;
        if !is_done
            && (is_source
                || check_running_parameters(&config, &credentials, PARAMETERS_TIMEOUT).await?)
        {
            store_parameters(&path, &config, durability);
            is_done = true;
        }
        Ok(async move {
            if !is_done {
                while !check_running_parameters(&config, &credentials, PARAMETERS_TIMEOUT).await? {
                    tokio::time::sleep(PARAMETERS_RETRY_DELAY).await;
                }
                store_parameters(&path, &config, durability);
            }
            Ok(())
        })
    }

    /// Makes the node's files durable. Those that an operator has just copied are not.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if a file cannot be synced.
    pub fn sync_files(&self) -> Result<()> {
        sync_node_files(&self.path)
    }

    /// Records the owner, and returns the existing subdirectory for the role's own files.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if a write fails.
    pub fn initialize(&self) -> Result<PathBuf> {
        if self.needs_rebuild {
            write_file(&self.path.join(REBUILD_MARKER_FILE), b"", true)?;
        }
        let role_directory = self.path.join(ROLE_DIRECTORY);
        fs::create_dir_all(&role_directory).describe("create", &role_directory)?;
        // The umask covers only new files, and a node also appends to those of a copied directory.
        if let Err(error) = fs::set_permissions(&role_directory, fs::Permissions::from_mode(0o700))
        {
            let path = role_directory.display();
            tracing::warn!(%error, %path, "cannot close the directory to other users");
        }
        if !self.has_identity {
            let path = self.path.join(IDENTITY_FILE);
            write_file(&path, &self.identity, true)?;
        }
        // A node must start on a full disk, since only it can free the space.
        if let Err(error) = self.version_record.raise_version(PROTOCOL_VERSIONS.min) {
            tracing::warn!(%error, "cannot record the cluster version until the next start");
        }
        if self.durability == Durability::Synced {
            sync_node_directory(&self.path)?;
        }
        Ok(role_directory)
    }

    /// Returns the directory's record of the cluster version.
    pub fn get_version_record(&self) -> Arc<VersionRecord> {
        self.version_record.clone()
    }
}

/// The locked directory of a stopped node, of any database. Dropping it releases the lock.
#[derive(Debug)]
pub struct StoppedDirectory {
    /// The database that the directory belongs to.
    pub database: DatabaseId,
    /// The node that the directory belongs to.
    pub node_name: String,
    /// The subdirectory of the role's own files.
    pub role_path: PathBuf,
    path: PathBuf,
    _lock: File,
}

impl StoppedDirectory {
    /// Locks the directory `path`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is in use, or is not a node's directory.
    pub fn lock(path: &Path) -> Result<Self> {
        let owner = if path.is_dir() { read_owner(path)? } else { None };
        let reason = format!("is not a node's directory: it has no valid {IDENTITY_FILE:?} file");
        let (database, node_name) = owner.ok_or_else(|| describe_refusal(path, &reason))?;
        let role_path = path.join(ROLE_DIRECTORY);
        Ok(Self { database, node_name, role_path, path: path.into(), _lock: lock_directory(path)? })
    }

    /// Makes the directory and its files durable. Those that an operator has just copied are not.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if a file cannot be synced.
    pub fn sync_files(&self) -> Result<()> {
        sync_node_files(&self.path)?;
        sync_node_directory(&self.path)
    }
}

fn sync_node_files(path: &Path) -> Result<()> {
    let paths = NODE_ENTRIES.iter().map(|name| path.join(name));
    paths.filter(|path| path.exists()).try_for_each(|path| sync_tree(&path))
}

/// Makes the entries of the node directory `path` durable, and its own entry in its parent.
fn sync_node_directory(path: &Path) -> Result<()> {
    sync_parent(&path.join(ROLE_DIRECTORY))?;
    sync_parent(&fs::canonicalize(path).describe("resolve", path)?)
}

fn describe_refusal(path: &Path, reason: &str) -> Error {
    Error::Invalid(format!("data directory {} {reason}", path.display()))
}

fn lock_directory(path: &Path) -> Result<File> {
    try_lock_directory(path)?.ok_or_else(|| describe_refusal(path, "is in use by another process"))
}

/// Returns the database and the node name in the identity file of the node directory `path`.
fn read_owner(path: &Path) -> Result<Option<(DatabaseId, String)>> {
    let identity_path = path.join(IDENTITY_FILE);
    match fs::read(&identity_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_device_error(&error) => {
            Ok(None)
        }
        bytes => decode_identity(&bytes.describe("read", &identity_path)?).map_err(|error| {
            describe_refusal(path, &format!("is unreadable: {}", Error::from(error)))
        }),
    }
}

/// Returns `None` for a damaged file, so that a node with a corrupt disk still starts and rebuilds.
/// The role's own files name their database too.
fn decode_identity(bytes: &[u8]) -> porthold_core::Result<Option<(DatabaseId, String)>> {
    let database = match IDENTITY_FORMAT.decode_header(bytes) {
        Err(porthold_core::Error::Corrupt(_)) => return Ok(None),
        database => database?,
    };
    let body = bytes[FileFormat::HEADER_BYTES..].split_last_chunk();
    Ok(body
        .filter(|(name, checksum)| compute_checksum(name) == u32::from_le_bytes(**checksum))
        .map(|(name, _)| (database, String::from_utf8_lossy(name).into_owned())))
}

/// Returns whether the role has any file in the node directory `path`, other than the remains of an
/// interrupted write.
pub(crate) fn has_role_files(path: &Path) -> bool {
    list_entries(&path.join(ROLE_DIRECTORY)).any(|entry| entry != TEMPORARY_FILE_NAME)
}

/// Removes a node's own files from its directory `path`, the identity last.
pub(crate) fn remove_node_files(path: &Path) -> Result<()> {
    remove_directory(&path.join(ROLE_DIRECTORY))?;
    [REBUILD_MARKER_FILE, PARAMETERS_FILE, VERSION_FILE, IDENTITY_FILE]
        .iter()
        .try_for_each(|name| remove_file(&path.join(name)))
}

fn is_known_entry(entry: &str) -> bool {
    // A log node renames the files of another incarnation to `data.set-aside-N`.
    let stem = entry.split_once(".set-aside-").map_or(entry, |(stem, _)| stem);
    NODE_ENTRIES.contains(&stem) || entry == "lost+found" || entry.starts_with('.')
}
