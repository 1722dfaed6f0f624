"""The service user cannot restore directories that root owns and the service's group may write.

Nodes run on such directories, which `cp -r` by root and a recursive `chgrp` and `chmod g+rwX` leave. Both
restore commands now try to give the files to root, and fail after they have changed the file and one disk.

--control: the service user owns the directories.
"""

import os
import subprocess
import sys

from cluster import BINARY, Cluster
from restore_support import OPTIONS, send_payment, start_cluster, stop_nodes
from support import exit_with_result

SERVICE_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS) as nodes:
    subprocess.run(["chown", "-R", "65534:65534", nodes.directory], check=True)
    nodes.prefixes = dict.fromkeys(nodes.nodes, SERVICE_USER)
    nodes.create()
    stop_nodes(nodes)
    directories = [f"{nodes.directory}/{name}" for name in nodes.logs]
    if "--control" not in sys.argv:
        subprocess.run(["chown", "-R", "0:65534", *directories], check=True)
        subprocess.run(["chmod", "-R", "g+rwX", *directories], check=True)
    start_cluster(nodes, nodes.nodes)
    assert isinstance(send_payment(nodes, "first", 100), int)
    stop_nodes(nodes)
    commands = [["new-incarnation", directories[0]], ["mark-restored", *directories]]
    statuses = [subprocess.call([*SERVICE_USER, BINARY, *command]) for command in commands]
exit_with_result(statuses == [0, 0], f"expected: statuses=[0, 0]; actual: {statuses=}")
