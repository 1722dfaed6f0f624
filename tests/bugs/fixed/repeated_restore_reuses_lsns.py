"""A second restore of one copy can continue below the first one's LSNs, and so issue them again.

A token of the lost history then times out instead of getting `TOOOLD`. Each gap is random, so 14
restores all ascend with a probability of 1e-11. With --control, the restart records are kept.
"""

import os
import sys

from restore_support import check_repeated_restores


def discard_state(nodes):
    if "--control" not in sys.argv:
        for path in nodes.list_shared_files():
            os.unlink(path)


check_repeated_restores(discard_state)
