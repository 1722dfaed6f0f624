# The runbooks' tester

The subject was the procedures of `docs/guide/` and `docs/reference/commands.md`, at `5816b64`. Found:
[an import that fills the log's disks](../bugs/backups/import-times-out-before-truncation.md), [a page copy at a former address](../bugs/page-service/added-copy-at-old-address-is-unused.md) and
[a very short backup](../bugs/backups/short-backup-accepts-lost-token.md).

## What held, on real processes

| Case | Result |
|---|---|
| 63 exports with imports, 61 restores of disks, 84 raw imports, 112 replaced or moved nodes, 81 rolling restarts with changed settings or certificates, and 51 added or removed nodes, beside 532 kills, pauses, full disks and I/O errors | 135,729 reads and 161,797 resends matched a model of 138,765 commits. 9,364 reads with a lost token got `TOOOLD` |
| 131 first starts on directories of 0.1.0, 0.2.0 and 0.3.0, with a kill or an error at a random system call, or a full disk, and often a lost disk | Pages, a pin and ids matched, and the ids again after two log nodes were rebuilt |
| Clusters, backups and SQLite databases of each release, and one cluster through all three | All opened whole. After a version 1 backup, ids with an age got `EXPIRED` |
| 34 successive exports and imports of 5.8 million undated ids under faults, 14 of them starting from 0.3.0 | Every export had the exact count, and sampled resends got their LSN |
| A SQLite primary and replica through 27 moves, 7 rolling restarts and 10 backups, each with a fault | All 7,461 rows, once each |
| 460 random steps of `up`, `down`, `promote`, `fault`, `add-replica`, `remove-replica` and killed supervisors | The cluster served after each |
| A backup of 114,000 pages among about 225,000 discards, with a `fill_seed`, into three shards | 150,000 sampled pages matched, also from 0.3.0 |
| Interrupted `--create` and `import --dir`, a damaged copy, an undone, late or forgotten mark, new addresses for every node, and host names that change their address | Each recovered as documented |

At `eac3b15`, the older releases, the marks, 33 first starts, 23 restores, 8 imports and 21 replaced nodes held again.

## Leads

- Seen once: over a link of 5 Mbit/s, `import --raw` fails with `no commit succeeded in 60s`. Its 16 connections each have 15 s for 1 MiB.
- After `SIGKILL` or `SIGHUP`, `import --dir` leaves its staging directory. A repeat succeeds.
- Read only: disks of 0.1.0 and 0.2.0 have no start id. If a damaged copy is replaced with the leader's, `find_confirmed_lsn` counts that disk twice, and may confirm a replaced tail.
- Read only: relays and candidates at the former address of a moved compute may be dialed through its redirect too.
- Not run: power loss, and disks or links that are slow during an export.
