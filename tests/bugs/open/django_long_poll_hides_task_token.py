"""Under ASGI, a task's commits reach no later response while the request that has started it stays open.

That request is another client's long poll. A client submits a job, is told that it is done, and misses its row on a
replica. `--control` lets the poll end first.
"""

import asyncio
import os
import sys
import threading
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import django_support
import sqlite_support


def create_views(Account):
    from asgiref.sync import sync_to_async
    from django.http import HttpResponse

    jobs, tasks, finished_ids = asyncio.Queue(), [], set()

    async def run_jobs():
        while True:
            account_id = await jobs.get()
            await asyncio.sleep(0.2)
            await sync_to_async(Account.objects.create, thread_sensitive=False)(id=account_id, balance=1)
            finished_ids.add(account_id)

    async def start_worker(request):
        tasks.append(asyncio.create_task(run_jobs()))
        await asyncio.sleep(float(request.GET["duration_s"]))
        return HttpResponse("no event")

    async def submit_job(request):
        jobs.put_nowait(request.GET["id"])
        return HttpResponse("accepted")

    async def get_job_state(request):
        return HttpResponse("done" if request.GET["id"] in finished_ids else "pending")

    def count(request):
        return HttpResponse(str(Account.objects.filter(id=request.GET["id"]).count()))

    return [start_worker, submit_job, get_job_state, count]


def main():
    with cluster.Cluster("--replicas", 1, "--log-stream-delay", "1500ms").create() as nodes:
        django_support.create_accounts(nodes.file)
        write_url, read_url = django_support.start_asgi_server(nodes.file, "primary"), django_support.start_server(nodes.file, "replica-0")
        for url in (write_url, read_url):
            assert django_support.create_client()(f"{url}/count?id=2") == "0"
        poll_url = f"{write_url}/start_worker?duration_s={0 if sqlite_support.IS_CONTROL else 30}"
        threading.Thread(target=django_support.create_client(), args=[poll_url], daemon=True).start()
        time.sleep(2)
        get_body = django_support.create_client()
        assert get_body(f"{write_url}/submit_job?id=2") == "accepted"
        time.sleep(0.5)
        state = get_body(f"{write_url}/get_job_state?id=2")
        if state != "done":
            time.sleep(1.4)
            state = get_body(f"{write_url}/get_job_state?id=2")
        assert state == "done"
        own_row_count = get_body(f"{read_url}/count?id=2")
    print(f"{own_row_count=}")
    return int(own_row_count != "1")


if __name__ == "__main__":
    sqlite_support.run_main(main)
