//! Opens epochs on a new cluster that was started with `porthold up --replicas 0 --no-primary`.
//! It uses one connection, where a `LogClient` would open three for each epoch.
//!
//! Usage: `epoch_load CLUSTER_FILE EPOCH_COUNT`

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::select_ok;
use futures::{StreamExt, stream};
use porthold_config::{ClusterConfig, Role};
use porthold_core::DatabaseId;
use porthold_net::{Channel, Transport};
use porthold_protocol::log_codec::{PacketReader, encode_database, split_packet};
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_protocol::wire::{LogAcknowledgement, LogMethod, LogRequest, LogWriterClaim};

const EPOCHS_PER_REPORT: u64 = 10_000;
const TIMEOUT: Duration = Duration::from_secs(30);

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Opens `epoch`, and returns `stub`. Only the leader answers.
async fn open_epoch(
    mut stub: Stub<Channel>,
    database: DatabaseId,
    epoch: u64,
) -> Result<Stub<Channel>> {
    let claim =
        LogWriterClaim { epoch, epoch_id: rand::random_range(1..=u64::MAX), ..Default::default() };
    let header =
        LogRequest { method: LogMethod::Write.into(), claim: Some(claim), ..LogRequest::default() };
    let fragments = stream::iter(split_packet(encode_database(database), (header, Bytes::new())));
    let replies = stub.call(fragments.chain(stream::pending())).await?.into_inner();
    PacketReader::<LogAcknowledgement>::new(database, replies).read_packet(TIMEOUT).await?;
    Ok(stub)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, path, epoch_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: epoch_load CLUSTER_FILE EPOCH_COUNT".into());
    };
    let (cluster, transport) =
        (ClusterConfig::load(path.as_ref())?, Transport::new(Default::default()));
    let mut attempts = Vec::new();
    for node in cluster.list_nodes(Role::Log) {
        let stub = Stub::new(transport.connect(&node.address)?);
        attempts.push(Box::pin(open_epoch(stub, cluster.database, 1)));
    }
    let ((mut leader, _), started_at) = (select_ok(attempts).await?, Instant::now());
    for epoch in 2..=epoch_count.parse()? {
        leader = open_epoch(leader, cluster.database, epoch).await?;
        if epoch % EPOCHS_PER_REPORT == 0 {
            println!("epoch={epoch} elapsed={:.1?}", started_at.elapsed());
        }
    }
    Ok(())
}
