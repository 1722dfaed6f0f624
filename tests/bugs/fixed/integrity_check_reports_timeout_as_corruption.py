"""Integrity checks report no corruption of an intact database while the page nodes are paused (B4).

SQLite's pragmas turn a failed read into a row, and FTS4's check turns it into `SQLITE_CORRUPT_VTAB`.
`--control` does not pause the page nodes.
"""

# cores: 2
import sqlite3

import cluster
import sqlite_support

SCHEMA = """PRAGMA page_size = 8192;
CREATE VIRTUAL TABLE notes USING fts4(text);
INSERT INTO notes WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2000)
SELECT 'paid in full' FROM ids;"""
CHECKS = ("PRAGMA integrity_check(1)", "PRAGMA quick_check(1)", "INSERT INTO notes (notes) VALUES ('integrity-check')")


def run_check(connection, sql):
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname


def is_right(result):
    return result in ([], [("ok",)]) or str(result).startswith("SQLITE_IOERR")


def main():
    options = ("--replicas", 0, "--set", "prewarm=false", "--set", "readahead=false")
    with cluster.Cluster(*options).create() as nodes:
        parameters = "node=primary&role=primary"
        connection = sqlite_support.connect_database(nodes.file, parameters)
        connection.executescript(SCHEMA)
        sql = "SELECT pageno FROM dbstat WHERE name = 'notes_content' AND pagetype = 'leaf'"
        (uncached_page,) = connection.execute(sql).fetchall()[1]
        (page_count,) = connection.execute("PRAGMA page_count").fetchone()
        connection.close()
        nodes.kill_node("primary")
        nodes.start_node("primary", "--cold")
        assert cluster.wait_until(nodes.find_primary, 30) is not None
        for page in set(range(page_count + 1)) - {uncached_page}:
            nodes.connect("primary").check_call("PAGE.READ", page, 0, 8)
        with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else nodes.pages):
            connection = sqlite_support.connect_database(nodes.file, f"{parameters}&timeout_ms=500")
            results = [run_check(connection, sql) for sql in CHECKS]
        print(results)
        return int(not all(map(is_right, results)))


sqlite_support.run_main(main)
