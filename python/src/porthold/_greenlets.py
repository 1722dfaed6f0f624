"""Lets the greenlets of one thread take turns with the write lock.

The extension's wait for that lock blocks its whole thread. If another greenlet of that thread holds the
lock, it could never commit. So a writer first waits here, with the primitives that gevent and eventlet patch.
"""

import functools
import sqlite3
import sys
import threading
import time
import urllib.parse
import weakref
from typing import Protocol

from ._cluster_file import read_cluster_file

_POLL_INTERVAL_S = 0.001


class Writer(Protocol):
    def _may_hold_write_lock(self) -> bool: ...

    def _query_busy_timeout(self) -> float: ...


class WriterQueue:
    """The writers of one database on one thread of the operating system."""

    def __init__(self) -> None:
        # Held by the first waiter, so that only it polls.
        self._head_lock = threading.Lock()
        # The greenlet of each connection's last write.
        self._greenlet_ids: weakref.WeakKeyDictionary[Writer, int] = weakref.WeakKeyDictionary()

    def wait_for_turn(self, writer: Writer) -> None:
        """Waits until no other greenlet may hold the write lock, for at most the busy timeout."""
        greenlet_id = threading.get_ident()
        holder_ids = self._list_holder_ids()
        # A holder must not wait behind those that wait for it.
        if greenlet_id not in holder_ids and (holder_ids or self._head_lock.locked()):
            self._wait_for_holders(writer._query_busy_timeout())
        self._greenlet_ids[writer] = greenlet_id

    def _wait_for_holders(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        if not self._head_lock.acquire(timeout=timeout_s):
            raise _create_busy_error()
        try:
            while self._list_holder_ids():
                if time.monotonic() >= deadline:
                    raise _create_busy_error()
                time.sleep(_POLL_INTERVAL_S)
        finally:
            self._head_lock.release()

    def _list_holder_ids(self) -> list[int]:
        for writer in list(self._greenlet_ids):
            if not writer._may_hold_write_lock():
                del self._greenlet_ids[writer]
        return list(self._greenlet_ids.values())


# By thread and database. The connections keep their queues.
_queues: weakref.WeakValueDictionary[tuple[int, str], WriterQueue] = weakref.WeakValueDictionary()


def find_writer_queue(uri: str) -> WriterQueue | None:
    """Returns the calling thread's queue, or None in a process without greenlets."""
    if "greenlet" not in sys.modules:
        return None
    key = threading.get_native_id(), _identify_database(uri)
    return _queues.get(key) or _queues.setdefault(key, WriterQueue())


@functools.lru_cache
def _identify_database(uri: str) -> str:
    """Returns the same text for every URI of one database."""
    name, _, query = uri.partition("?")
    cluster = dict(urllib.parse.parse_qsl(query.replace("+", "%2B"))).get("cluster")
    try:
        return f"{name}?{read_cluster_file(cluster).database_id}" if cluster else name
    except sqlite3.OperationalError:
        return name


def _create_busy_error() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError("database is locked")
    error.sqlite_errorcode = sqlite3.SQLITE_BUSY
    error.sqlite_errorname = "SQLITE_BUSY"
    return error
