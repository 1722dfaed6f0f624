//! Steps of the log nodes' wall clocks (invariant 16).

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use porthold_embed::{
    BlockingCompute, ClusterHandle, OpenMode, Operation, PAGE_SIZE, PageId, Position, Transaction,
};
use porthold_net::{TrafficClass, Transport};
use porthold_protocol::wire::ClockRequest;
use porthold_protocol::wire::clock_client::ClockClient;

use crate::fixture::{SMALL_CACHE, Workspace, wait_until};
use crate::restored_history::fetch_status;

const LOG_NODES: [&str; 3] = ["log-0", "log-1", "log-2"];
const SEGMENT_BYTES: u32 = 64 << 20;
/// More than the 24 hours of an undated id.
const STEP_SECONDS: i64 = 25 * 3600;
/// Several maintenance steps of a log node, and retention intervals of a primary.
const STEP_DURATION: Duration = Duration::from_secs(3);

fn write_offsets(workspace: &Workspace, offset_seconds: i64) {
    for name in LOG_NODES {
        let path = workspace.locate(&format!("{name}.offset"));
        let file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
        file.write_all_at(&offset_seconds.to_ne_bytes(), 0).unwrap();
    }
}

/// Starts a cluster with no computes, whose processes load `clock_offset.c`.
fn start_cluster() -> Workspace {
    let workspace = Workspace::new();
    let library = workspace.locate("clock_offset.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/clock_offset.c");
    let status = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(status.unwrap().success());
    write_offsets(&workspace, 0);
    let options = "--replicas 0 --no-primary --retention 1h --set log_retention=1h";
    let mut command = workspace.build_command(&format!("up --detach {SMALL_CACHE} {options}"));
    command.env("LD_PRELOAD", library).env("CLOCK_OFFSET_DIRECTORY", workspace.locate(""));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    workspace
}

fn read_unix_seconds(workspace: &Workspace, name: &str) -> i64 {
    let address = workspace.get_address(name, "address");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let channel = Transport::default().connect_as(TrafficClass::Urgent, &address).unwrap();
        let reply = ClockClient::new(channel).read_clock(ClockRequest {}).await.unwrap();
        reply.get_ref().unix_micros / 1_000_000
    })
}

fn step_clocks(workspace: &Workspace, offset_seconds: i64) {
    write_offsets(workspace, offset_seconds);
    for name in LOG_NODES {
        let expected = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + offset_seconds;
        assert!(read_unix_seconds(workspace, name).abs_diff(expected) < 3600, "{name}");
    }
    std::thread::sleep(STEP_DURATION);
}

/// Writes more than a log segment, and waits until only the retention periods keep its records
/// and ids.
fn fill_segment(workspace: &Workspace, primary: &BlockingCompute) {
    for number in 1..=144 {
        let write_page = |page| Operation::Write {
            page: PageId(page),
            offset: 0,
            bytes: vec![number; PAGE_SIZE].into(),
        };
        let operations = (100..228).map(write_page).collect();
        primary.commit(Transaction::new(format!("filler-{number}"), operations)).unwrap();
    }
    for name in ["page-0", "page-1"] {
        let get_durable_lsn = || fetch_status(workspace, name)["metrics"]["durable_lsn"].as_f64();
        wait_until(|| get_durable_lsn() > Some(SEGMENT_BYTES.into()));
    }
    for name in LOG_NODES {
        let directory = workspace.locate("porthold-data").join(name).join("data");
        wait_until(|| {
            let mut entries = std::fs::read_dir(&directory).unwrap().flatten();
            entries.any(|entry| entry.file_name().to_string_lossy().starts_with("archive-"))
        });
    }
}

#[test]
fn steps_of_the_log_clocks_delete_no_id_version_or_record() {
    let workspace = start_cluster();
    let mut cluster = ClusterHandle::load(workspace.locate("porthold-data")).unwrap();
    cluster.timeout = Duration::from_secs(90);
    // A resend then depends on the log's archive.
    cluster.config.remembered_commit_ids = 4;
    let primary = cluster.open_blocking(OpenMode::Primary).unwrap();
    let send_payment = || {
        let deposit = Operation::Add { page: PageId(7), offset: 0, delta: 100 };
        primary.commit(Transaction::new("payment", vec![deposit]))
    };
    let lsn = send_payment().unwrap();
    fill_segment(&workspace, &primary);
    let assert_retained = || {
        let snapshot = primary.snapshot(Position::At(lsn));
        let read = snapshot.and_then(|snapshot| snapshot.read(PageId(7), 0, &mut [0; 8]));
        let start_lsns = LOG_NODES
            .map(|name| fetch_status(&workspace, name)["metrics"]["log_start_lsn"].as_f64());
        assert_eq!((send_payment(), read, start_lsns), (Ok(lsn), Ok(lsn), [Some(0.0); 3]));
    };
    assert_retained();
    // The second step would expire the samples that were taken after the first.
    for offset_seconds in [STEP_SECONDS, 2 * STEP_SECONDS, -STEP_SECONDS] {
        step_clocks(&workspace, offset_seconds);
        assert_retained();
    }

    // Ages that were saved and copied under the slow clock are loaded under the fast one.
    workspace.run("fault kill log-*");
    workspace.run("fault wipe-disk log-0 --force");
    write_offsets(&workspace, STEP_SECONDS);
    workspace.run("fault start");
    workspace.wait_until_running("");
    step_clocks(&workspace, STEP_SECONDS);
    assert_retained();
}
