"""A subclass of the sqlite3 module's connection."""

import contextlib
import sqlite3
import threading
import weakref
from collections.abc import Callable, Iterable
from typing import Any, Literal, TypeVar

from ._blob import Blob
from ._cluster_file import NodeSelection
from ._cursor import Cursor
from ._extension import add_reason, has_storage_error_code, raise_late_write_error
from ._greenlets import WriterQueue, find_writer_queue
from ._statement import Kind, Statement
from ._transaction import Transaction, create_lost_transaction_error

# The value of `sqlite3.LEGACY_TRANSACTION_CONTROL`, the only mode before Python 3.12.
_LEGACY_TRANSACTION_CONTROL = -1
# SQLite puts this before the reason of any failed open, although the extension has loaded.
_OPEN_ERROR_PREFIX = "automatic extension loading failed: "

_Result = TypeVar("_Result")

_is_in_sqlite_transaction: Callable[[sqlite3.Connection], bool]
_is_in_sqlite_transaction = vars(sqlite3.Connection)["in_transaction"].__get__


_subclasses: dict[tuple[type, type], type] = {}


def add_base_class(factory: type, base: type) -> Any:
    """Returns a class like `factory` that derives from `base`, which overrides a sqlite3 class."""
    if issubclass(factory, base):
        return factory
    if issubclass(base, factory):
        return base
    if (factory, base) not in _subclasses:
        _subclasses[factory, base] = type(factory.__name__, (factory, base), {})
    return _subclasses[factory, base]


class Connection(sqlite3.Connection):
    """A connection whose errors have Porthold's reason, with the methods of a session.

    Once an error has rolled back the application's transaction, every statement fails until the
    application ends it too. An unfinished cursor or blob keeps its snapshot only for itself.
    """

    # Set by `porthold.connect`.
    _node_selection: NodeSelection | None = None

    def __init__(self, database: Any, *arguments: Any, **options: Any) -> None:
        self._uri = str(database)
        # Set from the first write of a transaction to its end, in a process with greenlets.
        self._writer_queue: WriterQueue | None = None
        # Held during each call, so that no thread's statement joins another's own transaction.
        self._lock: Any = threading.RLock()
        self._transaction = Transaction()
        # Whether SQLite's transaction, if it has one, is that of `_run_in_own_transaction`.
        self._has_own_transaction = False
        # The cursors and blobs whose statements may be unfinished, by `id`.
        self._cursors: dict[int, weakref.ref[Cursor | Blob]] = {}
        try:
            super().__init__(database, *arguments, **options)
        except sqlite3.Error as error:
            error.args = (str(error).removeprefix(_OPEN_ERROR_PREFIX),)
            raise
        self._set_cursor_snapshots("refuse")

    @property
    def in_transaction(self) -> bool:
        """Whether the application has a transaction to end, even one that an error rolled back."""
        with self._lock:
            self._update_transaction()
            return self._transaction.is_open

    def get_token(self) -> int:
        """Returns a session token that covers all that this connection has read or committed."""
        with self._lock:
            # `porthold_token` would take the snapshot of a transaction that has none yet.
            if self._transaction.is_empty and _is_in_sqlite_transaction(self):
                return self._query_token("SELECT porthold_wait(0)")
            return self._query_token("SELECT porthold_token()")

    def wait_for_token(self, token: int) -> None:
        """Waits until later transactions include `token`, from any connection of the cluster."""
        self._run_call(Statement(Kind.WAIT), self._query_token, "SELECT porthold_wait(?)", token)

    def cursor(self, factory: Any = Cursor) -> Any:
        is_class = isinstance(factory, type)
        return super().cursor(add_base_class(factory, Cursor) if is_class else factory)

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> Any:
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script: str, /) -> Any:
        return self.cursor().executescript(script)

    def commit(self) -> None:
        self._commit()

    def rollback(self) -> None:
        self._rollback()

    def backup(self, *arguments: Any, **options: Any) -> None:
        self._run_method(super().backup, arguments, options)

    def blobopen(self, *arguments: Any, **options: Any) -> Any:
        may_write = not options.get("readonly")
        blob = self._run_method(super().blobopen, arguments, options, may_write=may_write)
        # A writable blob cannot outlive its transaction.
        if may_write:
            return blob
        wrapper = Blob(self, blob)
        self._add_cursor(wrapper)
        return wrapper

    def serialize(self, *arguments: Any, **options: Any) -> bytes:
        return self._run_method(super().serialize, arguments, options)

    def __exit__(self, error_type: type[BaseException] | None, *_: Any) -> Literal[False]:
        if error_type is not None:
            self._rollback()
            return False
        try:
            self._commit()
        except BaseException:
            self._rollback()
            raise
        return False

    def __setattr__(self, name: str, value: Any) -> None:
        # The sqlite3 module commits for both new values.
        if name == "autocommit" and value is True and getattr(self, name, None) is True:
            self._run_call(Statement(Kind.COMMIT), super().__setattr__, name, value)
        elif (name == "isolation_level" and value is None) or (
            name == "autocommit" and value is True
        ):
            self._end_transaction(Kind.COMMIT, super().__setattr__, name, value)
        else:
            super().__setattr__(name, value)

    def _commit(self) -> None:
        self._end_transaction(Kind.COMMIT, super().commit)

    def _rollback(self) -> None:
        self._end_transaction(Kind.ROLLBACK, super().rollback)

    def _end_transaction(self, kind: Kind, function: Callable[..., None], *arguments: Any) -> None:
        mode = getattr(self, "autocommit", _LEGACY_TRANSACTION_CONTROL)
        if mode is True:
            # Only a statement ends a transaction in this mode.
            if kind is Kind.COMMIT:
                self._check_transaction()
            function(*arguments)
        elif mode is False:
            with self._lock:
                # The next transaction begins within the call, and would keep a cursor's snapshot.
                self._update_transaction()
                self._buffer_cursors()
                try:
                    self._run_call(Statement(kind), function, *arguments)
                finally:
                    # After a failure, the module begins no transaction, and so commits each write.
                    if getattr(self, "autocommit") is False and not _is_in_sqlite_transaction(self):
                        self._run_call(Statement(Kind.BEGIN), self._execute_control, "BEGIN")
        else:
            self._run_call(Statement(kind), function, *arguments)

    def _run_method(
        self,
        method: Callable[..., _Result],
        arguments: tuple[Any, ...],
        options: dict[str, Any],
        *,
        may_write: bool = False,
    ) -> _Result:
        def check_and_call() -> _Result:
            # The extension checks the snapshot only as a statement starts.
            if self._transaction.is_empty or not self._transaction.is_open:
                self._execute_control("SELECT 1 FROM sqlite_schema LIMIT 0")
            return method(*arguments, **options)

        return self._run_call(Statement(Kind.OTHER, may_write=may_write), check_and_call)

    def _run_call(
        self, statement: Statement, function: Callable[..., _Result], *arguments: Any
    ) -> _Result:
        """Calls `function`, which runs `statement`. Every use of the database passes through here.

        A signal handler can raise between any two steps, so each call first repairs the state.
        """
        transaction = self._transaction
        # A call from an SQL function or a `row_factory` is part of the running statement.
        is_nested = self._lock._is_owned()
        with self._lock:
            if self._has_own_transaction and not is_nested:
                self._end_own_transaction()
            self._update_transaction()
            is_end = statement.kind is Kind.ROLLBACK or transaction.is_commit(statement)
            if transaction.is_lost:
                self._resolve_lost_transaction(statement)
            elif self._cursors and not (transaction.is_open or is_nested or is_end):
                self._buffer_cursors()
            is_first_write = statement.may_write and self._writer_queue is None
            if is_first_write:
                self._wait_for_other_greenlets()
            if is_end:
                transaction.expect_end()
            shares_snapshot = is_nested and bool(self._cursors) and not transaction.is_open
            try:
                if shares_snapshot:
                    self._set_cursor_snapshots("share")
                result = self._call_sqlite(function, *arguments)
                # The savepoints of a script are unknown.
                may_commit = statement.kind in (Kind.SCRIPT, Kind.RELEASE)
                if may_commit and not _is_in_sqlite_transaction(self):
                    transaction.record_end()
                transaction.record_success(statement)
                if is_end:
                    self._writer_queue = None
                return result
            finally:
                if shares_snapshot:
                    self._set_cursor_snapshots("refuse")
                self._update_transaction()
                if not _is_in_sqlite_transaction(self) or (
                    is_first_write and self._writer_queue is not None and not self._holds_lock()
                ):
                    self._writer_queue = None

    def _holds_lock(self) -> bool:
        """A write to a temporary or attached table takes no write lock."""
        try:
            return bool(self._query_token("PRAGMA porthold_holds_lock"))
        except (sqlite3.DatabaseError, ValueError):
            # The application's authorizer has denied or ignored the pragma.
            return True

    def _wait_for_other_greenlets(self) -> None:
        if (queue := find_writer_queue(self._uri)) is not None:
            queue.wait_for_turn(self)
            self._writer_queue = queue

    def _may_hold_write_lock(self) -> bool:
        try:
            _is_in_sqlite_transaction(self)
        except sqlite3.ProgrammingError:
            # The connection is closed.
            return False
        return self._writer_queue is not None

    def _query_busy_timeout(self) -> float:
        return self._query_token("PRAGMA busy_timeout") / 1000

    def _set_cursor_snapshots(self, mode: Literal["refuse", "share"]) -> None:
        """Sets whether a statement fails if an unfinished cursor keeps it on an outdated snapshot."""
        # The application's authorizer can deny pragmas.
        with contextlib.suppress(sqlite3.DatabaseError):
            self._execute_control(f"PRAGMA porthold_cursor_snapshots={mode}")

    def _call_sqlite(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        try:
            try:
                return function(*arguments)
            except MemoryError:
                raise_late_write_error()
                raise
        except sqlite3.Error as error:
            add_reason(error)
            # The extension can keep a transaction open whose changes are gone.
            if has_storage_error_code(error):
                self._update_transaction()
                self._transaction.is_lost = self._transaction.is_open
            raise

    def _update_transaction(self) -> None:
        self._transaction.update_state(
            _is_in_sqlite_transaction(self) and not self._has_own_transaction
        )

    def _check_transaction(self) -> None:
        """Fails if an error has rolled back the application's transaction."""
        if self._has_lost_transaction():
            raise create_lost_transaction_error()

    def _has_lost_transaction(self) -> bool:
        with self._lock:
            self._update_transaction()
            return self._transaction.is_lost

    def _resolve_lost_transaction(self, statement: Statement) -> None:
        """Fails unless `statement` is a rollback. As in PostgreSQL, a refused commit is an end too."""
        transaction = self._transaction
        is_rollback_to_start = transaction.is_rollback_to_start(statement)
        is_commit = transaction.is_commit(statement)
        if not (statement.kind is Kind.ROLLBACK or is_rollback_to_start or is_commit):
            raise create_lost_transaction_error()
        # ROLLBACK fails outside a transaction.
        if not _is_in_sqlite_transaction(self):
            self._execute_control("BEGIN")
        if statement.kind is Kind.ROLLBACK:
            return
        self._execute_control("ROLLBACK")
        transaction.record_end()
        if is_commit:
            raise create_lost_transaction_error()
        quoted_name = statement.savepoint_name.replace('"', '""')
        self._execute_control(f'SAVEPOINT "{quoted_name}"')
        transaction.record_success(Statement(Kind.SAVEPOINT, statement.savepoint_name))

    def _has_legacy_transaction_control(self) -> bool:
        mode = getattr(self, "autocommit", _LEGACY_TRANSACTION_CONTROL)
        return mode == _LEGACY_TRANSACTION_CONTROL

    def _is_returning_outside_transaction(self, statement: Statement) -> bool:
        if statement.kind is Kind.RETURNING:
            if self._has_legacy_transaction_control() and self.isolation_level is not None:
                return False
        elif statement.kind is not Kind.WITH_RETURNING:
            return False
        return not _is_in_sqlite_transaction(self)

    def _run_in_own_transaction(self, function: Callable[[], _Result]) -> _Result:
        try:
            self._has_own_transaction = True
            self._execute_control("BEGIN")
            result = function()
            self._execute_control("COMMIT")
            return result
        finally:
            self._end_own_transaction()

    def _end_own_transaction(self) -> None:
        if _is_in_sqlite_transaction(self):
            self._execute_control("ROLLBACK")
        self._has_own_transaction = False

    def _execute_control(self, sql: str) -> None:
        self._call_sqlite(sqlite3.Cursor(self).execute, sql)

    def _add_cursor(self, cursor: Cursor | Blob) -> None:
        self._cursors[id(cursor)] = weakref.ref(cursor)

    def _has_cursor(self, cursor: Cursor) -> bool:
        reference = self._cursors.get(id(cursor))
        return reference is not None and reference() is cursor

    def _remove_cursor(self, cursor: Cursor | Blob) -> None:
        self._cursors.pop(id(cursor), None)

    def _buffer_cursors(self) -> None:
        """Ends all statements, since SQLite takes no new snapshot while one is unfinished."""
        for key, reference in list(self._cursors.items()):
            if (cursor := reference()) is not None:
                # On a thread that `check_same_thread` refuses, this call must fail, not the cursor.
                super().cursor()
                cursor._buffer_rows()
            self._cursors.pop(key, None)

    def _query_token(self, sql: str, *parameters: int) -> int:
        # A new cursor has none of the connection's `row_factory`.
        cursor = sqlite3.Cursor(self)
        ((token,),) = self._call_sqlite(lambda: cursor.execute(sql, parameters).fetchall())
        return int(token)
