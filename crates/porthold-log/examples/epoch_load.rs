//! Opens epochs on a cluster that was started with `porthold up --replicas 0 --no-primary`.
//!
//! Usage: `epoch_load CLUSTER_FILE EPOCH_COUNT`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use porthold_client::LogClient;
use porthold_config::ClusterConfig;
use porthold_core::{Deadline, LogService, WriterIdentity};
use porthold_net::Transport;

const EPOCHS_PER_REPORT: u64 = 10_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, epoch_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: epoch_load CLUSTER_FILE EPOCH_COUNT".into());
    };
    let cluster = Arc::new(ClusterConfig::load(path.as_ref())?);
    let log = LogClient::new(cluster, Transport::new(Default::default()), "epoch-load")?;
    let create_deadline = || Deadline::now() + Duration::from_secs(30);
    let mut epoch = log.read_status(create_deadline()).await?.epoch;
    let started_at = Instant::now();
    for number in 1..=epoch_count.parse::<u64>()? {
        epoch = log.open_writer(epoch, WriterIdentity::default(), create_deadline()).await?.epoch();
        if number % EPOCHS_PER_REPORT == 0 {
            println!("epoch={epoch} elapsed={:.1?}", started_at.elapsed());
        }
    }
    Ok(())
}
