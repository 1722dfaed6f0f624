"""A shrink and a growth of a compute that waits for the log make `cache_corrupt_frames_total` report undamaged memory.

With --control, the compute is not resized.
"""

import signal
import sys

from cluster import Cluster, wait_until

PAGE_COUNT = 1500


def count_wrong_pages():
    replica = nodes.connect("replica-0")
    return sum(replica.check_call("PAGE.READ", page, 0, 4)[1][1] != b"%04d" % page for page in range(PAGE_COUNT))


with Cluster("--replicas", 1, "--cache-size", "16MiB", "--set", "prewarm=false").create() as nodes:
    writes = [word for page in range(PAGE_COUNT) for word in ("WRITE", page, 0, b"%04d" % page)]
    lsn = nodes.connect("primary").check_call("TXN.COMMIT", "load", *writes)
    nodes.connect("replica-0").check_call("PAGE.READ", "MIN", lsn, 0, 0, 0)
    assert count_wrong_pages() == count_wrong_pages() == 0
    nodes.kill_node("replica-0")
    for name in nodes.logs:
        nodes.signal_node(name, signal.SIGSTOP)
    nodes.start_node("replica-0")
    for size in [] if "--control" in sys.argv else ["256KiB", "16MiB"]:
        assert wait_until(lambda: nodes.try_call("replica-0", "CACHE.RESIZE", size) == "OK", 10) is not None
    for name in nodes.logs:
        nodes.signal_node(name, signal.SIGCONT)
    assert nodes.wait_ready(30) is not None
    wrong_count = count_wrong_pages()
    corrupt_count = nodes.get_metrics("replica-0")["cache_corrupt_frames_total"]
print(f"expected: no corrupt frame; actual: {corrupt_count=} {wrong_count=}")
sys.exit(corrupt_count + wrong_count > 0)
