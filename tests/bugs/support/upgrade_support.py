"""Functions that the scripts in this directory share."""

import json
import os
import subprocess
import sys
from pathlib import Path

from cluster import Cluster, wait_until


def require(condition, message):
    """Exits with status 2 if the set-up `condition` is false."""
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def read_balance(cluster, name, page, timeout=15):
    """Returns the first i64 of `page` on compute `name`, or the last error after `timeout` seconds."""
    replies = []

    def try_read():
        try:
            replies.append(cluster.connect(name).call("PAGE.READ", "FORMAT", "I64", page, 0, 8))
        except OSError as error:
            replies.append(str(error))
        return isinstance(replies[-1], list)

    return replies[-1] if wait_until(try_read, timeout, 0.2) is None else int(replies[-1][1][1])


def open_fixture(archive):
    """Returns a stopped cluster with the files of `archive`, a path below the upgrade fixtures, after its upgrade step, and its expected.json."""
    nodes = Cluster("--replicas", 0)
    path = f"{os.environ['PORTHOLD_SOURCE']}/crates/porthold/tests/fixtures/{archive}"
    command = ["tar", "-xf", path, "--transform", "s,^porthold-data,.,"]
    subprocess.run(command, cwd=nodes.directory, check=True)
    cluster_file = Path(nodes.file)
    if "incarnation" not in (text := cluster_file.read_text()):
        cluster_file.write_text(f'incarnation = "0"\n{text}')
    nodes.load_file()
    with open(f"{nodes.directory}/expected.json") as file:
        return nodes, json.load(file)
