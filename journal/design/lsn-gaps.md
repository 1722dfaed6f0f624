# LSN gaps after a restore

## Problem

Random epoch ids ([history-proof.md](history-proof.md)) protect what Porthold's own processes hold. Clients hold bare LSNs, and a
restored log issued them again. On `faf9f36`, with a local cluster and no replica:

| Step | `faf9f36` | With `mark-restored` |
|---|---|---|
| Deposit 1000 on page 7, kill every node, copy the directories | LSN 77 | LSN 77 |
| Move 900 to page 8, and read page 8 `AT 177` | 900 | 900 |
| Copy the directories back, and commit twice to another page | LSNs 154 and 214 | From LSN 65,500,684,729,084 |
| Read page 7 `AT 177` | 1000, so the sum is 1900 | `TOOOLD` |
| Commit with `SINCE 177`, or with `CHECKLSN 7 177` | Both commit | `TOOOLD` |

## How the log skips LSNs

Only the chosen option was built. The others were rejected by reading the code, not by measurement.

| Option | Assessment |
|---|---|
| Put the history's id in each token | Breaks every client, since an LSN is a RESP integer |
| Keep the log dense, and add an offset in the client port | Embedded engines, SQLite, `page_lsn`, errors and backups show LSNs too, so each would need the translation |
| Write padding | A gap that covers a day at full rate is 0.9 TB |
| A new `Record::Gap`, anywhere in a batch | `LogBatch::end_lsn` would parse the whole batch, and every slice by LSN would too. A new variant also breaks embedders' `match` statements |
| **An epoch record with the gap's length, alone in its batch** | Chosen |

`end_lsn` costs one comparison more, and slicing by LSN stays a subtraction, because no position inside a one-record batch is a record
boundary. Only the three places that join batches changed: the log's entry table, the relay's buffer and the in-memory log.

An epoch brings three things that a plain gap would have had to add. It fences the old writer, whose appends below the new end would
otherwise be acknowledged as duplicates. Its random id contradicts every position of the lost history. And a relay's child already asks the
log itself when it meets an unknown epoch, so the list of gaps can travel in the `Lineage`, with no new field in `LogStatus` and no trait
method that a wrapper could forget to forward. That list is part of the checkpoint, and is never trimmed.

I expected the per-page index to need work, since a run has 32-bit offsets. It needed none: a run ends with the entry that passes its size
limit, so a large gap is always last in its run. The cache's last-written index was the reverse. It stays correct across a gap, but a bucket
with entries on both sides would pick an LSN unit of about 2^40 and keep it. So a compute crosses a gap with `skip_to`, which starts a new index.

## Starting once

A mark is on three disks, and the gap is one Raft entry. Clearing the marks after the commit would be three more writes, and a crash between
them looks like an operator who has marked only some disks. So a mark is never cleared. It has a random id, the gap lists the three ids, and a
mark is pending while the most up-to-date log lacks its id. `restore_starts_once_whichever_disks_have_its_entry_after_a_crash` starts all eight
combinations of disks with and without the entry.

Comparing the log's end with `--above` instead of ids fails when the three copies end at different LSNs, and `--above` lies between them.

A disk of the abandoned history can have a higher Raft term than the restored ones, and would then count as the most up-to-date log. A mark
therefore adds 2^32 to the term. Such a disk could still join as a follower with the lost outcomes in its id files, so it refuses to recover.
The rule also refuses a harmless disk from before the copy. Deleting it costs one rebuild.

## The default gap

It is uniform in [2^45, 2^46). At 30,000 commits a second of 360 bytes, the minimum covers 37 days of lost log, and at least 127 restores fit
below 2^53. Two restores of one copy, whose histories grow by `a` and `b` bytes, share an LSN with a probability of about `(a + b) / 2^45`:
0.2% for an hour each at that rate, and 5% for a day each. A history that lives long enough reaches the other one whenever it started lower.
A wider range lowers these figures and the number of restores alike, so the docs ask for `--above` on a second restore.

## What failed

The first version named `mark-restored` as the writer of the gap's epoch. The log's tests and 2,940 simulation seeds passed, and both process
tests failed with `READONLY primary=none`: a restarted compute becomes the primary only if it was the last writer. The epoch now keeps the
previous writer's name.

The relay's buffer measured its size by subtracting LSNs, so a large gap evicted everything before it. Children then read the log, which is
correct, so the simulation saw nothing. A test that counts the relayed bytes found it.

## Not done

`top` subtracts only the last gap, so it overstates the lag of a node that is behind two. The `lag` fault holds a page node fewer bytes behind
than requested until that much log follows the gap.
