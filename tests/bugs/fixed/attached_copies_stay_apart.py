"""A process attaches only to the node of its own cluster file, although a copy of the database runs beside it.

The copy is unmarked, and shares no address with its original. Each cluster's readers must get their own node
whichever started first, and no node while theirs is down. A reader whose file has an alias for the node, or an
outdated log address, must still attach. The second half repeats this with one `unix_socket_directory` for both.
"""

import shutil
import signal
import tempfile
from pathlib import Path

from cluster import Cluster
from reader_support import try_read_balance
from restore_support import OPTIONS, send_payment, start_cluster
from support import exit_with_result, kill_nodes


def read_with_edited_file(nodes, name, address):
    path = Path(nodes.directory, "edited.toml")
    path.write_text(Path(nodes.file).read_text().replace(nodes.nodes[name]["address"], address))
    return try_read_balance(path, "primary")


def check_clusters(*options):
    with Cluster(*OPTIONS, *options).create() as original, Cluster(*OPTIONS, *options) as copy:
        kill_nodes(original, original.nodes)
        for name in copy.nodes:
            shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
        path = Path(copy.file)
        path.write_text(path.read_text().replace(copy.config["database"], original.config["database"]))
        start_cluster(original, original.nodes)
        assert isinstance(send_payment(original, "payment", 100), int)
        results = [(try_read_balance(copy.file, "primary", timeout_ms=1000), None)]
        alias = f"localhost:{original.ports['primary']}"
        results.append((read_with_edited_file(original, "primary", alias), 100))
        results.append((read_with_edited_file(original, "log-0", "127.0.0.1:1"), 100))
        if options:
            return results
        start_cluster(copy, copy.nodes)
        assert isinstance(send_payment(copy, "payment", 7), int)
        for _ in range(2):
            results.append((try_read_balance(original.file, "primary"), 100))
            results.append((try_read_balance(copy.file, "primary"), 7))
            for nodes in (original, copy):
                nodes.kill_node("primary", signal.SIGTERM)
            start_cluster(copy, ["primary"])
            results.append((try_read_balance(original.file, "primary", timeout_ms=1000), None))
            start_cluster(original, ["primary"])
        return results


results = check_clusters() + check_clusters("--set", f"unix_socket_directory={tempfile.mkdtemp()}")
is_right = all(actual == expected for actual, expected in results)
exit_with_result(is_right, f"(actual, expected) balances: {results}")
