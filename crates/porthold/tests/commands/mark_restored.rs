//! `porthold mark-restored`: an LSN that a client holds never means something else (invariant 15).

use std::fs;
use std::os::unix::fs::PermissionsExt;

use porthold_client::admin::{ProcessStatus, call_admin};
use porthold_client::{Client, ClientOptions, Commit, Error, Lsn, PageId, Session, Slice};
use porthold_config::ClusterConfig;
use porthold_net::{Credentials, FramedServiceId, Transport};

use crate::fixture::{Workspace, parse_slice, retry_until_ok, wait_until};
use crate::restored_history::{CORE_NODES, DATA, LOG_NODES, copy_disks};

const PAYER: u64 = 7;
const PAYEE: u64 = 8;
const NEW_INCARNATION: &str = "new-incarnation porthold-data/log-0";
const MARK_ALL: &str = "mark-restored porthold-data/log-0 porthold-data/log-1 porthold-data/log-2";

/// Copies the directories to `old` while the payer has 1000, and then transfers 900 to the payee.
/// Returns the LSNs of the deposit and of the transfer.
fn start_transfer_to_lose() -> (Workspace, u64, u64) {
    let workspace = Workspace::start_cluster("--replicas 2");
    let kept_lsn = workspace.commit_addition("primary", PAYER, 1000);
    workspace.run("fault kill *");
    copy_disks(&workspace, CORE_NODES, DATA, "old");
    workspace.run("fault start");
    let transfer = format!("TXN.COMMIT transfer ADD {PAYER} 0 -900 ADD {PAYEE} 0 900");
    let lost_lsn = retry_until_ok(|| workspace.call("primary", &transfer)).as_u64().unwrap();
    workspace.wait_until_running("");
    (workspace, kept_lsn, lost_lsn)
}

/// Restores every node but the replicas.
fn restore_disks(workspace: &Workspace, options: &str) {
    workspace.run(&format!("fault kill {CORE_NODES}"));
    copy_disks(workspace, CORE_NODES, "old", DATA);
    workspace.run(&format!("{NEW_INCARNATION} {options}"));
    workspace.run(MARK_ALL);
    workspace.run(&format!("fault start {CORE_NODES}"));
}

fn read_balance(
    workspace: &Workspace,
    name: &str,
    position: &str,
    page: u64,
) -> Result<i64, String> {
    let reply = workspace.call(name, &format!("PAGE.READ {position} FORMAT I64 {page} 0 8"))?;
    Ok(parse_slice(&reply))
}

/// Repeats `command` until it fails with `TOOOLD`. It must never succeed.
#[track_caller]
pub fn assert_too_old(workspace: &Workspace, name: &str, command: &str) {
    retry_until_ok(|| {
        let error = workspace.call(name, command).expect_err(command);
        if error.starts_with("TOOOLD") { Ok(()) } else { Err(error) }
    });
}

#[test]
fn query_across_a_restore_fails_instead_of_summing_two_histories() {
    let (workspace, kept_lsn, lost_lsn) = start_transfer_to_lose();
    let first_step = || read_balance(&workspace, "primary", &format!("AT {lost_lsn}"), PAYEE);
    assert_eq!(retry_until_ok(first_step), 900);
    workspace.run("fault kill replica-*");
    restore_disks(&workspace, "");
    assert!((1 << 45..1 << 47).contains(&workspace.commit_addition("primary", 5000, 1)));
    workspace.run("fault start replica-0 --cold");

    for name in ["primary", "replica-0"] {
        // The payer has 1000 in the new history, which would make the sum 1900.
        assert_too_old(&workspace, name, &format!("PAGE.READ AT {lost_lsn} {PAYER} 0 8"));
        assert_too_old(&workspace, name, &format!("PAGE.READ MIN {lost_lsn} {PAYER} 0 8"));
        for position in [format!("MIN {kept_lsn}"), format!("AT {kept_lsn}")] {
            let read = |page| retry_until_ok(|| read_balance(&workspace, name, &position, page));
            assert_eq!([PAYER, PAYEE].map(read), [1000, 0], "{name} {position}");
        }
    }
    assert_too_old(&workspace, "primary", &format!("SNAPSHOT.PIN {lost_lsn} 60000"));
    for condition in [format!("SINCE {lost_lsn}"), format!("CHECKLSN {PAYER} {lost_lsn}")] {
        assert_too_old(&workspace, "primary", &format!("TXN.COMMIT a {condition} ADD {PAYER} 0 1"));
    }

    // A further restore keeps the first gap.
    workspace.run("down");
    workspace.run(NEW_INCARNATION);
    workspace.run(MARK_ALL);
    workspace.run("up --detach");
    assert!(workspace.commit_addition("primary", PAYER, 1) > 1 << 46);
    assert_too_old(&workspace, "replica-0", &format!("PAGE.READ AT {lost_lsn} {PAYER} 0 8"));
    assert_eq!(workspace.read_number("replica-1", PAYER), 1001);
}

#[test]
fn lost_session_cannot_pass_the_gap_by_a_commit_or_a_newer_read() {
    let (workspace, kept_lsn, lost_lsn) = start_transfer_to_lose();
    workspace.run("fault kill replica-*");
    restore_disks(&workspace, "");
    let new_lsn = Lsn(workspace.commit_addition("primary", 5000, 1));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let timeout = std::time::Duration::from_secs(30);
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        let client =
            Client::open(workspace.locate("porthold-data/cluster.toml"), options).await.unwrap();
        let slices = [Slice::new(PageId(PAYEE), 0, 8)];
        for (token, is_lost) in [(Lsn(lost_lsn), true), (Lsn(kept_lsn), false)] {
            let sessions = [token; 3].map(Session::from_token);
            let mut commit = Commit::new().add_i64(PageId(PAYEE), 0, 1);
            let errors = [
                client.start_query(&sessions[0]).at_latest().read(&slices).await.err(),
                client.start_query(&sessions[1]).at_lsn(new_lsn).read(&slices).await.err(),
                client.commit(&sessions[2], &mut commit).await.err(),
            ];
            for (error, session) in errors.iter().zip(&sessions) {
                assert_eq!(matches!(error, Some(Error::TooOld { .. })), is_lost, "{errors:?}");
                assert_eq!(session.get_token() == token, is_lost, "{errors:?}");
            }
        }
    });
    assert_eq!(workspace.read_number("primary", PAYEE), 1);
}

#[test]
fn replicas_of_the_lost_history_stop_answering_and_do_not_fail_the_log() {
    let (workspace, _, lost_lsn) = start_transfer_to_lose();
    let read_lost = |name| read_balance(&workspace, name, &format!("AT {lost_lsn}"), PAYEE);
    assert_eq!(["replica-0", "replica-1"].map(|name| retry_until_ok(|| read_lost(name))), [900; 2]);
    workspace.run("fault kill replica-1");
    restore_disks(&workspace, "--above 1000000");

    // Without the gap, this commit would have about the LSN of the lost one.
    let lsn = workspace.commit_addition("primary", PAYEE, 5);
    assert!((1_000_001..1_001_000).contains(&lsn), "lsn={lsn}");
    wait_until(|| read_lost("replica-0").is_err());
    workspace.run("fault kill replica-0");
    workspace.run("fault start");
    for name in ["primary", "replica-0", "replica-1"] {
        assert_too_old(&workspace, name, &format!("PAGE.READ AT {lost_lsn} {PAYEE} 0 8"));
        assert_eq!(workspace.read_number(name, PAYEE), 5);
    }
    assert!(LOG_NODES.split(' ').all(|name| workspace.get_node(name)["state"] != "failed"));
}

#[test]
fn refuses_bad_input_and_then_marks_no_directory() {
    let workspace = Workspace::start_cluster("--replicas 0");
    workspace.commit_addition("primary", PAYER, 1000);
    workspace.assert_refused(MARK_ALL, "is in use by another process");
    workspace.run("down");
    let paths = ["log-0", "log-1", "log-2"]
        .map(|name| workspace.locate(&format!("porthold-data/{name}/data/manifest")));
    let read_manifests = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let expected = read_manifests();
    workspace.assert_refused(MARK_ALL, "run `porthold new-incarnation` first");
    workspace.assert_refused(&format!("{NEW_INCARNATION} --above 1"), "--above must be from");
    workspace.assert_refused(&format!("{NEW_INCARNATION} --above 9007199254740992"), "2^53");
    assert_eq!(read_manifests(), expected);
    workspace.run(&format!("{NEW_INCARNATION} --above 1000000"));
    // That command marks only the disk of log-0.
    assert_eq!(read_manifests()[1..], expected[1..]);
    let expected = read_manifests();
    workspace.assert_refused(&format!("{NEW_INCARNATION} --above 1000000"), "would repeat LSNs");
    for (arguments, message) in [
        ("missing", "is not a node's directory"),
        ("porthold-data", "is not a node's directory"),
        ("porthold-data/primary", "primary/data"),
        ("porthold-data/page-0", "page-0/data"),
        ("--cluster missing.toml", "cannot read missing.toml"),
    ] {
        workspace.assert_refused(&format!("{MARK_ALL} {arguments}"), message);
    }
    fs::write(workspace.locate("porthold-data/log-2/data/0000000001.segment"), b"").unwrap();
    workspace.assert_refused(MARK_ALL, "is damaged or incomplete");
    assert_eq!(read_manifests(), expected);
}

#[test]
fn each_restore_needs_a_new_incarnation_and_refuses_callers_of_the_last() {
    let workspace = Workspace::start_cluster("--replicas 0");
    workspace.commit_addition("primary", PAYER, 1000);
    workspace.run("down");
    let path = workspace.locate("porthold-data/cluster.toml");
    let old_path = workspace.locate("porthold-data/old.toml");
    fs::write(&path, format!("# A comment\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    fs::copy(&path, &old_path).unwrap();
    workspace.run(NEW_INCARNATION);
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.starts_with("# A comment\n"), "{text}");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    // Each machine marks its own disk, and an interrupted command can be repeated.
    for name in ["log-0", "log-1", "log-2", "log-0"] {
        workspace.run(&format!("mark-restored porthold-data/{name}"));
    }
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
    workspace.run("up --detach");
    assert_eq!(workspace.read_number("primary", PAYER), 1000);

    let old = ClusterConfig::load(&old_path).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let timeout = std::time::Duration::from_secs(2);
        let client = Client::open(&old_path, ClientOptions { timeout, ..Default::default() }).await;
        let mut errors = vec![client.unwrap_err().to_string()];
        let transport = Transport::new(Credentials::load_for_client(&old, &old_path).unwrap());
        let [log, page, primary] =
            ["log-0", "page-0", "primary"].map(|name| old.find_node(name).unwrap());
        for (address, service_id) in [
            (&log.address, FramedServiceId::PageReads),
            (&page.address, FramedServiceId::PageReads),
            (&primary.admin_address, FramedServiceId::Relay),
        ] {
            let connection =
                transport.connect_framed(address, old.get_identity(), service_id).await;
            errors.push(connection.map(drop).unwrap_err().to_string());
        }
        let (identity, credentials) = (old.get_identity(), transport.credentials());
        let status =
            call_admin::<ProcessStatus>(identity, log, credentials, "/status", None, timeout);
        errors.push(status.await.unwrap_err().to_string());
        assert!(errors.iter().all(|error| error.contains("incarnation=1-")), "{errors:#?}");
    });
    workspace.run("down");
    workspace.assert_refused(MARK_ALL, "is not later");
}
