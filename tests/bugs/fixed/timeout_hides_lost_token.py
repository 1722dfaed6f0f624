"""If a client's first request after a lossy restore times out, it never gets TOOOLD, and reads the older balance.

The engine marks the connection as the session's before it checks the token. When that check fails for another
reason, the middleware still records the connection's token, which is above the restore's gap. Only the higher
of the two cookies is ever checked, so the lost one is hidden.

--control: the node is not paused during that request.
"""

# cores: 2
import os
import signal
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import support
from django_support import create_accounts, create_client, start_server

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 2


def create_views(Account):
    from django.db import OperationalError
    from django.http import HttpResponse

    def balance(request):
        try:
            return HttpResponse(Account.objects.get(id=1).balance)
        except OperationalError as error:
            return HttpResponse(str(error).split()[1])

    def pay(request):
        return HttpResponse(Account.objects.filter(id=1).update(balance=75))

    return balance, pay


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:

        def restart_with_copy(source, destination):
            support.kill_nodes(nodes, nodes.nodes)
            support.copy_directories(nodes, nodes.logs + nodes.pages, source, destination)
            if destination == ".":
                support.mark_restored(nodes)
            support.start_nodes(nodes, nodes.nodes)
            assert nodes.wait_ready(30) is not None, f"not ready: {nodes.list_unready()}"
            return start_server(nodes.file, "replica-0")

        create_accounts(nodes.file).close()
        url, get_body = restart_with_copy(".", "copy"), create_client()
        assert (get_body(f"{url}/pay"), get_body(f"{url}/balance")) == ("1", "75")
        url = restart_with_copy("copy", ".")
        assert create_client()(f"{url}/balance") == "100"
        if not IS_CONTROL:
            nodes.signal_node("replica-0", signal.SIGSTOP)
            assert get_body(f"{url}/balance") == "TIMEOUT"
            nodes.signal_node("replica-0", signal.SIGCONT)
        results = [get_body(f"{url}/balance") for _ in range(2)]
    print(f"the client saw 75 before the restore, and then: {results}")
    return int(results != ["TOOOLD", "100"])


if __name__ == "__main__":
    sys.exit(main())
