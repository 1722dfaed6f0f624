"""Sends reads to a read-only database."""

from typing import Any

from django.db import DEFAULT_DB_ALIAS, connections
from django.db.models import Model

REPLICA_ALIAS = "replica"
_ALIASES = (DEFAULT_DB_ALIAS, REPLICA_ALIAS)


class ReplicaRouter:
    """Reads from the alias `replica`, except inside a transaction on `default`."""

    def db_for_read(self, model: type[Model], **hints: Any) -> str:
        database = connections[DEFAULT_DB_ALIAS]
        is_in_transaction = database.connection is not None and not database.autocommit
        return DEFAULT_DB_ALIAS if is_in_transaction else REPLICA_ALIAS

    def db_for_write(self, model: type[Model], **hints: Any) -> str:
        return DEFAULT_DB_ALIAS

    def allow_relation(self, first: Model, second: Model, **hints: Any) -> bool | None:
        return True if {first._state.db, second._state.db} <= set(_ALIASES) else None

    def allow_migrate(self, alias: str, app_label: str, **hints: Any) -> bool | None:
        return False if alias == REPLICA_ALIAS else None
