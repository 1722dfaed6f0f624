"""An attached reader gets SIGBUS if it is stopped inside a copy while the cache shrinks and another program fills /dev/shm.

With --control, /dev/shm keeps its free space.
"""

import os
import signal
import subprocess
import sys

from cluster import Cluster, wait_until
from reader_support import build_reader

# `tests/bugs/run` gives each script a /dev/shm of its own. This one is also safe without it.
if "--has-own-mounts" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--has-own-mounts"])
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", "/dev/shm"], check=True)

with Cluster("--replicas", 0, "--cache-size", "32MiB").create() as nodes:
    reader = subprocess.Popen([build_reader("stopped_reader", nodes.directory), nodes.file, "3000"])
    assert os.WIFSTOPPED(os.waitpid(reader.pid, os.WUNTRACED)[1]), "the reader did not stop"
    [cache_path] = nodes.list_shared_files("primary")
    block_count = os.stat(cache_path).st_blocks
    nodes.connect("primary").check_call("CACHE.RESIZE", "4MiB")
    assert wait_until(lambda: os.stat(cache_path).st_blocks < block_count - 40_000, 30) is not None
    if "--control" not in sys.argv:
        subprocess.run("cat /dev/zero > /dev/shm/filler", shell=True, stderr=subprocess.DEVNULL)
        assert os.statvfs("/dev/shm").f_bavail == 0
    reader.send_signal(signal.SIGCONT)
    status = reader.wait(60)
print(f"expected: status=0; actual: {status=}")
sys.exit(status != 0)
