"""Checks what SQL clients see through `node=`, while they and the nodes are killed and paused.

Each round applies every fault once. ROUND_COUNT and SEED in the environment give a longer run.
"""

# cores: 4

import collections
import json
import multiprocessing
import os
import random
import signal
import threading
import time
import traceback
from pathlib import Path

import cluster
import sqlite_support
from sql_history_check import find_violations
from sql_history_clients import SCHEMA, Client

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "1"))
SEED = int(os.environ.get("SEED", "1"))
TIMEOUT_S = 90
# Longer than the silence after which a writer loses the lock, and a primary its role.
PAUSE_S = 2.8
# The `role` of each process on a compute, and whether it writes.
ROLES = (("primary", True), ("primary", True), ("primary", False), ("replica", False))
THREAD_COUNT = 2
PROCESSES = multiprocessing.get_context("fork")


class Workload:
    """Client processes on every compute, each forked while the parent has a connection open."""

    def __init__(self, nodes):
        self.nodes = nodes
        self.generator = random.Random(SEED)
        self.record_path = Path(nodes.directory, "events")
        self.record_path.touch()
        self.recent_ids = PROCESSES.RawArray("q", 4)
        self.stop_flag = PROCESSES.RawValue("b")
        self.slots = [(name, *role) for name in nodes.computes for role in ROLES]
        self.processes = [self.start_process(*slot) for slot in self.slots]

    def start_process(self, name, role, is_writer):
        uri = f"file:bank?vfs=porthold&cluster={self.nodes.file}&node={name}&role={role}&timeout_ms=5000"
        seeds = [self.generator.getrandbits(60) for _ in range(THREAD_COUNT)]
        arguments = (uri, is_writer, seeds)
        process = PROCESSES.Process(target=self.run_clients, args=arguments, daemon=True)
        process.start()
        return process

    def run_clients(self, uri, is_writer, seeds):
        def run_client(seed):
            try:
                client = Client(uri, is_writer, self.record_path, self.recent_ids, seed)
                client.run_until(lambda: self.stop_flag.value)
            except Exception:
                traceback.print_exc()
                os._exit(1)

        threads = [threading.Thread(target=run_client, args=(seed,)) for seed in seeds]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def wait_for_progress(self):
        """Returns once every writer has committed again, and every reader has read."""
        waiting_pids = {process.pid for process in self.processes}
        start_time = time.monotonic()
        with self.record_path.open() as record:
            record.seek(0, os.SEEK_END)
            while waiting_pids:
                exit_codes = {process.exitcode for process in self.processes}
                assert exit_codes == {None}, f"a client has ended: {exit_codes=}"
                assert time.monotonic() < start_time + TIMEOUT_S, f"no progress in {waiting_pids=}"
                time.sleep(0.1)
                for event in parse_events(record.read()):
                    is_read = event["kind"] == "snapshot" and not event["is_writer"]
                    if is_read or event.get("outcome") == "committed":
                        waiting_pids.discard(event["pid"])

    def stop_clients(self):
        self.stop_flag.value = True
        for process in self.processes:
            process.join(TIMEOUT_S)
            assert process.exitcode == 0, f"pid={process.pid} has exitcode={process.exitcode}"

    def sample_indexes(self):
        return self.generator.sample(range(len(self.processes)), len(self.processes) // 2)

    def kill_clients(self):
        for index in self.sample_indexes():
            self.processes[index].kill()
            self.processes[index].join()
            self.processes[index] = self.start_process(*self.slots[index])

    def pause_clients(self):
        processes = [self.processes[index] for index in self.sample_indexes()]
        for process in processes:
            os.kill(process.pid, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        for process in processes:
            os.kill(process.pid, signal.SIGCONT)

    def find_primary(self):
        deadline = time.monotonic() + TIMEOUT_S
        while (name := self.nodes.find_primary()) is None:
            assert time.monotonic() < deadline, "no primary"
        return name

    def choose_replica(self):
        primary = self.find_primary()
        return self.generator.choice([name for name in self.nodes.computes if name != primary])

    def restart_nodes(self, names):
        for name in names:
            self.nodes.kill_node(name)
        time.sleep(0.3)
        for name in names:
            self.nodes.start_node(name)

    def pause_nodes(self, names):
        with sqlite_support.pause_nodes(self.nodes, names):
            time.sleep(PAUSE_S)

    def kill_primary(self):
        self.restart_nodes([self.find_primary()])

    def pause_primary(self):
        self.pause_nodes([self.find_primary()])

    def promote_replica(self):
        self.nodes.check_command("promote", self.choose_replica())

    def kill_replica(self):
        self.restart_nodes([self.choose_replica()])

    def pause_replica(self):
        self.pause_nodes([self.choose_replica()])

    def kill_log_leader(self):
        self.restart_nodes([self.nodes.find_log_leader() or self.nodes.logs[0]])

    def lose_pending_commits(self):
        """The paused log never gets the commits that the next transactions build on."""
        primary = self.find_primary()
        for name in self.nodes.logs:
            self.nodes.signal_node(name, signal.SIGSTOP)
        time.sleep(0.3)
        self.restart_nodes([primary, *self.nodes.logs])

    def run_round(self):
        faults = [
            self.kill_clients,
            self.pause_clients,
            self.kill_primary,
            self.pause_primary,
            self.promote_replica,
            self.kill_replica,
            self.pause_replica,
            self.kill_log_leader,
            self.lose_pending_commits,
            self.lose_pending_commits,
        ]
        self.generator.shuffle(faults)
        for apply_fault in faults:
            print(f"{time.monotonic():.3f} {apply_fault.__name__}", flush=True)
            apply_fault()
            self.wait_for_progress()


def parse_events(text):
    """Skips a line that a kill or a concurrent read has cut."""
    lines = (line for line in text.split("\n") if line.count("{") == 1)
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def read_final_state(nodes, name):
    parameters = f"node={name}&consistency=latest&timeout_ms=60000"
    connection = sqlite_support.connect_database(nodes.file, parameters)
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    ledger = connection.execute("SELECT * FROM ledger ORDER BY sequence").fetchall()
    rows = connection.execute("SELECT balance FROM accounts ORDER BY id")
    return ledger, [balance for (balance,) in rows]


def main():
    options = ("--replicas", 2, "--candidates", 2, "--cache-size", "16MiB")
    with cluster.Cluster(*options, all_candidates=True) as nodes:
        nodes.create()
        parameters = "node=primary&role=primary&timeout_ms=60000"
        connection = sqlite_support.connect_database(nodes.file, parameters)
        connection.executescript(SCHEMA)
        workload = Workload(nodes)
        workload.wait_for_progress()
        for _ in range(0 if sqlite_support.IS_CONTROL else ROUND_COUNT):
            workload.run_round()
        workload.stop_clients()
        events = parse_events(workload.record_path.read_text())
        states = [read_final_state(nodes, name) for name in nodes.computes]
    assert all(state == states[0] for state in states), "the computes' databases differ"
    violations = find_violations(events, *states[0])
    for promise, evidence in dict(violations).items():
        print(f"{promise}: {evidence}")
    errors = [event for event in events if event["kind"] == "error"]
    print("errors:", dict(collections.Counter(event["code"] for event in errors)))
    lost_base_count = sum("did not become durable" in (event["reason"] or "") for event in errors)
    violation_counts = dict(collections.Counter(promise for promise, _ in violations))
    print(f"{violation_counts=} commit_count={len(states[0][0])} {lost_base_count=}")
    return int(bool(violations))


sqlite_support.run_main(main)
