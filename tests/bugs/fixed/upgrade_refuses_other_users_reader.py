"""An application with its own user and its own copy of the cluster file cannot attach to a cluster without TLS.

The nodes run as another user, as in docs/guide/deployment.md. --control: the nodes' user owns the copy.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import Cluster
from reader_support import load_library, try_read_balance
from support import exit_with_result

NODE_USER_ID, APPLICATION_USER_ID = 1001, 1002

with Cluster("--replicas", 0) as nodes, tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
    path = shutil.copy(nodes.file, directory)
    os.chown(directory, APPLICATION_USER_ID, -1)
    os.chown(path, NODE_USER_ID if "--control" in sys.argv else APPLICATION_USER_ID, -1)
    Path(nodes.directory).parent.chmod(0o755)
    subprocess.run(["chown", "-R", str(NODE_USER_ID), nodes.directory], check=True)
    prefix = ["setpriv", f"--reuid={NODE_USER_ID}", f"--regid={NODE_USER_ID}", "--clear-groups"]
    nodes.prefixes = dict.fromkeys(nodes.nodes, prefix)
    nodes.create()
    load_library()
    os.seteuid(APPLICATION_USER_ID)
    balance = try_read_balance(path, "primary")
    os.seteuid(0)
exit_with_result(balance == 0, f"expected: balance=0; actual: {balance=}")
