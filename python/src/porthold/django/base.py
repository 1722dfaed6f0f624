"""The engine. Django finds it by this module's name."""

import sqlite3
from collections.abc import Iterable
from typing import Any
from urllib.parse import parse_qs, urlsplit

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.sqlite3 import base, client, creation

from .._cluster_file import ClusterFile, read_cluster_file
from .._connection import Connection, Cursor
from .._extension import EXTENSION_PATH, load_extension
from .._uri import DEFAULT_TIMEOUT, create_uri
from ._session import Session, get_session

_URI_OPTIONS = ("cluster", "node", "read_only", "timeout")
# Django's test runner replaces `NAME` with such a URI.
_TEST_NAME_PREFIX = "file:memorydb_"


def _create_settings_uri(settings: dict[str, Any]) -> str:
    options = {key: value for key, value in settings["OPTIONS"].items() if key in _URI_OPTIONS}
    if "cluster" not in options:
        raise ImproperlyConfigured(
            f"the OPTIONS of the database with NAME={settings['NAME']!r} have no key 'cluster'"
        )
    return create_uri(str(settings["NAME"]), **options)


def _quote_shell_argument(text: str) -> str:
    """Quotes `text` for a dot command of the `sqlite3` shell."""
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'


class DatabaseClient(client.DatabaseClient):
    @classmethod
    def settings_to_cmd_args_env(
        cls, settings_dict: dict[str, Any], parameters: Iterable[str]
    ) -> tuple[list[str], None]:
        load_command = f".load {_quote_shell_argument(str(EXTENSION_PATH))}"
        open_command = f".open {_create_settings_uri(settings_dict)}"
        return [
            "sqlite3",
            "-cmd",
            load_command,
            "-cmd",
            open_command,
            ":memory:",
            *parameters,
        ], None


class DatabaseCreation(creation.DatabaseCreation):
    def _get_test_db_name(self) -> str:
        name = self.connection.settings_dict["TEST"]["NAME"]
        if name not in (None, ":memory:"):
            raise ImproperlyConfigured(
                f"remove the TEST NAME={name!r}: a cluster holds one database, so tests run in memory"
            )
        return f"{_TEST_NAME_PREFIX}{self.connection.alias}?mode=memory&cache=shared"


class CursorWrapper(base.SQLiteCursorWrapper, Cursor):
    """Makes each transaction part of the current session."""

    database: "DatabaseWrapper"

    def execute(self, query: str, params: Any = None) -> Any:
        self.database.join_session()
        super().execute(query, params)
        self.database.record_commit()
        return self

    def executemany(self, query: str, param_list: Iterable[Any]) -> Any:
        self.database.join_session()
        try:
            return super().executemany(query, param_list)
        finally:
            # Outside a transaction, the statements before a failed one have committed.
            self.database.record_commit()

    def _wait_until_durable(self) -> None:
        # Django converts the errors of a cursor's methods, and not those of its attributes.
        with self.database.wrap_database_errors:
            super()._wait_until_durable()


class DatabaseWrapper(base.DatabaseWrapper):
    client_class = DatabaseClient
    creation_class = DatabaseCreation

    # The cluster of the open connection, or None for a test database.
    _cluster_file: ClusterFile | None = None
    # The compute node of the open connection.
    _node: str | None = None
    # The connection's `total_changes` at its last recorded commit.
    _change_count = 0
    # The last session that ran a statement on the connection.
    _session: Session | None = None
    # The highest token of that session which the connection has waited for or produced.
    _included_token = 0

    def is_in_memory_db(self) -> bool:
        return str(self.settings_dict["NAME"]).startswith(_TEST_NAME_PREFIX)

    def get_connection_params(self) -> dict[str, Any]:
        parameters = super().get_connection_params()
        for key in _URI_OPTIONS:
            parameters.pop(key, None)
        options = self.settings_dict["OPTIONS"]
        # A deferred transaction that reads and then writes fails if another has committed between.
        if "transaction_mode" not in options and not options.get("read_only"):
            self.transaction_mode = "IMMEDIATE"
        if not self.is_in_memory_db():
            parameters["database"] = _create_settings_uri(self.settings_dict)
        timeout = options.get("timeout", DEFAULT_TIMEOUT)
        return {"factory": Connection, "timeout": timeout, **parameters}

    def get_new_connection(self, conn_params: dict[str, Any]) -> Any:
        load_extension()
        self._cluster_file = None
        if not self.is_in_memory_db():
            self._cluster_file = read_cluster_file(self.settings_dict["OPTIONS"]["cluster"])
            (self._node,) = parse_qs(urlsplit(conn_params["database"]).query)["node"]
        self._session = None
        self._change_count = 0
        return super().get_new_connection(conn_params)

    def create_cursor(self, name: str | None = None) -> Any:
        cursor = self.connection.cursor(factory=CursorWrapper)
        cursor.database = self
        return cursor

    def is_usable(self) -> bool:
        """After a restore, only a new connection works."""
        try:
            self.connection.execute("PRAGMA schema_version").fetchall()
        except sqlite3.Error:
            return False
        return True

    def close_if_health_check_failed(self) -> None:
        """Runs before each statement. Django clears `health_check_done` between two requests."""
        if self.connection is not None and not self.health_check_done and self._must_reconnect():
            self.close()
        super().close_if_health_check_failed()
        self.health_check_done = True

    def _must_reconnect(self) -> bool:
        """Returns whether the cluster was restored, or another node can replace the connection's."""
        if self._cluster_file is None or self.connection.in_transaction:
            return False
        try:
            cluster_file = read_cluster_file(self._cluster_file.path)
            if not cluster_file.has_same_identity(self._cluster_file):
                return True
            if self.settings_dict["OPTIONS"].get("node") is not None:
                return False
            running_nodes = cluster_file.list_running_nodes()
        except sqlite3.OperationalError:
            # A new connection would fail with this error, and the open one may still work.
            return False
        return bool(running_nodes) and self._node not in running_nodes

    def commit(self) -> None:
        super().commit()
        if self.connection is not None:
            with self.wrap_database_errors:
                self.record_commit()

    def join_session(self) -> None:
        """Before a transaction, waits for all that the session has read or written elsewhere."""
        if self._cluster_file is None or self.connection.in_transaction:
            return
        session = get_session()
        if session is not self._session:
            # A lower token needs a check too, since a restore may have lost it.
            self._session = session
            self._included_token = 0
        token = session.get_token(self._cluster_file.database_id)
        if token <= self._included_token:
            return
        try:
            self.connection.wait_for_token(token)
        except sqlite3.Error as error:
            # A restore has lost the session's commits. It gets this error once, and starts again.
            if "TOOOLD" in str(error):
                session.remove_tokens(self._cluster_file.database_id)
            raise
        self._included_token = token

    def record_commit(self) -> None:
        """Raises the session's token, if a transaction that changed rows has just ended."""
        if self._cluster_file is None or self.connection.in_transaction:
            return
        if self.connection.total_changes != self._change_count:
            self._change_count = self.connection.total_changes
            self._included_token = self.connection.get_token()
            get_session().record_write(self._cluster_file.database_id, self._included_token)

    def record_reads(self, session: Session) -> None:
        """Raises the token of `session` to cover its reads on the open connection."""
        if self._cluster_file is None or self.connection is None or self._session is not session:
            return
        session.record_read(self._cluster_file.database_id, self.connection.get_token())
