"""Under ASGI, a request does not get the token of its own write, if a task's transaction began before it arrived.

The view starts one writer task if none runs. That task drains a queue inside `atomic`. docs/guide/python.md says that
a task's query "raises those in progress", and that a request sees all that its client has written.
`--control` lets the second request arrive before the transaction begins. It needs uvicorn.
"""

import asyncio
import concurrent.futures
import os
import queue
import sys
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import django_support
import sqlite_support

jobs = queue.SimpleQueue()
writer_tasks = []


def create_views(Account):
    from asgiref.sync import sync_to_async
    from django.db import transaction
    from django.http import HttpResponse

    def write_batch():
        if os.environ.get("DELAYS_BEGIN"):
            time.sleep(1)
        futures = []
        with transaction.atomic():
            while not jobs.empty():
                account_id, future = jobs.get()
                Account.objects.create(id=account_id, balance=1)
                futures.append(future)
        for future in futures:
            future.set_result(None)

    async def create(request):
        future = concurrent.futures.Future()
        jobs.put((int(request.GET["id"]), future))
        if all(task.done() for task in writer_tasks):
            writer_tasks.append(asyncio.create_task(sync_to_async(write_batch, thread_sensitive=False)()))
        await asyncio.wrap_future(future)
        return HttpResponse("created")

    def count(request):
        return HttpResponse(str(Account.objects.filter(id=request.GET["id"]).count()))

    return [create, count]


def main():
    os.environ["DELAYS_BEGIN"] = "1" * sqlite_support.IS_CONTROL
    with cluster.Cluster("--replicas", 1, "--log-stream-delay", "300ms").create() as nodes:
        other_writer = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        other_writer.execute("CREATE TABLE bank_account (id INTEGER PRIMARY KEY, balance INTEGER)")
        write_url, read_url = django_support.start_asgi_server(nodes.file, "primary"), django_support.start_server(nodes.file, "replica-0")
        for url in (write_url, read_url):
            assert django_support.create_client()(f"{url}/count?id=0") == "0"
        first_client, second_client = django_support.create_client(), django_support.create_client()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            # The task waits for the write lock while the second request arrives.
            other_writer.execute("BEGIN IMMEDIATE")
            first_result = pool.submit(first_client, f"{write_url}/create?id=1")
            time.sleep(0.5)
            second_result = pool.submit(second_client, f"{write_url}/create?id=2")
            time.sleep(1)
            other_writer.execute("ROLLBACK")
            assert first_result.result() == second_result.result() == "created"
        own_row_count = second_client(f"{read_url}/count?id=2")
    print(f"{own_row_count=}")
    return int(own_row_count != "1")


if __name__ == "__main__":
    sqlite_support.run_main(main)
