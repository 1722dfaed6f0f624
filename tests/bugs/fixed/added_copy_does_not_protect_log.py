"""After "Add a copy of a shard", one stopped page node and one lost page disk lose acknowledged commits.

The log nodes truncate as if the shard still had one copy.
--control restarts the log nodes after the copy is added. Otherwise they get no signal.
"""
import shutil
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, find_base_port, wait_until
from log_support import write_log
from restore_support import OPTIONS, send_payment, start_cluster
from support import exit_with_result, read_number

IS_CONTROL = "--control" in sys.argv
LOG_RETENTION_S = 2
SETTINGS = ("--copies", 1, "--set", f"log_retention={LOG_RETENTION_S}s")

with Cluster(*OPTIONS, *SETTINGS).create() as nodes:
    assert isinstance(send_payment(nodes, "first", 100), int)
    port = find_base_port()
    with open(nodes.file, "a") as file:
        file.write(
            f'\n[[node]]\nname = "page-1"\nrole = "page"\nshard = 0\n'
            f'address = "127.0.0.1:{port}"\nadmin_address = "127.0.0.1:{port + 1}"\n'
        )
    nodes.load_file()
    start_cluster(nodes, ["page-1"])
    for name in nodes.computes + nodes.pages:
        nodes.signal_node(name, signal.SIGHUP)
    for name in nodes.logs * IS_CONTROL:
        nodes.kill_node(name, signal.SIGTERM)
        start_cluster(nodes, [name])
    assert wait_until(nodes.is_running, 30) is not None, nodes.get_states()
    time.sleep(3)

    nodes.kill_node("page-1", signal.SIGTERM)
    assert isinstance(send_payment(nodes, "second", 900), int)
    write_log(nodes, 150)
    time.sleep(LOG_RETENTION_S + 8)
    segments = {name: sorted(path.name for path in Path(nodes.directory, name, "data").glob("*.segment")) for name in nodes.logs}

    nodes.kill_node("page-0")
    shutil.rmtree(f"{nodes.directory}/page-0")
    nodes.start_node("page-0")
    nodes.start_node("page-1")
    nodes.check_command("fault", "wipe-cache", "primary")
    balance = read_number(nodes, "primary", 1)
    states = nodes.get_states()
    print(segments, *nodes.search_logs("no other copy")[-2:], sep="\n")
exit_with_result(balance == 1000, f"expected balance=1000; actual {balance=} {states=}")
