"""HAProxy's `option httpchk PATH` sends OPTIONS. The admin port answered 405, so every compute was down."""

import http.client
import re

from cluster import Cluster, Connection, Endpoint, wait_until
from haproxy_support import PRIMARY_PORT, read_example, start_haproxy


def request_status(nodes, name, method, path):
    connection = http.client.HTTPConnection(nodes.nodes[name]["admin_address"], timeout=15)
    connection.request(method, path)
    return connection.getresponse().status


with Cluster("--replicas", 2) as nodes:
    nodes.create()
    for method in ("GET", "HEAD", "OPTIONS"):
        for name, expected in (("primary", [200, 200, 200]), ("replica-0", [200, 200, 503])):
            paths = ("/health", "/ready", "/primary")
            statuses = [request_status(nodes, name, method, path) for path in paths]
            assert statuses == expected, f"{method=} {name=} {statuses=}"

    with start_haproxy(nodes, read_example(nodes).replace("httpchk GET", "httpchk")) as log_path:

        def list_down_servers():
            return set(re.findall(r"Server (\S+) is DOWN", log_path.read_text()))

        replicas = {"primary/replica-0", "primary/replica-1"}
        assert wait_until(lambda: list_down_servers() >= replicas, 30) is not None
        connection = Connection(Endpoint("127.0.0.1", PRIMARY_PORT, None, None))
        connection.check_call("TXN.COMMIT", "deposit", "TIMEOUT", 10000, "ADD", 7, 0, 100)
print("every method got the node's state, and HAProxy found the primary")
