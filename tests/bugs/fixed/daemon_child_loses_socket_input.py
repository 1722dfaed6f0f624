"""In a daemonized child, SQLite without `node` reads and discards the input of the application's sockets.

The parent queries through an embedded compute, closes its connection and forks. The child closes every descriptor,
opens sockets under the same numbers, and connects. That may fail, but each socket must keep its input.
With --control, the parent does not connect before the fork.
"""

import os
import socket
import sqlite3

import sqlite_support
from sqlite_support import IS_CONTROL, connect_database, start_services


def query_database(nodes):
    connection = connect_database(nodes.file, "role=primary&takeover=1")
    connection.execute("SELECT count(*) FROM sqlite_schema").fetchall()
    connection.close()


def count_lost_messages(nodes):
    os.closerange(3, 1024)
    sockets = [end for _ in range(32) for end in socket.socketpair()]
    for end in sockets:
        end.setblocking(False)
        end.send(b"payment")
    try:
        query_database(nodes)
    except sqlite3.OperationalError as error:
        assert "has closed the descriptors" in str(error), error
    lost_count = 0
    for end in sockets:
        try:
            end.recv(100)
        except BlockingIOError:
            lost_count += 1
    return lost_count


def main():
    with start_services("--shards", 1, "--cache-size", "8MiB") as nodes:
        if not IS_CONTROL:
            query_database(nodes)
        if not (pid := os.fork()):
            try:
                os._exit(count_lost_messages(nodes))
            finally:
                os._exit(255)
        lost_count = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    assert 0 <= lost_count < 255, f"the child failed: status={lost_count}"
    print(f"expected: lost_count=0; actual: {lost_count=}")
    return int(lost_count != 0)


sqlite_support.run_main(main)
