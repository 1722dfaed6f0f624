//! What peer reads need of their process: the owners of pages, connections and threads.

use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use porthold_core::{PageId, Result};
use tokio::runtime::Handle;

/// A compute's view of the other replicas. Each has a small index, which never comes to name another.
///
/// The views of two computes may differ, which costs time only.
pub trait PeerNetwork: Send + Sync + 'static {
    /// Returns the owner of `page`, unless that is this compute or it should ask none. It is called under
    /// the cache's lock too, so it must not block or call the cache.
    fn find_owner(&self, page: PageId) -> Option<usize>;

    /// Returns the replica that has recently passed `page` to this one, and so may still have it in memory.
    fn find_previous_owner(&self, page: PageId) -> Option<usize>;

    /// Returns whether this compute reaches the page service's shard of `page`. It must not block.
    fn can_fetch_page(&self, _page: PageId) -> bool {
        true
    }

    /// Returns whether this compute is shorter of CPU time than of fetches. A peer read takes more CPU time
    /// than a fetch, so no owner is then asked. It must not block.
    fn prefers_fetches(&self) -> bool {
        false
    }

    /// Returns whether this compute's own queries have a standing queue for the calling thread.
    fn is_worker_backlogged(&self) -> bool {
        false
    }

    /// Opens an authenticated connection to the [`PeerServer`](crate::PeerServer) of a replica of the same
    /// database and incarnation (invariant 17). The caller bounds the wait.
    fn connect_peer(&self, peer_index: usize) -> BoxFuture<'_, Result<Box<dyn PeerConnection>>>;
}

/// An ordered stream of [frames](porthold_protocol::frame), which one task drives in both directions.
pub trait PeerConnection: Send {
    /// Receives the body of the next frame, once its checksum is verified. The end of the stream is an error.
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>>;

    /// Returns the buffer to which the caller appends whole frames.
    fn get_output(&mut self) -> &mut BytesMut;

    /// Sends that buffer, and resolves once it is empty.
    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<()>>;
}

/// The threads that have connections of their own, so that a miss stays on its thread.
#[derive(Clone, Debug)]
pub struct WorkerSet {
    /// The runtime of each. Further threads share their connections.
    pub runtimes: Vec<Handle>,
    /// Returns the calling thread's index.
    pub get_current_index: fn() -> usize,
}

impl WorkerSet {
    /// Returns the set of only the current runtime.
    pub fn from_current_runtime() -> Self {
        Self { runtimes: vec![Handle::current()], get_current_index: || 0 }
    }
}
