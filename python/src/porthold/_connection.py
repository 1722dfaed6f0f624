"""Subclasses of the sqlite3 module's connection and cursor."""

import functools
import itertools
import re
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Self

from ._extension import add_reason, add_reasons, raise_late_write_error

# Literals, quoted names and comments match without a group, so their words are skipped.
_TOKEN_PATTERN = re.compile(
    r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--[^\n]*|/\*.*?(?:\*/|\Z)|([\w$:@]+)""", re.DOTALL
)
# The sqlite3 module begins a transaction before these, unless `isolation_level` is None.
_WRITE_KEYWORDS = ("INSERT", "UPDATE", "DELETE", "REPLACE")
# The value of `sqlite3.LEGACY_TRANSACTION_CONTROL`, the only mode before Python 3.12.
_LEGACY_TRANSACTION_CONTROL = -1
# SQLite puts this before the reason of any failed open, although the extension has loaded.
_OPEN_ERROR_PREFIX = "automatic extension loading failed: "


@functools.lru_cache(maxsize=1024)
def _find_returning_keyword(sql: str) -> str | None:
    """Returns the first keyword of `sql` if it is a write with a RETURNING clause."""
    if not isinstance(sql, str) or "RETURNING" not in sql.upper():
        return None
    words = [word for word in _TOKEN_PATTERN.findall(sql.upper()) if word]
    is_match = "RETURNING" in words and words[0] in (*_WRITE_KEYWORDS, "WITH")
    return words[0] if is_match else None


def _is_returning_outside_transaction(connection: sqlite3.Connection, sql: str) -> bool:
    keyword = None if connection.in_transaction else _find_returning_keyword(sql)
    if keyword is None:
        return False
    mode = getattr(connection, "autocommit", _LEGACY_TRANSACTION_CONTROL)
    begins_implicitly = (
        mode == _LEGACY_TRANSACTION_CONTROL and connection.isolation_level is not None
    )
    return not (begins_implicitly and keyword in _WRITE_KEYWORDS)


@add_reasons
def _wait_until_durable(connection: sqlite3.Connection) -> None:
    """Waits for the commits that an open transaction has read, and fails if they are lost."""
    try:
        is_in_transaction = connection.in_transaction
    except sqlite3.ProgrammingError:
        # A cursor's attributes stay readable after its connection is closed.
        return
    if is_in_transaction:
        # The extension makes any statement that returns rows wait.
        sqlite3.Cursor(connection).execute("SELECT 1").close()


class Cursor(sqlite3.Cursor):
    """Raises errors with Porthold's reason.

    Outside a transaction, a write with RETURNING has committed when `execute` returns. Inside one,
    `rowcount` and `lastrowid` wait until the commits that they depend on are durable.
    """

    # The remaining rows of a write with RETURNING that has committed.
    _committed_rows: Iterator[Any] | None = None

    @property
    def rowcount(self) -> int:
        self._wait_until_durable()
        return super().rowcount

    @property
    def lastrowid(self) -> int | None:
        self._wait_until_durable()
        return super().lastrowid

    def execute(self, sql: str, parameters: Any = (), /) -> Self:
        return self._run_statement(sqlite3.Cursor.execute, sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> Self:
        return self._run_statement(sqlite3.Cursor.executemany, sql, parameters)

    @add_reasons
    def executescript(self, script: str, /) -> sqlite3.Cursor:
        self._committed_rows = None
        return super().executescript(script)

    def fetchone(self) -> Any:
        return next(self, None)

    @add_reasons
    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        if self._committed_rows is not None:
            return list(itertools.islice(self._committed_rows, size))
        return super().fetchmany(size)

    @add_reasons
    def fetchall(self) -> list[Any]:
        if self._committed_rows is not None:
            return list(self._committed_rows)
        return super().fetchall()

    def __next__(self) -> Any:
        if self._committed_rows is not None:
            return next(self._committed_rows)
        try:
            return sqlite3.Cursor.__next__(self)
        except sqlite3.Error as error:
            add_reason(error)
            raise

    def close(self) -> None:
        self._committed_rows = None
        super().close()

    def _wait_until_durable(self) -> None:
        _wait_until_durable(self.connection)

    def _run_statement(self, method: Callable[..., Any], sql: str, parameters: Any) -> Self:
        self._committed_rows = None
        try:
            if _is_returning_outside_transaction(self.connection, sql):
                self._commit_statement(method, sql, parameters)
            else:
                method(self, sql, parameters)
        except sqlite3.Error as error:
            add_reason(error)
            raise
        except MemoryError:
            raise_late_write_error()
            raise
        return self

    def _commit_statement(self, method: Callable[..., Any], sql: str, parameters: Any) -> None:
        """SQLite would yield the rows before its commit, whose failure the module can ignore."""
        control_cursor = sqlite3.Cursor(self.connection)
        control_cursor.execute("BEGIN")
        try:
            method(self, sql, parameters)
            rows = super().fetchall()
            control_cursor.execute("COMMIT")
        finally:
            if self.connection.in_transaction:
                control_cursor.execute("ROLLBACK")
        self._committed_rows = iter(rows)


class Connection(sqlite3.Connection):
    """A connection whose errors have Porthold's reason, with the methods of a session."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        try:
            super().__init__(*arguments, **options)
        except sqlite3.Error as error:
            error.args = (str(error).removeprefix(_OPEN_ERROR_PREFIX),)
            raise

    @property
    def total_changes(self) -> int:
        _wait_until_durable(self)
        return super().total_changes

    def get_token(self) -> int:
        """Returns a session token that covers all that this connection has read or committed."""
        return self._query_token("SELECT porthold_token()")

    def wait_for_token(self, token: int) -> None:
        """Waits until later transactions include `token`, from any connection of the cluster."""
        self._query_token("SELECT porthold_wait(?)", token)

    def cursor(self, factory: Any = Cursor) -> Any:
        return super().cursor(factory)

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> Any:
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script: str, /) -> Any:
        return self.cursor().executescript(script)

    commit = add_reasons(sqlite3.Connection.commit)
    rollback = add_reasons(sqlite3.Connection.rollback)
    backup = add_reasons(sqlite3.Connection.backup)
    blobopen = add_reasons(sqlite3.Connection.blobopen)
    serialize = add_reasons(sqlite3.Connection.serialize)
    __exit__ = add_reasons(sqlite3.Connection.__exit__)

    def _query_token(self, sql: str, *parameters: int) -> int:
        # A new cursor has none of the connection's `row_factory`.
        ((token,),) = Cursor(self).execute(sql, parameters).fetchall()
        return int(token)
