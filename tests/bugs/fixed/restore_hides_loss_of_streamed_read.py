"""A restore loses what a client saw only in a streaming body, and its next request gets no TOOOLD.

`--control` returns the same value in a plain body.
"""

import os
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import support
from django_support import create_accounts, create_client, start_server, wait_for_balance


def create_views(Account):
    from django.db import OperationalError
    from django.http import HttpResponse, StreamingHttpResponse

    def balance(request):
        try:
            return HttpResponse(Account.objects.get(id=1).balance)
        except OperationalError as error:
            return HttpResponse(str(error).split()[1])

    def stream(request):
        return StreamingHttpResponse(Account.objects.get(id=account_id).balance for account_id in [1])

    return balance, stream


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:

        def restart_with_copy(source, destination):
            support.kill_nodes(nodes, nodes.nodes)
            support.copy_directories(nodes, nodes.logs + nodes.pages, source, destination)
            if destination == ".":
                support.mark_restored(nodes)
            support.start_nodes(nodes, nodes.nodes)
            assert nodes.wait_ready(60) is not None, f"not ready: {nodes.list_unready()}"
            return start_server(nodes.file, "replica-0")

        writer = create_accounts(nodes.file)
        url = restart_with_copy(".", "copy")
        writer.execute("UPDATE bank_account SET balance = 75")
        wait_for_balance(url, "75")
        clients = {view: create_client() for view in ("balance", "stream")}
        for get_body in clients.values():
            assert get_body(f"{url}/{'balance' if '--control' in sys.argv else 'stream'}") == "75"
        url = restart_with_copy("copy", ".")
        results = {view: [get_body(f"{url}/{view}") for _ in range(3)] for view, get_body in clients.items()}
    print(f"the clients saw 75 before the restore, and then: {results}")
    return int(results != {"balance": ["TOOOLD", "100", "100"], "stream": ["HTTP 500", "100", "100"]})


if __name__ == "__main__":
    sys.exit(main())
