"""Carries a client's session tokens from one request to the next, in signed cookies."""

import contextlib
import io
import sqlite3
from typing import Any

from django.core.handlers.exception import response_for_exception
from django.core.handlers.wsgi import WSGIRequest
from django.db import DatabaseError, OperationalError, connections
from django.http import HttpRequest, HttpResponseBase
from django.utils.deprecation import MiddlewareMixin

from ._cookies import read_session, write_histories, write_tokens
from ._session import (
    History,
    Session,
    add_background_tokens,
    finish_request,
    has_new_background_token,
    start_request,
)
from .base import DatabaseWrapper

# The key in `request.META` of the session, and of the tokens and histories that it started with.
_META_KEY = "porthold.session"
# A request with this many tokens checks them before it gets another, so that the highest can replace them.
_MAX_UNCHECKED_TOKEN_COUNT = 8


class SessionTokenMiddleware(MiddlewareMixin):
    """Makes a request see all that its client has read or written, on any worker and replica."""

    def __call__(self, request: HttpRequest) -> Any:
        try:
            return super().__call__(request)
        finally:
            _finish_cancelled_request(request)

    async def __acall__(self, request: HttpRequest) -> HttpResponseBase:
        try:
            return await super().__acall__(request)
        finally:
            _finish_cancelled_request(request)

    def process_request(self, request: HttpRequest) -> None:
        session = read_session(request)
        request.META[_META_KEY] = session, session.tokens, session.streamed_histories
        # Under ASGI, the request's thread also runs the queries of each task that it has started.
        start_request(session, has_own_thread=isinstance(request, WSGIRequest))

    def process_response(
        self, request: HttpRequest, response: HttpResponseBase
    ) -> HttpResponseBase:
        session, received_tokens, received_histories = request.META.pop(_META_KEY)
        is_full = len(session.tokens) >= _MAX_UNCHECKED_TOKEN_COUNT
        is_growing = bool(session.tokens - received_tokens) or has_new_background_token(session)
        if _can_read_in_body(response) or (is_full and is_growing):
            _check_tokens(session)
        if session.unreported_error is not None and response.status_code < 500:
            response = _create_lost_token_response(request, session)
        add_background_tokens(session)
        new_histories = session.streamed_histories - received_histories
        if _can_read_in_body(response):
            new_histories |= _list_histories()
            session.has_sent_headers = True
            closers = response._resource_closers  # type: ignore[attr-defined]
            closers.append(lambda: finish_request(session))
        else:
            finish_request(session)
        write_tokens(response, received_tokens, session.tokens)
        write_histories(response, received_histories - session.streamed_histories, new_histories)
        return response


def _finish_cancelled_request(request: HttpRequest) -> None:
    """A request whose client has disconnected gets no response."""
    if (state := request.META.pop(_META_KEY, None)) is not None:
        finish_request(state[0])


def _can_read_in_body(response: HttpResponseBase) -> bool:
    return response.streaming and not _is_plain_file(getattr(response, "file_to_stream", None))


def _is_plain_file(file: object) -> bool:
    """The `read` of any other object can run a query."""
    if isinstance(file, io.BufferedReader | io.BufferedRandom):
        return _is_plain_file(file.raw)
    # Django's `File` and a named temporary file wrap another.
    if (inner_file := getattr(file, "file", None)) is not None:
        return _is_plain_file(inner_file)
    return isinstance(file, io.FileIO | io.BytesIO)


def _check_tokens(session: Session) -> None:
    """Finds a lost token while its cookie can still be deleted."""
    if not session.tokens and not session.streamed_histories:
        return
    for database in _list_databases():
        # If the body uses the database, it gets the error of an outage itself.
        with contextlib.suppress(DatabaseError, sqlite3.Error):
            database.check_session(session)


def _list_databases() -> list[DatabaseWrapper]:
    return [database for database in connections.all() if isinstance(database, DatabaseWrapper)]


def _list_histories() -> set[History]:
    return {history for database in _list_databases() if (history := database.find_history())}


def _create_lost_token_response(request: HttpRequest, session: Session) -> HttpResponseBase:
    cause, session.unreported_error = session.unreported_error, None
    try:
        raise OperationalError(str(cause)) from cause
    except OperationalError as error:
        return response_for_exception(request, error)
