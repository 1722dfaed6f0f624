"""During an outage, a page that runs no query waits for the database's timeouts, if its client has eight tokens.

Under ASGI, such a page must not collect the tokens of other clients' writes. `--control` loads three pages first.
"""

import os
import sys
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import django_support
import support

TIMEOUT_S = 5


def create_views(Account):
    from django.db.models import F
    from django.http import HttpResponse

    def pay(request):
        return HttpResponse(Account.objects.filter(id=1).update(balance=F("balance") + 1))

    def help_page(request):
        return HttpResponse("help")

    return pay, help_page


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        django_support.create_accounts(nodes.file).close()
        url = django_support.start_asgi_server(nodes.file, "replica-0")
        payer, visitor = django_support.create_client(), django_support.create_client()
        for _ in range(3 if "--control" in sys.argv else 8):
            assert payer(f"{url}/pay") == "1" and visitor(f"{url}/help_page") == "help"
        support.kill_nodes(nodes, nodes.nodes)
        durations_s = []
        for _ in range(2):
            start = time.monotonic()
            assert visitor(f"{url}/help_page") == "help"
            durations_s.append(round(time.monotonic() - start, 2))
    print(f"expected no wait; actual {durations_s=}")
    return int(max(durations_s) > TIMEOUT_S / 2)


if __name__ == "__main__":
    sys.exit(main())
