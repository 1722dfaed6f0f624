"""A late response lowers a client's token, so its next request misses its own acknowledged payment.

Two cookies with fixed names only separate a read from a write. Here two
payments of one client overlap. The first commits, and its view then takes longer, as for sending a
receipt. Its response replaces both cookies with lower tokens, after the response of the second.
The same happens to the read cookie, for two overlapping reads.

--control: the first response arrives before the second request.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold
from django_support import create_accounts, create_client, start_server, wait_for_balance

IS_CONTROL = "--control" in sys.argv


def create_views(Account):
    from django.db.models import F
    from django.http import HttpResponse

    def balance(request):
        value = Account.objects.get(id=1).balance
        if directory := request.GET.get("directory"):
            Path(directory, "has-read").touch()
            assert cluster.wait_until(Path(directory, "may-respond").exists, 60) is not None
        return HttpResponse(value)

    def pay(request):
        Account.objects.filter(id=1).update(balance=F("balance") - 25)
        return balance(request)

    return balance, pay


def main():
    with (
        cluster.Cluster("--replicas", 2, "--set", "max_staleness=60s").create() as nodes,
        ThreadPoolExecutor() as pool,
    ):
        writer = create_accounts(nodes.file)
        current, lagging = (start_server(nodes.file, f"replica-{index}") for index in (0, 1))
        results = {}
        for view in ("pay", "balance"):
            writer.execute("UPDATE bank_account SET balance = 100")
            for url in (current, lagging):
                wait_for_balance(url, "100")
            get_body = create_client()
            assert [get_body(f"{url}/balance") for url in (current, lagging)] == ["100"] * 2
            # The commit raises the token of the next read above that of the client's cookie.
            writer.execute("INSERT INTO bank_account (balance) VALUES (0)")
            replica = porthold.connect("bank", nodes.file, node="replica-1", read_only=True)
            replica.wait_for_token(writer.get_token())
            directory = Path(nodes.directory, view)
            directory.mkdir()
            first = pool.submit(get_body, f"{lagging}/{view}?directory={directory}")
            assert cluster.wait_until((directory / "has-read").exists, 30) is not None
            if IS_CONTROL:
                (directory / "may-respond").touch()
                first.result()
            nodes.check_command("fault", "lag", "replica-1")
            if view == "balance":
                writer.execute("UPDATE bank_account SET balance = 50")
            wait_for_balance(current, {"pay": "75", "balance": "50"}[view])
            assert get_body(f"{current}/{view}") == "50" and first.done() == IS_CONTROL
            (directory / "may-respond").touch()
            assert first.result() == {"pay": "75", "balance": "100"}[view]
            third = pool.submit(get_body, f"{lagging}/balance")
            time.sleep(0.5)
            nodes.check_command("fault", "lag", "replica-1", "--bytes", "0B")
            results[view] = third.result()
    print(f"balance after the client saw 50, by overlapping view: {results}")
    return int(set(results.values()) != {"50"})


if __name__ == "__main__":
    sys.exit(main())
