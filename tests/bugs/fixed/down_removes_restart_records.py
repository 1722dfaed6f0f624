"""After `porthold down`, two log nodes with intact disks do not serve without the third.

With --control, `porthold fault kill` stops the nodes.
"""

import sys

from cluster import Cluster, wait_until

with Cluster("--replicas", 0, is_supervised=True) as nodes:
    nodes.check_command(*(["fault", "kill", "*"] if "--control" in sys.argv else ["down"]))
    names = ("log-0", "log-1", "page-0", "page-1", "primary")
    for name in names:
        nodes.start_node(name)

    def is_primary_running():
        return nodes.get_states()["primary"] == "running"

    def is_record_missing():
        return bool(nodes.search_logs("no restart record"))

    assert wait_until(lambda: is_primary_running() or is_record_missing(), 60), nodes.search_logs("")
    is_running = is_primary_running()
    lacks_record = is_record_missing()
    for name in names:
        nodes.kill_node(name)
print(f"expected: is_running=True; actual: {is_running=} {lacks_record=}")
sys.exit(not is_running)
