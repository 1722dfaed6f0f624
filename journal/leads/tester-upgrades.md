# The upgrades' tester

The subject was `5fb3fb9`, `3df4e64`, `72d3a91`, `771480f`, `ce456a9`, and upgrades from builds of 0.1.0, 0.2.0 and 0.3.0. Found:
[a copy at a log node's address](../bugs/restores/copy-at-log-address-serves-original.md), [an alias after a restore](../bugs/sqlite/restore-hides-alias.md),
[a partial transaction](../bugs/restores/restored-cache-shows-partial-transaction.md), [an old id with `SINCE`](../bugs/commit-ids/upgraded-since-id-runs-again.md) and
[a backup at an old pin](../bugs/backups/upgraded-pin-backup-expires-later-id.md).

## What held, on real processes

Each case ran once. The model had 300 pages (40 in the small cases), pins, every operation, and ten kinds of id.

| Case | Result |
|---|---|
| Each release: upgrade, rebuild of every node, marked restore of its old disks, import of its backup, and a second export and import | Pages, pins and up to 1,100 ids matched. After a version 1 backup, ids with an age got `EXPIRED` |
| The same through all three releases with 6.9 million commits, and from 0.3.0 with a `fill_seed` and 8.5 million | No id ran twice. The first run reached its time limit before the check of the 0.4.0 backup |
| `SIGKILL` under load, then 5 killed starts of the new build, twice for each release | 36,500 ids ran exactly once, and acknowledged ones kept their LSN |
| A pending mark, a marked restore, and imports, all made by 0.3.0 | Matched, and lost tokens got `TOOOLD` |
| A rolling upgrade, downgrade and upgrade, and `up` after `down` by either build, for each release | Matched |
| SQLite databases of each release, empty and of 100 MB, upgraded and imported | The same sums, and `integrity_check` passed after more writes |
| A version 1 backup with an id 9 s ahead, from both releases | `EXPIRED` |
| An old pin of 45 s, with the primary's or the log's clock a day ahead, all clocks ahead later, or by way of 0.3.0 | Removed after 49 to 54 s |
| 200 scattered forgotten times and 6.5 million commits, exported at a pin and across 4 kills of the log, then imported twice | None ran twice, and new ids committed |
| One or two copied log disks, current or old, with a log node and a page copy down | One current copy served. The other four cases waited, and lost nothing |
| `--create` on a lost page disk, and on a log directory whose listing gives `EIO` | The first rebuilt and served nothing before that. The second was refused |

## Leads

- With the log's clock a day slow at the first start, an old pin of 45 s still existed after 100 s. `72d3a91` lists that cost.
- Read only: `skip_to` at or below the visible LSN returns without its documented panic if unpublished changes are applied, and keeps them.
- Read only: a miss that joined another's load retries after a diverged `skip_to`, so its batch may mix two histories.
- Read only: two copies marked with the same `--above` have equal gaps, and `follow_addresses` may follow a copy's page nodes if only the log has an alias.
- Not run: upgrades with TLS, power loss, and a full disk during the upgrade.
