"""A script through a node passes the rows of a lost commit to the application's replacement of NOCASE.

--control: the application's collation has a name of its own.
"""

from cluster import Cluster
from lost_commit_support import connect_writers, lose_commit, query_durable_rows, try_execute
from sqlite_support import IS_CONTROL, run_main

COLLATION = "UNICODE_NOCASE" if IS_CONTROL else "NOCASE"


def main() -> int:
    arguments = set()

    def compare_text(left: str, right: str) -> int:
        arguments.update([left, right])
        return (left.casefold() > right.casefold()) - (left.casefold() < right.casefold())

    with Cluster("--replicas", 1).create() as nodes:
        first, second = connect_writers(nodes, "CREATE TABLE users (name TEXT, visits); INSERT INTO users VALUES ('ann', 0)")
        second.create_collation(COLLATION, compare_text)
        with lose_commit(nodes, first, "INSERT INTO users VALUES ('lost', 0)"):
            script = f"UPDATE users SET visits = visits + 1 WHERE name = ''ANN'' COLLATE {COLLATION}"
            result = try_execute(second, f"SELECT porthold_execute('{script}')")
            assert isinstance(result, str), "the script succeeded while the log was paused"
        assert query_durable_rows(nodes, "SELECT name FROM users") == [("ann",)], "nothing was lost"
    print(f"expected: no argument 'lost'; actual: {arguments=}")
    return int("lost" in arguments)


run_main(main)
