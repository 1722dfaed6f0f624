//! Copies what outlives truncation between nodes: the checkpoint and the commit id files.
//!
//! The files can total gigabytes, so they are sent one at a time, and only if the receiver lacks
//! them. If the source truncates its log during a long copy, the next copy is then a short one.

use std::sync::Arc;

use porthold_core::Result;
use porthold_net::Channel;
use porthold_protocol::log_codec::{PacketReader, encode_database};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::{LogCommitIdFile, LogSnapshot, LogSnapshotRequest};

use super::recovery::{FRAGMENT_TIMEOUT, call};
use crate::shared::Shared;
use crate::storage::{PinnedSnapshot, list_files, verify_commit_id_file};

/// Returns the files that follow `snapshot` in a reply, in order.
pub(crate) fn list_missing_files(
    snapshot: &LogSnapshot,
    present_files: &[LogCommitIdFile],
) -> Vec<LogCommitIdFile> {
    list_files(snapshot).filter(|file| !present_files.contains(file)).copied().collect()
}

/// Returns the snapshot of the node behind `stub`, once its files are durable on this disk.
pub(crate) async fn fetch_snapshot(
    shared: &Arc<Shared>,
    stub: &mut LogPeerClient<Channel>,
) -> Result<PinnedSnapshot> {
    let own = shared.run_blocking(|_, storage| Ok(storage.manifest.pin_snapshot(None))).await?;
    let present_files: Vec<_> = list_files(&own).copied().collect();
    let database = shared.cluster.database;
    let request = LogSnapshotRequest {
        database: encode_database(database),
        incarnation: shared.cluster.get_incarnation().0,
        present_files: present_files.clone(),
    };
    // The packets of the files have empty headers.
    let mut packets =
        PacketReader::<LogSnapshot>::new(database, call(stub.fetch_snapshot(request)).await?);
    let (snapshot, _) = packets.read_packet(FRAGMENT_TIMEOUT).await?;
    let snapshot =
        shared.run_blocking(|_, storage| Ok(storage.manifest.pin_snapshot(Some(snapshot)))).await?;
    for file in list_missing_files(&snapshot, &present_files) {
        let (_, bytes) = packets.read_packet(FRAGMENT_TIMEOUT).await?;
        let directory = shared.get_storage()?.directory.clone();
        // A damaged copy is no fault of this node's disk.
        porthold_net::run_blocking(move || {
            verify_commit_id_file(&directory, &file, &bytes)?;
            directory.write_commit_ids(&file, &[&bytes])
        })
        .await?;
    }
    Ok(snapshot)
}
