//! Opens the files that earlier releases wrote. `tests/fixtures/generate.py` made them.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use porthold_cluster::Cluster;
use porthold_core::{Lsn, PAGE_SIZE, PageId};
use porthold_embed::{ClusterHandle, OpenMode, Operation, Transaction};
use porthold_net::Credentials;
use serde::Deserialize;
use serde_json::json;

use crate::backup::{assert_error, create_future_uuid_v7, create_uuid_v7, settle_command};
use crate::fixture::{SMALL_CACHE, Workspace, call, parse_slice, retry_until_ok};
use crate::mark_restored::assert_too_old;

const DIRECTORIES: [&str; 6] =
    ["version-1", "version-1/dated-ids", "version-2", "version-3", "version-4", "version-5"];
const PAGES_PER_READ: u64 = 128;

/// Each changed page's LSN, and the offset and hexadecimal text of its nonzero part.
type Pages = HashMap<u64, (u64, usize, String)>;

#[derive(Deserialize)]
struct Expected {
    page_count: u64,
    pages: Pages,
    commits: Vec<Commit>,
    #[serde(default)]
    conflicts: Vec<Conflict>,
    /// The commits that a restore of older disks removed.
    #[serde(default)]
    lost_commits: Vec<Commit>,
    pin: Pin,
    backup_pages: Option<Pages>,
}

#[derive(Deserialize)]
struct Commit {
    command: String,
    lsn: u64,
}

#[derive(Deserialize)]
struct Conflict {
    command: String,
    reply: String,
}

#[derive(Deserialize)]
struct Pin {
    id: u64,
    lsn: u64,
    pages: Pages,
}

fn locate_fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// Copies a cluster file with a random loopback host, so that its fixed ports do not collide.
fn copy_cluster_file(source: &Path, destination: &Path) {
    let host = format!("127.{}.{}.1:", rand::random_range(1..255), rand::random::<u8>());
    let text = fs::read_to_string(source).unwrap();
    fs::write(destination, text.replace("127.0.0.1:", &host)).unwrap();
}

fn extract_archive(name: &str) -> (Workspace, Expected) {
    let workspace = Workspace::new();
    let mut tar = Command::new("tar");
    tar.arg("-xf").arg(locate_fixture(name)).current_dir(workspace.locate(""));
    assert!(tar.status().unwrap().success(), "{tar:?}");
    let cluster_file = workspace.locate("porthold-data/cluster.toml");
    copy_cluster_file(&cluster_file, &cluster_file);
    let expected = fs::read(workspace.locate("expected.json")).unwrap();
    (workspace, serde_json::from_slice(&expected).unwrap())
}

/// Compares every page at `position` with `pages`, and returns the pages' LSNs.
fn assert_images(address: &str, position: &str, page_count: u64, pages: &Pages) -> Vec<u64> {
    let mut page_lsns = Vec::new();
    for first_page in (0..page_count).step_by(PAGES_PER_READ as usize) {
        let range = first_page..page_count.min(first_page + PAGES_PER_READ);
        let slices: Vec<_> = range.clone().map(|page| format!("{page} 0 {PAGE_SIZE}")).collect();
        let command = format!("PAGE.READ {position} TIMEOUT 10000 FORMAT HEX {}", slices.join(" "));
        let reply = retry_until_ok(|| call(address, &Credentials::default(), &command));
        for page in range {
            let mut expected = "00".repeat(PAGE_SIZE);
            if let Some((_, offset, text)) = pages.get(&page) {
                expected.replace_range(2 * offset..2 * offset + text.len(), text);
            }
            let slice = &reply[(1 + page - first_page) as usize];
            assert!(slice[1] == expected, "page {page} differs at {position} on {address}");
            page_lsns.push(slice[0].as_u64().unwrap());
        }
    }
    page_lsns
}

/// Compares every page with the `pages` of a backup. Those that were discarded count as changed too.
fn assert_restored_pages(address: &str, page_count: u64, pages: &Pages) {
    let page_lsns = assert_images(address, "LATEST", page_count, pages);
    for &page in pages.keys() {
        assert_ne!(page_lsns[page as usize], 0, "`CHECKLSN {page} 0` would pass");
    }
}

/// Resends every recorded commit, and checks that it gets its original reply.
fn assert_outcomes(address: &str, expected: &Expected) {
    for Commit { command, lsn } in &expected.commits {
        assert_eq!(settle_command(address, command), Ok(json!(lsn)), "{command}");
    }
    for Conflict { command, reply } in &expected.conflicts {
        assert_eq!(settle_command(address, command).as_ref(), Err(reply), "{command}");
    }
}

/// Checks every page on both computes, the pin, and the outcome of every recorded commit id.
fn assert_database(workspace: &Workspace, writer: &str, expected: &Expected) {
    assert_outcomes(&workspace.get_address(writer, "address"), expected);
    let Pin { id, lsn, pages: pinned_pages } = &expected.pin;
    let pins = retry_until_ok(|| workspace.call(writer, "SNAPSHOT.LIST"));
    assert_eq!([&pins[0][0], &pins[0][1]], [&json!(id), &json!(lsn)]);
    for name in ["primary", "replica-0"] {
        let address = workspace.get_address(name, "address");
        for Commit { lsn, .. } in &expected.lost_commits {
            assert_too_old(workspace, name, &format!("PAGE.READ MIN {lsn} 4 0 8"));
        }
        for (position, pages) in [("LATEST", &expected.pages), (&format!("AT {lsn}"), pinned_pages)]
        {
            let page_lsns = assert_images(&address, position, expected.page_count, pages);
            for (page, page_lsn) in (0..).zip(page_lsns) {
                let expected_lsn = pages.get(&page).map_or(0, |(lsn, ..)| *lsn);
                assert_eq!(page_lsn, expected_lsn, "page {page} at {position} on {name}");
            }
        }
    }
}

fn assert_opens_database(archive: &str) {
    let (workspace, mut expected) = extract_archive(archive);
    workspace.run("up --detach");
    assert_database(&workspace, "primary", &expected);

    let command = "TXN.COMMIT after-upgrade ADD 3 0 42".to_string();
    let lsn = retry_until_ok(|| workspace.call("primary", &command)).as_u64().unwrap();
    assert!(expected.commits.iter().all(|commit| commit.lsn < lsn));
    expected.commits.push(Commit { command, lsn });
    expected.pages.insert(3, (lsn, 0, "2a".into()));

    // The second start reads old and new files together, and a log node is rebuilt from them.
    workspace.run("fault kill log-1");
    workspace.run("fault wipe-disk log-1");
    workspace.run("down");
    workspace.run("up --detach");
    workspace.run("promote replica-0");
    assert_database(&workspace, "replica-0", &expected);
}

#[test]
fn opens_a_database_whose_nodes_were_killed() {
    for directory in DIRECTORIES {
        assert_opens_database(&format!("{directory}/crashed.tar.xz"));
    }
}

#[test]
fn opens_a_database_whose_log_was_truncated() {
    for directory in DIRECTORIES {
        assert_opens_database(&format!("{directory}/truncated.tar.xz"));
    }
}

#[test]
fn opens_a_database_that_was_restored_from_old_disks() {
    assert_opens_database("version-4/restored.tar.xz");
    assert_opens_database("version-5/restored.tar.xz");
}

#[test]
fn only_a_restored_database_of_version_4_gets_a_new_incarnation() {
    for (name, is_restored) in [("crashed", false), ("restored", true), ("marked", true)] {
        let (workspace, _) = extract_archive(&format!("version-4/{name}.tar.xz"));
        workspace.run("up --detach");
        let cluster = ClusterHandle::load(workspace.locate("porthold-data")).unwrap();
        assert_eq!(cluster.cluster().get_incarnation().0 != 0, is_restored, "{name}");
    }
}

#[test]
fn converts_a_restored_database_once_its_lost_log_disk_is_replaced() {
    let (workspace, expected) = extract_archive("version-4/restored.tar.xz");
    let [source, lost] =
        ["log-0", "log-2"].map(|name| workspace.locate(&format!("porthold-data/{name}/data")));
    fs::remove_dir_all(&lost).unwrap();
    workspace.assert_refused("up --detach", "log-2/data with a copy of");
    assert!(Command::new("cp").arg("-a").args([source, lost]).status().unwrap().success());
    workspace.run("up --detach");
    assert_database(&workspace, "primary", &expected);
}

#[test]
fn opens_disks_that_were_marked_as_restored_and_not_started() {
    assert_opens_database("version-4/marked.tar.xz");
    assert_opens_database("version-5/marked.tar.xz");
}

/// Resends each UUID of the fixture in both letter cases, to a primary that remembers
/// `remembered_count` outcomes, and checks that it gets its original LSN.
fn assert_recognizes_uuids(archive: &str, remembered_count: usize) {
    let (workspace, expected) = extract_archive(archive);
    workspace.run("up --detach");
    let mut cluster = ClusterHandle::load(workspace.locate("porthold-data")).unwrap();
    cluster.config.remembered_commit_ids = remembered_count;
    cluster.timeout = Duration::from_secs(60);
    let primary = cluster.open_blocking(OpenMode::TakeOver).unwrap();
    let mut uuid_count = 0;
    for Commit { command, lsn } in &expected.commits {
        let Some(id) = command.split(' ').nth(1).filter(|id| id.len() == 36) else { continue };
        for spelling in [id.to_lowercase(), id.to_uppercase()] {
            let deposit = Operation::Add { page: PageId(9), offset: 0, delta: 100 };
            let result = primary.commit(Transaction::new(spelling.clone(), vec![deposit]));
            assert_eq!(result, Ok(Lsn(*lsn)), "{spelling} for {id} in {archive}");
        }
        uuid_count += 1;
    }
    assert_eq!(uuid_count, 8);
}

#[test]
fn a_uuid_v7_of_version_1_is_found_after_the_primary_has_forgotten_it() {
    for name in ["crashed", "truncated"] {
        assert_recognizes_uuids(&format!("version-1/dated-ids/{name}.tar.xz"), 2);
    }
}

#[test]
fn a_stored_uuid_is_recognized_in_either_letter_case() {
    assert_recognizes_uuids("version-2/truncated.tar.xz", 1000);
}

#[test]
fn restores_a_backup_with_its_ids() {
    for archive in
        ["version-3/crashed", "version-4/crashed", "version-4/restored", "version-5/restored"]
    {
        assert_restores_backup_with_ids(&format!("{archive}.tar.xz"));
    }
}

fn assert_restores_backup_with_ids(archive: &str) {
    let (workspace, mut expected) = extract_archive(archive);
    fs::remove_dir_all(workspace.locate("porthold-data")).unwrap();
    workspace.run("import backup");
    workspace.run(&format!("up --detach --replicas 0 {SMALL_CACHE}"));
    // The last of four rounds was committed after the backup.
    let count = expected.commits.iter().position(|it| it.command.contains("fourth")).unwrap();
    expected.commits.truncate(count);
    expected.conflicts.truncate(expected.conflicts.len() * 3 / 4);
    let address = workspace.get_address("primary", "address");
    assert_outcomes(&address, &expected);
    assert_restored_pages(&address, expected.page_count, &expected.backup_pages.unwrap());
}

#[test]
fn restores_a_backup() {
    for directory in &DIRECTORIES[..3] {
        assert_restores_backup(&format!("{directory}/crashed.tar.xz"));
    }
}

#[test]
fn a_backup_of_an_upgraded_database_has_its_ids() {
    for directory in DIRECTORIES {
        let (workspace, expected) = extract_archive(&format!("{directory}/truncated.tar.xz"));
        workspace.run("up --detach");
        workspace.run("export backup");
        workspace.run("down");
        fs::remove_dir_all(workspace.locate("porthold-data")).unwrap();
        workspace.run("import backup");
        workspace.run(&format!("up --detach --replicas 0 {SMALL_CACHE}"));
        let address = workspace.get_address("primary", "address");
        assert_outcomes(&address, &expected);
        assert_images(&address, "LATEST", expected.page_count, &expected.pages);
    }
}

/// Both releases wrote backups of version 1, which have no commit ids.
fn assert_restores_backup(archive: &str) {
    let (workspace, expected) = extract_archive(archive);
    fs::remove_dir_all(workspace.locate("porthold-data")).unwrap();
    let (old_id, future_id) = (create_uuid_v7(), create_future_uuid_v7(10_000));
    workspace.assert_refused("restore backup", "--no-open-commits");
    assert!(!workspace.locate("porthold-data").exists());
    assert!(
        workspace.run("restore backup --no-open-commits").contains("An undated id would run again")
    );
    workspace.run(&format!("up --detach --replicas 1 {SMALL_CACHE}"));
    let address = workspace.get_address("replica-0", "address");
    assert_restored_pages(&address, expected.page_count, &expected.backup_pages.unwrap());
    let primary = workspace.get_address("primary", "address");
    let commit = |id: &str| settle_command(&primary, &format!("TXN.COMMIT {id} ADD 3 0 42"));
    assert_error(commit(&old_id), "EXPIRED");
    assert_error(commit(&future_id), "EXPIRED");
    assert_error(commit("payment SINCE 17"), "EXPIRED");
    for Commit { command, .. } in &expected.commits {
        // The fourth round was committed after the backup.
        if command.contains("SINCE") && !command.contains("fourth") {
            assert_error(settle_command(&primary, command), "EXPIRED");
        }
    }
    commit(&create_uuid_v7()).unwrap();
    assert_eq!(workspace.read_number("replica-0", 3), 42);
}

#[test]
fn runs_the_cluster_files_that_init_wrote() {
    // Version 1's `--no-tls` omitted `tls`, which now means TLS. The third case is its upgrade step.
    for (name, first_line, has_tls) in [
        ("version-1/init-tls.toml", "", true),
        ("version-1/init-no-tls.toml", "", true),
        ("version-1/init-no-tls.toml", "tls = false", false),
        ("version-2/init-tls.toml", "", true),
        ("version-2/init-no-tls.toml", "", false),
        ("version-3/init-tls.toml", "", true),
        ("version-3/init-no-tls.toml", "", false),
        ("version-4/init-tls.toml", "", true),
        ("version-4/init-no-tls.toml", "", false),
        ("version-5/init-tls.toml", "", true),
        ("version-5/init-no-tls.toml", "", false),
    ] {
        let workspace = Workspace::new();
        let cluster_file = workspace.locate("cluster.toml");
        copy_cluster_file(&locate_fixture(name), &cluster_file);
        let text = fs::read_to_string(&cluster_file).unwrap();
        let mut text = format!("{first_line}\n{text}");
        if !name.starts_with("version-5") {
            fs::write(&cluster_file, &text).unwrap();
            let advice = "add `incarnation = \"0\"` as the first line";
            workspace.assert_refused("node --cluster cluster.toml primary --create", advice);
            let error = ClusterHandle::load(&cluster_file).unwrap_err();
            assert!(error.to_string().contains(advice), "{error}");
            text.insert_str(0, "incarnation = \"0\"\n");
        }
        fs::write(&cluster_file, text).unwrap();
        workspace.run("credentials");
        let cluster = Cluster::attach(&cluster_file).unwrap();
        let config = cluster.config();
        assert_eq!(config.settings.retention.as_secs(), 300);
        let spawn_node =
            |name: &str| workspace.spawn(&format!("node --cluster cluster.toml {name} --create"));
        let _nodes: Vec<_> = config.nodes.iter().map(|node| spawn_node(&node.name)).collect();
        workspace.wait_until_running("--cluster cluster.toml");
        let call_node = |name, credentials, command| {
            call(&config.find_node(name).unwrap().address, credentials, command)
        };
        retry_until_ok(|| call_node("primary", cluster.credentials(), "TXN.COMMIT a ADD 7 0 5"));
        let read = "PAGE.READ FORMAT I64 7 0 8";
        let reply = retry_until_ok(|| call_node("replica-0", cluster.credentials(), read));
        assert_eq!(parse_slice(&reply), 5);
        // Only a port without TLS answers a plain client in RESP.
        let error = call_node("replica-0", &Credentials::default(), read).unwrap_err();
        assert_eq!(error.starts_with("NOAUTH"), !has_tls, "{name}: {error}");
    }
}
