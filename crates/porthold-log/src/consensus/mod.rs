//! Raft: recovery after a restart, the task that drives the library, and the links between nodes.

mod driver;
mod messages;
mod peer_link;
mod raft_storage;
mod recovery;
mod sequencer;
mod snapshot;

use std::time::Instant;

use bytes::Bytes;
use porthold_core::{Error, LogBatch, Result};
use porthold_protocol::log_codec::Packet;
use porthold_protocol::wire::log_state::Writer;
use porthold_protocol::wire::{LogCheckpoint, LogWriterClaim, RaftMessage};
use tokio::sync::{mpsc, oneshot, watch};

pub(crate) use self::driver::run_driver;
pub(crate) use self::messages::{check_node_id, read_entries};
pub(crate) use self::recovery::{recover, summarize_log};
pub(crate) use self::snapshot::{fetch_snapshot, list_missing_files};
use crate::storage::PinnedSnapshot;

/// An input of the Raft task.
#[expect(clippy::large_enum_variant, reason = "the largest variant is the most frequent")]
pub(crate) enum Event {
    /// A message, and its snapshot if that is newer than this node's log.
    Message(Packet<RaftMessage>, Option<PinnedSnapshot>),
    /// The stream from this node has closed.
    PeerClosed(u64),
    /// Asks for a ReadIndex round. Dropped unless this node is the leader throughout it.
    ReadIndex(oneshot::Sender<View>),
    /// Asks for an epoch record. Ignored unless the claim is for the next epoch.
    OpenEpoch(LogWriterClaim),
    /// Records whether the writer is open. Ignored unless `term` and `epoch` are current.
    SetWriterOpen { term: u64, epoch: u64, is_open: bool },
    /// Records that the writer of `epoch` has closed itself, if this node still leads in `term`.
    CloseWriter { term: u64, epoch: u64 },
    /// Validated records. Ignored unless `term` and `epoch` are current.
    Append { term: u64, epoch: u64, batch: LogBatch, retention_record: Bytes },
}

/// A term in which this node is the leader and has committed an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leadership {
    pub term: u64,
    pub started_at: Instant,
    /// The later of `started_at` and the commit of the current epoch.
    pub changed_at: Instant,
}

/// The committed state, and this node's role at that moment.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct View {
    pub leadership: Option<Leadership>,
    /// The Raft id of the node that this one takes for the leader, or 0.
    pub leader_id: u64,
    pub committed: LogCheckpoint,
    pub is_overloaded: bool,
}

impl View {
    pub fn get_writer(&self) -> Option<&Writer> {
        self.committed.state.as_ref()?.writer.as_ref()
    }

    pub fn is_writer_open(&self) -> bool {
        self.committed.state.as_ref().is_some_and(|state| state.is_writer_open())
    }

    pub fn get_closed_epoch(&self) -> u64 {
        self.committed.state.as_ref().map_or(0, |state| state.closed_epoch)
    }

    pub fn get_epoch(&self) -> u64 {
        self.committed.state.as_ref().map_or(0, |state| state.get_epoch())
    }

    pub fn get_leadership(&self) -> Result<Leadership> {
        self.leadership.ok_or_else(describe_not_leader)
    }
}

pub(crate) fn describe_not_leader() -> Error {
    Error::Unavailable("the log node is not the leader".into())
}

/// How request handlers reach the Raft task.
pub(crate) struct ConsensusHandle {
    /// Events that carry no records. They never wait for the disk.
    control: mpsc::Sender<Event>,
    /// Events that carry records. The task stops taking them while its disk is behind.
    bulk: mpsc::Sender<Event>,
    pub view: watch::Receiver<View>,
}

impl ConsensusHandle {
    pub async fn send_event(&self, event: Event) -> Result<()> {
        let is_bulk = match &event {
            Event::Message((message, _), _) => messages::is_bulk(message.kind),
            event => matches!(event, Event::Append { .. }),
        };
        let queue = if is_bulk { &self.bulk } else { &self.control };
        queue.send(event).await.map_err(|_| Error::Unavailable("the log node has stopped".into()))
    }

    /// Hints that node `id` has exited. It never waits.
    pub fn report_closed_peer(&self, id: u64) {
        self.control.try_send(Event::PeerClosed(id)).ok();
    }

    /// Never waits. If the report is dropped, the writer stays open.
    pub fn report_lost_writer(&self, term: u64, epoch: u64) {
        self.control.try_send(Event::SetWriterOpen { term, epoch, is_open: false }).ok();
    }

    /// Returns a view that includes every commit made before the call (invariant 9).
    pub async fn read_index(&self) -> Result<View> {
        let (sender, view) = oneshot::channel();
        self.send_event(Event::ReadIndex(sender)).await?;
        view.await.map_err(|_| describe_not_leader())
    }

    /// Waits until this node is the leader. The client bounds the wait.
    pub async fn wait_for_leadership(&self) -> Result<()> {
        let mut view = self.view.clone();
        view.wait_for(|view| view.leadership.is_some()).await.map_err(|_| describe_not_leader())?;
        Ok(())
    }
}
