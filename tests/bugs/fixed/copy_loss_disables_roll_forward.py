"""A miss that was planned for the current copy of a shard waits for the lagging copy if the current one stops.

Later reads of the page join that load and wait too. The control sends the first read after the stop has been detected.
"""

import signal
import time

from cache_support import IS_CONTROL, commit_operations, report_result, run_fault
from cluster import Cluster

with Cluster("--replicas", 1) as cluster:
    primary = cluster.create().connect("primary")
    first_client, second_client = cluster.connect("replica-0", 30), cluster.connect("replica-0", 30)
    run_fault(cluster, "lag", "page-1")
    commit_operations(primary, "ADD", 7000, 0, 1, "ADD", 9000, 0, 1)
    time.sleep(1)
    cluster.signal_node("page-0", signal.SIGSTOP)
    if IS_CONTROL:
        time.sleep(3)

    def create_read(page):
        return ("PAGE.READ", "TIMEOUT", 15_000, "FORMAT", "I64", page, 0, 8)

    first_client.send_commands([create_read(7000)])
    time.sleep(3)
    for page in (9000, 7000):
        start = time.monotonic()
        print(
            f"later read of page={page}: {second_client.call(*create_read(page))} after {time.monotonic() - start:.3f} s"
        )
    reply = first_client.read_reply()
    report_result(
        not isinstance(reply, str) and reply[1][1] == b"1",
        "balance=1, rolled forward from the lagging copy",
        reply,
    )
