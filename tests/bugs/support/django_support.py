"""A Django site under gunicorn, and its clients. The script puts the wheel on `sys.path`."""

import importlib
import json
import os
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import porthold
from cluster import wait_until

MIDDLEWARE = ["porthold.django.middleware.SessionTokenMiddleware"]


def create_application(script_name, cluster_file, node):
    """Returns the site for gunicorn, with the settings of docs/guide/python.md.

    The script defines `create_views`, and can define `MIDDLEWARE` and `TIMEOUT_S`.
    """
    from django.conf import settings
    from django.core.wsgi import get_wsgi_application

    script = importlib.import_module(script_name)
    options = {"cluster": cluster_file, "node": node, "timeout": getattr(script, "TIMEOUT_S", 30)}
    default = {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}
    replica = {**default, "OPTIONS": {**options, "read_only": True}, "CONN_MAX_AGE": None}
    settings.configure(
        DATABASES={"default": default, "replica": replica},
        DATABASE_ROUTERS=["porthold.django.routers.ReplicaRouter"],
        MIDDLEWARE=getattr(script, "MIDDLEWARE", MIDDLEWARE),
        SECRET_KEY="secret",
        ALLOWED_HOSTS=["*"],
        ROOT_URLCONF=__name__,
    )
    application = get_wsgi_application()
    from django.db import models
    from django.urls import path

    class Account(models.Model):
        balance = models.IntegerField()

        class Meta:
            app_label = "bank"

    globals()["urlpatterns"] = [path(view.__name__, view) for view in script.create_views(Account)]
    return application


def create_asgi_application():
    from django.core.asgi import get_asgi_application

    create_application(*json.loads(os.environ["SITE_ARGUMENTS"]))
    return get_asgi_application()


def start_process(cluster_file, node, create_arguments):
    """Runs a module with the descriptor of a listener, and returns its URL. It ends with the namespace."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        script = Path(sys.argv[0])
        paths = [os.environ["PYTHON_PACKAGES"], str(script.parent), os.environ["PYTHONPATH"]]
        variables = {
            "PYTHONPATH": ":".join(paths),
            "HOME": str(Path(cluster_file).parent),
            "SITE_ARGUMENTS": json.dumps([script.stem, cluster_file, node]),
        }
        subprocess.Popen(
            [sys.executable, "-m", *create_arguments(listener.fileno())],
            env=os.environ | variables,
            pass_fds=[listener.fileno()],
        )
        return f"http://127.0.0.1:{listener.getsockname()[1]}"


def start_server(cluster_file, node, *options):
    """Starts gunicorn on the compute `node`, and returns its URL."""
    target = f"{__name__}:create_application({Path(sys.argv[0]).stem!r}, {cluster_file!r}, {node!r})"
    options = ["--log-level", "critical", *options, target]
    return start_process(cluster_file, node, lambda descriptor: ["gunicorn", "--bind", f"fd://{descriptor}", *options])


def start_asgi_server(cluster_file, node):
    """As `start_server`, with uvicorn."""
    options = ["--log-level", "error", "--lifespan", "off", "--factory", f"{__name__}:create_asgi_application"]
    return start_process(cluster_file, node, lambda descriptor: ["uvicorn", "--fd", str(descriptor), *options])


def create_client(timeout_s=60):
    """Returns a function that gets a URL with its own cookie jar, and returns the body or status."""
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor()
    opener = urllib.request.build_opener(*handlers)

    def get_body(url):
        try:
            return opener.open(url, timeout=timeout_s).read().decode()
        except urllib.error.HTTPError as error:
            return f"HTTP {error.code}"

    return get_body


def create_accounts(cluster_file, row_count=1):
    """Creates `row_count` accounts with a balance of 100, and returns a connection to the primary."""
    connection = porthold.connect("bank", cluster_file, node="primary")
    connection.execute("CREATE TABLE bank_account (id INTEGER PRIMARY KEY, balance INTEGER)")
    with connection:
        connection.executemany("INSERT INTO bank_account (balance) VALUES (?)", [[100]] * row_count)
    connection.isolation_level = None
    return connection


def wait_for_balance(url, expected):
    """Waits until a client with no token reads the balance `expected` from the server at `url`."""
    assert wait_until(lambda: create_client()(f"{url}/balance") == expected, 30) is not None
