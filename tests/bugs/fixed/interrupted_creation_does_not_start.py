"""`up` must finish a creation that a power loss interrupted during the log nodes' first write.

That leaves the marker `creating`, and an empty `data/temporary` in place of each manifest. With
--control the temporary files are absent.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from local_cluster import Cluster, get_binary

with Cluster(get_binary(), "--replicas", "0") as cluster:
    cluster.run_command("down")
    directory = Path(cluster.directory)
    (directory / "creating").touch()
    shutil.rmtree(directory / "primary")
    for path in directory.glob("*/data"):
        shutil.rmtree(path)
        path.mkdir()
        if path.parent.name.startswith("log-") and "--control" not in sys.argv:
            (path / "temporary").touch()
    command = [cluster.binary, "up", "--detach", "--dir", directory]
    try:
        status = subprocess.run(command, capture_output=True, timeout=30, check=False).returncode
    except subprocess.TimeoutExpired:
        status = None
print(f"expected status 0 from up within 30 s; actual {status=}")
sys.exit(status != 0)
