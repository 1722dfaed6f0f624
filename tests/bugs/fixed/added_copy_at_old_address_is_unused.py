"""After SIGHUP, a compute must read from a page copy that was added at the former address of a moved node.

With --control, the copy gets an address that no node has had.
"""

import shutil
import signal
import sys
from pathlib import Path

from cluster import Cluster, ReplyError, find_base_port, wait_until
from support import call_with_retry, kill_nodes, read_number

ADDRESS_KEYS = ("address", "admin_address")


def allocate_addresses():
    return {key: f"127.0.0.1:{port}" for port, key in enumerate(ADDRESS_KEYS, find_base_port())}


def reload_nodes(nodes, names):
    def count_reloads():
        return len(nodes.search_logs("reloaded the node addresses"))

    expected_count = count_reloads() + len(names)
    for name in names:
        nodes.signal_node(name, signal.SIGHUP)
    assert wait_until(lambda: count_reloads() == expected_count, 30) is not None, "no reload"


def start_empty_node(nodes, name, addresses):
    nodes.nodes[name] = addresses
    nodes.start_node(name)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


with Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100), int)
    path = Path(nodes.file)
    old_addresses = {key: nodes.nodes["page-0"][key] for key in ADDRESS_KEYS}
    new_addresses = allocate_addresses()
    nodes.kill_node("page-0")
    shutil.rmtree(f"{nodes.directory}/page-0")
    for key in ADDRESS_KEYS:
        text = path.read_text()
        path.write_text(text.replace(f'"{old_addresses[key]}"', f'"{new_addresses[key]}"'))
    reload_nodes(nodes, nodes.processes)
    start_empty_node(nodes, "page-0", new_addresses)

    added_addresses = allocate_addresses() if "--control" in sys.argv else old_addresses
    with path.open("a") as file:
        file.write('\n[[node]]\nname = "page-2"\nrole = "page"\nshard = 0\n')
        file.writelines(f'{key} = "{address}"\n' for key, address in added_addresses.items())
    start_empty_node(nodes, "page-2", added_addresses)
    reload_nodes(nodes, nodes.computes)

    kill_nodes(nodes, ["page-0", "page-1"])
    assert call_with_retry(nodes, "primary", "CACHE.CLEAR") == "OK"
    reply = read_number(nodes, "primary", 1)
    assert nodes.get_admin("page-2", "/ready", 30), "page-2 is not ready"
assert reply == 100 or isinstance(reply, ReplyError), reply
print(f"expected: 100; actual: {reply}")
sys.exit(reply != 100)
