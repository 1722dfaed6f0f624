"""Under ASGI, a client of a page with no query collects token cookies without limit.

The page waits for the end of another client's running transaction, and each such end adds a token. The check at eight tokens now
needs a token of `_background_session`, which a request's query no longer raises. `--control` adds a query to the page.
"""

import asyncio
import http.cookiejar
import os
import sys
import threading
import time
import urllib.request

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import django_support
import sqlite_support


def create_views(Account):
    from django.db import transaction
    from django.http import HttpResponse

    finished_ids = []

    def run_job(request):
        with transaction.atomic():
            account = Account.objects.create(balance=1)
            time.sleep(0.15)
        finished_ids.append(account.id)
        return HttpResponse("done")

    async def wait_for_job(request):
        finished_count = len(finished_ids)
        while len(finished_ids) == finished_count:
            await asyncio.sleep(0.005)
        if "query" in request.GET:
            await Account.objects.acount()
        return HttpResponse("done")

    return [run_job, wait_for_job]


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        django_support.create_accounts(nodes.file)
        url, get_body = django_support.start_asgi_server(nodes.file, "primary"), django_support.create_client()
        assert get_body(f"{url}/run_job") == "done"
        cookies = http.cookiejar.CookieJar()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(cookies))
        for _ in range(60):
            job = threading.Thread(target=get_body, args=[f"{url}/run_job"])
            job.start()
            time.sleep(0.07)
            try:
                opener.open(f"{url}/wait_for_job?{'query' * sqlite_support.IS_CONTROL}", timeout=2).read()
            except TimeoutError:
                pass
            job.join()
    print(f"expected: at most 9 cookies; actual: cookie_count={len(cookies)}")
    return int(len(cookies) > 9)


if __name__ == "__main__":
    sqlite_support.run_main(main)
