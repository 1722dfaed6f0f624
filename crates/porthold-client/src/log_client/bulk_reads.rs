//! Reads the commit ids that a starting primary needs.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream};
use porthold_core::{CommitIdBatch, Deadline, Error, IdAge, Lsn, Result};

use super::nodes::{ATTEMPT_TIMEOUT, Nodes, count_bytes};
use porthold_protocol::log_codec::{Packet, PacketReader, decode_commit_id_entries};
use porthold_protocol::wire::LogInterval;

/// A node answers with a heartbeat before it does the work, so only a lost node is hedged.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(10);

struct CommitIdReader {
    nodes: Arc<Nodes>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    has_batch: bool,
    packets: Option<PacketReader<LogInterval>>,
}

pub(super) fn read_commit_ids(
    nodes: Arc<Nodes>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    deadline: Deadline,
) -> impl Stream<Item = Result<CommitIdBatch>> {
    let reader = CommitIdReader { nodes, after_lsn, through_lsn, has_batch: false, packets: None };
    stream::try_unfold(reader, move |mut reader| async move {
        if reader.has_batch && reader.after_lsn == through_lsn {
            return Ok(None);
        }
        let nodes = reader.nodes.clone();
        Ok(Some((nodes.run_until(deadline, through_lsn, reader.read_batch()).await?, reader)))
    })
}

impl CommitIdReader {
    async fn read_batch(&mut self) -> Result<CommitIdBatch> {
        let (interval, payload) = self.read_packet().await?;
        if self.has_batch && interval.after_lsn != self.after_lsn.0 {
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
        let nodes = &*self.nodes;
        let request = &nodes.create_request(self.after_lsn, self.through_lsn);
        let attempt = |index| async move {
            let response = nodes.connect(index)?.read_commit_ids(request.clone()).await;
            let mut packets = nodes.create_reader::<LogInterval>(response)?;
            packets.read_packet(ATTEMPT_TIMEOUT).await?;
            Ok(packets)
        };
        loop {
            if let Some(packets) = &mut self.packets {
                match packets.read_packet(FRAGMENT_TIMEOUT).await {
                    Err(Error::Unavailable(_) | Error::Corrupt(_)) => {}
                    outcome => return outcome,
                }
            }
            self.packets =
                Some(nodes.race(nodes.get_preferred_index(), HEDGE_DELAY, attempt).await?);
        }
    }
}
