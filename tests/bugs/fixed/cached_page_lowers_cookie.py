"""Django's page cache stores one client's token cookie, and replays it to others, whose token falls.

The middleware sets its cookie without `Vary: Cookie` or `Cache-Control: private`. A client reads a new balance, gets a
cached public page, and then reads the older balance on a lagging replica.

--control: the client does not get the cached page.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
from django_support import create_accounts, create_client, start_server

IS_CONTROL = "--control" in sys.argv
# The order of Django's manual, and of docs/guide/python.md: the cache middleware uses no database.
MIDDLEWARE = [
    "django.middleware.cache.UpdateCacheMiddleware",
    "porthold.django.middleware.SessionTokenMiddleware",
    "django.middleware.cache.FetchFromCacheMiddleware",
]


def create_views(Account):
    from django.http import HttpResponse
    from django.views.decorators.cache import never_cache

    def home(request):
        return HttpResponse(f"accounts={Account.objects.count()}")

    @never_cache
    def balance(request):
        return HttpResponse(Account.objects.get(id=1).balance)

    return home, balance


def main():
    with (
        cluster.Cluster("--replicas", 2, "--set", "max_staleness=60s").create() as nodes,
        ThreadPoolExecutor() as pool,
    ):
        writer = create_accounts(nodes.file)
        current, lagging = (start_server(nodes.file, f"replica-{index}") for index in (0, 1))
        get_body, get_other_body = create_client(), create_client()
        assert get_other_body(f"{current}/home") == "accounts=1"
        assert get_body(f"{lagging}/balance") == "100"
        nodes.check_command("fault", "lag", "replica-1")
        writer.execute("UPDATE bank_account SET balance = 75")
        assert cluster.wait_until(lambda: get_body(f"{current}/balance") == "75", 30) is not None
        if not IS_CONTROL:
            assert get_body(f"{current}/home") == "accounts=1"
        read = pool.submit(get_body, f"{lagging}/balance")
        time.sleep(0.5)
        nodes.check_command("fault", "lag", "replica-1", "--bytes", "0B")
        print(f"the client read balance=75, and then balance={read.result()}")
        return int(read.result() != "75")


if __name__ == "__main__":
    sys.exit(main())
