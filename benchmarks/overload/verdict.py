"""Measures a cell and compares it with its targets."""

from dataclasses import dataclass
from functools import cache, partial
from statistics import median

from cells import Cell, Rates
from ideals import repeat_load, sweep_commits, sweep_queries
from run import DEMAND_START, FAULT_SECONDS, FAULT_START, Run, Runner, Schedule

RECOVERY_SECONDS = 4
FAULT_END = FAULT_START + FAULT_SECONDS
MIN_GOODPUT, MAX_RECOVERY_SECONDS, HEALTHY_SHARE = 0.8, 2, 0.99
# A load generator that sends half of its requests later than this lacks cores.
MAX_LATENESS_MS = 100
RETEST_FACTOR = 0.85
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
    peaks: list[float]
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
) -> tuple[list[float | None], list[float]]:
    """Returns each column's ideal, and the highest rate of any step of its sweeps.

    The offered rate and that peak are upper bounds, which are refined only if the worst of `runs`
    is under MIN_GOODPUT of them. Queries are swept beside the lowest commit rate of `runs`.
    """
    offered = compute_columns(runs[0], "scheduled")
    all_goodputs = [compute_columns(run, "verified") for run in runs]
    goodputs = [min(column) for column in zip(*all_goodputs, strict=True)]
    is_low = [rate < MIN_GOODPUT * limit for rate, limit in zip(goodputs, offered, strict=True)]
    ideals: list[float | None] = [None] * len(COLUMNS)
    peaks = [0.0] * len(COLUMNS)
    for index, runner in enumerate(runners if cell.grace_seconds is None else []):
        label = f"{name}-{index}"
        commit_steps = sweep_commits(runner, label, cell) if is_low[0] else None
        query_steps = sweep_queries(runner, label, cell, goodputs[0]) if any(is_low[1:]) else None
        repeat_step = cache(partial(repeat_load, runner, label, cell, len(runs)))
        for column, steps in enumerate([commit_steps, query_steps, query_steps]):
            if steps is None:
                continue
            rate, step = max((select_columns(it)[column], it) for it in [Rates(0, 0, 0), *steps])
            peaks[column] = max(peaks[column], rate)
            if goodputs[column] < MIN_GOODPUT * rate:
                rate = 0
                # A rate that is not sustained may collapse, so lower ones are tried too.
                while select_columns(step)[column] > max(rate, goodputs[column]):
                    rate = max(rate, median(select_columns(it)[column] for it in repeat_step(step)))
                    lower = step.scale_by(RETEST_FACTOR)
                    step = lower._replace(commits=step.commits) if column else lower
            ideals[column] = min(max(rate, ideals[column] or goodputs[column]), offered[column])
    return ideals, peaks


def judge_run(run: Run, cell: Cell, ideals: list[float | None], peaks: list[float]) -> Result:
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
    return Result(run, offered, goodputs, ideals, peaks, recovery_seconds, missed_targets, is_valid)


def measure_cell(
    runner: Runner, sweep_runners: list[Runner], name: str, cell: Cell, run_count: int
) -> list[Result]:
    schedule = Schedule([cell.rates.scale_by(cell.load_factor)], FAULT_SECONDS, RECOVERY_SECONDS)
    runs = [runner.run_cell(f"{name}-run-{index}", cell, schedule) for index in range(run_count)]
    ideals, peaks = measure_ideals(sweep_runners, name, cell, runs)
    return [judge_run(run, cell, ideals, peaks) for run in runs]
