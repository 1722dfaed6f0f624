"""After a schema change, porthold_execute compiles a script against the queue's older schema.

--control: the queue starts after the schema change.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

# The schema change, and a script that is valid only after it.
CASES = [
    ("ALTER TABLE ledger ADD COLUMN note", "INSERT INTO ledger VALUES (2, 10, 'note')"),
    ("ALTER TABLE ledger DROP COLUMN amount", "INSERT INTO ledger VALUES (2)"),
    (
        "CREATE UNIQUE INDEX ledger_key ON ledger (key)",
        "INSERT INTO ledger (key, amount) VALUES (2, 10) ON CONFLICT (key) DO NOTHING",
    ),
]


def main():
    errors = []
    with start_services() as nodes:
        for change, script in CASES:
            connection = connect_database(nodes.file)
            connection.executescript(
                "DROP TABLE IF EXISTS ledger; CREATE TABLE ledger (key, amount)"
            )
            if not IS_CONTROL:
                connection.execute(
                    "SELECT porthold_execute(?)", ["INSERT INTO ledger VALUES (1, 10)"]
                ).fetchall()
            connection.execute(change)
            connection.executescript(f"BEGIN; {script}; ROLLBACK")
            for attempt in range(5):
                try:
                    connection.execute("SELECT porthold_execute(?)", [script]).fetchall()
                except sqlite3.Error as error:
                    errors.append(str(error))
                    print(f"after {change!r}, attempt={attempt}: {error}")
            connection.close()
    print(f"expected: 0 of 15 calls fail, as between BEGIN and COMMIT; actual: {len(errors)} fail")
    return int(bool(errors))


run_main(main)
