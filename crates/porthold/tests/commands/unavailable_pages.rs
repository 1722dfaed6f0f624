//! Promise P4 on real processes: a read that cannot be answered exactly fails by its deadline.

use crate::fixture::{Workspace, parse_slice, retry_until_ok, wait_until};

/// Changed and then read, so that it is cached.
const CACHED_PAGE: u64 = 100;
/// Changed after the page service stops, and never read before.
const CHANGED_PAGE: u64 = 200;
const UNCHANGED_PAGE: u64 = 300;

/// Reads `page` on the replica at `lsn` or later, with a timeout far below that of the test.
fn read_with_timeout(workspace: &Workspace, page: u64, lsn: u64) -> Result<i64, String> {
    let command = format!("PAGE.READ MIN {lsn} TIMEOUT 300 FORMAT I64 {page} 0 8");
    workspace.call("replica-0", &command).map(|reply| parse_slice(&reply))
}

/// Asserts that the replica itself ends the read, and blames `service`.
#[track_caller]
fn assert_times_out(workspace: &Workspace, page: u64, lsn: u64, service: &str) {
    wait_until(|| {
        let error = read_with_timeout(workspace, page, lsn).unwrap_err();
        error.starts_with(&format!("TIMEOUT waiting_on={service}"))
    });
}

/// Starts a cluster whose page service has 1 in both changed pages, and the log 11. Returns the LSN
/// of the last commit too.
fn start_lagging_cluster(options: &str) -> (Workspace, u64) {
    let workspace = Workspace::start_cluster(&format!("--replicas 1 {options}"));
    workspace.commit_addition("primary", CHANGED_PAGE, 1);
    let lsn = workspace.commit_addition("primary", CACHED_PAGE, 1);
    assert_eq!(workspace.read_number("replica-0", CACHED_PAGE), 1);
    wait_until(|| ["page-0", "page-1"].iter().all(|name| workspace.get_lsn(name) >= lsn));
    workspace.run("fault lag");
    workspace.commit_addition("primary", CHANGED_PAGE, 10);
    let lsn = workspace.commit_addition("primary", CACHED_PAGE, 10);
    assert_eq!(workspace.read_number("replica-0", CACHED_PAGE), 11);
    (workspace, lsn)
}

#[test]
fn miss_fails_while_the_page_service_is_down() {
    for roll_forward in [true, false] {
        let (workspace, lsn) = start_lagging_cluster(&format!("--set roll_forward={roll_forward}"));
        for action in ["pause", "kill"] {
            workspace.run(&format!("fault {action} page-*"));
            assert_times_out(&workspace, CHANGED_PAGE, lsn, "page");
            assert_times_out(&workspace, UNCHANGED_PAGE, lsn, "page");
            assert_eq!(retry_until_ok(|| read_with_timeout(&workspace, CACHED_PAGE, lsn)), 11);
        }
        workspace.run("fault start");
        assert_eq!(workspace.read_number("replica-0", CHANGED_PAGE), 11);
    }
}

#[test]
fn changed_page_fails_while_the_page_service_is_behind_and_no_records_apply() {
    for options in ["--set roll_forward=false", "--set log_page_reads=false"] {
        let (workspace, lsn) = start_lagging_cluster(options);
        if options.contains("roll_forward") {
            assert_times_out(&workspace, CHANGED_PAGE, lsn, "page");
        }
        // The restart empties the log tail, and leaves an outdated copy in shared memory.
        workspace.run("fault kill replica-0");
        let lsn = workspace.commit_addition("primary", CACHED_PAGE, 100);
        workspace.run("fault start replica-0");
        assert_eq!(retry_until_ok(|| read_with_timeout(&workspace, UNCHANGED_PAGE, lsn)), 0);
        assert_times_out(&workspace, CHANGED_PAGE, lsn, "page");
        assert_times_out(&workspace, CACHED_PAGE, lsn, "page");

        workspace.run("fault lag --bytes 0B");
        assert_eq!(workspace.read_number("replica-0", CHANGED_PAGE), 11);
        assert_eq!(workspace.read_number("replica-0", CACHED_PAGE), 111);
    }
}

#[test]
fn timeout_names_the_refusal_of_a_stopped_service_and_reports_no_lag() {
    let (workspace, lsn) = start_lagging_cluster("--set max_staleness=1h");
    let latest_read = format!("PAGE.READ TIMEOUT 300 {CACHED_PAGE} 0 8");
    let miss = format!("PAGE.READ MIN {lsn} TIMEOUT 300 {CHANGED_PAGE} 0 8");
    for (service, command) in [("page", miss), ("log", latest_read)] {
        workspace.run(&format!("fault kill {service}-*"));
        retry_until_ok(|| {
            let error = workspace.call("replica-0", &command).unwrap_err();
            let has_cause = error.starts_with(&format!("TIMEOUT waiting_on={service}"))
                && error.contains("last_refusal=")
                && error.contains("Connection refused")
                && error.contains("cause=no-reply");
            if has_cause { Ok(()) } else { Err(error) }
        });
    }
}

#[test]
fn roll_forward_fails_while_the_log_is_down() {
    let (workspace, lsn) = start_lagging_cluster("--set max_staleness=1h");
    workspace.run("fault restart replica-0 --cold");
    assert_eq!(workspace.read_number("replica-0", CACHED_PAGE), 11);
    workspace.run("fault kill log-*");
    // Prewarm may have loaded the page while the log was up.
    workspace.run("fault wipe-cache replica-0");
    assert_times_out(&workspace, CHANGED_PAGE, lsn, "log");
    workspace.run("fault start");
    assert_eq!(workspace.read_number("replica-0", CHANGED_PAGE), 11);
}
