"""Measures a cell and compares it with its targets."""

from dataclasses import dataclass

from cells import Cell, Rates
from ideals import sweep_commits, sweep_queries
from run import DEMAND_START, FAULT_SECONDS, FAULT_START, Run, Runner, Schedule

RECOVERY_SECONDS = 4
FAULT_END = FAULT_START + FAULT_SECONDS
MIN_GOODPUT, MAX_RECOVERY_SECONDS, HEALTHY_SHARE = 0.8, 2, 0.99
# A load generator that sends half of its requests later than this lacks cores.
MAX_LATENESS_MS = 100
COLUMNS = "commits", "all queries", "miss queries"


def select_columns(rates: Rates) -> list[float]:
    """Misses have their own column, since the hits would hide their collapse."""
    return [rates.commits, rates.hit_queries + rates.miss_queries, rates.miss_queries]


@dataclass(frozen=True)
class Result:
    run: Run
    # Requests a second during the faults, for each of COLUMNS.
    offered: list[float]
    goodputs: list[float]
    # None where no sweep ran. The offered rate is then an upper bound.
    ideals: list[float | None]
    recovery_seconds: int
    missed_targets: list[str]
    is_valid: bool


def is_healthy(run: Run, second: int) -> bool:
    tallies = run.get_tallies(second)
    return all(tally["verified"] >= HEALTHY_SHARE * tally["scheduled"] for tally in tallies)


def count_late_failures(run: Run, cell: Cell, seconds: range) -> int:
    failure_count = round(sum(run.compute_rates("failed", seconds)) * len(seconds))
    for name in run.faulty_nodes if cell.may_fail_own_queries else []:
        by_second = run.report["queries"]["by_node"][name]["failed_by_second"]
        failure_count -= sum(by_second.get(str(second), 0) for second in seconds)
    return failure_count


def compute_columns(run: Run, key: str) -> list[float]:
    return select_columns(run.compute_rates(key, range(FAULT_START, FAULT_END)))


def measure_ideals(
    runners: list[Runner], name: str, cell: Cell, runs: list[Run]
) -> list[float | None]:
    """Sweeps only where the worst goodput of `runs` is under MIN_GOODPUT of the offered rate.

    Queries are swept beside the lowest commit rate of `runs`, which gives the highest ideal.
    """
    offered = compute_columns(runs[0], "scheduled")
    goodputs = list(zip(*(compute_columns(run, "verified") for run in runs), strict=True))
    is_low = [min(each) < MIN_GOODPUT * rate for each, rate in zip(goodputs, offered, strict=True)]
    candidates: list[list[float]] = [[] for _ in COLUMNS]
    for index, runner in enumerate(runners if cell.grace_seconds is None else []):
        label = f"{name}-{index}"
        if is_low[0]:
            candidates[0] += [rates.commits for rates in sweep_commits(runner, label, cell)]
        if any(is_low[1:]):
            results = sweep_queries(runner, label, cell, min(goodputs[0]))
            for columns in [min(each) for each in goodputs], *map(select_columns, results):
                candidates[1].append(columns[1])
                candidates[2].append(columns[2])
    pairs = zip(candidates, offered, strict=True)
    return [min(max(rates), limit) if rates else None for rates, limit in pairs]


def judge_run(run: Run, cell: Cell, ideals: list[float | None]) -> Result:
    offered, goodputs = compute_columns(run, "scheduled"), compute_columns(run, "verified")
    missed_targets = [
        column
        for column, goodput, ideal in zip(COLUMNS, goodputs, ideals, strict=True)
        if ideal is not None and goodput < MIN_GOODPUT * ideal
    ]
    if cell.grace_seconds is not None:
        seconds = range(FAULT_START + cell.grace_seconds, FAULT_END + RECOVERY_SECONDS)
        if failure_count := count_late_failures(run, cell, seconds):
            missed_targets.append(f"{failure_count} failures after {cell.grace_seconds} s")
    if goodputs[0] < cell.min_commit_share * offered[0]:
        missed_targets.append(f"commits under {cell.min_commit_share:.0%}")
    unhealthy = [each for each in range(RECOVERY_SECONDS) if not is_healthy(run, FAULT_END + each)]
    recovery_seconds = max(unhealthy, default=-1) + 1
    if recovery_seconds > MAX_RECOVERY_SECONDS:
        missed_targets.append("recovery")
    lateness_ms = run.report["generator"]["lateness"]["p50_ms"]
    is_valid = is_healthy(run, DEMAND_START) and lateness_ms <= MAX_LATENESS_MS
    return Result(run, offered, goodputs, ideals, recovery_seconds, missed_targets, is_valid)


def measure_cell(
    runner: Runner, sweep_runners: list[Runner], name: str, cell: Cell, run_count: int
) -> list[Result]:
    schedule = Schedule([cell.rates.scale_by(cell.load_factor)], FAULT_SECONDS, RECOVERY_SECONDS)
    runs = [runner.run_cell(f"{name}-run-{index}", cell, schedule) for index in range(run_count)]
    ideals = measure_ideals(sweep_runners, name, cell, runs)
    return [judge_run(run, cell, ideals) for run in runs]
