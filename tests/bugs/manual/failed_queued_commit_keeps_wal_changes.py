"""A WriterQueue transaction whose commit fails keeps its changes to an attached file in WAL mode.

Its write to the main database changes no row. With --control, the file has a rollback journal.
"""

import sqlite3
import subprocess
import tempfile

from clients_support import build_driver
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, start_nodes


def main():
    with tempfile.TemporaryDirectory() as directory:
        program = build_driver(directory, "queue_outbox_host", ["porthold-sqlite"])
        path = f"{directory}/local.db"
        local = sqlite3.connect(path, isolation_level=None)
        local.executescript(f"PRAGMA journal_mode={'DELETE' if IS_CONTROL else 'WAL'}")
        local.executescript("CREATE TABLE outbox (id); INSERT INTO outbox VALUES (1)")
        with start_services() as nodes:
            uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary"
            pipe = subprocess.PIPE
            host = subprocess.Popen([program, uri, path], stdin=pipe, stdout=pipe, text=True)
            assert host.stdout.readline() == "ready\n"
            for name in nodes.logs:
                nodes.kill_node(name)
            result = execute_in_process(host, "")
            assert result.startswith("Err"), result
            host.wait()
            start_nodes(nodes, nodes.logs)
            assert nodes.wait_ready(60) is not None, nodes.list_unready()
            reader = connect_database(nodes.file, "role=replica")
            (order_count,) = reader.execute("SELECT count(*) FROM orders WHERE id = 1").fetchone()
        (outbox_count,) = local.execute("SELECT count(*) FROM outbox").fetchone()
    print(f"expected: the row is in a table; actual: {order_count=} {outbox_count=} {result=}")
    return int(order_count + outbox_count == 0)


run_main(main)
