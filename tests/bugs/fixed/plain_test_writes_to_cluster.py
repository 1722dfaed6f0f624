"""`manage.py test` changes the cluster's data if the selected tests are plain `unittest.TestCase`s.

docs/guide/python.md says that it "uses a database in memory, and never the cluster". Django creates a test database
only for aliases that a selected test declares, and the engine otherwise opens the real one.

--control: the test is a `django.test.TestCase`.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold

TEST_MODULE = f"""
from {"django.test" if "--control" in sys.argv else "unittest"} import TestCase
from .models import Account

class CleanUpTest(TestCase):
    def test_delete(self):
        Account.objects.all().delete()
"""

with cluster.Cluster("--replicas", 0).create() as nodes:
    directory = shutil.copytree(
        Path(os.environ["PORTHOLD_SOURCE"], "python/example"), f"{nodes.directory}/example"
    )
    Path(directory, "bank/test_clean_up.py").write_text(TEST_MODULE)
    environment = os.environ | {
        "PORTHOLD_CLUSTER": nodes.file,
        "PYTHONPATH": os.environ["PYTHON_PACKAGES"],
    }

    def run_manage(*arguments):
        subprocess.run(
            [sys.executable, "manage.py", *arguments, "-v0"],
            cwd=directory,
            env=environment,
            check=True,
        )

    run_manage("migrate")
    connection = porthold.connect("bank", nodes.file, isolation_level=None)
    connection.execute("INSERT INTO bank_account (name, balance) VALUES ('customer', 100)")
    run_manage("test", "bank.test_clean_up")
    ((account_count,),) = connection.execute("SELECT count(*) FROM bank_account").fetchall()
print(f"in the cluster after the test: {account_count=}, expected 1")
sys.exit(account_count != 1)
