"""After a backup is restored, a Django client that saw a lost payment silently reads the older balance.

The cookies' names contain the database's identity, and `porthold import` gives the database a new one. The
middleware then ignores the token, although the cluster keeps tokens across an import and would refuse this
one with TOOOLD, as the script confirms.

--control: the backup has the payment.
"""

import os
import sqlite3
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold
from django_support import create_accounts, create_client, start_server

IS_CONTROL = "--control" in sys.argv


def create_views(Account):
    from django.http import HttpResponse

    def balance(request):
        return HttpResponse(Account.objects.get(id=1).balance)

    def pay(request):
        return HttpResponse(Account.objects.filter(id=1).update(balance=75))

    return balance, pay


def main():
    get_body = create_client()
    with (
        cluster.Cluster("--replicas", 1).create() as old,
        cluster.Cluster("--replicas", 1).create() as new,
    ):
        writer, backup_path = create_accounts(old.file), f"{new.directory}/backup"
        url = start_server(old.file, "replica-0")
        if not IS_CONTROL:
            old.check_command("export", backup_path)
        assert (get_body(f"{url}/pay"), get_body(f"{url}/balance")) == ("1", "75")
        writer.execute("SELECT * FROM bank_account").fetchall()
        token = writer.get_token()
        if IS_CONTROL:
            old.check_command("export", backup_path)
        new.check_command("import", backup_path)
        try:
            verdict = porthold.connect("bank", new.file).wait_for_token(token)
        except sqlite3.Error as error:
            verdict = str(error)
        assert ("TOOOLD" in str(verdict)) != IS_CONTROL, f"{verdict=}"
        url = start_server(new.file, "replica-0")
        actual = [get_body(f"{url}/balance") for _ in range(2)]
    expected = ["75", "75"] if IS_CONTROL else ["HTTP 500", "100"]
    print(f"after the import: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
