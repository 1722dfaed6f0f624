//! `export` and `import`.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use porthold_cluster::{Cluster, ImportFile};
use porthold_core::{FileFormat, PAGE_SIZE};
use porthold_net::Credentials;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::{
    SMALL_CACHE, Workspace, call, parse_slice, retry_until_ok, send_http_get, wait_until,
};

/// Returns the first reply to `command` that is not a transient error, from the primary of the
/// cluster that `target` names.
fn call_primary(workspace: &Workspace, target: &str, command: &str) -> Result<Value, String> {
    let address = workspace.list_nodes(target)[0]["address"].take();
    settle_command(address.as_str().unwrap(), command)
}

/// Resends `command` until its reply is not a transient error.
pub fn settle_command(address: &str, command: &str) -> Result<Value, String> {
    let is_final = |text: &str| {
        ["CONFLICT", "EXPIRED", "TOOOLD", "ERR"].iter().any(|kind| text.starts_with(kind))
    };
    retry_until_ok(|| match call(address, &Credentials::default(), command) {
        Err(text) if !is_final(&text) => Err(text),
        reply => Ok(reply),
    })
}

/// Returns a UUIDv7 that is dated now.
pub fn create_uuid_v7() -> String {
    create_future_uuid_v7(0)
}

pub fn create_future_uuid_v7(offset_ms: u128) -> String {
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + offset_ms;
    let random = rand::random::<u32>();
    format!("{:08x}-{:04x}-7000-8000-{random:012x}", unix_ms >> 16, unix_ms & 0xFFFF)
}

#[track_caller]
pub fn assert_error(reply: Result<Value, String>, kind: &str) {
    assert!(reply.as_ref().is_err_and(|text| text.starts_with(kind)), "{reply:?} is not {kind}");
}

/// Returns `page` in hexadecimal, from the primary of the cluster that `target` names.
fn read_page(workspace: &Workspace, target: &str, position: &str, page: u64) -> Value {
    let command = format!("PAGE.READ {position} FORMAT HEX {page} 0 {PAGE_SIZE}");
    call_primary(workspace, target, &command).unwrap()[1][1].take()
}

/// Imports `arguments` into the new directory that `target` names, and starts that cluster.
fn start_import(workspace: &Workspace, target: &str, arguments: &str) {
    workspace.run(&format!("import {arguments} {target}"));
    workspace.run(&format!("up --detach {target} --replicas 0 {SMALL_CACHE}"));
}

#[test]
fn a_resend_after_an_import_returns_the_original_outcome() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1");
    let first_lsn = workspace.commit_addition("primary", 0, 1);
    // A payment and a conflict for each kind of id.
    let commit_payments = |label: &str| {
        let mut replies = Vec::new();
        for (index, operations) in ["ADD 1 0 100", "CHECKMIN 2 0 1 ADD 1 0 7"].iter().enumerate() {
            let since_id = format!("{label}-since-{index} SINCE {first_lsn}");
            for id in [format!("{label}-{index}"), since_id, create_uuid_v7()] {
                let command = format!("TXN.COMMIT {id} {operations}");
                let reply = call_primary(&workspace, "", &command);
                assert_eq!(reply.is_ok(), index == 0 || label == "late", "{command}: {reply:?}");
                replies.push((command, reply));
            }
        }
        replies
    };
    let mut replies = commit_payments("early");
    // The conflicting commits would now succeed.
    let backup_lsn = workspace.commit_addition("primary", 2, 1);
    let later_replies = commit_payments("late");
    workspace.run(&format!("export first.backup --at {backup_lsn}"));
    workspace.run("down");

    let assert_restored = |target, replies: &[(String, Result<Value, String>)], balance| {
        for (command, reply) in replies {
            assert_eq!(call_primary(&workspace, target, command), *reply, "{command}");
        }
        assert_error(call_primary(&workspace, target, "TXN.COMMIT early-0 ADD 1 0 5"), "ERR");
        let read = format!("PAGE.READ MIN {backup_lsn} FORMAT I64 1 0 8");
        assert_eq!(parse_slice(&call_primary(&workspace, target, &read).unwrap()), balance);
    };
    start_import(&workspace, "--dir first", "first.backup");
    assert_restored("--dir first", &replies, 300);
    for (command, _) in later_replies {
        let reply = call_primary(&workspace, "--dir first", &command);
        replies.push((command, reply));
    }
    assert_restored("--dir first", &replies, 621);

    workspace.run("export second.backup --dir first");
    workspace.run("down --dir first");
    start_import(&workspace, "--dir second", "second.backup");
    assert_restored("--dir second", &replies, 621);
    let command = format!("TXN.COMMIT lost SINCE {} ADD 1 0 1", backup_lsn + 1);
    assert_error(call_primary(&workspace, "--dir second", &command), "TOOOLD");
}

#[test]
fn an_import_into_a_running_cluster_continues_above_the_given_lsn() {
    let workspace = Workspace::start_cluster("--replicas 1 --candidates 1 --shards 1 --copies 1");
    workspace.run(&format!("up --detach --dir source --replicas 0 --shards 1 {SMALL_CACHE}"));
    let payment = "TXN.COMMIT payment ADD 1 0 100";
    let lsn = call_primary(&workspace, "--dir source", payment).unwrap().as_u64().unwrap();
    workspace.run(&format!("export backup --dir source --at {lsn}"));
    workspace.run("down --dir source");
    // The target's own epoch records reach past the payment's LSN, and its candidate has read them.
    while workspace.get_lsn("primary") <= lsn {
        workspace.run("promote replica-0");
        workspace.run("promote primary");
    }

    workspace.assert_refused(&format!("import backup --above {}", lsn - 1), "--above must be");
    workspace.assert_refused(&format!("import backup --above {}", 1_u64 << 53), "2^53");
    workspace.run("import backup --above 5000000");
    for name in ["primary", "replica-0"] {
        workspace.run(&format!("promote {name}"));
        let address = workspace.get_address(name, "address");
        assert_eq!(settle_command(&address, payment), Ok(json!(lsn)));
        for at in [lsn, 5_000_000] {
            assert_error(settle_command(&address, &format!("PAGE.READ AT {at} 1 0 8")), "TOOOLD");
            // The source may have changed this unwritten page after `at`, and then reverted it.
            let command = format!("TXN.COMMIT stale CHECKLSN 3 {at} ADD 3 0 -100");
            assert_error(settle_command(&address, &command), "TOOOLD");
        }
        assert!((5_000_001..5_010_000).contains(&workspace.commit_addition(name, 2, 1)));
        assert_eq!(workspace.read_number(name, 1), 100);
    }
}

#[test]
fn a_lagging_replica_serves_no_page_of_the_unused_database_after_an_import() {
    let workspace = Workspace::start_cluster("--replicas 1 --shards 1 --copies 1");
    workspace.run(&format!("up --detach --dir source --replicas 0 --shards 1 {SMALL_CACHE}"));
    let payment = "TXN.COMMIT payment ADD 1 0 100";
    let lsn = call_primary(&workspace, "--dir source", payment).unwrap().as_u64().unwrap();
    workspace.run(&format!("export backup --dir source --at {lsn}"));
    workspace.run("down --dir source");
    // The target's own epoch records reach past the payment's LSN.
    while workspace.get_lsn("replica-0") <= lsn {
        workspace.run("promote replica-0");
        workspace.run("promote primary");
    }
    assert_eq!(workspace.read_number("replica-0", 1), 0);

    workspace.run("fault lag replica-0");
    workspace.run("import backup");
    let read = format!("PAGE.READ MIN {lsn} FORMAT I64 1 0 8");
    assert_error(workspace.call("replica-0", &read), "TIMEOUT");
}

#[test]
fn a_database_whose_import_was_interrupted_serves_nothing() {
    let workspace = Workspace::start_cluster("--replicas 1 --candidates 1 --shards 1 --copies 1");
    workspace.run(&format!("up --detach --dir source --replicas 0 --shards 1 {SMALL_CACHE}"));
    let mut lsn = Value::Null;
    for index in 0..16 {
        let writes =
            Vec::from_iter((0..512).map(|page| format!("WRITE {} 0 x", index * 512 + page)));
        let command = format!("TXN.COMMIT {index} {}", writes.join(" "));
        lsn = call_primary(&workspace, "--dir source", &command).unwrap();
    }
    workspace.run("export backup --dir source");
    workspace.run("down --dir source");

    let cluster = Cluster::open_local(workspace.locate("porthold-data")).unwrap();
    let input = ImportFile::open_backup(&workspace.locate("backup"), |_| {}).unwrap();
    let interruption = tokio::sync::Notify::new();
    let import = cluster.import(&input, 0, |progress| {
        if progress.done > progress.total / 2 {
            interruption.notify_one();
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        tokio::select! {
            biased;
            () = interruption.notified() => {}
            result = import => panic!("{result:?}"),
        }
    });
    drop(runtime);

    let promotion = workspace.build_command("promote primary").output().unwrap();
    assert!(String::from_utf8_lossy(&promotion.stderr).contains("an import has not finished"));
    for name in ["primary", "replica-0"] {
        let address = workspace.get_address(name, "address");
        for position in ["LATEST", &format!("MIN {lsn}")] {
            assert_error(
                settle_command(&address, &format!("PAGE.READ {position} 8191 0 1")),
                "TOOOLD",
            );
        }
        assert_error(workspace.call(name, "TXN.COMMIT new WRITE 1 0 y"), "READONLY");
        wait_until(|| workspace.call(name, "PING").is_err_and(|text| text.contains("an import")));
        let admin_address = workspace.get_address(name, "admin_address");
        assert_eq!(send_http_get(&admin_address, "/ready", None).0, 503);
    }
    workspace.assert_refused("export partial", "an import has not finished");
    workspace.run("down");
    let directories = "porthold-data/log-0 porthold-data/log-1 porthold-data/log-2";
    workspace.assert_refused(&format!("mark-restored {directories}"), "an unfinished import");
}

#[test]
fn checklsn_after_an_import_fails_for_a_reverted_or_discarded_page() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1");
    for (page, amount) in [(1, 100), (1, -100), (2, 5)] {
        workspace.commit_addition("primary", page, amount);
    }
    call_primary(&workspace, "", "TXN.COMMIT discard DISCARD 2 1").unwrap();
    workspace.run("export backup");
    workspace.run("down");
    start_import(&workspace, "--dir copy", "backup");
    let check_page = |page: u64| {
        let command = format!("TXN.COMMIT open-{page} CHECKLSN {page} 0 ADD {page} 0 1");
        call_primary(&workspace, "--dir copy", &command)
    };
    assert_error(check_page(1), "CONFLICT");
    assert_error(check_page(2), "CONFLICT");
    check_page(3).unwrap();
}

#[test]
fn an_import_refuses_a_database_that_has_told_a_conflict() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1");
    workspace.run("export backup");
    workspace.run("down");
    workspace.run(&format!("up --detach --dir used --replicas 0 --shards 1 {SMALL_CACHE}"));
    let reply = call_primary(&workspace, "--dir used", "TXN.COMMIT a CHECKMIN 1 0 1");
    assert_error(reply, "CONFLICT");
    workspace.assert_refused("import backup --dir used", "log was already used");
}

#[test]
fn an_export_survives_an_overloaded_primary() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1");
    workspace.commit_addition("primary", 1, 100);
    // In this cluster file, a mock replaces the primary's client port.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let text = fs::read_to_string(workspace.locate("porthold-data/cluster.toml")).unwrap();
    let address = format!("{:?}", workspace.get_address("primary", "address"));
    let text = text.replace(&address, &format!("\"{}\"", listener.local_addr().unwrap()));
    fs::write(workspace.locate("mock.toml"), text).unwrap();
    let mock = std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        stream.write_all(b"-OVERLOADED retry_after_ms=20\r\n").unwrap();
        let mut request = String::new();
        stream.read_to_string(&mut request).unwrap();
        request
    });
    assert!(workspace.run("export backup --cluster mock.toml").starts_with("Wrote 1 pages"));
    wait_until(|| mock.is_finished());
    assert!(mock.join().unwrap().contains("SNAPSHOT.PIN"));
}

#[test]
fn the_import_of_an_old_seeded_backup_changes_every_page() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1 --fill-seed 9");
    let image = read_page(&workspace, "", "LATEST", 7);
    workspace.run("export old.backup");
    // Version 2 has the same contents if page 7 was changed and changed back.
    let mut bytes = fs::read(workspace.locate("old.backup")).unwrap();
    let format = FileFormat { magic: *b"PHLDBKUP", version: 3 };
    let database = format.decode_header(&bytes).unwrap();
    bytes.splice(
        ..FileFormat::HEADER_BYTES,
        FileFormat { version: 2, ..format }.encode_header(database),
    );
    fs::write(workspace.locate("old.backup"), bytes).unwrap();

    for name in ["old", "exported-again"] {
        let target = format!("--dir {name}");
        start_import(&workspace, &target, &format!("{name}.backup"));
        let run_command = |command: &str| call_primary(&workspace, &target, command);
        let page_lsn = run_command("PAGE.READ 7 0 0").unwrap()[1][0].take();
        assert_eq!(read_page(&workspace, &target, "LATEST", 7), image);
        assert_eq!(run_command("PAGE.READ 7 0 0").unwrap()[1][0], page_lsn);
        assert_error(
            run_command(&format!("TXN.COMMIT {name}-a CHECKLSN 7 0 WRITE 1 0 x")),
            "CONFLICT",
        );
        run_command(&format!("TXN.COMMIT {name}-b CHECKLSN 7 {page_lsn} WRITE 1 0 x")).unwrap();
        if name == "old" {
            workspace.run("export exported-again.backup --dir old");
        }
    }
}

#[test]
fn restores_a_sparse_database_as_of_an_lsn_under_a_new_identity() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 2 --copies 1 --fill-seed 9");
    let commit = |command: &str| {
        retry_until_ok(|| workspace.call("primary", &format!("TXN.COMMIT {command}")))
    };
    commit("a WRITE 0 8190 ab WRITE 64 0 cd WRITE 389999999 100 ef WRITE 5001 0 gone");
    commit("b DISCARD 5000 1000000");
    // A restart moves the changes so far from memory to the page nodes' files.
    workspace.run("down");
    workspace.run("up --detach");
    let lsn = commit("c WRITE 5002 17 kept WRITE 128 0 gh DISCARD 1004000 2000");
    commit("d WRITE 0 0 later WRITE 77 0 later DISCARD 64 1");

    assert!(workspace.run(&format!("export backup --at {lsn}")).starts_with("Wrote 5 pages"));
    assert_eq!(workspace.call("primary", "SNAPSHOT.LIST"), Ok(json!([])));
    workspace.assert_refused("export backup", "backup exists");
    workspace.assert_refused("export missing/backup", "directory of missing/backup");
    workspace.assert_refused("export other --at 99999999", "lsn=99999999");
    workspace.assert_refused("import backup", "new identity");

    let mut damaged = fs::read(workspace.locate("backup")).unwrap();
    damaged[150] ^= 1;
    fs::write(workspace.locate("damaged"), damaged).unwrap();
    workspace.assert_refused("import damaged --dir copy", "checksum");
    assert!(!workspace.locate("copy").exists());

    workspace.run("import backup --dir copy");
    workspace.run(&format!("up --detach --dir copy --replicas 0 {SMALL_CACHE}"));
    for page in [0, 1, 64, 77, 128, 4999, 5000, 5001, 5002, 1_005_999, 1_006_000, 389_999_999] {
        let expected = read_page(&workspace, "", &format!("AT {lsn}"), page);
        assert_eq!(read_page(&workspace, "--dir copy", "LATEST", page), expected, "page {page}");
    }
    assert_eq!(call_primary(&workspace, "--dir copy", "PAGE.READ 1 0 0").unwrap()[1][0], 0);
    workspace.assert_refused("import backup --dir copy", "already changed");
}

#[test]
fn imports_raw_pages_with_zero_pages_and_holes() {
    let workspace = Workspace::start_cluster("--replicas 0 --page-count 100010 --fill-seed 9");
    let file = File::create(workspace.locate("pages")).unwrap();
    let mut bytes = vec![0; 300 * PAGE_SIZE];
    SmallRng::seed_from_u64(1).fill(&mut bytes[2 * PAGE_SIZE..]);
    file.write_all_at(&bytes, 0).unwrap();
    file.write_all_at(b"after the hole", 90_000 * PAGE_SIZE as u64 + 5000).unwrap();
    workspace.assert_refused("import --raw pages", "not a positive multiple of 8192");
    file.set_len(100_000 * PAGE_SIZE as u64).unwrap();
    workspace.assert_refused("import --raw pages --first-page 11", "page_count=100010");

    let preceding_page = read_page(&workspace, "", "LATEST", 9);
    workspace.run("import --raw pages --first-page 10");
    assert_eq!(read_page(&workspace, "", "LATEST", 9), preceding_page);
    let file = File::open(workspace.locate("pages")).unwrap();
    for index in [0, 1, 2, 127, 128, 299, 300, 50_000, 90_000, 99_999] {
        let mut image = [0; PAGE_SIZE];
        file.read_exact_at(&mut image, index * PAGE_SIZE as u64).unwrap();
        let expected: String = image.iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(read_page(&workspace, "", "LATEST", 10 + index), expected, "page {index}");
    }
}

#[test]
fn a_raw_import_refuses_a_backup_with_any_damaged_header_byte() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 1 --copies 1");
    workspace.run("export backup");
    let mut bytes = fs::read(workspace.locate("backup")).unwrap();
    bytes.resize(PAGE_SIZE, 0);
    for index in 0..100 {
        bytes[index] ^= 1;
        fs::write(workspace.locate("damaged"), &bytes).unwrap();
        let error = ImportFile::open_raw_pages(&workspace.locate("damaged")).unwrap_err();
        assert!(error.to_string().contains("it is a backup"), "index={index}: {error}");
        bytes[index] ^= 1;
    }
}
