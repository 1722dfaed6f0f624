"""Hundreds of RESP clients with bounded pools overload the primary's link, and retry as the examples do.

`support/storm_support.py` has the options.
"""

# cores: 8

from storm_support import check_storm

check_storm("resp")
