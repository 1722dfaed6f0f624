"""Concurrent `add-replica` commands overwrite each other's cluster file. With --control they run one after another."""

import json
import subprocess
import sys
import tempfile
import time

from cluster import BINARY
from upgrade_support import require

COMMAND_COUNT, TIMEOUT_SECONDS = 3, 20

with tempfile.TemporaryDirectory() as parent:
    directory = f"{parent}/cluster"

    def run_command(*arguments):
        return subprocess.run(
            [BINARY, *arguments, "--dir", directory], capture_output=True, text=True
        )

    require(
        run_command("up", "--detach", "--replicas", "0", "--cache-size", "8MiB").returncode == 0,
        "`up` failed",
    )
    processes = []
    try:
        for _ in range(COMMAND_COUNT):
            processes.append(
                subprocess.Popen(
                    [BINARY, "add-replica", "--dir", directory],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                )
            )
            if "--control" in sys.argv:
                processes[-1].wait()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline and any(process.poll() is None for process in processes):
            time.sleep(0.1)
        statuses = [process.poll() for process in processes]
        nodes = json.loads(run_command("status", "--json").stdout)["nodes"]
        states = {
            node["name"]: node["state"] for node in nodes if node["name"].startswith("replica")
        }
    finally:
        for process in processes:
            process.kill()
            print(process.communicate()[0].strip() or "(no output)")
        run_command("down")
    is_correct = None not in statuses and list(states.values()) == ["running"] * statuses.count(0)
    print(
        f"expected every command to end in {TIMEOUT_SECONDS} s, and a running replica for each success, actual: statuses={statuses} replicas={states}"
    )
    sys.exit(0 if is_correct else 1)
