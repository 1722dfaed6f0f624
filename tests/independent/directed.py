"""Directed checks of restores, log restarts, backups, clock steps, interrupts and status.

They run on real processes. Exits 1 on a violation. The clock checks need libfaketime.
"""

import argparse
import itertools
import multiprocessing
import random
import signal
import sqlite3
import sys
import tempfile
import threading
import time
import traceback
import uuid
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

from deployment import LOG_NAMES, Deployment, wait_until
from forgotten_ids import commit_filler, create_uuid_v7
from history import Verdict
from sqlite_payments import open_database, query_value

HOUR_SECONDS = 3600
# After this many commits, only the log's archive has an earlier outcome.
ARCHIVING_COMMIT_COUNT = 6_500_000
SERVICE_NAMES = *LOG_NAMES, "page-0", "page-1"


class Context(ExitStack):
    """The deployments and the verdict of one check."""

    def __init__(self, binary):
        super().__init__()
        self.binary, self.verdict = binary, Verdict()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))

    def start_deployment(self, options="", binary=None, has_fake_clocks=False):
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        deployment = Deployment(binary or self.binary, directory, options.split(), has_fake_clocks)
        self.enter_context(closing(deployment))
        deployment.start_nodes(options=["--create"])
        deployment.wait_until_ready()
        return deployment

    def copy_by_backup(self, source, *export_options):
        path = source.directory / f"{uuid.uuid4()}.backup"
        source.run_command("export", path, *export_options)
        target = self.start_deployment()
        target.run_command("import", path)
        return target

    def open_sqlite(self, deployment, parameters):
        library = str(Path(self.binary).with_name("libporthold_sqlite"))
        options = SimpleNamespace(sqlite_library=library, cluster_file=deployment.cluster_file)
        return open_database(options, parameters)

    def require_value(self, promise, actual, *expected):
        self.verdict.require(promise, actual in expected, f"{actual=} {expected=}")


def commit_each_id_kind(deployment, prefix):
    """Adds 300 to page 1, and returns each commit's words and outcome by the kind of its id."""
    lsn = deployment.settle_commit(f"{prefix}-first", "ADD", 9, 0, 1)
    outcomes = {}
    for outcome, check in ("success", ()), ("conflict", ("CHECKMIN", 9, 0, 10**9)):
        ids = {
            "undated": [f"{prefix}-{outcome}"],
            "UUIDv7": [create_uuid_v7()],
            "SINCE": [f"{prefix}-since-{outcome}", "SINCE", lsn],
        }
        for kind, id_words in ids.items():
            words = *id_words, *check, "ADD", 1, 0, 100
            outcomes[f"{prefix} {kind} {outcome}"] = words, deployment.settle_commit(*words)
    return outcomes


def require_outcomes(context, label, deployment, outcomes, name="primary"):
    """Resends `outcomes` while their failed checks would pass."""
    deployment.settle_commit(create_uuid_v7(), "ADD", 9, 0, 10**9, name=name)
    for kind, (words, outcome) in outcomes.items():
        reply = deployment.settle_commit(*words, name=name)
        context.require_value(f"{kind} {label}", reply, outcome)
    deployment.settle_commit(create_uuid_v7(), "ADD", 9, 0, -(10**9), name=name)


def check_unissued_lsns(context):
    deployment = context.start_deployment()
    commit = deployment.settle_commit
    lsn = commit("deposit", "ADD", 3, 0, 100)
    for unissued in lsn + 100_000, 1_800_000_000, 2**63 - 1, 2**64 - 1:
        reply = commit(f"since-{unissued}", "SINCE", unissued, "ADD", 3, 0, 1)
        context.require_value("an unissued SINCE is refused", reply, "ERR")
        reply = commit(f"check-{unissued}", "CHECKLSN", 3, unissued, "ADD", 3, 0, 1)
        context.require_value("an unissued CHECKLSN is refused", reply, "ERR")
    context.require_value("a refusal changes nothing", deployment.read_balance(3), 100)
    reply = commit("check-1800000000", "SINCE", lsn, "CHECKLSN", 3, lsn, "ADD", 4, 0, 1)
    context.require_value("a refusal is no outcome", type(reply), int)
    deployment.run_command("fault", "isolate", "primary")
    deployment.run_command("promote", "replica-0")
    lsn = commit("newer", "ADD", 3, 0, 1, name="replica-0")
    for words in ("SINCE", lsn, "TIMEOUT", 500), ("TIMEOUT", 500, "CHECKLSN", 3, lsn):
        reply = deployment.send_command("primary", "TXN.COMMIT", words[0], *words, "ADD", 3, 0, 1)
        promise = "a deposed primary does not call a newer LSN invalid"
        context.require_value(promise, reply, "TIMEOUT", "UNKNOWN", "READONLY", "LOADING")


def check_uuid_case(context):
    deployment, commit_id = context.start_deployment(), create_uuid_v7()
    lsn = deployment.settle_commit(commit_id.upper(), "ADD", 1, 0, 1)
    for spelling in commit_id, commit_id.title():
        reply = deployment.settle_commit(spelling, "ADD", 1, 0, 1)
        context.require_value("a UUID's letter case is ignored", reply, lsn)


def check_conflict_during_log_pause(context):
    deployment = context.start_deployment()
    deployment.settle_commit("deposit", "ADD", 1, 0, 1)
    for name in LOG_NAMES:
        deployment.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    words = create_uuid_v7(), "TIMEOUT", 300, "CHECKMIN", 1, 0, 5, "ADD", 1, 0, -5
    reply = deployment.send_command("primary", "TXN.COMMIT", *words)
    context.require_value("a conflict that is not yet durable is UNKNOWN", reply, "UNKNOWN")


def check_disk_restores(context):
    """Restores one copy twice. replica-0 keeps running, and replica-1 keeps its newer files."""
    deployment = context.start_deployment()
    outcomes, lost_lsns = commit_each_id_kind(deployment, "kept"), []
    deployment.kill_nodes()
    deployment.save_disks("copy")
    deployment.start_nodes()
    commit = deployment.settle_commit
    for _ in range(2):
        lost_lsns.append(commit("lost", "ADD", 2, 0, 1000))
        for name in "replica-0", "replica-1":
            assert deployment.read_balance(2, "AT", lost_lsns[-1], name=name) >= 1000
        deployment.kill_nodes(*SERVICE_NAMES, "primary", "replica-1")
        deployment.restore_disks("copy", *SERVICE_NAMES, "primary")
        result = deployment.mark_restored(check=False)
        context.require_value("mark-restored succeeds", result.returncode, 0)
        deployment.processes["replica-0"].send_signal(signal.SIGSTOP)
        deployment.start_nodes(*SERVICE_NAMES, "primary")
        new_lsns = [commit(create_uuid_v7(), "ADD", 2, 0, 1) for _ in range(20)]
        deployment.processes["replica-0"].send_signal(signal.SIGCONT)
        deployment.start_nodes("replica-1")
        for name in "replica-0", "replica-1":
            words = "PAGE.READ", "AT", new_lsns[0], "FORMAT", "I64", 2, 0, 8
            reply = deployment.send_command(name, *words)
            is_exact = isinstance(reply, str) or reply[1][1] == b"1"
            context.verdict.require("an old compute does not misread a new LSN", is_exact, reply)
        for lsn in lost_lsns:
            for words in (
                ("PAGE.READ", "AT", lsn, 2, 0, 8),
                ("PAGE.READ", "MIN", lsn, 2, 0, 8),
                ("TXN.COMMIT", f"since-{lsn}", "SINCE", lsn, "ADD", 3, 0, 1),
                ("TXN.COMMIT", f"check-{lsn}", "CHECKLSN", 4, lsn, "ADD", 3, 0, 1),
            ):
                reply = deployment.send_command("primary", *words)
                context.require_value("a lost LSN is refused", reply, "TOOOLD")
        time.sleep(2)
        states = {deployment.get_statuses()[name]["state"] for name in LOG_NAMES}
        context.require_value("an old compute does not fail the log", states, {"running"})
        require_outcomes(context, "after a restore", deployment, outcomes)
        deployment.restart_nodes("replica-0", "replica-1")
    deployment.rebuild_node("log-0")
    deployment.rebuild_node("page-0")
    deployment.run_command("promote", "replica-0")
    require_outcomes(context, "after a restore and failover", deployment, outcomes, "replica-0")
    context.require_value("only new commits count", deployment.read_balance(2), 20)


def check_log_restarts_while_a_node_is_down(context):
    """Each restarted node is first killed at a random step of its start."""
    deployment = context.start_deployment("--replicas 0")
    deployment.kill_nodes("log-2")
    for balance, names in enumerate([["log-0"], ["log-1"], ["log-0", "log-1"]] * 5, 1):
        for _ in range(3):
            deployment.kill_nodes(*names)
            deployment.start_nodes(*names)
            time.sleep(random.uniform(0, 0.1))
        reply = deployment.settle_commit(create_uuid_v7(), "ADD", 1, 0, 1)
        context.require_value("two current log disks commit", type(reply), int)
        context.require_value("no commit is lost", deployment.read_balance(1, "LATEST"), balance)


def check_old_log_disk_while_a_node_is_down(context):
    deployment = context.start_deployment("--replicas 0")
    record_path = deployment.locate_shared_memory("log-1")

    def has_state(state):
        return deployment.get_statuses()["log-1"]["state"] == state

    cases = itertools.product(["current", "old", "missing"], [False, True])
    for balance, (record_kind, is_interrupted) in enumerate(cases, 1):
        label = f"{record_kind=} {is_interrupted=}"
        deployment.kill_nodes("log-1")
        deployment.save_disks(label, "log-1")
        old_record = record_path.read_bytes()
        deployment.start_nodes("log-1")
        deployment.wait_until_ready("log-1")
        deployment.settle_commit(create_uuid_v7(), "ADD", 1, 0, 1)
        deployment.kill_nodes("log-1")
        deployment.restore_disks(label, "log-1")
        if record_kind == "old":
            record_path.write_bytes(old_record)
        elif record_kind == "missing":
            record_path.unlink()
        if is_interrupted:
            # The node announces its start, and then cannot replace its manifest.
            temporary_path = deployment.directory / "log-1" / "data" / "temporary"
            temporary_path.unlink(missing_ok=True)
            temporary_path.mkdir()
            deployment.start_nodes("log-1")
            assert wait_until(lambda: has_state("failed")), deployment.read_log("log-1")[-1000:]
            deployment.kill_nodes("log-1")
            temporary_path.rmdir()
        deployment.kill_nodes("log-0")
        deployment.start_nodes("log-1")
        is_running = wait_until(lambda: has_state("running"), timeout_seconds=3)
        context.require_value(f"an old disk waits for both nodes: {label}", is_running, False)
        deployment.start_nodes("log-0")
        deployment.wait_until_ready()
        context.require_value("no commit is lost", deployment.read_balance(1, "LATEST"), balance)


def check_backup_ids(context):
    first = context.start_deployment()
    outcomes = commit_each_id_kind(first, "first")
    backup_lsn = first.settle_commit("last", "ADD", 2, 0, 1)
    lost_lsn = first.settle_commit("lost", "ADD", 2, 0, 10)
    second = context.copy_by_backup(first, "--at", backup_lsn)
    require_outcomes(context, "after an import", second, outcomes)
    reply = second.settle_commit("last", "ADD", 2, 0, 1)
    context.require_value("the outcome at the backup's LSN is kept", reply, backup_lsn)
    context.require_value("MIN accepts a kept LSN", second.read_balance(2, "MIN", reply), 1)
    reply = second.send_command("primary", "PAGE.READ", "AT", lost_lsn, 2, 0, 8)
    context.require_value("AT refuses a lost LSN", reply, "TOOOLD")
    reply = second.send_command("primary", "PAGE.READ", "MIN", lost_lsn, 2, 0, 8)
    context.require_value("MIN refuses a lost LSN", reply, "TOOOLD")
    reply = second.read_balance(2, "AT", backup_lsn)
    context.require_value("the backup's LSN keeps its meaning", reply, 1, "TOOOLD")
    second.settle_commit("lost", "ADD", 2, 0, 10)
    context.require_value("a later outcome is not kept", second.read_balance(2), 11)
    outcomes |= commit_each_id_kind(second, "second")
    third = context.copy_by_backup(second)
    for name in LOG_NAMES:
        third.rebuild_node(name)
    third.restart_nodes()
    third.run_command("promote", "replica-0")
    require_outcomes(context, "after two imports and failover", third, outcomes, "replica-0")
    context.require_value("each payment ran once", third.read_balance(1), 600)


def check_import_into_restarted_cluster(context):
    """The target's own log reaches past the source's LSNs, and the backup lacks the empty page."""
    source, target = context.start_deployment(), context.start_deployment()
    lsn = source.settle_commit("deposit", "ADD", 3, 0, 100)
    source.settle_commit("withdrawal", "ADD", 3, 0, -100)
    source.run_command("export", source.directory / "backup")
    while target.get_statuses()["log-0"]["lsn"] <= lsn:
        target.restart_nodes("primary")
    target.run_command("import", source.directory / "backup")
    reply = target.settle_commit("late", "CHECKLSN", 3, lsn, "ADD", 3, 0, -100)
    context.require_value("CHECKLSN misses no change before an import", reply, "CONFLICT", "TOOOLD")


def check_pin_across_clock_steps(context):
    deployment = context.start_deployment("--retention 1s", has_fake_clocks=True)
    lsn = deployment.settle_commit("deposit", "ADD", 1, 0, 100)
    pin = deployment.send_command("primary", "SNAPSHOT.PIN", lsn, 1000 * HOUR_SECONDS)
    assert isinstance(pin, int), pin

    def require_pin(label):
        for _ in range(8):
            deployment.settle_commit(uuid.uuid4(), "ADD", 1, 0, 1, name="replica-0")
            time.sleep(0.4)
        balance = deployment.read_balance(1, "AT", lsn, name="replica-0")
        context.require_value(f"a pin survives {label}", balance, 100)

    deployment.set_clock_offset(8 * HOUR_SECONDS, "replica-0")
    deployment.restart_nodes("replica-0")
    deployment.set_clock_offset(0, "replica-0")
    deployment.run_command("promote", "replica-0")
    require_pin("a corrected clock")
    for offset_hours in 25, -25, 0:
        deployment.set_clock_offset(offset_hours * HOUR_SECONDS)
        require_pin("a step of every clock")
        deployment.restart_nodes()
        deployment.run_command("promote", "replica-0")
        require_pin("a step of every clock and a restart")


def check_ids_across_clock_steps(context):
    deployment = context.start_deployment("--replicas 0 --set log_retention=1s", has_fake_clocks=True)
    deployment.set_clock_offset(8 * HOUR_SECONDS, "primary")
    deployment.restart_nodes("primary")
    outcomes = {}
    for kind, commit_id in ("undated", "order"), ("future", create_uuid_v7(8 * HOUR_SECONDS)):
        words = commit_id, "ADD", 1, 0, 100
        outcomes[kind] = words, deployment.settle_commit(*words)
    deployment.set_clock_offset(0)
    commit_filler(deployment.cluster, range(ARCHIVING_COMMIT_COUNT))
    deployment.set_clock_offset(25 * HOUR_SECONDS)
    deployment.restart_nodes()
    for name in LOG_NAMES:
        deployment.rebuild_node(name)
    deployment.set_clock_offset(0)
    require_outcomes(context, "after clock steps", deployment, outcomes)
    reply = deployment.settle_commit(create_uuid_v7(), "ADD", 2, 0, 1)
    context.require_value("a correct UUIDv7 commits", type(reply), int)


def check_interrupted_scripts(context):
    deployment = context.start_deployment("--replicas 0 --no-primary")
    connection = context.open_sqlite(deployment, "role=primary")
    connection.executescript("CREATE TABLE t (id, balance); INSERT INTO t VALUES (1, 0), (2, 0)")
    transfer = """UPDATE t SET balance = balance - 1 WHERE id = 1;
        WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000)
        SELECT count(*) FROM n; UPDATE t SET balance = balance + 1 WHERE id = 2"""
    for kind, script in ("own", f"SAVEPOINT s; {transfer}; RELEASE s"), ("shared", transfer):
        for delay_us in range(0, 12_000, 40):
            balance = query_value(connection, "SELECT balance FROM t WHERE id = 2")
            timer = threading.Timer(delay_us / 1e6, connection.interrupt)
            timer.start()
            try:
                connection.execute("SELECT porthold_execute(?)", [script]).fetchall()
                amounts = [1]
            except sqlite3.OperationalError as error:
                is_rolled_back = str(error).startswith("porthold:") and "UNKNOWN" not in str(error)
                amounts = [0] if is_rolled_back else [0, 1]
            timer.join()
            is_open = connection.in_transaction
            context.require_value(f"{kind} commit: no transaction stays open", is_open, False)
            connection.rollback()
            balances = connection.execute("SELECT balance FROM t ORDER BY id").fetchall()
            expected = ([(-balance - amount,), (balance + amount,)] for amount in amounts)
            context.require_value(f"{kind} commit: the amount is in {amounts}", balances, *expected)


def check_status_reports(context):
    deployment = context.start_deployment("--shards 2")
    deployment.kill_nodes("primary")
    deployment.run_command("promote", "replica-0")
    names = [name for name, node in deployment.get_statuses().items() if node["role"] == "primary"]
    context.require_value("a dead node is no primary", names, ["replica-0"])
    deployment.kill_nodes(*(name for name, node in deployment.nodes.items() if node.get("shard")))
    time.sleep(8)
    status_code, _ = deployment.fetch_path("replica-1", "/ready")
    context.require_value("a replica is ready while a shard is down", status_code, 200)
    deployment.run_command("fault", "isolate", "replica-1")
    is_unready = wait_until(lambda: deployment.fetch_path("replica-1", "/ready")[0] == 503)
    context.require_value("an isolated replica is not ready", is_unready, True)


def run_check(check, binary):
    with Context(binary) as context:
        try:
            check(context)
        except Exception:
            context.verdict.require("the check finishes", False, traceback.format_exc(-3))
    verdict = context.verdict
    summary = f"checks={len(verdict.coverage)} violated={len(verdict.violations)}"
    print(f"{check.__name__}: {summary}", *verdict.lines, sep="\n  ", flush=True)
    return not verdict.violations


def run_checks(namespace):
    checks = {name: value for name, value in namespace.items() if name.startswith("check_")}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="porthold, with libporthold_sqlite.so beside it")
    parser.add_argument("names", nargs="*", help=f"the default is all of {', '.join(checks)}")
    options = parser.parse_args()
    with ProcessPoolExecutor(max(1, multiprocessing.cpu_count() // 4), max_tasks_per_child=1) as pool:
        names = options.names or checks
        futures = [pool.submit(run_check, checks[name], options.binary) for name in names]
    sys.exit(not all([future.result() for future in futures]))


if __name__ == "__main__":
    run_checks(globals())
