//! Attaching, and waiting for requests.

use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

#[cfg(doc)]
use porthold_core::Error;
use porthold_core::{DatabaseIdentity, Result};

use crate::channel::{Channel, Consumer};
use crate::request::Command;
use crate::target::Target;
use crate::view::View;
use crate::{AttachOptions, ReadMode, ReaderStatistics, RequestId};

/// One thread's attachment to the cache of a compute node. See the [crate's example](crate).
///
/// Each operation has up to three forms:
///
/// | Form | Example | Behavior |
/// |---|---|---|
/// | `try_` | [`Self::try_read`] | Uses only shared memory, with no system call |
/// | Blocking | [`Self::read`] | Tries that first, and then waits for the node |
/// | `start_` and `finish_` | [`Self::start_read`] | Never waits, so one thread can serve many sessions |
///
/// [`Self::poll_completion`] reports each started request once it has completed. Its `finish_` method
/// then returns the result and frees it. Called earlier, that method blocks.
///
/// A reader raises no signal and needs no async runtime. It starts a thread only if the node has another
/// `/dev/shm`, to free a dead container's cache. It reconnects by itself, so a
/// request outlasts a restart of the node if its timeout does. After [`Error::Diverged`], every call
/// fails: the node has another history, so discard what was read and attach again.
///
/// After `fork`, both processes may use the reader. The child opens its own connection, and has none
/// of the parent's requests. Before its first call, it may close every inherited descriptor.
pub struct Reader {
    pub(crate) channel: Channel,
    pub(crate) timeout: Duration,
    pub(crate) read_mode: ReadMode,
}

impl std::fmt::Debug for Reader {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let node_name = &self.channel.target.node_name;
        formatter.debug_struct("Reader").field("node_name", node_name).finish_non_exhaustive()
    }
}

impl Reader {
    /// Attaches to the compute `node_name`, which runs on this machine. `cluster_file` may also be the
    /// directory that holds it.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a file is missing or malformed, or the cluster has no such compute.
    /// [`Error::Unauthorized`] if the token is wrong, [`Error::Diverged`] if the node serves another
    /// database, and [`Error::Unavailable`] if it is not ready within `attach_timeout`.
    pub fn attach(
        cluster_file: impl AsRef<Path>,
        node_name: &str,
        options: AttachOptions,
    ) -> Result<Self> {
        let target = Target::load(cluster_file.as_ref(), node_name, options.token)?;
        let mut channel = Channel::new(Arc::new(target), View::default())?;
        let id =
            channel.start_request(Command::Attach, options.attach_timeout, Consumer::Caller)?;
        channel.finish_request(id, |_| true)?.1?;
        Ok(Self { channel, timeout: options.timeout, read_mode: ReadMode::Ordinary })
    }

    /// Returns a reader for another thread. It shares this one's mapping, and connects when it first
    /// needs the node.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the process is out of memory.
    pub fn try_clone(&self) -> Result<Self> {
        let channel = Channel::new(self.channel.target.clone(), self.channel.view.clone())?;
        Ok(Self { channel, timeout: self.timeout, read_mode: self.read_mode })
    }

    /// Returns the database and the incarnation that the reader accepts.
    pub fn identity(&self) -> DatabaseIdentity {
        self.channel.target.identity
    }

    /// Returns the number of pages in the database.
    pub fn page_count(&self) -> u64 {
        self.channel.target.page_count
    }

    /// Returns whether the reader has a current mapping of a running node's cache. Otherwise its next
    /// request maps one.
    pub fn has_live_cache(&self) -> bool {
        self.channel.view.has_live_cache()
    }

    /// Sets the time limit of each later request.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Sets how the node treats the misses of later reads. A [`ReadMode::Prefetch`] read is not retried.
    pub fn set_read_mode(&mut self, mode: ReadMode) {
        self.read_mode = mode;
    }

    /// Returns the reader's counters.
    pub fn get_statistics(&self) -> ReaderStatistics {
        self.channel.statistics
    }

    /// Does the pending I/O without blocking, and returns a request that has completed.
    pub fn poll_completion(&mut self) -> Option<RequestId> {
        self.channel.take_completion(Duration::ZERO)
    }

    /// As [`Self::poll_completion`], and waits up to `timeout` for a request to complete.
    pub fn wait_for_completion(&mut self, timeout: Duration) -> Option<RequestId> {
        self.channel.take_completion(timeout)
    }

    /// Returns a descriptor that is readable while [`Self::poll_completion`] has work. Poll it
    /// level-triggered. It stays the same for the life of the reader, but a forked child must ask again.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the process is out of descriptors.
    pub fn get_descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        self.channel.get_descriptor()
    }

    /// Frees a started request without its result. A cancelled commit may still commit.
    pub fn cancel(&mut self, request: RequestId) {
        self.channel.cancel_request(request);
    }

    /// With batching, a `start_` method only queues its request. [`Self::flush`], and any call that
    /// polls or waits for the node, sends the queue with one system call. Flush before polling the
    /// [descriptor](Self::get_descriptor).
    pub fn set_batching(&mut self, is_batching: bool) {
        self.channel.is_batching = is_batching;
    }

    /// Sends the queued requests, without blocking.
    pub fn flush(&mut self) {
        self.channel.flush();
    }
}
