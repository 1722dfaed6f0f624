"""A loopback proxy that drops the reply to one commit and closes that connection.

With `commit_reply`, it instead answers every commit with those bytes, and forwards none.
"""

import select
import socket
import socketserver
import threading
import time


class LossyProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, upstream_address, commit_reply=None):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream_port = int(upstream_address.rsplit(":", 1)[1])
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.commit_reply = commit_reply
        self.commit_count = 0
        self.dropped_reply = None
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class RedirectingProxy(LossyProxy):
    """A replica that redirects its first commit to `old_address`, and later ones to the primary."""

    def __init__(self, upstream_address, old_address):
        super().__init__(upstream_address, f"-READONLY primary={old_address}\r\n".encode())

    def process_request(self, request, client_address):
        if self.commit_count:
            self.commit_reply = None
        super().process_request(request, client_address)


class RefusingProxy(LossyProxy):
    """A primary that refuses its first `refusal_count` commits, and records when connections open."""

    def __init__(self, upstream_address: str, refusal_count: int, retry_after_ms: int) -> None:
        self.refusal_count = refusal_count
        self.connection_times: list[float] = []
        super().__init__(upstream_address, b"-OVERLOADED retry_after_ms=%d\r\n" % retry_after_ms)
        # No reply is dropped.
        self.dropped_reply = b""

    def process_request(self, request, client_address):
        self.connection_times.append(time.monotonic())
        if self.commit_count == self.refusal_count:
            self.commit_reply = None
        super().process_request(request, client_address)


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        proxy, client = self.server, self.request
        has_committed = False
        with socket.create_connection(("127.0.0.1", proxy.upstream_port)) as upstream:
            while True:
                source = select.select([client, upstream], [], [])[0][0]
                data = source.recv(65536)
                if not data:
                    return
                if source is client:
                    commit_count = data.upper().count(b"TXN.COMMIT")
                    proxy.commit_count += commit_count
                    has_committed |= commit_count > 0
                    if commit_count and proxy.commit_reply:
                        client.sendall(proxy.commit_reply * commit_count)
                    else:
                        upstream.sendall(data)
                elif has_committed and proxy.dropped_reply is None and data.startswith(b":"):
                    proxy.dropped_reply = data
                    return
                else:
                    client.sendall(data)
