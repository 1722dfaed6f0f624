"""After a restore, a client reads an older balance with no TOOOLD, if it first loads eight pages that run no query.

A thread of the server writes a heartbeat, so each response adds a higher token. `write_tokens` keeps the highest
eight, and so deletes the lost token, which no request has checked. `--control` loads three such pages.
"""

import contextlib
import os
import sys
import threading
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import support
from django_support import create_accounts, create_client, start_server, wait_for_balance

PAGE_COUNT = 3 if "--control" in sys.argv else 10


def create_views(Account):
    from django.db import DatabaseError, connection
    from django.http import HttpResponse

    def write_heartbeats():
        while True:
            with contextlib.suppress(DatabaseError):
                Account.objects.update_or_create(id=2, defaults={"balance": time.time_ns()})
            connection.close()
            time.sleep(0.1)

    threading.Thread(target=write_heartbeats, daemon=True).start()

    def balance(request):
        return HttpResponse(Account.objects.get(id=1).balance)

    def pay(request):
        return HttpResponse(Account.objects.filter(id=1).update(balance=75))

    def help_page(request):
        return HttpResponse("help")

    return balance, pay, help_page


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        create_accounts(nodes.file).close()
        support.kill_nodes(nodes, nodes.nodes)
        support.copy_directories(nodes, nodes.nodes, ".", "backup")
        support.start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None
        url, get_body = start_server(nodes.file, "replica-0"), create_client()
        assert get_body(f"{url}/pay") == "1" and get_body(f"{url}/balance") == "75"
        support.kill_nodes(nodes, nodes.nodes)
        support.copy_directories(nodes, nodes.nodes, "backup", ".")
        support.mark_restored(nodes)
        support.start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None
        url = start_server(nodes.file, "replica-0")
        wait_for_balance(url, "100")
        results = []
        for path in [*["help_page"] * PAGE_COUNT, "balance"]:
            time.sleep(0.5)
            results.append(get_body(f"{url}/{path}"))
    print(f"expected one HTTP 500 for the lost payment; actual {results=}")
    return int(results.count("HTTP 500") != 1)


if __name__ == "__main__":
    sys.exit(main())
