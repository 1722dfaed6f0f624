"""Builds the URI of a database, and opens it."""

import math
import os
import sqlite3
from typing import Any
from urllib.parse import quote, urlencode

from ._cluster_file import NodeSelection, select_node
from ._connection import Connection, add_base_class
from ._extension import load_extension
from ._sqlalchemy import register_pool_listener

DEFAULT_TIMEOUT = 10.0
# SQLite opens these itself, with no call to a VFS.
_RESERVED_NAMES = ("", ":memory:")
# SQLite's busy timeout is a C `int` of milliseconds.
_MAX_TIMEOUT = (2**31 - 1) // 1000


def connect(
    name: str,
    cluster: str | os.PathLike[str],
    *,
    node: str | None = None,
    read_only: bool = False,
    timeout: float = DEFAULT_TIMEOUT,
    factory: type[Connection] = Connection,
    **options: Any,
) -> Connection:
    """Opens the database `name` through a compute node on this machine.

    Args:
        name: The name that the database's first commit recorded, or will record.
        cluster: A cluster file, or the directory of `porthold up`.
        node: The compute node whose cache is read. The default is the first that runs on this machine.
        read_only: Refuses writes, and reads what the node has replayed without asking the log.
        timeout: The seconds that a statement waits for the write lock, or for the cluster.
        factory: The class of the connection.
        options: Further arguments of `sqlite3.connect`, such as `isolation_level`.
    """
    selection = select_node(cluster, node)
    uri = create_uri(name, selection, read_only=read_only, timeout=timeout)
    load_extension()
    register_pool_listener()
    options["factory"] = add_base_class(factory, Connection)
    connection: Connection = sqlite3.connect(uri, uri=True, timeout=timeout, **options)
    connection._node_selection = selection
    return connection


def create_uri(name: str, selection: NodeSelection, *, read_only: bool, timeout: float) -> str:
    """Returns the URI that `connect` opens for the same arguments."""
    if name in _RESERVED_NAMES:
        raise ValueError(f"name={name!r} is reserved by SQLite")
    # SQLite would silently drop the text after it.
    if "\0" in name + selection.node:
        raise ValueError(f"name={name!r} or node={selection.node!r} contains a NUL")
    if not 0 < timeout <= _MAX_TIMEOUT:
        raise ValueError(f"timeout={timeout!r} is not between 0 and {_MAX_TIMEOUT} seconds")
    parameters = {
        "vfs": "porthold",
        "cluster": os.fsencode(selection.cluster_file.path),
        "node": selection.node,
        "role": "replica" if read_only else "primary",
        "timeout_ms": math.ceil(1000 * timeout),
    }
    return f"file:{quote(name, safe='')}?{urlencode(parameters, quote_via=quote)}"
