"""A second restore that also rolls the cluster file back can continue below the first one's LSNs.

Both start from the same bytes, so there is no fix. A token of the lost history then times out instead of
getting `TOOOLD`. Each gap is random, so 14 restores all ascend with a probability of 1e-11. With
--control, the cluster file is kept.
"""

import os
import shutil
import sys

from restore_support import check_repeated_restores


def discard_state(nodes):
    if "--control" not in sys.argv:
        shutil.copy(f"{nodes.directory}/copy/cluster.toml", nodes.file)
    for path in nodes.list_shared_files():
        os.unlink(path)


check_repeated_restores(discard_state)
