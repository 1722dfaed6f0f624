//! Copies the runs of a shard from one node to another.

use std::sync::Arc;

use futures::TryFutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use porthold_core::{Error, Lsn, Result};
use porthold_net::{TrafficClass, Transport};
use porthold_protocol::wire::run_transfer_client::RunTransferClient;
use porthold_protocol::wire::run_transfer_server::RunTransfer;
use porthold_protocol::wire::{CopyRunsRequest, RunChunk, decode_status, encode_status};
use porthold_routing::Failover;
use tokio::sync::mpsc;
use tonic::{Request, Response, Status};

use crate::state::{CurrentStore, run_blocking};
use crate::store::{Run, Store};

const CHUNK_BYTES: u64 = 256 << 10;
const MAX_QUEUED_CHUNKS: usize = 16;

/// Serves this node's runs. Open files stay readable when a merge removes them.
pub(crate) struct RunSender(pub Arc<CurrentStore>);

#[tonic::async_trait]
impl RunTransfer for RunSender {
    type CopyRunsStream = BoxStream<'static, Result<RunChunk, Status>>;

    async fn copy_runs(
        &self,
        request: Request<CopyRunsRequest>,
    ) -> Result<Response<Self::CopyRunsStream>, Status> {
        let (store, horizon) = (self.0.get(), Lsn(request.get_ref().min_durable_lsn));
        let durable_lsn = store.get_progress().durable_lsn;
        if durable_lsn < horizon {
            return Err(encode_status(Error::TooOld { lsn: durable_lsn, horizon }));
        }
        let ranges = store.list_runs().into_iter().flat_map(|run| {
            let offsets = (0..run.size_bytes).step_by(CHUNK_BYTES as usize);
            offsets.map(move |offset| (run.clone(), offset))
        });
        let chunks = stream::iter(ranges).then(|(run, offset)| {
            run_blocking(move || read_chunk(&run, offset).map_err(encode_status))
        });
        Ok(Response::new(chunks.boxed()))
    }
}

fn read_chunk(run: &Run, offset: u64) -> Result<RunChunk> {
    let length = CHUNK_BYTES.min(run.size_bytes - offset);
    let mut bytes = vec![0; length as usize];
    run.read_bytes(offset, &mut bytes)?;
    Ok(RunChunk { bytes: bytes.into(), is_end_of_file: offset + length == run.size_bytes })
}

/// Adds the runs of the node at `address`, which is endpoint `index` of `peers`, to the directory of
/// `store`, which must be idle.
///
/// Nothing is removed, and each file is verified before it is named, so a copy that fails or is
/// killed loses nothing. Fails with `TooOld` if the node's runs end below `min_durable_lsn`.
pub(crate) async fn copy_runs(
    transport: &Transport,
    peers: &Failover,
    index: usize,
    address: &str,
    store: Arc<Store>,
    min_durable_lsn: Lsn,
) -> Result<()> {
    let mut client =
        RunTransferClient::new(transport.connect_as(TrafficClass::Background, address)?);
    let request = CopyRunsRequest { min_durable_lsn: min_durable_lsn.0 };
    let response = client.copy_runs(request).map_err(decode_status);
    let mut chunks = peers.receive_chunk(index, response).await?.into_inner();
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let receive = async move {
        while let Some(chunk) =
            peers.receive_chunk(index, chunks.message().map_err(decode_status)).await?
        {
            if sender.send(chunk).await.is_err() {
                break;
            }
        }
        Ok(())
    };
    let (received, written) =
        tokio::join!(receive, run_blocking(move || write_runs(&store, receiver)));
    received.and(written)
}

fn write_runs(store: &Store, mut chunks: mpsc::Receiver<RunChunk>) -> Result<()> {
    while let Some(mut chunk) = chunks.blocking_recv() {
        let mut file = store.create_file()?;
        file.append(&chunk.bytes)?;
        while !chunk.is_end_of_file {
            let describe_truncated = || Error::Unavailable("the copy ended inside a file".into());
            chunk = chunks.blocking_recv().ok_or_else(describe_truncated)?;
            file.append(&chunk.bytes)?;
        }
        store.import_run(file)?;
    }
    Ok(())
}
