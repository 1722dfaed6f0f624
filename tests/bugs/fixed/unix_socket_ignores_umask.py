"""A compute's Unix socket ignores the node's umask, so no other user can connect.

Requires root, to connect as uid 65534. With --control, the script changes the socket's mode itself.
"""

import os
import socket
import stat
import sys
import tempfile

from cluster import Cluster


def ping_as_other_user(directory):
    if (pid := os.fork()) == 0:
        try:
            os.chdir(directory)
            os.setgid(65534)
            os.setuid(65534)
            client = socket.socket(socket.AF_UNIX)
            client.settimeout(5)
            client.connect("replica-0.sock")
            client.sendall(b"PING\r\n")
            os._exit(0 if client.recv(100) == b"+PONG\r\n" else 255)
        except OSError as error:
            os._exit(error.errno or 255)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return os.strerror(status) if status else "PONG"


if os.geteuid() != 0:
    print("expected euid=0")
    sys.exit(2)
os.umask(0)
with (
    tempfile.TemporaryDirectory() as directory,
    Cluster(
        "--replicas", 1, "--cache-size", "8MiB", "--set", f"unix_socket_directory={directory}"
    ) as cluster,
):
    os.chmod(directory, 0o755)
    cluster.create()
    path = f"{directory}/replica-0.sock"
    if "--control" in sys.argv:
        os.chmod(path, 0o777)
    mode, reply = stat.S_IMODE(os.stat(path).st_mode), ping_as_other_user(directory)
print(f"expected PONG for uid=65534 with umask=000; actual reply={reply!r} socket_mode={mode:o}")
sys.exit(reply != "PONG")
