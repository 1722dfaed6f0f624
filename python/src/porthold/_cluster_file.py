"""Reads the parts of a cluster file that select a compute node."""

import functools
import os
import socket
import sqlite3
import tomllib
from errno import EADDRINUSE, EADDRNOTAVAIL
from pathlib import Path
from typing import Any, NamedTuple

_FILE_NAME = "cluster.toml"
_COMPUTE_ROLES = ("primary", "replica")


class ClusterFile(NamedTuple):
    path: Path
    database_id: str
    # It changes at each restore. A file from before 0.5.0 has none.
    incarnation: str | None
    # The address of each compute node, by name.
    compute_addresses: tuple[tuple[str, str], ...]

    def find_local_node(self) -> str:
        """Returns the first running compute node of this machine, or else its first."""
        return next(iter(self.list_running_nodes()), _list_local_nodes(self)[0].name)

    def list_running_nodes(self) -> list[str]:
        """Returns the compute nodes that run on this machine."""
        nodes = _list_local_nodes(self)
        return [node.name for node in nodes if _try_bind(node.family, node.address) == EADDRINUSE]

    def has_same_identity(self, other: "ClusterFile") -> bool:
        return (self.database_id, self.incarnation) == (other.database_id, other.incarnation)


class NodeSelection(NamedTuple):
    """The compute node that a connection uses."""

    cluster_file: ClusterFile
    node: str
    # Whether the caller named no node.
    is_default: bool

    def is_obsolete(self) -> bool:
        """Returns whether the cluster was restored, or another node can replace a stopped default."""
        try:
            cluster_file = read_cluster_file(self.cluster_file.path)
            if not cluster_file.has_same_identity(self.cluster_file):
                return True
            if not self.is_default:
                return False
            running_nodes = cluster_file.list_running_nodes()
        except sqlite3.OperationalError:
            # A new connection would fail with this error, and the open one may still work.
            return False
        return bool(running_nodes) and self.node not in running_nodes


class _LocalNode(NamedTuple):
    name: str
    family: socket.AddressFamily
    address: tuple[Any, ...]


def select_node(cluster: str | os.PathLike[str], node: str | None) -> NodeSelection:
    cluster_file = read_cluster_file(cluster)
    name = cluster_file.find_local_node() if node is None else node
    return NodeSelection(cluster_file, name, is_default=node is None)


def read_cluster_file(cluster: str | os.PathLike[str]) -> ClusterFile:
    """`cluster` is a cluster file, or the directory of `porthold up`."""
    path = Path(cluster).absolute()
    try:
        path = path / _FILE_NAME if path.is_dir() else path
        return _parse_file(path, path.read_text("utf-8-sig"))
    except (OSError, ValueError, LookupError, TypeError) as error:
        message = f"porthold: cannot read cluster={str(path)!r}: {error!r}"
        raise sqlite3.OperationalError(message) from error


@functools.lru_cache
def _parse_file(path: Path, text: str) -> ClusterFile:
    table = tomllib.loads(text)
    computes = (node for node in table["node"] if node["role"] in _COMPUTE_ROLES)
    addresses = tuple((node["name"], node["address"]) for node in computes)
    return ClusterFile(path, table["database"], table.get("incarnation"), addresses)


@functools.lru_cache
def _list_local_nodes(cluster_file: ClusterFile) -> list[_LocalNode]:
    nodes = []
    for name, text in cluster_file.compute_addresses:
        host, port = text.rsplit(":", 1)
        try:
            family, *_, address = socket.getaddrinfo(host.strip("[]"), port)[0]
        except socket.gaierror:
            continue
        if _try_bind(family, address) != EADDRNOTAVAIL and _has_local_route(family, address):
            nodes.append(_LocalNode(name, family, address))
    if not nodes:
        raise sqlite3.OperationalError(
            f"porthold: no compute node of cluster={str(cluster_file.path)!r} has an address of "
            "this machine; start a replica here, or pass its name as node"
        )
    return nodes


def _has_local_route(family: socket.AddressFamily, address: tuple[Any, ...]) -> bool:
    """With `ip_nonlocal_bind=1`, any address can be bound. A UDP `connect` sends no packet."""
    try:
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            # IPv4 has no route from a remote source. IPv6 chooses a local destination as the source.
            if family == socket.AF_INET:
                probe.bind((address[0], 0))
            probe.connect(address)
            return bool(probe.getsockname()[0] == probe.getpeername()[0])
    except OSError:
        return False


def _try_bind(family: socket.AddressFamily, address: tuple[Any, ...]) -> int | None:
    """Returns the error number of a bind. EADDRINUSE means that a process listens on `address`."""
    with socket.socket(family) as probe:
        # With this option, a socket that does not listen keeps no starting node from binding.
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(address)
        except OSError as error:
            return error.errno
    return None
