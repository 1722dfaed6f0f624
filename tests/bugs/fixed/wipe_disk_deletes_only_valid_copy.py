"""`fault wipe-disk` without --force deletes a shard's only valid copy if the other, failed copy has been stopped.

With --control the failed copy keeps running.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from cluster import BINARY, Connection, Endpoint, wait_until

is_control = "--control" in sys.argv
root = tempfile.mkdtemp(dir=os.environ.get("STRESS_DIRECTORY"))
directory = f"{root}/cluster"


def run_command(*arguments):
    return subprocess.run(
        [BINARY, *arguments, "--dir", directory], capture_output=True, text=True, timeout=60
    )


def get_node(name):
    return next(
        node
        for node in json.loads(run_command("status", "--json").stdout)["nodes"]
        if node["name"] == name
    )


def call_node(name, *arguments):
    host, port = get_node(name)["address"].rsplit(":")
    return Connection(Endpoint(host, int(port), None, None)).call(*arguments)


def commit_operations(commit_id, *operations):
    assert (
        wait_until(
            lambda: isinstance(
                call_node("primary", "TXN.COMMIT", commit_id, "TIMEOUT", 10000, *operations), int
            ),
            20,
        )
        is not None
    )


def wait_for_state(name, state):
    if wait_until(lambda: get_node(name)["state"] == state, 20) is None:
        print(f"set-up failed: expected state={state}, actual: {get_node(name)}")
        sys.exit(2)


try:
    assert (
        run_command("up", "--detach", "--replicas", "1", "--set", "log_retention=1s").returncode
        == 0
    )
    commit_operations("opening", "ADD", 7, 0, 100)
    for index in range(200):
        commit_operations(
            f"load-{index}",
            *[
                value
                for page in range(128)
                for value in ("WRITE", 1000 + page, 0, bytes([index + 1]) * 8192)
            ],
        )
    time.sleep(3)
    # A disk restore that leaves page-1 newer than the log (docs/guide/backups.md, Restoring disks, step 2).
    names = ["log-0", "log-1", "log-2", "page-0"]
    run_command("fault", "kill", "*")
    for name in names:
        subprocess.run(["cp", "-a", f"{directory}/{name}", f"{root}/{name}"], check=True)
    run_command("fault", "start")
    for name in ("primary", "page-1"):
        wait_for_state(name, "running")
    commit_operations("abandoned", "ADD", 7, 0, 1)
    for index in range(80):
        commit_operations(
            f"abandoned-{index}",
            *[
                value
                for page in range(128)
                for value in ("WRITE", 1000 + page, 0, bytes([index + 1]) * 8192)
            ],
        )
    time.sleep(2)
    run_command("fault", "kill", "*")
    for name in names:
        shutil.rmtree(f"{directory}/{name}")
        os.rename(f"{root}/{name}", f"{directory}/{name}")
    subprocess.run([BINARY, "new-incarnation", f"{directory}/{names[0]}"], check=True)
    subprocess.run(
        [BINARY, "mark-restored", *(f"{directory}/{name}" for name in names[:3])],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    run_command("fault", "start")
    wait_for_state("page-0", "running")
    wait_for_state("page-1", "failed")
    commit_operations("after-restore", "ADD", 7, 0, 5)

    run_command("fault", "kill", "page-0" if is_control else "page-*")
    wipe = run_command("fault", "wipe-disk", "page-0")
    run_command("fault", "start")
    wait_until(lambda: get_node("page-0")["state"] == "running", 6)
    reply = call_node("replica-0", "PAGE.READ", "TIMEOUT", 2000, "FORMAT", "I64", 7, 0, 8)
    balance = int(reply[1][1]) if isinstance(reply, list) else reply
    print(
        f"{wipe.stderr.strip()} states={[get_node(name)['state'] for name in ('page-0', 'page-1')]}"
    )
    print(
        f"expected wipe status=2 and balance=105, actual: wipe status={wipe.returncode} balance={balance}"
    )
    sys.exit(0 if wipe.returncode != 0 and balance == 105 else 1)
finally:
    run_command("down")
    shutil.rmtree(root, ignore_errors=True)
