//! What a reader asks of its node.

use std::collections::HashMap;
use std::process::Stdio;
use std::time::Instant;

use porthold_config::ClusterConfig;
use porthold_core::WriteLock;
use porthold_local::{PAGE_SIZE, Slice, Value};

use super::*;
use crate::fixture::{Process, SMALL_CACHE};

#[test]
fn reads_commits_and_pins_at_each_position() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let mut primary = attach(&workspace, "primary");
    let mut replica = attach(&workspace, "replica-0");
    let session = Session::default();
    let first_lsn = add_number(&mut primary, &session, 7, 100).unwrap();
    let mut commit = Commit::new().check_minimum(PageId(7), 0, 30).add_i64(PageId(7), 0, -30);
    let second_lsn = primary.commit(&session, &mut commit).unwrap();
    assert_eq!(primary.commit(&session, &mut commit), Ok(second_lsn));
    assert_eq!(session.get_token(), second_lsn);
    let result = primary.commit(&session, &mut Commit::new().check_minimum(PageId(7), 0, 71));
    assert!(matches!(result, Err(Error::Conflict { operation: 0, .. })), "{result:?}");

    for reader in [&mut primary, &mut replica] {
        assert_eq!(read_number(reader, &session, 7), Ok(70));
        let latest = reader.snapshot(&Session::default(), Position::Latest).unwrap();
        assert!(latest.lsn() >= second_lsn);
        let old = reader.snapshot(&session, Position::At(first_lsn)).unwrap();
        assert_eq!(read_number_at(reader, old, 7), Ok(100));

        let slices = [Slice::new(PageId(900), 0, 3), Slice::new(PageId(7), 0, 1)];
        let mut output = [9; 4];
        let mut page_lsns = [Lsn(9); 2];
        reader.read_batch(latest, &slices, &mut output, &mut page_lsns).unwrap();
        assert_eq!((output, page_lsns), ([0, 0, 0, 70], [Lsn(0), second_lsn]));

        let past_end = PageId(reader.page_count());
        for (page, offset) in [(past_end, 0), (PageId(7), PAGE_SIZE - 7), (PageId(7), usize::MAX)] {
            let result = reader.read(latest, page, offset, &mut [0; 8]);
            assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
        }
        assert!(matches!(reader.prefetch(&[past_end]), Err(Error::Invalid(_))));
        reader.set_timeout(Duration::from_millis(100));
        let result = read_number_at(reader, Snapshot::from_lsn(Lsn(1 << 40)), 7);
        assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
        reader.set_timeout(TIMEOUT);
    }

    let pin = replica.pin(first_lsn, TIMEOUT).unwrap();
    replica.renew_pin(pin, TIMEOUT).unwrap();
    let pins = primary.call(&[b"SNAPSHOT.LIST"]).unwrap();
    assert!(matches!(&pins, Value::Array(pins) if pins.len() == 1), "{pins:?}");
    primary.unpin(pin).unwrap();
    assert_eq!(primary.call(&[b"SNAPSHOT.LIST"]), Ok(Value::Array(Vec::new())));
    assert!(matches!(try_attach(&workspace, "log-0", None), Err(Error::Invalid(_))));
}

#[test]
fn transfers_requests_and_replies_that_exceed_the_socket_buffer() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    let mut commit = Commit::new();
    for page in 0..200 {
        commit = commit.write_bytes(PageId(page), 0, &[page as u8; PAGE_SIZE]);
    }
    let lsn = reader.commit(&session, &mut commit).unwrap();
    reader.call(&[b"CACHE.CLEAR"]).unwrap();
    let slices = Vec::from_iter((0..4096).map(|index| Slice::from_page(PageId(index % 200))));
    let mut output = vec![0; slices.len() * PAGE_SIZE];
    let mut page_lsns = vec![Lsn(0); slices.len()];
    reader.read_batch(Snapshot::from_lsn(lsn), &slices, &mut output, &mut page_lsns).unwrap();
    assert_eq!(page_lsns, [lsn; 4096]);
    for (slice, bytes) in slices.iter().zip(output.chunks(PAGE_SIZE)) {
        assert_eq!(bytes, [slice.page.0 as u8; PAGE_SIZE]);
    }
}

#[test]
fn a_token_grants_what_it_does_on_the_client_port() {
    let workspace = Workspace::new();
    let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let directory = workspace.locate(DATA);
    std::fs::create_dir(&directory).unwrap();
    let build_command = |arguments: &str| {
        let mut command = workspace.build_command(arguments);
        command.current_dir(&directory);
        command
    };
    let init = format!(
        "init --hosts {subnet}.1,{subnet}.2,{subnet}.3 --replicas 1 --secure {SMALL_CACHE} \
         --set warm_restart=false --set unix_socket_directory={}",
        directory.display()
    );
    for arguments in [&init, "credentials"] {
        assert!(build_command(arguments).output().unwrap().status.success(), "{arguments}");
    }
    let cluster = ClusterConfig::load(&directory.join("cluster.toml")).unwrap();
    let _nodes = Vec::from_iter(cluster.nodes.iter().map(|node| {
        let arguments = format!("node --cluster cluster.toml {} --create", node.name);
        Process(build_command(&arguments).stderr(Stdio::null()).spawn().unwrap())
    }));
    let attach_with = |file: &str| {
        let path = workspace.locate(&format!("{DATA}/credentials/{file}.token"));
        try_attach(&workspace, "replica-0", Some(std::fs::read_to_string(path).unwrap())).unwrap()
    };
    let session = Session::default();
    let lsn = add_number(&mut attach_with("read-write"), &session, 7, 5).unwrap();
    let mut reader = attach_with("read-only");
    let grant = attach_with("read-write").create_write_lock().unwrap().acquire(TIMEOUT);
    assert!(grant.unwrap().is_some_and(|grant| grant.end_lsn >= lsn));
    let result = reader.create_write_lock().unwrap().acquire(TIMEOUT);
    assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");
    assert_eq!(read_number(&mut reader, &session, 7), Ok(5));
    for result in [
        add_number(&mut reader, &session, 7, 1).map(drop),
        reader.pin(lsn, TIMEOUT).map(drop),
        reader.call(&[b"CACHE.CLEAR"]).map(drop),
        reader.call(&[b"PRIMARY", b"1000", b"SNAPSHOT.UNPIN", b"1"]).map(drop),
        try_attach(&workspace, "primary", Some("0123456789abcdef".into())).map(drop),
        try_attach(&workspace, "primary", Some(String::new())).map(drop),
    ] {
        assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");
    }
    assert_eq!(read_number(&mut attach(&workspace, "primary"), &session, 7), Ok(5));
}

#[test]
fn one_descriptor_drives_many_sessions_through_a_restart() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    reader.set_batching(true);
    let session = Session::default();
    for round in 1..=3 {
        let mut commits = HashMap::new();
        if round == 2 {
            workspace.run("fault pause primary");
        }
        for page in 0..100 {
            let mut commit = Commit::new().add_i64(PageId(page), 0, 1);
            commits.insert(reader.start_commit(&session, &mut commit).unwrap(), commit);
        }
        reader.flush();
        if round > 1 {
            workspace.run("fault kill primary");
            assert!(is_readable(reader.get_descriptor().unwrap(), TIMEOUT));
            workspace.run("fault start primary");
        }
        while !commits.is_empty() {
            assert!(is_readable(reader.get_descriptor().unwrap(), TIMEOUT));
            if let Some(request) = reader.poll_completion() {
                let mut commit = commits.remove(&request).unwrap();
                reader.finish_commit(request, &session, &mut commit).unwrap();
                let result = reader.finish_commit(request, &session, &mut commit);
                assert!(matches!(result, Err(Error::Unknown(_))), "{result:?}");
            }
        }
        for page in 0..100 {
            assert_eq!(read_number(&mut reader, &session, page), Ok(round));
        }
    }
    assert_eq!(reader.poll_completion(), None);
    assert!(!is_readable(reader.get_descriptor().unwrap(), Duration::from_millis(50)));
}

#[test]
fn a_commit_is_unknown_only_if_the_node_may_have_received_it() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    let [mut unanswered, mut unsent] = [1, 10].map(|it| Commit::new().add_i64(PageId(7), 0, it));
    reader.set_timeout(Duration::from_millis(200));
    workspace.run("fault pause primary");
    let started_at = Instant::now();
    let request = reader.start_commit(&session, &mut unanswered).unwrap();
    assert!(is_readable(reader.get_descriptor().unwrap(), TIMEOUT));
    assert!(started_at.elapsed() >= Duration::from_millis(200));
    let result = reader.finish_commit(request, &session, &mut unanswered);
    assert!(matches!(result, Err(Error::Unknown(_))), "{result:?}");

    workspace.run("fault kill primary");
    let result = reader.commit(&session, &mut unsent);
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    let result = reader.commit(&session, &mut unanswered);
    assert!(matches!(result, Err(Error::Unknown(_))), "{result:?}");

    workspace.run("fault start primary");
    reader.set_timeout(TIMEOUT);
    reader.commit(&session, &mut unanswered).unwrap();
    assert_eq!(read_number(&mut reader, &session, 7), Ok(1));
    drop(reader);
    wait_until(|| get_metric(&workspace, "primary", "port_connections") == 0);
}

#[test]
fn a_refused_request_does_not_deny_a_later_one_of_the_same_commit() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    let mut commit = Commit::new().add_i64(PageId(7), 0, 1);
    workspace.run("fault kill primary");
    reader.set_timeout(Duration::from_millis(20));
    let unsent_request = reader.start_commit(&session, &mut commit).unwrap();
    assert_eq!(reader.wait_for_completion(TIMEOUT), Some(unsent_request));

    workspace.run("fault start primary");
    reader.set_timeout(TIMEOUT);
    let lsn = reader.commit(&session, &mut commit).unwrap();
    let result = reader.finish_commit(unsent_request, &session, &mut commit);
    assert!(matches!(result, Err(Error::Unknown(_))), "{result:?}");
    assert_eq!(reader.commit(&session, &mut commit), Ok(lsn));
    assert_eq!(read_number(&mut reader, &session, 7), Ok(1));
}

#[test]
fn reads_a_database_whose_log_is_still_empty() {
    let workspace = Workspace::start_cluster("--replicas 1 --no-primary");
    let mut reader = attach(&workspace, "replica-0");
    reader.set_timeout(Duration::from_secs(20));
    let session = Session::default();
    let snapshot = reader.snapshot(&session, Position::Latest).unwrap();
    assert_eq!(snapshot.lsn(), Lsn(0));
    assert_eq!(read_number(&mut reader, &session, 7), Ok(0));

    workspace.run("promote replica-0");
    add_number(&mut reader, &session, 7, 5).unwrap();
    cache_number(&mut reader, &session, 7, 5);
    assert_eq!(reader.get_statistics().attach_count, 1);
}

#[test]
fn a_reader_of_a_replica_commits_once_through_failovers() {
    let workspace = Workspace::start_cluster("--replicas 2");
    let mut reader = attach(&workspace, "replica-0");
    let session = Session::default();
    let result = reader.call(&[b"PRIMARY", b"1000", b"CACHE.CLEAR"]);
    assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
    let mut largest = Commit::with_id("largest", Some(Lsn(0)));
    for _ in 0..65_536 {
        largest = largest.add_i64(PageId(8), 0, 1);
    }
    add_number(&mut reader, &session, 8, 1).unwrap();
    reader.commit(&session, &mut largest).unwrap();
    assert_eq!(read_number(&mut reader, &session, 8), Ok(65_537));

    std::thread::scope(|scope| {
        let failovers = scope.spawn(|| {
            for command in ["promote replica-1", "fault kill replica-1", "promote replica-0"] {
                let lsn = workspace.get_lsn("replica-0");
                if command != "promote replica-0" {
                    wait_until(|| workspace.get_lsn("replica-0") > lsn + 1000);
                }
                workspace.run(command);
            }
        });
        for expected in 1.. {
            let is_last = failovers.is_finished();
            add_number(&mut reader, &session, 7, 1).unwrap();
            assert_eq!(read_number(&mut reader, &session, 7), Ok(expected));
            if is_last {
                break;
            }
        }
    });
}
