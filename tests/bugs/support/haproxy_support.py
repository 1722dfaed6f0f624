"""Runs HAProxy in front of a cluster's computes."""

import contextlib
import os
import re
import socket
import subprocess
from pathlib import Path

from cluster import wait_until

PRIMARY_PORT, READER_PORT = 6379, 6380


def read_example(nodes):
    """Returns examples/haproxy.cfg, with the addresses of `nodes`."""

    def replace_addresses(match):
        node = nodes.nodes[match[1]]
        return f"server {match[1]} {node['address']} port {node['admin_address'].rsplit(':')[1]}"

    text = Path(os.environ["PORTHOLD_SOURCE"], "examples/haproxy.cfg").read_text()
    return re.sub(r"server (\S+) db\d:\d+ port \d+", replace_addresses, text)


@contextlib.contextmanager
def start_haproxy(nodes, configuration):
    """Yields the path of HAProxy's log, once it listens."""

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", READER_PORT)) == 0

    path, log_path = Path(nodes.directory, "haproxy.cfg"), Path(nodes.directory, "haproxy.log")
    path.write_text(configuration)
    with open(log_path, "w") as log:
        process = subprocess.Popen(["haproxy", "-db", "-f", path], stdout=log, stderr=log)
    try:
        assert wait_until(is_listening, 30) is not None, log_path.read_text()
        yield log_path
    finally:
        process.kill()
        process.wait()
