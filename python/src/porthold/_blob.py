"""Wraps the sqlite3 module's blob, which cannot be subclassed."""

import contextlib
import sqlite3
import weakref
from typing import TYPE_CHECKING, Any, Self

if TYPE_CHECKING:
    from ._connection import Connection


class Blob:
    """A read-only blob of a `porthold.Connection`. It keeps its snapshot only for itself."""

    def __init__(self, connection: "Connection", blob: sqlite3.Blob) -> None:
        self._connection = connection
        self._blob = blob
        # The error that kept `_buffer_rows` from copying the blob.
        self._buffered_error: Exception | None = None

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Makes `isinstance(blob, sqlite3.Blob)` true."""
        return sqlite3.Blob

    def read(self, length: int = -1, /) -> Any:
        return self._call_method("read", length)

    def write(self, data: Any, /) -> Any:
        return self._call_method("write", data)

    def tell(self) -> Any:
        return self._call_method("tell")

    def seek(self, offset: int, origin: int = 0, /) -> Any:
        return self._call_method("seek", offset, origin)

    def close(self) -> None:
        with self._connection._lock:
            self._blob.close()
            self._connection._remove_cursor(self)
            self._buffered_error = None

    def __len__(self) -> Any:
        return self._call_method("__len__")

    def __getitem__(self, key: Any) -> Any:
        return self._call_method("__getitem__", key)

    def __setitem__(self, key: Any, value: Any) -> None:
        self._call_method("__setitem__", key, value)

    def __enter__(self) -> Self:
        self._call_method("__enter__")
        return self

    def __exit__(self, *_: Any) -> None:
        self.close()

    def _call_method(self, name: str, *arguments: Any) -> Any:
        with self._connection._lock:
            if self._buffered_error is not None:
                raise self._buffered_error
            return self._connection._call_sqlite(getattr(self._blob, name), *arguments)

    def _buffer_rows(self) -> None:
        """Closes the connection's blob, and continues with a copy of it."""
        blob = self._blob
        try:
            offset, content = blob.tell(), self._call_method("__getitem__", slice(None))
            copy = sqlite3.connect(":memory:", check_same_thread=False)
            weakref.finalize(self, copy.close)
            copy.execute("CREATE TABLE blobs AS SELECT ? AS content", [content])
            copied_blob = copy.blobopen("blobs", "content", 1, readonly=True)
            copied_blob.seek(offset)
            self._blob = copied_blob
        except Exception as error:
            self._buffered_error = error
        with contextlib.suppress(sqlite3.Error):
            blob.close()
