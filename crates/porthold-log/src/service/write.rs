//! The leader's side of a writer's stream.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use porthold_core::{Epoch, Error, LogBatch, Lsn, MAX_ABOVE_LSN, Record, Result};
use porthold_net::InputCounter;
use porthold_protocol::log_codec::{Packet, PacketReader};
use porthold_protocol::wire::{LogAcknowledgement, LogLineage, LogRequest, LogWriterClaim};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::LogService;
use super::commit_ids::get_archive_start_lsn;
use super::congestion::Congestion;
use super::history::SentEpochs;
use super::presence::{StreamGuard, WriterState};
use super::replies::{HEARTBEAT_INTERVAL, Replies};
use crate::consensus::{Event, View, describe_not_leader};
use crate::observations::ClientObservation;
use crate::shared::Shared;

/// A larger batch is validated off the runtime's worker threads.
const MAX_INLINE_BYTES: usize = 2 << 20;
/// This much input within [`HEARTBEAT_INTERVAL`] is more than an idle connection's keepalive.
const MIN_PROGRESS_BYTES: u64 = 256;

/// A writer's requests, and the count of its connection's bytes.
pub(super) struct WriterInput {
    pub packets: PacketReader<LogRequest>,
    pub counter: InputCounter,
}

impl WriterInput {
    /// Records activity until the fragment is complete, which can take seconds on a slow link.
    async fn read_fragment(
        &mut self,
        guard: &StreamGuard<'_>,
    ) -> Result<Option<Packet<LogRequest>>> {
        loop {
            let initial_count = self.counter.get_byte_count();
            if let Ok(result) = timeout(HEARTBEAT_INTERVAL, self.packets.read_fragment()).await {
                return result;
            }
            if self.counter.get_byte_count() - initial_count >= MIN_PROGRESS_BYTES {
                guard.record_activity(false);
            }
        }
    }
}

/// A writer whose epoch record is committed, on a leader in `term`.
#[derive(Clone, Copy)]
struct Session {
    term: u64,
    epoch: u64,
    epoch_lsn: u64,
    /// Whether the stream sends only heartbeats.
    has_no_appends: bool,
}

pub(super) async fn serve_writer(
    LogService { shared, presence, congestion, .. }: LogService,
    observation: ClientObservation,
    LogRequest { claim, has_no_appends, .. }: LogRequest,
    is_forwarded: bool,
    input: WriterInput,
    replies: Replies,
) -> Result<()> {
    let claim = claim.ok_or_else(|| Error::Invalid("the first packet has no claim".into()))?;
    if let Some(lsn) = claim.gap.as_ref().map(|gap| Lsn(gap.restored_lsn.max(gap.through_lsn)))
        && lsn > MAX_ABOVE_LSN
    {
        return Err(Error::Invalid(format!("above_lsn={lsn} exceeds {MAX_ABOVE_LSN}")));
    }
    let mut views = shared.get_consensus()?.view.clone();
    let session = open_session(&shared, &mut views, claim, has_no_appends, &observation).await?;
    // No acknowledgement passes the writer's epoch, so it needs no later one.
    let lineage = SentEpochs::new(&observation).take_update(&shared);
    let consensus = shared.get_consensus()?;
    let report_loss = || {
        // A node that is stopping ends its connections itself.
        if !shared.stop.is_cancelled() {
            consensus.report_lost_writer(session.term, session.epoch);
        }
    };
    let guard = presence.add_stream((session.term, session.epoch), is_forwarded, &report_loss);
    tokio::select! {
        outcome = receive_appends(&shared, session, input, &guard, &congestion) => outcome,
        outcome = send_acknowledgements(&shared, session, lineage, views, &guard, &congestion, &replies) => outcome,
    }
}

async fn open_session(
    shared: &Arc<Shared>,
    views: &mut watch::Receiver<View>,
    claim: LogWriterClaim,
    has_no_appends: bool,
    observation: &ClientObservation,
) -> Result<Session> {
    // A deposed leader could know an older epoch, and would fence the rightful writer.
    let mut view = observation.read_first_view(shared).await?;
    let term = view.get_leadership()?.term;
    let is_in_term =
        |view: &View| view.leadership.is_some_and(|leadership| leadership.term == term);
    if view.get_epoch() + 1 == claim.epoch {
        shared.get_consensus()?.send_event(Event::OpenEpoch(claim.clone())).await?;
        let changed = views.wait_for(|view| {
            view.get_epoch() >= claim.epoch
                || !is_in_term(view)
                || claim.expected_end_lsn.is_some_and(|lsn| lsn != view.committed.end_lsn)
        });
        view = changed.await.map_err(|_| describe_not_leader())?.clone();
    }
    match view.get_writer() {
        _ if !is_in_term(&view) => Err(describe_not_leader()),
        Some(writer) if writer.claim.as_ref() == Some(&claim) => {
            Ok(Session { term, epoch: claim.epoch, epoch_lsn: writer.epoch_lsn, has_no_appends })
        }
        _ => Err(Error::Fenced { epoch: Epoch(view.get_epoch()) }),
    }
}

async fn receive_appends(
    shared: &Arc<Shared>,
    Session { term, epoch, epoch_lsn, .. }: Session,
    mut input: WriterInput,
    guard: &StreamGuard<'_>,
    congestion: &Congestion,
) -> Result<()> {
    let mut end_lsn = epoch_lsn;
    loop {
        guard.record_activity(false);
        let packet = input.read_fragment(guard).await?;
        let Some((header, bytes)) = packet else { continue };
        if header.is_closing {
            guard.record_close();
            shared.get_consensus()?.send_event(Event::CloseWriter { term, epoch }).await?;
        }
        if bytes.is_empty() {
            continue;
        }
        guard.record_activity(true);
        // The writer skips what is acknowledged, which an earlier stream may have just delivered.
        end_lsn = end_lsn.max(shared.committed_lsn.borrow().0);
        if !(epoch_lsn..=end_lsn).contains(&header.after_lsn) {
            return Err(Error::Invalid(format!(
                "append has start_lsn={}, but the log ends at {end_lsn}",
                header.after_lsn
            )));
        }
        let batch = LogBatch { start_lsn: Lsn(header.after_lsn), bytes };
        end_lsn = end_lsn.max(batch.end_lsn().0);
        shared.flow_control.wait_for_capacity(batch.bytes.len()).await;
        congestion.record_append(end_lsn);
        let retention_record = if batch.bytes.len() <= MAX_INLINE_BYTES {
            validate_batch(&batch)?
        } else {
            let batch = batch.clone();
            shared.run_blocking(move |_, _| validate_batch(&batch)).await?
        };
        shared
            .get_consensus()?
            .send_event(Event::Append { term, epoch, batch, retention_record })
            .await?;
    }
}

/// Checks every record, and returns the last retention record or nothing.
fn validate_batch(batch: &LogBatch) -> Result<Bytes> {
    let (mut start, mut retention_record) = (0, Bytes::new());
    for record in batch.records() {
        let (lsn, record) =
            record.map_err(|error| Error::Invalid(format!("append refused: {error}")))?;
        let end = (lsn.0 - batch.start_lsn.0) as usize;
        match record {
            Record::Commit(_) => {}
            Record::Retention(_) => retention_record = batch.bytes.slice(start..end),
            Record::Epoch(_) => return Err(Error::Invalid(format!("epoch record at lsn={lsn}"))),
        }
        start = end;
    }
    Ok(retention_record)
}

async fn send_acknowledgements(
    shared: &Shared,
    session: Session,
    mut lineage: Option<LogLineage>,
    mut views: watch::Receiver<View>,
    guard: &StreamGuard<'_>,
    congestion: &Congestion,
    replies: &Replies,
) -> Result<()> {
    loop {
        let view = views.borrow_and_update().clone();
        let epoch = view.get_epoch();
        // Invariant 8: the log past the next epoch record is another writer's, at the same LSNs.
        let durable_lsn = match view.get_writer() {
            _ if epoch == session.epoch => view.committed.end_lsn,
            Some(next) if epoch == session.epoch + 1 => next.previous_end_lsn,
            _ => session.epoch_lsn,
        };
        // The writer has reconnected after its connection ended.
        if !view.is_writer_open() && guard.get_writer_state() == WriterState::Active {
            let Session { term, epoch, .. } = session;
            let event = Event::SetWriterOpen { term, epoch, is_open: true };
            shared.get_consensus()?.send_event(event).await?;
        }
        congestion.record_commit(view.committed.end_lsn);
        let acknowledgement = LogAcknowledgement {
            epoch_lsn: session.epoch_lsn,
            durable_lsn,
            is_closed: view.get_closed_epoch() == session.epoch,
            is_overloaded: view.is_overloaded,
            unix_seconds: shared.options.wall_clock.get_unix_ms() / 1000,
            archive_start_lsn: get_archive_start_lsn(shared.get_storage()?),
            is_id_budget_full: shared.is_id_budget_full.load(Ordering::Relaxed),
            is_subscriber_behind: congestion.is_subscriber_behind(),
            was_previous_writer_open: guard.was_previous_writer_open(&view),
            lineage: lineage.take(),
        };
        replies.send(acknowledgement, Bytes::new()).await?;
        if epoch != session.epoch {
            return Err(Error::Fenced { epoch: Epoch(epoch) });
        } else if view.get_leadership()?.term != session.term {
            return Err(describe_not_leader());
        }
        if session.has_no_appends {
            sleep(HEARTBEAT_INTERVAL).await;
        } else if let Ok(changed) = timeout(HEARTBEAT_INTERVAL, views.changed()).await {
            changed.map_err(|_| describe_not_leader())?;
        }
    }
}
