"""Raw clients of the ports between nodes: gRPC over HTTP/2, and framed connections."""

import socket
import struct
from pathlib import Path

from support import compute_crc32c

DATA, HEADERS, RST_STREAM, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
END_STREAM, END_HEADERS = 1, 4
LARGE_WINDOW_BYTES = 1 << 30
VERSIONS_BYTES = 12


def read_token(nodes, name):
    return Path(nodes.directory, f"credentials/{name}.token").read_text().strip()


def get_database(nodes):
    return int(nodes.config["database"], 16).to_bytes(16, "little")


def get_incarnation(nodes):
    return int(nodes.config["incarnation"], 16).to_bytes(8, "little")


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value):
    """Encodes a protobuf field: a varint for an integer, and otherwise length-delimited bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_fixed_field(number, value):
    return encode_varint(number << 3 | {4: 5, 8: 1}[len(value)]) + value


def encode_log_fragment(nodes, fields, payload_bytes=0):
    """Returns a LogFragment whose LogRequest has `fields`, by their numbers."""
    request = b"".join(encode_field(*field) for field in fields.items())
    request += encode_fixed_field(22, get_incarnation(nodes))
    checksum = compute_crc32c(request)
    checksum = (checksum << 1 | checksum >> 31) & 0xFFFFFFFF
    fragment = encode_field(1, get_database(nodes)) + encode_field(2, request)
    return fragment + encode_field(3, payload_bytes) + encode_fixed_field(5, struct.pack("<I", checksum))


def encode_http2_frame(kind, flags, stream_id, body):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + body


def encode_http2_preface(window_bytes):
    preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
    preface += encode_http2_frame(SETTINGS, 0, 0, struct.pack(">HI", 4, window_bytes))
    return preface + encode_http2_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", LARGE_WINDOW_BYTES))


def encode_header_block(path, token, extra_headers=()):
    headers = {":method": "POST", ":scheme": "http", ":path": path, **dict(extra_headers)}
    headers["content-type"] = "application/grpc"
    if token:
        headers["authorization"] = f"Bearer {token}"
    fields = (f"\0{chr(len(name))}{name}{chr(len(text))}{text}" for name, text in headers.items())
    return "".join(fields).encode()


def encode_message(stream_id, message, flags=0):
    return encode_http2_frame(DATA, flags, stream_id, struct.pack(">BI", 0, len(message)) + message)


def read_http2_frame(replies):
    """Returns the kind, the flags and the body of the next frame."""
    length, kind, flags, _ = struct.unpack(">3sBBI", replies.read(9))
    return kind, flags, replies.read(int.from_bytes(length, "big"))


def read_call_data(replies):
    """Returns the next data of a connection's only call, or None once the call has ended."""
    while True:
        kind, flags, body = read_http2_frame(replies)
        if kind == DATA:
            return body
        if kind == RST_STREAM or (kind == HEADERS and flags & END_STREAM):
            return None


def encode_frame(body):
    return struct.pack("<II", len(body), compute_crc32c(body)) + body


def encode_framed_hello(nodes, service_id, token):
    hello = get_database(nodes) + get_incarnation(nodes) + bytes([service_id, 0])
    return b"\0" + encode_frame(hello + (token or "").encode())


def connect_port(nodes, address):
    """Returns a connection with small buffers, after TLS."""
    host, port = address.rsplit(":", 1)
    client = socket.socket()
    client.settimeout(20)
    # An Ethernet's segment size, with which the kernel buffers less than on loopback.
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
    client.connect((host, int(port)))
    if nodes.tls_context:
        client = nodes.tls_context.wrap_socket(client, server_hostname=host)
    return client


def read_versions(nodes, name):
    """Returns the preface of node `name`, which a client of the same build sends too."""
    with connect_port(nodes, nodes.nodes[name]["address"]) as client:
        return client.makefile("rb").read(VERSIONS_BYTES)
