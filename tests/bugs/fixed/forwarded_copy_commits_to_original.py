"""A process that has a database open must not send the commits of its restored copy to it.

The copy runs at the same addresses in another network namespace, as on a second machine, and forwarded
ports reach it. It is marked as restored in one run, and unmarked in another. With --control, the
connection to the original is closed before the copy is opened.
"""

import contextlib
import copy
import ctypes
import re
import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import CLONE_NEWNET, run_ip_commands
from restore_support import start_cluster
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, kill_nodes, mark_restored, start_sqlite_process


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_stream(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def forward_port(remote_thread, port):
    """Returns a local address that reaches `port` in the namespace of `remote_thread`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client, _ = listener.accept()
            server = remote_thread.submit(socket.create_connection, ("127.0.0.1", port)).result()
            start_thread(copy_stream, client, server)
            start_thread(copy_stream, server, client)

    start_thread(accept_connections)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def create_namespace():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    run_ip_commands(["link set lo up"])


def count_rows(path):
    with start_sqlite_process(f"file:bank?vfs=porthold&cluster={path}") as process:
        return execute_in_process(process, "SELECT count(*) FROM accounts")


def delete_from_copy(is_marked):
    remote_thread = ThreadPoolExecutor(1, initializer=create_namespace)
    with start_services() as original:
        connection = connect_database(original.file)
        connection.executescript("CREATE TABLE accounts (id); INSERT INTO accounts VALUES (1), (2)")
        connection.close()
        kill_nodes(original, original.nodes)
        restored = copy.copy(original)
        restored.directory = shutil.copytree(original.directory, f"{original.directory}-copy")
        restored.file, restored.processes = f"{restored.directory}/cluster.toml", {}
        with restored:
            if is_marked:
                mark_restored(restored)
            start_cluster(original, original.nodes)
            remote_thread.submit(start_cluster, restored, restored.nodes).result()
            path, text = Path(restored.directory, "forwarded.toml"), Path(restored.file).read_text()
            path.write_text(
                re.sub(r"127\.0\.0\.1:(\d+)", lambda it: forward_port(remote_thread, int(it[1])), text)
            )
            reader = connect_database(original.file, "role=replica")
            assert reader.execute("SELECT count(*) FROM accounts").fetchall() == [(2,)]
            if IS_CONTROL:
                reader.close()
            writer = connect_database(path)
            writer.execute("DELETE FROM accounts")
            return count_rows(original.file), count_rows(path)


def main():
    counts = [delete_from_copy(is_marked) for is_marked in (True, False)]
    print(
        "expected: after a DELETE on the copy, the original has 2 rows and the copy 0; "
        f"actual: marked={counts[0]}, unmarked={counts[1]}"
    )
    return int(counts != [("[(2,)]", "[(0,)]")] * 2)


run_main(main)
