//! A first attempt that arrives after its resend was told `CONFLICT` (invariant 13).

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::fixture::{Workspace, retry_until_ok};

const PAYMENT: &str = "TXN.COMMIT payment TIMEOUT 60000 CHECKMIN 7 0 50 ADD 7 0 -50 ADD 8 0 50";

/// Sends the payment to `name` until it has an outcome, and returns that as text.
fn settle_payment(workspace: &Workspace, name: &str) -> String {
    retry_until_ok(|| match workspace.call(name, PAYMENT) {
        Ok(lsn) => Ok(lsn.to_string()),
        Err(error) if error.starts_with("CONFLICT") => Ok(error),
        Err(error) => Err(error),
    })
}

/// Returns the conflict of the payment, and then deposits the missing money.
fn deposit_after_conflict(workspace: &Workspace) -> String {
    let conflict = settle_payment(workspace, "primary");
    assert!(conflict.starts_with("CONFLICT operation=0 "), "{conflict}");
    workspace.commit_addition("primary", 7, 50);
    conflict
}

fn read_balances(workspace: &Workspace, name: &str) -> [i64; 2] {
    [7, 8].map(|page| workspace.read_number(name, page))
}

#[test]
fn gives_the_conflict_to_a_first_attempt_that_was_pipelined_behind_a_miss() {
    let workspace = Workspace::start_cluster("--replicas 0");
    assert_eq!(read_balances(&workspace, "primary"), [0, 0]);
    workspace.run("fault pause page-*");
    let mut stream = TcpStream::connect(workspace.get_address("primary", "address")).unwrap();
    write!(stream, "PAGE.READ TIMEOUT 60000 9000 0 8\r\n{PAYMENT}\r\nQUIT\r\n").unwrap();
    let conflict = deposit_after_conflict(&workspace);
    workspace.run("fault resume");

    let lines = Vec::from_iter(BufReader::new(stream).lines().map(Result::unwrap));
    assert_eq!(lines[lines.len() - 2..], [format!("-{conflict}"), "+OK".into()]);
    assert_eq!(read_balances(&workspace, "primary"), [50, 0]);
}

#[test]
fn keeps_a_conflict_across_failover_and_a_restart_of_every_node() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let conflict = deposit_after_conflict(&workspace);
    workspace.run("fault kill primary");
    workspace.run("promote replica-0");
    assert_eq!(settle_payment(&workspace, "replica-0"), conflict);

    workspace.run("fault restart * --cold");
    workspace.wait_until_running("");
    workspace.run("promote primary");
    assert_eq!(settle_payment(&workspace, "primary"), conflict);
    assert_eq!(read_balances(&workspace, "primary"), [50, 0]);
}
