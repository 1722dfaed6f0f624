#!/usr/bin/env python3
"""neondatabase/neon 1403: docs/operations.md says that the log is kept until two copies of every shard hold it."""

import contextlib
import json
import os
import time
import urllib.request
import uuid

from local_cluster import Cluster, Connection, ServerError, exit_with_result, get_binary


def wait_until(predicate, timeout_s: float) -> bool:
    """Poll predicate until it is true. Connection and server errors count as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ServerError):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def write_random_pages(address: str, first_page: int, page_count: int) -> int:
    """Fill page_count pages with random bytes, 128 in each commit, and return the last LSN."""
    connection = Connection(address, 40)
    for start in range(first_page, first_page + page_count, 128):
        operations = [
            item
            for page in range(start, start + 128)
            for item in ("WRITE", page, 0, os.urandom(8192))
        ]
        lsn = connection.call("TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", 30000, *operations)
    return lsn


def get_nodes(cluster) -> dict:
    return {
        node["name"]: node for node in json.loads(cluster.run_command("status", "--json"))["nodes"]
    }


def get_metrics(admin_address: str) -> dict:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://{admin_address}/status", timeout=5))["metrics"]


with Cluster(
    get_binary(),
    "--replicas",
    "0",
    "--copies",
    "3",
    "--retention",
    "2s",
    "--set",
    "log_retention=2s",
) as cluster:
    log_address = get_nodes(cluster)["log-0"]["admin_address"]
    cluster.run_command("fault", "kill", "page-2")
    end_lsn = write_random_pages(cluster.addresses["primary"], 0, 25600)

    def is_truncated():
        return get_metrics(log_address)["log_start_lsn"] > 0

    passed = wait_until(is_truncated, 30)
    cluster.run_command("fault", "start", "page-2")
    has_recovered = wait_until(
        lambda: is_truncated() and get_nodes(cluster)["page-2"]["state"] == "running", 30
    )
exit_with_result(
    passed and has_recovered,
    f"end_lsn={end_lsn}: truncated with 2 of 3 copies up={passed}; with the third back={has_recovered}",
)
