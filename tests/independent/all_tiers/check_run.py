"""Checks a directory that main.py wrote. Exits 1 on a violation, a crash, an unused tier or interface,
a missing fault, or a mutation of the history that no check detects.
"""

import gc
import importlib
import json
import sys
from collections import defaultdict
from pathlib import Path

from history import Verdict, load_events

# Each must rise both before and after the restore.
REQUIRED_COUNTERS = [
    *(f'cache_copy_reads_total{{source="{source}",outcome="used"}}' for source in ("ssd", "peer")),
    "cache_fetch_loads_total",
    "cache_tail_loads_total",
    "peer_served_hits_total",
    "relay_received_bytes_total",
]
# Each must rise in some phase.
REQUIRED_RARE_COUNTERS = [
    'cache_copy_reads_total{source="previous_owner",outcome="used"}',
    "cache_log_loads_total",
    "ssd_recovered_pages_total",
    "ssd_failed_reads_total",
    "ssd_spilled_reads_total",
    "promotions_total",
]


def check_history(check_module, events):
    verdict = Verdict()
    check_module.check_events(events, verdict)
    return verdict


def list_missed_mutations(workload_name, check_module, events, promises):
    """Falsifies a sample of a passing history once for each promise."""
    mutation_module = importlib.import_module(f"{workload_name}_mutations")
    events = mutation_module.sample_events(events)
    assert not check_history(check_module, events).violations, "the sample must pass"
    missed_promises = list(promises - mutation_module.MUTATIONS.keys())
    for promise, mutate_events in mutation_module.MUTATIONS.items():
        copied_events = defaultdict(list, {k: [e.copy() for e in events[k]] for k in events})
        mutate_events(copied_events)
        if not check_history(check_module, copied_events).violations[promise]:
            missed_promises.append(promise)
    print(f"mutations={len(mutation_module.MUTATIONS)} missed={missed_promises}")
    return missed_promises


def list_unused_interfaces(check_module, events):
    counts, required_keys = check_module.count_results(events)
    for key in sorted({key for key, _ in counts}):
        print(f"  {key}:", *(f"{k[1]}={count}" for k, count in counts.most_common() if k[0] == key))
    return [key for key in required_keys if not counts[key, "OK"]]


def list_unused_tiers(phase_counters):
    unused_keys = []
    for key in REQUIRED_COUNTERS + REQUIRED_RARE_COUNTERS:
        counts = {phase: counters.get(key, 0) for phase, counters in phase_counters.items()}
        print(f"  {key}:", *(f"{phase}={count}" for phase, count in counts.items()))
        is_used = counts["common"] and counts["restored"]
        if not (is_used if key in REQUIRED_COUNTERS else any(counts.values())):
            unused_keys.append(key)
    return unused_keys


def list_panics(directory):
    lines = (line for path in directory.glob("*.log") for line in path.open(errors="replace"))
    return [line for line in lines if "panicked" in line]


def check_run(directory):
    summary = json.loads((directory / "summary.json").read_text())
    check_module = importlib.import_module(f"{summary['workload']}_check")
    problems = defaultdict(list)
    for phase in "restored", "lost":
        print(f"== {summary['workload']}: phases common and {phase}")
        events = load_events(directory / "common", directory / phase)
        verdict = check_history(check_module, events)
        problems["unused interfaces"] += list_unused_interfaces(check_module, events)
        problems["violations"] += verdict.violations
        print(*verdict.lines, sep="\n")
        for promise, count in sorted(verdict.coverage.items()):
            print(f"{count:9} checked {verdict.violations[promise]:6} violated  {promise}")
    if not verdict.violations:
        arguments = summary["workload"], check_module, events, verdict.coverage.keys()
        problems["missed mutations"] = list_missed_mutations(*arguments)
    print("faults:", ", ".join(f"{kind}={count}" for kind, count in summary["faults"].items()))
    problems["missing faults"] = [kind for kind, count in summary["faults"].items() if not count]
    problems["unused tiers"] = list_unused_tiers(summary["counters"])
    problems["crashes"] = summary["process_failures"] + list_panics(directory)
    problems = {kind: entries for kind, entries in problems.items() if entries}
    print(f"{summary['workload']}:", f"FAILED {problems}" if problems else "passed")
    return not problems


gc.disable()
sys.exit(not check_run(Path(sys.argv[1])))
