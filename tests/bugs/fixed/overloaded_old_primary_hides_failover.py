"""A light client keeps sending commits to an isolated primary for seconds after its successor is elected.

A busy primary that is cut off from the log refuses new commits at once with `OVERLOADED`. That error starts
no search for a new primary, and no commit is ever late. So a client with no commit in flight at the cut
fails every commit until its next periodic refresh, up to 5 s later, although it is connected to the
successor. The control has no other load, so the client's commit is late, and it follows the failover.
"""

# cores: 2
import contextlib
import itertools
import subprocess
import sys
import threading
import time

from clients_support import get_driver, parse_calls
from cluster import Cluster, wait_until


def send_load():
    """Sends about 4,000 commits a second."""
    connection = nodes.connect("primary")
    with contextlib.suppress(OSError):
        for start in itertools.count(step=20):
            tags = range(start, start + 20)
            connection.send_commands([["TAG", n, "TXN.COMMIT", n, "WRITE", 9, 0, "x"] for n in tags])
            time.sleep(0.004)
            connection.socket.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                connection.socket.recv(1 << 20)
            connection.socket.setblocking(True)


with Cluster("--replicas", 1, "--candidates", 1, "--log-append-delay", "5ms").create() as nodes:
    if "--control" not in sys.argv:
        threading.Thread(target=send_load, daemon=True).start()
    time.sleep(1)
    command = [get_driver("clients_driver"), nodes.file, "1000", "stream", "8000", "2000"]
    client = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "connected\n"
    start = time.monotonic()
    time.sleep(0.1)
    nodes.check_command("fault", "isolate", "primary")
    assert wait_until(lambda: nodes.get_admin("replica-0", "/primary"), 3) is not None
    elected_ms = int((time.monotonic() - start) * 1000)
    calls = parse_calls(client.stdout.read())
later_calls = [call for call in calls if call.start_ms > elected_ms + 200]
assert later_calls and later_calls[0].start_ms < 4500, calls
failures = [(call.start_ms, call.result) for call in later_calls if not call.result.startswith("OK")]
print(f"{elected_ms=}; later commits that failed: {failures}")
sys.exit(bool(failures))
