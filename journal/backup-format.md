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
