"""A proxy that resets or delays one compute's connections to the log."""

import contextlib
import re
import socket
import threading
import time
from pathlib import Path

# The epoch, token and name of the LogWriterClaim for epoch 2. Status replies hold that of epoch 1.
CLAIM_PATTERN = re.compile(rb"\x08\x02\x12\x10.{16}\x1a.(embedded|replica)-", re.DOTALL)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class LogProxy:
    """Forwards one process's connections to the log nodes. `path` is its cluster file."""

    def __init__(self, nodes, file_name):
        self.sockets, self.claim_sockets, self.is_refusing = [], set(), False
        self.should_delay, self.has_delayed = lambda data, is_claim_reply: False, threading.Event()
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
                if CLAIM_PATTERN.search(data):
                    self.claim_sockets.add(target)
                while self.should_delay(data, source in self.claim_sockets):
                    self.has_delayed.set()
                    time.sleep(0.005)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def reset_connections(self):
        self.is_refusing = True
        for item in self.sockets:
            with contextlib.suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)
