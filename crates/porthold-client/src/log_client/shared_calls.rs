//! Status reads and id searches. Concurrent calls share one round trip, on a call that stays open.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use porthold_core::{
    CommitId, CommitIdEntry, Epoch, Error, LogStatus, Lsn, Record, Result, Retention,
    WriterIdentity,
};
use porthold_protocol::log_codec::decode_commit_id_entries;
use porthold_protocol::wire::{LogInterval, LogMethod, LogStatusReply};
use tokio::time::Instant;

use super::call::{Call, create_request};
use super::nodes::Nodes;

/// The LSN through which a node searched, and the entries that it found.
pub(super) type Matches = (Lsn, HashMap<CommitId, CommitIdEntry>);

pub(super) async fn answer_searches(nodes: Arc<Nodes>) {
    let mut open_call = None::<Call<LogInterval>>;
    loop {
        nodes.id_searches.wait_for_caller().await;
        let round = nodes.id_searches.take_round().expect("it has a caller");
        let through_lsn = round.requests.iter().map(|(_, lsn)| *lsn).max().unwrap_or_default();
        let (header, _) = create_request(LogMethod::FindCommitIds, Lsn(0), through_lsn);
        let request = (header, round.requests.iter().flat_map(|(id, _)| id.0).collect());
        let query = async {
            let (call, (interval, payload)) = nodes.call_log(open_call.take(), request).await?;
            open_call = Some(call);
            let entries = decode_commit_id_entries(&payload).map(|entry| (entry.outcome.id, entry));
            Ok((Lsn(interval.through_lsn), entries.collect()))
        };
        round.run_query(query).await;
    }
}

pub(super) async fn answer_statuses(nodes: Arc<Nodes>) {
    let mut open_call = None::<Call<LogStatusReply>>;
    loop {
        nodes.statuses.wait_for_caller().await;
        let round = nodes.statuses.take_round().expect("it has a caller");
        let position = nodes.subscribed_lsn.lock().upgrade();
        let position = Lsn(position.map_or(0, |lsn| lsn.load(Ordering::Relaxed)));
        let request = create_request(LogMethod::ReadStatus, position, Lsn(0));
        let query = async {
            let (call, (mut reply, _)) = nodes.call_log(open_call.take(), request).await?;
            // A call sends each epoch once, so it is reused only after that is recorded.
            nodes.observe_lineage(reply.lineage.take()).await?;
            open_call = Some(call);
            nodes.observation.observe_lsn(Lsn(reply.end_lsn));
            nodes.observe_leader(reply.leader_id);
            *nodes.last_status.lock() = reply.clone();
            if reply.is_congested {
                *nodes.congested_at.lock() = Some(Instant::now());
            }
            decode_status_reply(reply)
        };
        round.run_query(query).await;
    }
}

fn decode_status_reply(reply: LogStatusReply) -> Result<LogStatus> {
    let state = reply.state.unwrap_or_default();
    let retention = if state.retention_record.is_empty() {
        Retention::default()
    } else if let (Record::Retention(retention), _) = Record::decode(&state.retention_record)? {
        retention
    } else {
        return Err(Error::Corrupt("retention_record is another kind of record".into()));
    };
    let claim = state.writer.and_then(|writer| writer.claim);
    Ok(LogStatus {
        end_lsn: Lsn(reply.end_lsn),
        epoch: Epoch(claim.as_ref().map_or(0, |claim| claim.epoch)),
        writer: claim.map(|claim| WriterIdentity { name: claim.name, address: claim.address }),
        is_writer_active: reply.is_writer_active,
        is_writer_silent: reply.is_writer_silent,
        retention,
    })
}
