//! A subscription on one relay, whose records are verified.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_stream::try_stream;
use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use porthold_core::{
    Error, LogBatch, LogPosition, Lsn, MAX_RECORD_BYTES, Result, count_skipped_lsns,
};
use porthold_protocol::relay::RelayMessage;
use porthold_routing::{Progress, ProgressStream, Round};
use tokio::time::Instant;

use crate::Link;
use crate::link::{create_pacer, describe_unexpected};
use crate::shared::Counter;
use crate::shared::{Parent, Shared};
use crate::status::MAX_ROUND_COUNT;

/// The limit for the log to name a new epoch, which includes an election.
const LINEAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Subscribes on the parent at `index`.
pub(crate) async fn open_relay(
    shared: Arc<Shared>,
    index: usize,
    start_lsn: Lsn,
) -> Result<(Arc<Parent>, ProgressStream<LogBatch>)> {
    let mut link = shared.network.connect_relay(&shared.tree.parents[index]).await?;
    link.send_message(&RelayMessage::Subscribe { start_lsn, is_fallback: index > 0 }).await?;
    let RelayMessage::Path(path) = link.read_message().await? else {
        return Err(describe_unexpected("a path"));
    };
    let parent = Arc::new(Parent { index, ..Parent::default() });
    record_path(&shared, &parent, path)?;
    let chunks = read_chunks(shared.clone(), parent.clone(), link);
    let stream = join_chunks(shared.clone(), chunks, start_lsn).inspect_err(move |error| {
        let is_rejected = matches!(error, Error::Corrupt(_));
        shared.counters.add(Counter::RejectedMessages, is_rejected.into());
    });
    Ok((parent, stream.boxed()))
}

/// Fails on a cycle, which computes can form if their cluster files differ in order. If they closed
/// it at the same time, only the first by name leaves, or all would retry in step.
fn record_path(shared: &Shared, parent: &Parent, path: Vec<String>) -> Result<()> {
    let old_path = std::mem::replace(&mut *parent.path.lock(), path.clone());
    let first_in_cycle = path.iter().skip_while(|name| **name != shared.tree.name).min();
    if first_in_cycle.is_some_and(|first| *first == shared.tree.name || old_path.is_empty()) {
        return Err(Error::Unavailable(format!("the relays {path:?} form a cycle")));
    } else if path != old_path {
        shared.path_changed.notify_waiters();
    }
    Ok(())
}

/// What a connection to a relay does next.
enum Event {
    Send(RelayMessage),
    Received(Result<RelayMessage>),
}

/// Streams the fields of each [`RelayMessage::Records`], and exchanges the other messages meanwhile.
fn read_chunks(
    shared: Arc<Shared>,
    parent: Arc<Parent>,
    mut link: Link,
) -> impl Stream<Item = Result<(Lsn, LogPosition, Bytes)>> {
    // Each unanswered status request and its send time, oldest first.
    let mut rounds = VecDeque::<(Round<_, _>, Instant)>::new();
    try_stream! {
        let mut new_rounds = pin!(stream::unfold(create_pacer(), async |mut pacer| {
            pacer.tick().await;
            Some((parent.statuses.wait_for_round().await, pacer))
        }));
        let mut demand = pin!(parent.demand.notified());
        loop {
            let event = tokio::select! {
                biased;
                () = &mut demand => {
                    demand.set(parent.demand.notified());
                    Event::Send(RelayMessage::Demand)
                }
                Some(round) = new_rounds.next(), if rounds.len() < MAX_ROUND_COUNT => {
                    rounds.push_back((round, Instant::now()));
                    let held_lsn = parent.unsent_held_lsn.lock().take();
                    Event::Send(RelayMessage::StatusRequest { held_lsn })
                }
                message = link.read_message() => Event::Received(message),
            };
            let message = match event {
                Event::Send(message) => {
                    link.send_message(&message).await?;
                    continue;
                }
                Event::Received(message) => message?,
            };
            match message {
                RelayMessage::Records { start_lsn, end, chunk } => {
                    yield (start_lsn, end, chunk);
                }
                RelayMessage::Status(answer) if !rounds.is_empty() => {
                    let (round, sent_at) = rounds.pop_front().expect("it is not empty");
                    let (latency, now) = (sent_at.elapsed(), Instant::now());
                    shared.status_endpoints.lock().record_latency(parent.index, latency, now);
                    if let Some(answer) = answer {
                        round.send_reply(answer);
                    }
                }
                RelayMessage::Path(path) => record_path(&shared, &parent, path)?,
                _ => Err(describe_unexpected("records, a requested status or a path"))?,
            }
        }
    }
}

/// Joins the `chunks` after `position` into batches, and checks their continuity, checksums and history.
fn join_chunks(
    shared: Arc<Shared>,
    chunks: impl Stream<Item = Result<(Lsn, LogPosition, Bytes)>>,
    mut position: Lsn,
) -> impl Stream<Item = Result<Progress<LogBatch>>> {
    // The end of the last whole batch, and what has arrived since.
    let (mut batch_lsn, mut partial) = (position, BytesMut::new());
    try_stream! {
        for await chunk in chunks {
            let (start_lsn, end @ LogPosition { lsn, .. }, mut bytes) = chunk?;
            let gap_length = if partial.is_empty() { count_skipped_lsns(&bytes) } else { 0 };
            let remaining_bytes = lsn.0.saturating_sub(start_lsn.0).saturating_sub(gap_length);
            if start_lsn != position || remaining_bytes > 2 * MAX_RECORD_BYTES as u64 {
                Err(Error::Corrupt(format!(
                    "relayed records cover ({start_lsn}, {lsn}], expected a batch from {position}"
                )))?;
            }
            position.0 += gap_length + bytes.len() as u64;
            shared.counters.add(Counter::ReceivedBytes, bytes.len() as u64);
            if position < lsn || !partial.is_empty() {
                partial.extend_from_slice(&bytes);
                if position < lsn {
                    yield (position, None);
                    continue;
                }
                bytes = std::mem::take(&mut partial).freeze();
            }
            let batch = LogBatch { start_lsn: std::mem::replace(&mut batch_lsn, lsn), bytes };
            let end_lsn = batch.end_lsn();
            if end_lsn != lsn {
                Err(Error::Corrupt(format!("relayed batch ends at {end_lsn}, not {lsn}")))?;
            }
            batch.records().try_for_each(|record| record.map(drop))?;
            shared.verify_position(end, Instant::now() + LINEAGE_TIMEOUT).await?;
            yield (lsn, Some(batch));
        }
    }
}
