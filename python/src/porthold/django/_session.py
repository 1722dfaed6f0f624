"""A client's session tokens: each transaction waits for them, and each result raises them."""

import hashlib
import sqlite3
import threading
import weakref
from collections.abc import Iterable
from typing import NamedTuple, Protocol

from asgiref.local import Local

from .._cluster_file import ClusterFile

NAME_KEY_LENGTH = 4
DATABASE_KEY_LENGTH = 8

_local = Local()
_request_sessions: weakref.WeakValueDictionary[int, "Session"] = weakref.WeakValueDictionary()
# The highest token of any finished request, by key. No restore is checked against these.
_finished_lsns: dict[str, int] = {}
_finished_lsns_lock = threading.Lock()


def create_key(name: str, database_id: str) -> str:
    """Returns a short key of a database. An import keeps only the part that is from `name`."""
    return _hash_text(name)[:NAME_KEY_LENGTH] + _hash_text(database_id)[:DATABASE_KEY_LENGTH]


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode(errors="replace")).hexdigest()


class Token(NamedTuple):
    key: str
    lsn: int


class History(NamedTuple):
    """Names a database, and the part of its history since the last restore or import."""

    key: str
    incarnation_key: str


def create_history(name: str, cluster_file: ClusterFile) -> History:
    # An upgrade gives a file with no incarnation this one.
    incarnation_key = _hash_text(cluster_file.incarnation or "0")[:DATABASE_KEY_LENGTH]
    return History(create_key(name, cluster_file.database_id), incarnation_key)


class Database(Protocol):
    """An open connection that is outside a transaction."""

    key: str
    history: "History"

    def wait_for_lsn(self, lsn: int) -> None: ...

    def get_visible_lsn(self) -> int: ...

    def query_end_lsn(self) -> int: ...

    def is_possible_import_source(self, key: str) -> bool: ...


class Session:
    """Holds several tokens of a database until all are checked, since a restore can lose any."""

    def __init__(
        self, tokens: Iterable[Token] = (), streamed_histories: Iterable[History] = ()
    ) -> None:
        self.tokens = frozenset(tokens)
        # In these, a streaming body may have shown the client more than its tokens cover.
        self.streamed_histories = frozenset(streamed_histories)
        # The thread that serves only this session's request, if it has one.
        self.thread_id: int | None = None
        # Whether its request is streaming. A task that the request has started can outlive that.
        self.has_sent_headers = False
        # The error for a lost token, until the session's own thread or its response has reported it.
        self.unreported_error: sqlite3.Error | None = None
        self._keys_with_end_lsn: set[str] = set()
        self._lock = threading.Lock()

    def wait_for_tokens(self, database: Database) -> None:
        """Makes the next transaction include the session. Fails once if a restore has lost a token."""
        token_error = self.remove_lost_tokens(database)
        if error := self._replace_ended_histories(database) or token_error:
            raise error
        is_streamed = database.history in self.streamed_histories
        if is_streamed and database.key not in self._keys_with_end_lsn:
            lsn = database.query_end_lsn()
            database.wait_for_lsn(lsn)
            self.raise_token(Token(database.key, lsn))
            self._keys_with_end_lsn.add(database.key)

    def remove_lost_tokens(self, database: Database) -> sqlite3.Error | None:
        """Waits for the other tokens, and returns the error of a lost one."""
        error = None
        for token in self.tokens:
            # An import continues above every LSN of its source.
            if token.key == database.key or (
                database.is_possible_import_source(token.key)
                and token.lsn <= database.get_visible_lsn()
            ):
                error = self._wait_for_token(database, token) or error
        return error

    def add_tokens(self, tokens: Iterable[Token]) -> None:
        """Replaces no token, since those of this session may be unchecked."""
        with self._lock:
            self.tokens |= {token for token in tokens if not self.has_covering_token(token)}

    def has_covering_token(self, token: Token) -> bool:
        return any(other.key == token.key and other >= token for other in self.tokens)

    def raise_token(self, token: Token) -> None:
        """Records the result of a transaction before which `wait_for_tokens` has succeeded."""
        with self._lock:
            replaced = {token, *(other for other in self.tokens if other.key == token.key)}
            self.tokens = (self.tokens - replaced) | {max(replaced)}

    def merge_tokens(self, key: str) -> None:
        """Keeps only the highest token with `key`. `wait_for_tokens` must have succeeded."""
        if tokens := [token for token in self.tokens if token.key == key]:
            self.raise_token(max(tokens))

    def report_lost_token(self) -> None:
        error, self.unreported_error = self.unreported_error, None
        if error is not None:
            raise error

    def _replace_ended_histories(self, database: Database) -> sqlite3.Error | None:
        """Returns an error if a restore has followed a streaming body, whose reads no token records."""
        ended_histories = {
            history
            for history in self.streamed_histories - {database.history}
            if history.key == database.key or database.is_possible_import_source(history.key)
        }
        if not ended_histories:
            return None
        with self._lock:
            self.streamed_histories = self.streamed_histories - ended_histories | {database.history}
            self.unreported_error = error = sqlite3.OperationalError(
                "porthold: TOOOLD a restore may have lost what a streaming response showed"
            )
        return error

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


# What threads and tasks have read or written outside any request. A later response can show that.
_background_session = Session()


def _list_request_sessions() -> list[Session]:
    sessions = (reference() for reference in _request_sessions.valuerefs())
    return [session for session in sessions if session is not None]


def is_request_thread() -> bool:
    """Returns whether this thread serves a request that is in progress, and no other."""
    session: Session | None = getattr(_local, "session", None)
    if session is None or _request_sessions.get(id(session)) is not session:
        return False
    return session.thread_id == threading.get_ident()


def add_token_to_requests(token: Token) -> None:
    for session in _list_request_sessions():
        session.add_tokens([token])


def join_sessions(database: Database) -> list[Session]:
    """Waits for the sessions that the next transaction is part of, and returns them.

    Only a request's own thread surely works for that request alone. Any other thread, and any task,
    may work for each request that is in progress or has finished.
    """
    session: Session | None = getattr(_local, "session", None)
    if session is None:
        _local.session = session = Session()
    # A task keeps the context of the request that started it, and can outlive that request.
    is_in_request = _request_sessions.get(id(session)) is session
    sessions = [session]
    if not is_request_thread():
        sessions += [other for other in _list_request_sessions() if other is not session]
        _wait_for_finished_requests(database)
    # The clients that have got a lost one have it in their cookies. A failed response must not set it again.
    _background_session.remove_lost_tokens(database)
    try:
        for member in sessions:
            member.wait_for_tokens(database)
    finally:
        session.report_lost_token()
    is_background = not is_in_request or (session.has_sent_headers and not is_request_thread())
    return [*sessions, _background_session] if is_background else sessions


def _wait_for_finished_requests(database: Database) -> None:
    """The log's end covers their tokens. A wait for one that a restore has lost would fail."""
    lsn = _finished_lsns.get(database.key)
    if lsn is not None and lsn > database.get_visible_lsn():
        database.wait_for_lsn(database.query_end_lsn())


def has_new_background_token(session: Session) -> bool:
    return any(not session.has_covering_token(token) for token in _background_session.tokens)


def add_background_tokens(session: Session) -> None:
    session.add_tokens(_background_session.tokens)


def start_request(session: Session, *, has_own_thread: bool) -> None:
    """`session` stays that of this thread or task until its next request, for a streaming body."""
    session.thread_id = threading.get_ident() if has_own_thread else None
    _local.session = session
    _request_sessions[id(session)] = session


def finish_request(session: Session) -> None:
    with _finished_lsns_lock:
        for key, lsn in session.tokens:
            _finished_lsns[key] = max(lsn, _finished_lsns.get(key, 0))
    _request_sessions.pop(id(session), None)
