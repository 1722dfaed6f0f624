"""A subclass of the sqlite3 module's cursor."""

import collections
import itertools
import sqlite3
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, Self

from ._statement import Kind, Statement, parse_statement, split_script

if TYPE_CHECKING:
    from ._connection import Connection


class Cursor(sqlite3.Cursor):
    """A cursor of a `porthold.Connection`, whose errors have Porthold's reason.

    Outside a transaction, a write with RETURNING has committed when `execute` returns.
    """

    connection: "Connection"
    # The rows that were read ahead, so that the statement could end.
    _buffered_rows: collections.deque[Any] | None = None
    # The error that followed those rows.
    _buffered_error: Exception | None = None

    def execute(self, sql: str, parameters: Any = (), /) -> Self:
        return self._run_statement(sqlite3.Cursor.execute, sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> Self:
        return self._run_statement(sqlite3.Cursor.executemany, sql, parameters)

    def executescript(self, script: str, /) -> sqlite3.Cursor:
        connection = self.connection
        self._discard_rows()
        parts = [(Statement(Kind.SCRIPT, may_write=True), script)]
        if connection._has_legacy_transaction_control():
            # The sqlite3 module commits first, so an error of the script loses no transaction.
            connection._check_transaction()
            connection._commit()
        elif connection.in_transaction and isinstance(script, str):
            # An error that follows the script's own COMMIT has not rolled that transaction back.
            parts = [(parse_statement(sql), sql) for sql in split_script(script)]
        for statement, sql in parts:
            connection._run_call(statement, sqlite3.Cursor.executescript, self, sql)
        return self

    def fetchone(self) -> Any:
        return next(self, None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        with self.connection._lock:
            self.connection._check_transaction()
            if self._buffered_rows is None:
                return self.connection._call_sqlite(super().fetchmany, size)
            return self._take_buffered_rows(self._buffered_rows, size)

    def fetchall(self) -> list[Any]:
        with self.connection._lock:
            self.connection._check_transaction()
            if self._buffered_rows is not None:
                return self._take_buffered_rows(self._buffered_rows, len(self._buffered_rows) + 1)
            rows = self.connection._call_sqlite(super().fetchall)
            self.connection._remove_cursor(self)
            return rows

    def __next__(self) -> Any:
        connection = self.connection
        with connection._lock:
            if connection._transaction.is_open:
                connection._check_transaction()
            if self._buffered_rows is not None:
                return next(iter(self._take_buffered_rows(self._buffered_rows, 1)))
            return connection._call_sqlite(sqlite3.Cursor.__next__, self)

    def close(self) -> None:
        with self.connection._lock:
            super().close()
            self.connection._remove_cursor(self)
            self._buffered_rows = None

    def _run_statement(self, method: Callable[..., Any], sql: str, parameters: Any) -> Self:
        statement = parse_statement(sql)
        self._discard_rows()
        self.connection._run_call(
            statement, self._start_statement, statement, method, sql, parameters
        )
        return self

    def _start_statement(
        self, statement: Statement, method: Callable[..., Any], sql: str, parameters: Any
    ) -> Any:
        """Returns the description of the statement's columns, or None if it has none."""
        connection = self.connection
        if connection._is_returning_outside_transaction(statement):
            # SQLite would yield the rows before its commit, whose failure the module can ignore.
            rows = connection._run_in_own_transaction(
                lambda: sqlite3.Cursor.fetchall(method(self, sql, parameters))
            )
            self._buffered_rows = collections.deque(rows)
            return self.description
        if statement.kind is Kind.BLANK:
            self._run_blank_statement(method, sql, parameters)
            return None
        # An exception from a signal handler can follow the call at once.
        connection._add_cursor(self)
        method(self, sql, parameters)
        if self.description is None:
            connection._remove_cursor(self)
        return self.description

    def _reset_statement(self) -> None:
        self._run_blank_statement(sqlite3.Cursor.execute, "", ())

    def _run_blank_statement(self, method: Callable[..., Any], sql: str, parameters: Any) -> None:
        try:
            method(self, sql, parameters)
        except sqlite3.ProgrammingError:
            raise
        except sqlite3.DatabaseError:
            # Python 3.12 and later can raise the connection's previous result code.
            pass

    def _discard_rows(self) -> None:
        """Ends the cursor's last statement."""
        with self.connection._lock:
            if self.connection._has_cursor(self):
                self._reset_statement()
                self.connection._remove_cursor(self)
            self._buffered_rows = self._buffered_error = None

    def _buffer_rows(self) -> None:
        """Ends the cursor's statement, and keeps its remaining results for later fetches."""
        if self._buffered_rows is None:
            self._buffered_rows = collections.deque()
        try:
            rows = map(sqlite3.Cursor.__next__, itertools.repeat(self))
            self.connection._call_sqlite(self._buffered_rows.extend, rows)
        except Exception as error:
            self._buffered_error = error
            # An error of a converter or of `row_factory` leaves the statement running.
            self._reset_statement()

    def _take_buffered_rows(self, rows: collections.deque[Any], row_count: int) -> list[Any]:
        if row_count > len(rows) and self._buffered_error is not None:
            raise self._buffered_error
        return [rows.popleft() for _ in range(min(row_count, len(rows)))]
