"""Makes SQLAlchemy's pools replace the connections that can no longer work."""

import functools
import importlib
import sys
from typing import Any

from ._connection import Connection


def register_pool_listener() -> None:
    """Does nothing unless the application uses SQLAlchemy."""
    if "sqlalchemy" in sys.modules:
        _register_once()


@functools.cache
def _register_once() -> None:
    sqlalchemy: Any = importlib.import_module("sqlalchemy")

    def check_connection(connection: object, *_: object) -> None:
        selection = connection._node_selection if isinstance(connection, Connection) else None
        if selection is not None and selection.is_obsolete():
            raise sqlalchemy.exc.DisconnectionError(
                f"porthold: node={selection.node!r} has stopped, or the cluster was restored"
            )

    sqlalchemy.event.listen(sqlalchemy.pool.Pool, "checkout", check_connection)
