"""A client reads 75, and then 100 on a lagging replica (PY6).

`raw` reads through `connections[alias].connection`, as pandas does. `worker` reads in an asyncio task
that an earlier request started. `--control` replaces each with a plain view.
"""

import asyncio
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
from django_support import create_accounts, create_client, start_server, wait_for_balance


def create_views(Account):
    from asgiref.sync import sync_to_async
    from django.db import connections
    from django.http import HttpResponse

    loop, requests, tasks = asyncio.new_event_loop(), asyncio.Queue(), []
    threading.Thread(target=loop.run_forever, daemon=True).start()

    def get_balance():
        return Account.objects.get(id=1).balance

    def balance(request):
        return HttpResponse(get_balance())

    def raw(request):
        connections["replica"].ensure_connection()
        rows = connections["replica"].connection.execute("SELECT balance FROM bank_account").fetchall()
        return HttpResponse(rows[0][0])

    async def serve_requests():
        while True:
            future = await requests.get()
            future.set_result(await sync_to_async(get_balance, thread_sensitive=False)())

    async def query_worker():
        if not tasks:
            tasks.append(asyncio.create_task(serve_requests()))
        requests.put_nowait(future := loop.create_future())
        return await future

    def worker(request):
        return HttpResponse(asyncio.run_coroutine_threadsafe(query_worker(), loop).result())

    return balance, raw, worker


def main():
    with (
        cluster.Cluster("--replicas", 2, "--set", "max_staleness=60s").create() as nodes,
        ThreadPoolExecutor() as pool,
    ):
        writer, results = create_accounts(nodes.file), {}
        current, lagging = (start_server(nodes.file, f"replica-{index}") for index in (0, 1))
        for views in [("raw", "balance"), ("balance", "raw"), ("balance", "worker")]:
            first, second = ("balance", "balance") if "--control" in sys.argv else views
            get_body = create_client()
            writer.execute("UPDATE bank_account SET balance = 100")
            for url in (current, lagging):
                wait_for_balance(url, "100")
            assert create_client()(f"{lagging}/{second}") == "100"
            nodes.check_command("fault", "lag", "replica-1")
            writer.execute("UPDATE bank_account SET balance = 75")
            wait_for_balance(current, "75")
            assert get_body(f"{current}/{first}") == "75"
            read = pool.submit(get_body, f"{lagging}/{second}")
            time.sleep(0.5)
            nodes.check_command("fault", "lag", "replica-1", "--bytes", "0B")
            results[views] = read.result()
    print(f"balance after the client saw 75: {results}")
    return int(set(results.values()) != {"75"})


if __name__ == "__main__":
    sys.exit(main())
