"""The session tokens of the current request, or else of the current thread."""

from asgiref.local import Local

COOKIE_PREFIX = "porthold_"

_local = Local()


class Session:
    """Holds two tokens for each cluster, by cookie name.

    Responses can arrive out of order. With a single cookie, that of a slow read would replace that
    of a later write.
    """

    def __init__(self, tokens: dict[str, int]) -> None:
        self.tokens = tokens

    def get_token(self, database_id: str) -> int:
        return max(self.tokens.get(name, 0) for name in _list_cookie_names(database_id))

    def record_read(self, database_id: str, token: int) -> None:
        name, _ = _list_cookie_names(database_id)
        self.tokens[name] = max(self.tokens.get(name, 0), token)

    def record_write(self, database_id: str, token: int) -> None:
        _, name = _list_cookie_names(database_id)
        self.tokens[name] = max(self.tokens.get(name, 0), token)

    def remove_tokens(self, database_id: str) -> None:
        for name in _list_cookie_names(database_id):
            self.tokens.pop(name, None)


def get_session() -> Session:
    session: Session | None = getattr(_local, "session", None)
    return session or start_session({})


def start_session(tokens: dict[str, int]) -> Session:
    _local.session = session = Session(tokens)
    return session


def _list_cookie_names(database_id: str) -> tuple[str, str]:
    return f"{COOKIE_PREFIX}read_{database_id}", f"{COOKIE_PREFIX}write_{database_id}"
