"""Checks a fleet with two levels of relays and three shards under random, overlapping faults, and
then across a restore of every directory. Exits 1 on a violation, a leak or an unexercised path.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from client import Cluster
from history import SETTLE_TIMEOUT_SECONDS

SCRIPT_DIRECTORY = Path(__file__).parent
CLUSTER_OPTIONS = (
    "--replicas 20 --candidates 2 --shards 3 --cache-size 16MiB --log-memory 4MiB "
    "--retention 3s --set max_staleness=2s --set log_retention=10s"
).split()
RECORDER_OPTIONS = (
    "--first-page 100 --page-count 50000 --pin-seconds 12 --filler-pages-per-second 400"
).split()
UNDO_ACTIONS = {"kill": "start", "pause": "resume", "isolate": "heal"}
# Each must rise during the faults.
REQUIRED_COUNTERS = [
    "relay_received_bytes_total at level 1",
    "relay_received_bytes_total at level 2",
    "relay_switches_total",
    "relay_direct_status_reads_total",
    "log_shard_split_bytes_total",
    "rebuilds_total",
    "cache_fetch_loads_total",
    "cache_shared_misses_total",
    "cache_fragment_loads_total",
    "cache_fragment_loads_total under lag",
    "cache_page_sets_total under lag",
    "promotions_total",
    "recoveries by restart record",
]
ROLL_FORWARD_COUNTERS = ["cache_tail_loads_total", "cache_log_loads_total"]
# Each must return to 0, on every node that has it, once the clients have left.
IDLE_GAUGES = """
    cache_fetches_in_flight cache_fetches_waiting cache_loads_in_progress cache_waiting_misses
    commit_bytes_in_flight fetches_lsn_waiters log_page_read_in_flight log_page_read_queued
    log_page_reads_lsn_waiters overlay_pages page_client_in_flight page_client_queued
    port_shared_buffer_bytes port_shared_waiting_bytes
""".split()


def fetch_status(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://{node['admin_address']}/status", timeout=1))


class Fleet:
    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.statuses, self.counters, self.fault_counts = {}, Counter(), Counter()
        self.is_lagging, self.is_stopping = False, threading.Event()

    def run_command(self, name, *arguments, check=True):
        command = [self.binary, name, "--dir", self.directory, *arguments]
        errors = None if check else subprocess.DEVNULL
        return subprocess.run(command, check=check, stdout=subprocess.DEVNULL, stderr=errors)

    def start(self, *arguments):
        self.run_command("up", "--detach", *CLUSTER_OPTIONS, *arguments)
        self.nodes = Cluster(self.directory / "cluster.toml").config["node"]

    def list_names(self, *roles):
        return [node["name"] for node in self.nodes if node["role"] in roles]

    def apply_fault(self, target_kind, action, *arguments):
        """Another thread's fault, or the failure budget, can make the command refuse."""
        is_refused = self.run_command("fault", action, *arguments, check=False).returncode
        self.fault_counts["refused" if is_refused else f"{action} {target_kind}"] += 1
        print(f"{time.monotonic():.2f}", action, *arguments, is_refused, file=self.fault_file)

    def poll_node(self, node):
        """Adds up the node's counters across restarts."""
        name = node["name"]
        while not self.is_stopping.wait(0.5):
            with suppress(OSError):
                was_lagging, status = self.is_lagging, fetch_status(node)
                previous = self.statuses.get(name, {}).get("metrics", {})
                metrics, is_lagging = status["metrics"], was_lagging and self.is_lagging
                self.statuses[name] = status
                for key in (key for key in metrics if key.endswith("_total")):
                    difference = metrics[key] - previous.get(key, 0)
                    increase = int(metrics[key] if difference < 0 else difference)
                    self.counters[key] += increase
                    self.counters[f"{key} at level {metrics.get('relay_level', 0):.0f}"] += increase
                    self.counters[f"{key} under lag"] += increase * is_lagging

    def find_leaks(self):
        """Returns each of `IDLE_GAUGES` that stays above 0 on a node, or that no node reports."""
        deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
        leaks = dict.fromkeys(IDLE_GAUGES, "not reported")
        for node in self.nodes:
            gauges = {"status": "no reply"}
            while True:
                with suppress(OSError):
                    metrics = fetch_status(node)["metrics"]
                    gauges = {key: metrics[key] for key in IDLE_GAUGES if key in metrics}
                if not any(gauges.values()) or time.monotonic() > deadline:
                    break
                time.sleep(0.1)
            leaks = {key: value for key, value in leaks.items() if key not in gauges}
            leaks |= {f"{key} on {node['name']}": value for key, value in gauges.items() if value}
        return leaks

    def find_names(self, is_selected):
        return sorted(name for name, status in self.statuses.copy().items() if is_selected(status))

    def interrupt_node(self, generator, target_kind, name, can_wipe=False):
        action = generator.choice([*UNDO_ACTIONS, *["kill"] * can_wipe])
        self.apply_fault(target_kind, action, name)
        if action == "kill" and can_wipe and generator.random() < 0.6:
            self.apply_fault(target_kind, "wipe-disk", name)
        self.is_stopping.wait(generator.choice([0.1, 0.5, 1.5, 3]))
        is_cold = action == "kill" and not can_wipe and generator.random() < 0.5
        self.run_command("fault", UNDO_ACTIONS[action], name, *["--cold"] * is_cold, check=False)

    def interrupt_relay(self, generator, level):
        def is_relay(status):
            metrics = status["metrics"]
            return metrics.get("relay_children") and metrics["relay_level"] == level

        if names := self.find_names(is_relay):
            self.interrupt_node(generator, f"level {level} relay", generator.choice(names))

    def interrupt_primary(self, generator):
        if names := self.find_names(lambda status: status["role"] == "primary"):
            self.interrupt_node(generator, "primary", generator.choice(names))

    def interrupt_service(self, generator, role):
        self.interrupt_node(generator, role, generator.choice(self.list_names(role)), can_wipe=True)

    def restart_beside_down_log_node(self, generator):
        down_name, *names = generator.sample(self.list_names("log"), generator.choice([2, 2, 3]))
        action = generator.choice(list(UNDO_ACTIONS))
        self.apply_fault("log", action, down_name)
        self.apply_fault("log, while another is down", "restart", *names)
        self.is_stopping.wait(generator.choice([1.5, 3]))
        self.run_command("fault", UNDO_ACTIONS[action], down_name, check=False)

    def restart_under_lag(self, generator):
        self.apply_fault("page service", "lag")
        self.is_lagging = True
        self.is_stopping.wait(generator.uniform(2, 5))
        names = self.list_names("primary", "replica")
        names = generator.sample(names, generator.choice([3, 8, len(names)]))
        self.apply_fault("cold, under lag", "restart", *names, "--cold")
        self.is_stopping.wait(generator.uniform(3, 6))
        self.is_lagging = False
        self.run_command("fault", "lag", "--bytes", "0B", check=False)

    def repeat_fault(self, seed, mean_gap_seconds, apply_next, *arguments):
        generator = random.Random(f"{seed} {apply_next.__name__} {arguments}")
        while not self.is_stopping.wait(generator.uniform(0.5, 1.5) * mean_gap_seconds):
            apply_next(generator, *arguments)

    def apply_random_faults(self, seed, seconds):
        schedules = [
            (1.5, self.interrupt_relay, 0),
            (1.5, self.interrupt_relay, 1),
            (7, self.interrupt_primary),
            (3, self.interrupt_service, "page"),
            (8, self.interrupt_service, "log"),
            (10, self.restart_under_lag),
            (15, self.restart_beside_down_log_node),
        ]
        with open(self.directory.parent / "faults.log", "w") as self.fault_file:
            with ThreadPoolExecutor(len(self.nodes) + len(schedules)) as pool:
                futures = [pool.submit(self.poll_node, node) for node in self.nodes]
                futures += [pool.submit(self.repeat_fault, seed, *entry) for entry in schedules]
                try:
                    time.sleep(seconds)
                finally:
                    self.is_stopping.set()
        for future in futures:
            future.result()
        for arguments in (["resume"], ["heal"], ["lag", "--bytes", "0B"]):
            self.run_command("fault", *arguments, check=False)

    @contextmanager
    def record_history(self, name, *arguments):
        """A failure of the recorder, such as a read-back that times out, is an error."""
        paths = self.directory / "cluster.toml", self.directory.parent / name
        command = [sys.executable, SCRIPT_DIRECTORY / "record.py", *paths, *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as recorder:
            try:
                recorder.stdout.readline()
                yield
            finally:
                recorder.terminate()
        assert recorder.returncode == 0, f"the recorder failed: history={name}"

    def check_history(self, *names):
        print("history:", *names, flush=True)
        paths = [self.directory.parent / name for name in names]
        return subprocess.call([sys.executable, SCRIPT_DIRECTORY / "check.py", *paths]) == 0

    def copy_directories(self, source, destination):
        for node in self.nodes:
            shutil.rmtree(destination / node["name"], ignore_errors=True)
            shutil.copytree(source / node["name"], destination / node["name"])

    def get_lsn(self, name):
        command = [self.binary, "status", "--dir", self.directory, "--json"]
        nodes = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["nodes"]
        return next(node["lsn"] or 0 for node in nodes if node["name"] == name)

    def record_restore(self, generator, is_marked):
        """Nine replicas return, with their old caches, once the new log is as long."""
        arguments = "--only-outcomes", "--first-page", "100000000"
        backup = self.directory.parent / "backup"
        with self.record_history("common", *arguments):
            time.sleep(3)
        self.run_command("fault", "kill", "*")
        self.copy_directories(self.directory, backup)
        self.run_command("fault", "start")
        with self.record_history("lost", *arguments):
            time.sleep(8)
        lost_lsn = self.get_lsn("log-0")
        self.run_command("fault", "kill", "*")
        self.copy_directories(backup, self.directory)
        if is_marked:
            directories = [self.directory / name for name in self.list_names("log")]
            subprocess.run([self.binary, "new-incarnation", directories[0]], check=True)
            subprocess.run([self.binary, "mark-restored", *directories], check=True)
        # After a failover, only a candidate becomes the primary.
        early_names = ["primary", "replica-0", "replica-1"]
        early_names += generator.sample(self.list_names("replica")[2:], 9)
        self.run_command("fault", "start", *self.list_names("log", "page"), *early_names)
        with self.record_history("restored", *arguments):
            deadline = time.monotonic() + 60
            while self.get_lsn("log-0") <= lost_lsn:
                assert time.monotonic() < deadline, f"the restored log is below lsn={lost_lsn}"
                time.sleep(0.2)
            self.run_command("fault", "start")
            time.sleep(5)

    def list_log_lines(self, *texts):
        paths = sorted((self.directory / "logs").iterdir())
        lines = (f"{path.name}: {line}" for path in paths for line in path.open(errors="replace"))
        return [line.rstrip() for line in lines if any(text in line for text in texts)]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("output_directory", type=Path, help="for the cluster and the histories")
parser.add_argument("--seed", type=int, default=1, help="fixes the faults, and not the workload")
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--set", action="append", default=[], help="a setting of the cluster")
parser.add_argument("--unmarked", action="store_true", help="omits mark-restored, so LSNs repeat")
options = parser.parse_args()
options.output_directory.mkdir(parents=True)
fleet = Fleet(options.binary, options.output_directory / "cluster")
try:
    fleet.start(*(f"--set={setting}" for setting in options.set))
    with fleet.record_history("faults", *RECORDER_OPTIONS):
        fleet.apply_random_faults(options.seed, options.seconds)
    leaks = fleet.find_leaks()
    fleet.record_restore(random.Random(options.seed), not options.unmarked)
finally:
    fleet.run_command("down")
required = REQUIRED_COUNTERS + ROLL_FORWARD_COUNTERS * ("roll_forward=false" not in options.set)
failure_lines = fleet.list_log_lines("panicked", " ERROR ")
fleet.counters["recoveries by restart record"] = len(fleet.list_log_lines("restart_record=true"))
print("faults:", dict(sorted(fleet.fault_counts.items())))
print("counters, none of which may be 0:", {key: fleet.counters[key] for key in required})
print("leaks:", leaks)
print(f"failure_lines={len(failure_lines)}", *failure_lines[:10], sep="\n")
histories = ["faults"], ["common", "lost"], ["common", "restored"]
results = [fleet.check_history(*names) for names in histories]
results += [fleet.counters[key] for key in required]
sys.exit(not all(results) or bool(leaks) or any("panicked" in line for line in failure_lines))
