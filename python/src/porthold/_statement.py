"""Finds what an SQL statement does to its connection's transaction."""

import enum
import functools
import itertools
import re
import sqlite3
from collections.abc import Iterator
from typing import NamedTuple

# Comments match without a group. Literals and quoted names keep their quotes.
_TOKEN_PATTERN = re.compile(
    r"""--[^\n]*|/\*.*?(?:\*/|\Z)|((?:'[^']*')+|(?:"[^"]*")+|(?:`[^`]*`)+|\[[^\]]*\]|[\w$:@]+)""",
    re.DOTALL,
)
# Other matches skip the semicolons of comments, literals and names.
_SEMICOLON_PATTERN = re.compile(f"{_TOKEN_PATTERN.pattern}|;", re.DOTALL)
# As in ROLLBACK TRANSACTION name TO SAVEPOINT name.
_MAX_CONTROL_TOKEN_COUNT = 6
_WRITE_KEYWORDS = set(
    "ALTER ANALYZE CREATE DELETE DROP INSERT REINDEX REPLACE UPDATE VACUUM".split()
)
_WRITE_PRAGMAS = {"INCREMENTAL_VACUUM", "OPTIMIZE"}
# These write if they have a value.
_HEADER_PRAGMAS = {"APPLICATION_ID", "AUTO_VACUUM", "SCHEMA_VERSION", "USER_VERSION"}


class Kind(enum.Enum):
    BEGIN = enum.auto()
    COMMIT = enum.auto()
    ROLLBACK = enum.auto()
    SAVEPOINT = enum.auto()
    RELEASE = enum.auto()
    ROLLBACK_TO = enum.auto()
    # The sqlite3 module begins a transaction before it, unless `isolation_level` is None.
    RETURNING = enum.auto()
    # The module begins none before a write that starts with WITH.
    WITH_RETURNING = enum.auto()
    SCRIPT = enum.auto()
    # A call of `porthold_wait`, which takes no snapshot.
    WAIT = enum.auto()
    # Only comments and semicolons.
    BLANK = enum.auto()
    OTHER = enum.auto()


class Statement(NamedTuple):
    kind: Kind
    savepoint_name: str = ""
    # Whether it can take the write lock.
    may_write: bool = False


def parse_statement(sql: object) -> Statement:
    """The sqlite3 module raises the error for an `sql` that is not text."""
    return _parse_text(sql) if isinstance(sql, str) else Statement(Kind.OTHER)


def split_script(script: str) -> list[str]:
    """Returns the text of each statement, and then any incomplete rest. The result is never empty."""
    statements, start = [], 0
    for match in _SEMICOLON_PATTERN.finditer(script):
        # The body of a trigger has semicolons too.
        if match[0] == ";" and sqlite3.complete_statement(sql := script[start : match.end()]):
            statements.append(sql)
            start = match.end()
    rest = script[start:]
    return [*statements, rest] if rest.strip() or not statements else statements


@functools.lru_cache(maxsize=1024)
def _parse_text(sql: str) -> Statement:
    text = sql.upper()
    first_tokens = list(itertools.islice(_split_tokens(text), _MAX_CONTROL_TOKEN_COUNT))
    statement = _parse_kind(text, first_tokens)
    return statement._replace(may_write=_may_write(text, first_tokens))


def _may_write(text: str, first_tokens: list[str]) -> bool:
    if "PORTHOLD_EXECUTE" in text or "PORTHOLD_IMPORT" in text:
        return True
    match first_tokens:
        case ["BEGIN", "IMMEDIATE" | "EXCLUSIVE", *_]:
            return True
        case ["WITH", *_]:
            # REPLACE alone is also a function.
            return not {"INTO", "UPDATE", "DELETE"}.isdisjoint(_split_tokens(text))
        case ["PRAGMA", *tokens]:
            has_value = not _HEADER_PRAGMAS.isdisjoint(tokens[:-1])
            return has_value or not _WRITE_PRAGMAS.isdisjoint(tokens)
        case [keyword, *_]:
            return keyword in _WRITE_KEYWORDS
    return False


def _parse_kind(text: str, first_tokens: list[str]) -> Statement:
    match first_tokens:
        case [] if not _TOKEN_PATTERN.sub("", text).strip(" \t\n\f\r;"):
            return Statement(Kind.BLANK)
        case ["BEGIN", *_]:
            return Statement(Kind.BEGIN)
        case ["COMMIT" | "END", *_]:
            return Statement(Kind.COMMIT)
        case ["SAVEPOINT", name]:
            return Statement(Kind.SAVEPOINT, _remove_quotes(name))
        case ["RELEASE", *_, name]:
            return Statement(Kind.RELEASE, _remove_quotes(name))
        case ["ROLLBACK", *tokens, name] if "TO" in tokens:
            return Statement(Kind.ROLLBACK_TO, _remove_quotes(name))
        case ["ROLLBACK", *_]:
            return Statement(Kind.ROLLBACK)
        case ["INSERT" | "UPDATE" | "DELETE" | "REPLACE", *_] if _has_returning_clause(text):
            return Statement(Kind.RETURNING)
        case ["WITH", *_] if _has_returning_clause(text):
            return Statement(Kind.WITH_RETURNING)
    return Statement(Kind.OTHER)


def _split_tokens(text: str) -> Iterator[str]:
    return (match[1] for match in _TOKEN_PATTERN.finditer(text) if match[1])


def _has_returning_clause(text: str) -> bool:
    return "RETURNING" in text and "RETURNING" in _TOKEN_PATTERN.findall(text)


def _remove_quotes(name: str) -> str:
    return name[1:-1] if name[0] in "'\"`[" else name
