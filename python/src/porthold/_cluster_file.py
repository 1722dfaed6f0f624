"""Reads the parts of a cluster file that select a compute node."""

import functools
import os
import socket
import sqlite3
import tomllib
from pathlib import Path
from typing import NamedTuple

_FILE_NAME = "cluster.toml"
_COMPUTE_ROLES = ("primary", "replica")


class ClusterFile(NamedTuple):
    path: Path
    database_id: str
    # The address of each compute node, by name.
    compute_addresses: tuple[tuple[str, str], ...]

    def find_local_node(self) -> str:
        """Returns the name of the first compute node whose address belongs to this machine."""
        for name, address in self.compute_addresses:
            if _is_local_host(address.rpartition(":")[0].strip("[]")):
                return name
        raise sqlite3.OperationalError(
            f"porthold: no compute node of cluster={str(self.path)!r} has an address of this "
            "machine; start a replica here, or pass its name as node"
        )


def read_cluster_file(cluster: str | os.PathLike[str]) -> ClusterFile:
    """`cluster` is a cluster file, or the directory of `porthold up`."""
    path = Path(cluster).absolute()
    try:
        path = path / _FILE_NAME if path.is_dir() else path
        return _parse_file(path, path.read_text("utf-8"))
    except (OSError, ValueError, LookupError, TypeError) as error:
        message = f"porthold: cannot read cluster={str(path)!r}: {error!r}"
        raise sqlite3.OperationalError(message) from error


@functools.lru_cache
def _parse_file(path: Path, text: str) -> ClusterFile:
    table = tomllib.loads(text)
    computes = (node for node in table["node"] if node["role"] in _COMPUTE_ROLES)
    addresses = tuple((node["name"], node["address"]) for node in computes)
    return ClusterFile(path, table["database"], addresses)


# Only a match is remembered, since a failed name lookup can be temporary.
_local_hosts: set[str] = set()


def _is_local_host(host: str) -> bool:
    if host not in _local_hosts:
        try:
            family, kind, _, _, address = socket.getaddrinfo(host, 0, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, kind) as probe:
                probe.bind(address)
        except OSError:
            return False
        _local_hosts.add(host)
    return True
