"""After one timed-out read, a connection's R-tree still finds its rows and stores its inserts (B2, B4, SQ6).

An R-tree reads `sqlite_stat1` when a connection first uses it. If the table has an auxiliary column,
SQLite's `rtreeSqlInit` overwrites that read's error and leaves its statements NULL, so the table must be
connected again. `--control` does not pause the page nodes.
"""

# cores: 2
import contextlib
import sqlite3

import cluster
import sqlite_support

SCHEMA = """PRAGMA page_size = 8192;
CREATE VIRTUAL TABLE shops USING rtree(id, low, high, +name);
INSERT INTO shops VALUES (1, 10, 20, 'first');
ANALYZE;"""
LOOKUP = "SELECT id FROM shops WHERE id = 1"


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        parameters = "node=primary&role=primary"
        other = sqlite_support.connect_database(nodes.file, parameters)
        other.executescript(SCHEMA)
        connection = sqlite_support.connect_database(nodes.file, f"{parameters}&timeout_ms=1000")
        connection.execute("SELECT count(*) FROM sqlite_schema").fetchall()
        # Any commit of another connection empties SQLite's own cache.
        other.execute("PRAGMA user_version = 1")
        # The node's cache gets the R-tree's root, and lacks the page of `sqlite_stat1`.
        nodes.kill_node("primary")
        nodes.start_node("primary", "--cold")
        assert nodes.wait_ready(30) is not None
        connection.execute("SELECT * FROM shops_node").fetchall()
        paused_names = [] if sqlite_support.IS_CONTROL else nodes.pages
        with sqlite_support.pause_nodes(nodes, paused_names):
            with contextlib.suppress(sqlite3.OperationalError):
                print("during the pause:", connection.execute(LOOKUP).fetchall())
        reason = connection.execute("SELECT porthold_last_error()").fetchone()[0]
        assert sqlite_support.IS_CONTROL or "TIMEOUT" in (reason or ""), f"no read failed: {reason=}"
        rows = connection.execute(LOOKUP).fetchall()
        changes = connection.execute("INSERT INTO shops VALUES (2, 30, 40, 'second')").rowcount
        ids = other.execute("SELECT id FROM shops").fetchall()
        print(f"after the pause: lookup {rows=}, INSERT {changes=}, another connection sees {ids=}")
        return int(rows != [(1,)] or ids != [(1,), (2,)])


sqlite_support.run_main(main)
