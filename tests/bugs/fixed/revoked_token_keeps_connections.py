"""A finished rotation ends every connection of the old tokens, and fails no request of a client that follows it.

The old tokens hold connections to each kind of port, and attached SQL clients have a stale copy of the files. A
replica that missed the copy forwards commits. Meanwhile SQL writers on both computes read the current files, a
RESP client repeats `AUTH`, and all of their transactions must succeed.
"""

import contextlib
import shutil
import threading
import time
from pathlib import Path

import service_port_support as port
import support
from cluster import Cluster, Connection, wait_until

PAGE_READS_SERVICE, LOG_END_SERVICE, WRITE_LOCK_SERVICE = 1, 5, 6
SUBSCRIBE_METHOD = 2


def copy_files(name):
    """Returns a cluster file whose credentials no rotation changes."""
    shutil.copytree(f"{nodes.directory}/credentials", f"{nodes.directory}/{name}/credentials")
    return shutil.copy(nodes.file, f"{nodes.directory}/{name}")


def open_service_connection(address, request):
    client = port.connect_port(nodes, address)
    client.sendall(versions + request)
    return client


def open_old_connections(token):
    """Returns an authenticated socket for each kind of port."""
    sockets = {name: Connection(nodes.endpoints[name]._replace(token=token)) for name in ("primary", "replica-0")}
    sockets["replica-0"].send_commands([["PAGE.READ", "MIN", 1 << 40, "TIMEOUT", 3_600_000, 7, 0, 8]])
    sockets = {name: connection.socket for name, connection in sockets.items()}
    block = port.encode_header_block("/porthold.Log/Call", token)
    call = port.encode_http2_preface(1 << 20) + port.encode_http2_frame(port.HEADERS, port.END_HEADERS, 1, block)
    end_lsn = int(nodes.get_metrics("primary")["lsn"])
    call += port.encode_message(1, port.encode_log_fragment(nodes, {5: SUBSCRIBE_METHOD, 2: end_lsn}))
    requests = {
        "subscription": (nodes.nodes["log-0"]["address"], call),
        "log end": (nodes.nodes["log-1"]["address"], port.encode_framed_hello(nodes, LOG_END_SERVICE, token)),
        "page reads": (nodes.nodes["page-0"]["address"], port.encode_framed_hello(nodes, PAGE_READS_SERVICE, token)),
    }
    if token == nodes.token:
        hello = port.encode_framed_hello(nodes, WRITE_LOCK_SERVICE, token)
        requests["write lock"] = (nodes.nodes["primary"]["admin_address"], hello)
    return sockets | {name: open_service_connection(*request) for name, request in requests.items()}


def is_open(client):
    client.setblocking(False)
    try:
        while client.recv(1 << 16):
            pass
    except BlockingIOError:
        return True
    except OSError:
        pass
    return False


def start_client(cluster_file, name, options="role=primary"):
    return support.start_sqlite_process(f"file:bank?vfs=porthold&cluster={cluster_file}&node={name}&{options}")


def can_read(process):
    return support.execute_in_process(process, "SELECT count(*) FROM counter") == "[(1,)]"


def write_until_stopped(process, errors):
    """Keeps the write lock for most of the time, so that a closed connection would fail a transaction."""
    while not stop.is_set():
        for sql in ("BEGIN IMMEDIATE", "UPDATE counter SET value = value + 1", "COMMIT"):
            if (result := support.execute_in_process(process, sql)) != "[]":
                errors.append(f"{sql}: {result}")
            time.sleep(0.02 * (sql != "COMMIT"))


def rotate_credentials(*arguments):
    nodes.check_command("credentials", "--rotate", *arguments)
    # A client reads its files each second.
    time.sleep(2.5)


with Cluster("--replicas", 2, "--shards", 1, "--secure", "--no-tls") as nodes:
    stale_file = copy_files("stale-machine")
    for name in nodes.nodes:
        nodes.start_node(name, "--create", cluster_file=stale_file if name == "replica-1" else None)
    assert nodes.wait_ready(60) is not None
    versions = port.read_versions(nodes, "log-0")
    stale_writer = start_client(stale_file, "primary")
    for sql in ("CREATE TABLE counter (value)", "INSERT INTO counter VALUES (0)"):
        assert (result := support.execute_in_process(stale_writer, sql)) == "[]", result
    stale_reader, reader = (start_client(path, "primary", "consistency=session") for path in (stale_file, nodes.file))
    assert can_read(stale_reader) and can_read(reader)
    stale_replica, renewed = nodes.connect("replica-1"), nodes.connect("primary")
    stale_replica.check_call("PRIMARY", 5000, "TXN.COMMIT", "before", "CHECKMIN", 900_000, 0, 0)
    stop, errors = threading.Event(), []
    writers = [start_client(nodes.file, name) for name in ("primary", "replica-0")]
    threads = [threading.Thread(target=write_until_stopped, args=(it, errors), daemon=True) for it in writers]
    for thread in threads:
        thread.start()
    old_tokens = {name: port.read_token(nodes, name) for name in ("read-write", "read-only")}
    rotate_credentials("prepare")
    rotate_credentials("switch", "--force")
    renewed.check_call("AUTH", Path(nodes.directory, "credentials/read-write.token").read_text().strip())
    sockets = {
        f"{access} {name}": client
        for access, token in old_tokens.items()
        for name, client in open_old_connections(token).items()
    }
    time.sleep(0.5)
    assert not (closed_names := [name for name, client in sockets.items() if not is_open(client)]), closed_names
    rotate_credentials("finish", "--force")
    wait_until(lambda: not any(map(is_open, sockets.values())), 3)
    open_names = [name for name, client in sockets.items() if is_open(client)]
    renewed.check_call("PING")
    stop.set()
    for thread in threads:
        thread.join()
    if support.execute_in_process(stale_writer, "UPDATE counter SET value = -1") == "[]":
        open_names.append("attached writer")
    if can_read(stale_reader):
        open_names.append("attached reader")
    assert can_read(reader)
    with contextlib.suppress(OSError):
        if isinstance(stale_replica.call("PRIMARY", 2000, "TXN.COMMIT", "after", "ADD", 900_000, 0, 1), int):
            open_names.append("forwarded commit")
    for process in (stale_writer, stale_reader, reader, *writers):
        process.kill()
support.exit_with_result(not (open_names or errors), f"{open_names=} {errors[:3]=}")
