"""With max_staleness under 0.5 s, a replica whose replay has stopped stays ready. The control uses 2 s."""

import time

from cache_support import IS_CONTROL, commit_operations, report_result, require, run_fault
from cluster import Cluster

with Cluster(
    "--replicas", 1, "--set", f"max_staleness={'2s' if IS_CONTROL else '300ms'}"
) as cluster:
    primary, replica = cluster.create().connect("primary"), cluster.connect("replica-0")
    run_fault(cluster, "lag", "replica-0")
    samples, start = [], time.monotonic()
    while time.monotonic() - start < 10:
        commit_operations(primary, "ADD", 7, 0, 1)
        reply = replica.call("PAGE.READ", "MIN", 0, "TIMEOUT", 70, 7, 0, 8)
        if time.monotonic() - start > 3:
            require(isinstance(reply, str), f"replay has not stopped: reply={reply}")
            samples.append(bool(cluster.get_admin("replica-0", "/ready")))
    print("read:", reply, "PING:", replica.call("PING"))
    report_result(
        not any(samples),
        "/ready gives 503 from 3 s to 10 s after replay stopped",
        f"200 in {sum(samples)} of {len(samples)} checks",
    )
