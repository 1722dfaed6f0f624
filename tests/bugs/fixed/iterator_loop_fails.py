"""`QuerySet.iterator()` over more than 2,000 rows keeps a snapshot, so a loop that writes fails or reads old rows.

The engine inherits `can_use_chunked_reads`. With the router, a read after a save fails with "snapshot is
fixed". Without it, once any other connection has committed, a read misses that acknowledged commit,
and `transaction.atomic` fails at once with "database is locked" instead of waiting.

--control: the loop is over `all()`.
"""

import os
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import django
import porthold
from django.conf import settings

with cluster.Cluster("--replicas", 1).create() as nodes:
    other = porthold.connect("bank", nodes.file, node="primary", isolation_level=None)
    other.executescript("""
        CREATE TABLE bank_account (id INTEGER PRIMARY KEY, balance INTEGER);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2500)
        INSERT INTO bank_account SELECT id, 100 FROM ids;
    """)
    options = {"cluster": nodes.file, "node": "replica-0"}
    default = {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}
    settings.configure(
        DATABASES={
            "default": default,
            "replica": {**default, "OPTIONS": {**options, "read_only": True}},
        },
        DATABASE_ROUTERS=["porthold.django.routers.ReplicaRouter"],
    )
    django.setup()
    from django.db import DatabaseError, models, transaction

    class Account(models.Model):
        balance = models.IntegerField()

        class Meta:
            app_label = "bank"

    def save_and_refresh(account):
        account.balance = 75
        account.save()
        account.refresh_from_db()
        return account.balance

    def read_other_commit(account):
        other.execute("UPDATE bank_account SET balance = 75 WHERE id = 2")
        return Account.objects.using("default").get(id=2).balance

    def save_after_other_commit(account):
        other.execute("UPDATE bank_account SET balance = 75 WHERE id = 3")
        with transaction.atomic():
            return save_and_refresh(account)

    results = {}
    for alias, run_step in [
        (None, save_and_refresh),
        ("default", read_other_commit),
        ("default", save_after_other_commit),
    ]:
        accounts = Account.objects.using(alias)
        try:
            for account in accounts.all() if "--control" in sys.argv else accounts.iterator():
                results[run_step.__name__] = run_step(account)
                break
        except DatabaseError as error:
            results[run_step.__name__] = str(error)[:60]
print(f"expected 75 from each: {results}")
sys.exit(set(results.values()) != {75})
