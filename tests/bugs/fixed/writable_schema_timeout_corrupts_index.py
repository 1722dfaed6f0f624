"""Under `PRAGMA writable_schema=ON`, a timed-out read lets no later commit corrupt an index (B4, SQ1).

SQLite would ignore the error of the schema load, and keep the part that it has read. Inserts would then
skip the indexes of the rest. `--control` does not pause the page nodes.
"""

# cores: 2
import contextlib
import sqlite3

import cluster
import sqlite_support


def main():
    options = ("--replicas", 0, "--set", "prewarm=false", "--set", "readahead=false")
    with cluster.Cluster(*options).create() as nodes:
        parameters = "node=primary&role=primary"
        other = sqlite_support.connect_database(nodes.file, parameters)
        other.executescript("PRAGMA page_size = 8192; CREATE TABLE payments (reference)")
        for index in range(4):
            other.execute(f"CREATE VIEW view_{index} AS SELECT '{'x' * 5000}'")
        other.execute("CREATE UNIQUE INDEX references_index ON payments (reference)")
        other.execute("INSERT INTO payments VALUES ('first')")
        sql = "SELECT pageno FROM dbstat WHERE name = 'sqlite_schema' AND pagetype = 'leaf'"
        (first_leaf,) = other.execute(sql).fetchall()[0]
        nodes.kill_node("primary")
        nodes.start_node("primary", "--cold")
        assert cluster.wait_until(nodes.find_primary, 30) is not None
        nodes.connect("primary").check_call("PAGE.READ", first_leaf, 0, 8)
        connection = sqlite_support.connect_database(nodes.file, f"{parameters}&timeout_ms=500")
        connection.execute("PRAGMA writable_schema = ON")
        with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else nodes.pages):
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute("SELECT * FROM payments").fetchall()
        connection.execute("PRAGMA writable_schema = OFF")
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute("INSERT INTO payments VALUES ('first')")
        rows = other.execute("PRAGMA integrity_check").fetchall()
        print(f"integrity_check: {rows}")
        return int(rows != [("ok",)])


sqlite_support.run_main(main)
