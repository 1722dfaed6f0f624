"""A page node that catches up on small changes exceeds its memory rule. With --control, there is no lag."""

import os
import random
import sys
import time

from cluster import Cluster, encode_command, wait_until

OPERATION_COUNT, BODY_COUNT, COMMIT_COUNT = 50_000, 40, int(os.environ.get("COMMIT_COUNT", 750))
LENGTH = int(os.environ.get("LENGTH", 2))
generator = random.Random(1)
bodies = [
    b"".join(
        encode_command(["WRITE", generator.randrange(390_000_000), 64, b"x" * LENGTH])[4:]
        for _ in range(OPERATION_COUNT)
    )
    for _ in range(BODY_COUNT)
]
with Cluster("--replicas", 0, "--copies", 1).create() as cluster:
    connection = cluster.connect("primary", 60)
    if "--control" not in sys.argv:
        cluster.check_command("fault", "lag", "page-0")
    for index in range(COMMIT_COUNT):
        header = encode_command(["TXN.COMMIT", f"id-{index}", "TIMEOUT", 30000])[4:]
        connection.socket.sendall(b"*%d\r\n" % (4 + 4 * OPERATION_COUNT) + header + bodies[index % BODY_COUNT])
        lsn = connection.read_reply()
        assert isinstance(lsn, int), lsn
    cluster.check_command("fault", "lag", "page-0", "--bytes", "0B")
    start = time.monotonic()
    assert wait_until(lambda: cluster.get_metrics("page-0").get("lsn", 0) >= lsn, 120) is not None
    seconds = time.monotonic() - start
    time.sleep(5)
    memory = cluster.get_memory_mib("page-0")
    rule_mb = 400 + 0.04 * 3 * lsn / 1e6
    peak_mb = memory["VmHWM"] * 2**20 / 1e6
    print(f"{lsn=} {seconds=:.1f} {memory} log={cluster.get_memory_mib('log-0')} {peak_mb=:.0f} {rule_mb=:.0f}")
    sys.exit(peak_mb > 1.1 * rule_mb)
