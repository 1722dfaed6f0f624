"""The cold primary of a stopped marked copy commits to its original, which was never restored.

The copy runs at an alias of the address of the original's stopped log-0. Then it stops, that node
returns, and its primary starts again. With --control, the copy uses that address without an alias.
"""

import os
from pathlib import Path

from restore_support import check_cold_primary_of_copy, start_cluster
from sqlite_support import IS_CONTROL
from support import mark_restored


def start_copy(original, copy):
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    host = "127.0.0.1" if IS_CONTROL else "localhost"
    text = text.replace(copy.nodes["log-0"]["address"], f"{host}:{original.ports['log-0']}")
    text = text.replace(copy.nodes["page-0"]["address"], original.nodes["page-0"]["address"])
    Path(copy.file).write_text(text)
    mark_restored(copy)
    start_cluster(copy, copy.nodes)


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
check_cold_primary_of_copy(start_copy)
