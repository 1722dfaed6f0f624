"""Upgrades, rolls back, upgrades and finalizes a cluster, and rotates its credentials, under checked load.

It fails if a request fails or an answer is wrong. `tests/upgrade/build` creates the later release.
"""

import argparse
import json
import random
import shutil
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 90
SCENARIO = """
[workload]
generator = "payments"
interface = "client"
commits_per_second = {commit_rate}
queries_per_second = {query_rate}
connections = 256
timeout = "{timeout}"
warmup = "{warmup_seconds}s"
duration = "{duration}"
"""


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.05)


class Deployment:
    """Separately started nodes on loopback, with tokens and TLS."""

    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.directory = directory
        self.old_binary: Path = options.target_directory.resolve() / "porthold"
        self.new_binary = self.old_binary.with_name("porthold-next")
        # `porthold-next` raises the manifest's version, and this release keeps it.
        self.manifest_increment = 1
        if options.previous:
            self.old_binary, self.new_binary = options.previous.resolve(), self.old_binary
            self.manifest_increment = 0
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.run_command(
            self.old_binary,
            f"init --secure --disposable --hosts {subnet}.1,{subnet}.2,{subnet}.3 --candidates 1 "
            f"--replicas {options.replicas} --cache-size {options.cache_size} --log-memory 128MiB "
            "--fetch-delay 1ms..5ms",
        )
        self.run_command(self.old_binary, "credentials")

    def run_command(
        self,
        binary: Path,
        arguments: str,
        refusal: str | None = None,
        cluster_file: str = "cluster.toml",
    ) -> str:
        """Runs a command that must succeed, or fail with the text `refusal`."""
        result = subprocess.run(
            [binary, *arguments.split(), "--cluster", cluster_file],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        assert (result.returncode == 0) == (refusal is None), f"{arguments}: {result}"
        assert (refusal or "") in result.stderr, f"{arguments}: {result.stderr}"
        return result.stdout

    def list_nodes(self, cluster_file: str = "cluster.toml") -> list[dict[str, Any]]:
        text = self.run_command(self.new_binary, "status --json", cluster_file=cluster_file)
        return list(json.loads(text)["nodes"])

    def start_node(
        self, binary: Path, name: str, *options: str, cluster_file: str = "cluster.toml"
    ) -> None:
        with open(self.directory / f"{name}.log", "ab") as log:
            command = [str(binary), "node", "--cluster", cluster_file, name, "--allow-faults"]
            self.processes[name] = subprocess.Popen(
                [*command, *options], cwd=self.directory, stderr=log
            )

    def stop_node(self, name: str) -> None:
        self.processes[name].terminate()
        assert self.processes[name].wait(TIMEOUT_SECONDS) == 0, f"{name} exited with an error"

    def wait_until_current(self) -> None:
        """Waits until every node runs, and has the LSN that the log has now."""
        end_lsn = max(node["lsn"] or 0 for node in self.list_nodes())
        wait_until(
            lambda: all(
                node["state"] == "running" and node["lsn"] >= end_lsn for node in self.list_nodes()
            ),
            "every node to be current",
        )

    def replace_nodes(self, binary: Path, wait_for_load: Callable[[], None]) -> None:
        """Restarts each node with `binary`, in the order of docs/guide/maintenance.md."""
        roles = ["log", "page", "replica", "primary"]
        for node in sorted(self.list_nodes(), key=lambda node: roles.index(node["role"])):
            wait_for_load()
            is_primary = node["role"] == "primary"
            if is_primary:
                self.run_command(self.new_binary, "promote replica-0")
            self.stop_node(node["name"])
            self.start_node(binary, node["name"])
            self.wait_until_current()
            if is_primary:
                self.run_command(self.new_binary, f"promote {node['name']}")

    def start_spare(self, binary: Path, number: int) -> None:
        """Starts a replica that cluster.toml does not list, so that `finalize` does not see it."""
        host = self.list_nodes()[0]["address"].split(":")[0]
        name, port = f"replica-{number}", 7500 + 2 * number
        (self.directory / f"{name}.toml").write_text(
            f'{(self.directory / "cluster.toml").read_text()}\n[[node]]\nname = "{name}"\n'
            f'role = "replica"\naddress = "{host}:{port}"\nadmin_address = "{host}:{port + 1}"\n'
        )
        self.start_node(binary, name, cluster_file=f"{name}.toml")
        wait_until(lambda: self.get_spare(number)["state"] == "running", name)

    def get_spare(self, number: int) -> dict[str, Any]:
        return self.list_nodes(f"replica-{number}.toml")[-1]

    def assert_spare_is_disconnected(self, number: int) -> None:
        """Checks that the spare gets none of the later commits."""
        end_lsn = max(node["lsn"] for node in self.list_nodes())
        wait_until(lambda: all(node["lsn"] > end_lsn for node in self.list_nodes()), "a commit")
        time.sleep(1)
        assert self.get_spare(number)["lsn"] <= end_lsn, "the earlier release still receives the log"

    def assert_versions(self, cluster_version: int, manifest_version: int) -> None:
        assert {node["cluster_version"] for node in self.list_nodes()} == {cluster_version}
        manifests = list(self.directory.glob("log-*/data/manifest"))
        versions = [struct.unpack_from("<I", path.read_bytes(), 8)[0] for path in manifests]
        assert versions == [manifest_version] * 3, f"the manifests have versions {versions}"

    def destroy(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        text = (self.directory / "cluster.toml").read_text()
        database = text.split('database = "')[1].split('"')[0]
        for path in Path("/dev/shm").glob(f"porthold-{database}-*"):
            path.unlink()


class Load:
    """Runs `porthold bench` through the client library, again and again until it is stopped."""

    def __init__(self, deployment: Deployment, options: argparse.Namespace) -> None:
        self.deployment = deployment
        self.is_measuring = threading.Event()
        self.is_stopped = threading.Event()
        (deployment.directory / "load.toml").write_text(SCENARIO.format(**vars(options)))

    def run_benchmarks(self) -> list[dict[str, Any]]:
        directory, reports = self.deployment.directory, []
        arguments = "bench load.toml --cluster cluster.toml --json report.json".split()
        while not self.is_stopped.is_set():
            with subprocess.Popen(
                [self.deployment.new_binary, *arguments],
                cwd=directory,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            ) as process:
                assert process.stderr is not None
                lines = []
                for line in process.stderr:
                    lines.append(line)
                    if "the clock runs" in line:
                        self.is_measuring.set()
                    elif line.startswith("settling"):
                        self.is_measuring.clear()
            assert process.returncode == 0, f"bench failed: {''.join(lines[-20:])}"
            reports.append(json.loads((directory / "report.json").read_text()))
        return reports

    def wait_for_load(self) -> None:
        assert self.is_measuring.wait(TIMEOUT_SECONDS), "the benchmark does not run"


def change_everything(deployment: Deployment, wait_for_load: Callable[[], None]) -> None:
    old_binary, new_binary = deployment.old_binary, deployment.new_binary
    old_version = deployment.list_nodes()[0]["protocol_versions"]["max"]
    (manifest_version,) = struct.unpack_from(
        "<I", (deployment.directory / "log-0/data/manifest").read_bytes(), 8
    )
    for binary in [new_binary, old_binary, new_binary]:
        if binary == new_binary:
            deployment.run_command(new_binary, "finalize", refusal="log-0 runs")
        deployment.replace_nodes(binary, wait_for_load)
        deployment.assert_versions(old_version, manifest_version)

    deployment.start_spare(old_binary, 8)
    deployment.run_command(new_binary, "finalize", refusal="connections from an earlier release")
    deployment.start_spare(new_binary, 9)
    wait_for_load()
    # With --force, replica-8 stands for an old node that starts after the check of `finalize`.
    # page-0 cannot record the version, and the other nodes do.
    version_path = deployment.directory / "page-0/cluster-version"
    version_path.unlink(missing_ok=True)
    version_path.mkdir()
    deployment.run_command(new_binary, "finalize --force", refusal="do not roll back")
    version_path.rmdir()
    deployment.run_command(new_binary, "finalize --force")
    deployment.assert_spare_is_disconnected(8)
    deployment.stop_node("replica-8")
    deployment.run_command(new_binary, "finalize")
    wait_until(lambda: deployment.get_spare(9)["cluster_version"] > old_version, "replica-9")
    deployment.stop_node("replica-9")

    for step in ["prepare", "switch", "finish"]:
        wait_for_load()
        deployment.run_command(new_binary, f"credentials --rotate {step}")
        # A client reads its files each second.
        time.sleep(2)

    deployment.stop_node("page-0")
    deployment.run_command(old_binary, "node page-0", refusal="requires a later release")
    deployment.start_node(new_binary, "page-0")
    deployment.wait_until_current()
    # Every connection is opened again, with the new message and the new credentials.
    deployment.replace_nodes(new_binary, wait_for_load)
    deployment.assert_versions(old_version + 1, manifest_version + deployment.manifest_increment)
    nodes = json.loads(deployment.run_command(old_binary, "status --json"))["nodes"]
    assert {node["state"] for node in nodes} == {"incompatible"}


def count_fetches(report: dict[str, Any]) -> int:
    """Returns the fetches of the measured seconds.

    A restart loses part of a second's count, so each second takes the larger of the page nodes' count
    and the computes'.
    """
    fetch_count = 0
    for second in report["timeline"][-round(report["measured_s"]) :]:
        counters = second["counters"]
        served_count = counters.get("page", {}).get("fetches_served_total", 0)
        sent_count = sum(
            counters.get(role, {}).get("cache_fetches_total", 0) for role in ["primary", "replica"]
        )
        fetch_count += round(max(served_count, sent_count))
    return fetch_count


def check_reports(reports: list[dict[str, Any]]) -> None:
    for report in reports:
        queries, commits = report["queries"], report["commits"]
        print(
            f"{queries['verified']} queries, {queries['failed']} failed, p99 {queries['p99_ms']} ms; "
            f"{commits['acknowledged']} of {commits['scheduled']} commits, "
            f"longest outage {commits['longest_outage_ms']} ms; {count_fetches(report)} fetches; "
            f"{report['machine']['steal_cores']:.1f} stolen cores; invalid: {report['invalid_reasons']}"
        )
        assert queries["verified"] == queries["scheduled"] > 0, report["error_examples"]
        assert commits["acknowledged"] == commits["scheduled"] > 0, report["error_examples"]
        assert not any(report["violations"].values()), report["violation_examples"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target_directory", type=Path, help="holds porthold and porthold-next")
    parser.add_argument("--previous", type=Path, help="upgrade this released binary to porthold")
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--cache-size", default="128MiB")
    parser.add_argument("--commit-rate", type=int, default=200)
    parser.add_argument("--query-rate", type=int, default=200, help="for each replica")
    parser.add_argument("--timeout", default="20s", help="of each request")
    parser.add_argument("--warmup-seconds", type=int, default=1)
    parser.add_argument("--duration", default="20s", help="of each run of the load")
    parser.add_argument("--baseline", action="store_true", help="change nothing, to compare with")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    directory = Path(tempfile.mkdtemp(prefix="porthold-upgrade-"))
    deployment = Deployment(directory, options)
    try:
        for node in deployment.list_nodes():
            deployment.start_node(deployment.old_binary, node["name"], "--create")
        deployment.wait_until_current()
        load = Load(deployment, options)
        with ThreadPoolExecutor() as executor:
            reports = executor.submit(load.run_benchmarks)
            try:
                load.wait_for_load()
                time.sleep(options.warmup_seconds)
                started_at = time.monotonic()
                if not options.baseline:
                    change_everything(deployment, load.wait_for_load)
                print(f"the changes took {time.monotonic() - started_at:.0f} s")
            finally:
                load.is_stopped.set()
                check_reports(reports.result())
    except BaseException:
        print(f"the nodes' logs are in {directory}")
        raise
    finally:
        deployment.destroy()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
