"""A proxy that closes a running SQLite primary's connections lets another open take its role.

--control: the proxy keeps the connections.
"""

import contextlib
import socket
import sqlite3
import threading
import time
from pathlib import Path

import support
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_bytes(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def serve_proxy(listener, address, sockets):
    host, port = address.split(":")
    with contextlib.suppress(OSError):
        while True:
            pair = [listener.accept()[0], socket.create_connection((host, int(port)))]
            sockets.extend(pair)
            start_thread(copy_bytes, *pair)
            start_thread(copy_bytes, *reversed(pair))


def main():
    with start_services() as nodes:
        text, sockets = Path(nodes.file).read_text(), []
        for name in nodes.logs:
            listener, address = socket.create_server(("127.0.0.1", 0)), nodes.nodes[name]["address"]
            sockets.append(listener)
            text = text.replace(f'"{address}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
            start_thread(serve_proxy, listener, address, sockets)
        path = Path(nodes.file).with_name("proxied.toml")
        path.write_text(text)
        uri = f"file:bank?vfs=porthold&cluster={path}&role=primary"
        with support.start_sqlite_process(uri) as primary:
            assert support.execute_in_process(primary, "CREATE TABLE ledger (amount)") == "[]"
            time.sleep(2)
            for item in [] if IS_CONTROL else sockets:
                with contextlib.suppress(OSError):
                    item.shutdown(socket.SHUT_RDWR)
            time.sleep(2)
            try:
                connect_database(nodes.file)
                is_accepted = True
            except sqlite3.Error as error:
                assert "already has a primary" in str(error), f"error={error}"
                is_accepted = False
            primary.kill()
    print(f"expected: role=primary is refused while the primary runs; actual: {is_accepted=}")
    return int(is_accepted)


run_main(main)
