"""The replica of an unmarked copy, at new addresses, must not name the original's primary."""

import shutil
import sys
from pathlib import Path

import cluster
import support

with cluster.Cluster("--replicas", 1) as original:
    original.create()
    lsn = support.call_with_retry(original, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 100)
    assert isinstance(lsn, int), lsn
    with cluster.Cluster("--replicas", 1) as copy:
        support.kill_nodes(original, original.nodes)
        path = Path(copy.file)
        text = path.read_text().replace(copy.config["database"], original.config["database"])
        path.write_text(text)
        copy.config["database"] = original.config["database"]
        # Without the primary's table, `CLUSTER.NODES` takes its address from the log too.
        copy.full_text = text
        copy.set_membership("primary", False)
        for name in copy.members:
            shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
            copy.start_node(name)
        assert cluster.wait_until(lambda: copy.list_unready() == ["primary"], 60) is not None
        connection = copy.connect("replica-0")
        commands = [("TXN.COMMIT", "second", "ADD", 1, 0, 1), ("CLUSTER.NODES",), ("INFO",)]
        replies = {command[0]: str(connection.call(*command)) for command in commands}
        assert replies["TXN.COMMIT"].startswith("READONLY"), replies
leaks = [name for name, reply in replies.items() if original.nodes["primary"]["address"] in reply]
print(f"expected no reply with the original's primary; actual {leaks=}")
sys.exit(bool(leaks))
