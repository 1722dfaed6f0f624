# An independent check of the restore, clock and interrupt fixes

The fixes for the faults of faf9f36 added mechanisms: gaps, imported ids, running time. This check was written
by a model that wrote none of them. Its reproductions came first, from the fault list and the user docs alone.
Then each diff was read, and the cases beside it were tried.

Everything ran as `porthold node` processes on loopback, from release builds, on a 32-core VM with a load
average of up to 50. So no time here is a measurement. Clocks were stepped with libfaketime.
`python3 tests/independent/directed.py BINARY` keeps ten checks, and all ten fail on faf9f36. The other cases
were one-off scripts, many of which need an old binary.

## What was tried

| Fault | On faf9f36 | Also tried on the fix |
|---|---|---|
| SQLite interrupts | Open transactions | 4,951 scripts from 8 threads, under interrupts, progress handlers, authorizers and open cursors, each followed by a plain insert |
| Unissued LSNs | All commit | 2^63 - 1 and 2^64 - 1, the refused id again, a deposed primary |
| Restores | Lost LSNs are read, and the log fails | One copy twice, then rebuilds and failover. Ten restores in a row with 9 replicas, marks one at a time or repeated, short gaps and kills during the start. Disks of both releases. SQLite's `lsn=` and export, `explain` and `export --at` in a gap |
| Backups | Every id runs again | Eight imports in a chain with candidates and page lag. Export after each upgrade path, and at a pin 6 million commits old. A killed import, a log restart during one, reads during one, another shard count |
| Clocks | Pins and the archive are deleted, and correct ids expire | Steps of 25 hours either way on every node, with restarts, rebuilds of all log disks and an import |
| Ids | Both cases pay twice, and a conflict gives `TIMEOUT` | 23d1ca3, then faf9f36 with 5.4 million commits, then the fix, with the other letter case |
| SQLite writers | Old values, and replacement without `takeover=1` | The forwarding follower killed or terminated, with the writer running or stopped |
| Status, readiness | Two primaries, 93% hits on random pages, 503 with a shard down | An isolated replica while a shard is down. Stopped computes after an unmarked restore |
| Lineage | 303 MB to a page node for 159 MB of log, and a paused replica stops | The same 5,000 opens give 159 MB, and the replica recovers. Reads and exports 1,500 epochs back, under page lag |
| Mixed builds | A healthy-looking old primary, and silent hangs | Each role, with both releases, in both directions |
| Export | Aborts if a mock refuses its pin | A saturated page service, which did not abort faf9f36 either |

Killing a follower did not reproduce the replaced writer until the writer's cluster file named a closed port for
the leader: only then does a follower forward it.

## What it found

| Finding | Outcome |
|---|---|
| A killed import served zeros to `MIN` with an old token, and confirmed a resent payment that was not there | Fixed in a2235ba |
| Such a cluster then refused every read, but stayed ready | Fixed with this entry |
| `CHECKLSN 3 77` passed after an import. The target's own log reached past 77, and a page that had returned to zeros was not in the backup | Fixed in a2235ba |
| The importer's clock alone expired the ids of a version 1 backup. An hour behind, a resend paid twice | Fixed in a2235ba |
| Unmarked disks that went back from one restore to an earlier one acknowledged commits, although both page copies remembered more | Fixed in b00c6aa. The remainder is in `docs/reference/promises.md` |
| A primary's clock alone expired a pin of an old release, which has no running time | Fixed with this entry: the log leader's clock must agree. Deriving a TTL at the upgrade would trust one clock too |
| The `record` fuzz target would have re-encoded imported ids as a commit | Fixed with this entry |
| 10 of 1,645 interrupted Python calls raised SQLite's own `interrupted` after their commit | Documented. The interrupt arrives after the function has returned |
| A copy taken between `mark-restored` and the first start, and put back unmarked, repeats its LSNs: one `AT` gave 1001 and then 2 | Documented. That disk is identical to one that was just marked |

`CHECKLSN page 0` still passes after an import if the page was changed and then reverted. That follows from the code,
and was not run. The client read the same bytes, so the commit stays serializable.

## Existing tests

Every test that the fixes changed is as strict as before. Four now expect `UNKNOWN` for a conflict that is not yet
durable, and the simulation's checker lost its exception for that. The refusal of a future UUIDv7, the log's two
unit tests of wall-clock samples, and unreadiness while a shard is down each tested a rule that was replaced, and
each has a successor.

`tests/independent/run` and `fleet.py`, which now marks its restore, pass on a7eba4f. A `fleet.py` run of 60 s
instead of 120 s had no violation, but failed because no page copy had to rebuild.

## Fuzzing

Ten minutes each on one core, with no failure.

| Target | Commit | Runs |
|---|---|---|
| `page_set` | 3cf6739 | 9.6 million |
| `relay_message` | 3cf6739, e396dfe | 13.2 million, 11.5 million |
| `record`, with its fix | e396dfe | 18.8 million |
| `log_file` | e396dfe | 5.6 million |
| `run_file` | e396dfe | 6.5 million |
| `file_header` | e396dfe | 40.0 million |
| `request` | e396dfe | 1.1 million |
