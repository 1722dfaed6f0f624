"""A page node whose shard is corrected at run time still counts for its first shard.

page-4 is added to shard 0 by mistake. It is stopped, emptied, given shard 1 in the cluster file and started,
and every node gets SIGHUP. The log nodes accept its reports, which name shard 1, for shard 0. One stopped
page node and one lost page disk then lose acknowledged commits.

--control: page-4 has shard 1 from the start.
"""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, find_base_port, wait_until
from log_support import write_log
from restore_support import start_cluster
from support import call_with_retry, exit_with_result, read_number

OPTIONS = ("--replicas", 0, "--shards", 2, "--cache-size", "8MiB", "--set", "log_retention=2s")
PAGES = range(0, 1_000_000, 50_021)


def add_copy(nodes, text, port, shard):
    Path(nodes.file).write_text(
        f'{text}\n[[node]]\nname = "page-4"\nrole = "page"\nshard = {shard}\n'
        f'address = "127.0.0.1:{port}"\nadmin_address = "127.0.0.1:{port + 1}"\n'
    )
    nodes.load_file()
    start_cluster(nodes, ["page-4"])
    for name in nodes.nodes:
        nodes.signal_node(name, signal.SIGHUP)
    assert wait_until(nodes.is_running, 30) is not None, nodes.get_states()
    time.sleep(3)


def send_payments(nodes, commit_id, amount):
    operations = [item for page in PAGES for item in ("ADD", page, 0, amount)]
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, *operations), int)


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS) as nodes:
    only_name, removed_name = [name for name in nodes.pages if nodes.nodes[name]["shard"] == 1]
    nodes.set_membership(removed_name, False)
    nodes.load_file()
    nodes.create()
    send_payments(nodes, "first", 100)
    text, port = nodes.full_text, find_base_port()
    if "--control" not in sys.argv:
        add_copy(nodes, text, port, 0)
        nodes.kill_node("page-4", signal.SIGTERM)
        shutil.rmtree(f"{nodes.directory}/page-4")
    add_copy(nodes, text, port, 1)

    nodes.kill_node("page-4", signal.SIGTERM)
    send_payments(nodes, "second", 900)
    write_log(nodes, 150)
    time.sleep(20)
    nodes.kill_node(only_name)
    shutil.rmtree(f"{nodes.directory}/{only_name}")
    nodes.start_node(only_name)
    nodes.start_node("page-4")
    nodes.wait_ready(20)
    nodes.check_command("fault", "wipe-cache", "primary")
    balances = []
    for page in PAGES:
        balances.append(read_number(nodes, "primary", page))
        if balances[-1] != 1000:
            break
    print(*nodes.search_logs("no other copy")[-1:], sep="\n")
    states = nodes.get_states()
exit_with_result(set(balances) == {1000}, f"expected: each balance=1000; actual: {balances[-1]=} {states=}")
