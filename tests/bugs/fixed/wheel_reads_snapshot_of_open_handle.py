"""In the wheel, a read misses its process's commit while a blob or a `sqlite3.Cursor` is unfinished.

The wheel can copy a blob. It cannot end that cursor, so the read must fail. `--control` closes each first.
"""

import itertools
import os
import sqlite3
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold

QUERY = "SELECT content FROM notes ORDER BY id"


def open_blob(connection):
    blob = connection.blobopen("notes", "content", 1, readonly=True)
    assert isinstance(blob, sqlite3.Blob)
    assert blob.read(1) == b"o"
    return blob


def read_in_transaction(connection):
    connection.execute("BEGIN")
    try:
        return connection.execute(QUERY).fetchall()[0][0]
    finally:
        connection.rollback()


def read_blob(connection):
    with connection.blobopen("notes", "content", 1, readonly=True) as blob:
        return blob.read()


HANDLES = {
    "blob": open_blob,
    "raw cursor": lambda connection: sqlite3.Cursor(connection).execute(QUERY),
    "function's cursor": lambda connection: connection.cursor(lambda owner: sqlite3.Cursor(owner)).execute(QUERY),
}
READS = {
    "query": lambda connection: connection.execute(QUERY).fetchall()[0][0],
    "transaction": read_in_transaction,
    "blob": read_blob,
    "image": lambda connection: b"new" if b"newer" in connection.serialize() else b"old",
}


def run_case(writer, reader, handle_name, read):
    """Returns whether the read was right or was refused, and the handle kept its own snapshot."""
    writer.execute("UPDATE notes SET content = CAST('older' AS BLOB)")
    handle = HANDLES[handle_name](reader)
    assert read(reader).startswith(b"old"), "a current snapshot is usable"
    if "--control" in sys.argv:
        handle.close()
    writer.execute("UPDATE notes SET content = CAST('newer' AS BLOB)")
    try:
        is_right = read(reader).startswith(b"new")
    except sqlite3.OperationalError as error:
        is_right = handle_name != "blob" and error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
    if "--control" not in sys.argv and handle_name == "blob":
        assert (handle.tell(), len(handle), handle[:2], handle.read()) == (1, 5, b"ol", b"lder")
    elif "--control" not in sys.argv:
        assert handle.fetchall() == [(b"older",)] * 3
    handle.close()
    assert read(reader).startswith(b"new")
    return is_right


def check_query_of_row_factory(writer, reader):
    """Such a query is part of the running statement, and shares its snapshot."""
    cursor = reader.execute(QUERY)
    cursor.row_factory = lambda *_: READS["query"](reader)
    writer.execute("UPDATE notes SET content = CAST('other' AS BLOB)")
    assert cursor.fetchone() == b"newer"
    cursor.close()


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        writer = porthold.connect("bank", nodes.file, isolation_level=None, timeout=60)
        writer.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, content)")
        writer.execute("INSERT INTO notes (id) VALUES (1), (2), (3)")
        stale_reads = []
        for read_only, handle_name, read_name in itertools.product((False, True), HANDLES, READS):
            reader = porthold.connect("bank", nodes.file, read_only=read_only, timeout=60)
            if not run_case(writer, reader, handle_name, READS[read_name]):
                stale_reads.append((read_only, handle_name, read_name))
        check_query_of_row_factory(writer, reader)
        writer.execute("UPDATE notes SET content = CAST('newer' AS BLOB)")
        if not run_case(writer, reader, "raw cursor", READS["query"]):
            stale_reads.append("after row_factory")
    print(f"{stale_reads=}")
    return int(bool(stale_reads))


if __name__ == "__main__":
    sys.exit(main())
