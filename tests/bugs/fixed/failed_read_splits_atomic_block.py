"""After a query fails in `transaction.atomic`, the rest of the block commits without its earlier writes.

A page fetch that times out gives SQLITE_IOERR_READ, on which SQLite rolls the transaction back. Django
marks a block as broken only for a failed ORM write, and the engine does not notice the rollback. If the
error is caught, here by Django's own `Signal.send_robust`, later writes run in autocommit, `commit()`
does nothing, the block succeeds and its `on_commit` hooks run. The debit is lost and the credit is kept.

--control: the page nodes are not paused.
"""

# cores: 2
import os
import signal
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import django
import porthold
from django.conf import settings

IS_CONTROL = "--control" in sys.argv
SCHEMA = """
    CREATE TABLE bank_account (id INTEGER PRIMARY KEY, balance INTEGER);
    INSERT INTO bank_account VALUES (1, 100), (2, 0);
    CREATE TABLE bank_rule (id INTEGER PRIMARY KEY, text);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2000)
    INSERT INTO bank_rule SELECT id, hex(randomblob(500)) FROM ids;
"""

with cluster.Cluster("--replicas", 0, "--log-memory", "1MiB").create() as nodes:
    observer = porthold.connect("bank", nodes.file, isolation_level=None)
    observer.executescript(SCHEMA)
    nodes.check_command("fault", "wipe-cache", "primary")
    options = {"cluster": nodes.file, "timeout": 1}
    settings.configure(
        DATABASES={"default": {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}}
    )
    django.setup()
    from django.db import DatabaseError, models, transaction
    from django.dispatch import Signal

    class Account(models.Model):
        balance = models.IntegerField()

        class Meta:
            app_label = "bank"

    class Rule(models.Model):
        text = models.TextField()

        class Meta:
            app_label = "bank"

    def check_rule(**_):
        """An optional step, whose page is not cached. The page nodes stall for its duration."""
        paused_nodes = [] if IS_CONTROL else nodes.pages
        for name in paused_nodes:
            nodes.signal_node(name, signal.SIGSTOP)
        try:
            return Rule.objects.get(id=1000)
        finally:
            for name in paused_nodes:
                nodes.signal_node(name, signal.SIGCONT)

    account_debited, hook_calls = Signal(), []
    account_debited.connect(check_rule)
    try:
        with transaction.atomic():
            Account.objects.filter(id=1).update(balance=models.F("balance") - 25)
            transaction.on_commit(lambda: hook_calls.append("receipt"))
            ((_, result),) = account_debited.send_robust(None)
            Account.objects.filter(id=2).update(balance=models.F("balance") + 25)
        outcome, expected = "committed", [75, 25]
    except DatabaseError as error:
        outcome, expected = repr(error), [100, 0]
    assert isinstance(result, DatabaseError) != IS_CONTROL, f"{result=}"
    balances = [balance for (balance,) in observer.execute("SELECT balance FROM bank_account")]
print(f"{result=}\n{outcome=} {hook_calls=} {balances=} {expected=}")
sys.exit(balances != expected)
