"""A client sees 75, and then 100 on a lagging replica, if a task or a thread reads for it (PY6).

`shared_task` reads in a task that another client's unfinished request has started. `start_job` starts a thread
that reads after the response, and `job_result` returns that value. `download` reads in a `FileResponse`.
`--control` replaces each with a plain view.
"""

import asyncio
import os
import queue
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
from django_support import create_accounts, create_client, start_server, wait_for_balance

CASES = {
    "task of an unfinished request": (["balance"], ["shared_task"]),
    "body of a file": (["download"], ["balance"]),
    "result of a job": (["start_job", "job_result"], ["balance"]),
    "job of a finished request": (["balance"], ["start_job", "job_result"]),
}


def create_views(Account):
    from asgiref.sync import sync_to_async
    from django.http import FileResponse, HttpResponse

    loop, task_requests = asyncio.new_event_loop(), asyncio.Queue()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    job_permits, job_results = threading.Semaphore(0), queue.SimpleQueue()

    def get_balance():
        return Account.objects.get(id=1).balance

    def balance(request):
        return HttpResponse(get_balance())

    async def serve_requests():
        while True:
            future = await task_requests.get()
            future.set_result(await sync_to_async(get_balance, thread_sensitive=False)())

    async def query_task():
        task_requests.put_nowait(future := loop.create_future())
        return await future

    def run_task(request):
        return HttpResponse(asyncio.run_coroutine_threadsafe(serve_requests(), loop).result())

    def shared_task(request):
        return HttpResponse(asyncio.run_coroutine_threadsafe(query_task(), loop).result())

    def run_jobs():
        while True:
            job_permits.acquire()
            job_results.put(get_balance())

    threading.Thread(target=run_jobs, daemon=True).start()

    def start_job(request):
        return HttpResponse()

    def schedule_job(request):
        """Another client calls this while the job's own has no request."""
        job_permits.release()
        job_results.put(job_results.get())
        return HttpResponse()

    def job_result(request):
        return HttpResponse(job_results.get())

    def download(request):
        chunks = (str(get_balance()).encode() for _ in range(1))
        return FileResponse(SimpleNamespace(read=lambda _: next(chunks, b"")))

    return balance, download, run_task, shared_task, start_job, schedule_job, job_result


def call_views(get_body, url, views):
    for view in ["balance"] if "--control" in sys.argv else views:
        body = get_body(f"{url}/{view}")
        if view == "start_job":
            assert create_client()(f"{url}/schedule_job") == ""
    return body


def main():
    with (
        cluster.Cluster("--replicas", 2, "--set", "max_staleness=60s").create() as nodes,
        ThreadPoolExecutor() as pool,
    ):
        writer, results = create_accounts(nodes.file), {}
        current, lagging = (start_server(nodes.file, f"replica-{index}", "--threads", "4") for index in (0, 1))
        # This request never finishes.
        threading.Thread(target=create_client(timeout_s=None), args=[f"{lagging}/run_task"], daemon=True).start()
        for name, (first_views, second_views) in CASES.items():
            get_body = create_client()
            writer.execute("UPDATE bank_account SET balance = 100")
            for url in (current, lagging):
                wait_for_balance(url, "100")
            # This opens the connections, each of which starts at the log's end.
            assert call_views(create_client(), lagging, second_views) == "100"
            nodes.check_command("fault", "lag", "replica-1")
            writer.execute("UPDATE bank_account SET balance = 75")
            wait_for_balance(current, "75")
            assert call_views(get_body, current, first_views) == "75"
            read = pool.submit(call_views, get_body, lagging, second_views)
            time.sleep(0.5)
            nodes.check_command("fault", "lag", "replica-1", "--bytes", "0B")
            results[name] = read.result()
    print(f"balance after the client saw 75: {results}")
    return int(set(results.values()) != {"75"})


if __name__ == "__main__":
    sys.exit(main())
