# The tester of archives

The subject was the operator's tools, `72180b4`, `57899a2`, and upgrades from builds of 0.1.0, 0.2.0 and 0.3.0. Found:
[a damaged disk from before a restore](../bugs/restores/damaged-old-disk-confirms-lost-commit.md), [a disk from an earlier restore](../bugs/restores/earlier-restore-disk-stops-log.md) and
[a restore just after a rebuild](../bugs/page-service/restore-after-rebuild-refuses-pin.md).

## What held, on real processes

The model had 130 pages, pins, conflicts and five kinds of id (0.1.0: three, and no conflicts).

| Case | Result |
|---|---|
| Each release, once after `SIGTERM`, and once with TLS after `SIGKILL`: upgrade, rebuild of every log and page node, and imports of its backup and of a new one | In each of the 6 runs, all 900 old ids, both pins and 2,340 page reads matched. After a version 1 backup, ids with an age got `EXPIRED`, and undated ones were not resent |
| One database through all three releases, 6 killed starts of the new build, and 5.4 million later commits | 6 pins and 6,240 page reads matched. Of 7,500 resends, 1,253 forgotten UUIDv7 ids got `EXPIRED`, and the others their outcome |
| 42 restores of disks copied at different times under load, 37 exports and imports, and 202 kills, moves, wipes, damaged files and I/O errors | 88,140 page reads had the right bytes, and no commit ran twice in 47,206 resends. One pin was refused, as above |
| Log nodes on an accelerated monotonic clock, with two rebuilds and 5.3 million commits | Undated and `SINCE` ids were kept at 23 hours. At 35 the archive was empty, undated ids ran as new, and the others got `EXPIRED` |
| 9,500 calls with the read-only token and boundary values, on the admin and service ports | No write was accepted, and no node failed |
| A change of authority, an expiry and a renewal, by rolling restarts under load | All 1,860 commits settled, and the pages matched |
| 20 exports and 15 runs of `mark-restored` with `EIO` or a file size limit | Each backup was whole or absent. Each restore matched, after a repeat of a failed mark |
| `wipe-disk` of a log and a page node, and then of a peer | The second wipe was refused |
| Traces of `init`, `up`, `export`, `import` and `mark-restored` | Every new data file and directory entry was synced, except `last-record` and an unfinished spare segment |

One conflict ran again after a restore or import. The model took a conflict's `lsn`, which is its record's start, for its end. The run after that correction had no mismatch.

## Leads

- A page node's `last-record` is not synced, so after a power loss its observation may be older than documented.
  A developer read the code, ran no power loss, and left it: the file matters only past the failure budget, where `docs/reference/promises.md` promises no detection of what no disk remembers. The runs' position is synced.
- With a disk from an earlier restore whose last term equals the current one, and no marks left, Raft may take different entries for equal. Not run.
- Read only: after an upgrade, the archive is rewritten before any old file is removed, which a low log disk may not have room for.
- Not run: power loss, and upgrades of SQLite databases.
