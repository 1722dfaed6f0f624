"""One exception in a view that uses `iterator()` freezes the worker's reads for every later client.

With `ADMINS` set (or any error reporter that reads the frames' locals), the traceback is a reference cycle
that keeps the view's cursor open until a full garbage collection. The `replica` connection is persistent, as
docs/guide/python.md advises, and nothing closes that cursor at the request's end. Later requests share its snapshot:
a client without a token reads old balances far beyond `max_staleness`, and a client that writes gets HTTP 500.

--control: the view fails in the same way over `all()`.
"""

# cores: 2
import os
import sys
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
from django_support import create_accounts, create_client, start_server

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 2


def create_views(Account):
    from django.conf import settings
    from django.http import HttpResponse

    settings.ADMINS = [("Operator", "operator@example.invalid")]
    settings.EMAIL_BACKEND = "django.core.mail.backends.dummy.EmailBackend"

    def balance(request):
        return HttpResponse(Account.objects.get(id=1).balance)

    def pay(request):
        Account.objects.filter(id=1).update(balance=75)
        return HttpResponse("paid")

    def report(request):
        accounts = Account.objects.all() if "all" in request.GET else Account.objects.iterator()
        return HttpResponse(sum(1 / (account.balance - 100) for account in accounts))

    return balance, pay, report


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        create_accounts(nodes.file, 2500)
        url, get_payer_body = start_server(nodes.file, "replica-0"), create_client()
        assert get_payer_body(f"{url}/balance") == "100"
        assert create_client()(f"{url}/report{'?all' * IS_CONTROL}") == "HTTP 500"
        assert get_payer_body(f"{url}/pay") == "paid"
        # The default `max_staleness` is 5 s.
        time.sleep(7)
        balances = [create_client()(f"{url}/balance") for _ in range(500)]
        payer_result = get_payer_body(f"{url}/balance")
    stale_count = len(balances) - balances.count("75")
    print(
        f"7 s after the payment: {stale_count=} of {len(balances)}, {set(balances)=}, {payer_result=}"
    )
    return int(stale_count > 0 or payer_result != "75")


if __name__ == "__main__":
    sys.exit(main())
