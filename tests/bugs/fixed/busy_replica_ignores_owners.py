"""A replica that waits for a CPU must not keep bypassing the owners while no fetch is answered.

The other replicas hold every page in memory, and the page nodes are paused. One busy process shares the CPU of
replica-0. With --control, that process does not run.
"""
# cores: 4

import os
import signal
import subprocess
import sys
import time
from collections import Counter

from cluster import Cluster, ReplyError

NAME, PAGE_COUNT, PAUSE_SECONDS = "replica-0", 4000, 4
node_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, other_cpus)
# Spaced pages start no readahead.
pages = [1000 + 10_007 * index for index in range(PAGE_COUNT)]
HIT_LOAD = """
import socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
requests = b"PAGE.READ AT %b 7 0 8\\r\\n" % sys.argv[2].encode() * 1000 + b"ECHO !\\r\\n"
connection.sendall(requests * 3)
while True:
    connection.sendall(requests * connection.recv(1 << 20).count(b"!"))
"""


def read_pages(connection, lsn, pages):
    """Returns the kind of each reply."""
    connection.send_commands(("TAG", page, "PAGE.READ", "AT", lsn, page, 0, 8) for page in pages)
    replies = [connection.read_reply()[1] for _ in pages]
    return [reply.kind if isinstance(reply, ReplyError) else "OK" for reply in replies]


with Cluster("--replicas", 4, "--fetch-delay", "2ms..5ms", "--set", "prewarm=false") as cluster:
    cluster.prefixes[NAME] = ["taskset", "-c", str(node_cpu)]
    cluster.create()
    lsn = cluster.connect("primary").check_call("TXN.COMMIT", "first", "ADD", 7, 0, 1)
    time.sleep(3)
    connection = cluster.connect(NAME)
    read_pages(connection, lsn, [7])
    # Every replica loads every page, and replica-0 then drops them.
    for start in range(0, PAGE_COUNT, 50):
        for name in cluster.computes[1:]:
            assert set(read_pages(cluster.connect(name), lsn, pages[start : start + 50])) == {"OK"}
    connection.check_call("CACHE.CLEAR")
    read_pages(connection, lsn, [7])
    commands = [[sys.executable, "-c", HIT_LOAD, str(cluster.ports[NAME]), str(lsn)]] * 2
    if "--control" not in sys.argv:
        commands += [["taskset", "-c", str(node_cpu), "sh", "-c", "while :; do :; done"]]
    processes = [subprocess.Popen(command) for command in commands]
    time.sleep(1)
    for name in cluster.pages:
        cluster.signal_node(name, signal.SIGSTOP)
    before = cluster.get_metrics(NAME)
    for second in range(PAUSE_SECONDS):
        start = time.monotonic()
        counts = Counter(read_pages(connection, lsn, pages[100 * second : 100 * second + 100]))
        print(f"{second=} {dict(counts)}")
        time.sleep(max(0, start + 1 - time.monotonic()))
    after = cluster.get_metrics(NAME)
    print({key: after[key] - before[key] for key in after if "bypass" in key})
    for process in processes:
        process.kill()
    # replica-0 owns a quarter of the pages, so about 75 reads can succeed.
    print(f"success_count={counts['OK']}")
    sys.exit(counts["OK"] < 40)
