"""etcd-io/etcd 20218 and 2571: the directory is a mounted volume with lost+found, for `up` and for a restore."""

import json
import subprocess
import tempfile

from cluster import BINARY, Connection, Endpoint
from support import exit_with_result, run_shell


def run_command(*arguments):
    return subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=60)


def check_command(*arguments):
    result = run_command(*arguments)
    if result.returncode:
        exit_with_result(False, f"{arguments[0]}: {result.stderr.strip()}")


def connect_primary(directory):
    statuses = json.loads(run_command("status", "--json", "--dir", directory).stdout)["nodes"]
    host, port = statuses[0]["address"].split(":")
    return Connection(Endpoint(host, int(port), None, None), 10)


with tempfile.TemporaryDirectory() as directory:
    source = f"{directory}/source"
    target = f"{directory}/target"
    backup = f"{directory}/monday.backup"
    for volume in (source, target):
        run_shell(f"mkdir {volume} && mount -t tmpfs -o size=4g tmpfs {volume}")
        run_shell(f"mkdir {volume}/lost+found")
    try:
        check_command("up", "--detach", "--dir", source)
        connect_primary(source).check_call("TXN.COMMIT", "deposit", "ADD", 7, 0, 1)
        check_command("export", backup, "--dir", source)
        check_command("import", backup, "--dir", target)
        check_command("up", "--detach", "--dir", target)
        reply = connect_primary(target).check_call("PAGE.READ", "FORMAT", "I64", 7, 0, 8)
    finally:
        for volume in (source, target):
            run_command("down", "--dir", volume)
            run_shell(f"umount --lazy {volume}")
counter = int(reply[1][1])
exit_with_result(counter == 1, f"expected: counter=1; actual: {counter=}")
