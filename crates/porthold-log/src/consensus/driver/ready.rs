//! The output of the Raft library: disk writes, and the messages that wait for them.

use std::sync::atomic::Ordering;
use std::time::Instant;

use raft::eraftpb::{Message, MessageType};

use super::Driver;
use crate::consensus::messages::SenderState;
use crate::storage::WriteRequest;

/// What follows once write `write_number` is durable.
pub(super) struct PendingWrite {
    pub write_number: u64,
    ready_number: u64,
    messages: Vec<Message>,
    payload_bytes: u64,
    pub has_vote: bool,
    pub submitted_at: Instant,
}

impl Driver<'_> {
    pub(super) fn handle_ready(&mut self) {
        let mut ready = self.raft.ready();
        let mut request = WriteRequest::default();
        let (term, vote) = (self.raft.raft.term, self.raft.raft.vote);
        self.shared.term.store(term, Ordering::SeqCst);
        if self.saved_vote != (term, vote) {
            self.saved_vote = (term, vote);
            request.vote = Some(self.saved_vote);
            self.candidacy.term_count += u32::from(vote == self.shared.id);
        }
        {
            let mut table = self.storage.table.write();
            if !ready.snapshot().is_empty() {
                let snapshot = self.snapshot.take().expect("the snapshot was kept");
                let start =
                    table.install_checkpoint(snapshot.checkpoint.clone().unwrap_or_default());
                request.snapshot = Some((snapshot, start));
            }
            let segment_bytes = self.shared.options.segment_bytes;
            let entries = ready.take_entries().into_iter();
            request.frames = entries.map(|entry| table.append(entry, segment_bytes)).collect();
            // A committed entry is durable on a majority, so it need not wait for this disk.
            table.commit_through(self.raft.raft.raft_log.committed);
        }
        // A heartbeat response promises nothing about the disk, and must not wait for a long write.
        let (heartbeats, messages) = (ready.take_persisted_messages().into_iter())
            .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
        self.send_messages(ready.take_messages());
        self.send_messages(heartbeats);
        let (ready_number, read_states) = (ready.number(), ready.take_read_states());
        let applied_index = ready.committed_entries().last().map(|entry| entry.index);
        self.raft.advance_append_async(ready);
        applied_index.into_iter().for_each(|index| self.raft.advance_apply_to(index));
        self.submit_write(request, ready_number, messages);
        self.publish_view();
        if let Some(leader) = &mut self.leader
            && read_states.iter().any(|state| state.request_ctx == self.read_round.to_le_bytes())
        {
            let view = &leader.read_view;
            leader.readers.drain(..).for_each(|reader| drop(reader.send(view.clone())));
        }
    }

    /// Sends `messages` once `request` and every earlier one is durable.
    fn submit_write(&mut self, request: WriteRequest, ready_number: u64, messages: Vec<Message>) {
        if request.vote.is_some() || request.snapshot.is_some() || !request.frames.is_empty() {
            let payload_bytes =
                request.frames.iter().map(|frame| frame.entry.data.len() as u64).sum();
            self.unwritten_bytes += payload_bytes;
            let has_vote = request.vote.is_some();
            let (write_number, submitted_at) = (self.disk.submit(request), Instant::now());
            let write = PendingWrite {
                write_number,
                ready_number,
                messages,
                payload_bytes,
                has_vote,
                submitted_at,
            };
            self.pending_writes.push_back(write);
        } else if let Some(write) = self.pending_writes.back_mut() {
            write.ready_number = ready_number;
            write.messages.extend(messages);
        } else {
            self.raft.on_persist_ready(ready_number);
            self.send_messages(messages);
        }
    }

    pub(super) fn finish_writes(&mut self, durable_number: u64) {
        while let Some(write) =
            self.pending_writes.pop_front_if(|write| write.write_number <= durable_number)
        {
            self.unwritten_bytes -= write.payload_bytes;
            self.raft.on_persist_ready(write.ready_number);
            self.send_messages(write.messages);
        }
        let persisted_index = self.raft.raft.raft_log.persisted;
        if let Some(index) = self.find_unapplied_snapshot().filter(|it| *it <= persisted_index) {
            self.raft.advance_apply_to(index);
        }
    }

    /// Returns the index of an installed snapshot that the library does not count as applied yet.
    pub(super) fn find_unapplied_snapshot(&self) -> Option<u64> {
        let index = self.storage.table.read().get_checkpoint().index;
        (index > self.raft.raft.raft_log.applied).then_some(index)
    }

    pub(super) fn send_messages(&mut self, messages: Vec<Message>) {
        for message in messages {
            if message.msg_type == MessageType::MsgRequestPreVote && !self.can_lead() {
                continue;
            }
            self.candidacy.record_sent_message(&message);
            let payload_bytes = self.storage.table.read().measure_payloads(&message.entries);
            let has_steady_links = (self.peers.iter())
                .all(|(id, peer)| *id == message.to || peer.stream_health.is_steady());
            let sender =
                SenderState { commit: self.raft.raft.raft_log.committed, has_steady_links };
            let peer = self.peers.get_mut(&message.to).expect("messages go to configured nodes");
            if message.msg_type == MessageType::MsgSnapshot {
                peer.snapshot_sent_at = Instant::now();
            }
            peer.link.send(message, payload_bytes, sender);
        }
    }
}
