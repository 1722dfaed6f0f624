//! Conversions between the Raft library's messages and packets.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use porthold_core::{Error, Result};
use porthold_protocol::log_codec::Packet;
use porthold_protocol::wire::{LogEntries, LogSnapshot, LogState, RaftMessage, log_entries};
use prost::Message as _;
use raft::eraftpb::{Entry, Message, MessageType};

use super::raft_storage::{describe_entries, describe_snapshot};
use crate::shared::Shared;
use crate::storage::join_payloads;

/// The most payload in one message, unless it has a single entry.
pub(super) const MAX_MESSAGE_BYTES: u64 = 1 << 20;

const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
];

/// What the Raft task adds to each message, as described in [`RaftMessage`].
#[derive(Clone, Copy)]
pub(super) struct SenderState {
    pub commit: u64,
    pub has_steady_links: bool,
}

/// Returns whether messages of `kind` can be large. Heartbeats and votes never queue behind them.
pub(super) fn is_bulk(kind: i32) -> bool {
    kind == MessageType::MsgAppend as i32 || kind == MessageType::MsgSnapshot as i32
}

/// Fails unless the address of the node with `expected_id` has led to that node. Otherwise one node
/// could count as two.
pub(crate) fn check_node_id(actual_id: u64, expected_id: u64) -> Result<()> {
    if actual_id != expected_id {
        return Err(Error::Unavailable(format!(
            "the address of the log node with id={expected_id} leads to id={actual_id}"
        )));
    }
    Ok(())
}

fn describe_replaced() -> Error {
    Error::Unavailable("the entries were truncated or replaced".into())
}

/// Encodes `message` with the payloads of its entries. A snapshot has only its checkpoint: the
/// receiver fetches the rest.
pub(super) async fn encode_message(
    shared: &Arc<Shared>,
    message: Message,
    sender: SenderState,
) -> Result<Packet<RaftMessage>> {
    let (mut entries, mut snapshot, mut payload) = (None, None, Bytes::new());
    if message.msg_type == MessageType::MsgSnapshot {
        let checkpoint = shared.get_storage()?.table.read().get_checkpoint().clone();
        snapshot = Some(LogSnapshot { checkpoint: Some(checkpoint), ..LogSnapshot::default() });
    } else if !message.entries.is_empty() {
        let packet = attach_payloads(shared, &message.entries).await?;
        (entries, payload) = (Some(packet.0), packet.1);
    }
    let Message { from, term, log_term, index, commit, commit_term, reject, reject_hint, .. } =
        message;
    // A heartbeat's is the end that readers wait for. Any other tells a leader whose log was
    // reverted of the commits that it lacks.
    let committed_lsn = match message.msg_type {
        MessageType::MsgHeartbeat => 0,
        _ => shared.observations.replicated_lsn.load(Ordering::SeqCst),
    }
    .max(shared.committed_lsn.borrow().0);
    let mut header = RaftMessage {
        kind: message.msg_type as i32,
        to: message.to,
        from,
        term,
        log_term,
        index,
        commit,
        commit_term,
        reject,
        reject_hint,
        context: message.context,
        entries,
        snapshot,
        sender_commit: sender.commit,
        has_steady_links: sender.has_steady_links,
        is_disk_low: shared.is_short_of_space(),
        committed_lsn,
        restore: shared.get_restore(),
        incarnation: shared.cluster.get_incarnation().0,
        ..RaftMessage::default()
    };
    if header.kind == MessageType::MsgHeartbeat as i32 {
        header.holds = shared.retention_clocks.lock().holds.encode();
    }
    shared.flow_control.annotate_message(&mut header);
    Ok((header, payload))
}

/// Decodes a message. Of a snapshot, it keeps only the index and term.
pub(super) fn decode_message(shared: &Shared, packet: &Packet<RaftMessage>) -> Result<Message> {
    let (header, payload) = packet;
    let RaftMessage {
        from, term, log_term, index, commit, commit_term, reject, reject_hint, ..
    } = *header;
    let msg_type = KINDS.into_iter().find(|kind| *kind as i32 == header.kind);
    let msg_type = msg_type.filter(|_| shared.peers.contains_key(&from)).ok_or_else(|| {
        Error::Invalid(format!("unexpected Raft message of kind={} from={from}", header.kind))
    })?;
    let mut message = Message {
        msg_type,
        to: shared.id,
        from,
        term,
        log_term,
        index,
        commit,
        commit_term,
        reject,
        reject_hint,
        context: header.context.clone(),
        ..Message::default()
    };
    if let Some(entries) = &header.entries {
        message.entries = decode_entries(entries, payload.clone())?.into();
    }
    if let Some(checkpoint) =
        header.snapshot.as_ref().and_then(|snapshot| snapshot.checkpoint.as_ref())
    {
        let node_count = shared.peers.len() as u64 + 1;
        message.set_snapshot(describe_snapshot(checkpoint.index, checkpoint.term, node_count));
    }
    Ok(message)
}

pub(super) fn decode_entries(header: &LogEntries, mut payload: Bytes) -> Result<Vec<Entry>> {
    let entries = header.entries.iter().zip(header.previous_index + 1..).map(|(entry, index)| {
        let length = entry.payload_bytes as usize;
        if length > payload.len() || LogState::decode(&entry.effects[..]).is_err() {
            return Err(Error::Invalid(format!("entry {index} is malformed")));
        }
        let (data, context) = (payload.split_to(length), entry.effects.clone());
        Ok(Entry { index, term: entry.term, data, context, ..Entry::default() })
    });
    entries.collect()
}

async fn attach_payloads(shared: &Arc<Shared>, entries: &[Entry]) -> Result<Packet<LogEntries>> {
    let plan = shared.get_storage()?.plan_entry_read(entries).ok_or_else(describe_replaced)?;
    let payloads = if plan.is_in_memory() {
        plan.read_payloads()?
    } else {
        shared.run_blocking(|_, _| plan.read_payloads()).await?
    };
    let describe_entry = |(entry, payload): (&Entry, &Bytes)| log_entries::Entry {
        term: entry.term,
        payload_bytes: payload.len() as u32,
        effects: entry.context.clone(),
    };
    let previous_index = entries[0].index - 1;
    let entries = entries.iter().zip(&payloads).map(describe_entry).collect();
    Ok((LogEntries { previous_index, entries }, join_payloads(payloads)))
}

/// Reads a non-empty prefix of `indexes`, if the entry before it has `previous_term`.
pub(crate) async fn read_entries(
    shared: &Arc<Shared>,
    indexes: Range<u64>,
    previous_term: u64,
) -> Result<Packet<LogEntries>> {
    let storage = shared.get_storage()?;
    let entries = describe_entries(storage, indexes.clone(), Some(MAX_MESSAGE_BYTES));
    // `attach_payloads` then confirms that the entries still follow the one checked here.
    if storage.table.read().find_term(indexes.start - 1) != Some(previous_term) {
        return Err(describe_replaced());
    }
    attach_payloads(shared, &entries.ok_or_else(describe_replaced)?).await
}
