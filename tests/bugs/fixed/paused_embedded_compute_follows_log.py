"""A SQLite process must follow its log although every log node was replaced while it was paused.

With --control, each node keeps its address.
"""

import signal

from cluster import pause_process
from sqlite_support import connect_database, replace_node, run_main, start_services
from support import execute_in_process, start_sqlite_process


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE accounts (id)")
        primary.close()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&consistency=latest&timeout_ms=30000"
        with start_sqlite_process(uri) as process:
            assert execute_in_process(process, "SELECT count(*) FROM accounts") == "[(0,)]"
            pause_process(process)
            for name in nodes.logs:
                replace_node(nodes, name)
            connect_database(nodes.file).execute("INSERT INTO accounts VALUES (1)")
            process.send_signal(signal.SIGCONT)
            result = execute_in_process(process, "SELECT count(*) FROM accounts")
    print(f"expected: [(1,)]; actual: {result}")
    return int(result != "[(1,)]")


run_main(main)
