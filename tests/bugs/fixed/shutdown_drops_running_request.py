"""`SIGTERM` allows 10 s for the work in progress, but a request that needs 4 s loses its connection.

With --control, the node gets no signal.
"""

import signal
import sys

import cluster

with cluster.Cluster("--replicas", 0) as nodes:
    connection = nodes.create().connect("primary")
    # The tagged PING is answered once the read, which waits for a future LSN, is running.
    read = ("TAG", 1, "PAGE.READ", "MIN", 10**9, "TIMEOUT", 4000, 1, 0, 8)
    connection.send_commands([read, ("TAG", 2, "PING")])
    assert connection.read_reply()[0] == 2
    if "--control" not in sys.argv:
        nodes.signal_node("primary", signal.SIGTERM)
    try:
        reply = connection.read_reply()[1]
    except ConnectionError as error:
        reply = repr(error)
print(f"expected TIMEOUT; actual {reply}")
sys.exit(not reply.startswith("TIMEOUT"))
