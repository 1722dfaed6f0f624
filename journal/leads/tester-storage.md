# The storage fixes' tester

The subject was the fixes to the page service, the log, the cache and embedding, from `09ad6db` to `681a4c8`. The finds are
[the reserve's filter](../bugs/page-service/filter-exceeds-collection-reserve.md), [a transient read error](../bugs/log-service/transient-manifest-error-stops-log.md),
[an old cluster file](../bugs/sqlite/old-file-misses-open-compute.md) and [gaps at the limit](../bugs/restores/gap-at-limit-repeats-lsns.md).

## What held, on real processes

| Test | Result |
|---|---|
| Page disks of 110 to 400 MiB with pins, discards, kills, pauses, and wiped, old or damaged disks | Both copies caught up in 77 of 77 rounds, with 23 rebuilds and 105 commits of 57 MB. 35,200 uncached page reads matched a model |
| A pin with hot pages scattered among cold ones | Freed in 3 of 3 runs |
| A log disk copied while it caught up, marked twice, and 471 ids resent before and after a restart | Each ran once in 9 restores, 6 of them from `c5f2325`. In 3, the mark rewrote id files |
| An upgrade from `c5f2325` with 6.5 million ids, and 5 imports: at a pin, at an unpinned LSN, at the end, of an old backup, and of an imported cluster | None of 14 ids ran twice, and a new UUIDv7 committed each time |
| A stalled log disk and a lagging node, beside a wiped, old, unreadable or intact disk | Ready only with the intact one. All 48 commits survived in each |
| Copied log disks while a page node is down | None or one starts. Two wait, also after `SIGKILL` and `SIGTERM`, until `skip-page-nodes` |
| `history_load.py`, 40 s: `log` twice and `pages` once | No violation |

## Leads

- Seen once: a backup at a pin from 0.3.0 gave `EXPIRED` to a UUIDv7 from 2 s after the pin. That version had dropped the id files without recording the pin's age.
- Seen once: near 2^53 a default gap no longer covers the observations, and `MIN` with a lost token times out.
- The estimate of the folded size has a sampling error that may exceed its margin if hot and cold pages alternate.
- A source whose disk stalls in `verify_export` sends heartbeats without end, so a rebuild may never try a third copy.
- The estimate reads runs, so a read error can now fail a flush.
- If a cluster has moved and a restored copy takes all of its old addresses, a connected SQLite process may take the copy's file for its own.
- The random rounds logged no rebuild that needed a verified source. The cache's `skip_to` and `b4a1faa` were only read. The marker's sync had no test of power loss or latency.
