"""Another user binds a compute's abstract socket while the compute is down, to block its readers or pose as it.

The node runs as a service user who owns the cluster file. The other user's listener never answers. A reader must
send it nothing, and must attach once the node is back. With --control, nobody else binds the name.
"""

import os
import socket
import struct
import subprocess
import sys
from pathlib import Path

from cluster import Cluster
from reader_support import try_read_balance
from restore_support import OPTIONS, send_payment, start_cluster
from support import exit_with_result

NODE_USER_ID, OTHER_USER_ID = 4321, 65534


def listen_as_other_user(name):
    """The kernel reports the effective user of `listen` to a client."""
    listener = socket.socket(socket.AF_UNIX)
    os.seteuid(OTHER_USER_ID)
    listener.bind(name)
    listener.listen(4096)
    os.seteuid(0)
    listener.settimeout(0.1)
    return listener


def count_handshake_bytes(nodes, listener):
    """Sends the node's first message to a reader, and returns the length of the reader's answer."""
    preface = b"\xffPHD" + struct.pack("<II", 7, 7)
    challenge = preface + bytes(16) + int(nodes.config["database"], 16).to_bytes(16, "little") + bytes(8)
    program = "import sys, reader_support; reader_support.try_read_balance(sys.argv[1], 'primary', 2000)"
    reader, byte_count = subprocess.Popen([sys.executable, "-c", program, nodes.file]), 0
    while reader.poll() is None:
        try:
            with listener.accept()[0] as connection:
                connection.sendall(challenge)
                byte_count += len(connection.recv(4096))
        except OSError:
            pass
    assert reader.returncode == 0
    return byte_count


with Cluster(*OPTIONS, "--set", "warm_restart=false") as nodes:
    Path(nodes.directory).parent.chmod(0o755)
    subprocess.run(["chown", "-R", str(NODE_USER_ID), nodes.directory], check=True)
    prefix = ["setpriv", f"--reuid={NODE_USER_ID}", f"--regid={NODE_USER_ID}", "--clear-groups"]
    nodes.prefixes = dict.fromkeys(nodes.nodes, prefix)
    nodes.create()
    assert isinstance(send_payment(nodes, "payment", 100), int)
    assert try_read_balance(nodes.file, "primary") == 100
    nodes.kill_node("primary")
    byte_count = 0
    if "--control" not in sys.argv:
        listener = listen_as_other_user(f"\0porthold/{nodes.config['database']}/0/primary")
        byte_count = count_handshake_bytes(nodes, listener)
    start_cluster(nodes, ["primary"])
    balance = try_read_balance(nodes.file, "primary")
message = f"expected: byte_count=0 balance=100; actual: {byte_count=} {balance=}"
exit_with_result((byte_count, balance) == (0, 100), message)
