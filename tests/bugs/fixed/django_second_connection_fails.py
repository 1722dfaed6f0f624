"""A connection from `get_new_connection` runs its session's waits on the wrapper's connection, which can be closed.

`--control` leaves the wrapper's connection open.
"""

import os
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import django
from django.conf import settings
from django.db import connection

with cluster.Cluster("--replicas", 0).create() as nodes:
    options = {"cluster": nodes.file, "node": "primary"}
    settings.configure(DATABASES={"default": {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}})
    django.setup()
    connection.cursor().execute("CREATE TABLE accounts AS SELECT 100")
    second = connection.get_new_connection(connection.get_connection_params())
    if "--control" not in sys.argv:
        # Django does this at the end of each request.
        connection.close()
    try:
        result = second.execute("SELECT * FROM accounts").fetchall()
    except AttributeError as error:
        result = error
print(f"expected: [(100,)]; actual: {result!r}")
sys.exit(result != [(100,)])
