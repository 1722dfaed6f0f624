"""The middleware misses reads that are not on an open connection of its own thread when the view returns.

A client reads a balance of 75 through such a view, and then 100 on a lagging replica. The views are: a
streaming response, an async view that queries in `sync_to_async(thread_sensitive=False)`, and one that
closes its connection. `pay_in_thread` writes in a thread pool, and the client then misses its own write.

--control: each is replaced by a plain view.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
from django_support import create_accounts, create_client, start_server, wait_for_balance

IS_CONTROL = "--control" in sys.argv


def create_views(Account):
    from asgiref.sync import sync_to_async
    from django.db import connections
    from django.http import HttpResponse, StreamingHttpResponse

    def get_balance():
        return Account.objects.get(id=1).balance

    def balance(request):
        return HttpResponse(get_balance())

    def stream(request):
        return StreamingHttpResponse(str(get_balance()) for _ in range(1))

    async def read_in_thread(request):
        return HttpResponse(await sync_to_async(get_balance, thread_sensitive=False)())

    def read_and_close(request):
        response = balance(request)
        connections.close_all()
        return response

    def pay_in_thread(request):
        with ThreadPoolExecutor() as pool:
            pool.submit(Account.objects.filter(id=1).update, balance=75).result()
        return HttpResponse(75)

    return balance, stream, read_in_thread, read_and_close, pay_in_thread


def main():
    with (
        cluster.Cluster("--replicas", 2, "--set", "max_staleness=60s").create() as nodes,
        ThreadPoolExecutor() as pool,
    ):
        writer, results = create_accounts(nodes.file), {}
        current, lagging = (start_server(nodes.file, f"replica-{index}") for index in (0, 1))
        for view in ("stream", "read_in_thread", "read_and_close", "pay_in_thread"):
            get_body = create_client()
            writer.execute("UPDATE bank_account SET balance = 100")
            for url in (current, lagging):
                wait_for_balance(url, "100")
            assert [get_body(f"{url}/balance") for url in (current, lagging)] == ["100"] * 2
            nodes.check_command("fault", "lag", "replica-1")
            if IS_CONTROL or view != "pay_in_thread":
                writer.execute("UPDATE bank_account SET balance = 75")
                wait_for_balance(current, "75")
            assert get_body(f"{current}/{'balance' if IS_CONTROL else view}") == "75"
            read = pool.submit(get_body, f"{lagging}/balance")
            time.sleep(0.5)
            nodes.check_command("fault", "lag", "replica-1", "--bytes", "0B")
            results[view] = read.result()
    print(f"balance after the client saw 75, by view: {results}")
    return int(set(results.values()) != {"75"})


if __name__ == "__main__":
    sys.exit(main())
