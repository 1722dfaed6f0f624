//! A compute node on this machine, and the process's readers of its cache.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use porthold_config::CLUSTER_FILE_NAME;
use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_local::{AttachOptions, ReadMode, Reader, Session};

use crate::ffi::ForkSafeMutex;

/// Each idle reader keeps its connection to the node, which saves the next user a handshake.
const MAX_IDLE_READER_COUNT: usize = 16;

/// What a URI with `node` names.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct NodeAddress {
    pub cluster_file: PathBuf,
    pub node_name: String,
}

/// The inode and the change time of a cluster file. A new cluster at the same path has others.
pub(crate) type FileVersion = (u64, i64, i64);

impl NodeAddress {
    /// `path` is a cluster file or its directory.
    pub fn resolve(path: &Path, node_name: &str) -> Result<(Self, FileVersion)> {
        let cluster_file = if path.is_dir() { path.join(CLUSTER_FILE_NAME) } else { path.into() };
        let describe =
            |error| Error::Invalid(format!("cannot read {}: {error}", cluster_file.display()));
        let metadata = std::fs::metadata(&cluster_file).map_err(describe)?;
        let version = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let cluster_file = std::path::absolute(&cluster_file).map_err(describe)?;
        Ok((Self { cluster_file, node_name: node_name.into() }, version))
    }
}

/// It has no thread, so a forked child can use its parent's.
pub(crate) struct AttachedNode {
    /// Covers every read and commit through this attachment.
    pub session: Session,
    pub identity: DatabaseIdentity,
    pub page_count: u64,
    readers: ForkSafeMutex<ReaderPool>,
    /// Set once a reader has found the node with another history (invariant 12).
    divergence: OnceLock<Error>,
}

struct ReaderPool {
    /// Shares its mapping with each new reader. It sends no request.
    template: Reader,
    idle_readers: Vec<Reader>,
}

impl AttachedNode {
    pub fn attach(address: &NodeAddress, timeout: Duration) -> Result<Self> {
        let options = AttachOptions { attach_timeout: timeout, ..AttachOptions::default() };
        let mut reader = Reader::attach(&address.cluster_file, &address.node_name, options)?;
        // Each transaction prefetches along its B-trees (`fetch_buffer`).
        reader.set_read_mode(ReadMode::WithoutReadahead);
        Ok(Self {
            session: Session::default(),
            identity: reader.identity(),
            page_count: reader.page_count(),
            readers: ForkSafeMutex::new(ReaderPool {
                template: reader.try_clone()?,
                idle_readers: vec![reader],
            }),
            divergence: OnceLock::new(),
        })
    }

    pub fn take_reader(&self) -> Result<Reader> {
        self.readers.with_lock(|pool| match pool.idle_readers.pop() {
            Some(reader) => Ok(reader),
            None => pool.template.try_clone(),
        })
    }

    /// Keeps `reader`, which has no unfinished request, for a later [`Self::take_reader`].
    pub fn return_reader(&self, reader: Reader) {
        self.readers.with_lock(|pool| {
            // After a restart of the node, the template would keep the old cache mapped.
            if !pool.template.has_live_cache()
                && reader.has_live_cache()
                && let Ok(template) = reader.try_clone()
            {
                pool.template = template;
                pool.idle_readers.retain(Reader::has_live_cache);
            }
            if pool.idle_readers.len() < MAX_IDLE_READER_COUNT {
                pool.idle_readers.push(reader);
            }
        });
    }

    /// Passes on the result of a request. After [`Error::Diverged`], every connection fails.
    pub fn record_result<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ Error::Diverged(_)) = &result {
            let _ = self.divergence.set(error.clone());
        }
        result
    }

    #[inline]
    pub fn get_divergence(&self) -> Option<&Error> {
        self.divergence.get()
    }
}
