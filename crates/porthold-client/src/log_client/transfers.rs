//! Calls with large replies: page sets, and the commit ids of a starting primary or a backup.

use std::sync::Arc;

use async_stream::try_stream;
use futures::Stream;
use porthold_core::{
    CommitIdBatch, CompactChangedPages, Deadline, Error, IdAge, IdAgeSet, Lsn, Result,
};
use porthold_protocol::log_codec::{Packet, decode_commit_id_entries, decode_page_set};
use porthold_protocol::wire::{LogInterval, LogMethod, LogRequest};
use porthold_routing::ErrorClass;
use prost::Message;

use super::call::{Call, create_request};
use super::nodes::{Counter, Nodes};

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
        let idle_call = self.page_set_call.lock().take();
        let mut call = Some(self.call_log(idle_call, request.clone()).await?.0);
        let packet = self.read_transfer(&mut call, request).await?;
        self.counters.add(Counter::PageSetBytes, packet.1.len() as u64);
        *self.page_set_call.lock() = call;
        // A large set takes tens of milliseconds to verify.
        porthold_net::run_blocking(move || decode_page_set(packet)).await
    }

    /// Streams the commit ids that `method` returns for `(after_lsn, through_lsn]`.
    pub fn stream_commit_ids(
        self: Arc<Self>,
        method: LogMethod,
        mut after_lsn: Lsn,
        through_lsn: Lsn,
        create_deadline: impl Fn() -> Deadline,
    ) -> impl Stream<Item = Result<CommitIdBatch>> {
        let mut call = None::<Call<LogInterval>>;
        try_stream! {
            while call.is_none() || after_lsn != through_lsn {
                let must_adjoin = method == LogMethod::ReadCommitIds && call.is_some();
                let request = create_request(method, after_lsn, through_lsn);
                let (packet, deadline) = (self.read_transfer(&mut call, request), create_deadline());
                let (interval, payload) = self.run_until(deadline, through_lsn, packet).await?;
                if must_adjoin && interval.after_lsn != after_lsn.0 {
                    Err(Error::TooOld { lsn: after_lsn, horizon: Lsn(interval.after_lsn) })?;
                }
                self.counters.add(Counter::CommitIdBytes, payload.len() as u64);
                after_lsn = Lsn(interval.through_lsn);
                yield CommitIdBatch {
                    after_lsn: Lsn(interval.after_lsn),
                    through_lsn: after_lsn,
                    entries: decode_commit_id_entries(&payload).collect(),
                    forgotten_age: IdAge(interval.earlier_age),
                    forgotten_times: IdAgeSet::from_bounds(&interval.forgotten_times),
                };
            }
        }
    }
}
