"""CACHE.RESIZE crashes a compute whose machine has gained memory since the compute started.

strace makes `sysinfo` report 64 MiB until it detaches. With --control, it reports the true size.
"""

import re
import struct
import sys
from os import kill
from pathlib import Path
from signal import SIGKILL

from cluster import Cluster, wait_until

INITIAL_MEMORY_BYTES = 64 << 20
PAGE_COUNT = 20_000


def get_tracer_pid(pid):
    return int(re.search(r"TracerPid:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


with Cluster("--replicas", 1, "--cache-size", "1MiB", "--log-memory", "16MiB") as cluster:
    # The fields are uptime, three load averages and totalram.
    fields = struct.pack("5Q", 1, 0, 0, 0, INITIAL_MEMORY_BYTES).hex()
    injection = [] if "--control" in sys.argv else [f"--inject=sysinfo:poke_exit=@arg1={fields}"]
    cluster.prefixes["replica-0"] = ["strace", "-Df", "--trace=sysinfo", *injection]
    cluster.create()
    replica, connection = cluster.processes["replica-0"], cluster.connect("replica-0")
    early_reply = connection.call("CACHE.RESIZE", "1GiB")
    assert (f"{INITIAL_MEMORY_BYTES} bytes" in str(early_reply)) == bool(injection), early_reply
    tracer_pid = get_tracer_pid(replica.pid)
    assert tracer_pid, "strace is not attached"
    kill(tracer_pid, SIGKILL)
    assert wait_until(lambda: not get_tracer_pid(replica.pid), 30) is not None
    try:
        reply = connection.call("CACHE.RESIZE", "1GiB")
        for first_page in range(0, PAGE_COUNT, 100):
            slices = [field for page in range(first_page, first_page + 100) for field in (page, 0, 8192)]
            connection.call("PAGE.READ", "MIN", 0, *slices)
        is_serving = connection.call("CACHE.RESIZE", "2MiB") == "OK"
    except OSError as error:
        reply, is_serving = error, False
        wait_until(replica.poll, 5)
    exit_status = replica.poll()
print(f"expected is_serving=True; actual {is_serving=} {exit_status=} reply={reply}")
sys.exit(not is_serving)
