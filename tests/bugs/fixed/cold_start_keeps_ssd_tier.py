"""`--cold` must empty an SSD tier, also in `ssd_cache_directory`, and must keep its spent write budget.

`--control` leaves the tier in the node's own directory.
"""

import signal
import sys
import tempfile
from pathlib import Path

import support
from cluster import Cluster, wait_until

directory = tempfile.mkdtemp()
settings = ["--set", "ssd_cache_size=8MiB"]
if "--control" not in sys.argv:
    settings += ["--set", f"ssd_cache_directory={directory}"]
with Cluster("--replicas", 1, *settings).create() as nodes:

    def read_budgets():
        paths = [path for root in [directory, nodes.directory] for path in Path(root).rglob("replica-0.ssd.budget")]
        return [path.read_bytes() for path in paths]

    def load_page():
        nodes.try_call("replica-0", "PAGE.READ", next(pages), 0, 8)
        return nodes.get_metrics("replica-0")["ssd_pages"] > 0

    pages = iter(range(0, 1_000_000, 100))
    nodes.connect("primary").check_call("TXN.COMMIT", "first", "WRITE", 7, 0, "text")
    assert wait_until(load_page, 30) is not None, "the tier has no page"
    assert wait_until(lambda: any(read_budgets()), 30) is not None, "the tier saved no budget"
    nodes.kill_node("replica-0", signal.SIGTERM)
    nodes.start_node("replica-0", "--cold")
    assert wait_until(lambda: not nodes.list_unready(), 30) is not None, "replica-0 is not ready"
    assert wait_until(lambda: nodes.get_metrics("replica-0")["ssd_serving"], 30) is not None, "the tier does not serve"
    recovered_count = nodes.get_metrics("replica-0")["ssd_recovered_pages_total"]
    has_budget = any(read_budgets())
support.exit_with_result(recovered_count == 0 and has_budget, f"expected: no page, and a budget; actual: {recovered_count=} {has_budget=}")
