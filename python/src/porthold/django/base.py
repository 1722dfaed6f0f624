"""The engine. Django finds it by this module's name."""

import contextlib
import functools
import sqlite3
import weakref
from collections.abc import Callable, Iterable
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import connections
from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.backends.sqlite3 import base, client, features

from .._cluster_file import NodeSelection, read_cluster_file, select_node
from .._connection import Connection, add_base_class
from .._extension import EXTENSION_PATH, load_extension
from .._statement import Kind, Statement
from .._uri import DEFAULT_TIMEOUT, create_uri
from ._session import (
    NAME_KEY_LENGTH,
    History,
    Session,
    Token,
    add_token_to_requests,
    create_history,
    create_key,
    is_request_thread,
    join_sessions,
)
from ._testing import TEST_NAME_PREFIX, DatabaseCreation, is_running_tests

_URI_OPTIONS = ("cluster", "node", "read_only", "timeout")


def _select_node(settings: dict[str, Any]) -> NodeSelection:
    options = settings["OPTIONS"]
    if "cluster" not in options:
        raise ImproperlyConfigured(
            f"the OPTIONS of the database with NAME={settings['NAME']!r} have no key 'cluster'"
        )
    return select_node(options["cluster"], options.get("node"))


def _create_settings_uri(settings: dict[str, Any], selection: NodeSelection) -> str:
    options = settings["OPTIONS"]
    read_only, timeout = options.get("read_only", False), options.get("timeout", DEFAULT_TIMEOUT)
    return create_uri(str(settings["NAME"]), selection, read_only=read_only, timeout=timeout)


def _list_configured_keys() -> list[str]:
    return [
        create_key(str(settings["NAME"]), read_cluster_file(cluster).database_id)
        for settings in connections.settings.values()
        if (cluster := settings["OPTIONS"].get("cluster")) is not None
    ]


def _quote_shell_argument(text: str) -> str:
    """Quotes `text` for a dot command of the `sqlite3` shell."""
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'


class DatabaseClient(client.DatabaseClient):
    @classmethod
    def settings_to_cmd_args_env(
        cls, settings_dict: dict[str, Any], parameters: Iterable[str]
    ) -> tuple[list[str], None]:
        load_command = f".load {_quote_shell_argument(str(EXTENSION_PATH))}"
        open_command = f".open {_create_settings_uri(settings_dict, _select_node(settings_dict))}"
        return [
            "sqlite3",
            "-cmd",
            load_command,
            "-cmd",
            open_command,
            ":memory:",
            *parameters,
        ], None


class DatabaseFeatures(features.DatabaseFeatures):
    @functools.cached_property
    def supports_json_field(self) -> bool:  # type: ignore[override]
        """Django's test would use the cluster, and cache a timeout as "unsupported"."""
        with contextlib.closing(sqlite3.connect(":memory:")) as connection:
            try:
                connection.execute("SELECT json('{}')")
            except sqlite3.OperationalError:
                return False
        return True


class SessionConnection(Connection):
    """Makes each transaction part of the current session, whichever cursor runs it."""

    # None until Django has initialized the connection.
    database: "DatabaseWrapper | None" = None
    # The sessions of concurrent requests mostly have one token.
    _last_waited_token: int | None = None

    def wait_for_token(self, token: int) -> None:
        if token != self._last_waited_token:
            super().wait_for_token(token)
            self._last_waited_token = token

    def _run_call(self, statement: Statement, function: Callable[..., Any], *arguments: Any) -> Any:
        run_call = functools.partial(super()._run_call, statement, function, *arguments)
        database = self.database
        # A session waits on the wrapper's own connection. `get_new_connection` can return others.
        if database is None or database.connection is not self or statement.kind is Kind.WAIT:
            return run_call()
        if not self.in_transaction:
            if statement.kind in (Kind.COMMIT, Kind.ROLLBACK):
                return run_call()
            database.join_sessions()
        result = database.run_and_record(run_call)
        # Only an `atomic` block surely ends before its response. In a write transaction, the token
        # waits for earlier commits.
        if result is not None and not database.in_atomic_block and self.in_transaction:
            database.record_token()
        return result

    def read_header(self) -> None:
        """Uses the database outside any session, whose errors are for its client."""
        super()._run_call(Statement(Kind.OTHER), self._query_token, "PRAGMA schema_version")


class DatabaseWrapper(base.DatabaseWrapper):
    client_class = DatabaseClient
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures

    # The key of the open connection's database in a session.
    key = ""
    history = History("", "")
    # The node of the open connection, or None for a test database.
    _selection: NodeSelection | None = None
    # The sessions whose tokens the current or last transaction has waited for.
    _sessions: Iterable[weakref.ref[Session]] = ()
    # Whether that transaction may work for any request, even one that arrives after it has begun.
    _is_shared = False
    _needs_rollback = False
    # Whether the application has called `set_rollback(True)`.
    _is_rollback_requested = False

    def is_in_memory_db(self) -> bool:
        return str(self.settings_dict["NAME"]).startswith(TEST_NAME_PREFIX)

    def get_connection_params(self) -> dict[str, Any]:
        parameters = super().get_connection_params()
        for key in _URI_OPTIONS:
            parameters.pop(key, None)
        options = self.settings_dict["OPTIONS"]
        # A deferred transaction that reads and then writes fails if another has committed between.
        if "transaction_mode" not in options and not options.get("read_only"):
            self.transaction_mode = "IMMEDIATE"
        timeout = options.get("timeout", DEFAULT_TIMEOUT)
        factory = add_base_class(parameters.get("factory", Connection), SessionConnection)
        return {"timeout": timeout, **parameters, "factory": factory}

    def get_new_connection(self, conn_params: dict[str, Any]) -> Any:
        load_extension()
        self._selection, self._sessions = None, ()
        if self.is_in_memory_db():
            return super().get_new_connection(conn_params)
        self._selection = selection = _select_node(self.settings_dict)
        self.history = create_history(str(self.settings_dict["NAME"]), selection.cluster_file)
        self.key = self.history.key
        uri = _create_settings_uri(self.settings_dict, selection)
        connection = super().get_new_connection({**conn_params, "database": uri})
        connection.database = self
        return connection

    def ensure_connection(self) -> None:
        if is_running_tests():
            self._use_test_database()
        super().ensure_connection()

    def _use_test_database(self) -> None:
        """Django creates a test database only for the aliases that a selected test declares."""
        if self._selection is not None:
            BaseDatabaseWrapper.close(self)
        if self.is_in_memory_db():
            return
        if (alias := self.settings_dict["TEST"]["MIRROR"]) is None:
            self.creation.create_test_db(verbosity=0, autoclobber=True)
        else:
            connections[alias].ensure_connection()
            self.creation.set_as_test_mirror(connections[alias].settings_dict)

    def is_usable(self) -> bool:
        """After a restore, only a new connection works."""
        try:
            self.connection.read_header()
        except sqlite3.Error:
            return False
        return True

    def close_if_unusable_or_obsolete(self) -> None:
        """Runs between two requests, so the next one never continues a forgotten transaction."""
        if self._is_open() and self.connection.in_transaction and not self.in_atomic_block:
            self.close()
        super().close_if_unusable_or_obsolete()

    def close_if_health_check_failed(self) -> None:
        """Runs before each statement. Django clears `health_check_done` between two requests."""
        if not self.health_check_done and self._must_reconnect():
            self.close()
        super().close_if_health_check_failed()
        self.health_check_done = True

    def _must_reconnect(self) -> bool:
        if self._selection is None or not self._is_open() or self.connection.in_transaction:
            return False
        return self._selection.is_obsolete()

    def _is_open(self) -> bool:
        return self.connection is not None and not self.closed_in_transaction

    def _has_lost_transaction(self) -> bool:
        return self._is_open() and self.connection._has_lost_transaction()

    @property
    def needs_rollback(self) -> bool:
        """If it is set, `atomic` rolls back silently. A lost transaction must fail its commit."""
        if not self._needs_rollback:
            return False
        return self._is_rollback_requested or not self._has_lost_transaction()

    @needs_rollback.setter
    def needs_rollback(self, value: bool) -> None:
        self._needs_rollback = value
        self._is_rollback_requested &= bool(value)

    def get_rollback(self) -> bool:
        return super().get_rollback() or self._has_lost_transaction()

    def set_rollback(self, rollback: bool) -> None:
        super().set_rollback(rollback)
        self._is_rollback_requested = bool(rollback)

    def _start_transaction_under_autocommit(self) -> None:
        """A signal handler's exception arrives as BEGIN returns from its wait for the write lock."""
        was_in_transaction = self.connection.in_transaction
        try:
            super()._start_transaction_under_autocommit()  # type: ignore[misc]
        except BaseException:
            if self.connection is not None and not was_in_transaction:
                self.connection.rollback()
            raise

    def _close(self) -> None:
        with contextlib.suppress(sqlite3.Error):
            if self.in_atomic_block:
                self.record_token()
        super()._close()  # type: ignore[misc]

    def join_sessions(self) -> None:
        """Before a transaction, waits for all that its sessions have read or written elsewhere."""
        # If the wait fails, a higher token must not replace one that was never checked.
        self._sessions = ()
        self._sessions = [weakref.ref(session) for session in join_sessions(self)]
        self._is_shared = not is_request_thread()

    def check_session(self, session: Session) -> None:
        """Opens the connection, and waits for the tokens of `session`, which the highest then replaces."""
        self.close_if_health_check_failed()
        self.ensure_connection()
        if self._selection is not None and not self.connection.in_transaction:
            session.wait_for_tokens(self)
            session.merge_tokens(self.key)

    def run_and_record(self, function: Callable[[], Any]) -> Any:
        """Calls `function`, and records the token unless a transaction stays open."""
        try:
            result = function()
        except Exception:
            # An error shows data too, and the earlier rows of `executemany` may have committed.
            with contextlib.suppress(sqlite3.Error):
                self._record_finished_transaction()
            raise
        self._record_finished_transaction()
        return result

    def _record_finished_transaction(self) -> None:
        if self._is_open() and not self.connection.in_transaction:
            self.record_token()

    def record_token(self) -> None:
        """Raises the token of each session of the current or last transaction."""
        if self._sessions:
            token = Token(self.key, self.connection.get_token())
            for reference in self._sessions:
                if (session := reference()) is not None:
                    session.raise_token(token)
            if self._is_shared:
                add_token_to_requests(token)

    def wait_for_lsn(self, lsn: int) -> None:
        self.connection.wait_for_token(lsn)

    def get_visible_lsn(self) -> int:
        return int(self.connection.get_token())

    def find_history(self) -> History | None:
        """Returns the history that the next query would read, without opening a connection."""
        if self.is_in_memory_db() or is_running_tests():
            return None
        try:
            cluster_file = read_cluster_file(self.settings_dict["OPTIONS"]["cluster"])
        except (KeyError, sqlite3.OperationalError):
            return self.history if self._is_open() else None
        return create_history(str(self.settings_dict["NAME"]), cluster_file)

    def query_end_lsn(self) -> int:
        """Returns a token that covers every acknowledged commit, as that of a new connection does."""
        assert self._selection is not None
        uri = _create_settings_uri(self.settings_dict, self._selection)
        with contextlib.closing(Connection(uri, uri=True)) as connection:
            return connection.get_token()

    def is_possible_import_source(self, key: str) -> bool:
        """Returns whether `key`, which is another's, may be from before an import. That keeps the name."""
        has_same_name = key[:NAME_KEY_LENGTH] == self.key[:NAME_KEY_LENGTH]
        return has_same_name and key not in _list_configured_keys()
