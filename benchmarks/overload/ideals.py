"""The best rates that a cell's limits sustain, measured by raising the offered load in steps."""

from cells import Cell, Rates
from run import Run, Runner, Schedule

LOAD_SHARES = 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.85, 1
STEP_SECONDS = 2
# The hit queries a second that show whether the replicas keep up with the commits.
PROBE_RATE = 60


def compute_sustained_rates(run: Run, seconds: range, must_feed_replicas: bool) -> Rates:
    """Returns the goodput in `seconds`, without the part that only lengthened a queue.

    Requests that were scheduled over 2 s while their latency grew by 0.5 s took 2.5 s to serve.
    """
    before, last = seconds.start - 1, seconds.stop - 1
    growths_ms = [
        new.get("successes", {}).get("p50_ms", 0) - old.get("successes", {}).get("p50_ms", 0)
        for old, new in zip(run.get_tallies(before), run.get_tallies(last), strict=True)
    ]
    verified = run.compute_rates("verified", seconds)
    if must_feed_replicas:
        old_age, new_age = (run.get_second(each)["snapshot_age_p99_ms"] for each in (before, last))
        growths_ms[0] = max(0, growths_ms[0]) + max(0, new_age - old_age)
        if run.compute_rates("failed", seconds).hit_queries:
            verified = verified._replace(commits=0)
    pairs = zip(verified, growths_ms, strict=True)
    return Rates(*(rate / (1 + max(0, ms) / 1000 / len(seconds)) for rate, ms in pairs))


def sweep_load(runner: Runner, label: str, cell: Cell, steps: list[Rates]) -> list[Rates]:
    # The repeated step keeps the limits in place until the last measured request has ended.
    schedule = Schedule([*steps, steps[-1]], STEP_SECONDS, recovery_seconds=0)
    run = runner.run_cell(label, cell, schedule)
    return [
        compute_sustained_rates(run, schedule.get_step_seconds(index), not cell.min_commit_share)
        for index in range(len(steps))
    ]


def sweep_commits(runner: Runner, label: str, cell: Cell) -> list[Rates]:
    """Returns the sustained rates at each offered rate of commits, with almost no queries."""
    offered = cell.rates.scale_by(cell.load_factor)
    steps = [Rates(share * offered.commits, PROBE_RATE, 0) for share in LOAD_SHARES]
    return sweep_load(runner, f"{label}-commit-sweep", cell, steps)


def sweep_queries(runner: Runner, label: str, cell: Cell, commit_rate: float) -> list[Rates]:
    """Returns the sustained rates at each offered rate of queries that leaves `commit_rate`."""
    offered = cell.rates.scale_by(cell.load_factor)
    steps = [offered.scale_by(share)._replace(commits=commit_rate) for share in LOAD_SHARES]
    results = sweep_load(runner, f"{label}-query-sweep", cell, steps)
    return [rates for rates in results if rates.commits >= 0.9 * commit_rate]
