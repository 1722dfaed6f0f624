"""One run: a new cluster, `porthold bench` against it, and a cell's faults for part of the time."""

import json
import re
import shutil
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cells import Cell, Rates
from cluster import Cluster, Usage
from isolation import HUB, limit_memory
from system import sleep_until, wait_until

# Seconds of the scenario's clock.
LAG_START, DEMAND_START, FAULT_START = 1, 2, 4
FAULT_SECONDS = 10


@dataclass(frozen=True)
class Schedule:
    """The offered load during the faults, as steps of equal length."""

    steps: list[Rates]
    step_seconds: int
    recovery_seconds: int

    def get_step_seconds(self, step_index: int) -> range:
        start_second = FAULT_START + step_index * self.step_seconds
        return range(start_second, start_second + self.step_seconds)

    @property
    def fault_end(self) -> int:
        return FAULT_START + len(self.steps) * self.step_seconds


@dataclass(frozen=True)
class Run:
    # The JSON report of `porthold bench`.
    report: dict[str, Any]
    faulty_nodes: list[str]
    usage_before: dict[str, Usage]
    usage_during: dict[str, Usage]

    def get_second(self, second: int) -> dict[str, Any]:
        timeline: list[dict[str, Any]] = self.report["timeline"]
        return timeline[second]

    def get_tallies(self, second: int) -> list[dict[str, Any]]:
        """Returns the outcomes of the requests scheduled in `second`, in the order of `Rates`."""
        row = self.get_second(second)
        return [row["commits"], row["classes"].get("hot", {}), row["classes"].get("uniform", {})]

    def compute_rates(self, key: str, seconds: range) -> Rates:
        """Returns the mean of the count `key`: `scheduled`, `verified` or `failed`."""
        columns = zip(*map(self.get_tallies, seconds), strict=True)
        totals = Rates(*(sum(tally.get(key, 0) for tally in column) for column in columns))
        return totals.scale_by(1 / len(seconds))


class ViolationError(Exception):
    """The checker found a broken promise."""


def format_scenario(cell: Cell, schedule: Schedule, uses_library: bool) -> str:
    def format_rates(rates: Rates) -> str:
        replica_count = cell.topology.replica_count
        return f"""commits_per_second = {rates.commits:.0f}
            hot_queries_per_second = {rates.hit_queries / replica_count:.0f}
            uniform_queries_per_second = {rates.miss_queries / replica_count:.0f}\n"""

    text = f"""[workload]
        generator = "payments"
        connections = {768 // cell.topology.replica_count}
        {"" if uses_library else "primary_connections = 256"}
        load_threads = 2
        stored_pages = {"true" if cell.page_memory_mebibytes else "false"}
        warmup = "{DEMAND_START}s"
        duration = "{schedule.fault_end + schedule.recovery_seconds - DEMAND_START}s"
        queries_per_second = 0
        {format_rates(cell.rates)}"""
    for step_index, rates in enumerate(schedule.steps):
        seconds = schedule.get_step_seconds(step_index)
        text += f'[[workload.phase]]\nfrom = "{seconds.start}s"\nuntil = "{seconds.stop}s"\n'
        text += format_rates(rates)
    if cell.lag_size:
        text += f'[[fault]]\nat = "{LAG_START}s"\naction = "lag"\nbytes = "{cell.lag_size}"\n'
    if cell.is_lag_healed:
        text += f'[[fault]]\nat = "{LAG_START}s"\naction = "lag"\nbytes = "0B"\n'
    return text


@dataclass(frozen=True)
class Runner:
    binary: Path
    bench_options: list[str]
    # Receives a directory with each run's report and logs.
    output_directory: Path | None

    def run_cell(self, label: str, cell: Cell, schedule: Schedule) -> Run:
        with ExitStack() as cleanup:
            temporary_directory = tempfile.TemporaryDirectory(prefix="porthold-overload-")
            directory = Path(cleanup.enter_context(temporary_directory))
            if self.output_directory:
                cleanup.callback(copy_results, directory, self.output_directory / label)
            cluster = Cluster(self.binary, cell.topology, directory, cleanup)
            run = self.run_load(cluster, cell, schedule)
            if any(run.report["violations"].values()):
                raise ViolationError(f"{label}: {run.report['violations']}")
            cluster.wait_until_ready()
            return run

    def run_load(self, cluster: Cluster, cell: Cell, schedule: Schedule) -> Run:
        scenario_path = cluster.directory / "scenario.toml"
        report_path = cluster.directory / "report.json"
        uses_library = "--set=interface=client" in self.bench_options
        scenario_path.write_text(format_scenario(cell, schedule, uses_library))
        arguments = ["bench", scenario_path, "--json", report_path, *self.bench_options]
        bench = cluster.start_process(HUB, *arguments)
        # The scenario's clock stops while filler is written.
        second = LAG_START if cell.lag_size else 0
        pattern = re.compile(rf"{second}\.00 s: the clock runs from Unix time ([\d.]+)\n")
        match = wait_until(lambda: pattern.search(cluster.read_log(HUB)), "the load started", 180)
        start_time = float(match[1]) - second
        if cell.page_memory_mebibytes:
            for name in cell.topology.list_nodes_by_role()["page"]:
                limit_memory(name, cell.page_memory_mebibytes << 20)
        sleep_until(start_time + DEMAND_START)
        demand = cluster.measure_usage(lambda: sleep_until(start_time + FAULT_START))
        faulty_nodes: list[str] = []

        def apply_faults() -> None:
            end_time = start_time + schedule.fault_end
            with ExitStack() as undo:
                for fault in cell.faults:
                    names = fault.select_nodes(cluster, demand)
                    faulty_nodes.extend(names)
                    fault.apply_to_nodes(cluster, names, end_time, undo)
                sleep_until(end_time)

        usage = cluster.measure_usage(apply_faults)
        if bench.wait(timeout=180) not in (0, 1):
            message = cluster.read_log(HUB)[-500:]
            raise RuntimeError(f"bench has exit_code={bench.returncode}: {message}")
        return Run(json.loads(report_path.read_text()), faulty_nodes, demand, usage)


def copy_results(directory: Path, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    for path in directory.iterdir():
        if path.suffix in (".log", ".json"):
            shutil.copy(path, output_directory)
