# Commit ids in backups

## Problem

On faf9f36, commit +100, export, import and resend gave a balance of 200, for each kind of id. The new database also
counted LSNs from 0 again. A resend must return its *original* LSN, but everything that stores outcomes (the log's
files, its archive, the primary's ring) assumes that an outcome's LSN is the position of its record.

## Where imported outcomes go

Only the last was built.

| Option | Why not |
|---|---|
| Commit each outcome again, with its original LSN in a new field | Entries grow from 40 to 48 bytes for everyone, in memory and in a third file version. The `SINCE` watermark would need the original LSN anyway |
| Put them all in the archive, and call the backup's LSN forgotten | A payment that was lost with the source, resent with its old `SINCE`, gets `EXPIRED` instead of running |
| Copy id files to each log node | It bypasses Raft. A wiped node that rebuilds from entries, and not from a snapshot, would silently lack them |
| A gap before each record, so that it lands on its old LSN | Millions of gaps, and the target's own first records are in the way |
| **Log records that carry batches of outcomes, which each node writes to files with the source's intervals** | Chosen. The log then looks like the source's, truncated at the backup's LSN |

So search, expiry, snapshots, the primary's watermarks and a second export needed no new rule. These did:

- A gap must not end a commit id file, or the files would already be past the imported intervals.
- A scan of the log that meets an imported record is refused, so ids are served only once they are all in files.
- A candidate of the new cluster has read "no ids through LSN 85", and then an outcome at 77 is imported. An empty table now reads from its start.

The watermarks need no fields. A batch that starts after the previous one ends says that the dated ids in between
were forgotten, as it already did for a primary. The archive's undated ids travel as batches with empty intervals,
sorted by LSN one file (80 MB) at a time, so an export resumes on another node by LSN although its files differ.

With `--at` more than about 1 million commits ago, the log may have dropped dated ids that a primary at that LSN still
knew. The backup then has a later watermark, and they get `EXPIRED`. Holding id files for a pin was not built.

## What the first version got wrong

977c0c9 appended the ids, promoted the primary and committed the pages through it, as before. A review found three faults.

| Fault | Fix in a2235ba |
|---|---|
| During the import of pages, or after its failure, `MIN` with an old token read a balance of 0, and a resend returned its old LSN. A partial import had been harmless only while old tokens meant nothing | The import appends the backup's records itself, so it knows its last LSN in advance, and first sets the horizon to it. Reads fail by the existing rule, and no primary starts below the horizon |
| A page that had returned to zeros is not in the backup, so `CHECKLSN 3 77` passed if the target's own log had passed 77 | Every LSN from 1 to an import's gap is `TOOOLD` |
| The importing machine's clock expired the ids of a version 1 backup. One hour behind, a UUIDv7 paid twice | The median of that clock and the log nodes' |

The first fix also keeps page records out of the id table. A full 3 TB is 3 million of them, which would have displaced
three quarters of the imported dated ids. The alternative, pages first and the gap last, leaves `LATEST` wrong.

## Transient errors

The `OVERLOADED` that aborted an export was the reply to its pin. A retry before starting would block backups while a
log disk is full, which is when one is needed. So the export starts without the pin, and asks again every 250 ms.
Without a pin it can fail with `TOOOLD`, but cannot be wrong. Raw imports used undated ids, which a full
`commit_id_budget` refuses for hours. They now send `SINCE`.

## Measurement

`tests/independent/backed_up_ids.py` on a2235ba, an optimized development build, on a 32-core AMD EPYC at a load average
of 38 to 47. faf9f36 wrote the 7.2 million ids, so the oldest were only in the archive. One run; all 42 checks passed.

| Step | Time | Backup |
|---|---|---|
| Export | 2.3 s | 288,321,921 bytes |
| Import, export | 19.1 s, 1.6 s | 288,322,022 |
| Import that, export | 16.5 s, 1.7 s | 288,322,086 |

Each node writes a file, an archive file and its manifest for each batch. That probably bounds the import, but was not
profiled. At this rate a full default budget of 107 million ids would take about 5 minutes, which was not run. With 3
million ids, before a2235ba, the commands' peak memory was 73 MiB for the export and 36 MiB for the import.

With faf9f36's binary in place of the built one, the process tests failed as expected: the resend returned LSN 224
instead of 137, and the export ended with `OVERLOADED`.
