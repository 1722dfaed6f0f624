"""An undated id must not run again after the import of a 0.2.0 backup that holds its payment."""

import os
import subprocess
import sys

import cluster
import support

version = 3 if "--control" in sys.argv else 2
fixtures = f"{os.environ['PORTHOLD_SOURCE']}/crates/porthold/tests/fixtures/version-{version}"
with cluster.Cluster("--replicas", 0, "--page-count", 2048) as target:
    command = ["tar", "-xf", f"{fixtures}/crashed.tar.xz", "backup"]
    subprocess.run(command, cwd=target.directory, check=True)
    assert target.create().run_command("import", f"{target.directory}/backup")[0] == 0
    expected = support.read_number(target, "primary", 9)
    reply = support.call_with_retry(
        target, "primary", "TXN.COMMIT", "first-undated", "ADD", 9, 0, 100
    )
    increase = support.read_number(target, "primary", 9) - expected
print(f"expected an unchanged balance; actual increase={increase} reply={reply}")
sys.exit(increase != 0)
