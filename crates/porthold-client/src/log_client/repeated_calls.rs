//! Status reads, id searches and durable reports. Each has a task, and a call that stays open.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use porthold_core::{CommitId, CommitIdEntry, Lsn};
use porthold_protocol::log_codec::{decode_commit_id_entries, decode_status_reply};
use porthold_protocol::wire::{LogInterval, LogMethod, LogStatusReply};
use tokio::time::Instant;

use super::call::{Call, create_request};
use super::log_end::VerifiedLeader;
use super::nodes::Nodes;

/// Reports are repeated even if unchanged, because a restarted log node has forgotten them.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// The interval that a node searched, and the entries that it found.
pub(super) type Matches = (LogInterval, HashMap<CommitId, CommitIdEntry>);

/// Answers the searches for dated ids if `is_dated`, and otherwise those for undated ones.
pub(super) async fn answer_searches(nodes: Arc<Nodes>, is_dated: bool) {
    let searches = if is_dated { &nodes.dated_id_searches } else { &nodes.id_searches };
    let mut open_call = None::<Call<LogInterval>>;
    loop {
        let round = searches.wait_for_round().await;
        let through_lsn = round.requests.iter().map(|(_, lsn)| *lsn).max().unwrap_or_default();
        let (mut header, _) = create_request(LogMethod::FindCommitIds, Lsn(0), through_lsn);
        header.is_dated = is_dated;
        let request = (header, round.requests.iter().flat_map(|(id, _)| id.0).collect());
        let query = async {
            let (call, (interval, payload)) = nodes.call_log(open_call.take(), request).await?;
            open_call = Some(call);
            let entries = decode_commit_id_entries(&payload).map(|entry| (entry.outcome.id, entry));
            Ok((interval, entries.collect()))
        };
        round.run_query(query).await;
    }
}

pub(super) async fn answer_statuses(nodes: Arc<Nodes>) {
    let mut open_call = None::<Call<LogStatusReply>>;
    loop {
        let round = nodes.statuses.wait_for_round().await;
        // Reads wait for the subscription that is furthest ahead. The others are catching up.
        let position = (nodes.subscribed_lsns.lock().iter())
            .filter_map(|position| Some(Lsn(position.upgrade()?.load(Ordering::Relaxed))))
            .max()
            .unwrap_or_default();
        let mut request = create_request(LogMethod::ReadStatus, position, Lsn(0));
        request.0.held_lsn = nodes.holds.lock().unsent_lsn.take().map(|lsn| lsn.0);
        let query = async {
            let (call, (mut reply, _)) = nodes.call_log(open_call.take(), request).await?;
            // A call sends each epoch once, so it is reused only after that is recorded.
            nodes.observe_lineage(reply.lineage.take()).await?;
            open_call = Some(call);
            nodes.observation.observe_lsn(Lsn(reply.end_lsn));
            nodes.holds.lock().record_status(&reply);
            *nodes.last_status.lock() = reply.clone();
            *nodes.verified_leader.lock() = VerifiedLeader::from_status(&reply);
            if reply.is_congested {
                *nodes.congested_at.lock() = Some(Instant::now());
            }
            decode_status_reply(reply)
        };
        round.run_query(query).await;
    }
}

/// Tells node `index` what the page nodes hold durably, so that it can truncate its log. It passes
/// that on to the nodes that failed.
pub(super) async fn send_reports(nodes: Arc<Nodes>, index: usize) {
    nodes.has_report.wait().await;
    let has_failed = |id: &u64| nodes.readers.lock_endpoints().count_failures(*id as usize - 1) > 0;
    let mut open_call = None::<Call<()>>;
    loop {
        let mut request = create_request(LogMethod::ReportDurableLsns, Lsn(0), Lsn(0));
        let report = request.0.report.insert(nodes.report.lock().clone());
        report.unreachable_ids = (1..=nodes.addresses.len() as u64).filter(has_failed).collect();
        let attempt = nodes.send_request(index, open_call, request);
        open_call = nodes.readers.run_attempt(index, attempt).await.ok().map(|(call, _)| call);
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
