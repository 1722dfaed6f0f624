# Ids that state their age, and a budget that evicts nothing

## The problems

1. Ids with `SINCE` used what undated ids left of `commit_id_budget`, and the oldest were evicted: after an hour at 30,000 commits a second.
   A resend with a newer `SINCE` [then paid twice](../bugs/commit-ids/evicted-since-id-runs-again.md).
2. A UUIDv7 was kept only in the primary's table of 4 million, so [after 133 s its outcome could not be learned](../bugs/commit-ids/forgotten-uuid-is-not-settled.md).

## No eviction

`SINCE` is a claim beside the id, and a resend can change it. So such an id is now an undated one, and the eviction and its counts are deleted.
That alone would stop a client without a good clock after an hour at full rate. It gets the id `since-lsn:LSN:SUFFIX`.

The primary runs such an id only if `LSN` is at most the log's end, so every record of the id is above `LSN`. If no outcome above `LSN` is forgotten,
an id that is not found never ran. This trusts nothing about the client: a wrong LSN can only cause `ERR`, `TOOOLD` or `EXPIRED`. After a restore, an id whose LSN is in the gap was
first sent in the lost history, and gets `TOOOLD`. One below the gap has its outcome, or lost it with its commit and runs once in the new history.

A shorter prefix, `lsn:`, is what a program that copies changes from another database might use already.

| Default budget | Verdict |
|---|---|
| 4 GiB, as before | 1,200 commits a second on any disk |
| A share of the disk's size | On a disk that is mostly full of other data, ids would use up the reserve, and then every commit is refused for up to a day |
| A quarter of the space that is free or holds ids | **Chosen.** It stays level as ids fill it. Three nodes on one disk take half of it. The cap of 128 GiB bounds the index at 11 GB |

The time until it is full comes from the last minute's rate, less the files that expire meanwhile. Without that subtraction, a level 60% would always be 16 hours from full.

## Sixteen minutes of dated ids

These options were compared by arithmetic, for 30 million ids. Only the last was built.

| Option | Why not |
|---|---|
| A larger table on the primary | 1.6 GB on every candidate, and a takeover loads 7.5 times as much |
| Put them in the archive of undated ids | Its merges write 240 bytes for each id, and every undated commit would probe their filters |
| Keep the recent files longer | No more writes, but they are in log order, so a search reads a whole file of 3 MB. A takeover reads the older ones for their times |
| Sorted files of their own, never merged once full | **Chosen.** 40 bytes of writes for each id, 1.2 GB of disk and 96 MB of filters. A search probes up to 460 filters, and is rare |

The primary searches only for an id that its table would refuse. It decides that before the commit is queued, from a copy of what the table has forgotten.
Searching after the refusal would be simpler, but a commit that then runs would lose its position in a pipeline. An id that becomes too old in between gets `OVERLOADED`.

The reply states what the log has dropped, so a search that finds nothing lets the id run. That also accepts
[a new UUIDv7 of a second that the primary has forgotten](../bugs/commit-ids/since-uuid-shares-forgotten-second.md).

The limit is a count, so no clock is involved, and a slower database keeps its ids longer. Since they never expire, they take at most half of the disk above its reserve.
Backups still carry the last 5 million outcomes. The 30 million would add 1 GB to each, for resends that must arrive after an import.

## The benchmark's ids

The coordinator resends the commits of a load machine that has failed, and generates their ids again from the seed. It cannot know which LSN that machine had put in an id.
So the load uses a UUIDv7 of the run's start, the scheduled time and the commit's number. Filler commits and imports use ids with an LSN.

## Measurements

Release builds ran on a 32-core Intel Xeon with a load average of 70 to 100 from other work. Six processes pipelined one-byte commits with UUIDv7 ids, as fast as they could.

`tests/bugs/run uuid_resend_after_many_commits`, one run:

| After | The resend of the first id |
|---|---|
| 27 million commits | Its LSN, in 1.6 ms |
| A promotion, which took 1.0 s | Its LSN, in 3.3 ms |
| A kill and restart of all three log nodes | Its LSN, in 1.8 s. A node verifies and indexes the files when it starts |
| 33 million commits | `EXPIRED`. The files held 1.21 GB, and a log node's peak resident size was under 490 MiB |

The same load for 6 million commits, four runs of each, alternately:

| | 0.4.0 | With dated ids |
|---|---|---|
| Each log node's CPU for a commit, us | 1.20 to 1.34 | 1.52 to 1.74 |
| The primary's, us | 4.96 to 5.34 | 5.08 to 6.00 |
| `porthold promote`, s | 0.66 to 0.86 | 0.74 to 0.87 |

The log's 0.3 us is 1% of a core at 30,000 commits a second, on its maintenance thread. The primary's ranges overlap, but it was higher in three of the four pairs, and that
was not resolved on a quiet machine. In a first version, every commit read the cache line with the forgotten LSN, which the sequencer writes for each batch: 5.36 to 6.28 us, against 5.08 to 6.09.
