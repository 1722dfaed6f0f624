"""The cold primary of a stopped marked copy must not commit to its original.

The copy used two of the original's log addresses, with no alias or proxy.
"""

import os
from pathlib import Path

from restore_support import check_cold_primary_of_copy, start_cluster
from support import mark_restored


def start_copy(original, copy):
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    for name in ["log-0", "log-1"]:
        text = text.replace(copy.nodes[name]["address"], original.nodes[name]["address"])
    text = text.replace(copy.nodes["page-0"]["address"], original.nodes["page-0"]["address"])
    Path(copy.file).write_text(text)
    mark_restored(copy)
    start_cluster(copy, copy.nodes)


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
check_cold_primary_of_copy(start_copy)
