"""neondatabase/neon 1403: docs/reference/resources.md says that the log is kept until two copies of every shard hold it."""

from cluster import Cluster, wait_until
from support import exit_with_result, write_random_pages

OPTIONS = ("--replicas", 0, "--copies", 3, "--retention", "2s", "--set", "log_retention=2s")

with Cluster(*OPTIONS, is_supervised=True) as nodes:
    nodes.check_command("fault", "kill", "page-2")
    end_lsn = write_random_pages(nodes, 25600)

    def is_truncated():
        return nodes.get_metrics("log-0").get("log_start_lsn", 0) > 0

    def is_recovered():
        return is_truncated() and nodes.get_states()["page-2"] == "running"

    passed = wait_until(is_truncated, 30) is not None
    nodes.check_command("fault", "start", "page-2")
    has_recovered = wait_until(is_recovered, 30) is not None
exit_with_result(
    passed and has_recovered,
    f"end_lsn={end_lsn}: truncated with 2 of 3 copies up={passed}; with the third back={has_recovered}",
)
