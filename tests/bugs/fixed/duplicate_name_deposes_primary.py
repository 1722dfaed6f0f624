"""A second compute with the primary's name, at another address, deposes the running primary.

The other computes do not know that address, so their forwarded commits fail. The second compute must stay a
replica, even while the first is paused, and take over when it stops, as when a container moves.
The control starts none.
"""

import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, find_base_port, wait_until


def try_deposit(name, *prefix):
    return nodes.try_call(name, *prefix, "TXN.COMMIT", time.monotonic(), "TIMEOUT", 10_000, "ADD", 7, 0, 1)


with Cluster("--replicas", 1).create() as nodes:
    if "--control" not in sys.argv:
        port = find_base_port()
        original = nodes.nodes["primary"]
        addresses = {"address": f"127.0.0.1:{port}", "admin_address": f"127.0.0.1:{port + 1}"}
        text = nodes.full_text
        for key, address in addresses.items():
            text = text.replace(f'"{original[key]}"', f'"{address}"')
        duplicate_file = Path(nodes.directory, "duplicate", "cluster.toml")
        duplicate_file.parent.mkdir()
        duplicate_file.write_text(text)
        first_process = nodes.processes["primary"]
        nodes.start_node("primary", "--create", cluster_file=duplicate_file)
        nodes.processes["duplicate"] = nodes.processes["primary"]
        nodes.processes["primary"] = first_process
        nodes.nodes["duplicate"] = addresses
        nodes.endpoints["duplicate"] = nodes.endpoints["primary"]._replace(port=port)
        assert wait_until(lambda: nodes.get_admin("duplicate", "/ready"), 60) is not None
    replies = [try_deposit("primary"), try_deposit("replica-0", "PRIMARY", 10_000)]
    nodes.signal_node("primary", signal.SIGSTOP)
    time.sleep(3)
    nodes.signal_node("primary", signal.SIGCONT)
    replies.append(try_deposit("primary"))
    print(f"expected: three LSNs; actual: {replies=}")
    if not all(isinstance(reply, int) for reply in replies):
        sys.exit(1)
    if "--control" not in sys.argv:
        nodes.kill_node("primary")
        takeover_s = wait_until(lambda: isinstance(try_deposit("duplicate"), int), 30)
        print(f"after the first primary stopped: {takeover_s=}")
        sys.exit(takeover_s is None)
