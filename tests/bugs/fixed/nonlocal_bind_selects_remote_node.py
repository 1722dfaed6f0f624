"""With `ip_nonlocal_bind=1`, which keepalived and HAProxy hosts set, Python's `porthold.connect` selects a node of another machine, and fails.

The package takes a successful `bind` as proof of a local address. Every node listens on 0.0.0.0 and has the same port, so the first compute
of the cluster file looks local and running. The setting is changed only in replica-0's own network namespace. With --control, it stays 0.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import cluster
import support

PROGRAM = """
import sys, porthold
print(porthold.connect("bank", sys.argv[1], timeout=3).execute("SELECT 1").fetchall())
"""

with cluster.Cluster(
    "--replicas", 1, "--shards", 1, "--cache-size", "8MiB", "--listen", "0.0.0.0", has_network=True
).create() as nodes:
    package_directory = Path(nodes.directory, "site/porthold")
    shutil.copytree(Path(os.environ["PORTHOLD_SOURCE"], "python/src/porthold"), package_directory)
    (package_directory / "libporthold_sqlite.so").symlink_to(
        Path(cluster.BINARY).with_name("libporthold_sqlite.so")
    )
    prefix = nodes.prefixes["replica-0"]
    if "--control" not in sys.argv:
        subprocess.run(
            [*prefix, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True
        )
    environment = {**os.environ, "PYTHONPATH": str(package_directory.parent)}
    result = subprocess.run(
        [*prefix, sys.executable, "-c", PROGRAM, nodes.file],
        capture_output=True,
        text=True,
        env=environment,
        timeout=60,
    )
    last_line = (result.stdout + result.stderr).strip().splitlines()[-1]
    assert result.returncode == 0 or "node=primary" in last_line or "primary" in last_line, (
        f"{result=}"
    )
    support.exit_with_result(
        result.returncode == 0, f"expected: a connection through replica-0; actual: {last_line}"
    )
