# One outcome for each id, for a day

## The problems

1. A conflict left no trace. A first attempt that was delayed behind a miss committed after its resend had been told `CONFLICT`.
2. The table held 4 million ids, which is 35 s on a fast primary. A later resend without `SINCE` ran again. The examples took a
   fresh `SINCE` on every call, which is the same as none.

## Conflicts

A conflict is now a commit record with no changes and the index of the failed operation: 45 bytes. It goes through the same
table, files and failover as a success. It used to cost a ReadIndex round, to show that the primary was not deposed. The append
fences it, so that round is gone. A separate record kind would have broken every `match` on `Record` in embedders' code.

## Ids with an age

| Rule for "too old" | Verdict |
|---|---|
| Older than the commit time of the oldest remembered id | Needs the client's and every primary's clock to agree. Skew runs an id twice |
| No newer than the newest forgotten id | **Chosen.** If the id had run and were forgotten, the watermark would be at least its time. No clock is involved |

The clock only guards availability: one id from the future, once forgotten, would expire everybody's. Ids over 10 s ahead are
refused. Treating them as undated was tried on paper. Such an id becomes dated as time passes, so every dated id would have to
search the archive too. [A later entry](client-lsns-and-id-clocks.md) chose that after all.

Only hyphenated UUIDv7 text counts. One in 64 random 16-byte or 32-digit ids has the version bits, and any 26-digit order
number is a valid ULID from the past. Both would be refused as expired on their first attempt.

The watermark is in seconds, so an entry grows from 32 to 40 bytes, not 44. A table must therefore hold more than a second of
ids. SQLite's holds 1,024, and it never resends, so it uses `Transaction::without_resend`.

## Undated ids

A day at the default budget is 107 million entries. Computes may lose everything, so they live on the log nodes.

| Design | Why not |
|---|---|
| A hash table in the database's own pages | A fetch for every commit, blind writes included, and every replica replays the changes |
| An index on the primary's disk | Embedded computes have no disk, and a takeover would first copy gigabytes |
| Sorted files on the log, Bloom filters on the primary | No round trip for most commits, but a takeover loads up to 300 MB first |
| The id files as they are, with a hash table in the log nodes' memory | 6 to 8 bytes an id, against 3 |
| An embedded LSM library | Its compactions share the disk with the log's syncs, and its files cannot be verified and copied as the snapshot needs |
| Sorted files and filters on the log; the primary asks | **Chosen.** A takeover loads nothing more. The search is batched and runs beside the commit's fetches |

The primary asks only once an undated id has reached the middle of its table, so a small database never pays. The search
states the LSN that it covered. If the table has forgotten past that by the time the commit is evaluated, the commit gets
`OVERLOADED`. Starting at the middle leaves 2 million commits of slack for that.

The old snapshot sent all id files as one packet, in memory. With gigabytes that fails, and a slow copy never converges,
because the leader truncates past it. The receiver now pulls the files that it lacks, one at a time, so a second round is short.

## Tests on real processes

On 23d1ca3, both tests in `late_attempts.rs` got an LSN after `CONFLICT`. `tests/independent/forgotten_ids.py` resends after
4.32 million commits. There the undated id and the UUIDv7 ran twice, the refused payment ran, and `SINCE` gave `UNKNOWN`.

The script's commits are pipelined one-byte writes with undated ids, from 8 processes. These are thousands a second, in release builds,
run alternately on 32 AMD EPYC cores with a load average of 40 to 107 from other work. They show no more than the direction.

| Commits | With the search | 23d1ca3 |
|---|---|---|
| The first 1.92 million | 239, 196, 139 | 238, 224, 124 |
| The next 2.4 million, nearly all of which search the log | 165, 155, 91 | 334, 161, 162 |
