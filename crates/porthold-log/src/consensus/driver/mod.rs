//! The task that drives the Raft library. It does no I/O and never touches a payload's bytes.

mod candidacy;
mod disk_backlog;
mod link_health;
mod ready;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use porthold_core::{Error, Lsn, Result};
use porthold_protocol::log_codec::Packet;
use porthold_protocol::wire::{LogGap, RaftMessage};
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{INVALID_ID, ProgressState, RawNode, SnapshotStatus, StateRole};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::MissedTickBehavior;

use self::candidacy::Candidacy;
use self::disk_backlog::DiskBacklog;
use self::link_health::{LinkHealth, Resignation};
use self::ready::PendingWrite;
use super::messages::{MAX_MESSAGE_BYTES, decode_message, is_bulk};
use super::peer_link::PeerLink;
use super::raft_storage::RaftStorage;
use super::sequencer::Sequencer;
use super::{ConsensusHandle, Event, Leadership, View};
use crate::replicated_holds::ReplicatedHolds;
use crate::restore::create_restore_claim;
use crate::service::HEARTBEAT_INTERVAL;
use crate::shared::Shared;
use crate::storage::{DiskWriter, PinnedSnapshot, Storage};

const TICK: Duration = Duration::from_millis(20);
const HEARTBEAT_TICKS: usize = 2;
const MAX_MESSAGES_IN_FLIGHT: usize = 64;
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a peer's report of its disk space counts.
const DISK_REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// How long after its disk became low a full leader waits for its peers' reports, which lag by a
/// maintenance interval and a heartbeat if all disks fill at once.
const DISK_REPORT_DELAY: Duration = Duration::from_millis(500);
const MAX_QUEUED_CONTROL_EVENTS: usize = 1024;
const MAX_QUEUED_BULK_EVENTS: usize = 16;

struct Peer {
    link: PeerLink,
    snapshot_sent_at: Instant,
    /// When its last message arrived, and whether its disk was low.
    disk_report: Option<(Instant, bool)>,
    /// Of its heartbeat responses, during this node's leadership.
    response_health: LinkHealth,
    /// Of the heartbeats of the stream to it, in any role.
    stream_health: LinkHealth,
    /// What it last reported of its streams to the third node.
    has_steady_links: bool,
}

/// The state that exists only during a [`Leadership`].
struct Leader {
    leadership: Leadership,
    sequencer: Sequencer,
    /// The readers of the ReadIndex round in flight, and those that arrived after it began.
    readers: Vec<oneshot::Sender<View>>,
    next_readers: Vec<oneshot::Sender<View>>,
    /// The view at the start of that round. A later one would make reads wait for more records.
    read_view: View,
}

struct Driver<'a> {
    shared: &'a Shared,
    storage: &'a Storage,
    raft: RawNode<RaftStorage<'a>>,
    disk: DiskWriter,
    peers: BTreeMap<u64, Peer>,
    pending_writes: VecDeque<PendingWrite>,
    unwritten_bytes: u64,
    disk_backlog: DiskBacklog,
    /// When this node's disk became low.
    disk_low_at: Option<Instant>,
    /// The term and the vote that were last submitted to the disk.
    saved_vote: (u64, u64),
    candidacy: Candidacy,
    /// The contents of the snapshot that the library has accepted and not yet handed back.
    snapshot: Option<PinnedSnapshot>,
    leader: Option<Leader>,
    /// The gap of the last marked restore, and the last term in which this node proposed it.
    restore_gap: Option<LogGap>,
    restore_term: u64,
    /// Never reused, so that a late heartbeat response cannot confirm a later round.
    read_round: u64,
    /// A commit index of the leader that this node has not reached, and when it learned of it.
    leader_commit: Option<(u64, Instant)>,
    /// A leader whose stream has ended, until the appends that it left in the queue are handled.
    closed_leader_id: Option<u64>,
    tick_count: usize,
    resignation: Resignation,
    view: watch::Sender<View>,
}

/// Takes part in Raft until the disk fails. Call it only after [`recover`](super::recover).
pub(crate) async fn run_driver(
    shared: &Arc<Shared>,
    disk: DiskWriter,
    restore_gap: Option<LogGap>,
) -> Result<()> {
    let storage = shared.get_storage()?;
    let election_ticks = shared.options.election_timeout.div_duration_f64(TICK).round() as usize;
    let config = raft::Config {
        id: shared.id,
        applied: storage.table.read().get_committed().index,
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: election_ticks,
        max_election_tick: election_ticks * 3 / 2,
        max_size_per_msg: MAX_MESSAGE_BYTES,
        max_inflight_msgs: MAX_MESSAGES_IN_FLIGHT,
        check_quorum: true,
        pre_vote: true,
        ..raft::Config::default()
    };
    let raft_storage = RaftStorage { storage, node_count: shared.peers.len() as u64 + 1 };
    let raft = RawNode::new(&config, raft_storage, &slog::Logger::root(slog::Discard, slog::o!()))
        .map_err(|error| Error::Invalid(format!("Raft configuration: {error}")))?;
    let peers = shared.peers.iter().map(|(id, peer)| {
        let link = PeerLink::start(shared, &peer.address);
        let peer = Peer {
            link,
            snapshot_sent_at: Instant::now(),
            disk_report: None,
            response_health: LinkHealth::default(),
            stream_health: LinkHealth::default(),
            has_steady_links: false,
        };
        (*id, peer)
    });
    let driver = Driver {
        shared,
        storage,
        saved_vote: (raft.raft.term, raft.raft.vote),
        candidacy: Candidacy::default(),
        raft,
        disk,
        peers: peers.collect(),
        pending_writes: VecDeque::new(),
        unwritten_bytes: 0,
        disk_backlog: DiskBacklog::default(),
        disk_low_at: None,
        snapshot: None,
        leader: None,
        restore_gap,
        restore_term: 0,
        read_round: 0,
        leader_commit: None,
        closed_leader_id: None,
        tick_count: 0,
        resignation: Resignation::default(),
        view: watch::Sender::default(),
    };
    driver.run().await
}

impl Driver<'_> {
    async fn run(mut self) -> Result<()> {
        let (control, mut control_events) = mpsc::channel(MAX_QUEUED_CONTROL_EVENTS);
        let (bulk, mut bulk_events) = mpsc::channel(MAX_QUEUED_BULK_EVENTS);
        self.shared.term.store(self.raft.raft.term, Ordering::SeqCst);
        self.publish_view();
        self.shared.consensus.get_or_init(|| ConsensusHandle {
            control,
            bulk,
            view: self.view.subscribe(),
        });
        // Time during which this process did not run is no evidence against the leader.
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let next_write = self.pending_writes.front().map(|write| write.write_number);
            let has_capacity = self.has_capacity();
            tokio::select! {
                biased;
                _ = ticks.tick() => self.handle_tick(),
                number = self.disk.wait_until_durable(next_write.unwrap_or(u64::MAX)) => {
                    self.finish_writes(number?);
                }
                Some(event) = control_events.recv() => self.handle_event(event)?,
                Some(event) = bulk_events.recv(), if has_capacity => self.handle_event(event)?,
            }
            for _ in 0..MAX_QUEUED_CONTROL_EVENTS {
                let Ok(event) = control_events.try_recv() else { break };
                self.handle_event(event)?;
            }
            for _ in 0..if has_capacity { MAX_QUEUED_BULK_EVENTS } else { 0 } {
                let Ok(event) = bulk_events.try_recv() else { break };
                self.handle_event(event)?;
            }
            // Each append resets the election timer, and the notice has overtaken them.
            let raft = &mut self.raft.raft;
            if self.closed_leader_id.take_if(|_| bulk_events.is_empty()) == Some(raft.leader_id) {
                // The leader has probably exited, so only the random part of the timeout remains.
                raft.election_elapsed = raft.election_timeout();
            }
            self.start_read_round();
            while self.raft.has_ready() {
                self.handle_ready();
                self.start_read_round();
            }
        }
    }

    fn has_capacity(&self) -> bool {
        let table = self.storage.table.read();
        let uncommitted_bytes =
            table.count_payload_bytes(table.get_committed().index + 1..table.get_last_index() + 1);
        let max_bytes = self.shared.options.max_backlog_bytes;
        self.unwritten_bytes < max_bytes
            && (self.leader.is_none()
                || (uncommitted_bytes < max_bytes
                    && (!self.shared.lacks_space() || self.lacks_disk_space())))
    }

    fn can_lead(&self) -> bool {
        let oldest_write = self.pending_writes.front();
        let stall_timeout = self.shared.options.disk_stall_timeout;
        self.shared.accepts_entries()
            && !self.is_abstaining()
            && oldest_write.is_none_or(|write| write.submitted_at.elapsed() < stall_timeout)
    }

    fn is_abstaining(&self) -> bool {
        self.resignation.is_abstaining(self.tick_count / self.raft.raft.election_timeout())
    }

    /// Returns whether this leader stays although its disk is full. A successor needs a majority with
    /// space to save votes and its first entry, so without one a resignation would only stop reads.
    fn must_lead_without_space(&self) -> bool {
        let is_report_pending =
            self.disk_low_at.is_none_or(|instant| instant.elapsed() < DISK_REPORT_DELAY);
        self.leader.is_some()
            && self.shared.lacks_space()
            && !self.shared.is_ingest_stopped.load(Ordering::Relaxed)
            && !self.is_abstaining()
            && (is_report_pending || self.lacks_disk_space())
    }

    /// Returns whether a disk is low, and the reachable nodes with room are no majority.
    fn lacks_disk_space(&self) -> bool {
        let reports = self.peers.values().filter_map(|peer| peer.disk_report);
        let mut low_flags = (reports
            .filter(|(instant, _)| instant.elapsed() < DISK_REPORT_LIFETIME))
        .map(|(_, is_low)| is_low)
        .chain([self.shared.is_short_of_space()]);
        low_flags.clone().filter(|is_low| !is_low).count() < raft::majority(self.peers.len() + 1)
            && low_flags.any(|is_low| is_low)
    }

    /// Makes [`Self::can_lead`] false for a while, if only this leader's links are lossy.
    fn check_links(&mut self) {
        let election_ticks = self.raft.raft.election_timeout();
        let stream_ticks = HEARTBEAT_INTERVAL.div_duration_f64(TICK).round() as usize;
        for peer in self.peers.values_mut() {
            if self.leader.is_none() {
                peer.response_health = LinkHealth::default();
            }
            if peer.link.take_heartbeat() {
                peer.stream_health.record_message();
            }
            peer.response_health.advance_tick(HEARTBEAT_TICKS, election_ticks);
            peer.stream_health.advance_tick(stream_ticks, election_ticks);
        }
        let blames_leader =
            |peer: &Peer| peer.has_steady_links && peer.response_health.is_lossy(election_ticks);
        // The others must be a majority by themselves.
        if self.peers.len() >= 2
            && self.peers.values().all(blames_leader)
            && self.resignation.try_resign(self.tick_count / election_ticks)
        {
            tracing::warn!("the links to all other log nodes keep stalling, so the leader resigns");
        }
    }

    /// Makes [`Self::can_lead`] false for a while, if appends wait only for this leader's disk.
    fn check_disk_backlog(&mut self) {
        let raft = &self.raft.raft;
        let (election_ticks, last_index) = (raft.election_timeout(), raft.raft_log.last_index());
        let has_whole_log =
            |id: &u64| raft.prs().get(*id).is_some_and(|progress| progress.matched == last_index);
        // The others must be a majority by themselves.
        let is_bottleneck = self.leader.is_some()
            && self.unwritten_bytes >= self.shared.options.max_backlog_bytes
            && self.peers.len() >= 2
            && self.peers.keys().all(has_whole_log);
        self.disk_backlog.advance_tick(is_bottleneck);
        if self.disk_backlog.is_stalled(election_ticks)
            && self.resignation.try_resign(self.tick_count / election_ticks)
        {
            tracing::warn!(
                unwritten_bytes = self.unwritten_bytes,
                "the disk is slower than those of all other log nodes, so the leader resigns"
            );
        }
    }

    /// Returns whether this tick counts towards the election timeout. An election waits for the
    /// disks of the candidate and of a voter, so it would never finish within a fixed timeout.
    fn should_advance_timer(&self) -> bool {
        let raft = &self.raft.raft;
        let is_running = |id| !self.peers[&id].stream_health.is_down(raft.election_timeout());
        let tick_stride = match raft.state {
            StateRole::Candidate => self.candidacy.compute_tick_stride(raft.term, is_running),
            _ => 1,
        };
        raft.leader_id != INVALID_ID
            || (self.tick_count.is_multiple_of(tick_stride)
                && self.pending_writes.iter().all(|write| !write.has_vote))
    }

    fn repeat_vote_requests(&mut self) {
        let raft = &self.raft.raft;
        if raft.state == StateRole::Candidate
            && self.tick_count.is_multiple_of(raft.election_timeout())
        {
            let requests = self.candidacy.list_open_requests(raft.term).cloned().collect();
            self.send_messages(requests);
        }
    }

    fn handle_tick(&mut self) {
        self.tick_count += 1;
        self.check_links();
        self.check_disk_backlog();
        let disk_low_at = self.disk_low_at.unwrap_or_else(Instant::now);
        self.disk_low_at = self.shared.is_short_of_space().then_some(disk_low_at);
        // The library panics in a campaign if its applied index is below the log's start.
        let can_campaign = self.find_unapplied_snapshot().is_none();
        if !can_campaign {
            self.raft.raft.election_elapsed += 1;
        } else if self.should_advance_timer() {
            self.raft.tick();
        }
        if self.raft.raft.leader_id != INVALID_ID {
            self.candidacy.term_count = 0;
        }
        self.repeat_vote_requests();
        self.shared.applied_index.store(self.raft.raft.raft_log.applied, Ordering::Relaxed);
        let (term, state) = (self.raft.raft.term, self.raft.raft.state);
        if state != StateRole::Follower && !self.can_lead() && !self.must_lead_without_space() {
            self.raft.raft.become_follower(term, INVALID_ID);
        } else if self.shared.id == 1
            && can_campaign
            && self.tick_count < self.raft.raft.election_timeout()
            && self.tick_count % 3 == 1
            && self.raft.raft.leader_id == INVALID_ID
            && state != StateRole::Candidate
        {
            // Saves a starting cluster one election timeout. Pre-vote protects a running leader.
            self.raft.campaign().ok();
        }
        for (&id, peer) in &self.peers {
            let has_lost_entries = peer.link.take_loss();
            let progress = self.raft.raft.prs().get(id).map(|progress| progress.state);
            if progress == Some(ProgressState::Snapshot)
                && (has_lost_entries || peer.snapshot_sent_at.elapsed() > SNAPSHOT_TIMEOUT)
            {
                self.raft.report_snapshot(id, SnapshotStatus::Failure);
            } else if has_lost_entries {
                self.raft.report_unreachable(id);
            }
        }
        if self.peers.is_empty() {
            *self.shared.current_at.lock() = Some(Instant::now());
        }
        self.publish_view();
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        let term = self.raft.raft.term;
        let is_leader = self.raft.raft.state == StateRole::Leader;
        let leader =
            self.leader.as_mut().filter(|leader| is_leader && leader.leadership.term == term);
        let proposal = match (event, leader) {
            (Event::Message(packet, snapshot), _) => return self.handle_message(packet, snapshot),
            (Event::PeerClosed(id), _) if id == self.raft.raft.leader_id => {
                self.closed_leader_id = Some(id);
                None
            }
            (Event::ReadIndex(reader), Some(leader)) => {
                leader.next_readers.push(reader);
                None
            }
            (Event::OpenEpoch(claim), Some(leader)) => leader.sequencer.open_epoch(claim),
            (Event::SetWriterOpen { term: writer_term, epoch, is_open }, Some(leader))
                if writer_term == term =>
            {
                leader.sequencer.set_writer_open(epoch, is_open)
            }
            (Event::CloseWriter { term: writer_term, epoch }, Some(leader))
                if writer_term == term =>
            {
                leader.sequencer.close_writer(epoch)
            }
            (Event::Append { term: writer_term, epoch, batch, retention_record }, Some(leader))
                if writer_term == term =>
            {
                leader.sequencer.append(epoch, batch, retention_record)
            }
            _ => None,
        };
        proposal.into_iter().for_each(|entry| self.propose(entry));
        Ok(())
    }

    fn propose(&mut self, entry: Entry) {
        // `RawNode::propose` takes a `Vec`, which would copy the payload.
        let (msg_type, from, entries) =
            (MessageType::MsgPropose, self.shared.id, vec![entry].into());
        let message = Message { msg_type, from, entries, ..Message::default() };
        self.raft.raft.step(message).expect("a leader with no transfer accepts every proposal");
    }

    fn handle_message(
        &mut self,
        packet: Packet<RaftMessage>,
        snapshot: Option<PinnedSnapshot>,
    ) -> Result<()> {
        let decoded = decode_message(self.shared, &packet);
        let Ok(message) = decoded.inspect_err(|error| tracing::warn!(%error, "dropped a message"))
        else {
            return Ok(());
        };
        let (header, _) = packet;
        self.shared.flow_control.record_message(&header);
        self.shared.observations.replicated_lsn.fetch_max(header.committed_lsn, Ordering::SeqCst);
        let now = Instant::now();
        if let Some(peer) = self.peers.get_mut(&header.from) {
            peer.disk_report = Some((now, header.is_disk_low));
            if message.msg_type == MessageType::MsgHeartbeatResponse {
                peer.response_health.record_message();
                peer.has_steady_links = header.has_steady_links;
            } else if message.msg_type == MessageType::MsgAppendResponse && message.reject {
                peer.link.record_rejection(message.index);
            }
        }
        if is_bulk(header.kind) && !self.shared.accepts_entries() {
            return Ok(());
        }
        let last_index = self.raft.raft.raft_log.last_index();
        if message.msg_type == MessageType::MsgHeartbeat && message.commit > last_index {
            return Err(Error::Corrupt(format!(
                "the leader counts entry {} as stored here, but last_index={last_index}",
                message.commit
            )));
        }
        self.candidacy.record_received_message(&message);
        self.step_message(message);
        if let Some(snapshot) = snapshot {
            let accepted_index = self.raft.snap().map(|accepted| accepted.get_metadata().index);
            if accepted_index == snapshot.checkpoint.as_ref().map(|checkpoint| checkpoint.index) {
                self.snapshot = Some(snapshot);
            }
        }
        let raft = &self.raft.raft;
        if header.term == raft.term && (self.leader.is_some() || header.from == raft.leader_id) {
            self.shared.contact.record_contact(now.into());
        }
        if header.term == raft.term && self.leader.is_some() {
            *self.shared.current_at.lock() = Some(now);
        } else if header.term == raft.term && header.from == raft.leader_id {
            self.leader_commit.get_or_insert((header.sender_commit, now));
            if header.kind == MessageType::MsgHeartbeat as i32 {
                self.shared.retention_clocks.lock().holds = ReplicatedHolds::Paused(header.holds);
            }
        }
        Ok(())
    }

    /// The library takes a heartbeat response as a sign that appends were lost, and sends one more,
    /// beyond `MAX_MESSAGES_IN_FLIGHT`. Each ReadIndex round is a heartbeat, so that would overflow
    /// the queue of a slow link. It is therefore disabled while an append waits to be sent.
    fn step_message(&mut self, message: Message) {
        let (id, raft) = (message.from, &mut self.raft.raft);
        let is_backlogged = message.msg_type == MessageType::MsgHeartbeatResponse
            && message.term == raft.term
            && (self.peers[&id].link.has_queued_entries()
                || raft.msgs.iter().any(|sent| sent.to == id && is_bulk(sent.msg_type as i32)));
        // In the state `Snapshot`, the library sends nothing and frees no in-flight slot.
        let saved = raft.mut_prs().get_mut(id).filter(|_| is_backlogged).map(|progress| {
            (std::mem::replace(&mut progress.state, ProgressState::Snapshot), progress.paused)
        });
        self.raft.step(message).ok();
        if let Some((saved, progress)) = saved.zip(self.raft.raft.mut_prs().get_mut(id)) {
            (progress.state, progress.paused) = saved;
        }
    }

    fn start_read_round(&mut self) {
        if let Some(leader) = &mut self.leader
            && self.raft.raft.state == StateRole::Leader
            && leader.readers.is_empty()
            && !leader.next_readers.is_empty()
        {
            std::mem::swap(&mut leader.readers, &mut leader.next_readers);
            leader.read_view = self.view.borrow().clone();
            self.read_round += 1;
            self.raft.read_index(self.read_round.to_le_bytes().into());
        }
    }

    /// Returns whether the log of this leader, which has committed in its term, still lacks the gap
    /// of a marked restore (invariant 15). If so, it proposes the gap, once in each term.
    fn propose_missing_restore(&mut self, view: &View) -> bool {
        let claim = self.restore_gap.as_ref().and_then(|gap| {
            create_restore_claim(gap, view, self.storage.table.read().get_lineage())
        });
        let Some(claim) = claim else {
            self.restore_gap = None;
            return false;
        };
        if std::mem::replace(&mut self.restore_term, view.committed.term) != view.committed.term {
            self.propose(Sequencer::new(view).open_epoch(claim).expect("it claims the next epoch"));
        }
        true
    }

    /// Publishes the committed state and the role, and starts or ends the leadership.
    fn publish_view(&mut self) {
        let committed = self.storage.table.read().get_committed().clone();
        if let Some((_, instant)) =
            self.leader_commit.take_if(|(index, _)| *index <= committed.index)
        {
            *self.shared.current_at.lock() = Some(instant);
        }
        self.shared.leader_id.store(self.raft.raft.leader_id, Ordering::Relaxed);
        let end_lsn = Lsn(committed.end_lsn);
        self.shared
            .committed_lsn
            .send_if_modified(|lsn| std::mem::replace(lsn, end_lsn) != end_lsn);
        let is_overloaded = self.lacks_disk_space();
        let leader_id = self.raft.raft.leader_id;
        let mut view = View { leadership: None, leader_id, committed, is_overloaded };
        let (term, is_leader) = (self.raft.raft.term, self.raft.raft.state == StateRole::Leader);
        self.leader.take_if(|leader| !is_leader || leader.leadership.term != term);
        // Invariant 9: until it commits in its own term, a leader may not know the log's end.
        if is_leader && view.committed.term == term && !self.propose_missing_restore(&view) {
            let leader = self.leader.get_or_insert_with(|| {
                tracing::info!(term, %end_lsn, "the log node is now the leader");
                let started_at = Instant::now();
                let leadership = Leadership { term, started_at, changed_at: started_at };
                let sequencer = Sequencer::new(&view);
                let (readers, next_readers, read_view) = Default::default();
                Leader { leadership, sequencer, readers, next_readers, read_view }
            });
            if view.get_epoch() != self.view.borrow().get_epoch() {
                leader.leadership.changed_at = Instant::now();
            }
            view.leadership = Some(leader.leadership);
        }
        if view.leadership != self.view.borrow().leadership {
            self.shared.retention_clocks.lock().holds.set_leading(view.leadership.is_some());
        }
        if view != *self.view.borrow() {
            self.view.send_replace(view);
        }
    }
}
