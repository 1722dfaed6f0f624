"""Stores a session in cookies.

A browser keeps the last value that it gets for a name, and a response can be late or come from a
cache. So each token is in its cookie's name, and no response can replace it with a lower one.
"""

import contextlib
import re
from collections.abc import Iterator, Set
from typing import Any

from django.conf import settings
from django.core import signing
from django.http import HttpRequest, HttpResponseBase
from django.utils.cache import patch_cache_control

from ._session import DATABASE_KEY_LENGTH, NAME_KEY_LENGTH, History, Session, Token

_KEY_PATTERN = f"([0-9a-f]{{{NAME_KEY_LENGTH + DATABASE_KEY_LENGTH}}})"
_TOKEN_NAME_PATTERN = re.compile(f"porthold_{_KEY_PATTERN}_([0-9a-f]{{1,16}})")
# Its client has got a streaming body, which can read after its cookies are sent.
_STREAM_NAME_PATTERN = re.compile(f"porthold_stream_{_KEY_PATTERN}_([0-9a-f]+)")
# Parallel requests leave a cookie each until the next request, so cookies are short. This is 72 bits.
_SIGNATURE_LENGTH = 12


class _Signer(signing.Signer):
    def __init__(self) -> None:
        super().__init__(salt="porthold.django.session")

    def signature(self, value: Any, key: Any = None) -> str:
        return super().signature(value, key)[:_SIGNATURE_LENGTH]


def read_session(request: HttpRequest) -> Session:
    """Ignores a cookie with a wrong signature, whose token could make every request time out."""
    return Session(
        [Token(key, int(lsn, 16)) for key, lsn in _parse_names(request, _TOKEN_NAME_PATTERN)],
        [History(*groups) for groups in _parse_names(request, _STREAM_NAME_PATTERN)],
    )


def _parse_names(request: HttpRequest, pattern: re.Pattern[str]) -> Iterator[tuple[str, ...]]:
    for name, signature in request.COOKIES.items():
        if match := pattern.fullmatch(name):
            with contextlib.suppress(signing.BadSignature):
                _Signer().unsign(f"{name}:{signature}")
                yield match.groups()


def write_tokens(
    response: HttpResponseBase, received_tokens: frozenset[Token], tokens: frozenset[Token]
) -> None:
    for key in {token.key for token in received_tokens | tokens}:
        old_tokens = {token for token in received_tokens if token.key == key}
        new_tokens = sorted(token for token in tokens if token.key == key)
        if old_tokens == set(new_tokens):
            continue
        for token in old_tokens.difference(new_tokens):
            _delete_cookie(response, _format_name(token))
        # The highest is set even if the request had it, so a replay never only deletes.
        if new_tokens:
            _set_cookie(response, _format_name(new_tokens[-1]))
        # A replay would delete another client's lost token, before that client is told.
        if old_tokens and not (new_tokens and new_tokens[-1] >= max(old_tokens)):
            patch_cache_control(response, private=True)


def write_histories(
    response: HttpResponseBase, ended_histories: Set[History], new_histories: Set[History]
) -> None:
    for history in ended_histories:
        _delete_cookie(response, _format_stream_name(history))
        patch_cache_control(response, private=True)
    for history in new_histories:
        _set_cookie(response, _format_stream_name(history))


def _format_stream_name(history: History) -> str:
    return f"porthold_stream_{history.key}_{history.incarnation_key}"


def _format_name(token: Token) -> str:
    return f"porthold_{token.key}_{token.lsn:x}"


def _delete_cookie(response: HttpResponseBase, name: str) -> None:
    response.delete_cookie(
        name,
        domain=settings.SESSION_COOKIE_DOMAIN,
        samesite=settings.SESSION_COOKIE_SAMESITE or None,
    )


def _set_cookie(response: HttpResponseBase, name: str) -> None:
    response.set_cookie(
        name,
        _Signer().signature(name),
        domain=settings.SESSION_COOKIE_DOMAIN,
        secure=settings.SESSION_COOKIE_SECURE,
        httponly=True,
        samesite=settings.SESSION_COOKIE_SAMESITE,
    )
