"""A client's session tokens: each transaction waits for them, and each result raises them."""

import hashlib
import sqlite3
import threading
import weakref
from collections.abc import Iterable
from typing import NamedTuple, Protocol

from asgiref.local import Local

NAME_KEY_LENGTH = 4
DATABASE_KEY_LENGTH = 8

_local = Local()
_request_sessions: weakref.WeakValueDictionary[int, "Session"] = weakref.WeakValueDictionary()


def create_key(name: str, database_id: str) -> str:
    """Returns a short key of a database. An import keeps only the part that is from `name`."""
    return _hash_text(name)[:NAME_KEY_LENGTH] + _hash_text(database_id)[:DATABASE_KEY_LENGTH]


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode(errors="replace")).hexdigest()


class Token(NamedTuple):
    key: str
    lsn: int


class Database(Protocol):
    """An open connection that is outside a transaction."""

    key: str

    def wait_for_lsn(self, lsn: int) -> None: ...

    def query_end_lsn(self) -> int: ...

    def is_possible_import_source(self, token: Token) -> bool: ...


class Session:
    """Holds several tokens of a database until all are checked, since a restore can lose any."""

    def __init__(self, tokens: Iterable[Token] = (), *, needs_end_lsn: bool = False) -> None:
        self.tokens = frozenset(tokens)
        # The error for a lost token, until the session's own thread or its response has reported it.
        self.unreported_error: sqlite3.Error | None = None
        # Whether the client may have read more than its tokens cover.
        self._needs_end_lsn = needs_end_lsn
        self._keys_with_end_lsn: set[str] = set()
        self._lock = threading.Lock()

    def wait_for_tokens(self, database: Database) -> None:
        """Makes the next transaction include the session. Fails once if a restore has lost a token."""
        lost_token_error = None
        for token in self.tokens:
            if token.key == database.key or database.is_possible_import_source(token):
                lost_token_error = self._wait_for_token(database, token) or lost_token_error
        if lost_token_error is not None:
            raise lost_token_error
        if self._needs_end_lsn and database.key not in self._keys_with_end_lsn:
            lsn = database.query_end_lsn()
            database.wait_for_lsn(lsn)
            self.raise_token(Token(database.key, lsn))
            self._keys_with_end_lsn.add(database.key)

    def raise_token(self, token: Token) -> None:
        """Records the result of a transaction before which `wait_for_tokens` has succeeded."""
        with self._lock:
            replaced = {token, *(other for other in self.tokens if other.key == token.key)}
            self.tokens = (self.tokens - replaced) | {max(replaced)}

    def report_lost_token(self) -> None:
        error, self.unreported_error = self.unreported_error, None
        if error is not None:
            raise error

    def _wait_for_token(self, database: Database, token: Token) -> sqlite3.Error | None:
        """Removes `token` if a restore has lost it, and returns that error."""
        try:
            database.wait_for_lsn(token.lsn)
        except sqlite3.Error as error:
            if "TOOOLD" not in str(error):
                raise
            with self._lock:
                self.tokens -= {token}
                self.unreported_error = error
            return error
        return None


def join_sessions(database: Database) -> list[Session]:
    """Waits for the sessions that the next transaction is part of, and returns them.

    A thread outside a request, such as a pool's, may work for any request that is in progress.
    """
    session: Session | None = getattr(_local, "session", None)
    if session is None:
        _local.session = session = Session()
    sessions = [session]
    # A task keeps the context of the request that started it, and can outlive that request.
    if _request_sessions.get(id(session)) is not session:
        references = _request_sessions.valuerefs()
        sessions += [other for reference in references if (other := reference()) is not None]
    try:
        for member in sessions:
            member.wait_for_tokens(database)
    finally:
        session.report_lost_token()
    return sessions


def start_request(session: Session) -> None:
    """`session` stays that of this thread or task until its next request, for a streaming body."""
    _local.session = session
    _request_sessions[id(session)] = session


def finish_request(session: Session) -> None:
    _request_sessions.pop(id(session), None)
