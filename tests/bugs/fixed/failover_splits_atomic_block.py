"""A failover makes `transaction.atomic` commit half of a transfer, if the block catches a query's error.

The cause is that of failed_read_splits_atomic_block. Here the block's node is the primary, which is killed
after the debit, so a query for an uncached page fails. The node returns as a replica before the credit.

--control: the same failover, and the query's error is not caught.
"""

# cores: 2
import os
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import django
import porthold
from django.conf import settings

SCHEMA = """
    CREATE TABLE bank_account (id INTEGER PRIMARY KEY, balance INTEGER);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 200000)
    INSERT INTO bank_account SELECT id, 0 FROM ids;
"""

with cluster.Cluster("--replicas", 1, "--candidates", 1, "--log-memory", "1MiB").create() as nodes:
    observer = porthold.connect("bank", nodes.file, node="replica-0", timeout=60)
    observer.executescript(SCHEMA)
    nodes.check_command("fault", "wipe-cache", "primary")
    options = {"cluster": nodes.file, "node": "primary", "timeout": 5}
    database = {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}
    settings.configure(DATABASES={"default": database})
    django.setup()
    from django.db import DatabaseError, models, transaction

    class Account(models.Model):
        balance = models.IntegerField()

        class Meta:
            app_label = "bank"

    has_query_failed = False
    try:
        with transaction.atomic():
            Account.objects.filter(id=1).update(balance=models.F("balance") - 1)
            nodes.kill_node("primary")
            assert cluster.wait_until(lambda: nodes.find_primary() == "replica-0", 30) is not None
            try:
                Account.objects.get(id=100000)
            except DatabaseError:
                has_query_failed = True
                if "--control" in sys.argv:
                    raise
            nodes.start_node("primary")
            assert nodes.wait_ready(30) is not None, f"not ready: {nodes.list_unready()}"
            Account.objects.filter(id=2).update(balance=models.F("balance") + 1)
        outcome = "committed"
    except DatabaseError as error:
        outcome = repr(error)
    assert has_query_failed, f"no query failed: {outcome=}"
    ((total,),) = observer.execute("SELECT sum(balance) FROM bank_account").fetchall()
print(f"{outcome=}, sum of balances: {total}, expected 0")
sys.exit(total != 0 or outcome == "committed")
