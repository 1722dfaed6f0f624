#!/usr/bin/env python3
"""etcd-io/etcd 20218 and 2571: the directory is a mounted volume with lost+found, for `up` and for a restore."""

import json
import os
import subprocess
import sys
import tempfile
import uuid

from local_cluster import Connection, ServerError, exit_with_result, get_binary


def try_call(address: str, *arguments, timeout_s: float = 10.0):
    """Send one command on a new connection, and return its reply or its exception."""
    try:
        connection = Connection(address, timeout_s)
        with connection.socket, connection.reader:
            return connection.call(*arguments)
    except (OSError, ServerError) as error:
        return error


def try_commit(address: str, page: int = 7) -> bool:
    return isinstance(try_call(address, "TXN.COMMIT", uuid.uuid4().hex, "ADD", page, 0, 1), int)


def read_counter(address: str, page: int, *position):
    """Return the i64 at offset 0 of page, or the exception."""
    reply = try_call(address, "PAGE.READ", *position, "FORMAT", "I64", page, 0, 8)
    return reply if isinstance(reply, Exception) else int(reply[1][1])


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def enter_namespaces(shared_memory_size: str = "2g") -> None:
    """Re-execute in new user, network and mount namespaces, with a private loopback and /dev/shm."""
    if "PORTHOLD_IN_NAMESPACES" not in os.environ:
        os.environ["PORTHOLD_IN_NAMESPACES"] = "1"
        os.execvp(
            "unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv]
        )
    run_shell(f"ip link set lo up && mount -t tmpfs -o size={shared_memory_size} tmpfs /dev/shm")


def run_command(*arguments) -> subprocess.CompletedProcess:
    return subprocess.run([get_binary(), *arguments], capture_output=True, text=True, timeout=60)


enter_namespaces()
failures = []
with tempfile.TemporaryDirectory() as directory:
    source, target, backup = (
        f"{directory}/{name}" for name in ("source", "target", "monday.backup")
    )

    def get_primary(path):
        return json.loads(run_command("status", "--json", "--dir", path).stdout)["nodes"][0][
            "address"
        ]

    for volume in (source, target):
        run_shell(
            f"mkdir {volume} && mount -t tmpfs -o size=4g tmpfs {volume} && mkdir {volume}/lost+found"
        )
    try:
        for arguments in [
            ("up", "--detach", "--dir", source),
            None,
            ("export", backup, "--dir", source),
            ("import", backup, "--dir", target),
            ("up", "--detach", "--dir", target),
        ]:
            if arguments is None:
                try_commit(get_primary(source))
            elif (result := run_command(*arguments)).returncode:
                failures.append(f"{arguments[0]}: {result.stderr.strip()}")
                break
        if not failures and (value := read_counter(get_primary(target), 7)) != 1:
            failures.append(f"the restored counter is {value!r}, expected 1")
    finally:
        for volume in (source, target):
            run_command("down", "--dir", volume)
            run_shell(f"umount --lazy {volume}")
exit_with_result(not failures, "; ".join(failures) or "up and import accept a mounted volume")
