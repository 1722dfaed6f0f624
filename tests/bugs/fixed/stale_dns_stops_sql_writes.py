"""After the primary's name has resolved to another compute, SQL writes through replicas fail until they restart.

The primary and a replica restart on each other's IP addresses. DNS is correct 4 s later. Then every
compute must forward commits and SQL writes. --control: they restart on unused addresses.
"""

import re
import sys
import time
from pathlib import Path

from cluster import Cluster, Endpoint, wait_until
from support import execute_in_process, exit_with_result, replace_file, start_sqlite_process

IS_CONTROL = "--control" in sys.argv
STALE_DNS_S = 4
RECOVERY_TIMEOUT_S = 30


def write_addresses(nodes, ip_addresses):
    """Advertises each node as NAME.test:7400 and binds it to `ip_addresses`, as in a StatefulSet."""
    header, *tables = nodes.full_text.split("[[node]]")
    for index, (name, node) in enumerate(nodes.nodes.items()):
        ip = ip_addresses[name]
        table = re.sub(r"(?m)^(admin_)?address = .*\n", "", tables[index])
        tables[index] = (
            f'{table}address = "{name}.test:7400"\nadmin_address = "{name}.test:7401"\n'
            f'[node.process]\nlisten_address = "{ip}:7400"\nadmin_listen_address = "{ip}:7401"\n'
        )
        node["admin_address"] = f"{ip}:7401"
        nodes.endpoints[name] = Endpoint(ip, 7400, None, None)
    Path(nodes.file).write_text("[[node]]".join([header, *tables]))


def format_hosts(ip_addresses):
    return "".join(f"{ip} {name}.test\n" for name, ip in ip_addresses.items())


def move_nodes(nodes, ip_addresses, names):
    """Restarts `names` on each other's IP addresses, and leaves DNS stale."""
    for name in names:
        nodes.kill_node(name)
    old_addresses = [ip_addresses[name] for name in names]
    new_addresses = old_addresses[::-1]
    if IS_CONTROL:
        new_addresses = [ip.replace("127.0.1.", "127.0.2.") for ip in old_addresses]
    ip_addresses.update(zip(names, new_addresses))
    write_addresses(nodes, ip_addresses)
    for name in names:
        nodes.start_node(name)


def try_writes(nodes, writers):
    """Returns the errors of one forwarded commit and one SQL write on each replica."""
    errors = {}
    for name, writer in writers.items():
        command = ["TXN.COMMIT", f"id-{time.monotonic_ns()}", "ADD", 99_000_000, 0, 1]
        if isinstance(reply := nodes.try_call(name, "PRIMARY", 1000, *command), str):
            errors[f"{name} PRIMARY"] = reply
        if execute_in_process(writer, "INSERT INTO t VALUES (1)") != "[]":
            errors[f"{name} SQL"] = execute_in_process(writer, "SELECT porthold_last_error()")
    return errors


with Cluster("--replicas", 2) as nodes:
    ip_addresses = {name: f"127.0.1.{index}" for index, name in enumerate(nodes.nodes, 1)}
    write_addresses(nodes, ip_addresses)
    hosts_file = replace_file("/etc/hosts", nodes.directory, format_hosts(ip_addresses))
    nodes.create()
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&timeout_ms=1000&node="
    writers = {name: start_sqlite_process(uri + name) for name in ("replica-0", "replica-1")}
    assert execute_in_process(writers["replica-0"], "CREATE TABLE t (x)") == "[]"
    assert not (errors := try_writes(nodes, writers)), errors
    move_nodes(nodes, ip_addresses, ["primary", "replica-0"])
    stale_deadline = time.monotonic() + STALE_DNS_S
    while time.monotonic() < stale_deadline:
        try_writes(nodes, writers)
    hosts_file.write_text(format_hosts(ip_addresses))
    recovery_s = wait_until(lambda: not try_writes(nodes, writers), RECOVERY_TIMEOUT_S, 0.5)
    errors = try_writes(nodes, writers)
    time.sleep(3)
    owner_counts = {name: nodes.get_metrics(name).get("fleet_owners") for name in nodes.computes}
    unready_names = nodes.list_unready()
    for writer in writers.values():
        writer.kill()
exit_with_result(
    recovery_s is not None and set(owner_counts.values()) == {2},
    f"expected: writes succeed once DNS is correct, with 2 owners; actual: {recovery_s=} {errors=} "
    f"{owner_counts=} {unready_names=}",
)
