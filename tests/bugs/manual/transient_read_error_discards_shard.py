"""One second of read errors makes page nodes set intact runs aside for good.

strace makes the file reads of both copies fail with EIO, as an interruption of shared storage does.
No byte on either disk changes. With --control strace attaches and injects nothing.
"""

import glob
import hashlib
import os
import signal
import subprocess

import cluster
import support
from pages_support import (
    IS_CONTROL,
    get_directory,
    get_state,
    read_uncached,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)


def hash_first_file(nodes, name):
    paths = glob.glob(os.path.join(get_directory(nodes, name), "data", "0" * 16 + "-*"))
    return [hashlib.sha256(open(path, "rb").read()).hexdigest() for path in paths]


def is_traced(process):
    return all(
        "TracerPid:\t0\n" not in open(path).read()
        for path in glob.glob(f"/proc/{process.pid}/task/*/status")
    )


with cluster.Cluster("--replicas", 1, "--set", "log_retention=1s") as nodes:
    nodes.create()
    require_setup(
        wait_until_durable(nodes, nodes.pages, write_pages(nodes, 0, 18_000, 100)), "no flush"
    )
    require_setup(wait_until_truncated(nodes), "the log was not truncated")
    hashes = [hash_first_file(nodes, name) for name in nodes.pages]
    require_setup(all(hashes), "a copy has no first run")
    injection = [] if IS_CONTROL else ["-e", "inject=pread64,preadv2:error=EIO"]
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                os.devnull,
                "-e",
                "trace=pread64,preadv2",
                *injection,
                "-p",
                str(nodes.processes[name].pid),
            ]
        )
        for name in nodes.pages
    ]
    try:

        def are_traced():
            return all(is_traced(nodes.processes[name]) for name in nodes.pages)

        require_setup(cluster.wait_until(are_traced, 10) is not None, "strace did not attach")
        print(f"during the fault: {read_uncached(nodes, 'replica-0', 0, 0.5)}")
    finally:
        for tracer in tracers:
            tracer.send_signal(signal.SIGINT)
            tracer.wait()
    print(f"after the fault: {read_uncached(nodes, 'replica-0', 0, 10)}")
    support.kill_nodes(nodes, nodes.pages)
    support.start_nodes(nodes, nodes.pages)
    value = read_uncached(nodes, "replica-0", 0)
    states = [get_state(nodes, name) for name in nodes.pages]
    is_unchanged = hashes == [hash_first_file(nodes, name) for name in nodes.pages]
    damaged_count = len(glob.glob(os.path.join(nodes.directory, "page-*", "data", "*.damaged")))
    report_result(
        value == 100,
        "value=100 once the disks work again, at the latest after a restart",
        f"value={value} states={states} damaged_count={damaged_count} files_unchanged={is_unchanged}",
    )
