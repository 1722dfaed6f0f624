# Closed writers, marked copies and detached runs

## What held

- After one and two marked restores, with a log node marked twice, down, paused or wiped: 15 SQLite opens by an alias took under 0.1 s each, and commits continued.
- An alias that opened beside a compute that had seen lost commits read the restored data in 4 of 4 runs, as a replica and as a primary.
- A running SQLite primary kept its role in 5 of 5 starts of the log together with a `primary` node.
- One run of `history_load.py` (`mixed`, seed 1) had no violation, and 11 scripts of these and related fixes passed.

## Leads

- The rebuild of an earlier release's id archive was only read. A kill or a full disk during it was not tried.
- No import was run of a resumed export that has a whole interval before a discontinuity.
- `is_short_of_space` trusts the file system's free space, which may not show a user's quota.
- A copy's leader might append to the log node of a restored original, if that has enough entries not to fail.
- A page node of a stopped copy might stop the original, as its primary does.
