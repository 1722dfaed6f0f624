"""Every 10 s a candidate must load the pages that the primary reuses.

Three candidates do not: a replaced `primary`, one whose primary was added after its start, and one
whose primary has moved. Every node gets SIGHUP after each edit. With --control, the first has
`candidate = true`, and the others restart after the edit.
"""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from cluster import Cluster, find_base_port, wait_until
from support import call_with_retry

PAGE_COUNT = 50
LOAD_TIMEOUT_S = 28
SLICES = [value for index in range(PAGE_COUNT) for value in (1000 * (index + 1), 0, 8)]
is_control = "--control" in sys.argv


def move_node(nodes, name):
    text = Path(nodes.file).read_text()
    base_port = find_base_port()
    for port, key in enumerate(("address", "admin_address"), base_port):
        text = text.replace(f'"{nodes.nodes[name][key]}"', f'"127.0.0.1:{port}"')
        nodes.nodes[name][key] = f"127.0.0.1:{port}"
    nodes.endpoints[name] = nodes.endpoints[name]._replace(port=base_port)
    Path(nodes.file).write_text(text)


def restart_node(nodes, name):
    nodes.kill_node(name)
    nodes.start_node(name)
    assert wait_until(lambda: nodes.get_admin(name, "/ready"), 30) is not None, name


def promote_replica(nodes, case):
    """Makes replica-1 the primary, after the edit that `case` names."""
    if case != "replaced":
        nodes.kill_node("replica-1")
        if case == "added":
            nodes.set_membership("replica-1", False)
            restart_node(nodes, "replica-0")
            nodes.set_membership("replica-1", True)
        else:
            move_node(nodes, "replica-1")
        restart_node(nodes, "replica-1")
        for name in nodes.nodes:
            nodes.signal_node(name, signal.SIGHUP)
        if is_control:
            restart_node(nodes, "replica-0")
    status, output = nodes.run_command("promote", "replica-1")
    assert status == 0, output


def check_pages_loaded(nodes, case):
    candidate = "primary" if case == "replaced" else "replica-0"

    def has_pages():
        reply = call_with_retry(nodes, "replica-1", "PAGE.READ", *SLICES)
        assert isinstance(reply, list), reply
        return nodes.get_metrics(candidate, 30)["cache_resident_pages"] >= PAGE_COUNT

    elapsed = wait_until(has_pages, LOAD_TIMEOUT_S, 0.5)
    assert nodes.get_admin("replica-1", "/primary", 30), "replica-1 lost its role"
    return elapsed is not None


with ExitStack() as stack, ThreadPoolExecutor() as pool:
    results = {}
    for case in ("replaced", "added", "moved"):
        options = ("--replicas", 2, "--candidates", 1, "--shards", 1)
        nodes = stack.enter_context(Cluster(*options, all_candidates=is_control)).create()
        promote_replica(nodes, case)
        results[case] = pool.submit(check_pages_loaded, nodes, case)
    cold_cases = [case for case, result in results.items() if not result.result()]
print(f"expected: each candidate loads {PAGE_COUNT} pages; actual: {cold_cases=}")
sys.exit(bool(cold_cases))
