"""Carries a client's session tokens from one request to the next, in signed cookies."""

import contextlib
import sqlite3

from django.core.handlers.exception import response_for_exception
from django.db import DatabaseError, OperationalError, connections
from django.http import HttpRequest, HttpResponseBase
from django.utils.deprecation import MiddlewareMixin

from ._cookies import read_session, write_stream_cookie, write_tokens
from ._session import Session, finish_request, start_request
from .base import DatabaseWrapper

# The key in `request.META` of the session, and of the tokens that it started with.
_META_KEY = "porthold.session"


class SessionTokenMiddleware(MiddlewareMixin):
    """Makes a request see all that its client has read or written, on any worker and replica."""

    def process_request(self, request: HttpRequest) -> None:
        session = read_session(request)
        request.META[_META_KEY] = session, session.tokens
        start_request(session)

    def process_response(
        self, request: HttpRequest, response: HttpResponseBase
    ) -> HttpResponseBase:
        session, received_tokens = request.META.pop(_META_KEY)
        if _can_read_in_body(response):
            _check_tokens(session)
        if session.unreported_error is not None and response.status_code < 500:
            response = _create_lost_token_response(request, session)
        if _can_read_in_body(response):
            write_stream_cookie(response)
            closers = response._resource_closers  # type: ignore[attr-defined]
            closers.append(lambda: finish_request(session))
        else:
            finish_request(session)
        write_tokens(response, received_tokens, session.tokens)
        return response


def _can_read_in_body(response: HttpResponseBase) -> bool:
    return response.streaming and getattr(response, "file_to_stream", None) is None


def _check_tokens(session: Session) -> None:
    """Finds a lost token while its cookie can still be deleted."""
    if not session.tokens:
        return
    for database in connections.all():
        if isinstance(database, DatabaseWrapper):
            # If the body uses the database, it gets the error of an outage itself.
            with contextlib.suppress(DatabaseError, sqlite3.Error):
                database.check_session(session)


def _create_lost_token_response(request: HttpRequest, session: Session) -> HttpResponseBase:
    cause, session.unreported_error = session.unreported_error, None
    try:
        raise OperationalError(str(cause)) from cause
    except OperationalError as error:
        return response_for_exception(request, error)
