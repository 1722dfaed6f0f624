"""A parallel scan with a bounded number of reads in flight got timely reads refused, its own and other clients'.

Each scan connection keeps at most 4 batches of 1,000 cached reads in flight. One uses `MIN`, and the others `AT`.
Another client sends a pipeline of 5 reads every 20 ms. The control has one scan connection.
"""
# cores: 8

import multiprocessing
import socket
import sys
import time
from collections import Counter

from cluster import Cluster, ReplyError

NAME = "replica-0"
SCAN_COUNT = 1 if "--control" in sys.argv else 8
BATCH_READS = 1000
MAX_PENDING_READS = 4 * BATCH_READS
# A busy machine's stalls stay far below a tenth of this, at which a read is rightly refused.
TIMEOUT_MS = 4000


def run_scan(port, position, lsn, end, results):
    connection = socket.create_connection(("127.0.0.1", port), 60)
    batch = "".join(f"PAGE.READ {position} {lsn} TIMEOUT {TIMEOUT_MS} {page} 0 8\r\n" for page in range(BATCH_READS)).encode()
    pending_count, counts = 0, Counter()
    while time.monotonic() < end:
        while pending_count + BATCH_READS <= MAX_PENDING_READS:
            connection.sendall(batch)
            pending_count += BATCH_READS
        data = connection.recv(1 << 20)
        # The pages are zeros, so each reply has exactly one of these bytes.
        success_count, error_count = data.count(b"$"), data.count(b"-")
        counts.update(OK=success_count, ERROR=error_count)
        pending_count -= success_count + error_count
    results.put(counts)


with Cluster("--replicas", 2).create() as cluster:
    lsn = cluster.connect("primary").check_call("TXN.COMMIT", "first", "TIMEOUT", 30_000, "ADD", 2000, 0, 1)
    connection = cluster.connect(NAME)
    for first_page in range(0, BATCH_READS, 100):
        slices = [part for page in range(first_page, first_page + 100) for part in (page, 0, 8)]
        connection.check_call("PAGE.READ", "MIN", lsn, "TIMEOUT", 10_000, *slices)
    end, results = time.monotonic() + 6, multiprocessing.Queue()
    for index in range(SCAN_COUNT):
        position = "AT" if index else "MIN"
        multiprocessing.Process(target=run_scan, args=(cluster.ports[NAME], position, lsn, end, results)).start()
    pipeline_counts = Counter()
    while time.monotonic() < end:
        connection.send_commands(("PAGE.READ", "MIN", lsn, "TIMEOUT", TIMEOUT_MS, page, 0, 8) for page in range(5))
        replies = [connection.read_reply() for _ in range(5)]
        pipeline_counts.update(reply.kind if isinstance(reply, ReplyError) else "OK" for reply in replies)
        time.sleep(0.02)
    scan_counts = sum((results.get(timeout=60) for _ in range(SCAN_COUNT)), Counter())
print(f"{pipeline_counts=} {scan_counts=}")
sys.exit(set(pipeline_counts) != {"OK"} or set(scan_counts) != {"OK"})
