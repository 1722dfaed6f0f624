"""An embedded compute that a restore has stopped still reads a snapshot and confirms a lost token.

With --control, the cluster restarts without a restore.
"""

import subprocess
import tempfile

import support
from clients_support import build_driver
from sqlite_support import IS_CONTROL, run_main, start_services


def main():
    with tempfile.TemporaryDirectory() as directory:
        program = build_driver(directory, "diverged_snapshot_host", ["porthold-embed"])
        with start_services() as nodes:
            support.kill_nodes(nodes, nodes.nodes)
            support.copy_directories(nodes, nodes.nodes, "", "copy")
            support.start_nodes(nodes, nodes.nodes)
            pipe = subprocess.PIPE
            host = subprocess.Popen([program, nodes.file], stdin=pipe, stdout=pipe, text=True)
            assert host.stdout.readline() == "25\n"
            support.kill_nodes(nodes, nodes.nodes)
            if not IS_CONTROL:
                support.copy_directories(nodes, nodes.nodes, "copy", "")
                support.mark_restored(nodes)
            support.start_nodes(nodes, nodes.nodes)
            assert nodes.wait_ready(60) is not None
            latest, read, confirmation = host.communicate("\n")[0].splitlines()
    expected = "Ok" if IS_CONTROL else "Err"
    assert latest.startswith("Ok" if IS_CONTROL else "Err(Diverged"), f"{latest=}"
    print(f"expected: {expected} twice; actual: {read=} {confirmation=}")
    return int(not (read.startswith(expected) and confirmation.startswith(expected)))


run_main(main)
