"""A process with an unmarked copy's cluster file deletes the original's rows, while the original runs 0.5.0.

ORIGINAL=released (default): the original runs 0.5.0. ORIGINAL=upgraded: the new binary, unfinalized, which passes.
--control: the original is upgraded and finalized. OLD_PORTHOLD_BIN is the binary of 0.5.0.
"""
import os
import shutil
import sqlite3
from pathlib import Path
import cluster
from cluster import Cluster
from restore_support import start_cluster
from sqlite_support import IS_CONTROL, connect_database, run_main
from support import kill_nodes

def main():
    new_binary, cluster.BINARY = cluster.BINARY, os.environ["OLD_PORTHOLD_BIN"]
    with Cluster("--replicas", 0).create() as original, Cluster("--replicas", 0) as copy:
        connection = connect_database(original.file, "node=primary&role=primary")
        connection.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (100)")
        kill_nodes(original, original.nodes)
        for name in copy.nodes:
            shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
        path = Path(copy.file)
        path.write_text(path.read_text().replace(copy.config["database"], original.config["database"]))
        if IS_CONTROL or os.environ.get("ORIGINAL", "released") == "upgraded":
            cluster.BINARY = new_binary
        start_cluster(original, original.nodes)
        if IS_CONTROL:
            original.check_command("finalize")
        try:
            connect_database(copy.file, "node=primary&role=primary&timeout_ms=1500").execute("DELETE FROM accounts")
        except sqlite3.Error:
            pass
        rows = connection.execute("SELECT * FROM accounts").fetchall()
    print(f"expected: rows=[(100,)] in the original; actual: {rows=}")
    return int(rows != [(100,)])

run_main(main)
