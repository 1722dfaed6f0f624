"""A transaction whose error is caught commits nothing, in Python's own sqlite3 and in the shell (SQ1).

SQLite rolls back at a failed read. Python then sends its own `BEGIN` before the next write, and skips
`commit()` and `rollback()`. The shell runs the rest of its input in autocommit mode. `--control` does
not pause the page nodes.
"""

import contextlib
import os
import sqlite3
import subprocess

import cluster
import sqlite_support

PARAMETERS = "node=primary&role=primary&timeout_ms=3000"
SCHEMA = """CREATE TABLE accounts (id, balance); INSERT INTO accounts VALUES (1, 100), (2, 100);
CREATE TABLE notes AS SELECT zeroblob(100000) AS text"""
DEBIT = "UPDATE accounts SET balance = balance - 25 WHERE id = 1"
CREDIT = "UPDATE accounts SET balance = balance + 25 WHERE id = 2"
READ_NOTE = "SELECT length(hex(text)) FROM notes"


def run_and_catch(function, *arguments):
    """Returns whether the call has succeeded."""
    with contextlib.suppress(sqlite3.OperationalError):
        function(*arguments)
        return True
    return False


def read_blob(connection):
    with connection.blobopen("notes", "text", 1, readonly=True) as blob:
        blob.read()


def read_in_savepoint(connection):
    connection.execute("SAVEPOINT step")
    if not run_and_catch(connection.execute, READ_NOTE):
        connection.execute("ROLLBACK TO step")
    connection.execute("RELEASE step")


def get_balances(nodes):
    with contextlib.closing(sqlite_support.connect_database(nodes.file, PARAMETERS)) as connection:
        return [balance for (balance,) in connection.execute("SELECT balance FROM accounts")]


@contextlib.contextmanager
def fail_reads_of_notes(nodes):
    nodes.connect("primary").check_call("CACHE.CLEAR")
    get_balances(nodes)
    with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else nodes.pages):
        yield


def check_python(nodes, read_note, rolls_back):
    connection = sqlite_support.connect_database(nodes.file, PARAMETERS, isolation_level="")
    payer_balance = get_balances(nodes)[0]
    with fail_reads_of_notes(nodes):
        connection.execute(DEBIT)
        run_and_catch(read_note, connection)
    if rolls_back:
        connection.rollback()
        connection.execute(DEBIT)
    run_and_catch(connection.execute, CREDIT)
    is_committed = run_and_catch(connection.commit)
    balances = get_balances(nodes)
    print(f"{rolls_back=} {is_committed=} {balances=}")
    assert is_committed == (rolls_back or sqlite_support.IS_CONTROL)
    assert balances[0] == payer_balance - 25 * is_committed and sum(balances) == 200


def check_shell(nodes):
    library = os.path.join(os.path.dirname(cluster.BINARY), "libporthold_sqlite")
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&{PARAMETERS}"
    lines = [f".load {library}", f".open {uri}", "BEGIN;", f"{DEBIT};", f"{READ_NOTE};", f"{CREDIT};"]
    lines += ["COMMIT;", "SELECT 'total=' || sum(balance) FROM accounts;"]
    with fail_reads_of_notes(nodes):
        result = subprocess.run(["sqlite3"], input="\n".join(lines), text=True, capture_output=True)
    assert ("disk I/O error" in result.stderr) != sqlite_support.IS_CONTROL, result.stderr
    assert "total=200" in result.stdout, result.stdout


def main():
    options = ("--replicas", 0, "--set", "prewarm=false", "--set", "readahead=false")
    with cluster.Cluster(*options).create() as nodes:
        sqlite_support.connect_database(nodes.file, PARAMETERS).executescript(SCHEMA)
        check_python(nodes, lambda connection: connection.execute(READ_NOTE), rolls_back=False)
        check_python(nodes, lambda connection: connection.execute(READ_NOTE), rolls_back=True)
        check_python(nodes, read_blob, rolls_back=False)
        check_python(nodes, read_in_savepoint, rolls_back=False)
        check_shell(nodes)
    return 0


sqlite_support.run_main(main)
