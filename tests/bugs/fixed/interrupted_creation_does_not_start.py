"""`up` must finish a creation that a power loss interrupted during the log nodes' first write.

That leaves the marker `creating`, and an empty `data/temporary` in place of each manifest. With
--control the temporary files are absent.
"""

import shutil
import sys
from pathlib import Path

from cluster import Cluster

with Cluster("--replicas", 0, is_supervised=True) as nodes:
    nodes.check_command("down")
    directory = Path(nodes.directory)
    (directory / "creating").touch()
    shutil.rmtree(directory / "primary")
    for path in directory.glob("*/data"):
        shutil.rmtree(path)
        path.mkdir()
        if path.parent.name.startswith("log-") and "--control" not in sys.argv:
            (path / "temporary").touch()
    status, _ = nodes.run_command("up", "--detach", timeout=30)
print(f"expected status 0 from up within 30 s; actual {status=}")
sys.exit(status != 0)
