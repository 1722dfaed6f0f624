"""An incremental blob write outside a transaction commits in sqlite3_blob_close, whose result Python ignores.

--control: no other process takes over.
"""

import sqlite3

import support
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}"
        connection = connect_database(nodes.file, isolation_level="")
        connection.execute("CREATE TABLE receipts (id INTEGER PRIMARY KEY, body BLOB)")
        connection.execute("INSERT INTO receipts VALUES (1, zeroblob(4))")
        connection.commit()
        other = None
        try:
            with connection.blobopen("receipts", "body", 1) as blob:
                blob.write(b"pa")
                other = support.start_sqlite_process(
                    uri + ("" if IS_CONTROL else "&role=primary&takeover=1")
                )
                assert support.execute_in_process(other, "SELECT 1") == "[(1,)]"
                blob.write(b"id")
            connection.commit()
            token = connection.execute("SELECT porthold_token()").fetchone()[0]
            connection.execute("SELECT count(*) FROM receipts").fetchall()
        except sqlite3.Error as error:
            print(f"expected: the write is stored or an error is raised; actual: {error}")
            return 0
        finally:
            if other:
                other.kill()
        reader = connect_database(nodes.file, "role=replica&consistency=latest")
        body = reader.execute("SELECT body FROM receipts").fetchone()[0]
    print(f"expected: b'paid', since no call failed (token={token}); actual: {body}")
    return int(body != b"paid")


run_main(main)
