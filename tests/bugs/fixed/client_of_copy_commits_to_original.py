"""A Rust client that opens the cluster file of a restored copy must not commit to the original.

The copy has its own addresses and is marked as restored. The client connects before the copy's
primary starts. With --control it connects afterwards.
"""

import random
import shutil
import subprocess
import sys

from clients_support import get_driver, parse_calls
from cluster import Cluster, create_uuid7, wait_until
from support import mark_restored

OPTIONS = ("--replicas", 1, "--shards", 1, "--cache-size", "32MiB")


def read_counter(cluster):
    reply = cluster.connect("primary").call("PAGE.READ", "LATEST", "FORMAT", "I64", 1, 0, 8)
    assert isinstance(reply, list), reply
    while isinstance(reply, list):
        reply = reply[-1]
    return int(reply)


def restore_copy(original, copy):
    with open(copy.file) as file:
        text = file.read().replace(copy.config["database"], original.config["database"])
    with open(copy.file, "w") as file:
        file.write(text)
    copy.config["database"] = original.config["database"]
    for name in original.nodes:
        shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    mark_restored(copy)


def start_primary(cluster):
    cluster.start_node("primary")
    assert cluster.wait_ready(30) is not None, cluster.list_unready()
    assert wait_until(cluster.find_primary, 30) is not None, "no primary"


is_control = "--control" in sys.argv
with Cluster(*OPTIONS) as original:
    driver = get_driver("clients_driver")
    original.create()
    lsn = original.connect("primary").call("TXN.COMMIT", create_uuid7(random), "ADD", 2, 0, 1)
    assert isinstance(lsn, int), lsn
    with Cluster(*OPTIONS) as copy:
        for name in original.nodes:
            original.kill_node(name)
        restore_copy(original, copy)
        for cluster in (original, copy):
            for name in cluster.nodes.keys() - {"primary"}:
                cluster.start_node(name)
        start_primary(original)
        assert wait_until(lambda: copy.list_unready() == ["primary"], 30) is not None
        if is_control:
            start_primary(copy)
        print("CLUSTER.NODES of the copy:", copy.connect("replica-0").call("CLUSTER.NODES"))
        command = [driver, copy.file, "3000", "stream", "15000", "100"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            output = process.stdout.readline() + process.stdout.readline()
            if not is_control:
                start_primary(copy)
            output += process.stdout.read()
        confirmed_count = sum(call.result.startswith("OK") for call in parse_calls(output))
        assert confirmed_count > 0, output
        original_count, copy_count = read_counter(original), read_counter(copy)
print(
    f"expected: the copy's client commits only to the copy; actual: of {confirmed_count} "
    f"confirmed commits, the original has {original_count} and the copy has {copy_count}"
)
sys.exit(1 if original_count else 0)
