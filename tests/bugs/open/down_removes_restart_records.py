"""After `porthold down`, two log nodes with intact disks do not serve without the third.

With --control, `porthold fault kill` stops the nodes.
"""

import json
import subprocess
import sys
from pathlib import Path

from local_cluster import Cluster, get_binary, wait_until

with Cluster(get_binary(), "--replicas", "0") as nodes:
    nodes.run_command(*(["fault", "kill", "*"] if "--control" in sys.argv else ["down"]))
    options = ["--cluster", f"{nodes.directory}/cluster.toml"]
    output_path = Path(nodes.directory, "logs", "restart.log")
    with output_path.open("a") as output:
        processes = [
            subprocess.Popen([nodes.binary, "node", *options, name], stderr=output)
            for name in ("log-0", "log-1", "page-0", "page-1", "primary")
        ]

    def is_primary_running():
        status = subprocess.run([nodes.binary, "status", "--json", *options], capture_output=True)
        states = {node["name"]: node["state"] for node in json.loads(status.stdout)["nodes"]}
        return states["primary"] == "running"

    def is_record_missing():
        return "no restart record" in output_path.read_text()

    assert wait_until(lambda: is_primary_running() or is_record_missing(), 60), output_path.read_text()
    is_running, lacks_record = is_primary_running(), is_record_missing()
    for process in processes:
        process.kill()
        process.wait()
print(f"expected: is_running=True; actual: {is_running=} {lacks_record=}")
sys.exit(not is_running)
