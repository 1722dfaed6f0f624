"""Hundreds of Rust clients overload the primary's link, and resend their open commits (invariant 14).

`support/storm_support.py` has the options.
"""

# cores: 8

from storm_support import check_storm

check_storm("library")
