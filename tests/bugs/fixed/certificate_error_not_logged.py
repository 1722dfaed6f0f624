"""etcd-io/etcd 9400: a node whose certificate or token is refused by its peers must log the cause."""

import re
import shutil
import subprocess
import time
from pathlib import Path

from cluster import BINARY, Cluster, wait_until
from support import exit_with_result

failures = []
with Cluster("--secure", "--replicas", 1) as nodes:
    directory = Path(nodes.directory)
    for name in nodes.nodes:
        nodes.start_node(name, "--create")
    assert wait_until(nodes.is_running, 20), "the cluster did not start"
    names = ["replica-0", "log-2", "page-1"]
    for cause, removed_files, pattern in [
        (
            "another authority",
            ["ca.crt", "ca.key", "node.crt", "node.key"],
            r"certificate|issuer|tls|signature",
        ),
        ("another token", ["read-write.token"], r"token|unauthenticated|noauth"),
    ]:
        machine_directory = directory / removed_files[0]
        shutil.copytree(directory / "credentials", machine_directory / "credentials")
        cluster_file = shutil.copy(nodes.file, machine_directory)
        for file_name in removed_files:
            (machine_directory / "credentials" / file_name).unlink()
        subprocess.run(
            [BINARY, "credentials", "--cluster", cluster_file],
            check=True,
            capture_output=True,
        )
        for name in names:
            nodes.kill_node(name)
            (directory / f"{name}.log").unlink()
            nodes.start_node(
                name, "--data-dir", str(directory / name), cluster_file=cluster_file
            )
        time.sleep(15)
        for name in names:
            lines = [
                line
                for line in (directory / f"{name}.log").read_text().splitlines()
                if "porthold::node: starting" not in line
            ]
            print(cause, name, len(lines), lines[-1:])
            if not re.search(pattern, "\n".join(lines), re.IGNORECASE):
                failures.append(f"{name} with {cause}")
exit_with_result(
    not failures,
    f"no log line names the cause on: {failures}" if failures else "each node logs the cause",
)
