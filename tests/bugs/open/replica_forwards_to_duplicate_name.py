"""After a pause of the primary, a replica forwards commits to a second compute with that name, which refuses them.

No node is a candidate. The control omits the pause.
"""

# trigger: depends on timing
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, find_base_port, wait_until


def try_deposit(name, *prefix):
    return nodes.try_call(name, *prefix, "TXN.COMMIT", time.monotonic(), "ADD", 7, 0, 1)


with Cluster("--replicas", 1).create() as nodes:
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
    if "--control" not in sys.argv:
        nodes.signal_node("primary", signal.SIGSTOP)
        time.sleep(3)
        nodes.signal_node("primary", signal.SIGCONT)
    time.sleep(3)
    replies = [try_deposit("primary"), *(try_deposit("replica-0", "PRIMARY", 3000) for _ in range(3))]
    print(f"expected: four LSNs; actual: {replies=}")
    sys.exit(not all(isinstance(reply, int) for reply in replies))
