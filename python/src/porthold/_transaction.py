"""The transaction that the application has begun, which an error can end without its knowledge."""

import sqlite3

from ._statement import Kind, Statement

_EMPTY_KINDS = (Kind.BEGIN, Kind.COMMIT, Kind.ROLLBACK)


class Transaction:
    """SQLite rolls back after an I/O error, and would commit each later statement by itself."""

    def __init__(self) -> None:
        # Whether the application has begun a transaction, and has not ended it.
        self.is_open = False
        # Whether SQLite has rolled that transaction back.
        self.is_lost = False
        # Whether it has run no statement, and so has no snapshot.
        self.is_empty = True
        # Its savepoints, if the first of them began it.
        self._savepoint_names: list[str] = []

    def update_state(self, is_in_sqlite_transaction: bool) -> None:
        if is_in_sqlite_transaction:
            self.is_open = True
        elif self.is_open:
            self.is_lost = True
        else:
            self._savepoint_names.clear()

    def expect_end(self) -> None:
        """Precedes a commit or a rollback. If that fails, SQLite may keep the savepoints."""
        self.is_open = self.is_lost = False

    def record_end(self) -> None:
        self.is_open, self.is_lost, self._savepoint_names = False, False, []

    def record_success(self, statement: Statement) -> None:
        """Precedes the `update_state` that follows `statement`."""
        if statement.kind is not Kind.WAIT:
            self.is_empty = statement.kind in _EMPTY_KINDS
        if statement.kind in _EMPTY_KINDS:
            self._savepoint_names.clear()
        if not statement.savepoint_name:
            return
        if statement.kind is Kind.SAVEPOINT:
            if self._savepoint_names or not self.is_open:
                self._savepoint_names.append(statement.savepoint_name)
        elif (index := self._find_savepoint(statement)) is not None:
            del self._savepoint_names[index + (statement.kind is Kind.ROLLBACK_TO) :]

    def is_commit(self, statement: Statement) -> bool:
        if statement.kind is Kind.RELEASE:
            return self._find_savepoint(statement) == 0
        return statement.kind is Kind.COMMIT

    def is_rollback_to_start(self, statement: Statement) -> bool:
        return statement.kind is Kind.ROLLBACK_TO and self._find_savepoint(statement) == 0

    def _find_savepoint(self, statement: Statement) -> int | None:
        names = enumerate(self._savepoint_names)
        return max((i for i, name in names if name == statement.savepoint_name), default=None)


def create_lost_transaction_error() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(
        "porthold: an earlier error has rolled back the whole transaction; "
        "end it with a rollback, and repeat it"
    )
    error.sqlite_errorcode = sqlite3.SQLITE_ABORT_ROLLBACK
    error.sqlite_errorname = "SQLITE_ABORT_ROLLBACK"
    return error
