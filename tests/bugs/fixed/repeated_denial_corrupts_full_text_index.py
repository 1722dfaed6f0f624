"""A row commits that its FTS4 index lacks, if the table's own query fails with the previous statement's message.

The authorizer denies SQL functions. The application's own `max()` is denied, and then a cached SAVEPOINT flushes the
pending terms. `--control` has `min()` in the application's query, so that the messages differ.
"""

import sqlite3

import cluster
import sqlite_support


def authorize_action(action, *_):
    return sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_FUNCTION else sqlite3.SQLITE_OK


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        def connect():
            return sqlite_support.connect_database(nodes.file, "node=primary&role=primary")

        connect().execute("CREATE VIRTUAL TABLE notes USING fts4(text)")
        connection = connect()
        connection.set_authorizer(authorize_action)
        query = f"SELECT {'min' if sqlite_support.IS_CONTROL else 'max'}(rowid) FROM notes"
        connection.execute("SELECT * FROM notes").fetchall()
        for sql in ["BEGIN", "SAVEPOINT first", "RELEASE first", "INSERT INTO notes VALUES ('paid')", query, "SAVEPOINT first", "COMMIT"]:
            try:
                connection.execute(sql).fetchall()
            except sqlite3.Error as error:
                print(f"{sql=} {error=}")
        connection = connect()
        (row_count,) = connection.execute("SELECT count(*) FROM notes").fetchone()
        (match_count,) = connection.execute("SELECT count(*) FROM notes WHERE text MATCH 'paid'").fetchone()
    print(f"expected: equal counts; actual: {row_count=} {match_count=}")
    return int(row_count != match_count)


sqlite_support.run_main(main)
