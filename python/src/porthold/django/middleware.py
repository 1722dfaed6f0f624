"""Carries a client's session tokens from one request to the next, in signed cookies."""

import contextlib
import sqlite3

from django.conf import settings
from django.db import connections
from django.http import HttpRequest, HttpResponseBase
from django.utils.deprecation import MiddlewareMixin

from ._session import COOKIE_PREFIX, get_session, start_session
from .base import DatabaseWrapper


class SessionTokenMiddleware(MiddlewareMixin):
    """Makes a request see all that its client has read or written, on any worker and replica."""

    def process_request(self, request: HttpRequest) -> None:
        start_session(_read_tokens(request))

    def process_response(
        self, request: HttpRequest, response: HttpResponseBase
    ) -> HttpResponseBase:
        session = get_session()
        for database in connections.all(initialized_only=True):
            if isinstance(database, DatabaseWrapper):
                # A connection that refuses even this must not replace the response with its error.
                with contextlib.suppress(sqlite3.Error):
                    database.record_reads(session)

        received_tokens = _read_tokens(request)
        for name in received_tokens.keys() - session.tokens.keys():
            response.delete_cookie(name, domain=settings.SESSION_COOKIE_DOMAIN)
        for name, token in session.tokens.items():
            if token != received_tokens.get(name):
                response.set_signed_cookie(
                    name,
                    str(token),
                    domain=settings.SESSION_COOKIE_DOMAIN,
                    secure=settings.SESSION_COOKIE_SECURE,
                    httponly=True,
                    samesite=settings.SESSION_COOKIE_SAMESITE,
                )
        return response


def _read_tokens(request: HttpRequest) -> dict[str, int]:
    """Ignores a cookie with a wrong signature, whose token could make every request time out."""
    names = (name for name in request.COOKIES if name.startswith(COOKIE_PREFIX))
    values = {name: request.get_signed_cookie(name, default="") for name in names}
    return {name: int(value) for name, value in values.items() if value and value.isdecimal()}
