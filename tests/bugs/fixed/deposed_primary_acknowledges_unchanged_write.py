"""A replaced embedded primary with `consistency=session` acknowledges an UPDATE that never takes effect.

Its old row already has the new value, so SQLite changes no page, and the commit does not ask the log.

--control: the URI has no `consistency`.
"""

# cores: 2
import signal

import cluster
import support
from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services


def main() -> int:
    with start_services() as nodes:
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&timeout_ms=1500"
        old = support.start_sqlite_process(uri + ("" if IS_CONTROL else "&consistency=session"))
        for sql in ["CREATE TABLE cards (state)", "INSERT INTO cards VALUES ('blocked')"]:
            assert support.execute_in_process(old, sql) == "[]"
        cluster.pause_process(old)
        new = connect_database(nodes.file, "role=primary&takeover=1")
        new.execute("UPDATE cards SET state = 'active'")
        # The old primary is cut off before it can read the log's messages.
        with pause_nodes(nodes, nodes.logs):
            print("UPDATE cards SET state = 'blocked'", file=old.stdin, flush=True)
            old.send_signal(signal.SIGCONT)
            reply = old.stdout.readline().strip()
        state = connect_database(nodes.file, "consistency=latest").execute("SELECT state FROM cards").fetchone()[0]
    print(f"expected: an error, or state='blocked'; actual: {reply=} {state=}")
    return int(reply == "[]" and state != "blocked")


run_main(main)
