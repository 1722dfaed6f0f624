"""A SQLite primary that reconnects during a takeover gets a lease that its successor ignores.

Its connections are reset, so the successor finds the writer absent. It reconnects while the
successor's claim is delayed, and is then cut off. The stale read needs the claim and one commit
to end within 0.8 s, so a loaded machine can hide it.

--control: the connections are not reset.
"""

import contextlib
import os
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, start_sqlite_process

# The epoch, token and name of the LogWriterClaim for epoch 2. Status replies hold that of epoch 1.
CLAIM_PATTERN = re.compile(rb"\x08\x02\x12\x10.{16}\x1a.embedded-", re.DOTALL)
QUERY = "SELECT balance FROM accounts"


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class LogProxy:
    """Forwards one process's connections to the log nodes. `path` is its cluster file."""

    def __init__(self, nodes, file_name):
        self.sockets, self.is_refusing = [], False
        self.should_delay, self.has_delayed = lambda data: False, threading.Event()
        text = Path(nodes.file).read_text()
        for name in nodes.logs:
            listener, address = socket.create_server(("127.0.0.1", 0)), nodes.nodes[name]["address"]
            text = text.replace(f'"{address}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
            start_thread(self.accept_connections, listener, nodes.endpoints[name][:2])
        self.path = Path(nodes.file).with_name(file_name)
        self.path.write_text(text)

    def accept_connections(self, listener, address):
        while True:
            client = listener.accept()[0]
            if self.is_refusing:
                client.close()
                continue
            try:
                pair = [client, socket.create_connection(address)]
            except ConnectionRefusedError:
                return
            for item in pair:
                item.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sockets.extend(pair)
            start_thread(self.copy_bytes, *pair)
            start_thread(self.copy_bytes, *reversed(pair))

    def copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                while self.should_delay(data):
                    self.has_delayed.set()
                    time.sleep(0.005)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def reset_connections(self):
        self.is_refusing = True
        for item in self.sockets:
            with contextlib.suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)


def main():
    os.environ["STRESS_DIRECTORY"] = "/dev/shm"
    with start_services() as nodes, ThreadPoolExecutor() as pool:
        old_proxy, new_proxy = LogProxy(nodes, "old.toml"), LogProxy(nodes, "new.toml")
        uri = f"file:bank?vfs=porthold&cluster={old_proxy.path}&role=primary&timeout_ms=5000"
        with start_sqlite_process(uri) as primary:
            assert execute_in_process(primary, "CREATE TABLE accounts AS SELECT 0 balance") == "[]"
            time.sleep(2)
            if not IS_CONTROL:
                old_proxy.reset_connections()
            time.sleep(2)

            new_proxy.should_delay = CLAIM_PATTERN.search
            takeover = pool.submit(connect_database, new_proxy.path, "role=primary&takeover=1")
            assert new_proxy.has_delayed.wait(10), "the successor sent no claim"
            old_proxy.is_refusing = False
            assert execute_in_process(primary, "UPDATE accounts SET balance = 1") == "[]"
            # Any earlier lease ends, so the next read starts one.
            time.sleep(0.8)
            assert execute_in_process(primary, QUERY) == "[(1,)]"

            start = time.monotonic()
            old_proxy.should_delay = lambda data: True
            new_proxy.should_delay = lambda data: False
            successor = takeover.result()
            successor.execute("UPDATE accounts SET balance = balance + 20")
            elapsed_s = time.monotonic() - start
            actual = execute_in_process(primary, QUERY)
            assert successor.execute(QUERY).fetchall() == [(21,)]
            primary.kill()
    print(f"expected: 21 or an error; actual: {actual}, with a commit after {elapsed_s=:.2f}")
    return int(actual == "[(1,)]")


run_main(main)
