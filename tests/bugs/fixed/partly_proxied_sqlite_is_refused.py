"""A SQLite process cannot open an unrestored database through the only log node that it reaches.

Its cluster file has the address of log-0, and proxies that are down for the others. With --control, it
has an alias for log-0 too.
"""

import sqlite3
from pathlib import Path

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        # Nothing listens on 127.0.0.2.
        hosts = {"log-1": "127.0.0.2", "log-2": "127.0.0.2"}
        if IS_CONTROL:
            hosts["log-0"] = "localhost"
        text = Path(nodes.file).read_text()
        for name, host in hosts.items():
            text = text.replace(nodes.nodes[name]["address"], f"{host}:{nodes.ports[name]}")
        path = Path(nodes.directory, "proxied.toml")
        path.write_text(text)
        try:
            connection = connect_database(str(path), "timeout_ms=15000")
            result = connection.execute("SELECT count(*) FROM sqlite_schema").fetchall()
        except sqlite3.Error as error:
            result = str(error)
    print(f"expected: [(0,)]; actual: {result}")
    return int(result != [(0,)])


run_main(main)
