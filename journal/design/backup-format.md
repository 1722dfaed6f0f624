# Backups of a sparse database

## Problem

A database has 390 million addressable pages, and usually few of them written. Reading them all is 3 TB: about
three hours at the 37,000 pages a second that an export reaches, for a database that may hold one page. With a
`fill_seed`, the unwritten pages do not even compress.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read every page through a compute | The cost above, and it evicts the hot set |
| Keep the log | It is truncated after two minutes |
| Copy the page nodes' run files | They hold history and not one LSN, are tied to the identity and the shard count, and would make the store's format a public one |
| **List the written pages, fetch each at the LSN, store its difference from an unwritten page** | Chosen |

- The listing is a stateless, paginated call, so a retry may go to the shard's other copy. It may name too many
  pages, such as those first written after the LSN. Their difference is empty, and they are dropped.
- Pages come through the ordinary fetch path at prefetch priority, so they are verified as any fetch is.
- The file is a sequence of the log's own commit records, which already have checksums and a fuzzed parser. Each
  record carries its index, and an empty one marks the end, so a missing, reordered or truncated part is detected.
- With a `fill_seed`, a discarded page differs from an unwritten one. Listing such pages singly would make one
  `DISCARD` of a million pages cost 8 GB, so ranges are stored first, and pages inside them are compared with zeros.
- A restore is ordinary commits into a new database, so it works for any shard count and gives a new identity.
  It needs a target that was never written, because the differences are relative to unwritten pages.
  (Version 2 appends the records to the log instead: see `backup-ids.md`.)

## Measurement

One run of each, on a 32-core VM at a load average of about 80. The database had 390 million pages: 32,768 of
random bytes, and 95,032 with 64 bytes of filler.

| Command | Time | Result |
|---|---|---|
| `porthold import` of 256 MiB of raw pages | 2.9 s | |
| `porthold export` | 3.4 s | 127,800 pages in 263.7 MiB. Whole images would be 998 MiB |
| `porthold import` of that backup into a new directory | 4.4 s | Includes verification, and starting and stopping the cluster |

An export of the restored database had the same size to the byte. Shards are exported one after another, which
would be the first thing to change for terabytes.

## Export speed and progress

Timing every command on small and large inputs showed export as the slowest for its data. `up`, `status`, `down`
and `add-replica` took under 1 s even with 40 replicas, and `up` took 1.1 to 2.5 s on 1 GiB of data. An import of
1 GiB took 18 to 28 s, but it writes five copies to one disk, which `dd conv=fsync` measured at 173 MB/s.

Export had three defects:

- Its progress was the page number over `page_count`. With 1 GiB in the lowest of 390 million pages, the bar stayed
  at 0%. The listing now carries an estimate of the pages that follow, from the run indexes.
- One thread polled every fetch and compared every page, with a call of `memcmp` for each 16 bytes (14% of the
  samples). Each record of 128 pages is now a task, and the words are arrays.
- The file was written back only by the final fsync. `posix_fadvise` now starts that every 32 MiB.

The two binaries ran alternately against one cluster, all on 8 shared cores at a load average of 35 to 40. The
files were identical. The changes were not timed separately.

| Database | Before | After |
|---|---|---|
| 131,072 full pages, 1 GiB | 5.7, 3.4, 3.0 s | 2.9, 2.9, 1.8 s |
| 760,000 pages with 64 bytes each, 57 MiB | 10.8, 10.9, 10.8 s | 8.3, 9.1, 7.6 s |

I expected the second row to fall by half or more. Its profile is now flat: the cost is moving 6 GB of images to
keep 57 MiB, 9 s of CPU in the client and 7 s in the page nodes. Computing the differences on the page nodes would
remove most of that. It was not built, because it needs a second read path with its own priority and verification,
and a database of full pages would gain nothing.
