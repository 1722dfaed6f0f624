"""One timeout makes a Django worker refuse `JSONObject` and `JSONArray` for the rest of its life.

Django's SQLite features test JSON support in an `atomic` block, take any OperationalError for "unsupported",
and cache the answer. The stock block touches no file. With this engine it waits for the session's token, or
on `default` for the cluster's write lock. If the first use meets a lagging replica, the worker answers
HTTP 500 on that page long after the lag has ended.

--control: the replica does not lag.
"""

# cores: 2
import os
import sys
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
from django_support import create_accounts, create_client, start_server

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 2


def create_views(Account):
    from django.db.models.functions import JSONObject
    from django.http import HttpResponse

    def balance(request):
        return HttpResponse(Account.objects.get(id=1).balance)

    def summary(request):
        return HttpResponse(
            Account.objects.annotate(data=JSONObject(amount="balance")).get().data["amount"]
        )

    return balance, summary


def main():
    with cluster.Cluster("--replicas", 2).create() as nodes:
        writer, get_body = create_accounts(nodes.file), create_client()
        current, lagging = (start_server(nodes.file, f"replica-{index}") for index in (0, 1))
        assert get_body(f"{lagging}/balance") == "100"
        if not IS_CONTROL:
            nodes.check_command("fault", "lag", "replica-1")
        writer.execute("UPDATE bank_account SET balance = 75")
        assert cluster.wait_until(lambda: get_body(f"{current}/balance") == "75", 5) is not None
        assert get_body(f"{lagging}/summary") == ("75" if IS_CONTROL else "HTTP 500")
        nodes.check_command("fault", "lag", "replica-1", "--bytes", "0B")
        time.sleep(3)
        assert get_body(f"{lagging}/balance") == "75"
        results = [create_client()(f"{lagging}/summary") for _ in range(20)]
    print(f"3 s after the lag has ended, 20 new clients got: {set(results)}")
    return int(set(results) != {"75"})


if __name__ == "__main__":
    sys.exit(main())
