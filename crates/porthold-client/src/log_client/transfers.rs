//! Calls with large replies: page sets, and the commit ids of a starting primary or a backup.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream};
use porthold_core::{CommitIdBatch, CompactChangedPages, Deadline, Error, IdAge, Lsn, Result};
use porthold_protocol::log_codec::{Packet, decode_commit_id_entries, decode_page_set};
use porthold_protocol::wire::{LogInterval, LogMethod, LogRequest};
use porthold_routing::ErrorClass;
use prost::Message;

use super::call::{Call, create_request};
use super::nodes::{Nodes, count_bytes};

/// How long the call of a page set stays open for the next one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

impl Nodes {
    /// Returns the next packet of `call`. With none, or after a failure, a node first accepts
    /// `request` with an empty packet, so one that is preparing its reply is not hedged.
    async fn read_transfer<Reply: Message + Default>(
        self: &Arc<Self>,
        call: &mut Option<Call<Reply>>,
        request: Packet<LogRequest>,
    ) -> Result<Packet<Reply>> {
        loop {
            let Some(Call { route, replies, .. }) = call else {
                *call = Some(self.call_log(None, request.clone()).await?.0);
                continue;
            };
            match self.readers.receive_chunk(*route, replies.read_fragment()).await {
                Ok(Some(packet)) => return Ok(packet),
                Ok(None) => {}
                Err(error) if ErrorClass::from(&error).is_retryable() => *call = None,
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads the page set of the newest part of `(after_lsn, through_lsn]`.
    pub async fn read_page_set(
        self: &Arc<Self>,
        after_lsn: Lsn,
        through_lsn: Lsn,
    ) -> Result<CompactChangedPages> {
        let request = create_request(LogMethod::ReadChangedPages, after_lsn, through_lsn);
        let idle_call = self.page_set_call.lock().upgrade().and_then(|call| call.lock().take());
        let mut call = Some(self.call_log(idle_call, request.clone()).await?.0);
        let packet = self.read_transfer(&mut call, request).await?;
        count_bytes(&self.counters.page_set_bytes, &packet.1);
        let idle_call = Arc::new(call.into());
        *self.page_set_call.lock() = Arc::downgrade(&idle_call);
        tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            drop(idle_call);
        });
        // A large set takes tens of milliseconds to verify.
        porthold_net::run_blocking(move || decode_page_set(packet)).await
    }

    /// Streams the commit ids that `method` returns for `(after_lsn, through_lsn]`.
    pub fn stream_commit_ids(
        self: Arc<Self>,
        method: LogMethod,
        after_lsn: Lsn,
        through_lsn: Lsn,
        create_deadline: impl Fn() -> Deadline + Copy,
    ) -> impl Stream<Item = Result<CommitIdBatch>> {
        stream::try_unfold((self, None, after_lsn), move |(nodes, mut call, lsn)| async move {
            let is_first = call.is_none();
            if !is_first && lsn == through_lsn {
                return Ok(None);
            }
            let packet = nodes.read_transfer(&mut call, create_request(method, lsn, through_lsn));
            let (interval, payload): Packet<LogInterval> =
                nodes.run_until(create_deadline(), through_lsn, packet).await?;
            if method == LogMethod::ReadCommitIds && !is_first && interval.after_lsn != lsn.0 {
                return Err(Error::TooOld { lsn, horizon: Lsn(interval.after_lsn) });
            }
            count_bytes(&nodes.counters.commit_id_bytes, &payload);
            let batch = CommitIdBatch {
                after_lsn: Lsn(interval.after_lsn),
                through_lsn: Lsn(interval.through_lsn),
                entries: decode_commit_id_entries(&payload).collect(),
                forgotten_age: IdAge(interval.earlier_age),
            };
            Ok(Some((batch, (nodes, call, Lsn(interval.through_lsn)))))
        })
    }
}
