"""Runs one table of cases for sessions against every interface: RESP, PRIMARY, Rust, C, SQLite and Django.

A row is an event in the cluster, or `(user, compute, request, expected result)`. Each interface has its own account
and its own session for each user. `WAITS` expects an error that may be retried, since any balance would be too old.
Every other request is repeated until it has a final result. Replay is 50 ms late, so a replica is always behind.
"""
# cores: 4

import os
import re
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import porthold
import support
from cluster import Cluster, wait_until
from restore_support import start_cluster
from session_interfaces import INTERFACES, SCHEMA, Session, create_views

__all__ = ["create_views"]

TIMEOUT_S = 1
OPTIONS = ["--replicas", 3, "--candidates", 1, "--shards", 1, "--cache-size", "16MiB"]
OPTIONS += ["--log-stream-delay", "50ms", "--set", "max_staleness=10min"]
CANDIDATE, NEAR, FAR = "replica-0", "replica-1", "replica-2"
OK, CONFLICT, TOO_OLD, WAITS = "OK", "CONFLICT", "TOOOLD", "WAITS"


class Deployment:
    """The cluster, and the applications that run beside its computes."""

    def __init__(self):
        self.nodes = Cluster(*OPTIONS).create()
        self.backup = f"{tempfile.mkdtemp()}/backup"
        self.applications = {}
        connection = porthold.connect("bank", self.nodes.file, node="primary", timeout=60)
        rows = ", ".join(f"({account}, 0)" for account in range(len(INTERFACES)))
        connection.executescript(f"{SCHEMA} INSERT INTO bank_account VALUES {rows};")
        connection.close()

    def get_application(self, account, node):
        if (account, node) not in self.applications:
            self.applications[account, node] = INTERFACES[account](self.nodes, node, account)
        return self.applications[account, node]

    def pause_replay(self):
        self.nodes.check_command("fault", "lag", FAR)

    def resume_replay(self):
        self.nodes.check_command("fault", "lag", "--bytes", "0B")

    def restart_replica(self):
        self.nodes.kill_node(FAR)
        start_cluster(self.nodes, [FAR])

    def kill_primary(self):
        self.nodes.kill_node("primary")
        assert wait_until(lambda: self.nodes.find_primary() == CANDIDATE, 60) is not None

    def restart_primary(self):
        start_cluster(self.nodes, ["primary"])

    def copy_disks(self):
        support.kill_nodes(self.nodes, self.nodes.nodes)
        support.copy_directories(self.nodes, self.nodes.nodes, ".", "backup")
        start_cluster(self.nodes, self.nodes.nodes)

    def restore_disks(self):
        support.kill_nodes(self.nodes, self.nodes.nodes)
        support.copy_directories(self.nodes, self.nodes.nodes, "backup", ".")
        support.mark_restored(self.nodes)
        start_cluster(self.nodes, self.nodes.nodes)
        self.applications.clear()

    def export_backup(self):
        assert wait_until(self.nodes.find_primary, 60) is not None
        self.nodes.check_command("export", self.backup)

    def import_backup(self):
        self.nodes.destroy()
        self.nodes = Cluster(*OPTIONS).create()
        self.nodes.check_command("import", self.backup)
        self.applications.clear()


def list_lost_token_rows(lose_commits, balance):
    """Five users see a payment that `lose_commits` then drops, and each must be told. The sixth is new."""
    users = [f"{lose_commits.__name__}-{index}" for index in range(6)]
    return [
        (users[0], NEAR, f"pay lost-{balance} 900", OK),
        *[(user, NEAR, "latest", balance + 900) for user in users[1:5]],
        lose_commits,
        (users[0], FAR, "read", TOO_OLD),
        (users[1], FAR, "latest", TOO_OLD),
        (users[2], NEAR, f"pay refused-{balance} 5", TOO_OLD),
        (users[3], NEAR, f"resume settled-{balance} 0; read", TOO_OLD),
        (users[4], NEAR, f"resume overdraft-{balance} -99999; read", TOO_OLD),
        (users[5], FAR, "latest", balance),
    ]


CASES = {
    "a session sees its own commit": [
        ("alice", NEAR, "read", 0),
        ("alice", NEAR, "pay first 100; read", 100),
        ("alice", NEAR, "pay second 10", OK),
        ("alice", FAR, "read", 110),
    ],
    "a lagging replica waits for a session's commit": [
        Deployment.pause_replay,
        ("alice", NEAR, "pay third -100", OK),
        ("stranger", FAR, "read", 110),
        ("alice", FAR, "read", WAITS),
    ],
    "and for what it has read": [
        ("bob", NEAR, "latest", 10),
        ("bob", FAR, "read", WAITS),
    ],
    "and for the state that made its commit conflict": [
        ("carol", NEAR, "pay overdraft -50", CONFLICT),
        ("carol", FAR, "read", WAITS),
    ],
    "and for a commit that it has only resent": [
        ("dave", NEAR, "resume third -100", OK),
        ("dave", FAR, "read", WAITS),
    ],
    "and for every commit in a latest read": [
        ("stranger", FAR, "latest", WAITS),
        Deployment.resume_replay,
        *[(user, FAR, "read", 10) for user in ("alice", "bob", "carol", "dave")],
    ],
    "a session continues on a restarted replica": [
        ("alice", NEAR, "pay fourth 10", OK),
        Deployment.restart_replica,
        ("alice", FAR, "read", 20),
    ],
    "a session continues through a failover, and a resend applies once": [
        ("alice", NEAR, "pay fifth 10", OK),
        Deployment.kill_primary,
        ("alice", NEAR, "resume fifth 10; read", 30),
        ("alice", NEAR, "pay sixth 10", OK),
        ("alice", FAR, "read", 40),
        Deployment.restart_primary,
        ("alice", "primary", "read", 40),
    ],
    "a restore refuses only the tokens that it has lost": [
        Deployment.copy_disks,
        *list_lost_token_rows(Deployment.restore_disks, 40),
        ("alice", FAR, "read", 40),
        ("alice", NEAR, "pay seventh 10; read", 50),
    ],
    "an import refuses the tokens that it has lost": [
        Deployment.export_backup,
        *list_lost_token_rows(Deployment.import_backup, 50),
    ],
}


def send_until_final(application, session, words, is_repeated):
    """Returns the balance or the kind of result, with the text of the reply."""
    deadline = time.monotonic() + 60
    while True:
        text = application.send_request(session, *words)
        if match := re.search(rf"^\d+$|^{OK}$|^{CONFLICT}|{TOO_OLD}", text):
            return int(text) if text.isdigit() else match[0], text
        if not is_repeated or time.monotonic() > deadline:
            return WAITS, text
        time.sleep(0.05)


def check_row(deployment, account, session, row):
    """Returns a description of a wrong result, or None. `TOOOLD` ends a row, as it ends a session."""
    _, node, requests, expected = row
    application = deployment.get_application(account, node)
    for request in requests.split("; "):
        kind, *payment = request.split()
        words = [kind, f"{payment[0]}-{account}", int(payment[1])] if payment else [kind]
        result, text = send_until_final(application, session, words, expected != WAITS)
        if result == TOO_OLD:
            break
    return None if result == expected else f"interface={INTERFACES[account].__name__} {row=} actual={text!r}"


def check_case(deployment, sessions, rows):
    """Returns the wrong results of the first row that has any."""
    with ThreadPoolExecutor(len(INTERFACES)) as pool:
        for row in rows:
            if callable(row):
                row(deployment)
                continue
            accounts = range(len(INTERFACES))
            checks = [pool.submit(check_row, deployment, it, sessions[row[0], it], row) for it in accounts]
            if failures := [failure for check in checks if (failure := check.result())]:
                return failures
    return []


def main():
    deployment, sessions = Deployment(), defaultdict(Session)
    for name, rows in CASES.items():
        if failures := check_case(deployment, sessions, rows):
            support.exit_with_result(False, "\n".join([f"case={name!r}", *failures]))
    deployment.nodes.destroy()
    print(f"case_count={len(CASES)} interface_count={len(INTERFACES)}")


if __name__ == "__main__":
    main()
