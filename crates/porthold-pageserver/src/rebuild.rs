//! Copies the runs of a shard from one node to another.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use porthold_core::{EpochId, Error, LogPosition, LogService, Lsn, Result};
use porthold_net::{TrafficClass, require_write_access};
use porthold_protocol::wire::run_transfer_client::RunTransferClient;
use porthold_protocol::wire::run_transfer_server::RunTransfer;
use porthold_protocol::wire::{CopyRunsRequest, RunChunk, RunEnd, decode_status, encode_status};
use porthold_routing::Failover;
use tokio::sync::mpsc;
use tonic::{Request, Response, Status};

use crate::state::{CurrentStore, Shared, run_blocking};
use crate::store::{HistoryState, Run, RunExport, RunImport, Store};

const CHUNK_BYTES: u64 = 256 << 10;
const MAX_QUEUED_CHUNKS: usize = 16;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// For the 1 to 4 MiB that one step verifies.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// An index is verified in one step, whose timeout allows for this rate.
const MIN_READ_BYTES_PER_SECOND: u64 = 1 << 20;

/// Serves this node's runs. A transfer fails if the store needs the space of one that it has merged.
pub(crate) struct RunSender(pub Arc<CurrentStore>);

#[tonic::async_trait]
impl RunTransfer for RunSender {
    type CopyRunsStream = BoxStream<'static, Result<RunChunk, Status>>;

    async fn copy_runs(
        &self,
        request: Request<CopyRunsRequest>,
    ) -> Result<Response<Self::CopyRunsStream>, Status> {
        require_write_access(&request)?;
        let store = self.0.get();
        let runs = select_runs(&store, request.get_ref()).map_err(encode_status)?;
        let sizes = Vec::from_iter(runs.iter().map(|run| run.size_bytes));
        let (run_count, is_verified) = (runs.len(), request.get_ref().needs_verification);
        let ranges = sizes.into_iter().enumerate().flat_map(|(index, size_bytes)| {
            (0..size_bytes).step_by(CHUNK_BYTES as usize).map(move |offset| (index, offset))
        });
        let export = store.start_export(runs);
        let verification =
            is_verified.then(|| Box::pin(verify_export(store.clone(), export.clone(), run_count)));
        // An error ends the call, so no chunk follows a failed verification.
        let heartbeats = stream::try_unfold(verification, async |verification| {
            let Some(mut verification) = verification else { return Ok(None) };
            match tokio::time::timeout(HEARTBEAT_INTERVAL, &mut verification).await {
                Ok(outcome) => outcome.map(|()| None).map_err(encode_status),
                Err(_) => Ok(Some((RunChunk::default(), Some(verification)))),
            }
        });
        let chunks = stream::iter(ranges).then(move |(index, offset)| {
            let (store, export) = (store.clone(), export.clone());
            run_blocking(move || {
                let run = export.advance_to(index).map_err(encode_status)?;
                // The receiver would refuse a damaged index, which only this node can repair.
                if offset == 0 {
                    let run = run.clone();
                    tokio::task::spawn_blocking(move || store.verify_index(&run));
                }
                read_chunk(&run, offset, is_verified).map_err(encode_status)
            })
        });
        Ok(Response::new(heartbeats.chain(chunks).boxed()))
    }
}

/// Verifies the runs of `export` on the device. It fails if the disk stalls, since the heartbeats
/// would otherwise keep the receiver from trying another copy.
pub(crate) async fn verify_export(
    store: Arc<Store>,
    export: Arc<RunExport>,
    run_count: usize,
) -> Result<()> {
    for index in 0..run_count {
        let (store, run) = (store.clone(), export.get_run(index)?);
        let block_count = run.count_blocks();
        let index_time = Duration::from_secs(run.count_index_bytes() / MIN_READ_BYTES_PER_SECOND);
        run_read(READ_TIMEOUT + index_time, move || store.verify_index(&run)).await?;
        let mut block = 0;
        while block < block_count {
            let run = export.get_run(index)?;
            block = run_read(READ_TIMEOUT, move || run.verify_blocks(block)).await?;
        }
    }
    Ok(())
}

async fn run_read<T: Send + 'static>(
    timeout: Duration,
    read: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let describe_stall =
        |_| Error::Unavailable(format!("a read of a copy's disk exceeded timeout={timeout:?}"));
    tokio::time::timeout(timeout, run_blocking(read)).await.map_err(describe_stall)?
}

fn select_runs(store: &Store, request: &CopyRunsRequest) -> Result<Vec<Arc<Run>>> {
    store.check_shard(request.shard.as_ref())?;
    let (lsn, horizon) = (store.get_progress().durable_lsn, Lsn(request.min_durable_lsn));
    if lsn < horizon {
        return Err(Error::TooOld { lsn, horizon });
    }
    let positions: Vec<_> = (request.run_ends.iter())
        .map(|end| LogPosition { epoch_id: EpochId(end.epoch_id), lsn: Lsn(end.lsn) })
        .collect();
    match *store.history_state.lock() {
        HistoryState::Verified => Ok(store.list_runs_after(&positions)),
        HistoryState::Unverified => {
            Err(Error::Unavailable("a copy has not yet compared its runs with the log".into()))
        }
        HistoryState::Diverged => {
            Err(Error::Diverged(format!("a copy has another history at lsn={lsn}")))
        }
    }
}

fn read_chunk(run: &Run, offset: u64, is_verified: bool) -> Result<RunChunk> {
    let length = CHUNK_BYTES.min(run.size_bytes - offset);
    let mut bytes = vec![0; length as usize];
    run.read_bytes(offset, &mut bytes)?;
    Ok(RunChunk {
        bytes: bytes.into(),
        is_end_of_file: offset + length == run.size_bytes,
        start_lsn: run.get_start_lsn().0,
        file_bytes: run.size_bytes,
        is_verified,
    })
}

/// Why [`copy_runs`] failed.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CopyError {
    /// The other node did not supply valid runs.
    Source(Error),
    /// This node could not store them.
    Disk(Error),
    /// They fit only in place of intact runs, so the other node must verify them first.
    Unverified,
}

/// Continues or replaces the runs of the node's store, which must be idle, with those of the node
/// at `address`, which is endpoint `index` of `peers`.
///
/// Each file is verified before it is named, and a later call resumes after the last one. Fails
/// with `TooOld` if the other node's runs end below `min_durable_lsn`.
pub(crate) async fn copy_runs(
    shared: &Shared,
    peers: &Failover,
    index: usize,
    address: &str,
    min_durable_lsn: Lsn,
    needs_verification: bool,
) -> Result<(), CopyError> {
    let (store, log) = (shared.store.get(), shared.log.clone());
    let run_ends = store.list_run_ends().into_iter();
    let request = CopyRunsRequest {
        min_durable_lsn: min_durable_lsn.0,
        needs_verification,
        shard: Some(store.get_shard_name()),
        run_ends: run_ends.map(|end| RunEnd { lsn: end.lsn.0, epoch_id: end.epoch_id.0 }).collect(),
    };
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let receive = async move {
        let channel = shared.transport.connect_as(TrafficClass::Background, address)?;
        let mut client = RunTransferClient::new(channel);
        let response = client.copy_runs(request).map_err(decode_status);
        let mut chunks = peers.receive_chunk(index, response).await?.into_inner();
        while let Some(chunk) =
            peers.receive_chunk(index, chunks.message().map_err(decode_status)).await?
        {
            if !chunk.bytes.is_empty() && sender.send(chunk).await.is_err() {
                break;
            }
        }
        Ok(())
    };
    let (received, written) =
        tokio::join!(receive, run_blocking(move || write_runs(&store, &*log, receiver)));
    received.map_err(CopyError::Source)?;
    let is_written = written.map_err(|error| match error {
        Error::Unavailable(_) => CopyError::Disk(error),
        _ => CopyError::Source(error),
    })?;
    is_written.then_some(()).ok_or(CopyError::Unverified)
}

/// Returns false if it has stopped because the source has not verified its runs.
fn write_runs(
    store: &Store,
    log: &dyn LogService,
    mut chunks: mpsc::Receiver<RunChunk>,
) -> Result<bool> {
    let mut import = None;
    while let Some(mut chunk) = chunks.blocking_recv() {
        let import = import.get_or_insert_with(|| RunImport::new(store, Lsn(chunk.start_lsn)));
        let Some(mut file) = import.create_file(chunk.file_bytes, chunk.is_verified)? else {
            return Ok(false);
        };
        file.append(&chunk.bytes)?;
        while !chunk.is_end_of_file {
            let describe_truncated = || Error::Unavailable("the copy ended inside a file".into());
            chunk = chunks.blocking_recv().ok_or_else(describe_truncated)?;
            file.append(&chunk.bytes)?;
        }
        import.add_run(file, &log.get_lineage())?;
    }
    Ok(true)
}
