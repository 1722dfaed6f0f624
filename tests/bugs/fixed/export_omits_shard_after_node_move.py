"""An export omits a whole shard, and exits 0, if a page node's address now serves another shard.

Two page nodes are replaced, one at a time, by the steps of docs/guide/maintenance.md, while an export runs. The second
replacement takes the address that the first has freed. With --control it takes an unused address.
With --stale-file the export starts after both replacements, from an earlier copy of the cluster file.
"""

import shutil
import signal
import subprocess
import sys
import time

from cluster import BINARY, Cluster, wait_until

PAGE_COUNT = 4000
is_control, uses_stale_file = "--control" in sys.argv, "--stale-file" in sys.argv


def replace_node(cluster, name, port):
    """Replaces page node `name` with an empty one on `port`, and waits until it is running."""
    node = cluster.nodes[name]
    cluster.kill_node(name, signal.SIGTERM)
    shutil.rmtree(f"{cluster.directory}/{name}")
    text = open(cluster.file).read()
    for key, new_port in (("address", port), ("admin_address", port + 1)):
        text = text.replace(f'"{node[key]}"', f'"127.0.0.1:{new_port}"')
        node[key] = f"127.0.0.1:{new_port}"
    with open(cluster.file, "w") as file:
        file.write(text)
    for other in cluster.nodes:
        cluster.signal_node(other, signal.SIGHUP)
    cluster.start_node(name)
    if cluster.wait_ready(30) is None:
        print(f"set-up failed: unready={cluster.list_unready()}")
        sys.exit(2)


def count_wrong_pages(cluster):
    connection, wrong_count = cluster.connect("primary", 60), 0
    for first in range(0, PAGE_COUNT, 100):
        slices = [value for page in range(first, first + 100) for value in (page, 0, 8)]
        replies = []

        def read_slices():
            return replies.append(
                connection.call("PAGE.READ", "TIMEOUT", 20000, "FORMAT", "I64", *slices)
            ) or isinstance(replies[-1], list)

        assert wait_until(read_slices, 30) is not None, replies[-1]
        values = [int(item) for item in flatten_reply(replies[-1]) if isinstance(item, bytes)]
        wrong_count += sum(
            value != 1000 + page
            for page, value in zip(range(first, first + 100), values, strict=True)
        )
    return wrong_count


def flatten_reply(reply):
    return (
        [leaf for item in reply for leaf in flatten_reply(item)]
        if isinstance(reply, list)
        else [reply]
    )


# The rate limit gives this small export the duration of a large one.
limit = () if uses_stale_file else ("--fetch-rate-limit", 600)
with Cluster("--replicas", 0, "--shards", 2, *limit) as source, Cluster("--replicas", 0) as target:
    source.create()
    operations = [
        value
        for page in range(PAGE_COUNT)
        for value in ("WRITE", page, 0, (1000 + page).to_bytes(8, "little"))
    ]
    assert isinstance(
        source.connect("primary").call("TXN.COMMIT", "balances", "TIMEOUT", 10000, *operations), int
    )
    backup, export_file = f"{source.directory}/backup", source.file

    def start_export():
        return subprocess.Popen(
            [BINARY, "export", backup, "--cluster", export_file],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    if uses_stale_file:
        export_file = shutil.copy(source.file, f"{source.directory}/earlier.toml")
    else:
        export = start_export()
        time.sleep(1)
    first, second = (
        next(name for name in source.pages if source.nodes[name]["shard"] == shard)
        for shard in (1, 0)
    )
    unused_port = max(source.ports.values()) + 2
    replace_node(source, first, unused_port)
    replace_node(source, second, unused_port + 2 if is_control else source.ports[first])
    if uses_stale_file:
        export = start_export()
    elif export.poll() is not None:
        print("set-up failed: the export ended before the replacements")
        sys.exit(2)
    print(export.communicate()[0].strip())
    if export.returncode != 0:
        print(
            f"expected a whole backup or a failed export, actual: export status={export.returncode}"
        )
        sys.exit(0)
    for name in list(source.processes):
        source.kill_node(name)
    target.create()
    status, output = target.run_command("import", backup)
    print(output)
    wrong_count = count_wrong_pages(target) if status == 0 else PAGE_COUNT
    print(
        f"expected 0 wrong pages of {PAGE_COUNT} after export status=0, actual: {wrong_count} wrong pages, import status={status}"
    )
    sys.exit(1 if wrong_count else 0)
