"""Queries that exceed the page nodes' limit of disk reads make commits fail, although commits have priority and fit that limit.

A probe with `preadv2(RWF_NOWAIT)` started a device read for every fetch, before the priority queue and the deadline check.
It needs cgroups, 6 GB under a TMPDIR on a block device, and 8 idle cores. With --control, the disks have no limit.
"""

import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import cluster

sys.path.append(f"{os.environ['PORTHOLD_SOURCE']}/benchmarks/overload")
import isolation

MEMORY_BYTES, READS_PER_SECOND = 300 << 20, 3000
SCENARIO = """[workload]
generator = "payments"
stored_pages = true
commits_per_second = 1000
queries_per_second = 0
warmup = "3s"
duration = "15s"
[[workload.phase]]
from = "3s"
uniform_queries_per_second = 900
"""
options = "--replicas 4 --shards 1 --page-count 600000 --cache-size 32MiB --retention 2s"
with ExitStack() as cleanup:
    for name in "page-0", "page-1":
        isolation.create_cgroups(name, cleanup)
    nodes = cleanup.enter_context(cluster.Cluster(*options.split(), "--disposable").create())
    for name in nodes.pages:
        for cgroup in isolation.list_cgroups(name):
            (cgroup / "cgroup.procs").write_text(str(nodes.processes[name].pid))
    directory = Path(nodes.directory)
    (directory / "scenario.toml").write_text(SCENARIO)
    arguments = ["bench", directory / "scenario.toml", "--json", directory / "report.json"]
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(nodes.run_command, *arguments, timeout=400)
        # The first run of the history writes the pages, and the second is the load.
        has_started = cluster.wait_until(lambda: any(directory.glob("*/1-0.commits")), 300)
        assert has_started is not None, bench.result()
        for name in nodes.pages:
            isolation.limit_memory(name, MEMORY_BYTES)
            if "--control" not in sys.argv:
                isolation.limit_disk_reads(name, directory, "iops", READS_PER_SECOND, cleanup)
        assert bench.result()[0] == 0, bench.result()
    report = json.loads((directory / "report.json").read_text())
commits = report["commits"]["measured"]
failed_share = commits["failed"] / commits["scheduled"]
queries_per_second = 4 * report["queries"]["per_second_per_replica"]
print(f"expected: under 1% of commits fail; actual: {failed_share=:.3f} {queries_per_second=:.0f}")
sys.exit(failed_share > 0.01)
