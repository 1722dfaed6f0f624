"""After `mark-restored`, disks that were copied during an unfinished import serve the partial data as the database.

With --control the import finishes before the disks are marked.
"""

import signal
import subprocess
import sys

from cluster import BINARY, Cluster, wait_until

PAGE_COUNT = 25600
is_control = "--control" in sys.argv

with (
    Cluster("--replicas", 0) as source,
    Cluster("--replicas", 0, "--log-append-delay", "100ms..100ms") as target,
):
    source.create()
    connection = source.connect("primary", 60)
    for first in range(0, PAGE_COUNT, 128):
        operations = [
            value
            for page in range(first, first + 128)
            for value in ("WRITE", page, 0, (1000).to_bytes(8, "little") * 512)
        ]
        assert (
            wait_until(
                lambda: isinstance(
                    connection.call("TXN.COMMIT", f"load-{first}", "TIMEOUT", 20000, *operations),
                    int,
                ),
                30,
            )
            is not None
        )
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup, timeout=90)[0] == 0
    for name in list(source.processes):
        source.kill_node(name)

    target.create()
    importer = subprocess.Popen(
        [BINARY, "import", backup, "--cluster", target.file], stdout=subprocess.DEVNULL
    )

    def has_imported_part():
        metrics = target.get_metrics("log-0")
        return (
            metrics.get("log_gap_through_lsn", 0) > 0
            and metrics["lsn"] - metrics["log_gap_through_lsn"] > 10 << 20
        )

    if not is_control:
        wait_until(has_imported_part, 60, 0.01)
        importer.kill()
    importer.wait()

    def read_balances():
        return target.connect("primary").call(
            "PAGE.READ", "TIMEOUT", 10000, "FORMAT", "I64", 0, 0, 8, PAGE_COUNT - 1, 0, 8
        )

    reply = read_balances()
    print(f"before the restore: {reply}")
    if isinstance(reply, list) != is_control:
        print("set-up failed: the import is not in the required state")
        sys.exit(2)

    for name in list(target.processes):
        target.kill_node(name, signal.SIGTERM)
    # It refuses an unfinished import too, but `mark-restored` may get other disks than it has read.
    subprocess.run([BINARY, "new-incarnation", f"{target.directory}/{target.logs[0]}"])
    marking = subprocess.run(
        [BINARY, "mark-restored", *(f"{target.directory}/{name}" for name in target.logs)],
        capture_output=True,
        text=True,
    )
    if marking.returncode != 0:
        assert "unfinished import" in marking.stderr, marking.stderr
        print(f"expected a refusal or TOOOLD, actual: {marking.stderr.strip()}")
        sys.exit(0)
    for name in target.nodes:
        target.start_node(name)
    target.wait_ready(30)
    reply = read_balances()
    print(
        f"unready={target.list_unready()} commit={target.connect('primary').call('TXN.COMMIT', 'payment', 'TIMEOUT', 10000, 'ADD', PAGE_COUNT - 1, 0, 5)}"
    )
    balances = [int(value) for _, value in reply[1:]] if isinstance(reply, list) else reply
    print(f"expected an error or balances [1000, 1000], actual: {balances}")
    sys.exit(1 if isinstance(reply, list) and balances != [1000, 1000] else 0)
