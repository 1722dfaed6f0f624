//! More epochs than a stream carries, and than the log remembers.

use std::sync::Arc;
use std::time::Duration;

use porthold_client::LogClient;
use porthold_config::ClusterConfig;
use porthold_core::{Deadline, LogService, WriterIdentity};
use porthold_net::Transport;

use crate::fixture::{Workspace, parse_slice, wait_until};
use crate::restored_history::fetch_status;

/// Above the 1,024 epochs that a new client gets, and that the log keeps below its start.
const EPOCH_COUNT: usize = 1100;

/// Opens `epoch_count` epochs, as short-lived writers do, and then restarts the primary.
fn open_epochs(workspace: &Workspace, epoch_count: usize) {
    workspace.run("fault kill primary");
    let cluster = ClusterConfig::load(&workspace.locate("porthold-data/cluster.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let transport = Transport::new(Default::default());
        let log = LogClient::new(Arc::new(cluster), transport, "writer").unwrap();
        let create_deadline = || Deadline::now() + Duration::from_secs(60);
        let mut epoch = log.read_status(create_deadline()).await.unwrap().epoch;
        for _ in 0..epoch_count {
            let writer = log.open_writer(epoch, WriterIdentity::default(), create_deadline());
            epoch = writer.await.unwrap().epoch();
        }
    });
    workspace.run("fault start primary");
}

fn read_at(workspace: &Workspace, name: &str, lsn: u64) -> Result<i64, String> {
    let reply = workspace.call(name, &format!("PAGE.READ AT {lsn} TIMEOUT 60000 FORMAT I64 7 0 8"));
    reply.map(|reply| parse_slice(&reply))
}

#[test]
fn reads_and_exports_a_version_that_is_many_epochs_old() {
    let workspace = Workspace::start_cluster("--replicas 1 --retention 1h");
    let lsn = workspace.commit_addition("primary", 7, 100);
    workspace.run("fault kill page-1");
    open_epochs(&workspace, EPOCH_COUNT);
    workspace.commit_addition("primary", 7, 900);
    workspace.run("fault kill *");
    workspace.run("fault start");
    workspace.wait_until_running("");
    workspace.run("fault kill page-0");

    assert_eq!(read_at(&workspace, "replica-0", lsn), Ok(100));
    assert_eq!(workspace.read_number("replica-0", 7), 1000);
    workspace.run(&format!("export old.backup --at {lsn}"));
}

#[test]
fn starts_a_replica_cold_after_a_pause_across_more_epochs_than_the_log_remembers() {
    let workspace = Workspace::start_cluster("--replicas 1 --retention 1s");
    let path = workspace.locate("porthold-data/cluster.toml");
    let mut cluster = ClusterConfig::load(&path).unwrap();
    cluster.settings.log_retention = Duration::from_secs(1);
    workspace.run("fault kill *");
    std::fs::write(path, toml::to_string(&cluster).unwrap()).unwrap();
    workspace.run("fault start");
    let lsn = workspace.commit_addition("primary", 7, 100);
    assert_eq!(workspace.read_number("replica-0", 7), 100);
    workspace.run("fault pause replica-0");
    // Otherwise the replica would find the first epochs in its socket buffers.
    workspace.run("fault restart log-*");
    open_epochs(&workspace, EPOCH_COUNT);
    let later_lsn = workspace.commit_addition("primary", 7, 900);
    // The log is truncated by whole segments of 64 MiB.
    std::fs::write(workspace.locate("pages.bin"), vec![1; 100 << 20]).unwrap();
    workspace.run("import --raw pages.bin --first-page 100");
    for name in ["log-0", "log-1", "log-2"] {
        let get_start_lsn = || fetch_status(&workspace, name)["metrics"]["log_start_lsn"].as_f64();
        wait_until(|| get_start_lsn() > Some(later_lsn as f64));
    }
    let is_too_old =
        |name, lsn| read_at(&workspace, name, lsn).is_err_and(|error| error.starts_with("TOOOLD"));
    wait_until(|| is_too_old("primary", later_lsn));
    // The next epoch makes the log forget the old ones.
    open_epochs(&workspace, 1);

    workspace.run("fault resume");
    assert_eq!(workspace.read_number("replica-0", 7), 1000);
    assert!(is_too_old("replica-0", lsn));
    workspace.commit_addition("primary", 7, 1);
    assert_eq!(workspace.read_number("replica-0", 7), 1001);
}
