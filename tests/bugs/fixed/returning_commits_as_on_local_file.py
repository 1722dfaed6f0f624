"""Behind an unfinished RETURNING or a writable blob, each write must commit when it would on a local file.

That is the promise of autocommit_returning=1. Without it, the RETURNING or the blob must be refused.
"""

import sqlite3

from sqlite_support import connect_database, run_main, start_services

SCHEMA = """
    CREATE TABLE orders (id);
    CREATE TABLE receipts AS SELECT zeroblob(4) AS image;
    CREATE VIRTUAL TABLE notes USING fts5(text)"""
STATE_QUERY = """
    SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM notes('paid')),
        (SELECT count(*) FROM notes_config WHERE k = 'automerge')"""
SHADOW_TABLE_WRITE = "REPLACE INTO 'main'.'notes_config' VALUES ('automerge', 8)"


def open_returning(writer):
    return writer.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")


def open_blob(writer):
    return writer.blobopen("receipts", "image", 1)


def write_shadow_table(writer):
    writer.create_function("write_setting", 0, lambda: writer.execute(SHADOW_TABLE_WRITE).rowcount)
    cursor = writer.execute("INSERT INTO notes VALUES ('paid') RETURNING 1")
    yield writer.execute("SELECT write_setting()").fetchone()
    yield cursor.close()


def finish_behind_cursor(writer, sql):
    cursor = open_returning(writer)
    later_cursor = writer.execute(sql)
    yield cursor.fetchall()
    yield later_cursor.close()


def write_behind_cursor(writer, open_cursor, rolls_back):
    cursor = open_cursor(writer)
    yield writer.execute("INSERT INTO orders VALUES (3)").rowcount
    if rolls_back:
        writer.execute("BEGIN")
        yield writer.rollback()
    yield cursor.close()


def close_before_cursor(writer):
    cursor = open_returning(writer)
    yield writer.close()
    del cursor
    yield None


def list_sequences(writer):
    """Each sequence yields the result of a call, after which another connection reads."""
    yield write_shadow_table(writer)
    for sql in ["EXPLAIN DELETE FROM orders", "PRAGMA temp.journal_mode"]:
        yield finish_behind_cursor(writer, sql)
    for open_cursor in [open_returning, open_blob]:
        for rolls_back in [False, True]:
            yield write_behind_cursor(writer, open_cursor, rolls_back)
    yield close_before_cursor(writer)


def record_history(writer, reader):
    writer.executescript(SCHEMA)
    return [
        (result, reader.execute(STATE_QUERY).fetchall())
        for sequence in list_sequences(writer)
        for result in sequence
    ]


def main():
    with start_services() as nodes:
        local_writer = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        expected = record_history(local_writer, sqlite3.connect(f"{nodes.directory}/local.db"))
        default_connection = connect_database(nodes.file)
        writer = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        actual = record_history(writer, default_connection)
        for sequence in list_sequences(default_connection):
            try:
                result = next(sequence)
            except sqlite3.OperationalError as error:
                assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
            else:
                raise AssertionError(f"{sequence.__name__} was not refused, and has {result=}")
        assert default_connection.execute(STATE_QUERY).fetchall() == actual[-1][1]
    print(f"expected: {expected}\nactual: {actual}")
    return int(actual != expected)


run_main(main)
