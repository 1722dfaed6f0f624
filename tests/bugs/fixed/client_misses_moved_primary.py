"""A running Rust client must follow a promotion of a replica that was added again at a new address.

The replica is removed and added as docs/guide/replacement.md says, which needs no SIGHUP. With --control
it keeps its address.
"""

import shutil
import signal
import subprocess
import sys

from clients_support import get_driver, parse_calls
from cluster import Cluster, find_base_port, wait_until


def move_node(nodes, name):
    with open(nodes.file) as file:
        text = file.read()
    for port, key in enumerate(("address", "admin_address"), find_base_port()):
        text = text.replace(f'"{nodes.nodes[name][key]}"', f'"127.0.0.1:{port}"')
        nodes.nodes[name][key] = f"127.0.0.1:{port}"
    with open(nodes.file, "w") as file:
        file.write(text)


with Cluster("--replicas", 2) as nodes:
    driver = get_driver("clients_driver")
    nodes.create()
    command = [driver, nodes.file, "1000", "stream", "20000", "200"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        output = process.stdout.readline()
        nodes.kill_node("replica-1", signal.SIGTERM)
        shutil.rmtree(f"{nodes.directory}/replica-1")
        if "--control" not in sys.argv:
            move_node(nodes, "replica-1")
        nodes.start_node("replica-1")
        assert nodes.wait_ready(8) is not None, nodes.list_unready()
        status, text = nodes.run_command("promote", "replica-1")
        assert status == 0, text
        assert wait_until(lambda: nodes.find_primary() == "replica-1", 3) is not None
        output += process.stdout.read()
    print("new address:", nodes.nodes["replica-1"]["address"])
    print("CLUSTER.NODES:", nodes.connect("replica-0").call("CLUSTER.NODES"))
results = [call.result for call in parse_calls(output) if call.start_ms > 15000]
assert results, output
failures = [result for result in results if not result.startswith("OK")]
print(
    f"expected: commits follow the promotion; actual: {len(failures)} of the last "
    f"{len(results)} failed {failures[-1:]}"
)
sys.exit(int(bool(failures)))
