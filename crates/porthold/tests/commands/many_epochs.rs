//! More epochs than a stream carries, and than the log remembers.

use std::sync::Arc;
use std::time::Duration;

use porthold_client::LogClient;
use porthold_config::ClusterConfig;
use porthold_core::{Deadline, LogService, WriterIdentity};
use porthold_net::Transport;

use crate::fixture::{Workspace, parse_slice};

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
