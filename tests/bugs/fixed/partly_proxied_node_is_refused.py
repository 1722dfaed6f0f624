"""A replica of a cluster that was never restored cannot start through the only log node that it reaches.

Its cluster file has the address of log-0, and proxies that are down for the others. With --control, it
has an alias for log-0 too.
"""

import sys
from pathlib import Path

from cluster import Cluster, wait_until

with Cluster("--replicas", 1, "--cache-size", "8MiB") as nodes:
    nodes.create().kill_node("replica-0")
    # Nothing listens on 127.0.0.2.
    hosts = {"log-1": "127.0.0.2", "log-2": "127.0.0.2"}
    if "--control" in sys.argv:
        hosts["log-0"] = "localhost"
    text = Path(nodes.file).read_text()
    for name, host in hosts.items():
        text = text.replace(nodes.nodes[name]["address"], f"{host}:{nodes.ports[name]}")
    nodes.file = f"{nodes.directory}/proxied.toml"
    Path(nodes.file).write_text(text)
    nodes.start_node("replica-0")
    is_ready = wait_until(lambda: nodes.get_admin("replica-0", "/ready"), 25) is not None
print(f"expected: is_ready=True; actual: {is_ready=}")
sys.exit(not is_ready)
