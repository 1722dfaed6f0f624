"""SQLite on a Porthold cluster.

`connect` returns a `sqlite3.Connection` that reads the cache of a compute node on this machine.
The Django engine is `porthold.django`.
"""

from ._connection import Connection
from ._cursor import Cursor
from ._extension import EXTENSION_PATH, load_extension
from ._uri import connect

__all__ = ["EXTENSION_PATH", "Connection", "Cursor", "connect", "load_extension"]
