"""After a restore, every request of a client of an ASGI server fails with TOOOLD, instead of one.

Each failed response sets the lost token again, from `_background_session`. `join_sessions` raises before it removes
that session's lost tokens. The server keeps running during the restore. `--control` uses a WSGI server.
"""

import os
import sys
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import django_support
import support


def create_views(Account):
    from django.http import HttpResponse

    def balance(request):
        return HttpResponse(Account.objects.get(id=1).balance)

    def pay(request):
        return HttpResponse(Account.objects.filter(id=1).update(balance=75))

    return balance, pay


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        django_support.create_accounts(nodes.file).close()
        support.kill_nodes(nodes, nodes.nodes)
        support.copy_directories(nodes, nodes.nodes, ".", "backup")
        support.start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None
        is_control = "--control" in sys.argv
        url = django_support.start_server(nodes.file, "replica-0") if is_control else django_support.start_asgi_server(nodes.file, "replica-0")
        clients = [django_support.create_client() for _ in range(2)]
        for get_body in clients:
            assert get_body(f"{url}/pay") == "1" and get_body(f"{url}/balance") == "75"
        support.kill_nodes(nodes, nodes.nodes)
        support.copy_directories(nodes, nodes.nodes, "backup", ".")
        support.mark_restored(nodes)
        support.start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None
        time.sleep(3)
        results = []
        for _ in range(8):
            results.append([get_body(f"{url}/balance") for get_body in clients])
            time.sleep(0.3)
    print(f"expected one HTTP 500 for each client, and then 100; actual {results=}")
    return int(results != [["HTTP 500"] * 2] + [["100"] * 2] * 7)


if __name__ == "__main__":
    sys.exit(main())
