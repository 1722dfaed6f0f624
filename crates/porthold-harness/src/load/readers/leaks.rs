//! Checks after `chaos` that readers which ended at any moment left nothing behind in their nodes.
//!
//! The nodes' restarts erase most of what the run could have leaked. So the check also abandons many
//! more readers, each with requests in flight, and compares each node before and after.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use porthold_cluster::Cluster;
use porthold_config::NodeConfig;
use porthold_local::{AttachOptions, PAGE_SIZE, PageId, Position, Reader, Session, Slice};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::load::list_computes;

/// The readers in each of two rounds. The first lets the node's pools and allocator reach their size.
const READER_COUNT: u64 = 1_000;
const SLICES_PER_READ: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Gauges that are 0 in a node without clients.
const IDLE_GAUGES: [&str; 4] =
    ["port_connections", "port_shared_buffer_bytes", "cache_waiting_misses", "pins"];
/// The most that a value may grow in the second round. A node's other connections and threads vary too.
const GROWTH_LIMITS: [(&str, u64); 3] = [
    ("open_files", READER_COUNT / 10),
    ("mappings", READER_COUNT / 10),
    ("private_bytes", READER_COUNT * PAGE_SIZE as u64),
];

type Gauges = BTreeMap<String, f64>;

/// Returns a description of each leak in the computes of a local cluster that has no clients.
pub async fn find_leaks(cluster: &Cluster) -> Result<Vec<String>> {
    let computes = list_computes(&cluster.config());
    let checks = computes.iter().map(|node| async move {
        let leaks = find_node_leaks(cluster, node).await;
        leaks.with_context(|| format!("cannot check {} for leaks", node.name))
    });
    Ok(try_join_all(checks).await?.concat())
}

async fn find_node_leaks(cluster: &Cluster, node: &NodeConfig) -> Result<Vec<String>> {
    let mut baseline = None;
    for round_index in 0..2 {
        let cluster_file = cluster.cluster_file().to_owned();
        let node_name = node.name.clone();
        spawn_blocking(move || abandon_readers(cluster_file, &node_name, round_index)).await??;
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        loop {
            let gauges = read_gauges(cluster, node).await?;
            let leaks = list_leaks(&node.name, &gauges, baseline.as_ref())?;
            if leaks.is_empty() {
                baseline = Some(gauges);
                break;
            }
            if Instant::now() >= deadline {
                return Ok(leaks);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(Vec::new())
}

/// A dropped reader tells its node no more than a killed one: the kernel closes its socket.
fn abandon_readers(cluster_file: PathBuf, node_name: &str, seed: u64) -> Result<()> {
    let options =
        AttachOptions { token: None, timeout: REQUEST_TIMEOUT, attach_timeout: REQUEST_TIMEOUT };
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut output = vec![0; SLICES_PER_READ * PAGE_SIZE];
    let mut page_lsns = [Default::default(); SLICES_PER_READ];
    let session = Session::default();
    for _ in 0..READER_COUNT {
        let mut reader = Reader::attach(&cluster_file, node_name, options.clone())?;
        let snapshot = reader.snapshot(&session, Position::Min(session.get_token()))?;
        let slices: [Slice; SLICES_PER_READ] = std::array::from_fn(|_| {
            Slice::new(PageId(rng.random_range(0..reader.page_count())), 0, PAGE_SIZE)
        });
        reader.start_read(snapshot, &slices, &mut output, &mut page_lsns)?;
        reader.start_snapshot(&session, Position::Latest)?;
        // Some readers end before the node has read their requests, and some after its replies.
        std::thread::sleep(Duration::from_millis(4).mul_f64(rng.random::<f64>().powi(3)));
    }
    Ok(())
}

/// Returns the node's metrics, with `mappings` and `private_bytes` from the kernel.
async fn read_gauges(cluster: &Cluster, node: &NodeConfig) -> Result<Gauges> {
    let report = cluster.get_node_status(node).await;
    let pid = report.pid.context("it has no process")?;
    let mapping_count = std::fs::read_to_string(format!("/proc/{pid}/maps"))?.lines().count();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    let private_kib: f64 = line.context("no RssAnon")?.trim_end_matches("kB").trim().parse()?;
    let mut gauges = report.metrics;
    gauges.insert("mappings".into(), mapping_count as f64);
    gauges.insert("private_bytes".into(), private_kib * 1024.0);
    Ok(gauges)
}

fn list_leaks(node_name: &str, gauges: &Gauges, baseline: Option<&Gauges>) -> Result<Vec<String>> {
    let get_gauge = |gauges: &Gauges, name: &str| {
        gauges.get(name).copied().with_context(|| format!("it did not report {name}"))
    };
    let mut leaks = Vec::new();
    for name in IDLE_GAUGES {
        let value = get_gauge(gauges, name)?;
        if value > 0.0 {
            leaks.push(format!("{node_name} has {name}={value} after its readers have ended"));
        }
    }
    let Some(baseline) = baseline else { return Ok(leaks) };
    for (name, limit) in GROWTH_LIMITS {
        let growth = get_gauge(gauges, name)? - get_gauge(baseline, name)?;
        if growth > limit as f64 {
            leaks.push(format!(
                "{name} of {node_name} grew by {growth} with {READER_COUNT} readers"
            ));
        }
    }
    Ok(leaks)
}
