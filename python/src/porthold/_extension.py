"""Loads the SQLite extension, and reads the reasons for its errors."""

import _sqlite3
import contextlib
import ctypes
import functools
import sqlite3
from pathlib import Path

EXTENSION_PATH = Path(__file__).with_name("libporthold_sqlite.so")

_PRIMARY_CODE_MASK = 0xFF


@functools.cache
def _open_library() -> ctypes.CDLL:
    return ctypes.CDLL(str(EXTENSION_PATH))


@functools.cache
def load_extension() -> None:
    """Registers the VFS `porthold` for every later connection of this process."""
    if hasattr(sqlite3.Connection, "enable_load_extension"):
        with contextlib.closing(sqlite3.connect(":memory:")) as loader:
            loader.enable_load_extension(True)
            loader.load_extension(str(EXTENSION_PATH))
        return
    # This Python hides the function, but its SQLite still runs entry points for new connections.
    host = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    entry_point = _open_library().sqlite3_portholdsqlite_init
    host.sqlite3_auto_extension(entry_point)
    try:
        sqlite3.connect(":memory:").close()
    finally:
        host.sqlite3_cancel_auto_extension(entry_point)


def add_reason(error: sqlite3.Error) -> None:
    """Appends Porthold's reason to the message of `error`, which this thread has just got."""
    code = getattr(error, "sqlite_errorcode", None)
    if code is None:
        return
    reported_code = _open_library().porthold_sqlite_take_error_code()
    is_same_code = code & _PRIMARY_CODE_MASK == reported_code & _PRIMARY_CODE_MASK
    if not is_same_code:
        return
    reason = _query_reason()
    if reason not in str(error):
        error.args = (f"{error} (porthold: {reason})",)


def raise_late_write_error() -> None:
    """Raises the real cause of a MemoryError that this thread has just got, if it is the extension.

    SQLite accepts no code but SQLITE_NOMEM for a write that has run to its end.
    """
    if _open_library().porthold_sqlite_take_error_code() == sqlite3.SQLITE_NOMEM:
        error = sqlite3.OperationalError(f"disk I/O error (porthold: {_query_reason()})")
        error.sqlite_errorcode = sqlite3.SQLITE_IOERR_WRITE
        error.sqlite_errorname = "SQLITE_IOERR_WRITE"
        raise error from None


def _query_reason() -> str:
    # The reason belongs to the thread. The failed connection may refuse its next statement.
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        (reason,) = connection.execute("SELECT porthold_last_error()").fetchone()
    return str(reason)


def has_storage_error_code(error: sqlite3.Error) -> bool:
    """Returns whether the cluster failed a read or a write, which fails the whole transaction."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_OK) & _PRIMARY_CODE_MASK
    return code in (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_FULL)
