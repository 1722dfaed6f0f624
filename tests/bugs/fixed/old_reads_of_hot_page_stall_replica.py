"""Under page service lag, reads of a hot page at older LSNs must not stall the other connections of their worker thread.

Each such miss copied all of the page's records above the page service's LSN from the log tail, up to 4,096 records
(32 MB), under the cache's lock, and applied them on the worker thread.

One page is rewritten 4,000 times while the page service lags. One connection then pipelines 500 reads of 8 bytes of it at
retained LSNs. Meanwhile another page, which is cached, is changed and read with `MIN` on eight other connections in turn,
so that one of them is on the same worker.
`--control` leaves the lag out.
"""

# cores: 4

import itertools
import os
import random
import sys
import threading
import time

from cluster import Cluster, ReplyError

HOT_PAGE, OTHER_PAGE = 7, 9

with Cluster("--replicas", 1).create() as nodes:
    primary, replica, report = map(nodes.connect, ("primary", "replica-0", "replica-0"))
    primary.check_call("TXN.COMMIT", "first", "ADD", OTHER_PAGE, 0, 1)
    replica.check_call("PAGE.READ", OTHER_PAGE, 0, 8)
    if "--control" not in sys.argv:
        nodes.check_command("fault", "lag", *nodes.pages)
    versions = []
    for batch_index in range(8):
        images = [os.urandom(8192) for _ in range(500)]
        primary.send_commands(
            ("TXN.COMMIT", f"{batch_index}-{index}", "TIMEOUT", 30000, "WRITE", HOT_PAGE, 0, image)
            for index, image in enumerate(images)
        )
        versions += [(primary.read_reply(), image[:8]) for image in images]
    replica.check_call("PAGE.READ", HOT_PAGE, 0, 8)
    time.sleep(1)

    old_versions = random.Random(1).sample(versions[2000:], 500)
    old_replies = []

    def read_old_versions():
        report.send_commands(("PAGE.READ", "AT", lsn, HOT_PAGE, 0, 8) for lsn, _ in old_versions)
        old_replies.extend(report.read_reply() for _ in old_versions)

    others = itertools.cycle([nodes.connect("replica-0") for _ in range(8)])
    thread = threading.Thread(target=read_old_versions)
    start = time.monotonic()
    thread.start()
    latencies, errors = [], []
    while thread.is_alive() or not latencies:
        lsn = primary.check_call("TXN.COMMIT", f"other-{len(latencies)}", "ADD", OTHER_PAGE, 0, 1)
        sent_at = time.monotonic()
        reply = next(others).call("PAGE.READ", "MIN", lsn, OTHER_PAGE, 0, 8)
        latencies.append(time.monotonic() - sent_at)
        errors += [reply] * isinstance(reply, ReplyError)
    duration_s = time.monotonic() - start

failed_count = sum(isinstance(reply, ReplyError) for reply in old_replies)
for (lsn, expected), reply in zip(old_versions, old_replies):
    assert isinstance(reply, ReplyError) or reply == [lsn, [lsn, expected]], f"{lsn=} {reply=}"
print(
    f"old reads: {failed_count=} of 500, {duration_s=:.2f}; cached page with a timeout of 1 s: "
    f"max_latency_s={max(latencies):.2f} error_count={len(errors)} {errors[:1]}"
)
sys.exit(max(latencies) > 1 or failed_count > 250)
