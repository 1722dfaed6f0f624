//! Reads the commit ids that a starting primary or a backup needs.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream};
use porthold_core::{CommitIdBatch, Deadline, Error, IdAge, Lsn, Result};
use porthold_routing::ATTEMPT_TIMEOUT;

use super::LogClient;
use super::nodes::{BULK_HEDGE_DELAY, Nodes, count_bytes};
use porthold_protocol::log_codec::{Packet, PacketReader, decode_commit_id_entries};
use porthold_protocol::wire::LogInterval;

/// A node sends one heartbeat, and no more while it reads its files.
const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// The remembered outcomes, in adjacent batches.
    Recent,
    /// Every outcome that a node keeps.
    All,
}

struct CommitIdReader {
    nodes: Arc<Nodes>,
    scope: Scope,
    after_lsn: Lsn,
    through_lsn: Lsn,
    has_batch: bool,
    /// The open stream, and the index of its node.
    packets: Option<(usize, PacketReader<LogInterval>)>,
}

impl LogClient {
    /// Streams every outcome at or below the durable LSN `through_lsn` that the log keeps, oldest
    /// first, in batches of up to [`CommitIdBatch::MAX_EXPORTED_ENTRIES`]. The last one ends at
    /// `through_lsn`. It continues on another node after a failure, for `batch_timeout` each time.
    pub fn export_commit_ids(
        &self,
        through_lsn: Lsn,
        batch_timeout: Duration,
    ) -> impl Stream<Item = Result<CommitIdBatch>> + use<> {
        let create_deadline = move || Deadline::now() + batch_timeout;
        read_batches(self.nodes.clone(), Scope::All, Lsn(0), through_lsn, create_deadline)
    }
}

pub(super) fn read_commit_ids(
    nodes: Arc<Nodes>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    deadline: Deadline,
) -> impl Stream<Item = Result<CommitIdBatch>> {
    read_batches(nodes, Scope::Recent, after_lsn, through_lsn, move || deadline)
}

fn read_batches(
    nodes: Arc<Nodes>,
    scope: Scope,
    after_lsn: Lsn,
    through_lsn: Lsn,
    create_deadline: impl Fn() -> Deadline + Copy,
) -> impl Stream<Item = Result<CommitIdBatch>> {
    let reader =
        CommitIdReader { nodes, scope, after_lsn, through_lsn, has_batch: false, packets: None };
    stream::try_unfold(reader, move |mut reader| async move {
        if reader.has_batch && reader.after_lsn == through_lsn {
            return Ok(None);
        }
        let (nodes, deadline) = (reader.nodes.clone(), create_deadline());
        Ok(Some((nodes.run_until(deadline, through_lsn, reader.read_batch()).await?, reader)))
    })
}

impl CommitIdReader {
    async fn read_batch(&mut self) -> Result<CommitIdBatch> {
        let (interval, payload) = self.read_packet().await?;
        if self.scope == Scope::Recent && self.has_batch && interval.after_lsn != self.after_lsn.0 {
            return Err(Error::TooOld { lsn: self.after_lsn, horizon: Lsn(interval.after_lsn) });
        }
        count_bytes(&self.nodes.commit_id_bytes, &payload);
        (self.has_batch, self.after_lsn) = (true, Lsn(interval.through_lsn));
        Ok(CommitIdBatch {
            after_lsn: Lsn(interval.after_lsn),
            through_lsn: self.after_lsn,
            entries: decode_commit_id_entries(&payload).collect(),
            forgotten_age: IdAge(interval.earlier_age),
        })
    }

    async fn read_packet(&mut self) -> Result<Packet<LogInterval>> {
        let (nodes, scope) = (&*self.nodes, self.scope);
        let request = &nodes.create_request(self.after_lsn, self.through_lsn);
        let attempt = |index| async move {
            let (mut stub, request) = (nodes.connect(index)?, request.clone());
            let response = match scope {
                Scope::Recent => stub.read_commit_ids(request).await,
                Scope::All => stub.export_commit_ids(request).await,
            };
            let mut packets = nodes.create_reader::<LogInterval>(response)?;
            packets.read_packet(ATTEMPT_TIMEOUT).await?;
            Ok(packets)
        };
        loop {
            if let Some((index, packets)) = &mut self.packets {
                match packets.read_packet(FRAGMENT_TIMEOUT).await {
                    Ok(packet) => return Ok(packet),
                    Err(error) => nodes.check_stream_error(*index, error)?,
                }
            }
            self.packets = Some(nodes.call_any_node(None, BULK_HEDGE_DELAY, attempt).await?);
        }
    }
}
