//! The outgoing streams to one other node: one for entries and one for everything else.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use porthold_core::{Error, Result};
use porthold_net::TrafficClass;
use porthold_protocol::log_codec::{PacketReader, split_packets};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::{LogEmpty, decode_status};
use raft::eraftpb::{Message, MessageType};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::messages::{SenderState, encode_message, is_bulk};
use crate::shared::Shared;

/// Queued messages hold no payloads. Raft tolerates the loss of those that do not fit.
const MAX_QUEUED_MESSAGES: usize = 1024;
/// The other node answers with a heartbeat every 100 ms.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(25);
/// A repeat of the last append or acknowledgement is dropped for this long.
const REPEAT_INTERVAL: Duration = Duration::from_millis(15);
/// The same for entries, which take time to send and to sync: this long for each MiB, and once more.
const ENTRY_REPEAT_INTERVAL: Duration = Duration::from_millis(50);

type Queued = (Message, SenderState);

/// What has happened to one stream since the Raft task last looked.
#[derive(Default)]
struct StreamFlags {
    has_lost_messages: AtomicBool,
    has_heartbeat: AtomicBool,
}

/// What distinguishes one append or acknowledgement from the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Signature {
    kind: MessageType,
    term: u64,
    index: u64,
    /// The commit index of an append with no entries.
    commit: Option<u64>,
}

/// An append with entries.
struct SentEntries {
    term: u64,
    previous_index: u64,
    last_index: u64,
    last_term: u64,
}

pub(super) struct PeerLink {
    control: mpsc::Sender<Queued>,
    bulk: mpsc::Sender<Queued>,
    control_flags: Arc<StreamFlags>,
    bulk_flags: Arc<StreamFlags>,
    last_sent: Option<(Signature, Instant)>,
    /// The last entries that were sent, unless the other node has said that it lacks them.
    last_entries: Option<SentEntries>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl PeerLink {
    pub fn start(shared: &Arc<Shared>, address: &str) -> Self {
        let start_stream = |flags: Arc<StreamFlags>| {
            let (sender, queue) = mpsc::channel(MAX_QUEUED_MESSAGES);
            let task = tokio::spawn(run_stream(shared.clone(), address.into(), queue, flags));
            (sender, AbortOnDropHandle::new(task))
        };
        let [control_flags, bulk_flags]: [Arc<StreamFlags>; 2] = Default::default();
        let (control, control_task) = start_stream(control_flags.clone());
        let (bulk, bulk_task) = start_stream(bulk_flags.clone());
        Self {
            control,
            bulk,
            control_flags,
            bulk_flags,
            last_sent: None,
            last_entries: None,
            _tasks: [control_task, bulk_task],
        }
    }

    /// Returns whether an append or a snapshot may have been lost since the last call.
    pub fn take_loss(&self) -> bool {
        self.bulk_flags.has_lost_messages.swap(false, Ordering::Relaxed)
    }

    /// Returns whether the other node's heartbeat has arrived since the last call.
    pub fn take_heartbeat(&self) -> bool {
        self.control_flags.has_heartbeat.swap(false, Ordering::Relaxed)
    }

    /// Returns whether an append or a snapshot waits for the stream.
    pub fn has_queued_entries(&self) -> bool {
        self.bulk.capacity() < MAX_QUEUED_MESSAGES
    }

    /// Queues `message`, whose entries have `payload_bytes`, without waiting.
    pub fn send(&mut self, mut message: Message, payload_bytes: u64, sender: SenderState) {
        if self.is_repeat(&message, payload_bytes) {
            return;
        }
        self.remove_repeated_entries(&mut message);
        // The stream reads payloads from the table, so a stalled stream keeps none allocated.
        message.entries.iter_mut().for_each(|entry| drop(entry.take_data()));
        if !is_bulk(message.msg_type as i32) {
            self.control.try_send((message, sender)).ok();
        } else if self.bulk.try_send((message, sender)).is_err() {
            self.bulk_flags.has_lost_messages.store(true, Ordering::Relaxed);
        }
    }

    /// Records that the other node has rejected an append after entry `index`.
    pub fn record_rejection(&mut self, index: u64) {
        self.last_entries.take_if(|sent| sent.last_index == index);
    }

    /// Replaces a repeated probe with an empty append after its entries, which may still be in the
    /// network's buffers. The other node accepts that if it has them, and otherwise rejects it.
    fn remove_repeated_entries(&mut self, message: &mut Message) {
        let Some(last) = message.entries.last() else { return };
        let (term, previous_index) = (message.term, message.index);
        match &self.last_entries {
            Some(sent) if (sent.term, sent.previous_index) == (term, previous_index) => {
                (message.index, message.log_term) = (sent.last_index, sent.last_term);
                message.entries.clear();
            }
            _ => {
                let (last_index, last_term) = (last.index, last.term);
                self.last_entries =
                    Some(SentEntries { term, previous_index, last_index, last_term });
            }
        }
    }

    /// The library repeats its last append after every heartbeat response, and each ReadIndex
    /// round is a heartbeat. Unfiltered, that would resend a probe thousands of times a second.
    fn is_repeat(&mut self, message: &Message, payload_bytes: u64) -> bool {
        let Message { msg_type: kind, term, index, .. } = *message;
        let (commit, interval) = match kind {
            MessageType::MsgAppend if message.entries.is_empty() => {
                (Some(message.commit), REPEAT_INTERVAL)
            }
            MessageType::MsgAppend => {
                (None, ENTRY_REPEAT_INTERVAL * (1 + (payload_bytes >> 20) as u32))
            }
            MessageType::MsgAppendResponse if !message.reject => (None, REPEAT_INTERVAL),
            _ => return false,
        };
        let (signature, now) = (Signature { kind, term, index, commit }, Instant::now());
        let is_repeat =
            self.last_sent.is_some_and(|(last, at)| last == signature && now < at + interval);
        if !is_repeat {
            self.last_sent = Some((signature, now));
        }
        is_repeat
    }
}

async fn run_stream(
    shared: Arc<Shared>,
    address: String,
    mut queue: mpsc::Receiver<Queued>,
    flags: Arc<StreamFlags>,
) {
    while let Err(error) = send_messages(&shared, &address, &mut queue, &flags).await {
        tracing::debug!(%error, address, "the stream to a log node failed");
        sleep(RECONNECT_DELAY).await;
        while queue.try_recv().is_ok() {}
        flags.has_lost_messages.store(true, Ordering::Relaxed);
    }
}

/// Connects, and sends until the stream fails or `queue` closes.
async fn send_messages(
    shared: &Arc<Shared>,
    address: &str,
    queue: &mut mpsc::Receiver<Queued>,
    flags: &StreamFlags,
) -> Result<()> {
    let (packets, receiver) = mpsc::channel(2);
    let fragments = split_packets(shared.cluster.database, receiver);
    let mut stub = LogPeerClient::new(shared.transport.connect_as(TrafficClass::Urgent, address)?);
    let response = timeout(SILENCE_TIMEOUT, stub.replicate(fragments)).await;
    let response = response.map_err(|_| Error::Unavailable("no response".into()))?;
    let heartbeats = response.map_err(decode_status)?.into_inner();
    let mut heartbeats = PacketReader::<LogEmpty>::new(shared.cluster.database, heartbeats);
    let watch_heartbeats = async {
        loop {
            heartbeats.read_packet(SILENCE_TIMEOUT).await?;
            flags.has_heartbeat.store(true, Ordering::Relaxed);
        }
    };
    let forward_messages = async {
        while let Some((message, sender)) = queue.recv().await {
            let packet = encode_message(shared, message, sender).await?;
            packets.send(packet).await.map_err(|_| Error::Unavailable("stream closed".into()))?;
        }
        Ok(())
    };
    tokio::select! {
        outcome = forward_messages => outcome,
        outcome = watch_heartbeats => outcome,
    }
}
