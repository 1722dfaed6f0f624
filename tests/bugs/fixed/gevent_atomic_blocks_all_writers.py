"""Concurrent `atomic` blocks in one gevent worker deadlock under the cluster's write lock.

Each block waits 50 ms for I/O. All but the first fail, and so does a writer on another node.
--control uses a threaded worker.
"""

import os
import socket
import sqlite3
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
IS_CONTROL = "--control" in sys.argv
REQUEST_COUNT = 4


def create_application(cluster_file):
    from django.conf import settings
    from django.core.wsgi import get_wsgi_application
    from django.db import connection, transaction
    from django.http import HttpResponse
    from django.urls import path

    options = {"cluster": cluster_file, "node": "replica-0"}
    database = {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}
    settings.configure(DATABASES={"default": database}, ALLOWED_HOSTS=["*"], ROOT_URLCONF=__name__)

    @transaction.atomic
    def create_payment(request):
        connection.cursor().execute("INSERT INTO payments VALUES (25)")
        time.sleep(0.05)  # Stands for a call of a broker or a cache.
        return HttpResponse()

    globals()["urlpatterns"] = [path("pay", create_payment)]
    return get_wsgi_application()


def get_status(url):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=90).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError as error:
        return repr(error)


def main():
    import cluster
    import porthold

    with cluster.Cluster("--replicas", 1).create() as nodes, socket.create_server(("127.0.0.1", 0)) as listener:
        writer = porthold.connect("bank", nodes.file, node="primary", isolation_level=None)
        writer.execute("CREATE TABLE payments (amount)")
        worker_options = ["--threads", "8"] if IS_CONTROL else ["--worker-class", "gevent"]
        server = subprocess.Popen(
            [sys.executable, "-m", "gunicorn", "--bind", f"fd://{listener.fileno()}", "--log-level", "critical",
             "--chdir", Path(__file__).parent, *worker_options,
             f"{Path(__file__).stem}:create_application({nodes.file!r})"],
            pass_fds=[listener.fileno()],
            env=os.environ | {"HOME": nodes.directory, "PYTHONPATH": os.environ["PYTHON_PACKAGES"]},
        )
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/pay"
        assert get_status(url) == 200
        start = time.monotonic()
        with ThreadPoolExecutor(REQUEST_COUNT) as pool:
            futures = [pool.submit(get_status, url) for _ in range(REQUEST_COUNT)]
            time.sleep(1)
            try:
                writer.execute("INSERT INTO payments VALUES (1)")
                writer_result = "committed"
            except sqlite3.Error as error:
                writer_result = str(error)
            statuses = [future.result() for future in futures]
        server.terminate()
        server.wait()
    print(f"{statuses=} {writer_result=} duration_s={time.monotonic() - start:.1f}")
    return int(set(statuses) != {200} or writer_result != "committed")


if __name__ == "__main__":
    sys.exit(main())
