//! Loads a local cluster's log with replicas that have no cache: each follows the log, and in a loop
//! waits for its end as a replica that serves `LATEST` does. Watch the log nodes' metrics meanwhile.
//!
//! Usage: `light_subscribers CLUSTER_FILE COUNT SECONDS INTERVAL_MS tree|direct`

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use porthold_client::LogClient;
use porthold_compute_node::connect_relays;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::{LogFeed, LogService, Result};
use porthold_net::{ConnectionLimits, ConnectionTable, FramedService, Listener, Transport};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const STATUS_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for the tree to form.
const WARMUP: Duration = Duration::from_secs(3);

async fn serve_children(listener: TcpListener, service: FramedService) {
    let mut listener =
        Listener::new(listener, ConnectionTable::new(ConnectionLimits::new(64)), None);
    loop {
        let ((socket, permit), service) = (listener.accept_connection().await, service.clone());
        tokio::spawn(async move {
            let transport = Transport::default();
            let stream = transport.credentials().accept(socket, &permit).await.ok()?;
            transport.divert_framed(stream, &Arc::new(permit), &[service]).await
        });
    }
}

/// Returns the latency of each read of the log's end, until the subscription has reached it.
async fn run_subscriber(
    log: impl LogFeed,
    duration: Duration,
    interval: Duration,
) -> Result<Vec<Duration>> {
    let start_lsn = log.read_status(Instant::now() + STATUS_TIMEOUT).await?.end_lsn;
    let (sender, mut received_lsn) = watch::channel(start_lsn);
    tokio::spawn(log.subscribe(start_lsn).try_for_each(move |batch| {
        sender.send_replace(batch.end_lsn());
        std::future::ready(Ok(()))
    }));
    sleep(WARMUP + interval.mul_f64(rand::random())).await;
    let (end, mut latencies) = (Instant::now() + duration, Vec::new());
    while let Some(sent_at) = Some(Instant::now()).filter(|now| *now < end) {
        let end_lsn = log.read_status(sent_at + STATUS_TIMEOUT).await?.end_lsn;
        // A subscriber that is still behind at the end reports its wait so far.
        if let Ok(result) = timeout_at(end, received_lsn.wait_for(|lsn| *lsn >= end_lsn)).await {
            result.expect("the subscription failed");
        }
        latencies.push(sent_at.elapsed());
        sleep_until(sent_at + interval).await;
    }
    Ok(latencies)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let [cluster_file, count, seconds, interval_ms, mode @ ("tree" | "direct")] = arguments[..]
    else {
        return Err("expected CLUSTER_FILE COUNT SECONDS INTERVAL_MS tree|direct".into());
    };
    let duration = Duration::from_secs(seconds.parse()?);
    let interval = Duration::from_millis(interval_ms.parse()?);
    let mut cluster = ClusterConfig::load(cluster_file.as_ref())?;
    cluster.nodes.retain(|node| !node.role.is_compute());
    let mut listeners = Vec::new();
    for number in 0..count.parse::<usize>()? {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (name, admin_address) =
            (format!("replica-{number}"), listener.local_addr()?.to_string());
        let template = cluster.nodes[0].clone();
        listeners.push((name.clone(), listener));
        cluster.nodes.push(NodeConfig { name, role: Role::Replica, admin_address, ..template });
    }
    let (cluster, transport) = (Arc::new(cluster), Transport::default());
    let mut subscribers = JoinSet::new();
    for (name, listener) in listeners {
        let log: Arc<dyn LogService> =
            Arc::new(LogClient::new(cluster.clone(), transport.clone(), &name)?);
        if mode == "tree" {
            let (relay, service) = connect_relays(&cluster, &transport, &name, log);
            tokio::spawn(serve_children(listener, service));
            subscribers.spawn(run_subscriber(relay, duration, interval));
        } else {
            subscribers.spawn(run_subscriber(log, duration, interval));
        }
    }
    let mut latencies =
        subscribers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies.get(latencies.len() * percent / 100);
    let rate = latencies.len() as f64 / duration.as_secs_f64();
    println!("{rate:.0} reads/s, p50 {:?}, p99 {:?}", get_percentile(50), get_percentile(99));
    Ok(())
}
