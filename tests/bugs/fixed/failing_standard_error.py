"""Nodes must keep serving when their standard error fails (systemd/systemd 6620, 16456).

Modes: `full` (the log file's disk is full), `closed` (the pipe's reader has gone), `blocked` (it has stopped reading).
"""

import fcntl
import os
import subprocess
import sys
import threading
import time

import cluster
import support


def run_mode(mode):
    with cluster.Cluster("--replicas", 1) as nodes:
        nodes.create()
        support.kill_nodes(nodes, nodes.nodes)
        read_descriptor, write_descriptor = os.pipe()
        capacity = fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 1 << 18)
        output = os.open("/dev/full", os.O_WRONLY) if mode == "full" else write_descriptor
        for name in nodes.nodes:
            command = [cluster.BINARY, "node", "--cluster", nodes.file, name]
            nodes.processes[name] = subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=output
            )
        nodes.wait_ready(15)
        if mode == "closed":
            os.close(read_descriptor)
        if mode == "blocked":
            threading.Thread(
                target=os.write, args=(write_descriptor, bytes(2 * capacity)), daemon=True
            ).start()
            time.sleep(0.2)
        # The loss of the log's leader makes the other nodes write log lines.
        nodes.kill_node(nodes.find_log_leader())
        time.sleep(2)
        reply = support.call_with_retry(
            nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 1, timeout=15
        )
        exits = {
            name: process.poll()
            for name, process in nodes.processes.items()
            if process.poll() is not None
        }
        print(f"mode={mode} reply={str(reply)[:70]} exits={exits}")
        return isinstance(reply, int) and not exits


modes = ["control"] if "--control" in sys.argv else ["full", "closed", "blocked"]
failed_modes = [mode for mode in modes if not run_mode(mode)]
print(f"expected a commit and no exit in each mode; actual failed_modes={failed_modes}")
sys.exit(bool(failed_modes))
