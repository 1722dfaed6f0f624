"""The daily scrub never verifies a run's header, index or trailer, so one lost disk later loses the shard.

One bit flips in the index of a run of page-0. Two daily scrubs pass (libfaketime steps its clocks).
Then page-1 loses its disk, and page-0 restarts. With --control the bit is in a block, which the scrub repairs.
"""

import os
import shutil
import struct
import time

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    flip_bit,
    get_directory,
    get_metric,
    get_state,
    list_runs,
    read_uncached,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)


def set_clock_offset(path, offset_seconds):
    with open(f"{path}.new", "w") as file:
        file.write(f"{offset_seconds:+d}\n")
    os.replace(f"{path}.new", path)


def count_read_bytes(process):
    return int(open(f"/proc/{process.pid}/io").read().split()[1])


library = os.environ.get("FAKETIME_LIBRARY")
require_setup(library, "FAKETIME_LIBRARY is not set")
with cluster.Cluster(
    "--replicas", 1, "--retention", "1s", "--set", "max_staleness=1s", "--set", "log_retention=1s"
) as nodes:
    clock_path = os.path.join(nodes.directory, "page-0.clock")
    set_clock_offset(clock_path, 0)
    nodes.prefixes["page-0"] = [
        "env",
        f"LD_PRELOAD={library}",
        f"FAKETIME_TIMESTAMP_FILE={clock_path}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=0",
        "FAKETIME_DISABLE_SHM=1",
    ]
    nodes.create()
    require_setup(
        wait_until_durable(nodes, nodes.pages, write_pages(nodes, 0, 18_000, 100)), "no flush"
    )
    require_setup(wait_until_truncated(nodes), "the log was not truncated")
    time.sleep(12)
    path = list_runs(nodes, "page-0")[0]
    size_bytes = os.path.getsize(path)
    with open(path, "rb") as file:
        (index_offset,) = struct.unpack("<Q", os.pread(file.fileno(), 8, size_bytes - 16))
    flip_bit(path, index_offset // 2 if IS_CONTROL else (index_offset + size_bytes) // 2)
    for day in (1, 2):
        read_bytes = count_read_bytes(nodes.processes["page-0"])
        set_clock_offset(clock_path, day * 25 * 3600)
        time.sleep(12)
        read_bytes = count_read_bytes(nodes.processes["page-0"]) - read_bytes
        print(
            f"day={day} scrubbed_mib={read_bytes // MIB} damaged_stores_total={get_metric(nodes, 'page-0', 'damaged_stores_total')}"
        )
        require_setup(read_bytes >= index_offset // 2, "the scrub did not run")
    require_setup(nodes.wait_ready(30) is not None, f"unready={nodes.list_unready()}")

    nodes.kill_node("page-1")
    shutil.rmtree(get_directory(nodes, "page-1"))
    nodes.start_node("page-1")
    nodes.wait_ready(15)
    print(
        f"after the loss of page-1's disk: states={[get_state(nodes, name) for name in nodes.pages]}",
        *nodes.search_logs("can supply")[-1:],
    )
    nodes.kill_node("page-0")
    nodes.start_node("page-0")
    value = read_uncached(nodes, "replica-0", 0)
    report_result(
        value == 100,
        "value=100",
        f"value={value} states={[get_state(nodes, name) for name in nodes.pages]}",
    )
